//! A whole scraper, between an exporter and a site that stand in for real ones.

use std::collections::{BTreeMap, VecDeque};
use std::io::Write;
use std::sync::{Arc, Mutex};

use axum::Router;
use axum::body::Bytes;
use axum::extract::Query;
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::{IntoResponse, Redirect};
use axum::routing::{get, post, put};
use serde_json::json;

use super::{parse, weight};
use crate::scrape::{ScrapeArgs, Scraper};

#[derive(clap::Parser)]
struct Command {
    #[command(flatten)]
    args: ScrapeArgs,
}

async fn listen(router: Router) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

fn args(url: &str, flags: &[&str]) -> ScrapeArgs {
    let Command { args } =
        clap::Parser::parse_from([&["scrape", url, "--metric", "r", "--url", url], flags].concat());
    args
}

async fn fetch(exporter: Router, flags: &[&str]) -> Result<usize, String> {
    let args = args(&listen(exporter).await, flags);
    let page = Scraper::new(&args).unwrap().fetch().await;
    page.map(|page| page.metrics["r"].len()).map_err(|error| error.to_string())
}

#[tokio::test]
async fn a_token_that_is_rotated_in_its_file_is_used_for_the_next_page() {
    let check = async |headers: HeaderMap| match headers["authorization"] == "Bearer new" {
        true => Ok("r 1\n"),
        false => Err(StatusCode::UNAUTHORIZED),
    };
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "old\n").unwrap();
    let url = listen(Router::new().fallback(check)).await;
    let args = args(&url, &["--exporter-token-file", file.path().to_str().unwrap()]);
    let mut scraper = Scraper::new(&args).unwrap();
    scraper.fetch().await.unwrap_err();
    for text in ["new\n", ""] {
        std::fs::write(&file, text).unwrap();
        scraper.fetch().await.unwrap();
    }
}

#[tokio::test]
async fn redirects_are_followed_and_the_token_stays_with_its_own_server() {
    let page = async |headers: HeaderMap| {
        if headers.contains_key("authorization") { "r 1\nr{a=\"b\"} 1\n" } else { "r 1\n" }
    };
    let other = listen(Router::new().route("/", get(Redirect::temporary("/again"))).fallback(page)).await;
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "secret").unwrap();
    let too_many = Err("the exporter redirects more than 10 times".to_owned());
    for (to, outcome) in [("/metrics/".to_owned(), Ok(2)), (other, Ok(1)), ("/".into(), too_many)] {
        let exporter = Router::new().route("/", get(async move || Redirect::temporary(&to))).fallback(page);
        assert_eq!(fetch(exporter, &["--exporter-token-file", file.path().to_str().unwrap()]).await, outcome);
    }
}

#[tokio::test]
async fn a_page_may_be_compressed() {
    let page = async |headers: HeaderMap| {
        let mut page = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
        page.write_all(b"r 1\n").unwrap();
        ([("content-encoding", headers["accept-encoding"].clone())], page.finish().unwrap())
    };
    assert_eq!(fetch(Router::new().fallback(page), &[]).await, Ok(1));
}

#[tokio::test]
async fn open_metrics_needs_its_end() {
    for (text, outcome) in [("r_total 1\n# EOF", Ok(1)), ("r_total 1\n", Err("the page is cut short".into()))]
    {
        let page = async move || ([("content-type", "application/openmetrics-text; version=1.0.0")], text);
        assert_eq!(fetch(Router::new().fallback(page), &[]).await, outcome);
    }
}

/// What a site has been told: each request's state, whether its interval begins where the last one ended, and the weights
/// of the batches, each of which counts once.
#[derive(Default)]
struct Rig {
    pages: VecDeque<&'static str>,
    states: Vec<String>,
    covered_ms: Option<u64>,
    holes: usize,
    records: Vec<serde_json::Value>,
    weights: BTreeMap<(String, String), u64>,
    /// A batch is then taken, and gets no answer.
    is_deaf: bool,
}

async fn rig(pages: &[&'static str]) -> (Arc<Mutex<Rig>>, String) {
    let rig = Arc::new(Mutex::new(Rig { pages: pages.iter().copied().collect(), ..Rig::default() }));
    let (exporter, site) = (Arc::clone(&rig), Arc::clone(&rig));
    let hear = async move |uri: Uri, headers: HeaderMap, body: Bytes| {
        let Query(query) = Query::<BTreeMap<String, String>>::try_from_uri(&uri).unwrap();
        let [now, from, to] =
            ["clock_ms", "from_age_ms", "to_age_ms"].map(|it| query[it].parse::<u64>().unwrap());
        let mut rig = site.lock().unwrap();
        rig.states.push(query["state"].clone());
        if let Some(key) = headers.get("idempotency-key") {
            rig.holes += usize::from(rig.covered_ms.is_some_and(|covered_ms| now - from > covered_ms));
            rig.covered_ms = rig.covered_ms.max(Some(now - to));
            let [key, number] = [key, &headers["batch-number"]].map(|it| it.to_str().unwrap().to_owned());
            rig.records.extend(parse(&body));
            rig.weights.entry((key, number)).or_insert(weight(parse(&body).iter()));
        }
        match rig.is_deaf {
            true => safezone_net::http::ApiError::new(StatusCode::FORBIDDEN, "no").into_response(),
            false => axum::Json(json!({"accepted": 1, "rejected": 0, "longest_interval_ms": 1000, "series_fields": ["__series__without__instance"]})).into_response(),
        }
    };
    let router = Router::new().route("/v1/records", post(hear.clone())).route("/v1/sources", put(hear));
    let router = router.route("/v1/sources/progress", get(StatusCode::NOT_FOUND));
    (rig, listen(router.fallback(async move || exporter.lock().unwrap().pages.pop_front().unwrap())).await)
}

/// Takes one reading, however long a busy machine holds it up.
async fn step(scraper: &mut Scraper<'_>) -> anyhow::Result<()> {
    scraper.took_ms = 60_000;
    scraper.step().await
}

/// Starts a scraper, and kills it after so many readings.
async fn run(args: &ScrapeArgs, readings: usize) -> anyhow::Result<()> {
    let mut scraper = Scraper::new(args)?;
    scraper.resume().await?;
    for _ in 0..readings {
        tokio::time::sleep(std::time::Duration::from_millis(2)).await;
        step(&mut scraper).await?;
    }
    Ok(())
}

fn outcome(rig: &Mutex<Rig>) -> (u64, usize) {
    let rig = rig.lock().unwrap();
    (rig.weights.values().sum(), rig.holes)
}

#[tokio::test]
async fn a_restart_is_a_hole_without_a_state_and_loses_and_doubles_nothing_with_one() {
    let dir = tempfile::tempdir().unwrap();
    let state = dir.path().join("state").display().to_string();
    for (flags, expected) in [(&[][..], (10, 3)), (&["--state", &state], (1110, 0))] {
        let (rig, url) = rig(&["r 1\n", "r 11\n", "r 111\n", "r 1011\n", "r 1111\n"]).await;
        let args = args(&url, flags);
        run(&args, 2).await.unwrap();
        let mut scraper = Scraper::new(&args).unwrap();
        scraper.resume().await.unwrap();
        rig.lock().unwrap().is_deaf = true;
        tokio::time::sleep(std::time::Duration::from_millis(2)).await;
        step(&mut scraper).await.unwrap_err();
        rig.lock().unwrap().is_deaf = false;
        drop(scraper);
        // As in a crash loop, each run has one reading.
        run(&args, 1).await.unwrap();
        run(&args, 1).await.unwrap();
        assert_eq!(outcome(&rig), expected);
    }
}

#[tokio::test]
async fn the_state_of_another_target_is_not_compared_with_and_a_damaged_one_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let state = dir.path().join("state").display().to_string();
    let (rig, url) = rig(&["r 1\n", "r 5000\n"]).await;
    for label in ["instance=a", "instance=b"] {
        run(&args(&url, &["--state", &state, "--label", label]), 1).await.unwrap();
    }
    assert_eq!(outcome(&rig).0, 0);
    std::fs::write(&state, "{}").unwrap();
    let error = run(&args(&url, &["--state", &state]), 0).await.unwrap_err();
    assert!(format!("{error:#}").contains("remove it to start afresh"), "{error:#}");
}

/// Makes its clock jump, as a pause does.
fn pass_time(scraper: &mut Scraper, ms: u64) {
    let mut clock = json!(scraper.shipper.clock);
    clock["own_ms"] = json!(clock["own_ms"].as_u64().unwrap() + ms);
    scraper.shipper.clock = serde_json::from_value(clock).unwrap();
}

/// Asks for each page after so many milliseconds. Gives the weight, and 1 if there is any hole.
async fn read_after(pages: &[(u64, &'static str)]) -> (u64, usize) {
    let (rig, url) = rig(&Vec::from_iter(pages.iter().map(|it| it.1))).await;
    let args = args(&url, &[]);
    let mut scraper = Scraper::new(&args).unwrap();
    for (ms, _) in pages {
        pass_time(&mut scraper, *ms);
        step(&mut scraper).await.unwrap();
    }
    let (weight, holes) = outcome(&rig);
    (weight, holes.min(1))
}

#[tokio::test]
async fn a_reset_after_a_time_with_no_reading_is_a_hole_and_one_that_it_sees_at_once_is_not() {
    assert_eq!(read_after(&[(2, "r 100\n"), (2, "r 5\n")]).await, (5, 0));
    assert_eq!(read_after(&[(2, "r 100\n"), (20_000, "r 5\n")]).await, (5, 1));
    for back in ["r 5\n", "r{pod=\"new\"} 5\n"] {
        assert_eq!(read_after(&[(2, "r 100\n"), (20_000, "failed\n"), (2, back)]).await, (5, 1), "{back}");
    }
    assert_eq!(read_after(&[(2, "r 100\n"), (20_000, "failed\n"), (2, "r 105\n")]).await, (5, 0));
}

#[tokio::test]
async fn a_page_that_was_held_up_is_asked_for_again_and_an_exporter_that_stays_slow_is_read() {
    let (rig, url) = rig(&[]).await;
    let slow = async || {
        tokio::time::sleep(std::time::Duration::from_millis(crate::scrape::HELD_UP_MS + 1)).await;
        "r 1\n"
    };
    let args =
        ScrapeArgs { target: listen(Router::new().fallback(slow)).await.parse().unwrap(), ..args(&url, &[]) };
    let mut scraper = Scraper::new(&args).unwrap();
    scraper.step().await.unwrap();
    assert_eq!(rig.lock().unwrap().states, [""; 0]);
    while rig.lock().unwrap().states.is_empty() {
        scraper.step().await.unwrap();
    }
    assert_eq!(rig.lock().unwrap().states, ["up"]);
}

#[tokio::test]
async fn an_exporter_that_stops_ending_its_last_line_is_still_read() {
    let read =
        async |pages: &[&'static str]| read_after(&Vec::from_iter(pages.iter().map(|it| (2, *it)))).await;
    assert_eq!(read(&["r 100\n", "r 101\nqueue 3", "r 103", "r 107\n"]).await, (7, 0));
    assert_eq!(read(&["r 100\n", "r 2", "r 3", "r 7"]).await, (4, 1), "it has restarted too");
    assert_eq!(read(&["r 9100\n", "r 91", "r 91", "r 91", "r 9105\n"]).await, (5, 0), "it stays cut");
}

#[tokio::test]
async fn an_exporter_that_says_that_it_is_down_is_believed_with_no_flag() {
    let (rig, url) = rig(&["up 0\n# TYPE r counter\n", "up 1\nr 1234510\n", "up 1\nr 1234513\n"]).await;
    run(&args(&url, &[]), 3).await.unwrap();
    assert_eq!(outcome(&rig), (3, 0));
    assert_eq!(rig.lock().unwrap().states, ["down", "up", "up"]);
}

#[tokio::test]
async fn a_page_that_is_cut_short_or_says_that_its_exporter_is_down_counts_for_nothing() {
    let down = "up 0\n# TYPE r counter\n";
    let (rig, url) = rig(&[down, "up 1\nr 1234510\n", "up 1\nr 12", down, "up 1\nr 1234513\n"]).await;
    run(&args(&url, &["--up", "up"]), 5).await.unwrap();
    assert_eq!(outcome(&rig), (3, 0));
    assert_eq!(rig.lock().unwrap().states, ["down", "up", "down", "down", "up"]);
}

#[tokio::test]
async fn records_have_the_fields_of_their_series_that_the_site_asks_for_also_after_a_restart() {
    let dir = tempfile::tempdir().unwrap();
    let state = dir.path().join("state").display().to_string();
    let (rig, url) = rig(&["r{a=\"x\"} 1\n", "r{a=\"x\"} 2\n"]).await;
    for _ in 0..2 {
        run(&args(&url, &["--state", &state, "--label", "job=api"]), 1).await.unwrap();
    }
    assert_eq!(rig.lock().unwrap().records[0]["__series__without__instance"], r#"{a="x", job="api"}"#);
}

#[test]
fn a_state_that_a8ed07c0_saved_opens_with_its_backlog() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("state"), include_bytes!("state-a8ed07c0")).unwrap();
    let state = crate::scrape::State::load(&dir.path().join("state")).unwrap().0.unwrap();
    let batches = Vec::from_iter(state.backlog.unwrap().batches(state.cutting));
    assert_eq!((batches.len(), weight(parse(&batches[0].1).iter())), (1, 100));
}
