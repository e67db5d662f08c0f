//! `safezone audit`.

use std::fs;
use std::process::Command;

use serde_json::Value;

use super::*;
use crate::harness::safezone;

const COORDINATOR: Node = Node::Coordinator(0);

/// The exit code, and the report.
fn audit(cluster: &Cluster, epoch: &Value) -> (i32, Value) {
    let arguments = ["audit", &epoch.to_string(), "--json", "--url", cluster.url(COORDINATOR)];
    let output = Command::new(BINARY).args(arguments).output().unwrap();
    (output.status.code().unwrap(), serde_json::from_slice(&output.stdout).unwrap_or_default())
}

async fn firing(cluster: &Cluster, value: f64) -> Value {
    let probe = async || cluster.get(COORDINATOR, "/v1/rules/r").await;
    let is_it = |status: &Value| status["status"] == "FIRING" && status["value"] == value;
    wait_until("it fires", PATIENCE, async || probe().await.filter(is_it)).await.unwrap()["epoch"].take()
}

#[tokio::test]
async fn an_alert_matches_the_logs_after_its_rule_has_changed_unless_a_log_is_damaged_or_away() {
    let mut cluster = Cluster::start(Spec::new(BINARY, CONFIG, 2)).await.unwrap();
    let other = cluster.http().post(format!("{}/v1/records", cluster.url(Node::Site(1))));
    answer(other.body("{\"x\": 2}")).await;
    answer(record(&cluster, 40)).await;
    let of_mean = firing(&cluster, 21.0).await;

    let file = cluster.dir().join("changed.toml");
    fs::write(&file, CONFIG.replace("mean", "variance")).unwrap();
    safezone(&["rules", "apply", file.to_str().unwrap(), "--url", cluster.url(COORDINATOR)]);
    let of_variance = firing(&cluster, 361.0).await;
    answer(record(&cluster, 50)).await;
    for (epoch, value) in [(&of_mean, 21.0), (&of_variance, 361.0)] {
        let (code, report) = audit(&cluster, epoch);
        assert_eq!((code, &report["recomputed_value"]), (0, &value.into()), "{report}");
    }

    // The sums in memory are right still, so only an audit that reads the log can notice this.
    let segments = fs::read_dir(cluster[SITE].entry.data.join("log")).unwrap();
    let oldest = segments.map(|entry| entry.unwrap().path()).min().unwrap();
    let intact = fs::read(&oldest).unwrap();
    fs::write(&oldest, &intact[..intact.len() - 1]).unwrap();
    let (code, report) = audit(&cluster, &of_mean);
    assert_eq!((code, &report["problems"][0]["site"]), (3, &"site-0".into()), "{report}");

    fs::write(&oldest, intact).unwrap();
    cluster[Node::Site(1)].kill();
    let (code, report) = audit(&cluster, &of_mean);
    assert_eq!((code, &report["problems"][0]["site"]), (3, &"site-1".into()), "{report}");
}
