//! Every connection, and what happens to each packet between its two ends.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use rand::Rng;

use crate::line::Line;
use crate::pipe::Pipe;
use crate::sender::{Packet, Sender};
use crate::{Agenda, Loss, Node, PACKET_OVERHEAD_BYTES, Paths, Segment, Socket};

/// These are the daemons' settings.
const CONNECT_TIMEOUT_MS: u64 = 1000;
const GREETING_TIMEOUT_MS: u64 = 5000;
pub(crate) const PEER_ROUND_TRIP_MS: RangeInclusive<u64> = 2..=10;

/// One of the network's own timers.
#[derive(Debug)]
pub struct NetworkEvent(Socket, Due);

/// What is due for the socket that sent something.
#[derive(Debug)]
enum Due {
    /// Its handshake is over.
    Connected,
    /// It has waited long enough to be welcomed.
    GreetingOverdue,
    /// Its packet has reached the queue in front of the other machine.
    Queue(Packet),
    /// Its packet has reached the other machine.
    Arrival(Packet),
    /// Its refusal of a packet has.
    Reset,
    /// It has acknowledgements to read, or a timeout.
    Sender,
}

struct End {
    node: Node,
    is_open: bool,
    is_welcomed: bool,
    one_way_ms: u64,
    outgoing: Pipe,
}

/// Loses the packets from some nodes to others.
pub struct Wall {
    /// The senders.
    pub from: BTreeSet<Node>,
    /// The receivers.
    pub to: BTreeSet<Node>,
}

/// What TCP has sent between sites and coordinators, either way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SiteTraffic {
    /// Packets with data, those that were sent again included.
    pub packets: u64,
    /// Their bytes, with what each packet adds.
    pub bytes: u64,
    /// The bytes of the packets that were sent again, with what each packet adds.
    pub resent_bytes: u64,
}

/// Every connection, and what is wrong between the machines.
pub struct Network {
    ends: Vec<End>,
    paths: Paths,
    lines_out: BTreeMap<Node, Line>,
    lines_in: BTreeMap<Node, Line>,
    readers: BTreeMap<Node, Line>,
    site_traffic: SiteTraffic,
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
        let (ends, lines_out, lines_in, readers, site_traffic, walls, jams_ms, unpowered, listening) =
            Default::default();
        Self { ends, paths, lines_out, lines_in, readers, site_traffic, walls, jams_ms, unpowered, listening }
    }

    /// What it is like while nothing is wrong.
    pub fn paths(&self) -> &Paths {
        &self.paths
    }

    /// What has been sent so far.
    pub fn site_traffic(&self) -> SiteTraffic {
        self.site_traffic
    }

    /// The spells in which what came for some coordinator had to queue for over 50 ms, by their starts.
    pub fn full_spells(&self) -> Vec<Range<u64>> {
        let mut spells: Vec<_> = self
            .lines_in
            .values()
            .chain(self.readers.values())
            .flat_map(Line::full_spells)
            .cloned()
            .collect();
        spells.sort_by_key(|spell| spell.start);
        spells
    }

    /// Whether packets get from one node to another, but for random loss.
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
        near.is_open && !far.is_open && near.outgoing.is_quiet() && far.outgoing.is_quiet()
    }

    /// The node at the other end.
    pub fn far_node(&self, socket: Socket) -> Node {
        self.ends[socket.other().0].node
    }

    /// Opens both ends of a connection at once, with no greeting. Gives the first node's.
    pub fn connect(&mut self, from: Node, to: Node, one_way_ms: u64) -> Socket {
        let links = self.paths.links;
        let end = |node| {
            let outgoing = Pipe::new(Sender::new(2 * one_way_ms, links.congestion, links.rto_min_ms));
            End { node, is_open: true, is_welcomed: false, one_way_ms, outgoing }
        };
        self.ends.extend([end(from), end(to)]);
        Socket(self.ends.len() - 2)
    }

    /// Ends a connection at once, with what is in flight on it. Neither end is told.
    pub fn sever(&mut self, socket: Socket) {
        for end in [socket, socket.other()] {
            self.ends[end.0].is_open = false;
            self.ends[end.0].outgoing.abort();
        }
    }

    /// The dialer later gets a welcome, a refusal or a timeout.
    pub fn dial(&mut self, agenda: &mut impl Agenda, from: Node, to: Node) -> Socket {
        let one_way_ms = match from {
            Node::Site(_) => agenda.rng().random_range(self.paths.site_round_trip_ms.clone()) / 2,
            _ => (agenda.rng().random_range(PEER_ROUND_TRIP_MS) + self.paths.peer_round_trip_ms) / 2,
        };
        let (socket, now_ms) = (self.connect(from, to, one_way_ms), agenda.now_ms());
        // Linux repeats a lost handshake after a second, by when the daemons have given up on it.
        if self.carries(agenda, socket) && self.carries(agenda, socket.other()) {
            self.ends[socket.other().0].is_open = self.listening.contains(&to);
            let due_ms = self.ends[socket.0].outgoing.launch(now_ms + 2 * one_way_ms);
            agenda.wake(due_ms, NetworkEvent(socket, Due::Connected));
            agenda.wake(now_ms + GREETING_TIMEOUT_MS, NetworkEvent(socket, Due::GreetingOverdue));
        } else {
            self.sever(socket);
            agenda.deliver(now_ms + CONNECT_TIMEOUT_MS, from, socket, Segment::TimedOut);
        }
        socket
    }

    /// Sends a segment, unless the socket is closed.
    pub fn send(&mut self, agenda: &mut impl Agenda, socket: Socket, segment: Segment) {
        if self.ends[socket.0].is_open {
            self.ends[socket.0].outgoing.write(segment);
            self.run_sender(agenda, socket);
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
        self.readers.get_mut(&node).into_iter().for_each(Line::clear);
        for socket in self.sockets_of(node) {
            if self.unpowered.contains(&node) {
                self.ends[socket.0].outgoing.sender = None;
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
    pub fn handle(&mut self, agenda: &mut impl Agenda, NetworkEvent(socket, due): NetworkEvent) {
        let is_off = self.unpowered.contains(&self.far_node(socket));
        let end = &mut self.ends[socket.0];
        if !matches!(due, Due::GreetingOverdue | Due::Sender) {
            end.outgoing.travelling -= 1;
        }
        match due {
            Due::Connected => self.send(agenda, socket, Segment::Hello),
            Due::GreetingOverdue if end.is_open && !end.is_welcomed => {
                agenda.deliver(agenda.now_ms(), end.node, socket, Segment::Closed);
                self.close(agenda, socket);
            }
            Due::Queue(_) | Due::Arrival(_) if is_off => self.lose(agenda, socket),
            Due::Queue(packet) => self.queue(agenda, socket, packet),
            Due::Arrival(packet) => self.arrive(agenda, socket, packet),
            Due::Reset if !is_off => self.fail(agenda, socket.other()),
            Due::Sender => self.run_sender(agenda, socket),
            Due::GreetingOverdue | Due::Reset => {}
        }
    }

    fn sockets_of(&self, node: Node) -> Vec<Socket> {
        let open = self.ends.iter().enumerate().filter(|(_, end)| end.node == node && end.is_open);
        open.map(|(socket, _)| Socket(socket)).collect()
    }

    fn is_between_peers(&self, socket: Socket) -> bool {
        [socket, socket.other()].iter().all(|end| matches!(self.ends[end.0].node, Node::Coordinator(_)))
    }

    /// Whether one packet that a socket sends now gets past the walls and the dice.
    fn carries(&self, agenda: &mut impl Agenda, socket: Socket) -> bool {
        let loss = match (self.ends[socket.0].node, self.far_node(socket)) {
            (Node::Coordinator(_), Node::Coordinator(_)) => self.paths.peer_loss,
            // The members of a pair are in one place.
            (Node::Site(_), Node::Site(_)) => Loss::NONE,
            _ => self.paths.links.site_loss,
        };
        self.passes(self.ends[socket.0].node, self.far_node(socket)) && !loss.strikes(agenda.rng())
    }

    fn run_sender(&mut self, agenda: &mut impl Agenda, socket: Socket) {
        let now_ms = agenda.now_ms();
        if self.sender(socket).is_some_and(|sender| !sender.advance(now_ms)) {
            return self.fail(agenda, socket);
        }
        while let Some(packet) = self.sender(socket).and_then(|sender| sender.poll_packet(now_ms)) {
            self.transmit(agenda, socket, packet);
        }
        self.set_timer(agenda, socket);
    }

    fn sender(&mut self, socket: Socket) -> Option<&mut Sender> {
        self.ends[socket.0].outgoing.sender.as_mut()
    }

    fn set_timer(&mut self, agenda: &mut impl Agenda, socket: Socket) {
        if let Some(wake_ms) = self.ends[socket.0].outgoing.poll_wake(agenda.now_ms()) {
            agenda.wake(wake_ms, NetworkEvent(socket, Due::Sender));
        }
    }

    fn transmit(&mut self, agenda: &mut impl Agenda, socket: Socket, packet: Packet) {
        let (bytes, now_ms) = (packet.bytes + PACKET_OVERHEAD_BYTES, agenda.now_ms());
        if !self.is_between_peers(socket) {
            self.site_traffic.packets += 1;
            self.site_traffic.bytes += bytes as u64;
            self.site_traffic.resent_bytes += if packet.is_resent { bytes as u64 } else { 0 };
        }
        let leaves_ms = self.paths.links.line_kbit_s.map_or(now_ms, |kbit_s| {
            self.lines_out.entry(self.ends[socket.0].node).or_default().carry(now_ms, bytes, kbit_s)
        });
        let is_queued =
            self.paths.links.intake_kbit_s.is_some() && matches!(self.far_node(socket), Node::Coordinator(_));
        let due = if is_queued { Due::Queue(packet) } else { Due::Arrival(packet) };
        if !self.launch(agenda, socket, leaves_ms, due) {
            self.sender(socket).into_iter().for_each(Sender::note_loss);
        }
    }

    /// Puts a packet on its path. False if it is lost there.
    fn launch(&mut self, agenda: &mut impl Agenda, socket: Socket, leaves_ms: u64, due: Due) -> bool {
        if !self.carries(agenda, socket) {
            return false;
        }
        let nodes = [self.ends[socket.0].node, self.far_node(socket)];
        let jam_ms = nodes.iter().filter_map(|node| self.jams_ms.get(node)).sum::<u64>();
        let end = &mut self.ends[socket.0];
        let jitter_ms = if self.paths.has_jitter { end.one_way_ms / 8 } else { 0 };
        let delay_ms = agenda.rng().random_range(end.one_way_ms - jitter_ms..=end.one_way_ms + jam_ms);
        agenda.wake(end.outgoing.launch(leaves_ms + delay_ms), NetworkEvent(socket, due));
        true
    }

    fn lose(&mut self, agenda: &mut impl Agenda, socket: Socket) {
        self.sender(socket).into_iter().for_each(Sender::note_loss);
        self.set_timer(agenda, socket);
    }

    fn queue(&mut self, agenda: &mut impl Agenda, socket: Socket, packet: Packet) {
        let kbit_s = self.paths.links.intake_kbit_s.expect("only a limited line has a queue");
        let line = self.lines_in.entry(self.far_node(socket)).or_default();
        match line.carry_or_drop(agenda.now_ms(), packet.bytes + PACKET_OVERHEAD_BYTES, kbit_s) {
            Some(due_ms) => {
                self.ends[socket.0].outgoing.travelling += 1;
                agenda.wake(due_ms, NetworkEvent(socket, Due::Arrival(packet)));
            }
            None => self.lose(agenda, socket),
        }
    }

    fn arrive(&mut self, agenda: &mut impl Agenda, socket: Socket, packet: Packet) {
        let (now_ms, receiver) = (agenda.now_ms(), socket.other());
        if !self.ends[receiver.0].is_open && !self.ends[socket.0].outgoing.is_closing() {
            self.launch(agenda, receiver, now_ms, Due::Reset);
            return self.lose(agenda, socket);
        }
        let heard_ms = self.carries(agenda, receiver).then(|| now_ms + self.ends[receiver.0].one_way_ms);
        self.sender(socket).into_iter().for_each(|sender| sender.note_arrival(packet, heard_ms));
        self.ends[socket.0].outgoing.receive(&packet);
        while let Some(segment) = self.ends[socket.0].outgoing.poll_segment() {
            self.deliver(agenda, receiver, segment);
        }
        self.set_timer(agenda, socket);
    }

    fn deliver(&mut self, agenda: &mut impl Agenda, socket: Socket, segment: Segment) {
        let end = &mut self.ends[socket.0];
        if end.is_open {
            end.is_open = !matches!(segment, Segment::Closed);
            end.is_welcomed |= matches!(segment, Segment::Welcome);
            let limit = self.paths.links.reading_kbit_s.filter(|_| matches!(end.node, Node::Coordinator(_)));
            let read_ms = limit.map_or(agenda.now_ms(), |kbit_s| {
                self.readers.entry(end.node).or_default().carry(agenda.now_ms(), segment.bytes(), kbit_s)
            });
            agenda.deliver(read_ms, end.node, socket, segment);
        }
    }

    /// One end gives up, without a word to the other.
    fn fail(&mut self, agenda: &mut impl Agenda, socket: Socket) {
        self.ends[socket.0].outgoing.abort();
        self.deliver(agenda, socket, Segment::Closed);
    }
}
