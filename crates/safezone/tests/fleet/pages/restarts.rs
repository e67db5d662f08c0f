//! What on-call receives from an Alertmanager that restarts, under the example routes.

use std::process::{Child, Command, Stdio};

use anyhow::Result;
use safezone_lab::cluster::{Cluster, Node, Spec, wait_until};
use serde_json::{Value, json};

use super::chain::{PATIENCE, Received, start_receiver};
use super::long_stop::{CONFIG, add};
use crate::harness::BINARY;

struct Rig {
    cluster: Cluster,
    address: String,
    received: Received,
}

impl Rig {
    /// A fleet whose Alertmanager is not running yet.
    async fn start() -> Result<Self> {
        let (mut cluster, (receiver, received)) =
            (Cluster::lay_out(Spec::new(BINARY, CONFIG, 1))?, start_receiver().await?);
        let routes = include_str!("../../../../../deploy/alertmanager/alertmanager.yml");
        std::fs::write(
            cluster.dir().join("alertmanager.yml"),
            routes.replace("http://pager.example.com", &receiver),
        )?;
        let address = cluster.free_address()?.to_string();
        cluster[Node::Coordinator(0)].entry.flag("--alertmanager", format!("http://{address}"));
        cluster.launch().await?;
        Ok(Self { cluster, address, received })
    }

    fn start_alertmanager(&self) -> Result<Child> {
        let mut command = Command::new("prometheus-alertmanager");
        command.args([
            "--config.file=alertmanager.yml",
            "--storage.path=alerts",
            "--cluster.listen-address=",
        ]);
        command.arg(format!("--web.listen-address={}", self.address));
        self.cluster.group().spawn(command.current_dir(self.cluster.dir()).stderr(Stdio::null()))
    }

    async fn turn(&self, x: i32, status: &str) -> Result<()> {
        add(&self.cluster, x).await?;
        let has_it = async || {
            (self.cluster.get(Node::Coordinator(0), "/v1/rules/high").await?["status"] == status)
                .then_some(())
        };
        wait_until(status, PATIENCE, has_it).await
    }

    /// Waits for so many notifications of on-call, and gives their statuses.
    async fn told(&self, count: usize) -> Result<Vec<Value>> {
        wait_until("on-call is told", PATIENCE, async || {
            let received = self.received.lock().unwrap();
            let told = received
                .iter()
                .filter(|(path, _)| path == "/on-call")
                .map(|(_, body)| body["status"].clone());
            Some(Vec::from_iter(told)).filter(|told| told.len() >= count)
        })
        .await
    }
}

/// It saves its log of notifications as it stops, and afterward takes what is in that for a repeat.
async fn stop(mut alertmanager: Child) -> Result<()> {
    crate::small_fleet::let_alertmanager_settle().await;
    assert!(Command::new("kill").arg(alertmanager.id().to_string()).status()?.success());
    Ok(alertmanager.wait().map(drop)?)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_incident_that_begins_and_ends_while_alertmanager_is_down_still_pages() -> Result<()> {
    let rig = Rig::start().await?;
    rig.turn(1, "FIRING").await?;
    rig.turn(-1, "SAFE").await?;
    let _alertmanager = rig.start_alertmanager()?;
    assert_eq!(rig.told(2).await?, ["firing", "resolved"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_next_incident_pages_although_alertmanager_missed_the_end_of_the_last() -> Result<()> {
    let rig = Rig::start().await?;
    let alertmanager = rig.start_alertmanager()?;
    rig.turn(1, "FIRING").await?;
    rig.told(1).await?;
    stop(alertmanager).await?;
    rig.turn(-1, "SAFE").await?;
    rig.turn(1, "FIRING").await?;
    let _alertmanager = rig.start_alertmanager()?;
    assert_eq!(rig.told(2).await?[..2], ["firing", "firing"]);
    Ok(())
}

/// Alertmanager has restarted, and one fleet repeats a resolution before another has said again that the same rule fires there.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_repeated_resolution_does_not_resolve_the_notification_of_a_slower_fleet() -> Result<()> {
    let rig = Rig::start().await?;
    let alertmanager = rig.start_alertmanager()?;
    rig.turn(1, "FIRING").await?;
    rig.told(1).await?;
    let theirs = json!([{"labels": {"alertname": "high", "rule": "high", "safezone_fleet": "slow"}}]);
    rig.cluster.http().post(format!("http://{}/api/v2/alerts", rig.address)).json(&theirs).send().await?;
    rig.told(2).await?;
    stop(alertmanager).await?;
    rig.turn(-1, "SAFE").await?;
    let _alertmanager = rig.start_alertmanager()?;
    assert_eq!(rig.told(3).await?, ["firing", "firing", "resolved"]);
    let received = rig.received.lock().unwrap();
    let groups =
        Vec::from_iter(received.iter().filter(|(path, _)| path == "/on-call").map(|(_, it)| &it["groupKey"]));
    assert!(groups[2] == groups[0] && groups[2] != groups[1], "{groups:?}");
    Ok(())
}
