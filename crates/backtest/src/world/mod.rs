//! One protocol's whole fleet, on the simulator's network with fixed delays. It counts every message.

mod agenda;

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rayon::prelude::*;
use safezone_protocol::{CoordinatorId, Now, SiteId, TICK_MS};
use safezone_rules::RuleSet;
use safezone_simnet::{Agenda as _, HELLO_BYTES, Network, Node, Segment, Socket};

use self::agenda::{Agenda, Event};
use super::fleet::{Block, shard_sites};
use super::machine::{Edge, Hub, HubOutput, advance, at};
use super::meter::Meter;
use super::options::{Failover, Options, Stop};
use super::report::{Change, Work};
use super::rounds::Rounds;

/// The payloads of a new link's greeting and of its answer, which come before the protocol's messages.
const GREETING_BYTES: [usize; 2] = [HELLO_BYTES, 0];
/// A new link takes this many round trips: one each for TCP, TLS and the greeting.
const HANDSHAKES: u64 = 3;

struct Station {
    edge: Box<dyn Edge>,
    round_trip_ms: u64,
    timeout_ms: Option<u64>,
    /// What has come in this millisecond, and has not been handed over.
    inbox: Vec<Input>,
}

/// Something for a site that may be much work. Sites do it side by side.
enum Input {
    Bytes(CoordinatorId, Vec<u8>),
    Timeout,
}

/// What a site asks for: messages to be sent, and perhaps to be woken at a new time.
type Requests = (Vec<(CoordinatorId, Vec<u8>)>, Option<u64>);

impl Station {
    /// Hands over the inbox, and then one more input.
    fn drive(&mut self, now: Now, input: impl FnOnce(&mut dyn Edge)) -> Requests {
        let mut sends = Vec::new();
        for input in self.inbox.drain(..) {
            match input {
                Input::Bytes(from, bytes) => self.edge.handle_bytes(now, from, &bytes),
                Input::Timeout => self.edge.handle_timeout(now),
            }
            sends.extend(std::iter::from_fn(|| self.edge.poll_send()));
        }
        input(self.edge.as_mut());
        sends.extend(std::iter::from_fn(|| self.edge.poll_send()));
        let timeout_ms = self.edge.poll_timeout();
        let is_new = std::mem::replace(&mut self.timeout_ms, timeout_ms) != timeout_ms;
        (sends, timeout_ms.filter(|_| is_new))
    }
}

/// A coordinator that is not running, and what has come to its sockets meanwhile.
struct Stopped {
    id: CoordinatorId,
    stop: Stop,
    backlog: Vec<Event>,
}

pub(super) struct World {
    pub meter: Meter,
    pub changes: Vec<Change>,
    pub work: Work,
    pub rounds: Rounds,
    stations: Vec<Station>,
    /// The sites that have something in their inbox.
    waiting: BTreeSet<usize>,
    shard_sites: usize,
    pub hub: Box<dyn Hub>,
    /// The dialer's end of the latest link from a node to a coordinator. A site that is down has none.
    links: BTreeMap<(Node, CoordinatorId), Socket>,
    stopped: Option<Stopped>,
    network: Network,
    agenda: Agenda,
}

impl World {
    /// A fleet whose sites have no links, that is to be counted from `start_ms`.
    pub fn new(
        rules: &RuleSet,
        hub: Box<dyn Hub>,
        edges: Vec<Box<dyn Edge>>,
        options: &Options,
        start_ms: u64,
    ) -> Self {
        let round_trips_ms = options.round_trips_ms(edges.len());
        let station =
            |(edge, round_trip_ms)| Station { edge, round_trip_ms, timeout_ms: None, inbox: Vec::new() };
        let mut world = Self {
            meter: Meter::new(start_ms),
            changes: Vec::new(),
            work: Work::default(),
            rounds: Rounds::new(options.traces_rounds),
            stations: edges.into_iter().zip(round_trips_ms).map(station).collect(),
            waiting: BTreeSet::new(),
            shard_sites: shard_sites(rules),
            hub,
            links: BTreeMap::new(),
            stopped: None,
            network: Network::new(options.paths()),
            agenda: Agenda::new(start_ms, options.seed),
        };
        for from in world.coordinators() {
            world.coordinators().filter(|to| *to != from).for_each(|to| world.connect(node_of(from), to));
        }
        for failover in &options.failovers {
            world.agenda.at(failover.at_ms, Event::StopLeader(failover.clone()));
        }
        world
    }

    /// Hands every site one tick of a block.
    pub fn seal(&mut self, now_ms: u64, block: &Block, index: usize) {
        let stations = self
            .stations
            .par_iter_mut()
            .zip(block)
            .with_min_len(self.shard_sites)
            .with_max_len(self.shard_sites);
        let requests = stations.map(|(station, sealed)| {
            station.drive(at(now_ms), |edge| edge.handle_sealed(at(now_ms), &sealed[index]))
        });
        for (site, requests) in requests.collect::<Vec<_>>().into_iter().enumerate() {
            self.carry_out(site, requests);
        }
    }

    /// Makes or breaks all of a site's links. What was on them is lost.
    pub fn set_up(&mut self, site: SiteId, up: bool) {
        let (index, now) = (site.0 as usize, at(self.agenda.now_ms));
        for to in self.coordinators() {
            if up {
                self.connect(Node::Site(index), to);
            } else if let Some(socket) = self.links.remove(&(Node::Site(index), to)) {
                self.network.sever(socket);
                self.drive(index, |edge| edge.handle_link(now, to, false));
                self.hub.handle_link(now, to, site, false);
            }
        }
        self.drain_hub();
    }

    /// Brings a site back, and counts what its new links cost.
    pub fn reconnect(&mut self, site: SiteId) {
        self.coordinators().for_each(|_| self.count_greeting());
        self.set_up(site, true);
    }

    /// Runs every millisecond before `end_ms`.
    pub fn run_until(&mut self, end_ms: u64) {
        while self.agenda.now_ms < end_ms {
            while let Some(event) = self.agenda.pop_due() {
                self.handle(event);
            }
            self.drive_waiting();
            advance(self.hub.as_mut(), at(self.agenda.now_ms), &mut self.work);
            self.drain_hub();
            self.agenda.now_ms += 1;
            if self.agenda.now_ms.is_multiple_of(TICK_MS) {
                self.meter.end_tick(self.network.site_traffic());
            }
        }
    }

    fn coordinators(&self) -> impl Iterator<Item = CoordinatorId> + use<> {
        (0..self.hub.coordinators()).map(CoordinatorId)
    }

    fn handle(&mut self, event: Event) {
        match (event, &mut self.stopped) {
            (event @ Event::Segment(to, ..), Some(stopped)) if to == node_of(stopped.id) => {
                stopped.backlog.push(event);
            }
            (Event::Segment(to, socket, segment), _) => self.receive(to, socket, segment),
            (Event::Network(event), _) => self.network.handle(&mut self.agenda, event),
            (Event::Timeout(site), _) => self.post(site, Input::Timeout),
            (Event::Redial(from, to, lost), _) => self.redial(from, to, lost),
            (Event::StopLeader(failover), _) => self.stop_leader(&failover),
            (Event::StartAgain, _) => self.start_again(),
        }
    }

    fn receive(&mut self, to: Node, socket: Socket, segment: Segment) {
        let (now, from) = (at(self.agenda.now_ms), self.network.far_node(socket));
        let is_link = |dialer, listener, socket| {
            matches!(listener, Node::Coordinator(_))
                && self.links.get(&(dialer, id_of(listener))) == Some(&socket)
        };
        let is_dialer = is_link(to, from, socket);
        if !is_dialer && !is_link(from, to, socket.other()) {
            return;
        }
        if is_dialer && matches!(segment, Segment::Closed) {
            self.redial_later(to, id_of(from), socket);
        }
        match (from, to, segment) {
            (_, Node::Site(site), Segment::Data(bytes)) => self.post(site, Input::Bytes(id_of(from), bytes)),
            (_, Node::Site(site), _) => self.drive(site, |edge| edge.handle_link(now, id_of(from), false)),
            (Node::Site(site), _, Segment::Data(bytes)) => {
                self.work.time(|| self.hub.handle_bytes(now, id_of(to), site_id(site), &bytes));
            }
            (Node::Site(site), _, _) => self.hub.handle_link(now, id_of(to), site_id(site), false),
            (_, _, Segment::Data(bytes)) => {
                let replicas = self.hub.replicas().expect("only replicas have links between them");
                replicas.handle_peer_bytes(now, id_of(to), id_of(from), &bytes);
            }
            _ => {}
        }
    }

    /// Makes a link at once, in place of any that there was.
    fn connect(&mut self, from: Node, to: CoordinatorId) {
        // What either end has to say on the old link must not go out on the new one.
        self.drive_waiting();
        self.drain_hub();
        let (now, one_way_ms) = (at(self.agenda.now_ms), self.round_trip_ms(from).div_ceil(2).max(1));
        let socket = self.network.connect(from, node_of(to), one_way_ms);
        self.links.insert((from, to), socket).into_iter().for_each(|old| self.network.sever(old));
        if let Node::Site(site) = from {
            self.drive(site, |edge| edge.handle_link(now, to, true));
            self.hub.handle_link(now, to, site_id(site), true);
        } else if let Some(replicas) = self.hub.replicas() {
            replicas.handle_peer_link(id_of(from), to);
        }
    }

    fn round_trip_ms(&self, from: Node) -> u64 {
        match from {
            Node::Site(site) => self.stations[site].round_trip_ms,
            _ => self.network.paths().peer_round_trip_ms,
        }
    }

    fn redial_later(&mut self, from: Node, to: CoordinatorId, lost: Socket) {
        let pause_ms = self.agenda.rng().random_range(Segment::Closed.redial_ms());
        let due_ms = self.agenda.now_ms + pause_ms + HANDSHAKES * self.round_trip_ms(from);
        self.agenda.at(due_ms, Event::Redial(from, to, lost));
    }

    fn redial(&mut self, from: Node, to: CoordinatorId, lost: Socket) {
        if self.links.get(&(from, to)) != Some(&lost) {
            return;
        }
        if self.stopped.as_ref().is_some_and(|stopped| stopped.id == to || node_of(stopped.id) == from) {
            return self.redial_later(from, to, lost);
        }
        if matches!(from, Node::Site(_)) {
            self.count_greeting();
        }
        self.connect(from, to);
    }

    fn count_greeting(&mut self) {
        GREETING_BYTES.into_iter().for_each(|bytes| self.meter.count(self.agenda.now_ms, bytes));
    }

    fn stop_leader(&mut self, failover: &Failover) {
        let Some(replicas) = self.hub.replicas() else { return };
        let id = replicas.stop_leader(at(self.agenda.now_ms), failover);
        if failover.stop == Stop::Kill {
            self.network.close_all(&mut self.agenda, node_of(id));
        }
        self.stopped = Some(Stopped { id, stop: failover.stop, backlog: Vec::new() });
        self.agenda.at(failover.until_ms, Event::StartAgain);
    }

    fn start_again(&mut self) {
        let (Some(Stopped { id, stop, backlog }), Some(replicas)) =
            (self.stopped.take(), self.hub.replicas())
        else {
            return;
        };
        replicas.start(at(self.agenda.now_ms), id, stop);
        match stop {
            Stop::Pause => backlog.into_iter().for_each(|event| self.handle(event)),
            Stop::Kill => {
                self.coordinators().filter(|to| *to != id).for_each(|to| self.connect(node_of(id), to))
            }
        }
    }

    fn post(&mut self, site: usize, input: Input) {
        self.stations[site].inbox.push(input);
        self.waiting.insert(site);
    }

    /// Nothing that a site sends can arrive within the millisecond, so the order of the sites does not matter.
    fn drive_waiting(&mut self) {
        if self.waiting.is_empty() {
            return;
        }
        let (now, mut rest, mut skipped) = (at(self.agenda.now_ms), self.stations.iter_mut(), 0);
        let stations = std::mem::take(&mut self.waiting)
            .into_iter()
            .filter_map(|site| Some((site, rest.nth(site - std::mem::replace(&mut skipped, site + 1))?)));
        let stations = Vec::from_iter(stations).into_par_iter().with_min_len(self.shard_sites);
        let requests: Vec<_> = stations.map(|(site, station)| (site, station.drive(now, |_| {}))).collect();
        requests.into_iter().for_each(|(site, requests)| self.carry_out(site, requests));
    }

    fn drive(&mut self, site: usize, input: impl FnOnce(&mut dyn Edge)) {
        let requests = self.stations[site].drive(at(self.agenda.now_ms), input);
        self.carry_out(site, requests);
    }

    fn carry_out(&mut self, site: usize, (sends, timeout_ms): Requests) {
        for (to, bytes) in sends {
            self.send_counted(self.links.get(&(Node::Site(site), to)).copied(), bytes);
        }
        if let Some(timeout_ms) = timeout_ms {
            self.agenda.at(timeout_ms.max(self.agenda.now_ms + 1), Event::Timeout(site));
        }
    }

    fn drain_hub(&mut self) {
        while let Some(output) = self.hub.poll_output() {
            match output {
                HubOutput::Publish(change) => self.changes.push(change),
                HubOutput::Progress(rules) => self.rounds.note(self.agenda.now_ms, rules),
                HubOutput::Send(from, site, bytes) => {
                    let socket = self.links.get(&(Node::Site(site.0 as usize), from));
                    self.send_counted(socket.map(|socket| socket.other()), bytes);
                }
                HubOutput::SendToPeer(from, to, bytes) => {
                    self.network.send(
                        &mut self.agenda,
                        self.links[&(node_of(from), to)],
                        Segment::Data(bytes),
                    );
                }
            }
        }
    }

    /// Sends a message between a site and a coordinator, if they have a link.
    fn send_counted(&mut self, socket: Option<Socket>, bytes: Vec<u8>) {
        if let Some(socket) = socket {
            self.meter.count(self.agenda.now_ms, bytes.len());
            self.network.send(&mut self.agenda, socket, Segment::Data(bytes));
        }
    }
}

fn node_of(id: CoordinatorId) -> Node {
    Node::Coordinator(id.0.into())
}

fn id_of(node: Node) -> CoordinatorId {
    let Node::Coordinator(index) = node else { unreachable!("{node} is not a coordinator") };
    CoordinatorId(u8::try_from(index).expect("a node's number was made from its id"))
}

fn site_id(site: usize) -> SiteId {
    SiteId(u32::try_from(site).expect("a node's number was made from its id"))
}
