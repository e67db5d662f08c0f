//! One direction of a connection: messages go in, and come out whole and in order.

use std::collections::{BTreeMap, VecDeque};

use crate::Segment;
use crate::sender::{Packet, Sender};

pub(crate) struct Pipe {
    /// There is none once the sending machine has given the connection up, or forgotten it.
    pub sender: Option<Sender>,
    /// How many packets are on their way, and will not be lost on it.
    pub travelling: usize,
    /// What has not come out yet, each with the place in the stream where it ends.
    segments: VecDeque<(u64, Segment)>,
    /// The place up to which all bytes have arrived.
    received: u64,
    /// The starts and ends of the packets that wait behind a hole.
    held: BTreeMap<u64, u64>,
    last_due_ms: u64,
    wake_ms: Option<u64>,
}

impl Pipe {
    pub fn new(sender: Sender) -> Self {
        let (travelling, segments, received, held, last_due_ms, wake_ms) = Default::default();
        Self { sender: Some(sender), travelling, segments, received, held, last_due_ms, wake_ms }
    }

    pub fn write(&mut self, segment: Segment) {
        if let Some(sender) = &mut self.sender {
            self.segments.push_back((sender.write(segment.bytes()), segment));
        }
    }

    /// Puts a packet on its way, and says when it is due. It overtakes no other.
    pub fn launch(&mut self, earliest_ms: u64) -> u64 {
        self.travelling += 1;
        self.last_due_ms = self.last_due_ms.max(earliest_ms);
        self.last_due_ms
    }

    pub fn receive(&mut self, packet: &Packet) {
        if packet.start > self.received {
            self.held.insert(packet.start, packet.end());
        } else if packet.start == self.received {
            self.received = packet.end();
            while let Some(end) = self.held.remove(&self.received) {
                self.received = end;
            }
        }
    }

    pub fn poll_segment(&mut self) -> Option<Segment> {
        self.segments.pop_front_if(|(end, _)| *end <= self.received).map(|(_, segment)| segment)
    }

    /// Whether the next thing to come out says that the sender has closed.
    pub fn is_closing(&self) -> bool {
        matches!(self.segments.front(), Some((_, Segment::Closed)))
    }

    /// Whether nothing more will come out unless more is written.
    pub fn is_quiet(&self) -> bool {
        self.travelling == 0 && (self.sender.is_none() || self.segments.is_empty())
    }

    /// Drops what has not come out, and sends no more.
    pub fn abort(&mut self) {
        (self.sender, self.segments, self.held) = Default::default();
    }

    /// When the sender wants to be woken, unless a timer is already set for then or sooner.
    pub fn poll_wake(&mut self, now_ms: u64) -> Option<u64> {
        let wanted_ms = self.sender.as_ref()?.poll_wake()?.max(now_ms + 1);
        let is_set = self.wake_ms.is_some_and(|set_ms| (now_ms + 1..=wanted_ms).contains(&set_ms));
        (!is_set).then(|| *self.wake_ms.insert(wanted_ms))
    }
}
