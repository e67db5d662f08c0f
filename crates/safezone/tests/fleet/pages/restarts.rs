//! What on-call receives from an Alertmanager while it or the coordinator restarts, under the example routes.

use std::collections::BTreeMap;
use std::process::{Child, Command};

use anyhow::Result;
use safezone_lab::cluster::{Cluster, Node, Spec, wait_until};
use serde_json::{Value, json};

use super::chain::PATIENCE;
use super::long_stop::CONFIG;
use super::rig::Rig;
use crate::harness::BINARY;
use crate::small_fleet::let_alertmanager_settle;

/// It saves its log of notifications as it stops, and afterward takes what is in that for a repeat.
async fn stop(mut alertmanager: Child) -> Result<()> {
    let_alertmanager_settle().await;
    assert!(Command::new("kill").arg(alertmanager.id().to_string()).status()?.success());
    Ok(alertmanager.wait().map(drop)?)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_incident_that_begins_and_ends_while_alertmanager_is_down_still_pages() -> Result<()> {
    let rig = Rig::start(1).await?;
    rig.turn(1, "FIRING").await?;
    rig.turn(-1, "SAFE").await?;
    let _alertmanager = rig.start_alertmanager(0)?;
    assert_eq!(rig.told(2).await?, ["firing", "resolved"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_next_incident_pages_although_alertmanager_missed_the_end_of_the_last() -> Result<()> {
    let rig = Rig::start(1).await?;
    let alertmanager = rig.start_alertmanager(0)?;
    rig.turn(1, "FIRING").await?;
    rig.told(1).await?;
    stop(alertmanager).await?;
    rig.turn(-1, "SAFE").await?;
    rig.turn(1, "FIRING").await?;
    let _alertmanager = rig.start_alertmanager(0)?;
    assert_eq!(rig.told(2).await?[..2], ["firing", "firing"]);
    Ok(())
}

/// Alertmanager has restarted, and one fleet repeats a resolution before another has said again that the same rule fires there.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_repeated_resolution_does_not_resolve_the_notification_of_a_slower_fleet() -> Result<()> {
    let rig = Rig::start(1).await?;
    let alertmanager = rig.start_alertmanager(0)?;
    rig.turn(1, "FIRING").await?;
    rig.told(1).await?;
    let theirs = json!([{"labels": {"alertname": "high", "rule": "high", "safezone_fleet": "slow"}}]);
    rig.cluster
        .http()
        .post(format!("http://{}/api/v2/alerts", rig.addresses[0]))
        .json(&theirs)
        .send()
        .await?;
    rig.told(2).await?;
    stop(alertmanager).await?;
    rig.turn(-1, "SAFE").await?;
    let _alertmanager = rig.start_alertmanager(0)?;
    assert_eq!(rig.told(3).await?, ["firing", "firing", "resolved"]);
    let received = rig.received.lock().unwrap();
    let groups =
        Vec::from_iter(received.iter().filter(|(path, _)| path == "/on-call").map(|(_, it)| &it["groupKey"]));
    assert!(groups[2] == groups[0] && groups[2] != groups[1], "{groups:?}");
    Ok(())
}

/// The backup is from before the incident, and the new leader waits out `for` again while the failure goes on.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn on_call_has_a_page_open_all_through_a_restore_which_repeats_it_once_and_a_restart_never()
-> Result<()> {
    const COORDINATOR: Node = Node::Coordinator(0);
    let config = CONFIG.replace("above = 0", "above = 0, for = '5s'");
    let mut rig = Rig::lay_out(Cluster::lay_out(Spec::new(BINARY, config, 2))?, 1).await?;
    rig.cluster[COORDINATOR].entry.flag("--alertmanager", format!("http://{}", rig.addresses[0]));
    rig.cluster.launch().await?;
    let _alertmanager = rig.start_alertmanager(0)?;
    let (data, backup) = (rig.cluster[COORDINATOR].entry.data.clone(), rig.cluster.dir().join("backup"));
    rig.turn(0, "SAFE").await?;
    rig.cluster[COORDINATOR].kill();
    std::fs::copy(data.join("store.redb"), &backup)?;
    rig.cluster.restart(COORDINATOR).await?;
    rig.turn(1, "FIRING").await?;
    rig.told(1).await?;

    rig.cluster.restart(COORDINATOR).await?;
    rig.turn(0, "FIRING").await?;
    let_alertmanager_settle().await;
    assert_eq!(rig.told(1).await?, ["firing"]);

    rig.cluster[COORDINATOR].kill();
    std::fs::copy(&backup, data.join("store.redb"))?;
    rig.cluster.restart(COORDINATOR).await?;
    // Each notification, as the statuses of its incidents in the order of their ids.
    let story = || {
        let statuses = |notification: &Value| {
            let alerts = notification["alerts"].as_array().unwrap().iter();
            let by_id =
                BTreeMap::from_iter(alerts.map(|it| (it["labels"]["incident"].to_string(), &it["status"])));
            json!(Vec::from_iter(by_id.into_values()))
        };
        let received = rig.received.lock().unwrap();
        Vec::from_iter(received.iter().filter(|(path, _)| path == "/on-call").map(|(_, it)| statuses(it)))
    };
    let has_ended = async || story().iter().any(|it| it[0] == "resolved").then_some(());
    wait_until("the old page resolves", PATIENCE, has_ended).await?;
    let_alertmanager_settle().await;
    let (first, both, last) = (json!(["firing"]), json!(["firing", "firing"]), json!(["resolved", "firing"]));
    let story = story();
    assert!(story == [first.clone(), both, last.clone()] || story == [first, last], "{story:?}");
    Ok(())
}
