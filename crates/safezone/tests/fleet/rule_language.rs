//! Counts, strings and several windows, from a site's records to a coordinator's status.

use std::time::Duration;

use safezone_coordinator::json::{RuleStatus, State};
use safezone_lab::cluster::{Cluster, Node, Role, Spec, wait_until};

use crate::harness::{BINARY, client};

const PATIENCE: Duration = Duration::from_secs(30);
const CONFIG: &str = r#"
fields.path = { type = "string" }
fields.x = { type = "number" }
rule = [
    { name = "silence", value = "count()", where = "starts_with(path, '/api/')", below = 1, window = "5s" },
    { name = "drop", value = "sum(x)[5s] / sum(x)[1h]", below = 0.5 },
    { name = "earlier", value = "sum(x)[1m] offset 5s", where = "path =~ '/api/[0-9]+'", above = 0 },
    { name = "cubes", value = "sum(x^3)", above = 30 },
    { name = "plain", value = "rate(x)", above = 1e6, window = "1000s" },
]"#;

async fn send(cluster: &Cluster, site: usize, record: &str) {
    let request = cluster.http().post(format!("{}/v1/records", cluster.url(Node::Site(site))));
    let request = request.header("content-type", "application/x-ndjson").body(format!("{record}\n"));
    request.send().await.unwrap().error_for_status().unwrap();
}

/// Waits for a status, and gives the value that it was decided on.
async fn until(cluster: &Cluster, rule: &str, wanted: State) -> Option<f64> {
    let (client, path) = (client(&cluster.urls(Role::Coordinator)), format!("/v1/rules/{rule}"));
    let probe = async || client.get(&path).await.ok().filter(|status: &RuleStatus| status.status == wanted);
    wait_until(&format!("{rule} is {wanted:?}"), PATIENCE, probe).await.unwrap().value
}

#[tokio::test]
async fn silence_fires_and_a_record_moves_from_one_window_to_another() {
    let cluster = Cluster::start(Spec::new(BINARY, CONFIG, 2)).await.unwrap();
    assert_eq!(until(&cluster, "silence", State::Firing).await, Some(0.0));
    assert_eq!(until(&cluster, "earlier", State::Safe).await, Some(0.0));

    send(&cluster, 1, r#"{"path": "/api/17", "x": 3}"#).await;
    assert_eq!(until(&cluster, "silence", State::Safe).await, Some(1.0));
    assert_eq!(until(&cluster, "drop", State::Safe).await, Some(1.0));

    assert_eq!(until(&cluster, "earlier", State::Firing).await, Some(3.0));
    assert_eq!(until(&cluster, "drop", State::Firing).await, Some(0.0));
    assert_eq!(until(&cluster, "silence", State::Firing).await, Some(0.0));
}

#[tokio::test]
async fn a_number_too_large_for_one_rule_still_counts_for_another() {
    let cluster = Cluster::start(Spec::new(BINARY, CONFIG, 2)).await.unwrap();
    send(&cluster, 0, r#"{"x": 5e12}"#).await;
    assert_eq!(until(&cluster, "plain", State::Firing).await, Some(5e9));
    send(&cluster, 1, r#"{"x": 4}"#).await;
    assert_eq!(until(&cluster, "cubes", State::Firing).await, Some(64.0));
}
