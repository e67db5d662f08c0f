//! Upgrades a fleet of pairs from the last release, with sources, a distinct count, and pages that are open, held and waiting.

use safezone_lab::cluster::{Cluster, Node, Role, Spec, wait_until};
use serde_json::{Value, json};

use super::upgrade::{LAST_RELEASE, open_pages, release};
use super::{answer, assert_keeps, send};
use crate::harness::{BINARY, on_etcd};
use crate::pages::chain::{PATIENCE, Received, start_receiver};

/// The second site is down throughout, and only `held` counts it.
const CONFIG: &str = r#"
fields = { x.type = "number", client.type = "string" }
rule = [
    { name = "open", value = "sum(x)", above = 10, sites = "name == 'site-0'" },
    { name = "waits", value = "sum(x)", above = 10, for = "9m", sites = "name == 'site-0'" },
    { name = "clients", value = "distinct(client)", above = 20, sites = "name == 'site-0'" },
    { name = "held", value = "sum(x)", above = 100 },
]
"#;

/// Each has an `x` of 1 and a client of its own.
fn records(clients: std::ops::Range<usize>) -> String {
    clients.map(|nth| format!("{}\n", json!({"x": 1, "client": format!("client-{nth}")}))).collect()
}

async fn until_open(received: &Received, rule: &str) {
    let is_open = async || (open_pages(received, rule) == [1]).then_some(());
    assert!(
        wait_until(rule, PATIENCE, is_open).await.is_ok(),
        "{rule} has paged {:?}",
        open_pages(received, rule)
    );
}

async fn open_incidents(cluster: &Cluster) -> Vec<[Value; 3]> {
    let list = answer(cluster, "/v1/incidents", |_| true).await;
    list["incidents"]
        .as_array()
        .unwrap()
        .iter()
        .map(|it| ["id", "state", "waiting_for"].map(|name| it[name].clone()))
        .collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pairs_sources_distinct_counts_and_open_held_and_waiting_pages_outlast_an_upgrade() {
    let (receiver, received) = start_receiver().await.unwrap();
    let coordinator_flags = vec!["--webhook".into(), format!("{receiver}/webhook")];
    let spec = Spec { pairs: true, coordinator_flags, ..Spec::new(release(LAST_RELEASE), CONFIG, 2) };
    let mut cluster = Cluster::start(on_etcd(spec)).await.unwrap();
    let (receipt, dead) =
        (send(&cluster, 0, "first", &records(0..20)).await, [Node::Site(1), Node::Partner(1)]);
    let of_a_source =
        cluster.http().post(format!("{}/v1/records?source=web-1&every_ms=60000", cluster.url(dead[0])));
    of_a_source.body(records(0..100)).send().await.unwrap().error_for_status().unwrap();
    until_open(&received, "open").await;
    until_open(&received, "held").await;
    // A new leader can list a source only if the store has it.
    answer(&cluster, "/v1/sources", |it| it["sources"][0]["name"] == "web-1").await;
    let retire = cluster.http().post(format!("{}/v1/sources/retire", cluster.url(Node::Coordinator(0))));
    retire.json(&json!({"site": "site-1", "names": []})).send().await.unwrap().error_for_status().unwrap();
    dead.into_iter().for_each(|member| cluster[member].kill());
    answer(&cluster, "/v1/rules/held", |it| it["incident"]["waiting_for"] == json!(["site-1"])).await;
    let since = answer(&cluster, "/v1/rules/waits", |it| it["pending_since_tick"].is_u64()).await["pending_since_tick"].take();
    let incidents = open_incidents(&cluster).await;

    let (leader, mut nodes) = (cluster.leader().await.unwrap(), cluster.nodes(Role::Coordinator));
    nodes.sort_by_key(|node| *node == Node::Coordinator(leader));
    for node in nodes.into_iter().chain([Node::Site(0), Node::Partner(0)]) {
        cluster[node].entry.argv[0] = BINARY.into();
        cluster.restart(node).await.unwrap();
        cluster.in_sync(0).await.unwrap();
        answer(&cluster, "/v1/rules/clients", |it| it["status"] == "SAFE").await;
        assert_eq!(open_incidents(&cluster).await, incidents, "after {node:?}");
    }
    assert_eq!(
        answer(&cluster, "/v1/rules/waits", |it| it["status"] == "SAFE").await["pending_since_tick"],
        since
    );
    assert_eq!(answer(&cluster, "/v1/sources", |_| true).await["sources"][0]["name"], "web-1");
    assert_keeps(&send(&cluster, 0, "first", &records(0..20)).await, &receipt);

    // Only the first of these is new, and it takes the count just across.
    send(&cluster, 0, "last", &(records(20..21) + &records(0..20))).await;
    assert_eq!(answer(&cluster, "/v1/rules/clients", |it| it["status"] == "FIRING").await["value"], 21.0);
    for rule in ["open", "held", "clients"] {
        until_open(&received, rule).await;
    }
}
