//! `explain`, against a count of the records that were sent.

pub mod measure;
mod pages;

use std::collections::HashMap;
use std::fmt::Write;

use anyhow::Result;
use reqwest::StatusCode;
use safezone_coordinator::json::Explanation;
use safezone_lab::cluster::{Cluster, Node, Role, Spec, wait_until};
use serde_json::{Value, json};

use crate::harness::{BINARY, any_coordinator, on_etcd, safezone};
use crate::pages::chain::PATIENCE;

const CONFIG: &str = "[fields]
status = { type = 'number' }
customer = { type = 'string' }
path = { type = 'string', required = false }
origin = { type = 'category', values = ['east', 'west'] }
[[rule]]
name = 'errors'
value = 'mean(status >= 500)'
by = ['customer']
above = 0.05";

struct Record {
    site: usize,
    customer: &'static str,
    origin: &'static str,
    path: Option<String>,
    status: u32,
}

impl Record {
    fn value(&self, name: &str) -> Option<String> {
        match name {
            "customer" => Some(self.customer.into()),
            "origin" => Some(if self.origin == "south" { "other" } else { self.origin }.into()),
            "path" => self.path.clone(),
            "status" => Some(self.status.to_string()),
            "site.region" => ["eu", "eu", "us"].get(self.site).map(|region| (*region).into()),
            _ => unreachable!(),
        }
    }
}

/// Numbers that look random, and are the same in every run.
fn scatter(nth: usize, salt: u64, below: usize) -> usize {
    let mixed = (nth as u64 + (salt << 32)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    usize::try_from((mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 33).unwrap() % below
}

/// Every failure of acme's is a 504 from the east on one of 20 paths, beside a trickle of 500s anywhere.
fn records(count: usize, sites: usize, paths: usize) -> Vec<Record> {
    let record = |nth| {
        let (customer, origin) =
            (["acme", "zenith"][scatter(nth, 1, 2)], ["east", "west", "south"][scatter(nth, 2, 3)]);
        let is_outage = customer == "acme" && origin == "east" && scatter(nth, 3, 4) == 0;
        let path = match is_outage {
            true => Some(format!("/checkout/{}", scatter(nth, 4, 20).min(scatter(nth, 5, 20)))),
            false => (nth % 100 > 0).then(|| format!("/item/{}", nth % paths)),
        };
        let status = if is_outage { 504 } else { [200, 500][usize::from(scatter(nth, 6, 100) == 0)] };
        Record { site: scatter(nth, 7, sites), customer, origin, path, status }
    };
    (0..count).map(record).collect()
}

fn lines<'a>(records: impl IntoIterator<Item = &'a Record>) -> String {
    let mut body = String::new();
    for Record { customer, origin, path, status, .. } in records {
        let path = path.as_deref().unwrap_or_default();
        writeln!(
            body,
            r#"{{"customer":"{customer}","origin":"{origin}","path":"{path}","status":{status}}}"#
        )
        .unwrap();
    }
    body
}

async fn post(cluster: &Cluster, site: usize, lines: String) -> Result<()> {
    let request = cluster.http().post(format!("{}/v1/records", cluster.url(Node::Site(site))));
    request.body(lines).send().await?.error_for_status()?;
    Ok(())
}

async fn send(cluster: &Cluster, records: &[Record]) -> Result<()> {
    for chunk in records.chunks(20_000) {
        for site in 0..cluster.nodes(Role::Site).len() {
            post(cluster, site, lines(chunk.iter().filter(|record| record.site == site))).await?;
        }
    }
    Ok(())
}

async fn ask(cluster: &Cluster, coordinator: usize, rule: &str, body: &Value) -> Result<(StatusCode, Value)> {
    let url = format!("{}/v1/rules/{rule}/explain", cluster.url(Node::Coordinator(coordinator)));
    let answer = cluster.http().post(url).json(body).timeout(PATIENCE).send().await?;
    Ok((answer.status(), answer.json().await?))
}

async fn explain(cluster: &Cluster, coordinator: usize, rule: &str, body: &Value) -> Result<Explanation> {
    let (status, answer) = ask(cluster, coordinator, rule, body).await?;
    anyhow::ensure!(status == StatusCode::OK, "{status}: {answer}");
    Ok(serde_json::from_value(answer)?)
}

async fn all_are_present(cluster: &Cluster) -> Result<()> {
    let has_all = async || {
        let status = cluster.get(Node::Coordinator(0), "/v1/rules/errors").await?;
        (status["status"] != "UNCERTAIN" && status["missing_sites"] == json!([])).then_some(())
    };
    wait_until("every site is present", PATIENCE, has_all).await
}

/// Checks that the rows are exact over the sites that are not missing, and that they are the top ones.
fn check(answer: &Explanation, records: &[Record], top: usize) {
    let counts = |record: &&Record| {
        !answer.covers.missing_sites.contains(&format!("site-{}", record.site))
            && answer.group.get("customer").is_none_or(|customer| customer == record.customer)
    };
    let mut truth: HashMap<Vec<Option<String>>, (u64, u64)> = HashMap::new();
    for record in records.iter().filter(counts) {
        let (all, failed) =
            truth.entry(answer.by.iter().map(|name| record.value(name)).collect()).or_default();
        (*all, *failed) = (*all + 1, *failed + u64::from(record.status >= 500));
    }
    let excess = |(all, failed): (u64, u64)| 20 * i128::from(failed) - i128::from(all);
    let mut best = Vec::from_iter(truth.values().copied().map(excess));
    best.sort_unstable_by(|a, b| b.cmp(a));
    assert!(answer.proved && answer.rows.len() == top.min(best.len()), "{answer:#?}");
    let (records, failures) = truth.values().fold((0, 0), |sum, row| (sum.0 + row.0, sum.1 + row.1));
    for (row, best) in answer.rows.iter().zip(best) {
        let (all, failed) = truth[&Vec::from_iter(answer.by.iter().map(|name| row.values[name].clone()))];
        assert_eq!((row.records, excess((all, failed))), (all, best), "{row:?}");
        assert!((row.value.unwrap() - failed as f64 / all as f64).abs() < 1e-9, "{row:?}");
        let without = (failures - failed) as f64 / (records - all) as f64;
        assert!(
            (row.value_without.unwrap() - without).abs() < 1e-9 && row.pushes_across == (best > 0),
            "{row:?}"
        );
    }
    assert_eq!(answer.records, records);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn any_replica_gives_exact_rows_and_names_the_sites_that_are_down() -> Result<()> {
    let mut cluster = Cluster::start(on_etcd(Spec::new(BINARY, CONFIG, 4))).await?;
    let url = any_coordinator(&cluster);
    for (site, region) in [("site-0", "region=eu"), ("site-1", "region=eu"), ("site-2", "region=us")] {
        safezone(&["sites", "label", site, region, "--url", &url]);
    }
    let records = records(40_000, 4, 3000);
    send(&cluster, &records).await?;
    all_are_present(&cluster).await?;
    let acme = json!({"customer": "acme"});
    let questions = [
        json!({"group": acme, "by": ["origin", "status"], "top": 10}),
        json!({"group": acme, "by": ["site.region", "path"], "top": 15}),
        json!({"group": {"customer": "zenith"}, "by": ["site.region"], "top": 10}),
        json!({"group": {"customer": "nobody"}, "by": ["path"], "top": 10}),
        json!({"by": ["customer", "origin"], "top": 1000}),
    ];
    let check_all = async |cluster: &Cluster, missing: &[&str]| {
        for (nth, question) in questions.iter().enumerate() {
            let answer = explain(cluster, nth % 3, "errors", question).await?;
            assert_eq!(answer.covers.missing_sites, missing);
            check(&answer, &records, serde_json::from_value(question["top"].clone())?);
        }
        anyhow::Ok(())
    };
    check_all(&cluster, &[]).await?;
    let printed = safezone(&["explain", "errors", "customer=acme", "--by", "origin,status", "--url", &url]);
    let first = Vec::from_iter(printed.lines().nth(1).unwrap().split_whitespace());
    assert_eq!([first[0], first[1], first[3]], ["east", "504", "1.0000"], "{printed}");

    cluster[Node::Site(1)].kill();
    cluster[Node::Site(2)].pause();
    check_all(&cluster, &["site-1", "site-2"]).await?;
    cluster[Node::Site(2)].resume();
    cluster.restart(Node::Site(1)).await?;
    let is_whole =
        async || explain(&cluster, 0, "errors", &questions[0]).await.ok().filter(|it| it.covers.sites == 4);
    wait_until("the sites are back", PATIENCE, is_whole).await?;
    check_all(&cluster, &[]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_top_of_a_million_values_is_exact() -> Result<()> {
    let mut cluster = Cluster::start(Spec::new(BINARY, CONFIG, 3)).await?;
    let records = records(1_100_000, 3, usize::MAX);
    send(&cluster, &records).await?;
    all_are_present(&cluster).await?;
    let question = json!({"by": ["path"]});
    check(&explain(&cluster, 0, "errors", &question).await?, &records, 10);
    cluster[Node::Site(0)].kill();
    let answer = explain(&cluster, 0, "errors", &question).await?;
    assert_eq!(answer.covers.missing_sites, ["site-0"]);
    check(&answer, &records, 10);
    Ok(())
}

/// The slack of 10 ms is for the difference between this test's clock and the leader's.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_window_ends_no_sooner_than_the_tick_of_any_site_that_is_not_missing_for_its_clock() -> Result<()>
{
    let (ahead_ms, calls) = (390, 3);
    let cluster = Cluster::start(Spec::new(BINARY, CONFIG, 1)).await?;
    all_are_present(&cluster).await?;
    let unix_ms = || u64::try_from(std::time::UNIX_EPOCH.elapsed().unwrap().as_millis()).unwrap();
    for _ in 0..calls {
        tokio::time::sleep(std::time::Duration::from_millis((160 - unix_ms() % 100) % 100)).await;
        let at_the_site = safezone_protocol::Tick::at(unix_ms() + ahead_ms);
        let explained = async || explain(&cluster, 0, "errors", &json!({"by": ["status"]})).await.ok();
        let tick = wait_until("it is explained", PATIENCE, explained).await?.covers.tick;
        assert!(tick >= at_the_site.0, "the window ends before the site's tick");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_the_window_counts_and_a_field_that_the_log_lacks_is_owned_up_to() -> Result<()> {
    let rules = "rule = [{ name = 'errors', value = 'count()', window = '1h', above = 1 },
        { name = 'recent', value = 'count()', window = '3s', where = 'status >= 500', above = 1e6 }]";
    let cluster =
        Cluster::start(Spec::new(BINARY, format!("fields.status.type = 'number'\n{rules}"), 1)).await?;
    post(&cluster, 0, "{\"status\": 502}\n".repeat(5)).await?;
    all_are_present(&cluster).await?;
    let by_status = json!({"by": ["status"]});
    let is_empty =
        async || explain(&cluster, 0, "recent", &by_status).await.ok().filter(|it| it.rows.is_empty());
    wait_until("the records leave the window", PATIENCE, is_empty).await?;
    post(&cluster, 0, "{\"status\": 200}\n{\"status\": 503}".into()).await?;
    let counts = |it: &Explanation| Vec::from_iter(it.rows.iter().map(|row| json!([row.values, row.value])));
    assert_eq!(counts(&explain(&cluster, 0, "recent", &by_status).await?), [json!([{"status": "503"}, 1.0])]);
    let long = explain(&cluster, 0, "errors", &by_status).await?;
    assert_eq!((long.records, long.covers.cut_short_at_tick, long.covers.problems.len()), (7, None, 0));

    let file = cluster.dir().join("edited.toml");
    let fields = "fields = { status.type = 'number', pop = { type = 'string', required = false } }";
    std::fs::write(&file, format!("{fields}\n{rules}"))?;
    safezone(&["rules", "apply", file.to_str().unwrap(), "--url", &any_coordinator(&cluster)]);
    let by_pop = json!({"by": ["pop"]});
    let has_answered =
        async || explain(&cluster, 0, "errors", &by_pop).await.ok().filter(|it| it.covers.sites == 1);
    let answer = wait_until("the site has the field", PATIENCE, has_answered).await?;
    assert_eq!(counts(&answer), [json!([{"pop": null}, 7.0])]);
    assert_eq!(answer.covers.problems[0].detail, "the older part of its log lacks the field pop");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_question_that_is_wrong_is_told_why() -> Result<()> {
    let cluster = Cluster::start(Spec::new(BINARY, CONFIG, 1)).await?;
    send(&cluster, &records(100, 1, 10)).await?;
    all_are_present(&cluster).await?;
    let mistakes = [
        (json!({"by": ["orign"]}), "did you mean `origin`?"),
        (json!({"by": ["path", "path"]}), "twice"),
        (json!({"by": ["site.zone"]}), "no site has the label `zone`"),
        (json!({"by": "path"}), "cannot be read"),
        (json!({}), "any of customer, origin, path, status, site.name"),
        (json!({"by": ["path"], "top": 0}), "from 1 to 1000"),
        (json!({"by": ["path"], "group": {"client": "acme"}}), "customer=VALUE"),
        (json!({"by": ["path"], "group": {"customer": "a".repeat(3000)}}), "2048 bytes"),
    ];
    for (body, words) in mistakes {
        let (status, answer) = ask(&cluster, 0, "errors", &body).await?;
        assert!(status == 400 && answer["error"].as_str().unwrap().contains(words), "{body}: {answer}");
    }
    assert_eq!(ask(&cluster, 0, "other", &json!({"by": ["path"]})).await?.0, 404);
    assert_eq!(ask(&cluster, 0, "errors", &json!({"by": ["a".repeat(20_000)]})).await?.0, 413);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_crowd_that_keeps_asking_is_held_to_the_budget_and_every_promise_is_kept() -> Result<()> {
    use crate::harness::{RULE, crossing_ms, judge, lasting_crossings, lone, start};
    let traffic = lasting_crossings(3);
    let mut trial = start(lone(&traffic), &traffic).await;
    let url = format!("{}/v1/rules/{RULE}/explain", trial.cluster.url(Node::Coordinator(0)));
    let (statuses, mut seen) = tokio::sync::mpsc::unbounded_channel();
    let asker = |_| {
        let (http, url, statuses) = (trial.cluster.http().clone(), url.clone(), statuses.clone());
        async move {
            loop {
                let question = json!({"by": ["latency_ms", "size_kib", "origin"], "top": 1000});
                _ = statuses
                    .send(http.post(&url).json(&question).timeout(PATIENCE).send().await.unwrap().status());
            }
        }
    };
    let crowd = tokio::task::JoinSet::<()>::from_iter((0..20).map(asker));
    trial.run_until(crossing_ms(&trial, &traffic, 1) + 3500).await?;
    drop((crowd, statuses));
    assert_eq!(judge(trial).await.0.verdict.alert_delays_ms.len(), 2);
    let seen = std::collections::BTreeSet::from_iter(std::iter::from_fn(|| seen.try_recv().ok()));
    assert_eq!(seen, [StatusCode::OK, StatusCode::TOO_MANY_REQUESTS].into());
    Ok(())
}
