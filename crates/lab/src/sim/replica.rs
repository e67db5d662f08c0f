//! A coordinator's machine: the product's state machine, driven as the daemon drives it.

mod members;

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_coordinator::{CHECK_STORE_EVERY, SWEEP_EVERY};
use safezone_protocol::coordinator::{Coordinator, Output, STEP_MS, STORE_WAIT_MS};
use safezone_protocol::message::mirror::{Mirroring, Word};
use safezone_protocol::message::{Directive, FromSite, Lane, PeerMessage, ToSite};
use safezone_protocol::pair::Announcement;
use safezone_protocol::store::Request;
use safezone_protocol::timing::LEADER_HEARTBEAT_MS;
use safezone_protocol::wire::max_report_bytes;
use safezone_protocol::{CoordinatorId, Errand, FleetId, MachineTime, Recollection, SiteId, View};
use safezone_simnet::{Link, Node, Segment, Socket};
use safezone_store::record::Stamp;
use safezone_store::{Leased, LocalCopy, MemoryLog, Retention, Step, StreamGrace, Writer, Writing};

use super::agenda::{Clock, Detail};
use super::invariants;
use super::lies::Lie;
use super::plan::{Cue, Fault, id_of};
use super::queries::Calls;
use super::store::{Append, RETRY_MS};
use super::work::Intake;
use super::world::{Event, Input, Outside};
use crate::promises::Oversized;

/// How long a transaction can wait in a stalled store and still take effect.
const APPEND_PATIENCE_MS: u64 = 500;

/// What a coordinator's process waits for.
#[derive(Debug)]
pub enum ReplicaTimer {
    /// It tries to read the store before it starts, and has done since this instant.
    Boot(u64),
    Step,
    /// A step goes on for so much longer, and another thread keeps in touch with the standbys.
    StandIn(u64),
    /// Another thread has run it.
    Errand(Errand),
    Dial(usize, Lane),
    /// Its copy of the store may be behind.
    Follow,
    /// The log after a transaction for this request, unless the answer was lost.
    Appended(u64, Option<MemoryLog>),
}

pub struct Replica {
    pub clock: Clock,
    /// What an episode is waiting for. It is taken when it comes.
    pub cue: Option<Cue>,
    pub process: Option<Process>,
    /// The file in which it remembers the store.
    pub served: Recollection,
    index: usize,
    /// Counts its processes, and their requests.
    serial: u64,
}

pub struct Process {
    pub machine: Coordinator,
    /// Its copy of the store, which only moves forward.
    pub copy: Arc<LocalCopy>,
    /// The leader's read lease at the last step.
    pub view: Option<Arc<View>>,
    pub stream_grace: StreamGrace,
    pub intake: Intake,
    pub calls: Calls,
    /// The last of the store's elections that it has noticed, and when it did on the steady clock.
    election: (u64, u64),
    /// When it last looked whether the store has gone backward.
    checked_store_ms: u64,
    /// When it last swept the store, or would have done as the leader.
    swept_store_ms: u64,
    has_read_store: bool,
    /// What its own file said as it started.
    remembered: Recollection,
    has_heard_a_site: bool,
    /// The copy as the state machine last heard of it.
    told: Stamp,
    writer: Writer,
    /// When its latest request is ready to be sent.
    encoded_ms: u64,
    /// Its latest request, with that one's number and the transaction that was last sent for it.
    request: Option<(u64, Writing, safezone_store::Append)>,
    /// Each process that uses a site's name has a link of its own.
    sites: BTreeMap<SiteId, BTreeMap<Socket, Link<ToSite, FromSite>>>,
    /// The member that each of those links speaks for.
    ids: BTreeMap<Socket, SiteId>,
    /// The channel of each member of a pair, with what it was last told.
    members: BTreeMap<Socket, (SiteId, Option<Announcement>)>,
    /// The largest message that it takes from a site. As in the daemon, that never falls.
    max_report_bytes: usize,
    dialed: BTreeMap<(usize, Lane), (Link<PeerMessage, PeerMessage>, bool)>,
    accepted: BTreeMap<(usize, Lane), Link<PeerMessage, PeerMessage>>,
    /// The other lanes that are up or being dialed, each with the messages that wait for it.
    lanes: BTreeMap<(usize, Lane), Vec<PeerMessage>>,
}

impl Replica {
    pub fn new(outside: &mut Outside, index: usize) -> Self {
        let clock = Clock::new(&mut outside.agenda, outside.plan.skew_ms);
        Self { clock, cue: None, process: None, served: Recollection::default(), index, serial: 0 }
    }

    fn node(&self) -> Node {
        Node::Coordinator(self.index)
    }

    fn id(&self) -> CoordinatorId {
        CoordinatorId(self.index as u8)
    }

    pub fn start(&mut self, outside: &mut Outside) {
        self.boot(outside, outside.agenda.now_ms);
    }

    fn boot(&mut self, outside: &mut Outside, since_ms: u64) {
        let log = outside.read_store(self.index).cloned();
        let has_read_store = log.is_some();
        if !has_read_store && outside.agenda.now_ms < since_ms + STORE_WAIT_MS {
            return outside.wake(self.node(), RETRY_MS, Input::Replica(ReplicaTimer::Boot(since_ms)));
        }
        let mut copy = LocalCopy::new(outside.store.seed().clone(), Retention::ALL);
        log.unwrap_or_default().feed(&mut copy);
        let (now, coordinators) = (self.clock.read(&outside.agenda), outside.plan.coordinators);
        let stored = &outside.store.head().stored;
        let last_ms = stored.marks.values().map(|mark| mark.tick.end_ms()).max();
        let is_likely = |ms: u64| now.wall_ms >= ms.max(stored.term.0 * 1000);
        outside.timeless_starts_ms.extend((!last_ms.is_some_and(is_likely)).then_some(outside.agenda.now_ms));
        let mut machine = Coordinator::new(now, self.id(), coordinators as u8, copy.stored.clone());
        if !has_read_store {
            machine = machine.without_the_store();
            outside.lost_votes.push((self.index, since_ms..since_ms + STORE_WAIT_MS));
            outside.wake(self.node(), RETRY_MS, Input::Replica(ReplicaTimer::Follow));
        }
        machine.set_bounds(outside.plan.bounds);
        if outside.plan.errand_ms.is_some() {
            machine.lend_slow_rules();
        }
        if let Some(adviser) = outside.plan.policy.adviser(outside.plan.seed ^ outside.agenda.now_ms) {
            machine.set_adviser(adviser);
        }
        let (view, stream_grace, request, sites, dialed, accepted) = Default::default();
        let told = copy.stamp;
        self.serial += 1;
        let incarnation = self.serial * coordinators as u64 + self.index as u64;
        let served = if outside.plan.keeps_served { self.served } else { Recollection::default() };
        machine.recall(now, served, FleetId(incarnation));
        self.process = Some(Process {
            machine,
            // The product's own bounds always have room for the answer to a query, and a plan's may be tiny.
            max_report_bytes: max_report_bytes(&copy.stored.rules.set, outside.plan.bounds)
                .max(if outside.plan.has_queries { 2 * safezone_query::MAX_MESSAGE_BYTES } else { 0 }),
            copy: Arc::new(copy),
            view,
            stream_grace,
            intake: Intake::default(),
            calls: Calls::default(),
            encoded_ms: 0,
            election: (outside.store.elections, now.steady_ms),
            checked_store_ms: now.steady_ms,
            swept_store_ms: now.steady_ms,
            has_read_store,
            remembered: served,
            has_heard_a_site: false,
            told,
            request,
            writer: Writer::new(self.id(), incarnation),
            sites,
            ids: BTreeMap::new(),
            members: BTreeMap::new(),
            dialed,
            accepted,
            lanes: BTreeMap::new(),
        });
        outside.network.listening.insert(self.node());
        outside.wake(self.node(), 0..=STEP_MS, Input::Replica(ReplicaTimer::Step));
        for peer in (0..coordinators).filter(|peer| *peer != self.index) {
            outside.wake(self.node(), 0..=20, Input::Replica(ReplicaTimer::Dial(peer, Lane::MAIN)));
        }
    }

    pub fn handle_timer(&mut self, outside: &mut Outside, timer: ReplicaTimer) {
        let (now, node, id) = (self.clock.read(&outside.agenda), self.node(), self.id());
        match (timer, &mut self.process) {
            (ReplicaTimer::Boot(since_ms), _) => self.boot(outside, since_ms),
            (_, None) => {}
            (ReplicaTimer::Step, Some(process)) => {
                let stored = &process.copy.stored;
                if process.told != process.copy.stamp && !stored.is_behind(self.served) {
                    self.served = stored.recollection();
                }
                let before = process.machine.work();
                process.step(outside, now, id);
                let (scale, workers) = (outside.plan.work_scale, outside.plan.bounds.lanes);
                let step_ms = scale.step_ms(before, process.machine.work(), workers);
                // What fits between two steps delays nothing that matters.
                if step_ms > STEP_MS {
                    process.intake.hold_up(outside.agenda.now_ms, step_ms);
                }
                go_on_stepping(outside, node, step_ms.max(STEP_MS));
                if let Some(errand) = process.machine.take_errand() {
                    let (before, after) = errand.run();
                    let work_ms = step_ms + scale.step_ms(before, after, workers);
                    let late_ms = work_ms + outside.plan.errand_ms.unwrap_or(0);
                    outside.wake(node, work_ms..=late_ms, Input::Replica(ReplicaTimer::Errand(errand)));
                }
            }
            (ReplicaTimer::Errand(errand), Some(process)) => process.machine.handle_errand(now, &errand),
            (ReplicaTimer::StandIn(left_ms), Some(process)) => {
                process.stand_in(outside, now);
                go_on_stepping(outside, node, left_ms);
            }
            (ReplicaTimer::Dial(peer, lane), Some(process)) => {
                let socket = outside.network.dial(&mut outside.agenda, node, Node::Coordinator(peer));
                outside.lanes.extend([(socket, lane), (socket.other(), lane)]);
                process.dialed.insert((peer, lane), (Link::new(socket), false));
            }
            (ReplicaTimer::Follow, Some(process)) => match outside.read_store(self.index) {
                Some(log) => {
                    process.catch_up(log);
                    process.note_election(now, outside.store.elections);
                    process.has_read_store = true;
                    process.machine.handle_store_read(now);
                }
                None => outside.wake(node, RETRY_MS, Input::Replica(ReplicaTimer::Follow)),
            },
            (ReplicaTimer::Appended(serial, log), Some(process)) => {
                log.iter().for_each(|log| process.catch_up(log));
                match (process.request.take_if(|request| request.0 == serial), log) {
                    (Some((_, mut writing, _)), Some(log)) => {
                        process.note_election(now, outside.store.elections);
                        process.writer.continuity.stable_since_unix_ms = process.stable_since_unix_ms(now);
                        log.answer(&mut writing, &process.copy);
                        self.write(outside, now, serial, writing);
                    }
                    (Some((_, writing, append)), None) => self.send(outside, serial, writing, append),
                    (None, _) => {}
                }
            }
        }
        self.carry_out(outside, now);
    }

    pub fn handle_segment(&mut self, outside: &mut Outside, socket: Socket, segment: Segment, queue_ms: u64) {
        let (now, node) = (self.clock.read(&outside.agenda), self.node());
        let Some(process) = &mut self.process else { return };
        process.machine.set_queue_delay(queue_ms);
        match outside.network.far_node(socket) {
            Node::Coordinator(peer) => process.handle_peer(outside, now, (node, peer), socket, segment),
            Node::Site(host) => process.handle_site(outside, now, (node, host), socket, segment),
            Node::Store => unreachable!("the store has no sockets"),
        }
        self.carry_out(outside, now);
    }

    /// Does what the state machine says, but stops short at a cue.
    pub fn carry_out(&mut self, outside: &mut Outside, now: MachineTime) {
        while let Some(process) = &mut self.process
            && let Some(output) = process.machine.poll_output()
        {
            let is_cue = self.cue.take_if(|cue| counts_down(cue, &output)).is_some();
            match output {
                Output::Site(site, message) => {
                    for link in process.sites.entry(site).or_default().values_mut() {
                        link.send(&mut outside.network, &mut outside.agenda, &message);
                    }
                }
                Output::Peer(_, PeerMessage::Mirror(_)) if outside.plan.has_no_mirror => {}
                Output::Peer(peer, message) => {
                    if let PeerMessage::Mirror(Mirroring { word: Word::Bytes(_, bytes), .. }) = &message {
                        outside.mirrored_bytes += bytes.len() as u64;
                    }
                    let (peer, lane) = (peer.0.into(), message.lane());
                    if let Some((link, true)) = process.dialed.get_mut(&(peer, lane)) {
                        link.send(&mut outside.network, &mut outside.agenda, &message);
                    } else if lane != Lane::MAIN {
                        if !process.lanes.contains_key(&(peer, lane)) {
                            let dial = Input::Replica(ReplicaTimer::Dial(peer, lane));
                            outside.wake(Node::Coordinator(self.index), 0..=0, dial);
                        }
                        process.lanes.entry((peer, lane)).or_default().push(message);
                    }
                }
                Output::Event(event) => {
                    outside.agenda.tell(
                        Detail::Story,
                        Node::Coordinator(self.index),
                        format_args!("{event}"),
                    );
                }
                Output::Store(request) => {
                    invariants::assert_request(&request);
                    self.serial += 1;
                    process.request = None;
                    process.encoded_ms = outside.agenda.now_ms + outside.plan.work_scale.request_ms(&request);
                    if let Some(writing) = Writing::new(request.into()) {
                        self.write(outside, now, self.serial, writing);
                    }
                }
            }
            if is_cue {
                return;
            }
        }
    }

    /// Answers a store request, or sends its next transaction.
    fn write(&mut self, outside: &mut Outside, now: MachineTime, serial: u64, mut writing: Writing) {
        let Some(process) = &mut self.process else { return };
        let base = writing.base(&process.copy);
        match process.writer.next(&mut writing, base, None) {
            Step::Append(append) => self.send(outside, serial, writing, append),
            Step::Reply(reply) => process.machine.handle_reply(now, reply),
        }
    }

    fn send(&mut self, outside: &mut Outside, serial: u64, writing: Writing, append: safezone_store::Append) {
        let Some(process) = &mut self.process else { return };
        process.request = Some((serial, writing, append.clone()));
        let work_ms = process.encoded_ms.saturating_sub(outside.agenda.now_ms);
        let (coordinator, expires_ms) = (self.index, outside.agenda.now_ms + work_ms + APPEND_PATIENCE_MS);
        let write_ms = outside.store_write_ms(work_ms);
        outside.agenda.after(
            write_ms,
            Event::Append(Append { coordinator, serial, append, remembered: process.remembered, expires_ms }),
        );
    }
}

impl Process {
    pub fn catch_up(&mut self, log: &MemoryLog) {
        if log.head() > self.copy.stamp {
            log.feed(Arc::make_mut(&mut self.copy));
        }
    }

    /// The leader's read lease, if it covers the copy and still holds.
    fn read_lease(&self, machine: MachineTime) -> Option<&View> {
        Some(Leased::new(self.view.as_deref()?, &self.copy, self.machine.now(machine).unix_ms)?.view)
    }

    /// An answer from the store has said how many elections it has had.
    pub fn note_election(&mut self, machine: MachineTime, elections: u64) {
        if elections != self.election.0 {
            self.election = (elections, machine.steady_ms);
        }
    }

    /// The read lease, if it is also from after the store's last election.
    pub fn linearizable_lease(&self, machine: MachineTime) -> Option<&View> {
        self.read_lease(machine).filter(|view| view.was_granted_after(self.stable_since_unix_ms(machine)))
    }

    fn stable_since_unix_ms(&self, machine: MachineTime) -> u64 {
        self.election.1.saturating_add_signed(self.machine.now(machine).offset_ms())
    }

    fn step(&mut self, outside: &mut Outside, now: MachineTime, id: CoordinatorId) {
        let (is_news, stored) = (self.told != self.copy.stamp, &self.copy.stored);
        if is_news {
            self.told = self.copy.stamp;
            self.max_report_bytes =
                self.max_report_bytes.max(max_report_bytes(&stored.rules.set, outside.plan.bounds));
            let strangers = self.sites.iter().filter(|(site, _)| !self.is_member(**site));
            let links: Vec<_> =
                strangers.flat_map(|(site, links)| links.keys().map(|socket| (*site, *socket))).collect();
            links.into_iter().for_each(|(site, socket)| self.hang_up(outside, now, site, socket));
            self.machine.handle_stored(now, self.copy.stored.clone());
        }
        if now.steady_ms >= self.checked_store_ms + CHECK_STORE_EVERY.as_millis() as u64 {
            self.checked_store_ms = now.steady_ms;
            if outside.read_store(id.0.into()).is_some_and(|log| log.head() < self.copy.stamp) {
                self.machine.handle_store_behind();
            }
        }
        if now.steady_ms >= self.swept_store_ms + SWEEP_EVERY.as_millis() as u64 {
            self.swept_store_ms = now.steady_ms;
            if self.machine.leader() == Some(id) {
                outside.sweep_store(id.0.into(), &self.copy);
            }
        }
        self.machine.set_queue_delay(self.intake.delay_ms(outside.agenda.now_ms));
        self.machine.handle_step(now);
        self.tell_members(outside, now);
        self.calls.step(outside, &mut self.machine, now);
        let (coverage, fleet) = (self.machine.coverage(now), &self.copy.stored.fleet);
        outside.listener.note_step(
            id.0.into(),
            outside.agenda.now_ms,
            coverage,
            self.machine.lent_rules(),
            fleet,
        );
        self.view = self.machine.view(now);
        self.writer.continuity.lease = self.view.clone().or(self.writer.continuity.lease.take());
        let is_leased = self.read_lease(now).is_some();
        self.stream_grace.note(outside.agenda.now_ms, self.view.is_some(), is_leased);
        self.stream_grace.note_term(outside.agenda.now_ms, self.copy.stored.term < self.machine.term());
        self.stream_grace.note_majority(outside.agenda.now_ms, self.machine.is_in_majority(now));
    }

    /// Does what the daemon's stand-in does during a long step.
    fn stand_in(&mut self, outside: &mut Outside, now: MachineTime) {
        let Some(pings) = self.machine.understudy().and_then(|mut it| it.step(now)) else { return };
        let (term, sent_unix_ms) = (self.machine.term(), self.machine.now(now).unix_ms);
        for (peer, ping) in pings {
            if let Some((link, true)) = self.dialed.get_mut(&(peer.0.into(), Lane::MAIN)) {
                for message in [ping, PeerMessage::LeaderHeartbeat { term, sent_unix_ms, view: None }] {
                    link.send(&mut outside.network, &mut outside.agenda, &message);
                }
            }
        }
        self.machine.handle_long_work(now);
    }

    fn is_member(&self, site: SiteId) -> bool {
        self.copy.stored.fleet.sites.get(site.0 as usize).is_some_and(|member| !member.retired)
    }

    fn hang_up(&mut self, outside: &mut Outside, now: MachineTime, site: SiteId, socket: Socket) {
        outside.network.close(&mut outside.agenda, socket);
        let links = self.sites.entry(site).or_default();
        if links.remove(&socket).is_some() {
            self.machine.handle_links(
                now,
                site,
                links.keys().map(|it| outside.greetings.get(it).copied()).collect(),
            );
        }
    }

    fn handle_site(
        &mut self,
        outside: &mut Outside,
        now: MachineTime,
        (node, host): (Node, usize),
        socket: Socket,
        segment: Segment,
    ) {
        let number = outside.site_of_host[host];
        // A link stays with the id that its site had when it dialed.
        if matches!(segment, Segment::Hello) {
            self.ids.extend(id_of(&self.copy.stored.fleet, number).map(|id| (socket, id)));
        }
        let Some(&site) = self.ids.get(&socket) else {
            return outside.network.close(&mut outside.agenda, socket);
        };
        if outside.channels.contains(&socket) {
            return self.handle_member(outside, now, (site, socket), segment);
        }
        let is_member = self.has_read_store && self.is_member(site);
        let links = self.sites.entry(site).or_default();
        match (segment, links.get_mut(&socket)) {
            (Segment::Hello, _) if is_member => {
                links.insert(socket, Link::new(socket));
                outside.network.send(&mut outside.agenda, socket, Segment::Welcome);
                self.machine.handle_links(
                    now,
                    site,
                    links.keys().map(|it| outside.greetings.get(it).copied()).collect(),
                );
            }
            (Segment::Data(bytes), Some(_)) if bytes.len() > self.max_report_bytes => {
                outside.agenda.tell(
                    Detail::Story,
                    node,
                    format_args!("site-{number} has sent {} bytes, which is too many", bytes.len()),
                );
                let inflates = Fault::Hostile(number, Lie::HugeCaveat);
                if !outside.plan.episodes.iter().any(|episode| episode.fault == inflates) {
                    let at_ms = outside.agenda.now_ms;
                    outside.record.oversized.push(Oversized { site: number, at_ms, bytes: bytes.len() });
                }
                self.hang_up(outside, now, site, socket);
            }
            (Segment::Data(bytes), Some(link)) => {
                let report = link.read(&bytes);
                outside.agenda.tell(
                    Detail::Messages,
                    node,
                    format_args!("from site-{number}, {} bytes: {report:?}", bytes.len()),
                );
                outside.reached.see_report(site, &report);
                if !std::mem::replace(&mut self.has_heard_a_site, true) {
                    outside.first_heard_ms.push(outside.agenda.now_ms);
                }
                let is_honest = !outside
                    .plan
                    .episodes
                    .iter()
                    .any(|it| matches!(it.fault, Fault::Hostile(liar, _) if liar == number));
                if !outside.plan.is_duplicate(host) && is_honest {
                    let leads = self.machine.coverage(now).next().is_some()
                        || self.machine.lent_rules().next().is_some();
                    let when = (number, outside.agenda.now_ms, leads);
                    outside.listener.note_message(when, &report, &outside.configs);
                }
                outside.deliveries[number].note(outside.agenda.now_ms, &report);
                if let Some(reply) = self.machine.handle_message(now, site, report) {
                    link.send(&mut outside.network, &mut outside.agenda, &reply);
                }
            }
            (_, Some(_)) => {
                outside.agenda.tell(Detail::Messages, node, format_args!("link to site-{number} is down"));
                self.hang_up(outside, now, site, socket);
            }
            (_, None) => outside.network.close(&mut outside.agenda, socket),
        }
    }

    fn handle_peer(
        &mut self,
        outside: &mut Outside,
        now: MachineTime,
        (node, peer): (Node, usize),
        socket: Socket,
        segment: Segment,
    ) {
        let lane = outside.lanes[&socket];
        let dialed = self.dialed.get_mut(&(peer, lane)).filter(|(link, _)| link.socket == socket);
        let accepted = self.accepted.get_mut(&(peer, lane)).filter(|link| link.socket == socket);
        match (segment, dialed, accepted) {
            (Segment::Hello, ..) => {
                if let Some(replaced) = self.accepted.insert((peer, lane), Link::new(socket)) {
                    outside.network.close(&mut outside.agenda, replaced.socket);
                }
                outside.network.send(&mut outside.agenda, socket, Segment::Welcome);
            }
            (Segment::Welcome, Some((link, is_up)), _) => {
                *is_up = true;
                for message in self.lanes.get_mut(&(peer, lane)).map(std::mem::take).unwrap_or_default() {
                    link.send(&mut outside.network, &mut outside.agenda, &message);
                }
            }
            (end @ (Segment::Closed | Segment::TimedOut), Some(_), _) => {
                self.dialed.remove(&(peer, lane));
                if self.lanes.remove(&(peer, lane)).is_none() {
                    outside.wake(node, end.redial_ms(), Input::Replica(ReplicaTimer::Dial(peer, lane)));
                }
            }
            (Segment::Data(bytes), _, Some(link)) => {
                self.machine.handle_peer(now, CoordinatorId(peer as u8), link.read(&bytes));
            }
            _ => {}
        }
    }
}

/// Wakes a coordinator for its next step, or before that for a heartbeat.
fn go_on_stepping(outside: &mut Outside, node: Node, left_ms: u64) {
    let wait_ms = left_ms.min(LEADER_HEARTBEAT_MS);
    let timer = if wait_ms < left_ms { ReplicaTimer::StandIn(left_ms - wait_ms) } else { ReplicaTimer::Step };
    outside.wake(node, wait_ms..=wait_ms, Input::Replica(timer));
}

/// Counts an output toward a cue. True if it is the one.
fn counts_down(cue: &mut Cue, output: &Output) -> bool {
    let has_reference = |message: &ToSite| matches!(message, ToSite::Order(order) if order.directives.iter().any(|(_, how)| matches!(how, Directive::Floors(..))));
    let left = match (cue, output) {
        (Cue::Commit, Output::Store(Request::Commit(commit))) => return !commit.changes.is_empty(),
        (Cue::Messages(left), Output::Site(..)) => left,
        (Cue::References(left), Output::Site(_, message)) if has_reference(message) => left,
        _ => return false,
    };
    *left = left.saturating_sub(1);
    *left == 0
}
