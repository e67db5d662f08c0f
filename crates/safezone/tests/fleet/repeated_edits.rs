//! An edit that was confirmed is never undone unseen, by another that is repeated or is made at the same time.

use std::time::Duration;

use safezone_coordinator::json::{Config, Edit, Sites};
use safezone_lab::cluster::{Cluster, Node, Role, Spec, wait_until};

use crate::harness::{BINARY, client, on_etcd};

fn rules(limit: u32) -> String {
    format!("[[rule]]\nname = 'busy'\nvalue = 'count()'\nabove = {limit}\n")
}

/// Sends a call through a standby, until its outcome is known. Each is made with its own name as its key.
async fn edit(cluster: &Cluster, path: &str, name: &str, body: &str) {
    let attempt = async || {
        let standby = Node::Coordinator((cluster.leader().await.ok()? + 2) % 3);
        let url = format!("{}{path}", cluster.url(standby));
        let call = if path == "/v1/config" { cluster.http().put(url) } else { cluster.http().post(url) };
        let call = call.header("idempotency-key", name).header("content-type", "application/json");
        call.body(body.to_owned()).send().await.ok()?.error_for_status().ok()
    };
    wait_until("the edit is made", Duration::from_secs(60), attempt).await.unwrap();
}

#[tokio::test]
async fn an_edit_that_is_repeated_to_the_next_leader_or_is_of_an_old_version_undoes_no_other() {
    let mut cluster = Cluster::start(on_etcd(Spec::new(BINARY, rules(1), 1))).await.unwrap();
    let label = |region| format!(r#"{{"label": {{"site-0": {{"region": "{region}"}}}}}}"#);
    for (name, limit, region) in [("alice", 2, "eu"), ("bob", 3, "us")] {
        edit(&cluster, "/v1/config", name, &rules(limit)).await;
        edit(&cluster, "/v1/sites", name, &label(region)).await;
    }
    let leader = Node::Coordinator(cluster.leader().await.unwrap());
    cluster.restart(leader).await.unwrap();
    edit(&cluster, "/v1/config", "alice", &rules(2)).await;
    edit(&cluster, "/v1/sites", "alice", &label("eu")).await;

    for url in cluster.urls(Role::Coordinator) {
        let refusal = client(&[url]).apply_to(None, &rules(4), Some(2)).await.unwrap_err();
        assert!(refusal.to_string().contains("from version 2 to 3"), "{refusal}");
    }
    let client = client(&cluster.urls(Role::Coordinator));
    assert_eq!(client.get::<Config>("/v1/config").await.unwrap(), Config { version: 3, source: rules(3) });
    assert_eq!(client.get::<Sites>("/v1/sites").await.unwrap().sites[0].labels["region"], "us");
    assert_eq!(client.apply_to(None, &rules(4), Some(3)).await.unwrap().version, 4);
}

#[tokio::test]
async fn the_repeat_of_an_edit_that_changed_nothing_undoes_no_other() {
    let mut cluster = Cluster::start(on_etcd(Spec::new(BINARY, rules(1), 1))).await.unwrap();
    let label = |region| format!(r#"{{"label": {{"site-0": {{"region": "{region}"}}}}}}"#);
    for (name, limit, region) in [("earlier", 2, "eu"), ("alice", 2, "eu"), ("bob", 3, "us")] {
        edit(&cluster, "/v1/config", name, &rules(limit)).await;
        edit(&cluster, "/v1/sites", name, &label(region)).await;
    }
    let leader = Node::Coordinator(cluster.leader().await.unwrap());
    cluster.restart(leader).await.unwrap();
    edit(&cluster, "/v1/config", "alice", &rules(2)).await;
    edit(&cluster, "/v1/sites", "alice", &label("eu")).await;

    let client = client(&cluster.urls(Role::Coordinator));
    assert_eq!(client.get::<Config>("/v1/config").await.unwrap(), Config { version: 3, source: rules(3) });
    assert_eq!(client.get::<Sites>("/v1/sites").await.unwrap().sites[0].labels["region"], "us");
    let edits: Vec<Edit> = client.get("/v1/edits").await.unwrap();
    assert_eq!(edits.iter().filter(|edit| edit.summary.contains("region")).count(), 2, "{edits:?}");
}
