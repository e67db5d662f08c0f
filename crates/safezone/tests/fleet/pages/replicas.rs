//! What on-call receives from a cluster of Alertmanagers, with their default timings and the example routes.

use std::process::Child;
use std::time::Duration;

use anyhow::Result;
use safezone_lab::cluster::{Node, wait_until};

use super::chain::PATIENCE;
use super::rig::Rig;

/// How long a replica waits for each earlier one, with a copy of its alerts.
const PEER_TIMEOUT: Duration = Duration::from_secs(15);

/// Starts the replicas, which then notify in this order, and waits until they have settled.
pub async fn form_cluster(rig: &Rig) -> Result<Vec<Child>> {
    let mut replicas = Vec::new();
    for nth in 0..rig.addresses.len() {
        replicas.push(rig.start_alertmanager(nth)?);
        wait_until("a replica has started", PATIENCE, async || rig.ask(nth, "status").await).await?;
    }
    for nth in 0..replicas.len() {
        let is_ready = async || {
            let cluster = rig.ask(nth, "status").await?["cluster"].take();
            (cluster["status"] == "ready" && cluster["peers"].as_array()?.len() == replicas.len())
                .then_some(())
        };
        wait_until("the replicas form a cluster", PATIENCE, is_ready).await?;
    }
    Ok(replicas)
}

/// On-call hears of the incident's end, and then nothing for as long as any replica can hold an older copy.
async fn is_told_once(rig: &Rig, case: &str) -> Result<()> {
    rig.told(2).await.map_err(|error| error.context(case.to_owned()))?;
    tokio::time::sleep(PEER_TIMEOUT * u32::try_from(rig.addresses.len() - 1)? + Duration::from_secs(2)).await;
    assert_eq!(rig.told(2).await?, ["firing", "resolved"], "{case}");
    Ok(())
}

async fn one_incident(replicas: usize, lost: Option<usize>, loses_leader: bool) -> Result<()> {
    let mut rig = Rig::start(replicas).await?;
    let mut running = form_cluster(&rig).await?;
    rig.turn(1, "FIRING").await?;
    rig.told(1).await?;
    // Its peers learn of a notification by gossip.
    crate::small_fleet::let_alertmanager_settle().await;
    lost.map(|nth| running[nth].kill()).transpose()?;
    rig.turn(-1, "SAFE").await?;
    if loses_leader {
        let has_resolved = async || rig.ask(1, "alerts?filter=rule=high").await.filter(|it| it[0].is_null());
        wait_until("the replica that stands by has the resolution", PATIENCE, has_resolved).await?;
        rig.cluster.restart(Node::Coordinator(0)).await?;
    }
    is_told_once(&rig, &format!("{lost:?} of {replicas} is lost, and the leader too: {loses_leader}")).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_of_alertmanagers_pages_an_incident_once() -> Result<()> {
    tokio::try_join!(one_incident(2, None, false), one_incident(3, None, false)).map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_incident_pages_once_and_resolves_whichever_alertmanager_is_lost_in_it() -> Result<()> {
    let cases = [(0, false), (1, false), (0, true)].map(|(lost, leader)| one_incident(2, Some(lost), leader));
    futures::future::try_join_all(cases).await.map(drop)
}

/// The leader hears nothing from the first replica for a while in an incident, which ends just afterward.
async fn after_a_silence(pauses_leader: bool) -> Result<(Rig, Vec<Child>)> {
    let (line, is_cut) = tokio::sync::watch::channel(false);
    let rig = Rig::start_with_line(2, Some(is_cut)).await?;
    let running = form_cluster(&rig).await?;
    rig.turn(1, "FIRING").await?;
    rig.told(1).await?;
    until_the_second_stands_by(&rig, true).await?;
    if pauses_leader {
        rig.cluster[Node::Coordinator(0)].pause();
        tokio::time::sleep(Duration::from_secs(9)).await;
        rig.cluster[Node::Coordinator(0)].resume();
    } else {
        line.send(true)?;
        until_the_second_stands_by(&rig, false).await?;
        // The resolution waits for its first copy, so it must get as far as a second.
        tokio::time::sleep(PEER_TIMEOUT + Duration::from_secs(3)).await;
        line.send(false)?;
    }
    tokio::time::sleep(Duration::from_secs(4)).await;
    until_the_second_stands_by(&rig, true).await?;
    rig.turn(-1, "SAFE").await?;
    Ok((rig, running))
}

async fn until_the_second_stands_by(rig: &Rig, does: bool) -> Result<()> {
    let has_role = async || {
        rig.ask(1, "alerts?filter=alertname=SafezoneStandby").await.filter(|it| it[0].is_object() == does)
    };
    wait_until("the second replica has its role", 3 * PATIENCE, has_role).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_pause_of_the_leader_makes_no_second_alertmanager_page() -> Result<()> {
    is_told_once(&after_a_silence(true).await?.0, "the leader was paused").await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_alertmanager_that_steps_back_or_reloads_pages_no_ended_incident() -> Result<()> {
    let steps_back = async {
        let (rig, _running) = after_a_silence(false).await?;
        is_told_once(&rig, "it has stepped back").await
    };
    tokio::try_join!(steps_back, after_reloads()).map(drop)
}

/// A reload empties the inhibitions, and a group that is due in that moment is copied.
async fn after_reloads() -> Result<()> {
    let rig = Rig::start(2).await?;
    let _running = form_cluster(&rig).await?;
    rig.turn(1, "FIRING").await?;
    rig.told(1).await?;
    until_the_second_stands_by(&rig, true).await?;
    rig.cluster
        .http()
        .post(format!("http://{}/-/reload", rig.addresses[1]))
        .send()
        .await?
        .error_for_status()?;
    // The leader has taken in the reload by its third reading of the metrics since, of which the first may be older.
    let mut own_readings = 0;
    let mut leaders_readings = async || {
        let metrics =
            rig.cluster.http().get(format!("http://{}/metrics", rig.addresses[1])).send().await.ok()?;
        own_readings += 1;
        let metrics = metrics.text().await.ok()?;
        let all = metrics
            .lines()
            .find_map(|it| it.strip_prefix("promhttp_metric_handler_requests_total{code=\"200\"} "));
        Some(all?.parse::<i64>().ok()? - own_readings)
    };
    let before = wait_until("it shows its metrics", PATIENCE, &mut leaders_readings).await?;
    let has_read = async || leaders_readings().await.filter(|readings| *readings >= before + 3);
    wait_until("the leader knows of the reload", PATIENCE, has_read).await?;
    rig.turn(-1, "SAFE").await?;
    is_told_once(&rig, "it has reloaded").await
}

/// Ends an incident while the leader is cut off from the first replica, and waits until on-call is paged for it again.
async fn page_again_behind_a_cut() -> Result<()> {
    let (line, is_cut) = tokio::sync::watch::channel(false);
    let rig = Rig::start_with_line(2, Some(is_cut)).await?;
    let _running = form_cluster(&rig).await?;
    rig.turn(1, "FIRING").await?;
    rig.told(1).await?;
    until_the_second_stands_by(&rig, true).await?;
    line.send(true)?;
    rig.turn(-1, "SAFE").await?;
    let has_paged_again = async || {
        let told = rig.told(2).await.ok()?;
        told.windows(2).any(|pair| pair == ["resolved", "firing"]).then_some(())
    };
    wait_until("on-call is paged again", 3 * PATIENCE, has_paged_again).await
}

/// See journal/bugs/standby-alertmanager-pages-again-and-never-resolves.md. Alertmanager's own timers bring the second page.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "an ended incident has paged again")]
async fn an_alertmanager_that_the_leader_cannot_reach_pages_no_ended_incident() {
    println!("{:#}", page_again_behind_a_cut().await.expect_err("an ended incident has paged again"));
}

/// What is wrong with the first replica.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Trouble {
    IsDead,
    IsRefused,
    Hangs,
}

async fn short_incident(trouble: Trouble) -> Result<()> {
    let (mut rig, mute) = (Rig::start(2).await?, std::net::TcpListener::bind("127.0.0.1:0")?);
    let on_call = if trouble == Trouble::Hangs { mute.local_addr()? } else { rig.cluster.free_address()? };
    // Its watchdog still gets through, so the page is the first notification that fails.
    let routes = rig.cluster.dir().join("alertmanager-0.yml");
    let divert = |line: &str| match line.split_once("http://").filter(|_| line.ends_with("/on-call")) {
        Some((start, _)) => format!("{start}http://{on_call}/\n"),
        None => format!("{line}\n"),
    };
    std::fs::write(&routes, String::from_iter(std::fs::read_to_string(&routes)?.lines().map(divert)))?;
    let mut running = form_cluster(&rig).await?;
    if trouble == Trouble::IsDead {
        running[0].kill()?;
    }
    rig.turn(1, "FIRING").await?;
    rig.turn(-1, "SAFE").await?;
    is_told_once(&rig, &format!("{trouble:?}")).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_short_incident_pages_although_the_first_alertmanager_is_dead_or_cannot_reach_on_call() -> Result<()>
{
    let cases = [Trouble::IsDead, Trouble::IsRefused, Trouble::Hangs].map(short_incident);
    futures::future::try_join_all(cases).await.map(drop)
}
