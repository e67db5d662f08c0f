//! Labels, maintenance and waits, through the command line and the API.

use std::time::Duration;

use anyhow::Result;
use safezone_lab::cluster::{Node, Spec};
use safezone_lab::promises::DEADLINE_MS;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::harness::{BINARY, on_etcd};
use crate::small_fleet::SmallFleet;

const CONFIG: &str = "lease = '2s'\n[fields]\nx = { type = 'number' }\n\
    [[rule]]\nname = 'fleet'\nvalue = 'sum(x)'\nabove = 10\n\
    [[rule]]\nname = 'regions'\nvalue = 'sum(x)'\nabove = 10\nby = ['site.region']\n\
    [[rule]]\nname = 'patient'\nvalue = 'sum(x)'\nabove = 10\nby = ['site.region']\nfor = '1h'\n";

fn any(_: &Value) -> bool {
    true
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_region_fires_waits_and_pages_as_a_group_and_keeps_its_wait_through_a_failover() -> Result<()> {
    let mut fleet = SmallFleet::start(on_etcd(Spec::new(BINARY, CONFIG, 2)), &[]).await?;
    fleet.command(&["sites", "label", "site-0", "region=eu"]);
    fleet.command(&["sites", "label", "site-1", "region=us"]);
    fleet.until("/v1/rules/regions/groups?show=all", |list| list["total"] == 2).await?;
    // A replica calls a new region UNCERTAIN until it has a read lease that is newer than the label.
    let us = "/v1/rules/regions/group?site.region=us";
    timeout(Duration::from_millis(DEADLINE_MS), fleet.until(us, |status| status["status"] == "SAFE"))
        .await??;
    fleet.send(0, "{\"x\": 50}\n").await?;

    let eu = json!({"site.region": "eu"});
    let firing =
        fleet.until("/v1/rules/regions/groups", |list| list["total"] == 1).await?["groups"][0].take();
    assert_eq!(
        (&firing["group"], &firing["status"], &firing["value"]),
        (&eu, &json!("FIRING"), &json!(50.0))
    );
    let cut = fleet.until(&format!("/v1/cuts/{}", firing["epoch"]), any).await?;
    assert_eq!((&cut["group"], cut["sites"].as_array().unwrap().len()), (&eu, 1));
    assert_eq!(fleet.until(us, any).await?["status"], "SAFE");
    assert_eq!(
        fleet.until("/v1/rules/regions/group/history?site.region=eu", any).await?[0]["epoch"],
        firing["epoch"]
    );

    fleet.notifications("/on-call", 2).await?;
    let alert = |name| {
        let mut alerts = fleet.received("/on-call").into_iter().map(|mut page| page["alerts"][0].take());
        alerts.find(|alert| alert["labels"]["alertname"] == name).unwrap()
    };
    let mut labels = alert("regions")["labels"].take();
    for name in ["incident", "safezone_fleet"] {
        assert!(labels.as_object_mut().unwrap().remove(name).is_some());
    }
    assert_eq!(labels, json!({"alertname": "regions", "rule": "regions", "site_region": "eu"}));
    assert!(alert("regions")["generatorURL"].as_str().unwrap().ends_with("/#/rules/regions?site.region=eu"));
    let of_fleet = alert("fleet");
    assert_eq!(
        [&of_fleet["annotations"]["sites"], &of_fleet["annotations"]["regions"]],
        ["site-0 = 50", "eu = 50"]
    );
    assert!(of_fleet["generatorURL"].as_str().unwrap().ends_with("/#/rules/fleet"));

    let pending = "/v1/rules/patient/groups?show=pending";
    let before = fleet.until(pending, |list| list["total"] == 1).await?["groups"][0].take();
    assert!(
        before["group"] == eu && before["status"] == "SAFE" && before["pending_since_tick"].is_u64(),
        "{before}"
    );
    let table = fleet.command(&["status"]);
    assert!(table.contains(r#"{site.region="eu"}"#) && table.contains("pending for"), "{table}");

    let leader = Node::Coordinator(fleet.cluster.leader().await?);
    fleet.cluster[leader].kill();
    let after =
        fleet.until(pending, |list| list["groups"][0]["epoch"].as_u64() > before["epoch"].as_u64()).await?;
    assert_eq!(after["groups"][0]["pending_since_tick"], before["pending_since_tick"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_site_in_maintenance_is_named_and_opens_no_ticket_until_that_expires() -> Result<()> {
    let flags = [("--input-stopped-after", "1h"), ("--site-missing-after", "1s")];
    // No site has a region here, and a rule that has no site opens a ticket of its own.
    let config = CONFIG.replace("site.region", "site.name");
    let mut fleet = SmallFleet::start(Spec::new(BINARY, &config, 2), &flags).await?;
    fleet.until("/v1/rules/fleet", |status| status["status"] == "SAFE").await?;
    fleet.command(&["sites", "maintenance", "site-1", "--for", "15s", "--reason", "new disks"]);
    fleet.cluster[Node::Site(1)].kill();
    fleet.until("/v1/rules/fleet", |status| status["excluded_sites"] == json!(["site-1"])).await?;
    fleet.send(0, "{\"x\": 50}\n").await?;

    let firing = fleet.until("/v1/rules/fleet", |status| status["status"] == "FIRING").await?;
    let cut = fleet.until(&format!("/v1/cuts/{}", firing["epoch"]), any).await?;
    assert_eq!([&firing["excluded_sites"], &cut["excluded_sites"]], [&json!(["site-1"]); 2]);
    let table = fleet.command(&["sites", "list"]);
    assert!(table.contains("excluded") && table.contains("new disks"), "{table}");
    let site = fleet.until("/v1/sites/site-1", any).await?;
    assert_eq!(site["edits"][0]["summary"], "began 15s of maintenance on site-1 (new disks)");
    assert_eq!(fleet.received("/tickets"), [] as [Value; 0]);

    fleet.until("/v1/rules/fleet", |status| status["missing_sites"] == json!(["site-1"])).await?;
    assert_eq!(fleet.notifications("/tickets", 1).await?, ["firing SafezoneSiteMissing site-1"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_calm_key_stays_safe_while_a_site_of_another_region_is_missing() -> Result<()> {
    let config = "lease = '2s'\n[fields]\nx = { type = 'number' }\ncustomer = { type = 'string' }\n\
        [[rule]]\nname = 'r'\nvalue = 'sum(x)'\nabove = 10\nby = ['customer', 'site.region']\n";
    let mut fleet = SmallFleet::start(Spec::new(BINARY, config, 2), &[]).await?;
    fleet.command(&["sites", "label", "site-0", "region=eu"]);
    fleet.command(&["sites", "label", "site-1", "region=us"]);
    fleet.cluster[Node::Site(1)].kill();
    let path = |region| format!("/v1/rules/r/group?customer=acme&site.region={region}");
    fleet.until(&path("us"), |status| status["missing_sites"] == json!(["site-1"])).await?;
    fleet.until(&path("eu"), |status| status["status"] == "SAFE").await?;
    assert_eq!(fleet.until(&path("us"), any).await?["status"], "UNCERTAIN");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_retired_site_that_still_runs_is_named() -> Result<()> {
    let fleet = SmallFleet::start(Spec::new(BINARY, CONFIG, 2), &[]).await?;
    fleet.command(&["sites", "retire", "site-1"]);
    fleet
        .until("/v1/sites", |sites| sites["refused"] == json!([{"name": "site-1", "retired": true}]))
        .await
        .map(drop)
}
