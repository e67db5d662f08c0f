//! A crowd of viewers and event streams, some of them stalled.

use std::time::Duration;

use safezone_lab::bench::Report;
use safezone_lab::cluster::{Cluster, Node};
use tokio::task::JoinSet;

use crate::harness::{RULE, crossing_ms, crossing_traffic, judge, lone, start};

const STREAMS: usize = 1000;
const STALLED: usize = 100;
const VIEWERS: usize = 40;

/// Opens the streams and starts the viewers. Each stream that is read ends its task after `alerts` alerts.
async fn gather(cluster: &Cluster, alerts: usize) -> (JoinSet<()>, JoinSet<()>) {
    let (http, url) = (cluster.http().clone(), cluster.url(Node::Coordinator(0)).to_owned());
    let (mut readers, mut others) = (JoinSet::new(), JoinSet::new());
    for index in 0..STREAMS {
        let mut stream = http.get(format!("{url}/v1/events")).send().await.unwrap();
        if index < STALLED {
            others.spawn(async move {
                std::future::pending::<()>().await;
                drop(stream)
            });
            continue;
        }
        readers.spawn(async move {
            let mut text = String::new();
            while text.matches("FIRING").count() < alerts {
                text += str::from_utf8(&stream.chunk().await.unwrap().expect("the stream goes on")).unwrap();
            }
        });
    }
    for _ in 0..VIEWERS {
        others.spawn(view(http.clone(), url.clone()));
    }
    (readers, others)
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

async fn run(sites: usize, alerts: usize, crowded: bool) -> Report {
    let traffic = crossing_traffic(sites);
    let mut trial = start(lone(&traffic), &traffic).await;
    let (readers, _others) = if crowded { gather(&trial.cluster, alerts).await } else { Default::default() };
    trial.run_until(crossing_ms(&trial, &traffic, alerts - 1) + 3500).await.unwrap();
    tokio::time::timeout(Duration::from_secs(30), readers.join_all()).await.unwrap();
    judge(trial).await.0
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_thousand_streams_get_their_alerts_and_every_promise_is_kept() {
    assert_eq!(run(3, 2, true).await.verdict.alert_delays_ms.len(), 2);
}

/// `cargo test --test fleet what_a_crowd_costs -- --ignored --nocapture`
#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn what_a_crowd_costs() {
    for crowded in [false, true].repeat(3) {
        let Report { verdict, whole, leader_rss_mib, .. } = run(40, 6, crowded).await;
        println!(
            "crowd {crowded}: {:.3} messages per site per second, {:.3} cores, {leader_rss_mib:.0} MiB, delays {:?}",
            whole.cost.messages_per_site_s, whole.cost.leader_cores, verdict.alert_delays_ms
        );
    }
}
