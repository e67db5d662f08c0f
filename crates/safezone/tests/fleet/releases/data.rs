//! Opens the archives that `scripts/write-fixture.py` made, on clocks that are set back to when it did.
#![cfg(target_os = "linux")]

use std::process::Command;

use safezone_lab::clock;
use safezone_lab::cluster::{Cluster, Node, Role, Spec, wait_until};
use serde_json::Value;

use super::{answer, assert_keeps, send};
use crate::clocks::{lay_out, set_clock};
use crate::harness::{BINARY, audit, copy_store, on_etcd};
use crate::pages::chain::{PATIENCE, start_receiver};

fn spec() -> Spec {
    Spec::new(BINARY, "rule = [{ name = 'unused', value = 'count()', above = 1 }]", 2)
}

/// What the release answered about its data.
pub(super) fn story(cluster: &Cluster) -> Value {
    serde_json::from_slice(&std::fs::read(cluster.dir().join("story.json")).unwrap()).unwrap()
}

/// Lays out a cluster whose nodes have an archive's data.
pub(super) fn unpack(name: &str, spec: Spec) -> Cluster {
    let cluster = lay_out(spec);
    let archive = format!("{}/tests/fleet/releases/{name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    assert!(
        Command::new("tar").args(["-xzf", &archive, "-C"]).arg(cluster.dir()).status().unwrap().success()
    );
    cluster
}

/// Starts some nodes as if their machines had rebooted just as the story ended.
pub(super) fn start_on(cluster: &mut Cluster, story: &Value, nodes: &[Node]) {
    let offset_ms = story["stopped_unix_ms"].as_i64().unwrap() - clock::unix_ms().cast_signed();
    for &node in nodes {
        set_clock(cluster, node, offset_ms);
        cluster[node].entry.argv.insert(1, "HAS_REBOOTED=1".into());
        cluster.spawn(node).unwrap();
    }
}

/// Starts a fleet on a release's data, and checks what every release has stored.
async fn open(commit: &str, spec: Spec) -> Cluster {
    let (receiver, received) = start_receiver().await.unwrap();
    let mut cluster = unpack(commit, Spec { coordinator_flags: vec!["--webhook".into(), receiver], ..spec });
    let story = story(&cluster);
    if !cluster.nodes(Role::Etcd).is_empty() {
        copy_store(&mut cluster).await;
    }
    let nodes = [Role::Site, Role::Coordinator].map(|role| cluster.nodes(role)).concat();
    start_on(&mut cluster, &story, &nodes);
    // Sites whose machines have only just rebooted are missing for about a lease, so the stored wait is looked at first.
    if story["pending_since_tick"].is_u64() {
        answer(&cluster, "/v1/rules/slow", |it| it["pending_since_tick"] == story["pending_since_tick"])
            .await;
    }

    let status = answer(&cluster, "/v1/rules/errors", |it| it["status"] != "UNCERTAIN").await;
    assert_eq!((status["status"].as_str(), status["value"].as_f64()), (Some("FIRING"), Some(380.0)));
    for (path, old) in story["answers"].as_object().unwrap() {
        assert_keeps(&answer(&cluster, path, |_| true).await, old);
        path.strip_prefix("/v1/cuts/").into_iter().for_each(|epoch| audit(&cluster, epoch.parse().unwrap()));
    }
    let history = answer(&cluster, "/v1/rules/errors/history", |_| true).await;
    for old in story["history"].as_array().unwrap() {
        let new = history.as_array().unwrap().iter().find(|it| it["epoch"] == old["epoch"]).unwrap();
        for field in ["status", "value", "partial", "missing_sites", "changed_at_unix_ms"] {
            assert_keeps(&new[field], &old[field]);
        }
    }
    for (site, receipt) in story["receipts"].as_array().unwrap().iter().enumerate() {
        assert_keeps(&send(&cluster, site, "fixture", story["records"].as_str().unwrap()).await, receipt);
    }
    // A new webhook is first told of the pages that are open.
    let is_crossing = |alert: &Value| alert["labels"]["alertname"] == "errors";
    let page =
        async || received.lock().unwrap().iter().map(|(_, page)| page["alert"].clone()).find(is_crossing);
    assert_keeps(&wait_until("the open page is sent", PATIENCE, page).await.unwrap(), &story["alert"]);
    cluster
}

#[tokio::test]
async fn the_first_formats_of_the_store_and_the_log_open_whole_in_place_and_in_etcd() {
    for spec in [spec(), on_etcd(spec())] {
        open("25d0f9c", spec).await;
    }
}

/// Also checks the groups, labels and checkpoints that later releases have stored.
async fn open_with_groups(commit: &str) -> Cluster {
    let cluster = open(commit, spec()).await;
    let path = "/v1/rules/customer-errors/group?customer=acme";
    assert_eq!(answer(&cluster, path, |it| it["status"] == "FIRING").await["value"], 12.0);
    answer(&cluster, "/v1/sites", |it| it["sites"][0]["labels"]["region"] == "eu").await;
    let log = cluster[Node::Site(0)].log_tail();
    assert!(!log.contains("checkpoint"), "{log}");
    cluster
}

#[tokio::test]
async fn the_second_formats_of_the_store_and_checkpoints_open_whole() {
    open_with_groups("1a9b12ab").await;
}

#[tokio::test]
async fn the_first_tables_and_the_third_format_of_checkpoints_open_whole() {
    open_with_tables("ff81bee6").await;
}

#[tokio::test]
async fn the_store_tables_logs_and_checkpoints_of_0_2_0_open_whole() {
    open_with_tables("b222729a").await;
}

#[tokio::test]
async fn the_generation_cells_and_distinct_counts_of_0_3_0_open_whole() {
    let cluster = open_with_tables("a8ed07c0").await;
    assert_eq!(
        answer(&cluster, "/v1/rules/many-customers", |it| it["status"] == "FIRING").await["value"],
        2.0
    );
}

async fn open_with_tables(commit: &str) -> Cluster {
    let cluster = open_with_groups(commit).await;
    for (rule, key, value) in [("own-limits", "acme", 1.0), ("quiet-customers", "bolt", 8.0)] {
        let path = format!("/v1/rules/{rule}/group?customer={key}");
        assert_eq!(answer(&cluster, &path, |it| it["status"] == "FIRING").await["value"], value);
    }
    let identities = |list: &Value| -> Vec<_> {
        let identity =
            |it: &Value| ["id", "rule", "group", "started_at_unix_ms"].map(|name| it[name].clone());
        list["incidents"].as_array().unwrap().iter().map(identity).collect()
    };
    let open = answer(&cluster, "/v1/incidents?state=open", |_| true).await;
    assert_eq!(identities(&open), identities(&story(&cluster)));
    cluster
}
