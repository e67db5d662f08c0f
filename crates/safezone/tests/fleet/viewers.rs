//! A crowd of viewers and event streams, some of them stalled.

use std::time::Duration;

use safezone_coordinator::json::{RuleStatus, State};
use safezone_lab::bench::Report;
use safezone_lab::clock;
use safezone_lab::cluster::{Cluster, Node};
use tokio::task::JoinSet;

use crate::harness::{RULE, crossing_ms, judge, lasting_crossings, lone, start};

const STREAMS: usize = 1000;
const STALLED: usize = 100;
const VIEWERS: usize = 40;

/// Opens the streams and starts the viewers. Each stream that is read gives [`lags_ms`].
async fn gather(cluster: &Cluster, alerts: usize) -> (JoinSet<Vec<u64>>, JoinSet<()>) {
    let (http, url) = (cluster.http().clone(), cluster.url(Node::Coordinator(0)).to_owned());
    let (mut readers, mut others) = (JoinSet::new(), JoinSet::new());
    for index in 0..STREAMS {
        let stream = http.get(format!("{url}/v1/events")).send().await.unwrap();
        if index < STALLED {
            others.spawn(async move {
                std::future::pending::<()>().await;
                drop(stream)
            });
            continue;
        }
        readers.spawn(lags_ms(stream, alerts));
    }
    for _ in 0..VIEWERS {
        others.spawn(view(http.clone(), url.clone()));
    }
    (readers, others)
}

/// For each of the first `alerts` alerts, the time from the leader's decision until it was read here.
async fn lags_ms(mut stream: reqwest::Response, alerts: usize) -> Vec<u64> {
    let (mut unread, mut lags) = (String::new(), Vec::new());
    while lags.len() < alerts {
        unread += str::from_utf8(&stream.chunk().await.unwrap().expect("the stream goes on")).unwrap();
        let whole: String = unread.drain(..unread.rfind('\n').map_or(0, |end| end + 1)).collect();
        for data in whole.lines().filter_map(|line| line.strip_prefix("data: ")) {
            let change: RuleStatus = serde_json::from_str(data).unwrap();
            lags.extend(
                (change.status == State::Firing).then(|| clock::unix_ms() - change.changed_at_unix_ms),
            );
        }
    }
    lags
}

/// Asks for everything that a dashboard shows, once a second.
async fn view(http: reqwest::Client, url: String) {
    let (series, history) = (format!("rules/{RULE}/series"), format!("rules/{RULE}/history"));
    let mut seconds = tokio::time::interval(Duration::from_secs(1));
    loop {
        seconds.tick().await;
        for path in ["rules", "sites", "traffic", &series, &history] {
            http.get(format!("{url}/v1/{path}")).send().await.unwrap().bytes().await.unwrap();
        }
    }
}

async fn run(sites: usize, alerts: usize, crowded: bool) -> (Report, Vec<u64>) {
    let traffic = lasting_crossings(sites);
    let mut trial = start(lone(&traffic), &traffic).await;
    let (readers, _others) = if crowded { gather(&trial.cluster, alerts).await } else { Default::default() };
    trial.run_until(crossing_ms(&trial, &traffic, alerts - 1) + 3500).await.unwrap();
    let lags = tokio::time::timeout(Duration::from_secs(30), readers.join_all()).await.unwrap();
    (judge(trial).await.0, lags.concat())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_thousand_streams_get_their_alerts_and_every_promise_is_kept() {
    let (report, lags) = run(3, 2, true).await;
    assert_eq!((report.verdict.alert_delays_ms.len(), lags.len()), (2, 2 * (STREAMS - STALLED)));
}

/// `cargo test --test fleet what_a_crowd_costs -- --ignored --nocapture`
#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn what_a_crowd_costs() {
    for crowded in [false, true].repeat(3) {
        let (Report { verdict, whole, leader_rss_mib, .. }, mut lags) = run(20, 4, crowded).await;
        lags.sort();
        let (messages, cores) = (whole.cost.messages_per_site_s, whole.cost.leader_cores);
        println!(
            "crowd {crowded}: {messages:.3} messages per site per s, {cores:.3} cores, {leader_rss_mib:.0} MiB"
        );
        let (median, worst) = (lags.get(lags.len() / 2), lags.last());
        println!(
            "    alerts {:?} ms; decision to stream {median:?}, worst {worst:?}",
            verdict.alert_delays_ms
        );
    }
}
