//! `safezone audit`.

use std::fs;
use std::process::Command;

use safezone_coordinator::client::Event;
use serde_json::Value;

use super::*;
use crate::harness::{client, safezone};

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
async fn a_groups_alert_matches_that_groups_records_at_every_site() {
    let config =
        CONFIG.replace("[fields]", "[fields]\ncustomer = { type = 'string' }") + "by = ['customer']\n";
    let cluster = Cluster::start(Spec::new(BINARY, &config, 2)).await.unwrap();
    for (site, x) in [(0, 2), (1, 40)] {
        let body = format!("{{\"x\": {x}, \"customer\": \"acme\"}}\n{{\"x\": 1, \"customer\": \"calm\"}}\n");
        answer(cluster.http().post(format!("{}/v1/records", cluster.url(Node::Site(site)))).body(body)).await;
    }
    let probe = async || {
        let group = cluster.get(COORDINATOR, "/v1/rules/r/groups").await?["groups"].get(0)?.clone();
        let rule = cluster.get(COORDINATOR, "/v1/rules/r").await?;
        (group["status"] == "FIRING" && rule["status"] == "FIRING").then_some((group, rule))
    };
    let (group, rule) = wait_until("the group fires", PATIENCE, probe).await.unwrap();

    let (code, report) = audit(&cluster, &group["epoch"]);
    assert_eq!((code, &report["recomputed_value"]), (0, &21.0.into()), "{report}");
    assert_eq!(report["group"]["customer"], "acme");
    let (code, report) = audit(&cluster, &rule["epoch"]);
    assert_eq!((code, &report["recomputed_value"]), (0, &Value::Null), "{report}");
}

#[tokio::test]
async fn the_safe_of_a_forgotten_key_matches_and_its_site_denies_having_forgotten_it_sooner() {
    let config = "fields.customer.type = 'string'\n[[rule]]\nname = 'r'\nvalue = 'count()'\nby = ['customer']\n\
                  below = 1\nwindow = '2s'\nforget_after = '6s'\n";
    let mut cluster = Cluster::start(Spec::new(BINARY, config, 2)).await.unwrap();
    let send = || answer(post(&cluster, "/v1/records").body(r#"{"customer": "acme"}"#));
    let client = client(&[cluster.url(COORDINATOR).into()]);
    let mut events = client.events(Some(0));
    let mut change_to = async |status: &str| loop {
        let event = tokio::time::timeout(2 * PATIENCE, events.next()).await.unwrap().unwrap();
        let Event::Change(change) = event else { continue };
        let change = serde_json::json!(change);
        if change["status"] == status && change["group"]["customer"] == "acme" {
            return change["epoch"].clone();
        }
    };
    send().await;
    let (firing, safe) = (change_to("FIRING").await, change_to("SAFE").await);
    // A key that has come back since was forgotten all the same.
    send().await;
    let (code, report) = audit(&cluster, &safe);
    assert_eq!(code, 0, "{report}");

    let cut = cluster.get(COORDINATOR, &format!("/v1/cuts/{firing}")).await.unwrap();
    let config = cluster.get(COORDINATOR, &format!("/v1/config/{}", cut["rules_version"])).await.unwrap();
    let question =
        serde_json::json!({"config": config["source"], "rule": "r", "key": ["acme"], "tick": cut["tick"]});
    let said: Value = post(&cluster, "/v1/audit").json(&question).send().await.unwrap().json().await.unwrap();
    assert_eq!((&said["sums"][0], &said["remembered"]), (&"0".into(), &true.into()), "{said}");

    // By the time that the key has gone again, both sites have long saved the first time.
    change_to("FIRING").await;
    change_to("SAFE").await;
    cluster.restart(SITE).await.unwrap();
    assert_ne!(audit(&cluster, &safe).0, 1);
    cluster.restart(Node::Site(1)).await.unwrap();
    let verdict = async || Some(audit(&cluster, &safe).0).filter(|&code| code != 3);
    assert_eq!(wait_until("the audit has a verdict", PATIENCE, verdict).await.unwrap(), 0);
    let said: Value = post(&cluster, "/v1/audit").json(&question).send().await.unwrap().json().await.unwrap();
    assert_eq!(said["remembered"], true, "{said}");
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

#[tokio::test]
async fn a_true_alert_is_not_contradicted_by_a_site_that_has_lost_its_segment_since_it_left_the_window() {
    let config = CONFIG.to_owned() + "window = '1s'\n";
    let mut cluster = Cluster::start(Spec::new(BINARY, &config, 1)).await.unwrap();
    let log = cluster[SITE].entry.data.join("log");
    let segments = || fs::read_dir(&log).unwrap().map(|entry| entry.unwrap().path());
    let send =
        |cluster: &Cluster, x: u32| answer(post(cluster, "/v1/records").body(format!("{{\"x\": {x}}}")));
    let probe = async || {
        send(&cluster, 40).await;
        cluster.get(COORDINATOR, "/v1/rules/r").await.filter(|status| status["status"] == "FIRING")
    };
    let epoch = wait_until("it fires", PATIENCE, probe).await.unwrap()["epoch"].take();
    assert_eq!(audit(&cluster, &epoch).0, 0);

    // A restart begins a new segment, which the records after it then fill for longer than the window.
    let old: Vec<_> = segments().collect();
    cluster.restart(SITE).await.unwrap();
    let first = send(&cluster, 1).await.tick;
    let has_left = async || (send(&cluster, 1).await.tick > first + 50).then_some(());
    wait_until("the alert's records have left the window", PATIENCE, has_left).await.unwrap();
    cluster[SITE].kill();
    old.iter().for_each(|segment| fs::remove_file(segment).unwrap());
    cluster.restart(SITE).await.unwrap();
    let testifies = async || {
        let (code, report) = audit(&cluster, &epoch);
        assert_ne!(code, 1, "{report}");
        report.to_string().contains("damaged").then_some(code)
    };
    assert_eq!(wait_until("the site says what it has lost", PATIENCE, testifies).await.unwrap(), 3);
}
