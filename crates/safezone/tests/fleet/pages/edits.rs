//! An edit that needs what the sites have never logged neither raises nor resolves a page.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use safezone_coordinator::json::{Applied, RuleStatus, RunningConfig, State};
use safezone_lab::cluster::{Cluster, Node, Role, Spec, wait_until};

use super::chain::{Received, start_receiver};
use crate::harness::{BINARY, audit, client};

const PATIENCE: Duration = Duration::from_secs(60);
const COORDINATOR: Node = Node::Coordinator(0);

const TWO: &str = "origin = { type = 'category', values = ['east', 'west'] }";
const THREE: &str = "origin = { type = 'category', values = ['east', 'west', 'images'] }";

fn config(fields: &str, rule: &str) -> String {
    format!(
        "window = '8s'\nlease = '3s'\n[fields]\nstatus.type = 'number'\n{fields}\n[[rule]]\nname = 'r'\n{rule}\n"
    )
}

/// Ten records from each origin. Those from the last have this status.
fn batch(origins: [&str; 3], x: f64, status: u32) -> String {
    let record = |(origin, status)| format!("{{\"origin\":\"{origin}\",\"x\":{x},\"status\":{status}}}\n");
    String::from_iter(origins.into_iter().zip([200, 200, status]).map(record)).repeat(10)
}

fn even(x: f64, status: u32) -> String {
    batch(["east", "west", "images"], x, status)
}

/// Two sites, each of which is sent the same batch ten times a second.
struct Rig {
    cluster: Cluster,
    batch: Arc<Mutex<String>>,
    received: Received,
}

impl Rig {
    async fn start(config: String, batch: String) -> Result<Self> {
        let mut cluster = Cluster::lay_out(Spec::new(BINARY, config, 2))?;
        let ((receiver, received), batch) = (start_receiver().await?, Arc::new(Mutex::new(batch)));
        cluster[COORDINATOR].entry.flag("--webhook", receiver);
        cluster.launch().await?;
        for url in cluster.urls(Role::Site) {
            let (http, batch) = (cluster.http().clone(), batch.clone());
            tokio::spawn(async move {
                loop {
                    let body = batch.lock().unwrap().clone();
                    let post =
                        http.post(format!("{url}/v1/records")).header("content-type", "application/x-ndjson");
                    _ = tokio::join!(post.body(body).send(), tokio::time::sleep(Duration::from_millis(100)));
                }
            });
        }
        Ok(Self { cluster, batch, received })
    }

    fn send(&self, batch: String) {
        *self.batch.lock().unwrap() = batch;
    }

    async fn apply(&self, config: &str) -> Result<Applied> {
        let applied = client(&self.cluster.urls(Role::Coordinator)).apply(config, false).await?;
        assert_eq!(Vec::from_iter(applied.switches.iter().map(|it| &it.rule)), ["r"]);
        Ok(applied)
    }

    async fn until<T: serde::de::DeserializeOwned>(
        &self,
        path: &str,
        test: impl Fn(&T) -> bool,
    ) -> Result<T> {
        let probe =
            async || serde_json::from_value(self.cluster.get(COORDINATOR, path).await?).ok().filter(&test);
        wait_until(path, PATIENCE, probe).await
    }

    /// Waits until the rule has been checked for so many ticks more.
    async fn pass(&self, ticks: u64) -> Result<RuleStatus> {
        let end = safezone_net::now().tick().0 + ticks;
        self.until("/v1/rules/r", |it: &RuleStatus| it.checked_through_tick >= end).await
    }

    async fn pass_the_switch(&self) -> Result<RuleStatus> {
        self.until("/v1/config", |it: &RunningConfig| it.switches.is_empty()).await?;
        self.pass(30).await
    }

    /// Waits for at least so many pages and resolutions of the rule, and gives all, each with its origin if it has one.
    async fn told(&self, count: usize) -> Result<Vec<String>> {
        wait_until("on-call is told", PATIENCE, async || {
            let received = self.received.lock().unwrap();
            let told = received.iter().filter(|(_, page)| page["alert"]["labels"]["alertname"] == "r").map(
                |(_, page)| {
                    Vec::from_iter(
                        [&page["state"], &page["alert"]["labels"]["origin"]]
                            .iter()
                            .filter_map(|it| it.as_str()),
                    )
                    .join(" ")
                },
            );
            Some(Vec::from_iter(told)).filter(|told| told.len() >= count)
        })
        .await
    }
}

#[tokio::test]
async fn listing_a_value_pages_nobody_and_a_flood_from_it_pages_once_through_the_switch() -> Result<()> {
    let rule = "value = 'entropy(origin)'\nbelow = 1.2";
    let rig = Rig::start(config(TWO, rule), even(0.0, 200)).await?;
    rig.pass(30).await?;
    let applied = rig.apply(&config(THREE, rule)).await?;
    assert_eq!((rig.pass(10).await?.status, rig.told(0).await?.len()), (State::Safe, 0));
    rig.send(batch(["images"; 3], 0.0, 200).repeat(20));
    let fired = rig.until("/v1/rules/r", |it: &RuleStatus| it.status == State::Firing).await?;
    assert_eq!(fired.rules_version, applied.version, "the earlier version has paged");
    assert_eq!(
        (rig.pass_the_switch().await?.status, rig.told(1).await?),
        (State::Firing, vec!["firing".into()])
    );
    audit(&rig.cluster, fired.epoch);
    rig.send(even(0.0, 200));
    assert_eq!(rig.told(2).await?, ["firing", "resolved"]);

    // The switch has made a version, but is nobody's edit.
    let client = client(&rig.cluster.urls(Role::Coordinator));
    assert_eq!(
        client.apply_to(None, &config(TWO, rule), Some(applied.version)).await?.version,
        applied.version + 2
    );
    Ok(())
}

#[tokio::test]
async fn a_burst_just_after_an_edit_of_decimals_and_limit_pages_nobody_although_nodes_restart() -> Result<()>
{
    let config = |decimals, limit| {
        config(
            &format!("x = {{ type = 'number', decimals = {decimals} }}"),
            &format!("value = 'mean(x)'\nabove = {limit}"),
        )
    };
    let mut rig = Rig::start(config(2, 0.55), even(0.281, 200)).await?;
    rig.pass(80).await?;
    rig.send(even(0.9, 200));
    rig.apply(&config(3, 0.5)).await?;
    tokio::time::sleep(Duration::from_millis(1600)).await;
    rig.send(even(0.281, 200));
    rig.cluster.restart(Node::Site(0)).await?;
    rig.cluster[Node::Site(1)].terminate();
    wait_until("the site has saved its window", PATIENCE, async || rig.cluster[Node::Site(1)].reap()).await?;
    rig.cluster.restart(Node::Site(1)).await?;
    rig.cluster.restart(COORDINATOR).await?;
    assert_eq!(rig.until("/v1/config", |_: &RunningConfig| true).await?.source, config(3, 0.5));
    assert_eq!((rig.pass_the_switch().await?.status, rig.told(0).await?.len()), (State::Safe, 0));
    // Only the new version can see this.
    rig.send(even(0.504, 200));
    assert_eq!(rig.told(1).await?, ["firing"]);
    Ok(())
}

#[tokio::test]
async fn an_edit_that_reads_a_new_field_resolves_no_page_while_a_site_is_dead() -> Result<()> {
    let rule = |filter| format!("value = 'count()'\nwhere = \"status >= 500{filter}\"\nabove = 300");
    let mut rig = Rig::start(config("", &rule("")), even(0.0, 200)).await?;
    rig.cluster[Node::Site(1)].kill();
    rig.send(even(0.0, 502));
    rig.told(1).await?;
    rig.apply(&config(TWO, &rule(" and origin != 'east'"))).await?;
    rig.pass_the_switch().await?;
    assert_eq!(rig.told(1).await?, ["firing"]);
    rig.send(even(0.0, 200));
    rig.told(2).await?;
    rig.send(even(0.0, 502));
    assert_eq!(rig.told(3).await?, ["firing", "resolved", "firing"]);
    Ok(())
}

#[tokio::test]
async fn the_value_that_was_failing_as_other_pages_as_soon_as_that_resolves() -> Result<()> {
    let rule = "value = 'mean(status >= 500)'\nby = ['origin']\nabove = 0.5\nfor = '8s'\nwindow = '2s'";
    let rig = Rig::start(config(TWO, rule), even(0.0, 502)).await?;
    rig.told(1).await?;
    rig.apply(&config(THREE, rule)).await?;
    rig.told(2).await?;
    let images = rig.until("/v1/rules/r/group?origin=images", |_: &RuleStatus| true).await?;
    let mut told = rig.told(3).await?;
    told[1..].sort();
    assert_eq!(
        (images.status, told.join(", ")),
        (State::Firing, "firing other, firing images, resolved other".into())
    );
    Ok(())
}
