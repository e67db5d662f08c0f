//! What is to happen in a replay, and when.

use std::collections::{BTreeMap, VecDeque};

use rand::SeedableRng;
use rand::rngs::SmallRng;
use safezone_protocol::CoordinatorId;
use safezone_simnet::{NetworkEvent, Node, Segment, Socket};

use crate::options::Failover;

pub enum Event {
    Network(NetworkEvent),
    Segment(Node, Socket, Segment),
    /// A site's timer has run out.
    Timeout(usize),
    /// A node that lost this connection to a coordinator has had time to make another.
    Redial(Node, CoordinatorId, Socket),
    StopLeader(Failover),
    StartAgain,
}

pub struct Agenda {
    pub now_ms: u64,
    /// Decides which packets are lost.
    rng: SmallRng,
    events: BTreeMap<u64, VecDeque<Event>>,
}

impl Agenda {
    pub fn new(now_ms: u64, seed: u64) -> Self {
        Self { now_ms, rng: SmallRng::seed_from_u64(seed), events: BTreeMap::new() }
    }

    pub fn at(&mut self, ms: u64, event: Event) {
        self.events.entry(ms.max(self.now_ms)).or_default().push_back(event);
    }

    pub fn pop_due(&mut self) -> Option<Event> {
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
