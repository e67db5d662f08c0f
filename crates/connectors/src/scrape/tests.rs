use std::time::{Duration, Instant};

use serde_json::{Value, json};

use super::exposition::{Labels, lacking, read};
use super::metrics::Metrics;
use super::target;
use crate::api::{Notice, State};

/// Reads a page a second. Gives whether all was seen of each, and its records, which have their `age` in seconds.
fn play(wanted: &str, pages: &[&str]) -> Vec<(bool, Vec<Value>)> {
    let (mut metrics, start) = (Metrics::default(), Instant::now());
    metrics.naming_interval = Some(Duration::from_secs(10));
    let wanted = Vec::from_iter(wanted.split(' ').map(String::from));
    let step = |(second, page): (u64, &&str)| {
        let (mut records, now) = (Vec::new(), start + Duration::from_secs(second));
        metrics.update(now, read(page, &wanted).unwrap(), |since, record| {
            records.push(json!(record));
            records.last_mut().unwrap()["age"] = json!(since.map(|since| (now - since).as_secs()));
        });
        records.sort_by_key(Value::to_string);
        (metrics.are_all_seen(now), records)
    };
    (0..).zip(pages).map(step).collect()
}

/// The increases of each page after the first, in the order of their text.
fn scrape(wanted: &str, pages: &[&str]) -> Vec<Vec<Value>> {
    let increases = play(wanted, pages).into_iter().map(|(_, mut records)| {
        records.iter_mut().for_each(|it| _ = it.as_object_mut().unwrap().remove("__names_all__"));
        records.retain_mut(|it| it.as_object_mut().unwrap().remove("age").is_some() && it["__weight__"] != 0);
        records
    });
    let mut records = Vec::from_iter(increases);
    assert_eq!(records.remove(0), [Value::Null; 0], "the first page's counts are of an unknown past");
    records
}

fn weights(metric: &str, pages: &[&str]) -> Vec<u64> {
    scrape(metric, pages).iter().map(|records| weight(records.iter())).collect()
}

fn weight<'a>(records: impl Iterator<Item = &'a Value>) -> u64 {
    records.map(|record| record["__weight__"].as_u64().unwrap()).sum()
}

#[test]
fn an_increase_is_a_record_with_its_series_labels() {
    let pages =
        ["r{a=\"x\\\"y\",b=\"\"} 5\nr_other 1", "# TYPE r counter\nr{a=\"x\\\"y\"} 1.2e1 17\nr_other 9"];
    assert_eq!(scrape("r", &pages), [[json!({"__name__": "r", "a": "x\"y", "__weight__": 7})]]);
}

#[test]
fn a_counter_that_was_reset_or_has_appeared_counts_from_zero() {
    assert_eq!(weights("r", &["r 100", "r 103", "r 2", "r 2", "r 2\nr{a=\"new\"} 40"]), [3, 2, 0, 40]);
}

#[test]
fn a_series_that_comes_back_does_not_count_its_past_again() {
    assert_eq!(weights("r", &["r 100", "", "r 104"]), [0, 4]);
}

#[test]
fn an_increase_that_is_too_heavy_for_one_record_takes_several() {
    let records = scrape("r", &["r 0", "r 1e10"]).remove(0);
    assert_eq!((records.len(), weight(records.iter())), (3, 10_000_000_000));
}

#[test]
fn fractions_wait_until_they_make_a_whole() {
    assert_eq!(weights("r", &["r 0.5", "r 0.9", "r 1.3", "r 3.99", "r 4"]), [0, 1, 2, 1]);
}

#[test]
fn weights_and_fractions_add_up_to_each_increase() {
    let pages = ["r 7.5", "r 7.75", "r 7.75", "r 9.25", "r 0.125", "r 1e10"];
    let part = |it: &Value| it["__weight__"].as_f64().unwrap() + it["__fraction__"].as_f64().unwrap_or(0.0);
    let gains = Vec::from_iter(play("r", &pages).iter().map(|it| it.1.iter().map(part).sum::<f64>()));
    assert_eq!(gains, [0.0, 0.25, 0.0, 1.5, 0.125, 1e10 - 0.125]);
}

fn histogram([fast, slow, all]: [u32; 3], sum: f64) -> String {
    let buckets =
        format!("h_bucket{{le=\"+Inf\"}} {all}\nh_bucket{{le=\"1\"}} {fast}\nh_bucket{{le=\"5\"}} {slow}");
    format!("# TYPE h histogram\n{buckets}\nh_sum {sum}\nh_count {all}")
}

#[test]
fn a_histogram_gives_each_bucket_its_own_observations_spread_evenly() {
    let pages = [histogram([3, 3, 4], 20.0), histogram([19, 99, 104], 370.0)];
    for name in ["h", "h_bucket", "h_count", "h_sum"] {
        let records = scrape(name, &[&pages[0], &pages[1]]).remove(0);
        let under = |field: &str, most| weight(records.iter().filter(|it| it[field].as_f64() <= Some(most)));
        assert_eq!([1.0, 5.0, 10.0].map(|most| under("le", most)), [16, 96, 100]);
        assert_eq!([0.5, 1.0, 2.0, 5.0].map(|most| under("__observed__", most)), [8, 16, 36, 96]);
        assert!(records.iter().all(|it| it["__mean__"] == 3.5 && it["__name__"] == "h_bucket"));
    }
}

#[test]
fn a_histogram_is_reset_as_a_whole_and_a_torn_one_counts_nothing_twice() {
    let pages = [[3, 5, 5], [4, 5, 5], [4, 6, 6], [0, 9, 9]].map(|counts| histogram(counts, 1.0));
    assert_eq!(weights("h", &pages.each_ref().map(String::as_str)), [1, 0, 9]);
}

#[test]
fn a_summary_gives_its_count_and_mean() {
    let pages = ["s{quantile=\"0.5\"} NaN\ns_sum 1\ns_count 1", "s{quantile=\"0.5\"} 2\ns_sum 2\ns_count 5"];
    assert_eq!(scrape("s", &pages), [[json!({"__name__": "s_count", "__weight__": 4, "__mean__": 0.25})]]);
}

#[test]
fn a_page_that_cannot_be_read_is_refused_whole() {
    let error = |page| read(page, &["r".into()]).unwrap_err().to_string();
    assert_eq!(error("other 1\nr{a=\"x} 1"), "line 2 is not in Prometheus's text format");
    assert_eq!(error("# TYPE r gauge\nr 1"), "r is a gauge, and only counters have increases");
}

/// For each page: whether all was seen, and the weight and age of each increase.
fn seen_and_gains(wanted: &str, pages: &[String]) -> Vec<(bool, Vec<(u64, u64)>)> {
    let gain = |it: &Value| it["__weight__"].as_u64().filter(|weight| *weight > 0).zip(it["age"].as_u64());
    let played = play(wanted, &Vec::from_iter(pages.iter().map(String::as_str)));
    played.iter().map(|(is_seen, records)| (*is_seen, records.iter().filter_map(gain).collect())).collect()
}

#[test]
fn a_series_that_is_no_number_hides_no_other() {
    for odd in ["NaN", "-1", "+Inf"] {
        let values = [(odd, 0), (odd, 1), ("900", 1), ("902", 1), (odd, 4), (odd, 4), ("907", 4)];
        let pages = values.map(|(a, b)| format!("r{{db=\"a\"}} {a}\nr{{db=\"b\"}} {b}"));
        let expected = [
            (false, vec![]),
            (false, vec![(1, 1)]),
            (true, vec![]),
            (true, vec![(2, 1)]),
            (false, vec![(3, 1)]),
            (false, vec![]),
            (true, vec![(5, 3)]),
        ];
        assert_eq!(seen_and_gains("r", &pages), expected, "{odd}");
    }
}

#[test]
#[should_panic(expected = "its share of errors is 1")]
fn the_errors_of_a_key_do_not_count_while_its_successes_are_no_number() {
    let pages =
        [("0", 0), ("NaN", 1)].map(|(good, bad)| format!("r{{ok=\"yes\"}} {good}\nr{{ok=\"no\"}} {bad}"));
    assert_eq!(seen_and_gains("r", &pages)[1], (false, vec![]), "its share of errors is 1");
}

#[test]
fn a_histogram_with_a_bucket_that_is_no_number_counts_nothing_twice() {
    let pages = [("5", 9), ("NaN", 10), ("5", 11)]
        .map(|(fast, all)| format!("h_bucket{{le=\"1\"}} {fast}\nh_bucket{{le=\"+Inf\"}} {all}"));
    assert_eq!(seen_and_gains("h", &pages), [(true, vec![]), (false, vec![]), (true, vec![(2, 2)])]);
}

#[test]
fn a_metric_that_is_declared_with_no_series_is_not_lacking() {
    let wanted = ["a", "b", "c", "d_total"].map(String::from);
    let page = read("# TYPE a counter\nb 1\n# TYPE d counter\n<html>", &wanted).unwrap();
    assert_eq!(lacking(&page, &wanted), ["c"]);
}

#[test]
fn of_a_repeated_series_the_first_line_counts() {
    assert_eq!(weights("r", &["r 1\nr 50", "r 3\nr 90"]), [2]);
}

#[test]
fn a_series_counts_by_its_type_and_not_by_its_name_or_labels() {
    let page = |n| format!("# TYPE r counter\nr{{quantile=\"0.9\"}} {n}\n# TYPE r_count gauge\nr_count -{n}");
    assert_eq!(weights("r", &[&page(1), &page(4)]), [3]);
    assert_eq!(weights("r", &["# TYPE r counter\nr_total 1", "# TYPE r counter\nr_total 6"]), [5]);
    assert_eq!(
        scrape("b_sum", &["b_sum 1", "b_sum 8"]),
        [[json!({"__name__": "b_sum", "__weight__": 7, "__mean__": 1.0})]]
    );
}

#[test]
fn a_metric_that_the_first_page_lacks_does_not_count_its_past() {
    assert_eq!(weights("r", &["up 0", "r 50000000", "r 50000007"]), [0, 7]);
    assert_eq!(weights("r e", &["r 1", "r 9\ne 50000000", "r 9\ne 50000007"]), [8, 7]);
    assert_eq!(weights("r e", &["r 1", "r 9\ne 2"]), [10], "a first error counts");
}

#[test]
fn a_metric_that_leaves_the_page_is_a_gap_and_its_gains_have_their_true_age() {
    let ages = |wanted, pages| {
        let of = |records: Vec<Value>| Vec::from_iter(records.iter().filter_map(|it| it["age"].as_u64()));
        Vec::from_iter(
            play(wanted, pages).into_iter().skip(1).map(|(is_seen, records)| (is_seen, of(records))),
        )
    };
    assert_eq!(
        ages("r", &["r 1", "up 0", "up 0", "r 9"]),
        [(false, vec![]), (false, vec![]), (true, vec![3])]
    );
    assert_eq!(ages("e r", &["e 1\nr 1", "r 2", "e 5\nr 3"]), [(false, vec![1]), (true, vec![2, 1])]);
    let restarted = ages("e r", &["e 7\nr 9", "r 1", "r 2", "e 1\nr 3"]);
    assert_eq!(restarted, [(true, vec![1]), (true, vec![1]), (true, vec![1, 1])]);
}

#[test]
fn the_first_burst_of_a_metric_that_is_printed_late_counts() {
    assert_eq!(weights("r e", &["r 1", "r 101\ne 500"]), [600]);
    assert_eq!(weights("e", &["up 1", "e 1"]), [1]);
}

#[test]
fn an_idle_metric_that_its_exporter_drops_is_no_gap() {
    let pages = ["e 1\nr 1", "e 9\nr 2", "e 9\nr 3", "r 4", "r 5", "e 2\nr 6", "e 2\nr 7", "r 8"];
    assert!(play("e r", &pages).iter().all(|(is_seen, _)| *is_seen));
    assert_eq!(weights("e r", &pages), [9, 1, 1, 1, 3, 1, 1]);
}

#[test]
fn an_earlier_pause_does_not_make_a_gap_of_a_metric_that_expires() {
    for lengths in [[9, 1, 2], [1, 200, 60]] {
        let still = ["e 0\nr 1", "e 1\nr 1", "e 2\nr 1"].into_iter().zip(lengths);
        let pages = Vec::from_iter(still.flat_map(|(page, length)| vec![page; length]).chain(["r 1"]));
        assert!(play("e r", &pages).iter().all(|(is_seen, _)| *is_seen), "{lengths:?}");
    }
}

#[test]
fn an_exporters_word_that_it_has_failed_counts_for_more_than_a_metrics_size_or_pace() {
    for sign in ["nginx_up", "node_scrape_collector_success{collector=\"e\"}"] {
        assert_eq!(
            weights("r e", &[&format!("r 1\n{sign} 0"), &format!("r 1\ne 40\n{sign} 1"), "r 1\ne 42"]),
            [0, 2]
        );
        let hidden = play("e r", &["e 9\nr 1", "e 9\nr 2", &format!("r 3\n{sign} 0"), "e 9\nr 4"]);
        assert_eq!(Vec::from_iter(hidden.iter().map(|(is_seen, _)| *is_seen)), [true, true, false, true]);
    }
}

#[test]
fn a_first_count_that_may_be_a_long_past_is_a_gap() {
    for seconds in [5, 6_000] {
        let (mut metrics, start, mut counted) = (Metrics::default(), Instant::now(), 0);
        let page = |text| read(text, &["r".into(), "e".into()]).unwrap();
        assert!(!metrics.update(start, page("r 1e9"), |_, _| {}));
        let later = start + Duration::from_secs(seconds);
        let is_gap = metrics.update(later, page("r 1e9\ne 5e6"), |_, record| counted += record.weight);
        assert_eq!((counted, is_gap), (0, true));
    }
}

#[test]
fn a_name_that_has_series_of_its_own_does_not_stand_for_a_total() {
    assert_eq!(weights("r", &["r_total 1\nr_count 1", "r_total 5\nr_count 5"]), [4]);
}

#[test]
fn a_bucket_that_comes_or_goes_counts_nothing_again() {
    let finer = |n, counts| format!("h_bucket{{le=\"0.1\"}} {n}\n{}", histogram(counts, 1.0));
    let pages = [
        histogram([900, 950, 1000], 1.0),
        finer(1, [901, 953, 1003]),
        histogram([902, 954, 1005], 1.0),
        finer(500, [902, 954, 1005]),
    ];
    let records = scrape("h", &pages.each_ref().map(String::as_str));
    assert_eq!(Vec::from_iter(records.iter().map(|it| weight(it.iter()))), [3, 2, 0]);
    assert_eq!(weight(records[0].iter().filter(|it| it["le"] == 0.1)), 1);
    assert_eq!(weight(records[1].iter().filter(|it| it["__highest__"] == 5.0)), 1);
}

#[test]
fn a_series_that_stands_still_is_made_known() {
    let mut records = play("r", &["r{a=\"x\"} 700"; 21]).into_iter().flat_map(|(_, records)| records);
    assert!(records.any(|it| it["a"] == "x"), "the site never learns of its key");
}

#[test]
fn a_series_has_the_labels_that_prometheus_would_give_it() {
    let instances =
        ["127.0.0.1", "[::1]", "localhost", "web-2"].map(|host| target::instance(host, 9113, "edge-0"));
    assert_eq!(instances, ["edge-0:9113", "edge-0:9113", "edge-0:9113", "web-2:9113"]);
    let job = |name: &str| Labels::from([("job".into(), name.into())]);
    assert_eq!(
        json!(target::label(job("mailer"), &job("api"), false)),
        json!({"job": "api", "exported_job": "mailer"})
    );
    assert_eq!(target::label(job("mailer"), &job("api"), true), job("mailer"));
}

#[derive(clap::Parser)]
struct Command {
    #[command(flatten)]
    args: super::ScrapeArgs,
}

async fn serve(exporter: axum::Router, flags: &[&str]) -> super::ScrapeArgs {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, exporter).into_future());
    let Command { args } =
        clap::Parser::parse_from([&["scrape", &url, "--metric", "r", "--url", &url], flags].concat());
    args
}

#[tokio::test]
async fn a_token_that_is_rotated_in_its_file_is_used_for_the_next_page() {
    let check = async |headers: axum::http::HeaderMap| match headers["authorization"] == "Bearer new" {
        true => Ok("r 1\n"),
        false => Err(axum::http::StatusCode::UNAUTHORIZED),
    };
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "old\n").unwrap();
    let flags = ["--exporter-token-file", file.path().to_str().unwrap()];
    let args = serve(axum::Router::new().fallback(check), &flags).await;
    let mut scraper = super::Scraper::new(&args).unwrap();
    scraper.fetch().await.unwrap_err();
    for text in ["new\n", ""] {
        std::fs::write(&file, text).unwrap();
        scraper.fetch().await.unwrap();
    }
}

#[tokio::test]
async fn a_scraper_says_what_it_reads_at_first_and_which_shipper_it_is_unless_it_is_named() {
    for (flags, shipper) in [(&[][..], target::network()), (&["--name", "a"], None)] {
        let (sender, heard) = std::sync::mpsc::channel();
        let site = async move |axum::extract::Query(notice): axum::extract::Query<Notice>| {
            sender.send((notice.reads.is_some(), notice.shipper)).unwrap();
            axum::Json(json!({"accepted": 0, "rejected": 0, "tick": 1, "log": "a", "position": 1}))
        };
        let args = serve(axum::Router::new().fallback(site), flags).await;
        let mut scraper = super::Scraper::new(&args).unwrap();
        for is_first in [true, false] {
            scraper.send(State::Up, None, Vec::new()).await.unwrap();
            assert_eq!(heard.try_iter().last(), Some((is_first, shipper.clone())));
        }
    }
}

#[tokio::test]
async fn a_page_that_is_cut_short_counts_for_nothing() {
    let pages = std::sync::Arc::new(std::sync::Mutex::new(vec!["r 12", "r 1234510\n"]));
    let exporter = axum::Router::new().fallback(async move || pages.lock().unwrap().pop().unwrap());
    let args = serve(exporter, &[]).await;
    let mut scraper = super::Scraper::new(&args).unwrap();
    scraper.fetch().await.unwrap();
    assert_eq!(scraper.fetch().await.unwrap_err().to_string(), "the page is cut short");
}

#[test]
fn a_failed_exporter_hides_a_metric_although_it_still_declares_it() {
    let hidden = "app_up 0\n# TYPE r counter";
    let seen = play("r", &["app_up 1\nr 5", hidden, "app_up 1\nr 9"]);
    assert_eq!(Vec::from_iter(seen.iter().map(|(is_seen, _)| *is_seen)), [true, false, true]);
    assert_eq!(weights("r", &[hidden, "app_up 1\nr 1e7", "app_up 1\nr 10000003"]), [0, 3]);
}

#[test]
fn a_count_that_is_left_out_as_a_failure_ends_is_a_gap() {
    let (mut metrics, now) = (Metrics::default(), Instant::now());
    let page = |text| read(text, &["r".into(), "e".into()]).unwrap();
    assert!(!metrics.update(now, page("r 1\nother_up 0"), |_, _| {}));
    assert!(metrics.update(now, page("r 2\ne 50\nother_up 1"), |_, _| {}));
}

#[test]
#[should_panic(expected = "its past counts")]
fn the_small_past_of_a_metric_that_was_hidden_without_a_word_does_not_count() {
    assert_eq!(weights("r e", &["r 1", "r 1\ne 40"]), [0], "its past counts");
}

#[test]
fn one_address_may_be_another_exporter_on_another_host() {
    let [one, other] = ["web2", "web3"].map(|host| target::places("exporter", 80, host));
    assert!(one.iter().all(|place| !other.contains(place)));
}

#[test]
#[should_panic(expected = "the key is renamed")]
fn an_exporter_on_loopback_keeps_the_instance_that_the_last_release_gave_it() {
    assert_eq!(target::instance("127.0.0.1", 9113, "edge-0"), "127.0.0.1:9113", "the key is renamed");
}

#[test]
fn another_collectors_failure_hides_no_metric_that_has_yet_to_count() {
    let other = |is_well: u8| format!("node_scrape_collector_success{{collector=\"zfs\"}} {is_well}");
    let blank = &format!("{}\n# TYPE e counter", other(0));
    assert!(play("e", &[blank, blank]).iter().all(|(is_seen, _)| *is_seen));
    assert_eq!(weights("e", &[blank, &format!("{}\ne 1500", other(0))]), [1_500]);
    assert_eq!(weights("e", &[blank, &format!("{}\ne 50", other(1))]), [50]);
    assert_eq!(weights("e", &["other_up 0\n# TYPE e counter", "other_up 0\ne 1500"]), [1_500]);
}

#[test]
fn another_collectors_failure_hides_no_metric_that_had_lost_its_series_before() {
    let failed = "node_scrape_collector_success{collector=\"zfs\"} 0\n# TYPE e counter\nr 2";
    let pages = ["e 1\nr 9", "# TYPE e counter\nr 1", failed];
    assert!(play("e r", &pages).iter().all(|(is_seen, _)| *is_seen));
}

#[test]
fn the_failure_of_a_whole_exporter_hides_a_metric_that_had_lost_its_series_before() {
    for (first, beside) in [("e 1", ""), ("e 1", "r 1"), ("# TYPE e counter", "")] {
        let pages = [first, "# TYPE e counter", "nginx_up 0\n# TYPE e counter", "e 600"];
        let pages = pages.map(|page| format!("{page}\n{beside}"));
        let played = play("e r", &pages.each_ref().map(String::as_str));
        assert_eq!(Vec::from_iter(played.iter().map(|it| it.0)), [true, true, false, true], "{pages:?}");
        assert!(played[3].1.iter().any(|record| record["age"] == 2), "{pages:?}");
    }
}

#[test]
fn a_scraper_that_starts_while_its_exporter_is_down_is_down_and_counts_no_past() {
    let hidden = "nginx_up 0\n# TYPE r counter";
    let pages = [hidden, hidden, "nginx_up 1\nr 600", "nginx_up 1\nr 603"];
    assert_eq!(Vec::from_iter(play("r", &pages).iter().map(|it| it.0)), [false, false, true, true]);
    assert_eq!(weights("r", &pages), [0, 0, 3]);
}

#[test]
#[should_panic(expected = "it passes for a calm")]
fn a_scraper_that_starts_while_the_collector_of_its_metric_fails_is_down() {
    let hidden = "node_scrape_collector_success{collector=\"r\"} 0\n# TYPE r counter";
    assert!(!play("r", &[hidden])[0].0, "it passes for a calm");
}

#[test]
fn the_failure_of_a_whole_exporter_is_new_although_a_collector_had_always_failed() {
    for beside in ["", "r 1"] {
        let (well, down) =
            ("nginx_up 1\nnginx_collector_success{collector=\"a\"} 0\ne 5", "nginx_up 0\n# TYPE e counter");
        let pages = [well, well, down, down, well].map(|page| format!("{page}\n{beside}"));
        let played = play("e r", &pages.each_ref().map(String::as_str));
        assert_eq!(
            Vec::from_iter(played.iter().map(|it| it.0)),
            [true, true, false, false, true],
            "{pages:?}"
        );
    }
}

#[test]
#[should_panic(expected = "the source is down")]
fn an_unrelated_gauge_of_health_hides_no_metric_that_has_yet_to_count() {
    let pages =
        ["app_up 1\nreplica_up 1\nok 1\n# TYPE e counter", "app_up 1\nreplica_up 0\nok 2\n# TYPE e counter"];
    let played = play("e", &pages);
    assert!(played[0].0);
    assert!(played[1].0, "the source is down");
}
