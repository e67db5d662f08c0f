//! What on-call receives from an Alertmanager that restarts, under the example routes.

use std::process::{Child, Command};

use anyhow::Result;
use serde_json::json;

use super::rig::Rig;

/// It saves its log of notifications as it stops, and afterward takes what is in that for a repeat.
async fn stop(mut alertmanager: Child) -> Result<()> {
    crate::small_fleet::let_alertmanager_settle().await;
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
