//! The network of the backtest and of the simulator.
//!
//! It is TCP, as far as the protocol can tell: ordered bytes, retransmission with backoff, a timeout on unacknowledged
//! data, and no keep-alives. So an end whose peer is gone stays open until it sends something.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;
use std::ops::RangeInclusive;

use rand::Rng;
use rand::rngs::SmallRng;
use safezone_protocol::wire::{Codec, Message};

/// These are the daemons' settings.
const USER_TIMEOUT_MS: u64 = 2000;
const CONNECT_TIMEOUT_MS: u64 = 1000;
const GREETING_TIMEOUT_MS: u64 = 5000;
const REDIAL_MS: RangeInclusive<u64> = 250..=500;
/// Linux waits this long beyond a round trip before it first retransmits.
pub const RETRANSMIT_MS: u64 = 200;
const PEER_ROUND_TRIP_MS: RangeInclusive<u64> = 2..=10;

/// The simulated time that a network runs in.
pub trait Agenda {
    /// The time now.
    fn now_ms(&self) -> u64;
    /// The dice that decide delays and losses.
    fn rng(&mut self) -> &mut SmallRng;
    /// Has [`Network::handle`] called with this event at that time, or at once if it has passed.
    fn wake(&mut self, ms: u64, event: NetworkEvent);
    /// Gives a node's process what has come to one of its sockets, at that time.
    fn deliver(&mut self, ms: u64, node: Node, socket: Socket, segment: Segment);
}

/// How long packets take, and how many are lost while nothing is wrong.
#[derive(Clone, Debug)]
pub struct Paths {
    /// Each connection that a site dials gets a round trip from this range.
    pub site_round_trip_ms: RangeInclusive<u64>,
    /// The round trip between two coordinators, beyond the few milliseconds that it takes in one building.
    pub peer_round_trip_ms: u64,
    /// How many of a hundred packets between coordinators are lost.
    pub peer_loss_percent: u32,
    /// Whether a packet may be up to an eighth faster than its path.
    pub has_jitter: bool,
}

/// A machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Node {
    /// A site's machine. Duplicates come after the fleet's own.
    Site(usize),
    /// A coordinator's machine.
    Coordinator(usize),
    /// All of the store's machines.
    Store,
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Site(site) => write!(f, "site-{site}"),
            Self::Coordinator(coordinator) => write!(f, "coordinator-{coordinator}"),
            Self::Store => f.write_str("store"),
        }
    }
}

/// One end of a connection: the dialer's is even, and the other is the next number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Socket(usize);

impl Socket {
    /// The other end.
    pub fn other(self) -> Self {
        Self(self.0 ^ 1)
    }
}

/// What comes to a socket.
#[derive(Debug)]
pub enum Segment {
    /// Asks for a link.
    Hello,
    /// Grants it.
    Welcome,
    /// One message.
    Data(Vec<u8>),
    /// The connection has ended, or was refused.
    Closed,
    /// No answer came to the dial.
    TimedOut,
}

impl Segment {
    /// How long a dialer waits after this has ended its connection.
    pub fn redial_ms(&self) -> RangeInclusive<u64> {
        if matches!(self, Self::TimedOut) { 0..=0 } else { REDIAL_MS }
    }
}

/// One of the network's own timers.
#[derive(Debug)]
pub enum NetworkEvent {
    /// The oldest segment that this socket has sent is due at the other end.
    Arrival(Socket),
    /// What this socket sent while nothing could come back has waited long enough for its acknowledgement.
    AckOverdue(Socket),
    /// This socket has waited long enough to be welcomed.
    GreetingOverdue(Socket),
}

struct End {
    node: Node,
    is_open: bool,
    is_welcomed: bool,
    one_way_ms: u64,
    in_flight: VecDeque<Flight>,
    /// When it sent the oldest segment that arrived but could not be acknowledged.
    unacked_ms: Option<u64>,
}

struct Flight {
    segment: Segment,
    sent_ms: u64,
    due_ms: u64,
    /// How often it has been lost, and whether its latest transmission will be too.
    losses: u32,
    is_doomed: bool,
}

/// Loses the packets from some nodes to others.
pub struct Wall {
    /// The senders.
    pub from: BTreeSet<Node>,
    /// The receivers.
    pub to: BTreeSet<Node>,
}

/// Every connection, and what is wrong between the machines.
pub struct Network {
    ends: Vec<End>,
    paths: Paths,
    /// Each episode's walls.
    pub walls: BTreeMap<usize, Vec<Wall>>,
    /// How much longer each node's packets may take.
    pub jams_ms: BTreeMap<Node, u64>,
    /// Machines that are off. Any other answers packets, even if its process is dead or paused.
    pub unpowered: BTreeSet<Node>,
    /// Machines whose processes accept connections.
    pub listening: BTreeSet<Node>,
}

impl Network {
    /// A network with no connections and no faults.
    pub fn new(paths: Paths) -> Self {
        let (ends, walls, jams_ms, unpowered, listening) = Default::default();
        Self { ends, paths, walls, jams_ms, unpowered, listening }
    }

    /// Whether packets get from one node to another.
    pub fn passes(&self, from: Node, to: Node) -> bool {
        let blocks = |wall: &Wall| wall.from.contains(&from) && wall.to.contains(&to);
        !self.unpowered.contains(&from)
            && !self.unpowered.contains(&to)
            && !self.walls.values().flatten().any(blocks)
    }

    /// Whether they do so both ways.
    pub fn joins(&self, a: Node, b: Node) -> bool {
        self.passes(a, b) && self.passes(b, a)
    }

    /// Whether only this end is open, and nothing is on its way to tell it so.
    pub fn is_half_open(&self, socket: Socket) -> bool {
        let (near, far) = (&self.ends[socket.0], &self.ends[socket.other().0]);
        near.is_open && !far.is_open && near.in_flight.is_empty() && far.in_flight.is_empty()
    }

    /// The node at the other end.
    pub fn far_node(&self, socket: Socket) -> Node {
        self.ends[socket.other().0].node
    }

    /// Opens both ends of a connection at once, with no greeting. Gives the first node's.
    pub fn connect(&mut self, from: Node, to: Node, one_way_ms: u64) -> Socket {
        let end = |node| End {
            node,
            is_open: true,
            is_welcomed: false,
            one_way_ms,
            in_flight: VecDeque::new(),
            unacked_ms: None,
        };
        self.ends.extend([end(from), end(to)]);
        Socket(self.ends.len() - 2)
    }

    /// Ends a connection at once, with what is in flight on it. Neither end is told.
    pub fn sever(&mut self, socket: Socket) {
        for end in [socket, socket.other()] {
            self.ends[end.0].is_open = false;
            self.ends[end.0].in_flight.clear();
        }
    }

    /// The dialer later gets a welcome, a refusal or a timeout.
    pub fn dial(&mut self, agenda: &mut impl Agenda, from: Node, to: Node) -> Socket {
        let one_way_ms = match from {
            Node::Site(_) => agenda.rng().random_range(self.paths.site_round_trip_ms.clone()) / 2,
            _ => (agenda.rng().random_range(PEER_ROUND_TRIP_MS) + self.paths.peer_round_trip_ms) / 2,
        };
        let socket = self.connect(from, to, one_way_ms);
        self.ends[socket.other().0].is_open = self.listening.contains(&to) && self.joins(from, to);
        if self.joins(from, to) {
            self.transmit(agenda, socket, Segment::Hello, 2 * one_way_ms);
            agenda.wake(agenda.now_ms() + GREETING_TIMEOUT_MS, NetworkEvent::GreetingOverdue(socket));
        } else {
            self.ends[socket.0].is_open = false;
            agenda.deliver(agenda.now_ms() + CONNECT_TIMEOUT_MS, from, socket, Segment::TimedOut);
        }
        socket
    }

    /// Sends a segment, unless the socket is closed.
    pub fn send(&mut self, agenda: &mut impl Agenda, socket: Socket, segment: Segment) {
        if self.ends[socket.0].is_open {
            self.transmit(agenda, socket, segment, 0);
        }
    }

    /// Closes one end, and tells the other.
    pub fn close(&mut self, agenda: &mut impl Agenda, socket: Socket) {
        self.send(agenda, socket, Segment::Closed);
        self.ends[socket.0].is_open = false;
    }

    /// A node's process has ended. The other ends are told, unless its machine has no power.
    pub fn close_all(&mut self, agenda: &mut impl Agenda, node: Node) {
        self.listening.remove(&node);
        for socket in self.sockets_of(node) {
            if self.unpowered.contains(&node) {
                self.ends[socket.0].is_open = false;
                self.ends[socket.0]
                    .in_flight
                    .iter_mut()
                    .filter(|flight| flight.is_doomed)
                    .for_each(Flight::abandon);
            }
            self.close(agenda, socket);
        }
    }

    /// Resets a node's connections to some others.
    pub fn reset(&mut self, agenda: &mut impl Agenda, node: Node, others: &BTreeSet<Node>) {
        for socket in self.sockets_of(node) {
            if others.contains(&self.far_node(socket)) {
                self.fail(agenda, socket);
                self.fail(agenda, socket.other());
            }
        }
    }

    /// Carries out what a timer was set for.
    pub fn handle(&mut self, agenda: &mut impl Agenda, event: NetworkEvent) {
        match event {
            NetworkEvent::Arrival(socket) => self.arrive(agenda, socket),
            NetworkEvent::AckOverdue(socket)
                if !self.passes(self.far_node(socket), self.ends[socket.0].node) =>
            {
                self.fail(agenda, socket);
            }
            NetworkEvent::GreetingOverdue(socket) if !self.ends[socket.0].is_welcomed => {
                self.fail(agenda, socket);
                self.transmit(agenda, socket, Segment::Closed, 0);
            }
            NetworkEvent::AckOverdue(_) | NetworkEvent::GreetingOverdue(_) => {}
        }
    }

    fn sockets_of(&self, node: Node) -> Vec<Socket> {
        let open = self.ends.iter().enumerate().filter(|(_, end)| end.node == node && end.is_open);
        open.map(|(socket, _)| Socket(socket)).collect()
    }

    fn transmit(&mut self, agenda: &mut impl Agenda, socket: Socket, segment: Segment, wait_ms: u64) {
        let (from, to) = (self.ends[socket.0].node, self.far_node(socket));
        let jam_ms = [from, to].iter().filter_map(|node| self.jams_ms.get(node)).sum::<u64>();
        let is_between_regions = matches!((from, to), (Node::Coordinator(_), Node::Coordinator(_)));
        let Paths { peer_loss_percent, has_jitter, .. } = self.paths;
        let may_be_lost = is_between_regions && peer_loss_percent > 0;
        let is_doomed =
            !self.passes(from, to) || (may_be_lost && agenda.rng().random_ratio(peer_loss_percent, 100));
        let end = &mut self.ends[socket.0];
        let jitter_ms = if has_jitter { end.one_way_ms / 8 } else { 0 };
        let delay_ms = agenda.rng().random_range(end.one_way_ms - jitter_ms..=end.one_way_ms + jam_ms);
        let (sent_ms, due_ms) = (agenda.now_ms(), agenda.now_ms() + wait_ms + delay_ms);
        if end.in_flight.is_empty() {
            agenda.wake(due_ms, NetworkEvent::Arrival(socket));
        }
        end.in_flight.push_back(Flight { segment, sent_ms, due_ms, losses: 0, is_doomed });
    }

    fn arrive(&mut self, agenda: &mut impl Agenda, socket: Socket) {
        let (from, to) = (self.ends[socket.0].node, self.far_node(socket));
        let (passes, is_heard, is_off) =
            (self.passes(from, to), self.passes(to, from), self.unpowered.contains(&to));
        let end = &mut self.ends[socket.0];
        let timeout_ms = RETRANSMIT_MS + 2 * end.one_way_ms;
        end.unacked_ms = end.unacked_ms.filter(|_| !is_heard);
        let Some(flight) = end.in_flight.front_mut().filter(|flight| flight.due_ms <= agenda.now_ms()) else {
            return;
        };
        let give_up_ms = flight.sent_ms + USER_TIMEOUT_MS;
        if flight.losses > 0 && agenda.now_ms() >= give_up_ms {
            return self.fail(agenda, socket);
        }
        // After a timeout, a sender repeats its oldest segment and sends nothing new.
        let is_held_up = end.unacked_ms.is_some_and(|unacked_ms| flight.sent_ms > unacked_ms + timeout_ms);
        if is_off || is_held_up || if flight.losses == 0 { flight.is_doomed } else { !passes } {
            flight.due_ms = give_up_ms.min(agenda.now_ms() + (timeout_ms << flight.losses));
            flight.losses += 1;
        } else if let Some(Flight { segment, losses, sent_ms, .. }) = end.in_flight.pop_front() {
            // Once one retransmission is through, the rest follow at once.
            end.in_flight.iter_mut().for_each(|flight| flight.is_doomed &= losses == 0);
            if !is_heard {
                end.unacked_ms.get_or_insert(sent_ms);
                agenda.wake(give_up_ms, NetworkEvent::AckOverdue(socket));
            }
            self.deliver(agenda, socket.other(), segment);
        }
        if let Some(next) = self.ends[socket.0].in_flight.front() {
            agenda.wake(next.due_ms, NetworkEvent::Arrival(socket));
        }
    }

    fn deliver(&mut self, agenda: &mut impl Agenda, socket: Socket, segment: Segment) {
        let (end, is_closing) = (&mut self.ends[socket.0], matches!(segment, Segment::Closed));
        if end.is_open {
            end.is_open = !is_closing;
            end.is_welcomed |= matches!(segment, Segment::Welcome);
            agenda.deliver(agenda.now_ms(), end.node, socket, segment);
        } else if !is_closing {
            self.transmit(agenda, socket, Segment::Closed, 0);
        }
    }

    /// One end gives up, without a word to the other.
    fn fail(&mut self, agenda: &mut impl Agenda, socket: Socket) {
        self.ends[socket.0].in_flight.clear();
        self.deliver(agenda, socket, Segment::Closed);
    }
}

impl Flight {
    /// Its sender has forgotten it, so it times out instead of being sent again.
    fn abandon(&mut self) {
        (self.sent_ms, self.losses) = (0, 1);
    }
}

/// One end of a link, with the product's codecs.
pub struct Link<Out, In> {
    /// Its socket.
    pub socket: Socket,
    encoder: Codec<Out>,
    decoder: Codec<In>,
}

impl<Out: Message, In: Message> Link<Out, In> {
    /// A link on which nothing has been said.
    pub fn new(socket: Socket) -> Self {
        Self { socket, encoder: Codec::default(), decoder: Codec::default() }
    }

    /// Encodes a message, and sends it.
    pub fn send(&mut self, network: &mut Network, agenda: &mut impl Agenda, message: &Out) {
        let mut bytes = Vec::new();
        self.encoder.encode(message, &mut bytes);
        network.send(agenda, self.socket, Segment::Data(bytes));
    }

    /// Decodes the next message.
    pub fn read(&mut self, bytes: &[u8]) -> In {
        self.decoder.decode(bytes).expect("the codec reads what it wrote")
    }
}
