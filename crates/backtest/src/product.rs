//! The product's own state machines and wire format, with a store that loses nothing.

use std::collections::VecDeque;
use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use safezone_protocol::clock::{Clock, SiteClock};
use safezone_protocol::coordinator::{self, Coordinator, STEP_MS};
use safezone_protocol::message::{FromSite, PeerMessage, ToSite};
use safezone_protocol::site::{self, Boot, Site};
use safezone_protocol::store::{Commit, Fleet, Reply, Request, Rules, Stored};
use safezone_protocol::timing::LEADER_HEARTBEAT_MS;
use safezone_protocol::wire::{Codec, Message};
use safezone_protocol::{CoordinatorId, Now, SealedTick, SiteId, Status, TICK_MS, Term, Tick, Workers};
use safezone_rules::RuleSet;
use safezone_simnet::Paths;
use safezone_store::{LocalCopy, MemoryLog, Retention, Writer};

use super::machine::{COMMIT_MS, Edge, Hub, HubOutput, Replicas};
use super::options::{Failover, Options, Stop};
use super::processor::{Load, Processor};
use super::report::{Change, State};

/// The store is swept after this many writes, so that a long run takes no more memory than a short one.
const WRITES_PER_SWEEP: u64 = 256;

/// Coordinators whose work takes no time slice it as a daemon with this many cores does.
const LANES: usize = 8;

/// One end of one link.
struct End<Out, In>(Codec<Out>, Codec<In>);

impl<Out: Message, In: Message> End<Out, In> {
    fn new() -> Self {
        Self(Codec::default(), Codec::default())
    }

    fn encode(&mut self, message: &Out) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.0.encode(message, &mut bytes);
        bytes
    }

    fn decode(&mut self, bytes: &[u8]) -> In {
        self.1.decode(bytes).expect("the other end's codec wrote this")
    }
}

pub(super) struct ProductEdge {
    site: Site,
    clock: SiteClock,
    /// What the clock wants to send back.
    answer: Option<(CoordinatorId, FromSite)>,
    /// The instant of the last input.
    now: Now,
    ends: Vec<End<FromSite, ToSite>>,
}

impl ProductEdge {
    pub fn new(id: SiteId, rules: Arc<RuleSet>, coordinators: u8) -> Self {
        let boot = Boot {
            incarnation: id.0.into(),
            tick: Tick(0),
            position: 0,
            lost_through: None,
            unheard_start: None,
            later_starts: Default::default(),
            last_heard: None,
            edition: None,
            witnessed: Default::default(),
            term: Term(0),
            rules,
        };
        let (clock, now) = (SiteClock::set(Clock::new(0)), Now { unix_ms: 0, steady_ms: 0 });
        Self {
            site: Site::new(boot),
            clock,
            answer: None,
            now,
            ends: (0..coordinators).map(|_| End::new()).collect(),
        }
    }
}

impl Edge for ProductEdge {
    fn handle_sealed(&mut self, now: Now, sealed: &SealedTick) {
        self.now = now;
        // A real site's window seals only the groups that are wanted of it.
        let mut own = sealed.clone();
        own.groups.retain(|&(rule, _)| self.site.wants_groups(&sealed.rules.rules()[rule], sealed.tick));
        self.site.handle_sealed(now, own);
    }

    fn handle_link(&mut self, now: Now, coordinator: CoordinatorId, up: bool) {
        self.ends[usize::from(coordinator.0)] = End::new();
        self.now = now;
        self.clock.handle_link(coordinator);
        self.site.handle_link(now, coordinator, up);
    }

    fn handle_bytes(&mut self, now: Now, from: CoordinatorId, bytes: &[u8]) {
        let message = self.ends[usize::from(from.0)].decode(bytes);
        self.now = now;
        self.answer =
            self.clock.handle_message(now.on_a_right_clock(), from, &message).map(|answer| (from, answer));
        self.site.handle_message(now, from, message);
    }

    /// No site restarts or changes its rules here, so nothing else that it asks for matters.
    fn poll_send(&mut self) -> Option<(CoordinatorId, Vec<u8>)> {
        if let Some((to, answer)) = self.answer.take() {
            return Some((to, self.ends[usize::from(to.0)].encode(&answer)));
        }
        std::iter::from_fn(|| self.site.poll_output()).find_map(|output| match output {
            site::Output::Send(to, report) => Some((
                to,
                self.ends[usize::from(to.0)].encode(&self.clock.wrap(
                    self.now.on_a_right_clock(),
                    to,
                    report,
                )),
            )),
            _ => None,
        })
    }

    fn handle_timeout(&mut self, now: Now) {
        self.now = now;
        self.site.handle_timeout(now);
    }

    fn poll_timeout(&self) -> Option<u64> {
        self.site.poll_timeout()
    }
}

struct Replica {
    coordinator: Coordinator,
    ends: Vec<End<ToSite, FromSite>>,
    /// Its ends of the link to each other coordinator, and of the link from it.
    peers: Vec<End<PeerMessage, PeerMessage>>,
    writer: Writer,
    /// The store request under way, and when it will be done.
    request: Option<(u64, Request)>,
    /// How many writes the store had taken when this coordinator last heard from it.
    writes_known: u64,
    is_stopped: bool,
    processor: Processor,
}

impl Replica {
    fn new(now: Now, id: u8, coordinators: u8, stored: &Stored, processor: Processor) -> Self {
        let mut coordinator =
            Coordinator::new(now.on_a_right_clock(), CoordinatorId(id), coordinators, stored.clone());
        match processor.cores() {
            Some(cores) => coordinator.set_workers(Processor::WORKERS, cores),
            None => coordinator.set_workers(Workers::default(), LANES),
        }
        Self {
            coordinator: coordinator.trusting_its_clock(),
            ends: stored.fleet.sites.iter().map(|_| End::new()).collect(),
            peers: (0..coordinators).map(|_| End::new()).collect(),
            writer: Writer::new(CoordinatorId(id), now.steady_ms << 8 | u64::from(id)),
            request: None,
            writes_known: 0,
            is_stopped: false,
            processor,
        }
    }
}

pub(super) struct ProductHub {
    replicas: Vec<Replica>,
    log: MemoryLog,
    /// The store never goes backward, so one copy serves all coordinators.
    copy: LocalCopy,
    writes: u64,
    /// The store takes no write until it has a leader again.
    store_resumes_ms: u64,
    paths: Paths,
    /// What each coordinator starts with.
    processor: Processor,
    rng: SmallRng,
    outputs: VecDeque<HubOutput>,
}

impl ProductHub {
    pub fn new(now: Now, rules: Arc<RuleSet>, sites: usize, options: &Options) -> Self {
        let paths = options.paths();
        let rules = match paths.peer_round_trip_ms {
            0 => rules,
            apart_ms => Arc::new(rules.placed_apart(apart_ms)),
        };
        let fleet = Arc::new(Fleet::of((0..sites).map(|site| format!("site-{site}"))));
        let (stored, coordinators) = (
            Stored { tables: options.tables.clone(), ..Stored::new(Rules { version: 1, set: rules }, fleet) },
            options.coordinators,
        );
        Self {
            replicas: (0..coordinators)
                .map(|id| Replica::new(now, id, coordinators, &stored, Processor::new(options)))
                .collect(),
            log: MemoryLog::default(),
            copy: LocalCopy::new(stored, Retention::NONE),
            writes: 0,
            store_resumes_ms: 0,
            paths,
            processor: Processor::new(options),
            rng: SmallRng::seed_from_u64(!options.seed),
            outputs: VecDeque::new(),
        }
    }

    /// Gives a coordinator one input, and carries out what it asks for.
    fn drive(&mut self, now: Now, id: CoordinatorId, input: impl FnOnce(&mut Replica)) {
        let replica = &mut self.replicas[usize::from(id.0)];
        if replica.processor.cores().is_some() && replica.coordinator.leader() == Some(id) {
            replica.processor = replica.processor.charge(now, || {
                input(replica);
                replica.coordinator.has_work_left()
            });
        } else {
            input(replica);
        }
        while !replica.processor.is_busy(now)
            && let Some(output) = replica.coordinator.poll_output()
        {
            match output {
                coordinator::Output::Site(site, message) => {
                    let bytes = replica.ends[site.0 as usize].encode(&message);
                    self.outputs.push_back(HubOutput::Send(id, site, bytes));
                }
                // Mirrors would treble a replay's time and memory, and change the sites' traffic only at a takeover.
                coordinator::Output::Peer(_, PeerMessage::Mirror(_)) => {}
                coordinator::Output::Peer(to, message) => {
                    let bytes = replica.peers[usize::from(to.0)].encode(&message);
                    self.outputs.push_back(HubOutput::SendToPeer(id, to, bytes));
                }
                coordinator::Output::Event(_) => {}
                coordinator::Output::Store(request) => {
                    let away_ms =
                        self.paths.store_write_ms(&mut self.rng) + self.paths.store_news_ms(&mut self.rng);
                    let done_ms = now.steady_ms.max(self.store_resumes_ms) + COMMIT_MS + away_ms;
                    replica.request = Some((done_ms, request));
                }
            }
        }
    }

    fn serve(&mut self, now: Now, id: CoordinatorId, request: Request) {
        let (writer, request) = (&mut self.replicas[usize::from(id.0)].writer, Arc::new(request));
        let Some(reply) = self.log.carry_out(writer, &mut self.copy, request.clone()) else { return };
        if let (Reply::Committed, Request::Commit(commit)) = (&reply, Arc::unwrap_or_clone(request)) {
            self.publish(now, commit);
        }
        if self.writes.is_multiple_of(WRITES_PER_SWEEP) {
            self.log.sweep(&self.copy);
        }
        self.writes += u64::from(!matches!(reply, Reply::Refused(_)));
        self.replicas[usize::from(id.0)].writes_known = self.writes;
        self.drive(now, id, |replica| replica.coordinator.handle_reply(now.on_a_right_clock(), reply));
    }

    /// Lets a running coordinator hear from the store, and take its step if one is due.
    fn advance_one(&mut self, now: Now, id: CoordinatorId) {
        let replica = &mut self.replicas[usize::from(id.0)];
        if let Some((_, request)) = replica.request.take_if(|(done_ms, _)| *done_ms <= now.steady_ms) {
            self.serve(now, id, request);
        } else if std::mem::replace(&mut replica.writes_known, self.writes) < self.writes {
            let stored = self.copy.stored.clone();
            self.drive(now, id, |replica| replica.coordinator.handle_stored(now.on_a_right_clock(), stored));
        }
        if self.processor.cores().is_some() {
            self.step_in_time(now, id);
        } else if now.steady_ms.is_multiple_of(STEP_MS) {
            self.drive(now, id, |replica| replica.coordinator.handle_step(now.on_a_right_clock()));
        }
    }

    /// The step of a coordinator whose work takes time. As in the daemon, another thread keeps its lead meanwhile.
    fn step_in_time(&mut self, now: Now, id: CoordinatorId) {
        let replica = &mut self.replicas[usize::from(id.0)];
        if !replica.processor.is_busy(now) {
            let is_due = replica.processor.take_step(now, replica.coordinator.has_work_left());
            self.drive(now, id, |_| {});
            if is_due {
                self.drive(now, id, |replica| {
                    replica.coordinator.handle_long_work(now.on_a_right_clock());
                    replica.coordinator.handle_step(now.on_a_right_clock());
                });
            }
        } else if now.steady_ms.is_multiple_of(LEADER_HEARTBEAT_MS) {
            let (term, sent_unix_ms) = (replica.coordinator.term(), now.unix_ms);
            for (to, ping) in replica
                .coordinator
                .understudy()
                .and_then(|mut it| it.step(now.on_a_right_clock()))
                .unwrap_or_default()
            {
                for message in [ping, PeerMessage::LeaderHeartbeat { term, sent_unix_ms, view: None }] {
                    let bytes = replica.peers[usize::from(to.0)].encode(&message);
                    self.outputs.push_back(HubOutput::SendToPeer(id, to, bytes));
                }
            }
        }
    }

    pub fn set_workers(&mut self, workers: Workers) {
        self.replicas.iter_mut().for_each(|it| it.coordinator.set_workers(workers, LANES));
    }

    fn publish(&mut self, now: Now, commit: Commit) {
        for change in commit.changes {
            let decision = change.status.decision();
            let sites = self.copy.stored.fleet.sites.len();
            let inputs = decision.map(|it| &it.cut.inputs).filter(|inputs| inputs.len() < sites);
            let left_out = inputs.map_or_else(Vec::new, |inputs| {
                (0..)
                    .take(sites)
                    .filter(|site| inputs.binary_search_by_key(site, |of| of.site.0).is_err())
                    .collect()
            });
            self.outputs.push_back(HubOutput::Publish(Change {
                epoch: change.epoch.0,
                status: match change.status {
                    Status::Safe(_) => State::Safe,
                    Status::Firing(_) => State::Firing,
                    Status::Uncertain { .. } => State::Uncertain,
                },
                at_ms: now.unix_ms,
                cut_tick: decision.map(|decision| decision.cut.tick.0),
                value: decision.and_then(|decision| decision.value),
                across: decision.map(|decision| decision.across),
                left_out,
                reason_code: match &change.status {
                    Status::Uncertain { reason, .. } => Some(safezone_store::render::code(reason)),
                    Status::Safe(_) | Status::Firing(_) => None,
                },
                group: change.group.0.iter().cloned().collect(),
                rule: change.rule,
            }));
        }
    }
}

impl Hub for ProductHub {
    fn coordinators(&self) -> u8 {
        u8::try_from(self.replicas.len()).expect("each coordinator has an id")
    }

    fn handle_link(&mut self, now: Now, coordinator: CoordinatorId, site: SiteId, up: bool) {
        self.drive(now, coordinator, |replica| {
            replica.ends[site.0 as usize] = End::new();
            replica.coordinator.handle_links(now.on_a_right_clock(), site, vec![Some(0); up.into()]);
        });
    }

    fn handle_bytes(&mut self, now: Now, to: CoordinatorId, from: SiteId, bytes: &[u8]) {
        let replica = &mut self.replicas[usize::from(to.0)];
        let end = &mut replica.ends[from.0 as usize];
        let reply = replica.coordinator.handle_message(now.on_a_right_clock(), from, end.decode(bytes));
        self.outputs.extend(reply.map(|reply| HubOutput::Send(to, from, end.encode(&reply))));
        self.drive(now, to, |_| {});
    }

    fn advance(&mut self, now: Now) {
        for id in 0..self.coordinators() {
            if !self.replicas[usize::from(id)].is_stopped {
                self.advance_one(now, CoordinatorId(id));
            }
        }
        if now.steady_ms.is_multiple_of(TICK_MS) {
            let running = self.replicas.iter().filter(|it| !it.is_stopped);
            self.outputs.push_back(HubOutput::Progress(
                running.flat_map(|it| it.coordinator.progress(now.on_a_right_clock())).collect(),
            ));
        }
    }

    fn go_on(&mut self, now: Now) -> bool {
        let (is_due, mut goes_on) =
            (self.processor.cores().is_none() && now.steady_ms.is_multiple_of(STEP_MS), false);
        for id in (0..self.coordinators()).filter(|_| is_due) {
            let replica = &self.replicas[usize::from(id)];
            if !replica.is_stopped && replica.coordinator.has_work_left() {
                self.drive(now, CoordinatorId(id), |replica| {
                    replica.coordinator.handle_step(now.on_a_right_clock())
                });
                goes_on = true;
            }
        }
        goes_on
    }

    fn poll_output(&mut self) -> Option<HubOutput> {
        self.outputs.pop_front()
    }

    fn load(&self) -> Load {
        self.replicas.iter().map(|it| it.processor.load).fold(Load::default(), Load::and)
    }

    fn replicas(&mut self) -> Option<&mut dyn Replicas> {
        Some(self)
    }
}

impl Replicas for ProductHub {
    fn handle_peer_link(&mut self, from: CoordinatorId, to: CoordinatorId) {
        self.replicas[usize::from(from.0)].peers[usize::from(to.0)].0 = Codec::default();
        self.replicas[usize::from(to.0)].peers[usize::from(from.0)].1 = Codec::default();
    }

    fn handle_peer_bytes(&mut self, now: Now, to: CoordinatorId, from: CoordinatorId, bytes: &[u8]) {
        self.drive(now, to, |replica| {
            let message = replica.peers[usize::from(from.0)].decode(bytes);
            replica.coordinator.handle_peer(now.on_a_right_clock(), from, message);
        });
    }

    fn stop_leader(&mut self, now: Now, failover: &Failover) -> CoordinatorId {
        let leader = self.copy.stored.leader.unwrap_or(CoordinatorId(0));
        self.replicas[usize::from(leader.0)].is_stopped = true;
        if let Some(timeout_ms) = failover.store_timeout_ms {
            self.store_resumes_ms = now.steady_ms + timeout_ms + self.paths.store_election_ms();
        }
        leader
    }

    fn start(&mut self, now: Now, id: CoordinatorId, stop: Stop) {
        let coordinators = self.coordinators();
        let replica = &mut self.replicas[usize::from(id.0)];
        match stop {
            Stop::Kill => *replica = Replica::new(now, id.0, coordinators, &self.copy.stored, self.processor),
            Stop::Pause => replica.is_stopped = false,
        }
    }
}
