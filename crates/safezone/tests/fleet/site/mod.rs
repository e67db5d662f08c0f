//! One site, as its clients see it. Most of these run with no coordinator at all.

mod audit;
mod backlogs;
mod clients;
mod disk;
mod groups;
mod input;
mod logrotate;
mod syslog;
mod tail;

use std::time::Duration;

use reqwest::{RequestBuilder, Response, StatusCode};
use safezone_lab::clock;
use safezone_lab::cluster::{Cluster, Node, Spec, wait_until};
use safezone_protocol::Tick;
use safezone_site::Answer;

use crate::harness::BINARY;

const SITE: Node = Node::Site(0);
const PATIENCE: Duration = Duration::from_secs(30);
const CONFIG: &str =
    "[fields]\nx = { type = 'number' }\n[[rule]]\nname = 'r'\nvalue = 'mean(x)'\nabove = 10\n";

/// A site that has been laid out, and not started.
fn lay_out(flags: &[&str]) -> Cluster {
    let mut spec = Spec::new(BINARY, CONFIG, 1);
    spec.site_flags = flags.iter().map(|&flag| flag.into()).collect();
    Cluster::lay_out(spec).unwrap()
}

async fn start(flags: &[&str]) -> Cluster {
    let mut cluster = lay_out(flags);
    cluster.restart(SITE).await.unwrap();
    cluster
}

fn post(cluster: &Cluster, path: &str) -> RequestBuilder {
    cluster.http().post(format!("{}{path}", cluster.url(SITE)))
}

/// A batch of one record, whose value is its key too.
fn record(cluster: &Cluster, x: i64) -> RequestBuilder {
    post(cluster, "/v1/records").header("idempotency-key", x).body(format!("{{\"x\": {x}}}\n"))
}

async fn answer(request: RequestBuilder) -> Answer {
    request.send().await.unwrap().error_for_status().unwrap().json().await.unwrap()
}

async fn refusal(request: RequestBuilder, status: StatusCode, words: &str) {
    let response: Response = request.send().await.unwrap();
    assert_eq!(response.status(), status);
    let text = response.text().await.unwrap();
    assert!(text.contains(words), "{text}");
}

/// The last sealed tick, and the count and the sum of its window.
async fn sealed(cluster: &Cluster) -> Option<(u64, [i64; 2])> {
    let response = cluster.http().get(format!("{}/v1/sums", cluster.url(SITE))).send().await.ok()?;
    let text = response.error_for_status().ok()?.text().await.ok()?;
    let numbers =
        text.lines().filter(|line| !line.starts_with('#')).filter_map(|l| l.rsplit(' ').next()?.parse().ok());
    let [tick, 0, count, sum] = numbers.collect::<Vec<i64>>()[..] else { panic!("{text}") };
    Some((tick as u64, [count, sum]))
}

/// The count and the sum of all that has been acknowledged so far.
async fn window(cluster: &Cluster) -> [i64; 2] {
    let now = Tick::at(clock::unix_ms()).0;
    let probe = async || sealed(cluster).await.filter(|(tick, _)| *tick >= now);
    wait_until("the running tick is sealed", PATIENCE, probe).await.unwrap().1
}
