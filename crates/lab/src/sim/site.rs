//! A site's machine: the product's sequencer and state machine, over a modelled disk.

mod copying;
mod pair;
mod sources;

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::rc::Rc;
use std::sync::Arc;

use rand::Rng;
use safezone_protocol::clock::{self, ASK_AGAIN_MS, ASK_FOR_MS, SiteClock};
use safezone_protocol::message::{FromSite, LaterStarts, Predecessor, Start, ToSite};
use safezone_protocol::site::{Boot, Output, Site};
use safezone_protocol::{Caveat, CoordinatorId, Edition, LogId, Now, Span, Term, Tick, Witnessed};
use safezone_rules::{Batch, RuleSet};
use safezone_simnet::{Link, Network, Node, Segment, Socket};
use safezone_site::RECORD_TICKS;
use safezone_site::sequencer::{Horizon, Sequencer, Synced, Unsynced};
use safezone_site::sources::Claim;
use safezone_site::window::{Fill, Pane, SavedWindow, Stamp, Window};

pub use self::copying::Parcel;
pub use self::pair::{KEEPALIVE_MS, Pair};
pub use self::sources::Shippers;
use self::sources::{Coverage, Delivered};
use super::Lie;
use super::agenda::{Clock, Detail};
use super::backlogs::Backlog;
use super::plan::Disk;
use super::queries::Desk;
use super::world::{Input, Outside};
use crate::oracle::Ack;
use crate::promises::{FaultKind, FaultSpan};

/// The daemon takes the time that it kept for right, without asking, if its wall clock is this close to it.
const AGREEMENT_MS: u64 = 1000;

/// A site is blind while most of its records over this many ticks were late.
pub const LATE_SPAN_TICKS: u64 = 100;

/// Where the plan has checkpoints, a site takes one this often, and saves the one before. By then that is older than the
/// ticks which a restart seals again.
const CHECKPOINT_TICKS: u64 = 40;
/// No drawn run is longer.
const RUN_TICKS: u64 = 3000;

/// What a site's process waits for.
#[derive(Debug)]
pub enum SiteTimer {
    AskTime,
    Seal,
    Sync,
    Timeout,
    Fill,
    Dial(usize),
    Member,
}

pub struct SiteHost {
    /// The site whose name it uses.
    pub site: usize,
    pub clock: Clock,
    /// Its fsyncs hang until then.
    pub disk_busy_until_ms: u64,
    /// The index among the run's faults of the last fsync, if that hung.
    hang: Option<usize>,
    pub is_disk_full: bool,
    /// When its last process started, or later noted that on its disk.
    pub started_ms: u64,
    /// How many in a hundred of its batches are too old.
    pub late_percent: u64,
    pub backlog: Backlog,
    pub lie: Option<Lie>,
    /// The fleet's time as its last process knew it, unless the machine has rebooted since.
    pub kept: Option<clock::Clock>,
    /// Its part in a pair. The rest of it then runs only while it is active.
    pub pair: Option<Pair>,
    node: Node,
    log: Log,
    time: SiteClock,
    /// Since when it has been asking for the time. It has no process until it stops.
    asking_since_ms: Option<u64>,
    incarnation: u64,
    /// By coordinator, with whether it is up. A link is here from when it is dialed.
    links: BTreeMap<usize, (Link<FromSite, ToSite>, bool)>,
    process: Option<Process>,
}

/// What is on the disk.
#[derive(Clone)]
struct Log {
    id: LogId,
    entries: Vec<Entry>,
    sealed: Tick,
    lost_through: Option<Tick>,
    unheard_start: Option<Start>,
    later_starts: LaterStarts,
    last_heard: Option<Predecessor>,
    term: Term,
    edition: Option<Edition>,
    witnessed: Witnessed,
    rules: Arc<RuleSet>,
    /// It is turned into bytes only if a restart reads it.
    checkpoint: Option<Window>,
    /// The file of the sources.
    sources: Option<Vec<u8>>,
    /// What the named shippers know this disk to have.
    delivered: Delivered,
}

#[derive(Clone)]
pub struct Entry {
    tick: Tick,
    /// Its date, if that is earlier.
    dated: Option<Tick>,
    position: u64,
    batch: Arc<Batch>,
    /// How many more records came with it, and were turned away.
    late: u32,
    /// What its source said, if it has one, and the tick in which it was written.
    claim: Option<Arc<(Claim, Tick)>>,
    /// Those that it was taken under, and their first tick if an edit brought them.
    rules: (Arc<RuleSet>, Option<Tick>),
    /// Its copies share this.
    is_acknowledged: Rc<Cell<bool>>,
}

struct Process {
    machine: Site,
    sequencer: Sequencer,
    sources: Option<Coverage>,
    unsynced: VecDeque<(Unsynced, Entry)>,
    /// Those that are on its own disk and wait for its partner's, each with its index in the log.
    uncopied: VecDeque<(Synced, usize)>,
    /// The batches whose clients are waiting, by position.
    unanswered: BTreeMap<u64, Entry>,
    timeout_ms: Option<u64>,
    is_filling: bool,
    next_checkpoint: Option<Window>,
    desk: Desk,
}

impl SiteHost {
    pub fn new(outside: &mut Outside, node: Node, site: usize) -> Self {
        let (clock, log) = (Clock::new(&mut outside.agenda, outside.plan.skew_ms), Log::new(outside));
        Self {
            site,
            clock,
            disk_busy_until_ms: 0,
            hang: None,
            is_disk_full: false,
            started_ms: 0,
            late_percent: 0,
            backlog: Backlog::default(),
            lie: None,
            kept: None,
            pair: None,
            node,
            log,
            time: SiteClock::guess(clock::Clock::new(0)),
            asking_since_ms: None,
            incarnation: 0,
            links: BTreeMap::new(),
            process: None,
        }
    }

    /// Another machine, with a copy of this one's disk.
    pub fn cloned(&self, outside: &mut Outside, node: Node) -> Self {
        Self { log: self.log.clone(), ..Self::new(outside, node, self.site) }
    }

    /// The tick after that of the last batch on its disk, or 0 if it has none.
    pub fn end_of_log(&self) -> Tick {
        self.log.entries.last().map_or(Tick(0), |entry| entry.tick + 1)
    }

    /// Before the run: puts a batch into the log, as if the site had taken it at `tick`.
    pub fn backdate(&mut self, outside: &mut Outside, tick: Tick, batch: Batch) {
        let entry = Entry {
            tick,
            dated: None,
            position: self.log.entries.len() as u64 + 1,
            batch: Arc::new(batch),
            late: 0,
            claim: None,
            rules: (self.log.rules.clone(), None),
            is_acknowledged: Rc::default(),
        };
        entry.acknowledge(outside, self.site, self.log.id);
        self.log.entries.push(entry);
        self.log.sealed = tick;
    }

    /// Starts the daemon.
    pub fn start(&mut self, outside: &mut Outside) {
        if self.pair.is_some() { self.start_member(outside) } else { self.start_site(outside) }
    }

    /// It first finds out the time.
    fn start_site(&mut self, outside: &mut Outside) {
        let machine = self.clock.read(&outside.agenda);
        self.incarnation = outside.agenda.rng.random();
        self.started_ms = outside.agenda.now_ms;
        self.time = SiteClock::guess(self.kept.unwrap_or(clock::Clock::from_wall(machine)));
        // The fleet's first processes have been running since before the story began, but for one on a wrong clock.
        let is_first = outside.agenda.now_ms == outside.agenda.start_ms
            && self.clock.offset_ms.unsigned_abs() <= outside.plan.skew_ms;
        let agrees =
            |kept: clock::Clock| kept.offset_ms(machine).abs_diff(machine.wall_offset_ms()) <= AGREEMENT_MS;
        let kept = self.kept.filter(|kept| agrees(*kept));
        kept.into_iter().for_each(|kept| self.time = SiteClock::kept(kept));
        if is_first || kept.is_some() {
            self.recover(outside);
        } else {
            self.asking_since_ms = Some(outside.agenda.now_ms);
            outside.wake(self.node, ASK_AGAIN_MS..=ASK_AGAIN_MS, Input::Site(SiteTimer::AskTime));
        }
        for coordinator in 0..outside.plan.coordinators {
            outside.wake(self.node, 0..=20, Input::Site(SiteTimer::Dial(coordinator)));
        }
    }

    /// Asks again, or gives up and goes by the guess.
    ///
    /// A daemon gives up even if its guess is wrong. What follows from that needs the real log, and is tested with
    /// it. Here such a site goes on asking, and takes no input meanwhile.
    fn ask_time(&mut self, outside: &mut Outside) {
        let Some(since_ms) = self.asking_since_ms else { return };
        let is_right = self.now(outside).unix_ms.abs_diff(outside.agenda.now_ms) <= outside.plan.skew_ms;
        if is_right && outside.agenda.now_ms >= since_ms + ASK_FOR_MS {
            return self.recover(outside);
        }
        let question = self.time.ask(self.clock.read(&outside.agenda));
        for (link, _) in self.links.values_mut().filter(|(_, is_up)| *is_up) {
            link.send(&mut outside.network, &mut outside.agenda, &question);
        }
        outside.wake(self.node, ASK_AGAIN_MS..=ASK_AGAIN_MS, Input::Site(SiteTimer::AskTime));
    }

    /// The fleet's time, as the site knows it.
    fn now(&self, outside: &Outside) -> Now {
        self.time.clock().read(self.clock.read(&outside.agenda))
    }

    fn recover(&mut self, outside: &mut Outside) {
        self.asking_since_ms = None;
        let (now, log) = (self.now(outside), &self.log);
        let mut sequencer = log.replay_from_checkpoint().unwrap_or_else(|| log.replay());
        sequencer.resume(log.sealed, 0);
        log.lost_through.into_iter().for_each(|tick| sequencer.window().note_loss(tick));
        sequencer.handle_horizon(Horizon::NONE);
        let service = self.pair.as_ref().and_then(Pair::service);
        service.into_iter().for_each(|service| sequencer.handle_promise(service.sealable()));
        let rules = sequencer.rules(now).clone();
        let (incarnation, tick, position) = (self.incarnation, sequencer.open_tick(), sequencer.position());
        let mut machine = Site::new(Boot {
            incarnation,
            tick,
            position,
            lost_through: log.lost_through,
            unheard_start: log.unheard_start,
            later_starts: log.later_starts,
            last_heard: log.last_heard,
            term: log.term,
            edition: log.edition,
            witnessed: log.witnessed,
            rules,
        });
        machine.set_tenure(service.map(|service| service.tenure).unwrap_or_default());
        self.started_ms = outside.agenda.now_ms;
        match self.log.unheard_start {
            None => self.log.unheard_start = Some(Start { tick, position }),
            Some(_) => self.log.later_starts.push(Start { tick, position }),
        }
        machine.set_bounds(outside.plan.bounds);
        let mut sources = Coverage::start(outside.plan, self.site, &self.log, now.tick());
        while let Some(mut sealed) = sequencer.poll_sealed(now, |rule, tick| machine.wants_groups(rule, tick))
        {
            sources.iter_mut().for_each(|sources| sources.mark(now, &mut sealed, &mut self.log));
            self.log.seal(&sealed, self.node, outside);
            machine.handle_sealed(now, sealed);
        }
        for (coordinator, _) in self.links.iter().filter(|(_, (_, is_up))| *is_up) {
            machine.handle_link(now, CoordinatorId(*coordinator as u8), true);
        }
        let (unsynced, uncopied, unanswered) = Default::default();
        self.process = Some(Process {
            machine,
            sequencer,
            sources,
            unsynced,
            uncopied,
            unanswered,
            timeout_ms: None,
            is_filling: false,
            next_checkpoint: None,
            desk: Desk::new(incarnation),
        });
        outside.wake(self.node, 0..=0, Input::Site(SiteTimer::Seal));
    }

    /// Ends the process.
    pub fn stop(&mut self, outside: &mut Outside) {
        self.pair.iter_mut().for_each(|pair| pair.driver = None);
        self.stop_site(outside);
    }

    /// Some of what it had not synced survives, and a client that asks again is told so.
    fn stop_site(&mut self, outside: &mut Outside) {
        (self.links, self.asking_since_ms) = Default::default();
        let Some(mut process) = self.process.take() else { return };
        self.kept = Some(self.time.clock());
        if let Some(hang) = self.hang.take().map(|index| &mut outside.record.faults[index]) {
            hang.until_ms = hang.until_ms.min(outside.agenda.now_ms);
        }
        // A pair's clients are told by whichever member is next active. Both disks sync at once, so a batch may be on the other alone.
        if self.pair.is_some() {
            let most =
                if outside.network.unpowered.contains(&self.node) { process.uncopied.len() } else { 0 };
            return self
                .log
                .entries
                .truncate(self.log.entries.len() - outside.agenda.rng.random_range(0..=most));
        }
        // The planted bug loses input only if some write does not survive.
        let most = if outside.plan.acks_before_fsync { 0 } else { process.unsynced.len() };
        let survivors = outside.agenda.rng.random_range(0..=most);
        self.log.entries.extend(process.unsynced.drain(..survivors).map(|(_, entry)| entry));
        let last = self.log.entries.last().map_or(0, |entry| entry.position);
        process
            .unanswered
            .range(..=last)
            .for_each(|(_, entry)| entry.acknowledge(outside, self.site, self.log.id));
    }

    /// Swaps the disk of a site that is down. Gives the first and last tick of the input that this loses.
    pub fn swap_disk(&mut self, outside: &mut Outside, disk: Disk) -> Option<(Tick, Tick)> {
        self.kept.take_if(|_| disk != Disk::Intact);
        self.pair.iter_mut().for_each(|pair| pair.swap_disk(outside, disk));
        if disk != Disk::Intact {
            (self.log.checkpoint, self.log.sources, self.log.delivered) = Default::default();
        }
        let lost = match disk {
            Disk::Intact => Vec::new(),
            Disk::Empty => std::mem::replace(&mut self.log, Log::new(outside)).entries,
            Disk::Old(age_ms) => {
                self.log.sealed = Tick::at(outside.agenda.now_ms - age_ms);
                self.log.lost_through = self.log.lost_through.filter(|tick| *tick <= self.log.sealed);
                self.log.unheard_start.take_if(|start| start.tick > self.log.sealed);
                let later = std::mem::take(&mut self.log.later_starts).iter();
                later.filter(|it| it.tick <= self.log.sealed).for_each(|it| self.log.later_starts.push(it));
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
        self.links.get(&coordinator).is_some_and(|(link, _)| network.is_half_open(link.socket))
    }

    /// Whether it has recovered its log, and reached some coordinator.
    pub fn is_linked(&self) -> bool {
        self.process.is_some() && self.links.values().any(|(_, is_up)| *is_up)
    }

    /// Takes what its shippers send in this tick, in which they may have a new batch. Says whether they hold that back.
    pub fn feed(&mut self, outside: &mut Outside, new: Option<Batch>, is_running: bool) -> bool {
        let (now_ms, has_new) = (outside.agenda.now_ms, new.is_some());
        // A named source also says that it has nothing.
        let speaks = has_new || outside.plan.shippers == Some(Shippers::Named);
        let new = speaks.then(|| self.backlog.pass(now_ms, new)).flatten();
        let is_held = has_new && new.is_none();
        if is_running && self.process.is_some() {
            for (batch, age_ms) in
                new.map(|batch| (batch, 0)).into_iter().chain(self.backlog.take_due(now_ms))
            {
                self.ingest(outside, batch, age_ms);
            }
        }
        is_held
    }

    fn ingest(&mut self, outside: &mut Outside, batch: Option<Batch>, age_ms: u64) {
        let now = self.now(outside);
        let Some(process) = &mut self.process else { return };
        let written = Tick::at(outside.agenda.now_ms - age_ms);
        let claim = process.sources.as_ref().and_then(|it| it.claim(now, written, age_ms, batch.is_some()));
        let Some(mut batch) = batch else {
            process.sources.iter_mut().zip(claim).for_each(|(sources, claim)| sources.hear(now, claim));
            return self.log.note_delivered(written);
        };
        let mut late = 0;
        // Multiplying by 37 spreads the late batches evenly over each hundred ticks.
        if now.tick().0 % 100 * 37 % 100 < self.late_percent {
            late = std::mem::take(&mut batch.records) as u32;
            batch.columns.iter_mut().for_each(Vec::clear);
        }
        let rules = (process.sequencer.rules(now).clone(), process.sequencer.rules_since());
        let own = Tick::at(now.unix_ms - age_ms);
        let stamp = if claim.is_some() { Stamp::of_interval } else { Stamp::at };
        let claim = claim.map(|claim| Arc::new((claim, written)));
        let dated = stamp(process.sequencer.open_tick(), now.tick(), Some(own)).backdated();
        let (batch, is_acknowledged) = (Arc::new(batch), Rc::default());
        let mut entry =
            Entry { tick: Tick(0), dated, position: 0, batch, late, claim, rules, is_acknowledged };
        let pane = entry.pane(&entry.rules.0);
        let group = process.sequencer.stamp(now, vec![pane]);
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
            // A disk that hangs is no fault until something waits for it.
            self.hang = (busy_ms > 0).then_some(outside.record.faults.len());
            outside.record.faults.extend(self.hang.map(|_| FaultSpan {
                from_ms: outside.agenda.now_ms,
                until_ms: self.disk_busy_until_ms,
                kind: FaultKind::SlowDisk(self.site),
            }));
        }
        self.carry_out(outside, now);
    }

    pub fn handle_timer(&mut self, outside: &mut Outside, timer: SiteTimer) {
        match timer {
            SiteTimer::Member => self.handle_member_timer(outside),
            // It came during a pause, at whose end the member stopped serving.
            _ if self.pair.as_ref().is_some_and(|pair| pair.tenure().is_none()) => {}
            _ => self.handle_site_timer(outside, timer),
        }
        self.step_member(outside);
    }

    pub fn handle_segment(&mut self, outside: &mut Outside, socket: Socket, segment: Segment) {
        if let Some(segment) = self.filter_segment(outside, socket, segment) {
            self.handle_site_segment(outside, socket, segment);
        }
        self.step_member(outside);
    }

    fn handle_site_timer(&mut self, outside: &mut Outside, timer: SiteTimer) {
        match timer {
            SiteTimer::AskTime => self.ask_time(outside),
            SiteTimer::Dial(coordinator) => {
                let socket =
                    outside.network.dial(&mut outside.agenda, self.node, Node::Coordinator(coordinator));
                outside.greetings.insert(socket.other(), self.incarnation);
                self.links.insert(coordinator, (Link::new(socket), false));
            }
            _ => {}
        }
        let now = self.now(outside);
        let Some(process) = &mut self.process else { return };
        match timer {
            SiteTimer::Seal => {
                let wait_ms = now.tick().end_ms() - now.unix_ms;
                outside.wake(self.node, wait_ms..=wait_ms + 3, Input::Site(SiteTimer::Seal));
            }
            // The writer has one group under way at a time.
            SiteTimer::Sync if !process.uncopied.is_empty() => {
                outside.wake(self.node, 1..=10, Input::Site(SiteTimer::Sync));
            }
            SiteTimer::Sync => {
                process.sync(&mut self.log, self.is_disk_full);
                if self.pair.is_none() {
                    process.release(&mut self.log, usize::MAX);
                }
            }
            SiteTimer::Timeout => {
                process.timeout_ms = None;
                process.machine.handle_timeout(now);
            }
            SiteTimer::Fill => process.fill(&self.log, outside.plan.has_checkpoints),
            SiteTimer::AskTime | SiteTimer::Dial(_) | SiteTimer::Member => {}
        }
        while let Some(mut sealed) = process.sequencer.poll_sealed(now, |rule, tick| {
            process.machine.wants_groups(rule, tick) || process.desk.wants_groups(rule, tick)
        }) {
            process.desk.offer(&sealed);
            sealed
                .groups
                .retain(|(rule, _)| process.machine.wants_groups(&sealed.rules.rules()[*rule], sealed.tick));
            process.sources.iter_mut().for_each(|sources| sources.mark(now, &mut sealed, &mut self.log));
            self.log.seal(&sealed, self.node, outside);
            if outside.plan.has_checkpoints && sealed.tick.0.is_multiple_of(CHECKPOINT_TICKS) {
                let older = process.next_checkpoint.replace(process.sequencer.window().clone());
                self.log.checkpoint = older.or(self.log.checkpoint.take());
            }
            process.machine.handle_sealed(now, sealed);
        }
        self.carry_out(outside, now);
    }

    fn handle_site_segment(&mut self, outside: &mut Outside, socket: Socket, segment: Segment) {
        let (now, clocks) = (self.now(outside), self.clock.read(&outside.agenda));
        let Some((&from, (link, is_up))) = self.links.iter_mut().find(|(_, (link, _))| link.socket == socket)
        else {
            return;
        };
        let (machine, rest) =
            self.process.as_mut().map(|it| (&mut it.machine, (&mut it.sources, &mut it.desk))).unzip();
        let (sources, desk) = rest.unzip();
        let id = CoordinatorId(from as u8);
        match (segment, machine) {
            (Segment::Data(bytes), machine) => {
                let message = link.read(&bytes);
                outside.agenda.tell(Detail::Messages, self.node, format_args!("from {from}: {message:?}"));
                desk.into_iter().for_each(|desk| desk.take(&mut outside.agenda, socket, &message));
                let listed = sources.and_then(|it| it.as_mut()?.answer(now, &message, &self.log));
                for answer in self.time.handle_message(clocks, id, &message).into_iter().chain(listed) {
                    link.send(&mut outside.network, &mut outside.agenda, &answer);
                }
                match machine {
                    Some(machine) => machine.handle_message(now, id, message),
                    None if self.time.is_confirmed() => self.recover(outside),
                    None => {}
                }
            }
            (Segment::Hello | Segment::Welcome, machine) => {
                outside.agenda.tell(Detail::Messages, self.node, format_args!("link to {from} is up"));
                *is_up = true;
                self.time.handle_link(id);
                match machine {
                    Some(machine) => machine.handle_link(now, id, true),
                    None => link.send(&mut outside.network, &mut outside.agenda, &self.time.ask(clocks)),
                }
            }
            (end @ (Segment::Closed | Segment::TimedOut), machine) => {
                if self.links.remove(&from).is_some_and(|(_, was_up)| was_up) {
                    outside.agenda.tell(Detail::Messages, self.node, format_args!("link to {from} is down"));
                    machine.into_iter().for_each(|machine| machine.handle_link(now, id, false));
                }
                outside.wake(self.node, end.redial_ms(), Input::Site(SiteTimer::Dial(from)));
            }
        }
        self.carry_out(outside, now);
    }

    fn carry_out(&mut self, outside: &mut Outside, now: Now) {
        let Some(process) = &mut self.process else { return };
        while let Some(ack) = process.sequencer.poll_ack() {
            process
                .unanswered
                .remove(&ack.span.last)
                .inspect(|entry| entry.acknowledge(outside, self.site, ack.log));
        }
        while let Some(output) = process.machine.poll_output() {
            match output {
                Output::Send(to, report) => {
                    #[cfg(test)]
                    outside.reports.push((
                        outside.agenda.now_ms - outside.agenda.start_ms,
                        self.site,
                        report.clone(),
                    ));
                    if self.lie.is_none() && (self.pair.is_some() || self.node == Node::Site(self.site)) {
                        outside.deliveries[self.site].sent = report.through;
                    }
                    if let Some((link, true)) = self.links.get_mut(&to.0.into()) {
                        let message = match self.lie {
                            Some(lie) => lie.tell(now, report),
                            None => self.time.wrap(self.clock.read(&outside.agenda), to, report),
                        };
                        link.send(&mut outside.network, &mut outside.agenda, &message);
                    }
                }
                Output::SaveTerm(term) => self.log.term = term,
                Output::SaveEdition(edition) => self.log.edition = Some(edition),
                Output::SaveEpoch(epoch) => self.log.witnessed = epoch,
                Output::Heard(process) => {
                    (self.log.unheard_start, self.log.later_starts) = Default::default();
                    self.log.last_heard = Some(process);
                }
                Output::Reserve(rule, keys) => process.sequencer.window().reserve(rule, keys),
                Output::AllowAudits(_) => {}
                Output::Install(rules) => {
                    self.log.rules = rules.clone();
                    process.sequencer.install(rules);
                }
                Output::RenewLog(id) if id == self.log.id => {
                    self.log.id = LogId(outside.agenda.rng.random());
                    outside.renewals.push((self.site, outside.agenda.now_ms));
                    let tick = process.sequencer.renew_log(self.log.id);
                    self.log.lost_through = self.log.lost_through.max(Some(tick));
                }
                Output::RenewLog(_) => {}
                Output::AcceptLoss(tick) => process.sequencer.window().accept_loss(tick),
                Output::NoteLoss(tick) => {
                    self.log.lost_through = self.log.lost_through.max(Some(tick));
                    process.sequencer.window().note_loss(tick);
                }
            }
        }
        let batches = self.log.entries.iter().map(|it| (Stamp::new(it.tick, it.dated), &*it.batch));
        process.desk.work(&mut outside.agenda, &self.log.rules, batches);
        for (socket, answer) in process.desk.outbox.drain(..) {
            let link = self.links.values_mut().find(|(link, _)| link.socket == socket);
            link.into_iter()
                .for_each(|(link, _)| link.send(&mut outside.network, &mut outside.agenda, &answer));
        }
        if let Some(due_ms) =
            process.machine.poll_timeout().filter(|ms| process.timeout_ms.is_none_or(|set| *ms < set))
        {
            process.timeout_ms = Some(due_ms);
            let wait_ms = due_ms.saturating_sub(now.steady_ms);
            outside.wake(self.node, wait_ms..=wait_ms + 1, Input::Site(SiteTimer::Timeout));
        }
        if !process.is_filling && process.sequencer.window().wanted_fill().is_some() {
            process.is_filling = true;
            let (from_ms, wait_ms) = (outside.agenda.now_ms, outside.agenda.rng.random_range(10..=500));
            outside.record.faults.push(FaultSpan {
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
            return self.sequencer.handle_discarded();
        }
        for (group, entry) in self.unsynced.drain(..) {
            let Ok(synced) = group.sync(|_| Ok::<_, Infallible>(()));
            self.uncopied.push_back((synced, log.entries.len()));
            log.entries.push(entry);
        }
    }

    /// So many of the log's batches are on every disk that must have them.
    fn release(&mut self, log: &mut Log, safe: usize) {
        let count = self.uncopied.partition_point(|(_, index)| *index < safe);
        for (synced, index) in self.uncopied.drain(..count) {
            self.sources.iter_mut().for_each(|sources| sources.deliver(&log.entries[index]));
            log.entries[index].claim.clone().into_iter().for_each(|it| log.note_delivered(it.1));
            self.sequencer.handle_synced(synced);
        }
    }

    /// With checkpoints a real log reaches back only ten minutes, and older sums come from the window itself. Where that
    /// cannot have them, the whole log is read, so that every rule still owes an exact answer. The site's own randomised
    /// test checks that a window lacks sums only if it must.
    fn fill(&mut self, log: &Log, has_checkpoints: bool) {
        self.is_filling = false;
        let mut window = self.sequencer.window();
        let Some(fill) = window.wanted_fill() else { return };
        let is_enough = |short: &Fill| {
            let mut trial = window.clone();
            trial.handle_filled(short.clone());
            let mut ticks = (0..RUN_TICKS).step_by(7).map(|later| window.tick() + later);
            ticks.all(|tick| {
                trial.seal(tick, |_, _| false).caveats().iter().all(|it| it.1 != Caveat::ShortLog)
            })
        };
        let short = has_checkpoints.then(|| {
            let mut short = fill.clone();
            short.narrow();
            log.fill(short, fill.ticks().end - RECORD_TICKS - CHECKPOINT_TICKS)
        });
        let filled = short.filter(is_enough).unwrap_or_else(|| log.fill(fill, Tick(0)));
        window.handle_filled(filled);
    }
}

impl Log {
    fn new(outside: &mut Outside) -> Self {
        let (id, rules) = (LogId(outside.agenda.rng.random()), outside.configs.0[0].clone());
        Self {
            id,
            entries: Vec::new(),
            sealed: Tick(0),
            lost_through: None,
            unheard_start: None,
            later_starts: Default::default(),
            last_heard: None,
            term: Term(0),
            edition: None,
            witnessed: Witnessed::default(),
            rules,
            checkpoint: None,
            sources: None,
            delivered: Delivered::default(),
        }
    }

    /// Builds a fill as if the batches before `first` had been removed.
    fn fill(&self, mut fill: Fill, first: Tick) -> Fill {
        let (ticks, rules) = (fill.ticks(), fill.rules().clone());
        for entry in self.entries.iter().filter(|entry| ticks.contains(&entry.tick)) {
            match entry.tick < first {
                true => fill.gaps.note(Caveat::ShortLog, entry.tick),
                false => fill.push(entry.tick, entry.span(), &entry.pane(&rules)),
            }
        }
        fill
    }

    /// Sums the whole log for the latest rules.
    fn replay(&self) -> Sequencer {
        let mut sequencer = Sequencer::new(Window::new(self.rules.clone(), self.id));
        self.entries
            .iter()
            .for_each(|entry| sequencer.replay(entry.tick, entry.span(), vec![entry.pane(&self.rules)]));
        sequencer
    }

    /// As the daemon does: reads the checkpoint's bytes, and then the later batches with the edits between them.
    fn replay_from_checkpoint(&self) -> Option<Sequencer> {
        let saved = self.checkpoint.as_ref().filter(|window| window.log() == self.id)?;
        let parts = saved.save();
        let bytes = postcard::to_allocvec(&(&parts, &parts.distinct)).expect("a vector has room");
        let (mut parts, distinct): (SavedWindow, _) =
            postcard::from_bytes(&bytes).expect("it was just written");
        parts.distinct = distinct;
        let window = Window::restore(parts, &self.rules, self.id);
        let mut sequencer = Sequencer::new(window.expect("a site can read its own checkpoint"));
        let follow = |sequencer: &mut Sequencer, rules: &Arc<RuleSet>, from: Tick| {
            let at = |tick: Tick| Now { unix_ms: tick.end_ms() - 1, steady_ms: 0 };
            let reached = sequencer.open_tick();
            if sequencer.rules(at(reached)).source() != rules.source() {
                sequencer.install(rules.clone());
                sequencer.rules(at(from.max(reached + 1)));
            }
        };
        for entry in self.entries.iter().filter(|entry| entry.position > saved.position()) {
            let (rules, since) = &entry.rules;
            follow(&mut sequencer, rules, since.unwrap_or(entry.tick));
            sequencer.replay(entry.tick, entry.span(), vec![entry.pane(rules)]);
        }
        follow(&mut sequencer, &self.rules, Tick(0));
        Some(sequencer)
    }
}

impl Entry {
    fn span(&self) -> Span {
        Span { first: self.position, last: self.position }
    }

    fn pane(&self, rules: &RuleSet) -> Pane {
        Pane::of(rules, &self.batch).dated(self.dated)
    }

    fn acknowledge(&self, outside: &mut Outside, site: usize, log: LogId) {
        if self.is_acknowledged.replace(true) {
            return;
        }
        let ack = Ack { site, log, position: self.position, tick: self.tick, dated: self.dated };
        outside.record.ledger.add(ack, &self.batch);
        outside.queries.iter_mut().for_each(|client| client.note_ack(ack, &self.batch));
    }
}
