//! A site's machine: the product's ledger and state machine, over a modelled disk.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;

use rand::Rng;
use safezone_protocol::message::{FromSite, ToSite};
use safezone_protocol::site::{Boot, Output, Site};
use safezone_protocol::{CoordinatorId, LogId, Now, Span, Term, Tick};
use safezone_rules::{Batch, RuleSet};
use safezone_site::ledger::{Horizon, Ledger, Unsynced};
use safezone_site::window::{Pane, Window};

use super::agenda::{Clock, Detail};
use super::network::{Link, Network, Node, Segment, Socket};
use super::plan::Disk;
use super::world::{Input, Outside};
use crate::oracle::Ack;
use crate::promises::{Fault, FaultKind};

/// What a site's process waits for.
#[derive(Debug)]
pub enum SiteTimer {
    Seal,
    Sync,
    Timeout,
    Fill,
    Dial(usize),
}

pub struct SiteHost {
    /// The site whose name it uses.
    pub site: usize,
    pub clock: Clock,
    /// Its fsyncs hang until then.
    pub disk_busy_until_ms: u64,
    pub is_disk_full: bool,
    node: Node,
    log: Log,
    process: Option<Process>,
}

/// What is on the disk.
struct Log {
    id: LogId,
    entries: Vec<Entry>,
    sealed: Tick,
    lost_through: Option<Tick>,
    term: Term,
    rules: Arc<RuleSet>,
}

#[derive(Clone)]
struct Entry {
    tick: Tick,
    position: u64,
    batch: Arc<Batch>,
}

struct Process {
    machine: Site,
    ledger: Ledger,
    unsynced: VecDeque<(Unsynced, Entry)>,
    /// The batches whose clients are waiting, by position.
    unanswered: BTreeMap<u64, Entry>,
    /// By coordinator. A link is here from when it is dialed.
    links: BTreeMap<usize, (Link<FromSite, ToSite>, bool)>,
    timeout_ms: Option<u64>,
    is_filling: bool,
}

impl SiteHost {
    pub fn new(outside: &mut Outside, node: Node, site: usize) -> Self {
        let (clock, log) = (Clock::new(&mut outside.agenda, outside.plan.skew_ms), Log::new(outside));
        Self { site, clock, disk_busy_until_ms: 0, is_disk_full: false, node, log, process: None }
    }

    pub fn start(&mut self, outside: &mut Outside) {
        let (now, log) = (self.clock.read(&outside.agenda), &self.log);
        let mut ledger = Ledger::new(Window::new(log.rules.clone(), log.id));
        log.entries.iter().for_each(|entry| ledger.replay(entry.tick, entry.span(), entry.pane(&log.rules)));
        ledger.resume(log.sealed, 0);
        log.lost_through.into_iter().for_each(|tick| ledger.window().note_loss(tick));
        ledger.handle_horizon(Horizon::NONE);
        let rules = ledger.rules(now).clone();
        let (incarnation, tick, position) =
            (outside.agenda.rng.random(), ledger.open_tick(), ledger.position());
        let machine = Site::new(Boot { incarnation, tick, position, term: log.term, rules });
        let (unsynced, unanswered, links) = Default::default();
        self.process = Some(Process {
            machine,
            ledger,
            unsynced,
            unanswered,
            links,
            timeout_ms: None,
            is_filling: false,
        });
        outside.wake(self.node, 0..=0, Input::Site(SiteTimer::Seal));
        for coordinator in 0..outside.plan.coordinators {
            outside.wake(self.node, 0..=20, Input::Site(SiteTimer::Dial(coordinator)));
        }
    }

    /// Ends the process. Some of what it had not synced survives, and a client that asks again is told so.
    pub fn stop(&mut self, outside: &mut Outside) {
        let Some(mut process) = self.process.take() else { return };
        let survivors = outside.agenda.rng.random_range(0..=process.unsynced.len());
        self.log.entries.extend(process.unsynced.drain(..survivors).map(|(_, entry)| entry));
        let last = self.log.entries.last().map_or(0, |entry| entry.position);
        process
            .unanswered
            .range(..=last)
            .for_each(|(_, entry)| entry.acknowledge(outside, self.site, self.log.id));
    }

    /// Swaps the disk of a site that is down. Gives the first and last tick of the input that this loses.
    pub fn swap_disk(&mut self, outside: &mut Outside, disk: Disk) -> Option<(Tick, Tick)> {
        let lost = match disk {
            Disk::Intact => Vec::new(),
            Disk::Empty => std::mem::replace(&mut self.log, Log::new(outside)).entries,
            Disk::Old(age_ms) => {
                self.log.sealed = Tick::at(outside.agenda.now_ms - age_ms);
                self.log.lost_through = self.log.lost_through.filter(|tick| *tick <= self.log.sealed);
                let kept = self.log.entries.partition_point(|entry| entry.tick <= self.log.sealed);
                self.log.entries.split_off(kept)
            }
        };
        // The record tells lost batches by their ticks, so new ones must not get those, whatever the clock did.
        self.log.sealed = self.log.sealed.max(lost.last()?.tick);
        Some((lost.first()?.tick, lost.last()?.tick))
    }

    /// Whether it is counting on its connection to a coordinator, though the other end has given up or lost power.
    pub fn is_deceived_about(&self, coordinator: usize, network: &Network) -> bool {
        let link = self.process.as_ref().and_then(|process| process.links.get(&coordinator));
        link.is_some_and(|(link, _)| network.is_half_open(link.socket))
    }

    pub fn ingest(&mut self, outside: &mut Outside, batch: Batch) {
        let now = self.clock.read(&outside.agenda);
        let Some(process) = &mut self.process else { return };
        let mut entry = Entry { tick: Tick(0), position: 0, batch: Arc::new(batch) };
        let pane = entry.pane(process.ledger.rules(now));
        let group = process.ledger.stamp(now, 1, pane);
        (entry.tick, entry.position) = (group.tick(), group.span().last);
        process.unanswered.insert(entry.position, entry.clone());
        if outside.plan.acks_before_fsync {
            process.unanswered.remove(&entry.position);
            entry.acknowledge(outside, self.site, self.log.id);
        }
        process.unsynced.push_back((group, entry));
        if process.unsynced.len() == 1 {
            let busy_ms = self.disk_busy_until_ms.saturating_sub(outside.agenda.now_ms);
            outside.wake(self.node, busy_ms + 1..=busy_ms + 10, Input::Site(SiteTimer::Sync));
        }
        self.carry_out(outside, now);
    }

    pub fn handle_timer(&mut self, outside: &mut Outside, timer: SiteTimer) {
        let now = self.clock.read(&outside.agenda);
        let Some(process) = &mut self.process else { return };
        match timer {
            SiteTimer::Seal => {
                let wait_ms = now.tick().end_ms() - now.unix_ms;
                outside.wake(self.node, wait_ms..=wait_ms + 3, Input::Site(SiteTimer::Seal));
            }
            SiteTimer::Sync => process.sync(&mut self.log, self.is_disk_full),
            SiteTimer::Timeout => {
                process.timeout_ms = None;
                process.machine.handle_timeout(now);
            }
            SiteTimer::Fill => process.fill(&self.log),
            SiteTimer::Dial(coordinator) => {
                let socket =
                    outside.network.dial(&mut outside.agenda, self.node, Node::Coordinator(coordinator));
                process.links.insert(coordinator, (Link::new(socket), false));
            }
        }
        while let Some(sealed) = process.ledger.poll_sealed(now) {
            self.log.sealed = sealed.tick;
            process.machine.handle_sealed(now, sealed);
        }
        self.carry_out(outside, now);
    }

    pub fn handle_segment(&mut self, outside: &mut Outside, socket: Socket, segment: Segment) {
        let now = self.clock.read(&outside.agenda);
        let Some(Process { links, machine, .. }) = &mut self.process else { return };
        let Some((&from, (link, is_up))) = links.iter_mut().find(|(_, (link, _))| link.socket == socket)
        else {
            return;
        };
        let id = CoordinatorId(from as u8);
        match segment {
            Segment::Data(bytes) => {
                let message = link.read(&bytes);
                outside.agenda.tell(Detail::Messages, self.node, format_args!("from {from}: {message:?}"));
                machine.handle_message(now, id, message);
            }
            Segment::Hello | Segment::Welcome => {
                outside.agenda.tell(Detail::Messages, self.node, format_args!("link to {from} is up"));
                *is_up = true;
                machine.handle_link(now, id, true);
            }
            Segment::Closed | Segment::TimedOut => {
                if links.remove(&from).is_some_and(|(_, was_up)| was_up) {
                    outside.agenda.tell(Detail::Messages, self.node, format_args!("link to {from} is down"));
                    machine.handle_link(now, id, false);
                }
                outside.wake(self.node, segment.redial_ms(), Input::Site(SiteTimer::Dial(from)));
            }
        }
        self.carry_out(outside, now);
    }

    fn carry_out(&mut self, outside: &mut Outside, now: Now) {
        let Some(process) = &mut self.process else { return };
        while let Some(ack) = process.ledger.poll_ack() {
            process
                .unanswered
                .remove(&ack.span.last)
                .inspect(|entry| entry.acknowledge(outside, self.site, ack.log));
        }
        while let Some(output) = process.machine.poll_output() {
            match output {
                Output::Send(to, message) => {
                    #[cfg(test)]
                    outside.reports.push((
                        outside.agenda.now_ms - outside.agenda.start_ms,
                        self.site,
                        message.clone(),
                    ));
                    if let Some((link, true)) = process.links.get_mut(&to.0.into()) {
                        link.send(&mut outside.network, &mut outside.agenda, &message);
                    }
                }
                Output::SaveTerm(term) => self.log.term = term,
                Output::Install(rules) => {
                    self.log.rules = rules.clone();
                    process.ledger.install(rules);
                }
                Output::RenewLog(id) if id == self.log.id => {
                    self.log.id = LogId(outside.agenda.rng.random());
                    process.ledger.window().renew_log(self.log.id);
                }
                Output::RenewLog(_) => {}
                Output::NoteLoss(tick) => {
                    self.log.lost_through = self.log.lost_through.max(Some(tick));
                    process.ledger.window().note_loss(tick);
                }
            }
        }
        if let Some(due_ms) =
            process.machine.poll_timeout().filter(|ms| process.timeout_ms.is_none_or(|set| *ms < set))
        {
            process.timeout_ms = Some(due_ms);
            let wait_ms = due_ms.saturating_sub(now.steady_ms);
            outside.wake(self.node, wait_ms..=wait_ms + 1, Input::Site(SiteTimer::Timeout));
        }
        if !process.is_filling && process.ledger.window().wanted_fill().is_some() {
            process.is_filling = true;
            let (from_ms, wait_ms) = (outside.agenda.now_ms, outside.agenda.rng.random_range(10..=500));
            outside.record.faults.push(Fault {
                from_ms,
                until_ms: from_ms + wait_ms,
                kind: FaultKind::Filling(self.site),
            });
            outside.wake(self.node, wait_ms..=wait_ms, Input::Site(SiteTimer::Fill));
        }
    }
}

impl Process {
    fn sync(&mut self, log: &mut Log, is_disk_full: bool) {
        if is_disk_full {
            self.unsynced.clear();
            self.unanswered.clear();
            return self.ledger.handle_discarded();
        }
        for (group, entry) in self.unsynced.drain(..) {
            let Ok(synced) = group.sync(|_| Ok::<_, Infallible>(()));
            log.entries.push(entry);
            self.ledger.handle_synced(synced);
        }
    }

    fn fill(&mut self, log: &Log) {
        self.is_filling = false;
        let Some(mut fill) = self.ledger.window().wanted_fill() else { return };
        let (ticks, rules) = (fill.ticks(), fill.rules().clone());
        for entry in log.entries.iter().filter(|entry| ticks.contains(&entry.tick)) {
            fill.push(entry.tick, entry.span(), &entry.pane(&rules));
        }
        self.ledger.window().handle_filled(fill);
    }
}

impl Log {
    fn new(outside: &mut Outside) -> Self {
        let (id, rules) = (LogId(outside.agenda.rng.random()), outside.plan.traffic.rules().clone());
        Self { id, entries: Vec::new(), sealed: Tick(0), lost_through: None, term: Term(0), rules }
    }
}

impl Entry {
    fn span(&self) -> Span {
        Span { first: self.position, last: self.position }
    }

    fn pane(&self, rules: &RuleSet) -> Pane {
        Pane::of(rules, &self.batch)
    }

    fn acknowledge(&self, outside: &mut Outside, site: usize, log: LogId) {
        outside.record.ledger.add(Ack { site, log, position: self.position, tick: self.tick }, &self.batch);
    }
}
