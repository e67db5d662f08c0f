//! One host's part in a run.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, ensure};
use flate2::Compression;
use flate2::write::DeflateEncoder;
use safezone_protocol::TICK_MS;
use tokio::time::{MissedTickBehavior, interval};
use tokio_util::sync::CancellationToken;

use super::nodes::Nodes;
use super::outages::Wires;
use super::pairs::{Loss, Stage};
use super::plan::on;
use super::tape::{Entry, Label, Tape};
use super::timesheet::{Timesheet, syncs_of};
use crate::bench::clients::{Clients, Seen};
use crate::bench::meter::Meter;
use crate::cluster::{self, Group, Node, Process};
use crate::load::{Delivery, Encoder, Feed, Format};
use crate::oracle::Summarizer;
use crate::scenario::Traffic;
use crate::{clock, lock};

/// The load outlasts the observers by this, so that nothing seen is due to the run's end. The nodes outlast the load
/// by as much, since a pair's last batch needs a member on another host.
const OVERTIME_MS: u64 = 5000;
const SECONDS_PER_READING: u64 = 10;
/// Longer than the 3 s, so that a restart never stands in for a failover.
const RESTART_PAUSE_MS: u64 = 5000;
const CLIENTS_PER_OBSERVER: usize = 1000;

/// All that a host is told.
pub struct Assignment {
    /// The `safezone` program.
    pub binary: PathBuf,
    /// The plan's directory.
    pub plan: PathBuf,
    /// The name by which the plan knows this host.
    pub name: String,
    /// For the nodes' data.
    pub data: PathBuf,
    /// For the host's record and the nodes' logs.
    pub out: PathBuf,
    /// When the load begins, on every host.
    pub start_unix_ms: u64,
}

struct Host {
    assignment: Assignment,
    nodes: Nodes,
    traffic: Arc<Traffic>,
    tape: Mutex<Tape>,
    timesheet: Mutex<Timesheet>,
}

/// Plays a host's part to the end of the run. Called again with the same assignment, it goes on where it was.
pub async fn host(assignment: Assignment) -> anyhow::Result<()> {
    // A test may step this host's wall clock, and the load must not follow it.
    safezone_net::share_fleet_time(safezone_net::now());
    for dir in [&assignment.data, &assignment.out] {
        std::fs::create_dir_all(dir).with_context(|| format!("cannot make {}", dir.display()))?;
    }
    let nodes = Nodes::new(&assignment.binary, &assignment.plan, &assignment.data)?;
    let mut wires = Wires::new(&nodes.plan)?;
    let (entries, observer) =
        (nodes.on(&assignment.name, &mut wires)?, on(&nodes.plan.observers, &assignment.name).next());
    ensure!(
        !entries.is_empty() || observer.is_some(),
        "the plan has no part for a host named {}",
        assignment.name
    );
    let tape = Tape::open(
        &assignment.out,
        &Label { host: assignment.name.clone(), start_unix_ms: assignment.start_unix_ms },
    )?;

    let (group, mut processes) = (Group::new()?, Vec::new());
    for (node, entry) in entries {
        let log = assignment.out.join(name_of(&entry)).with_extension("log");
        let mut process = Process::new(entry, log);
        process.start(&group)?;
        processes.push((node, process));
    }
    // Working the traffic out takes seconds, and after a power loss the nodes must not wait for that.
    let traffic = nodes.plan.story.traffic()?;
    let timesheet = Mutex::new(Timesheet::open(&assignment.out, &assignment.name)?);
    let host = Arc::new(Host { traffic, nodes, assignment, tape: Mutex::new(tape), timesheet });
    // Each feed is a task, so that a host's load is not bound to one core.
    let feeds = on(&host.nodes.plan.sites, &host.assignment.name)
        .map(async |site| tokio::spawn(Arc::clone(&host).feed(site)).await?);
    let work = async {
        tokio::try_join!(futures::future::try_join_all(feeds), host.observe(observer))?;
        clock::sleep_until(host.end_ms() + 2 * OVERTIME_MS).await;
        Ok(())
    };
    tokio::select! {
        done = work => done,
        failed = host.supervise(&group, &mut processes) => failed,
        never = wires.follow_the_story(host.assignment.start_unix_ms, host.traffic.ticks()) => match never {},
    }
}

impl Host {
    fn end_ms(&self) -> u64 {
        self.assignment.start_unix_ms + self.traffic.ticks() * TICK_MS
    }

    fn append(&self, entries: impl IntoIterator<Item = Entry>) -> anyhow::Result<()> {
        entries.into_iter().try_for_each(|entry| lock(&self.tape).append(&entry))
    }

    async fn feed(self: Arc<Self>, site: usize) -> anyhow::Result<()> {
        let feed = Feed {
            clients: match self.nodes.members(site)? {
                Some(members) => members.into(),
                None => vec![self.nodes.shipper(site)?],
            },
            encoder: Arc::new(Encoder::new(Format::Arrow, self.traffic.rules())),
            start_unix_ms: self.assignment.start_unix_ms,
            offset_ms: Feed::stagger_ms(site),
            ticks: lock(&self.tape).next_tick(site)..self.traffic.ticks() + OVERTIME_MS / TICK_MS,
            join_ticks: false,
        };
        let (mut source, summarizer) =
            (self.traffic.site(site), Summarizer::new(&[self.traffic.rules().source()])?);
        let record = |Delivery { tick, batch, receipt, latency, .. }: Delivery<'_>| {
            lock(&self.timesheet).note_ack(site, latency);
            let sums = || summarizer.summarize(&self.traffic.judged_part(batch.clone()));
            lock(&self.tape).append_batch(tick, receipt.ack(site)?, sums)
        };
        feed.run(|tick| source.batch(tick), &CancellationToken::new(), record).await
    }

    /// Meters the host's processes, and restarts any that ends, as a service manager would.
    async fn supervise(&self, group: &Group, processes: &mut [(Node, Process)]) -> anyhow::Result<()> {
        let (mut meter, mut restarts_ms) = (Meter::default(), vec![None; processes.len()]);
        let mut seconds = every_second();
        let readers = on(&self.nodes.plan.sites, &self.assignment.name)
            .map(|site| Ok((site, self.nodes.site_reader(site)?)))
            .collect::<anyhow::Result<Vec<_>>>()?;
        let mut losses = self.losses(processes)?;
        for second in 0_u64.. {
            seconds.tick().await;
            let now_ms = clock::unix_ms();
            for ((node, process), restart_ms) in processes.iter_mut().zip(&mut restarts_ms) {
                if let Some(loss) = losses.get_mut(node) {
                    self.append(loss.step(process).await?)?;
                }
                if let Some(status) = process.reap() {
                    eprintln!("{} ended with {status}:\n{}", process.entry.name, process.log_tail());
                    self.append([Entry::Ended { node: *node, at_ms: now_ms }])?;
                }
                if !process.is_running() && now_ms >= *restart_ms.get_or_insert(now_ms + RESTART_PAUSE_MS) {
                    process.start(group)?;
                    *restart_ms = None;
                }
            }
            if second.is_multiple_of(SECONDS_PER_READING) || now_ms >= self.end_ms() {
                let pids: Vec<_> =
                    processes.iter().map(|(node, process)| (*node, process.entry.pid)).collect();
                let readings = [meter.processes(&pids), meter.kernel(&pids, &self.nodes.link_ports())];
                self.append(readings.concat().into_iter().map(Entry::Reading))?;
                for (site, reader) in &readers {
                    let Some(syncs) = syncs_of(reader).await else { continue };
                    lock(&self.timesheet).note_syncs(*site, syncs);
                }
            }
            let pids = processes.iter().map(|(_, process)| (name_of(&process.entry), process.entry.pid));
            lock(&self.timesheet).write_line(pids)?;
        }
        Ok(())
    }

    /// The losses that are still to befall this host's members.
    fn losses(&self, processes: &[(Node, Process)]) -> anyhow::Result<BTreeMap<Node, Loss>> {
        let mut losses = BTreeMap::new();
        for (&site, pair) in &self.nodes.plan.pairs {
            let (victim, due_ms) = (pair.victim(site), self.assignment.start_unix_ms + pair.at_s * 1000);
            if processes.iter().any(|(node, _)| *node == victim) && clock::unix_ms() < due_ms {
                let members = self.nodes.members(site)?.expect("it is a pair");
                losses
                    .insert(victim, Loss { site, pair: pair.clone(), members, stage: Stage::DueAt(due_ms) });
            }
        }
        Ok(losses)
    }

    async fn observe(&self, observer: Option<usize>) -> anyhow::Result<()> {
        let Some(index) = observer else { return Ok(()) };
        self.append([Entry::Plan(self.nodes.plan.clone().into())])?;
        let (unwritten, stop) = (Arc::new(Mutex::new(Vec::new())), CancellationToken::new());
        let seen = Arc::clone(&unwritten);
        let first_id = index * CLIENTS_PER_OBSERVER;
        let clients = Clients::new(
            || self.nodes.readers(),
            self.traffic.rules(),
            first_id,
            move |one| lock(&seen).push(one),
        )?;
        // The fill is not judged, and would only make the record longer.
        clock::sleep_until(
            (self.assignment.start_unix_ms + self.traffic.fill_ticks() * TICK_MS).saturating_sub(OVERTIME_MS),
        )
        .await;
        let watching = tokio::spawn(futures::future::join(
            Arc::clone(&clients).poll_each(stop.clone()),
            clients.run(stop.clone()),
        ));

        let (mut meter, readers, mut seconds) = (Meter::default(), self.nodes.readers()?, every_second());
        while !watching.is_finished() {
            seconds.tick().await;
            // A coordinator's counts are kept here, because its own host may be lost with its record.
            for (coordinator, reader) in readers.iter().enumerate().filter(|_| index == 0) {
                self.append(meter.link(Node::Coordinator(coordinator), reader).await.map(Entry::Reading))?;
            }
            self.append([deflate(std::mem::take(&mut lock(&unwritten)))?])?;
            if clock::unix_ms() >= self.end_ms() {
                stop.cancel();
            }
        }
        self.append([deflate(std::mem::take(&mut lock(&unwritten)))?])
    }
}

fn name_of(entry: &cluster::Entry) -> String {
    entry.member.as_ref().map_or_else(|| entry.name.clone(), |member| format!("{}-{member}", entry.name))
}

fn every_second() -> tokio::time::Interval {
    let mut seconds = interval(Duration::from_secs(1));
    seconds.set_missed_tick_behavior(MissedTickBehavior::Skip);
    seconds
}

fn deflate(seen: Vec<Seen>) -> anyhow::Result<Entry> {
    let mut packed = DeflateEncoder::new(Vec::new(), Compression::default());
    packed.write_all(&serde_json::to_vec(&seen)?)?;
    Ok(Entry::Seen(packed.finish()?))
}
