//! Real coordinators with more sites than one machine has room for processes.
//!
//! The sites are stand-ins in this process, on real connections. No oracle runs: an alert is only checked
//! to follow the scenario's crossing in time.

pub mod stand_in;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::ensure;
use futures::future::join_all;
use safezone_coordinator::client::{Client, Event};
use safezone_coordinator::json::{RuleStatus, State};
use safezone_net::ClientArgs;
use safezone_protocol::timing::PROMISE_MS;
use safezone_protocol::{TICK_MS, Tick};
use serde::Serialize;

use super::meter::{Meter, Spent};
use super::{Crossing, crossings};
use crate::background::Background;
use crate::clock;
use crate::cluster::{Cluster, Node, Role, Spec};
use crate::scenario::Traffic;

/// How long a killed leader stays away.
const OUTAGE_MS: u64 = 4000;

/// What a run found.
#[derive(Debug, Default, Serialize)]
pub struct Figures {
    /// From each crossing until a client held its alert; null if none came.
    pub alert_delays_ms: Vec<Option<u64>>,
    /// How often a status became UNCERTAIN once the window was full.
    pub uncertain_changes: usize,
    /// The most sites that one of those called missing.
    pub missing_sites_max: usize,
    /// For each rule, the longest time for which no replica answered.
    pub longest_silence_ms: BTreeMap<String, u64>,
    /// The longest that a stand-in was in sealing a tick. Above 100, this machine is too busy to play the sites.
    pub stand_ins_late_ms_max: u64,
    /// All coordinators together, on average.
    pub central_cores: f64,
    /// The most that one coordinator used in one second.
    pub worst_second_cores: f64,
    /// The most memory that one coordinator held.
    pub rss_mib_max: f64,
}

impl Figures {
    /// Fails if an alert was late, or a status was UNCERTAIN with every site there.
    pub fn ensure_kept(&self) -> anyhow::Result<()> {
        let in_time = |delay: &Option<u64>| delay.is_some_and(|ms| ms <= PROMISE_MS);
        ensure!(self.alert_delays_ms.iter().all(in_time), "an alert took more than {PROMISE_MS} ms");
        ensure!(self.uncertain_changes == 0, "a status was UNCERTAIN with every site there");
        Ok(())
    }
}

/// Plays `traffic` to coordinators laid out by `spec`. With replicas, both leaders are killed at each crossing.
pub async fn run(spec: Spec, traffic: Arc<Traffic>) -> anyhow::Result<Figures> {
    let alerts = owed_alerts(&crossings(&traffic), traffic.ticks());
    let mut cluster = launch(spec, traffic.sites()).await?;
    let start = Tick::at(clock::unix_ms());
    let sites = Background::new("sites", std::thread::available_parallelism()?.get().div_ceil(2))?;
    let links: Vec<_> = cluster.links().iter().map(ToString::to_string).collect();
    let late_ms = Arc::new(AtomicU64::new(0));
    for index in 0..traffic.sites() {
        sites.handle().spawn(stand_in::run(index, traffic.clone(), start, links.clone(), late_ms.clone()));
    }
    clock::sleep_until((start + traffic.fill_ticks()).end_ms()).await;

    let client = Client::new(&ClientArgs::plain(cluster.urls(Role::Coordinator).join(",")))?;
    let (mut seen, mut figures) = (Vec::new(), Figures::default());
    let end_ms = (start + traffic.ticks()).end_ms() + PROMISE_MS;
    let kills_ms = alerts.iter().map(|crossing| (start + crossing.tick).end_ms()).collect();
    let mut silences = BTreeMap::from_iter(traffic.rules().rules().iter().map(|rule| (rule.name.clone(), 0)));
    tokio::select! {
        _ = join_all(silences.iter_mut().map(|(rule, longest_ms)| poll(&client, rule, longest_ms))) => {}
        ended = watch(&client, &mut seen) => ended?,
        ended = play(&mut cluster, kills_ms, end_ms, &mut figures) => ended?,
    }
    figures.stand_ins_late_ms_max = late_ms.load(Ordering::Relaxed);
    figures.alert_delays_ms = alerts.iter().map(|crossing| delay_ms(crossing, start, &seen)).collect();
    figures.uncertain_changes = seen.iter().filter(|(_, change)| change.status == State::Uncertain).count();
    figures.missing_sites_max = seen.iter().map(|(_, it)| it.missing_sites.len()).max().unwrap_or(0);
    Ok(Figures { longest_silence_ms: silences, ..figures })
}

/// The crossings that must each bring an alert: a spell shorter than the promise may go unreported, on either side.
fn owed_alerts(all: &[Crossing], end_tick: u64) -> Vec<Crossing> {
    let promise_ticks = PROMISE_MS / TICK_MS;
    let is_owed = |crossing: &&Crossing| {
        let is_near = |other: &Crossing| {
            other.rule == crossing.rule && (1..promise_ticks).contains(&other.tick.abs_diff(crossing.tick))
        };
        crossing.across && crossing.tick + promise_ticks <= end_tick && !all.iter().any(is_near)
    };
    all.iter().filter(is_owed).cloned().collect()
}

async fn launch(spec: Spec, sites: usize) -> anyhow::Result<Cluster> {
    let mut cluster = Cluster::lay_out(Spec { sites: 0, ..spec })?;
    for node in cluster.nodes(Role::Coordinator) {
        let argv = &mut cluster[node].entry.argv;
        let flag = argv.iter().position(|flag| flag == "--sites").expect("the fleet is given by number");
        argv[flag + 1] = sites.to_string();
    }
    let nodes = [cluster.nodes(Role::Etcd), cluster.nodes(Role::Coordinator)].concat();
    nodes.iter().try_for_each(|&node| cluster.spawn(node))?;
    for node in nodes {
        cluster.answering(node).await?;
    }
    Ok(cluster)
}

async fn watch(client: &Client, seen: &mut Vec<(u64, RuleStatus)>) -> anyhow::Result<()> {
    let mut events = client.events(None);
    loop {
        if let Event::Change(change) = events.next().await? {
            seen.push((clock::unix_ms(), *change));
        }
    }
}

/// Asks for a rule's status ten times a second, for ever. The client asks again by itself until it has an answer.
async fn poll(client: &Client, rule: &str, longest_ms: &mut u64) {
    let mut answered_ms = clock::unix_ms();
    loop {
        let has_answer = client.get::<RuleStatus>(&format!("/v1/rules/{rule}")).await.is_ok();
        *longest_ms = (*longest_ms).max(clock::unix_ms() - answered_ms);
        answered_ms = if has_answer { clock::unix_ms() } else { answered_ms };
        tokio::time::sleep(Duration::from_millis(TICK_MS)).await;
    }
}

/// Meters the coordinators each second, and kills their leaders when it is time.
async fn play(
    cluster: &mut Cluster,
    mut kills_ms: Vec<u64>,
    end_ms: u64,
    figures: &mut Figures,
) -> anyhow::Result<()> {
    kills_ms.retain(|_| cluster.links().len() > 1);
    kills_ms.sort_by_key(|&at_ms| std::cmp::Reverse(at_ms));
    let (mut meter, mut outage) = (Meter::default(), None);
    let (mut seconds, span_ms) = (tokio::time::interval(Duration::from_secs(1)), end_ms - clock::unix_ms());
    meter.processes(&cluster.pids());
    while clock::unix_ms() < end_ms {
        let next_kill_ms = kills_ms.last().copied().filter(|_| outage.is_none());
        tokio::select! {
            _ = seconds.tick() => figures.take_readings(&mut meter, cluster, span_ms),
            () = clock::sleep_until(next_kill_ms.unwrap_or(end_ms)), if next_kill_ms.is_some() => {
                let (leader, etcd) = tokio::try_join!(cluster.leader(), cluster.etcd_leader())?;
                let nodes = [Node::Etcd(etcd), Node::Coordinator(leader)];
                nodes.iter().for_each(|&node| cluster[node].kill());
                outage = kills_ms.pop().map(|at_ms| (at_ms + OUTAGE_MS, nodes));
            }
        }
        if let Some((_, nodes)) = outage.take_if(|(until_ms, _)| clock::unix_ms() >= *until_ms) {
            nodes.into_iter().try_for_each(|node| cluster.spawn(node))?;
        }
        cluster.all_still_run()?;
    }
    Ok(())
}

impl Figures {
    fn take_readings(&mut self, meter: &mut Meter, cluster: &Cluster, span_ms: u64) {
        for reading in meter.processes(&cluster.pids()) {
            if let (Node::Coordinator(_), Spent::Process { cpu_ms, peak_rss_kib }) =
                (reading.node, reading.spent)
            {
                self.central_cores += cpu_ms as f64 / span_ms as f64;
                self.worst_second_cores = self.worst_second_cores.max(cpu_ms as f64 / 1000.0);
                self.rss_mib_max = self.rss_mib_max.max(peak_rss_kib as f64 / 1024.0);
            }
        }
    }
}

fn delay_ms(crossing: &Crossing, start: Tick, seen: &[(u64, RuleStatus)]) -> Option<u64> {
    let tick = start + crossing.tick;
    let is_its_alert = |change: &RuleStatus| {
        change.rule == crossing.rule && change.status == State::Firing && change.cut_tick >= Some(tick.0)
    };
    seen.iter().find(|(_, change)| is_its_alert(change)).map(|(at_ms, _)| at_ms.saturating_sub(tick.end_ms()))
}
