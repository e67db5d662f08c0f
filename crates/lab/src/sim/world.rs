//! The loop that hands each event to its part of the world.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::ops::RangeInclusive;

use safezone_protocol::pair::MemberId;
use safezone_protocol::store::{Fleet, Rules, Stored};
use safezone_protocol::{LogId, TICK_MS, Tick};
use safezone_rules::Batch;
use safezone_simnet::{Network, NetworkEvent, Node, Segment, Socket};

use super::agenda::{Agenda, Clock, Trace};
use super::clients::{CLIENTS, Clients};
use super::faults::Active;
use super::flows::Requests;
use super::hearing::Listener;
use super::operator::Operator;
use super::plan::{Configs, Episode, Fault, Plan};
use super::policies::Policy;
use super::reach::Deliveries;
use super::replica::{Replica, ReplicaTimer};
use super::site::{Pair, Parcel, SiteHost, SiteTimer};
use super::sometimes::Reached;
use super::store::{Append, Store};
use super::{queries, rows};
use crate::oracle::{Ack, Ledger};
use crate::promises::{FaultKind, Record};
use crate::scenario::SiteTraffic;

/// The fleet has this long to come up before the promises apply.
pub const BOOT_MS: u64 = 3000;
/// A run goes on for a lease and this long after everything has healed, by when a status that is still late is wrong.
const SETTLE_MS: u64 = 4000;
/// Or for up to this long while a change of rules or fleet is not stored.
const MAX_SETTLE_MS: u64 = 70_000;
/// A run does not wait longer than this after its last episode for lost input to leave a long window.
const MAX_HEALING_MS: u64 = 60_000;
/// An episode begins without its cue if that has not come after this long.
const CUE_PATIENCE_MS: u64 = 10_000;

#[derive(Debug)]
pub enum Event {
    /// Something for a node's process, whichever is running.
    Input(Node, Input),
    /// The same, but only for the process that was running when this many had stopped.
    Wake(Node, u32, Input),
    Network(NetworkEvent),
    Append(Append),
    Feed(usize),
    Client(usize),
    Operator,
    Query,
    /// An episode's time has come, or it has waited long enough for its cue, or it is over.
    Due(usize),
    CueMissed(usize),
    End(usize),
    /// Time to see who is in reach, and whether the run is over.
    Review,
}

#[derive(Debug)]
pub enum Input {
    Segment(Socket, Segment),
    /// One that has waited this long in a coordinator's queue.
    Queued(Socket, Segment, u64),
    Site(SiteTimer),
    Replica(ReplicaTimer),
}

/// All that a process can touch.
pub struct Outside<'a> {
    pub plan: &'a Plan,
    pub configs: Configs,
    pub agenda: Agenda,
    pub network: Network,
    pub store: Store,
    pub record: Record,
    /// Every batch that shippers had for the sites, if the run is to be scored.
    pub offered: Option<Ledger>,
    pub listener: Listener,
    pub queries: Option<queries::Client>,
    pub reached: Reached,
    /// By site.
    pub deliveries: Vec<Deliveries>,
    /// The name that each site's machine uses.
    pub site_of_host: Vec<usize>,
    /// The incarnation in each site's greeting, by the coordinator's end of the link.
    pub greetings: BTreeMap<safezone_simnet::Socket, u64>,
    /// The same for the lane that a coordinator has dialed.
    pub lanes: BTreeMap<safezone_simnet::Socket, safezone_protocol::message::Lane>,
    /// Both ends of each channel between a member of a pair and a coordinator.
    pub channels: BTreeSet<Socket>,
    /// What is on its way from one member to the other, by the receiver's end.
    pub parcels: BTreeMap<Socket, VecDeque<Parcel>>,
    /// See [`Outcome::mirrored_bytes`](super::Outcome::mirrored_bytes).
    pub mirrored_bytes: u64,
    /// Each time that a coordinator was out of touch with its peers. One that has lost only the store still has a vote.
    pub lost_votes: Vec<(usize, Range<u64>)>,
    /// Each time that a coordinator's process first read a message from a site.
    pub first_heard_ms: Vec<u64>,
    /// Each time that one started with a store and a wall clock from which it could not tell the time.
    pub timeless_starts_ms: Vec<u64>,
    /// Each time that a site took a new log id.
    pub renewals: Vec<(usize, u64)>,
    /// How many processes have stopped on each node.
    deaths: BTreeMap<Node, u32>,
    /// Everything that sites have sent, with when and by whom.
    #[cfg(test)]
    pub reports: Vec<(u64, usize, safezone_protocol::message::Report)>,
}

impl Outside<'_> {
    /// Sets a timer for a node's current process.
    pub fn wake(&mut self, node: Node, wait_ms: RangeInclusive<u64>, input: Input) {
        self.agenda.after(wait_ms, Event::Wake(node, self.deaths_of(node), input));
    }

    /// Cancels all of a node's timers.
    pub fn forget_timers(&mut self, node: Node) {
        *self.deaths.entry(node).or_default() += 1;
    }

    fn offer(&mut self, site: usize, tick: Tick, batch: &Batch) {
        let ack = Ack { site, log: LogId(0), position: 0, tick, dated: None };
        self.offered.iter_mut().for_each(|offered| offered.add(ack, batch));
    }

    fn settle_ms(&self) -> u64 {
        self.configs.longest_lease_ms() + SETTLE_MS
    }

    fn deaths_of(&self, node: Node) -> u32 {
        self.deaths.get(&node).copied().unwrap_or(0)
    }
}

pub struct World<'a> {
    pub outside: Outside<'a>,
    pub sites: Vec<SiteHost>,
    pub replicas: Vec<Replica>,
    pub clients: Clients,
    pub operator: Operator,
    /// The nodes that are dead or paused.
    pub stopped: BTreeSet<Node>,
    /// What each paused node will find when it wakes.
    pub paused: BTreeMap<Node, Vec<Input>>,
    pub active: BTreeMap<usize, Active>,
    pub episodes_left: usize,
    /// For each site, what is wrong with its reach and since when, and how many droughts it is in.
    pub reach: Vec<Option<(FaultKind, u64)>>,
    pub droughts: Vec<u32>,
    /// When the last episode ended, and when its last consequence will have.
    pub last_end_ms: u64,
    pub healed_ms: u64,
    /// Each loss of input and each duplicate, as its index among the faults and the end of its episode.
    pub doubts: Vec<(usize, u64)>,
    /// Each time that a coordinator's packets were slow, as its index among the faults and that coordinator.
    pub slow_coordinators: Vec<(usize, usize)>,
    pub has_rolled_back: bool,
    /// When most wall clocks were first wrong.
    pub wrong_clocks_ms: Option<u64>,
    feeds: Vec<SiteTraffic>,
    requests: Requests,
    /// The episodes that wait for a cue, and the coordinator that is to give it.
    cued: Option<(Vec<usize>, usize)>,
}

impl<'a> World<'a> {
    pub fn new(plan: &'a Plan, trace: Option<Trace>) -> Self {
        let (agenda, traffic, sites) = (Agenda::new(plan.seed, trace), &plan.traffic, plan.traffic.sites());
        let configs = plan.configs();
        let sources: Vec<&str> = configs.0.iter().map(|rules| rules.source()).collect();
        let mut record = Record {
            from_ms: agenda.start_ms + plan.boot_ms + BOOT_MS,
            labels: plan.labels.clone(),
            room: configs.room(plan.bounds, sites),
            has_incidents: true,
            has_bad_advice: plan.policy != Policy::Shipped,
            ..Record::new(
                sites,
                plan.coordinators,
                Ledger::new(&sources).expect("a plan's configurations are valid"),
            )
        };
        let fleet = Fleet {
            version: 1,
            sites: (0..plan.members).map(|site| plan.member(site)).collect(),
            ..Fleet::default()
        };
        let mut seed = Stored::new(Rules { version: 1, set: configs.0[0].clone() }, fleet.into());
        if configs.0.iter().flat_map(|set| set.rules()).any(|rule| rule.table.is_some()) {
            seed.tables = rows::with_rows(&seed.tables, &plan.rows);
        }
        plan.rows.iter().for_each(|(key, cells)| record.ledger.edit_row(rows::for_oracle(key, cells, 0..0)));
        let store = Store::new(seed);
        let hosts = (0..).take_while(|host| !plan.is_duplicate(*host));
        let (network, site_of_host) =
            (Network::new(plan.paths()), hosts.clone().map(|host| host % sites).collect());
        let mut outside = Outside {
            plan,
            queries: plan.has_queries.then(|| queries::Client::new(&configs)),
            configs,
            agenda,
            network,
            store,
            record,
            offered: None,
            listener: Listener::default(),
            reached: Reached::default(),
            deliveries: vec![Deliveries::default(); sites],
            site_of_host,
            greetings: BTreeMap::new(),
            lanes: BTreeMap::new(),
            channels: BTreeSet::new(),
            parcels: BTreeMap::new(),
            mirrored_bytes: 0,
            lost_votes: Vec::new(),
            first_heard_ms: Vec::new(),
            timeless_starts_ms: Vec::new(),
            renewals: Vec::new(),
            deaths: BTreeMap::new(),
            #[cfg(test)]
            reports: Vec::new(),
        };
        let machine = |host| {
            let mut machine = SiteHost::new(&mut outside, Node::Site(host), host % sites);
            let (member, partner) =
                if host < sites { (MemberId::A, host + sites) } else { (MemberId::B, host - sites) };
            machine.pair = plan.has_pairs.then(|| Pair::new(&mut outside, member, Node::Site(partner)));
            machine
        };
        Self {
            sites: hosts.map(machine).collect(),
            replicas: (0..plan.coordinators).map(|index| Replica::new(&mut outside, index)).collect(),
            clients: Clients::default(),
            operator: Operator::default(),
            stopped: BTreeSet::new(),
            paused: BTreeMap::new(),
            active: BTreeMap::new(),
            episodes_left: plan.episodes.len(),
            reach: vec![None; sites],
            droughts: vec![0; sites],
            healed_ms: outside.agenda.start_ms + traffic.ticks() * TICK_MS - outside.settle_ms(),
            last_end_ms: 0,
            doubts: Vec::new(),
            slow_coordinators: Vec::new(),
            has_rolled_back: false,
            wrong_clocks_ms: None,
            feeds: (0..sites).map(|site| traffic.site(site)).collect(),
            requests: Requests::of(&plan.flows),
            cued: None,
            outside,
        }
    }

    pub fn run(&mut self) {
        let (plan, start_ms) = (self.outside.plan, self.outside.agenda.start_ms);
        // A clock that is wrong from the start is so before any process reads it.
        let is_first = |index: &usize| {
            matches!(plan.episodes[*index], Episode { at_ms: 0, fault: Fault::ClockStep(..), .. })
        };
        let (first, later): (Vec<_>, Vec<_>) = (0..plan.episodes.len()).partition(is_first);
        first.into_iter().for_each(|index| self.begin(index));
        for node in (0..plan.coordinators).map(Node::Coordinator) {
            let boot = ReplicaTimer::Boot(self.outside.agenda.now_ms + plan.boot_ms);
            self.outside.wake(node, plan.boot_ms..=plan.boot_ms, Input::Replica(boot));
        }
        for (tick, site) in self.requests.arrivals().take_while(|(tick, _)| *tick < 0) {
            let batch = self.requests.batch((tick, site), plan.rules.fields());
            let tick = Tick::at(start_ms) - tick.unsigned_abs();
            self.outside.offer(site, tick, &batch);
            self.sites[site].backdate(&mut self.outside, tick, batch);
        }
        for site in 0..self.reach.len() {
            plan.hosts_of(site).for_each(|host| self.start(Node::Site(host)));
            self.outside.agenda.after(0..=TICK_MS - 1, Event::Feed(site));
        }
        (plan.members..self.reach.len())
            .for_each(|site| self.note_fault(0..u64::MAX, FaultKind::NotInFleet(site)));
        let agenda = &mut self.outside.agenda;
        (0..CLIENTS).for_each(|client| agenda.at(start_ms, Event::Client(client)));
        later
            .into_iter()
            .for_each(|index| agenda.at(start_ms + plan.episodes[index].at_ms, Event::Due(index)));
        agenda.at(start_ms, Event::Review);
        if plan.has_queries {
            agenda.at(start_ms, Event::Query);
        }

        while self.outside.record.until_ms == 0 {
            let event = self.outside.agenda.advance();
            self.visit_the_leader();
            self.handle(event);
            self.follow_cue();
        }
        self.outside.record.leaders = self.outside.store.leaders();
        self.excuse_lost_majority();
        self.prolong_believed_duplicates();
        self.excuse_lone_start();
        self.prolong_doubts();
        self.settle_losses();
        self.drop_slow_standbys();
        self.note_network();
        self.forget_corrected_time();
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Wake(node, deaths, _) if deaths != self.outside.deaths_of(node) => {}
            Event::Input(node, input) => match (self.work_ms(node, &input), input) {
                (Some(ms), Input::Segment(socket, segment)) => {
                    self.outside.wake(node, ms..=ms, Input::Queued(socket, segment, ms))
                }
                (_, input) => self.deliver(node, input),
            },
            Event::Wake(node, _, input) => self.deliver(node, input),
            Event::Network(event) => self.outside.network.handle(&mut self.outside.agenda, event),
            Event::Append(append) => self.outside.append(append),
            Event::Feed(site) => self.feed(site),
            Event::Client(client) => self.handle_client(client),
            Event::Query => self.ask_a_query(),
            Event::Operator => self.handle_operator(),
            Event::Due(index) => self.handle_due(index),
            Event::CueMissed(index) => {
                if let Some((_, leader)) = self.cued.as_ref().filter(|(episodes, _)| episodes[0] == index) {
                    self.replicas[*leader].cue = None;
                }
            }
            Event::End(index) => self.end(index),
            Event::Review => self.review(),
        }
    }

    /// How long a coordinator takes to get through what a site has sent it, or a lane has relayed.
    fn work_ms(&mut self, node: Node, input: &Input) -> Option<u64> {
        let (Node::Coordinator(index), Input::Segment(socket, segment)) = (node, input) else { return None };
        let is_relayed = || self.outside.lanes.get(socket).is_some_and(|lane| lane.only_relays());
        if !matches!(self.outside.network.far_node(*socket), Node::Site(_)) && !is_relayed() {
            return None;
        }
        let intake = &mut self.replicas[index].process.as_mut()?.intake;
        intake.wait_ms(
            self.outside.agenda.now_ms,
            segment,
            self.outside.plan.message_us.unwrap_or(super::work::MESSAGE_US),
            self.outside.plan.work_scale,
        )
    }

    fn deliver(&mut self, node: Node, input: Input) {
        let outside = &mut self.outside;
        match (node, input, self.paused.get_mut(&node)) {
            (_, input, Some(backlog)) => backlog.push(input),
            (Node::Site(host), Input::Site(timer), _) => self.sites[host].handle_timer(outside, timer),
            (Node::Site(host), Input::Segment(from, segment), _) => {
                self.sites[host].handle_segment(outside, from, segment)
            }
            (Node::Coordinator(index), Input::Replica(timer), _) => {
                self.replicas[index].handle_timer(outside, timer)
            }
            (Node::Coordinator(index), Input::Segment(from, segment), _) => {
                self.replicas[index].handle_segment(outside, from, segment, 0);
            }
            (Node::Coordinator(index), Input::Queued(from, segment, ms), _) => {
                self.replicas[index].handle_segment(outside, from, segment, ms);
            }
            (node, input, _) => unreachable!("{node} cannot take {input:?}"),
        }
    }

    /// Sends a site one tick's records. A shipper that gets no answer sends them elsewhere.
    fn feed(&mut self, site: usize) {
        let agenda = &mut self.outside.agenda;
        let tick = (agenda.now_ms - agenda.start_ms) / TICK_MS;
        let wait_ms = TICK_MS - agenda.now_ms % TICK_MS;
        agenda.after(wait_ms..=wait_ms + TICK_MS - 1, Event::Feed(site));
        let (story, plan) = (self.feeds[site].batch(tick), self.outside.plan);
        let batch = self.requests.join(
            (tick.cast_signed(), site),
            plan.rules.fields(),
            story,
            plan.traffic.rules().fields(),
        );
        if self.droughts[site] > 0 {
            self.note_drought(site);
        } else if batch.records > 0 {
            self.outside.offer(site, Tick::at(self.outside.agenda.now_ms), &batch);
        }
        let batch = Some(batch).filter(|batch| batch.records > 0 && self.droughts[site] == 0);
        // The shippers' backlog is kept with the site's first machine.
        let (way_in, backlog) = (self.way_in(site), std::mem::take(&mut self.sites[site].backlog));
        let machine = &mut self.sites[way_in.unwrap_or(site)];
        machine.backlog = backlog;
        let is_held = machine.feed(&mut self.outside, batch, way_in.is_some());
        self.sites[site].backlog = std::mem::take(&mut machine.backlog);
        if is_held {
            self.note_drought(site);
        }
    }

    /// Episodes with one time and one cue strike together. While some wait, others go without their cue.
    fn handle_due(&mut self, index: usize) {
        let (episodes, leader) = (&self.outside.plan.episodes, self.leader());
        let when = |index: usize| (episodes[index].at_ms, episodes[index].cue);
        match (&mut self.cued, episodes[index].cue) {
            (Some((waiting, _)), _) if when(waiting[0]) == when(index) => waiting.push(index),
            (None, Some(cue)) => {
                (self.cued, self.replicas[leader].cue) = (Some((vec![index], leader)), Some(cue));
                self.outside.agenda.after(CUE_PATIENCE_MS..=CUE_PATIENCE_MS, Event::CueMissed(index));
            }
            _ => self.begin(index),
        }
    }

    fn follow_cue(&mut self) {
        if let Some((episodes, _)) = self.cued.take_if(|(_, leader)| self.replicas[*leader].cue.is_none()) {
            episodes.into_iter().for_each(|index| self.begin(index));
        }
    }

    fn review(&mut self) {
        self.watch_reach();
        self.note_wrong_time();
        let now_ms = self.outside.agenda.now_ms;
        let settle_ms = if self.operator.is_idle() { self.outside.settle_ms() } else { MAX_SETTLE_MS };
        let story_end_ms = self.outside.agenda.start_ms + self.outside.plan.traffic.ticks() * TICK_MS;
        let latest_ms = story_end_ms.max(self.last_end_ms + MAX_HEALING_MS);
        if self.episodes_left == 0
            && self.have_pairs_healed()
            && self.reach.iter().all(Option::is_none)
            && now_ms >= self.healed_ms.min(latest_ms) + settle_ms
        {
            assert!(self.operator.is_idle(), "a healed fleet did not store a change of rules or fleet");
            // The last batches may still be waiting for their fsync.
            self.outside.record.until_ms = now_ms - 2 * TICK_MS;
        }
        self.outside.agenda.after(TICK_MS..=TICK_MS, Event::Review);
    }

    /// The coordinator that the store names.
    pub fn leader(&self) -> usize {
        self.outside.store.head().stored.leader.map_or(0, |leader| leader.0.into())
    }

    pub fn clock_of(&mut self, node: Node) -> &mut Clock {
        match node {
            Node::Site(host) => &mut self.sites[host].clock,
            Node::Coordinator(index) => &mut self.replicas[index].clock,
            Node::Store => unreachable!("the store has no clock"),
        }
    }

    pub fn start(&mut self, node: Node) {
        self.stopped.remove(&node);
        self.outside.network.unpowered.remove(&node);
        match node {
            Node::Site(host) => self.sites[host].start(&mut self.outside),
            Node::Coordinator(index) => self.replicas[index].start(&mut self.outside),
            Node::Store => {}
        }
    }

    pub fn stop(&mut self, node: Node) {
        self.stopped.insert(node);
        self.outside.forget_timers(node);
        self.outside.network.close_all(&mut self.outside.agenda, node);
        match node {
            Node::Site(host) => self.sites[host].stop(&mut self.outside),
            Node::Coordinator(index) => self.replicas[index].process = None,
            Node::Store => {}
        }
    }

    pub fn pause(&mut self, node: Node) {
        self.stopped.insert(node);
        self.paused.insert(node, Vec::new());
    }

    pub fn resume(&mut self, node: Node) {
        self.stopped.remove(&node);
        self.paused.remove(&node).into_iter().flatten().for_each(|input| self.deliver(node, input));
    }
}
