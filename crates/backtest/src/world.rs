//! One protocol's whole fleet, on the simulator's network with fixed delays. It counts every message.

use std::collections::{BTreeMap, VecDeque};

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rayon::prelude::*;
use safezone_protocol::{CoordinatorId, SiteId};
use safezone_simnet::{Network, NetworkEvent, Node, Paths, Segment, Socket};

use super::fleet::{Block, shard_sites};
use super::machine::{Edge, Hub, HubOutput, at};
use super::meter::Meter;
use super::report::Change;

/// The payloads of a new link's greeting and of its answer, which come before the protocol's messages.
const GREETING_BYTES: [usize; 2] = [40, 0];

enum Event {
    Network(NetworkEvent),
    Segment(Node, Socket, Segment),
    Timeout(usize),
}

struct Agenda {
    now_ms: u64,
    /// Nothing here is random, but the network asks.
    rng: SmallRng,
    events: BTreeMap<u64, VecDeque<Event>>,
}

impl Agenda {
    fn at(&mut self, ms: u64, event: Event) {
        self.events.entry(ms.max(self.now_ms)).or_default().push_back(event);
    }

    fn pop_due(&mut self) -> Option<Event> {
        let mut due = self.events.first_entry().filter(|due| *due.key() <= self.now_ms)?;
        if due.get().len() == 1 { due.remove().pop_front() } else { due.get_mut().pop_front() }
    }
}

impl safezone_simnet::Agenda for Agenda {
    fn now_ms(&self) -> u64 {
        self.now_ms
    }

    fn rng(&mut self) -> &mut SmallRng {
        &mut self.rng
    }

    fn wake(&mut self, ms: u64, event: NetworkEvent) {
        self.at(ms, Event::Network(event));
    }

    fn deliver(&mut self, ms: u64, node: Node, socket: Socket, segment: Segment) {
        self.at(ms, Event::Segment(node, socket, segment));
    }
}

struct Station {
    edge: Box<dyn Edge>,
    one_way_ms: u64,
    /// Its end of the link to each coordinator, while it is up.
    sockets: Vec<Socket>,
    timeout_ms: Option<u64>,
}

/// What a site asks for: messages to be sent, and perhaps to be woken at a new time.
type Requests = (Vec<(CoordinatorId, Vec<u8>)>, Option<u64>);

impl Station {
    fn drive(&mut self, input: impl FnOnce(&mut dyn Edge)) -> Requests {
        input(self.edge.as_mut());
        let (sends, timeout_ms) =
            (std::iter::from_fn(|| self.edge.poll_send()).collect(), self.edge.poll_timeout());
        let is_new = std::mem::replace(&mut self.timeout_ms, timeout_ms) != timeout_ms;
        (sends, timeout_ms.filter(|_| is_new))
    }
}

pub(super) struct World {
    pub meter: Meter,
    pub changes: Vec<Change>,
    stations: Vec<Station>,
    hub: Box<dyn Hub>,
    network: Network,
    agenda: Agenda,
}

impl World {
    /// A fleet with no links, that is to be counted from `start_ms`.
    pub fn new(hub: Box<dyn Hub>, edges: Vec<Box<dyn Edge>>, round_trips_ms: &[u64], start_ms: u64) -> Self {
        let station = |(edge, round_trip_ms): (_, &u64)| Station {
            edge,
            one_way_ms: round_trip_ms.div_ceil(2).max(1),
            sockets: Vec::new(),
            timeout_ms: None,
        };
        let paths = Paths {
            site_round_trip_ms: 0..=0,
            peer_round_trip_ms: 0,
            peer_loss_percent: 0,
            has_jitter: false,
        };
        Self {
            meter: Meter::new(start_ms),
            changes: Vec::new(),
            stations: edges.into_iter().zip(round_trips_ms).map(station).collect(),
            hub,
            network: Network::new(paths),
            agenda: Agenda { now_ms: start_ms, rng: SmallRng::seed_from_u64(0), events: BTreeMap::new() },
        }
    }

    /// Hands every site one tick of a block.
    pub fn seal(&mut self, now_ms: u64, block: &Block, index: usize) {
        let stations =
            self.stations.par_iter_mut().zip(block).with_min_len(shard_sites(&block[0][index].rules));
        let requests = stations
            .map(|(station, sealed)| station.drive(|edge| edge.handle_sealed(at(now_ms), &sealed[index])));
        for (site, requests) in requests.collect::<Vec<_>>().into_iter().enumerate() {
            self.carry_out(site, requests);
        }
    }

    /// Makes or breaks all of a site's links. What was on them is lost.
    pub fn set_up(&mut self, site: SiteId, up: bool) {
        let (index, now, coordinators) =
            (site.0 as usize, at(self.agenda.now_ms), 0..self.hub.coordinators());
        let Station { sockets, one_way_ms, .. } = &mut self.stations[index];
        sockets.drain(..).for_each(|socket| self.network.sever(socket));
        let connect =
            |to: u8| self.network.connect(Node::Site(index), Node::Coordinator(to.into()), *one_way_ms);
        sockets.extend(coordinators.clone().filter(|_| up).map(connect));
        for coordinator in coordinators.map(CoordinatorId) {
            self.drive(index, |edge| edge.handle_link(now, coordinator, up));
            self.hub.handle_link(now, coordinator, site, up);
        }
        self.drain_hub();
    }

    /// Brings a site back, and counts what its new links cost.
    pub fn reconnect(&mut self, site: SiteId) {
        for _ in 0..self.hub.coordinators() {
            GREETING_BYTES.into_iter().for_each(|bytes| self.meter.count(self.agenda.now_ms, bytes));
        }
        self.set_up(site, true);
    }

    /// Runs every millisecond before `end_ms`.
    pub fn run_until(&mut self, end_ms: u64) {
        while self.agenda.now_ms < end_ms {
            while let Some(event) = self.agenda.pop_due() {
                self.handle(event);
            }
            self.hub.advance(at(self.agenda.now_ms));
            self.drain_hub();
            self.agenda.now_ms += 1;
        }
    }

    #[expect(clippy::cast_possible_truncation, reason = "a node's number was made from its id")]
    fn handle(&mut self, event: Event) {
        let now = at(self.agenda.now_ms);
        match event {
            Event::Network(event) => self.network.handle(&mut self.agenda, event),
            Event::Timeout(site) => self.drive(site, |edge| edge.handle_timeout(now)),
            Event::Segment(to, socket, segment) => match (self.network.far_node(socket), to, segment) {
                (Node::Site(from), Node::Coordinator(to), Segment::Data(bytes)) => {
                    self.hub.handle_bytes(now, CoordinatorId(to as u8), SiteId(from as u32), &bytes);
                }
                (Node::Coordinator(from), Node::Site(to), Segment::Data(bytes)) => {
                    self.drive(to, |edge| edge.handle_bytes(now, CoordinatorId(from as u8), &bytes));
                }
                unexpected => unreachable!("links here carry only data: {unexpected:?}"),
            },
        }
    }

    fn drive(&mut self, site: usize, input: impl FnOnce(&mut dyn Edge)) {
        let requests = self.stations[site].drive(input);
        self.carry_out(site, requests);
    }

    fn carry_out(&mut self, site: usize, (sends, timeout_ms): Requests) {
        for (to, bytes) in sends {
            self.send(self.socket(site, to), bytes);
        }
        if let Some(timeout_ms) = timeout_ms {
            self.agenda.at(timeout_ms.max(self.agenda.now_ms + 1), Event::Timeout(site));
        }
    }

    fn drain_hub(&mut self) {
        while let Some(output) = self.hub.poll_output() {
            match output {
                HubOutput::Publish(change) => self.changes.push(change),
                HubOutput::Send(from, site, bytes) => {
                    self.send(self.socket(site.0 as usize, from).map(Socket::other), bytes)
                }
            }
        }
    }

    fn socket(&self, site: usize, coordinator: CoordinatorId) -> Option<Socket> {
        self.stations[site].sockets.get(usize::from(coordinator.0)).copied()
    }

    fn send(&mut self, socket: Option<Socket>, bytes: Vec<u8>) {
        if let Some(socket) = socket {
            self.meter.count(self.agenda.now_ms, bytes.len());
            self.network.send(&mut self.agenda, socket, Segment::Data(bytes));
        }
    }
}
