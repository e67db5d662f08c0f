//! A site's disk is wiped, and an operator gives up what it held.

use safezone_lab::cluster::{Cluster, Node, Spec, wait_until};
use serde_json::{Value, json};

use crate::harness::{BINARY, audit, safezone};
use crate::pages::chain::PATIENCE;

const CONFIG: &str = r#"
window = "30d"
fields = { customer.type = "string" }
rule = [
    { name = "all", value = "count()", above = 100 },
    { name = "silent", value = "count()", by = ["customer"], below = 0.5 },
]
"#;
const COORDINATOR: Node = Node::Coordinator(0);
const WIPED: Node = Node::Site(1);

/// Waits until both rules have this reason, or are SAFE if it is null. Gives the epoch of the first.
async fn until(cluster: &Cluster, reason: Value) -> u64 {
    let status = async |rule| {
        let status = cluster.get(COORDINATOR, &format!("/v1/rules/{rule}")).await;
        status.filter(|it| it["reason_code"] == reason && it["status"] != "FIRING")
    };
    let both = async || status("silent").await.and(status("all").await)?["epoch"].as_u64();
    wait_until(&format!("the reason is {reason}"), PATIENCE, both).await.unwrap()
}

#[tokio::test]
async fn an_accepted_loss_is_named_in_cuts_outlasts_restarts_and_excuses_no_later_loss() {
    let mut cluster = Cluster::start(Spec::new(BINARY, CONFIG, 2)).await.unwrap();
    let url = cluster.url(COORDINATOR).to_owned();
    until(&cluster, Value::Null).await;
    for round in 1..=2 {
        let early = cluster.http().post(format!("{url}/v1/sites")).json(&json!({"accept_loss": ["site-1"]}));
        assert!(early.send().await.unwrap().text().await.unwrap().contains("not known to have lost"));

        let mut sent = Value::Null;
        for site in [Node::Site(0), WIPED] {
            let post = cluster.http().post(format!("{}/v1/records", cluster.url(site)));
            sent = post.json(&json!([{"customer": "acme"}])).send().await.unwrap().json().await.unwrap();
        }
        cluster.wipe(WIPED).unwrap();
        cluster.restart(WIPED).await.unwrap();
        until(&cluster, json!("lost_input")).await;

        safezone(&["sites", "accept-loss", "site-1", "--url", &url]);
        until(&cluster, Value::Null).await;
        for node in [WIPED, COORDINATOR] {
            cluster.restart(node).await.unwrap();
        }
        let epoch = until(&cluster, Value::Null).await;
        let cut = cluster.get(COORDINATOR, &format!("/v1/cuts/{epoch}")).await.unwrap();
        let loss = &cut["accepted_losses"][0];
        assert!(cut["value"] == f64::from(round) && loss["site"] == "site-1", "{cut}");
        assert!(loss["through_tick"].as_u64() >= sent["tick"].as_u64(), "{cut}");
        audit(&cluster, epoch);
    }
}

#[tokio::test]
async fn a_source_shows_a_site_that_its_disk_is_old_although_no_coordinator_knows_better() {
    for is_put_back in [false, true] {
        let mut cluster = Cluster::start(Spec::new(BINARY, CONFIG, 1)).await.unwrap();
        let (site, query) = (Node::Site(0), "source=web&every_ms=600000");
        let (data, copy) = (cluster[site].entry.data.clone(), cluster.dir().join("snapshot"));
        until(&cluster, Value::Null).await;
        [COORDINATOR, site].into_iter().for_each(|node| cluster[node].kill());
        assert!(std::process::Command::new("cp").arg("-a").args([&data, &copy]).status().unwrap().success());
        cluster.restart(site).await.unwrap();
        let post = cluster.http().post(format!("{}/v1/records?{query}", cluster.url(site)));
        let answer = post.json(&json!([{"customer": "acme"}])).send().await.unwrap();
        cluster[site].kill();
        if is_put_back {
            cluster.wipe(site).unwrap();
            std::fs::rename(&copy, &data).unwrap();
        }
        cluster.restart(site).await.unwrap();
        let query = format!("{query}&receipt={}", answer.headers()["safezone-receipt"].to_str().unwrap());
        let post = cluster.http().post(format!("{}/v1/records?{query}", cluster.url(site)));
        post.json(&json!([{"customer": "acme"}])).send().await.unwrap().error_for_status().unwrap();
        cluster.restart(COORDINATOR).await.unwrap();
        until(&cluster, if is_put_back { json!("lost_input") } else { Value::Null }).await;
    }
}
