//! Follows the changelog's steps from the last release, with alerts that fire and wait.

use std::collections::BTreeSet;
use std::io::Write;
use std::process::Command;

use safezone_lab::cluster::{Cluster, Node, Role, Spec, wait_until};
use serde_json::Value;

use super::{answer, assert_keeps, send};
use crate::harness::{BINARY, audit, on_etcd};
use crate::pages::chain::{PATIENCE, Received, start_alertmanager, start_receiver};

pub const LAST_RELEASE: &str = "a8ed07c0";
const SITES: usize = 3;
const CONFIG: &str = r#"
window = "1h"
fields = { errors.type = "number", customer.type = "string" }
rule = [
    { name = "fires", value = "sum(errors)", above = 100, recover_at = 10 },
    { name = "customers", value = "sum(errors)", by = ["customer"], above = 100, recover_at = 10 },
    { name = "waits", value = "sum(errors)", above = 10, for = "30s" },
    { name = "calm", value = "count()", above = 1000 },
]
"#;

pub fn release(commit: &str) -> String {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/build-release.sh");
    let built = Command::new(script).arg(commit).output().unwrap();
    assert!(built.status.success(), "{}", String::from_utf8_lossy(&built.stderr));
    String::from_utf8(built.stdout).unwrap().trim().into()
}

fn errors(count: i32) -> String {
    format!("{{\"errors\": {count}, \"customer\": \"acme\"}}\n")
}

/// Sends one error to the first site, as a shipper does that compresses each attempt anew.
async fn send_gzipped(cluster: &Cluster, attempt: u32) -> Value {
    let mut gzip = flate2::GzBuilder::new().mtime(attempt).write(Vec::new(), flate2::Compression::default());
    gzip.write_all(errors(1).as_bytes()).unwrap();
    let post = cluster.http().post(format!("{}/v1/records?key=body", cluster.url(Node::Site(0))));
    let post = post.header("content-type", "application/x-ndjson").header("content-encoding", "gzip");
    post.body(gzip.finish().unwrap()).send().await.unwrap().json().await.unwrap()
}

/// How many pages of a rule the webhook has held open, after each change of that number.
pub fn open_pages(received: &Received, rule: &str) -> Vec<usize> {
    let (received, mut open, mut counts) = (received.lock().unwrap(), BTreeSet::new(), Vec::new());
    for (_, page) in received.iter().filter(|(path, _)| path == "/webhook") {
        let labels = &page["alert"]["labels"];
        if labels["rule"] != rule || page["alert"]["kind"] == "uncertain" {
            continue;
        }
        if page["state"] == "firing" {
            open.insert(labels.to_string());
        } else {
            open.remove(&labels.to_string());
        }
        counts.push(open.len());
    }
    counts.dedup();
    counts
}

/// The same for Alertmanager's receiver, as the states that it was told.
fn notifications(received: &Received, rule: &str) -> Vec<Value> {
    let received = received.lock().unwrap();
    let alerts = received.iter().filter_map(|(_, body)| body["alerts"].as_array()).flatten();
    let mut states =
        Vec::from_iter(alerts.filter(|it| it["labels"]["alertname"] == rule).map(|it| it["status"].clone()));
    states.dedup();
    states
}

async fn until_paged(received: &Received, rules: &[&str], open: &[usize], states: &[&str]) {
    for rule in rules {
        let heard = || (open_pages(received, rule), notifications(received, rule));
        let is_heard = async || (heard().0 == open && heard().1 == states).then_some(());
        assert!(wait_until(rule, 3 * PATIENCE, is_heard).await.is_ok(), "{rule} has paged {:?}", heard());
    }
}

/// It takes one error first, and knows that batch afterward.
async fn upgrade_site(cluster: &mut Cluster, site: usize) {
    let receipt = send(cluster, site, "meanwhile", &errors(1)).await;
    cluster[Node::Site(site)].entry.argv[0] = BINARY.into();
    cluster.restart(Node::Site(site)).await.unwrap();
    assert_keeps(&send(cluster, site, "meanwhile", &errors(1)).await, &receipt);
}

/// The runbook tells an upgraded node by its version.
#[test]
fn the_version_is_not_that_of_the_last_release() {
    let version = |program: &str| Command::new(program).arg("--version").output().unwrap().stdout;
    assert_ne!(version(BINARY), version(&release(LAST_RELEASE)));
}

/// Upgrades the standbys, the leader and then the sites.
async fn upgrade(cluster: &mut Cluster) {
    let all_are_heard = async |cluster: &Cluster| {
        for (rule, status) in [("calm", "SAFE"), ("fires", "FIRING"), ("customers", "FIRING")] {
            let is_certain = |it: &Value| it["status"].as_str().is_some_and(|it| it != "UNCERTAIN");
            assert_eq!(answer(cluster, &format!("/v1/rules/{rule}"), is_certain).await["status"], status);
        }
    };
    let (leader, mut coordinators) = (cluster.leader().await.unwrap(), cluster.nodes(Role::Coordinator));
    coordinators.sort_by_key(|node| *node == Node::Coordinator(leader));
    for node in coordinators {
        cluster[node].entry.argv[0] = BINARY.into();
        cluster.restart(node).await.unwrap();
        all_are_heard(cluster).await;
    }
    for site in 0..SITES {
        upgrade_site(cluster, site).await;
        all_are_heard(cluster).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fleet_of_the_last_release_is_upgraded_one_node_at_a_time() {
    let mut cluster = Cluster::lay_out(on_etcd(Spec::new(release(LAST_RELEASE), CONFIG, SITES))).unwrap();
    let (receiver, received) = start_receiver().await.unwrap();
    let alertmanager = start_alertmanager(&mut cluster, &receiver).unwrap();
    let coordinators = cluster.nodes(Role::Coordinator);
    for &node in &coordinators {
        cluster[node].entry.flag("--alertmanager", &alertmanager);
        cluster[node].entry.flag("--webhook", format!("{receiver}/webhook"));
    }
    cluster.launch().await.unwrap();

    // The last site to be upgraded fails. Afterward only `recover_at` keeps the alerts firing.
    send(&cluster, SITES - 1, "fails", &errors(200)).await;
    until_paged(&received, &["fires", "customers"], &[1], &["firing"]).await;
    send(&cluster, SITES - 1, "eases", &errors(-150)).await;
    let gzipped = send_gzipped(&cluster, 1).await;
    answer(&cluster, "/v1/rules/waits", |it| it["pending_since_tick"].is_u64()).await;
    let mut stored = Vec::new();
    for rule in ["fires", "customers", "waits", "calm"] {
        let path = format!("/v1/rules/{rule}/history");
        stored.push((answer(&cluster, &path, |_| true).await, path));
    }

    upgrade(&mut cluster).await;
    assert_keeps(&send_gzipped(&cluster, 2).await, &gzipped);

    for path in ["/v1/rules/fires", "/v1/rules/customers/group?customer=acme"] {
        assert_eq!(answer(&cluster, path, |it| it["status"] != "UNCERTAIN").await["status"], "FIRING");
    }
    until_paged(&received, &["fires", "customers", "waits"], &[1], &["firing"]).await;
    assert_eq!(answer(&cluster, "/v1/rules/waits", |_| true).await["value"], 51.0 + SITES as f64);
    for (old, path) in &stored {
        let new = answer(&cluster, path, |_| true).await;
        for change in old.as_array().unwrap() {
            assert_keeps(
                new.as_array().unwrap().iter().find(|it| it["epoch"] == change["epoch"]).unwrap(),
                change,
            );
        }
    }
    audit(&cluster, stored[0].0[0]["epoch"].as_u64().unwrap());

    send(&cluster, SITES - 1, "ends", &errors(-50)).await;
    for rule in ["fires", "customers", "waits"] {
        let is_resolved = async || {
            let held: Vec<Value> = cluster
                .http()
                .get(format!("{alertmanager}/api/v2/alerts"))
                .send()
                .await
                .ok()?
                .json()
                .await
                .ok()?;
            (open_pages(&received, rule) == [1, 0] && held.iter().all(|it| it["labels"]["alertname"] != rule))
                .then_some(())
        };
        wait_until(&format!("{rule} is resolved"), PATIENCE, is_resolved).await.unwrap();
    }
}
