//! The network of the backtest and of the simulator.
//!
//! It is Linux's TCP, packet by packet, as far as the protocol can tell: ordered bytes, random loss, retransmission,
//! a congestion window, lines of limited speed, a timeout on unacknowledged data, and no keep-alives. So an end whose
//! peer is gone stays open until it sends something. docs/internals/testing.md says what is left out.

mod congestion;
mod line;
mod link;
mod network;
mod node;
mod paths;
mod pipe;
mod sender;
#[cfg(test)]
mod tests;

use std::ops::RangeInclusive;

use rand::rngs::SmallRng;

pub use self::congestion::Congestion;
pub use self::link::Link;
pub use self::network::{Network, NetworkEvent, SiteTraffic, Wall};
pub use self::node::Node;
pub use self::paths::{Links, Loss, Paths};

/// What TLS, TCP/IP and the acknowledgement add to a packet.
pub const PACKET_OVERHEAD_BYTES: usize = 126;
/// The most that one packet carries.
pub const PACKET_PAYLOAD_BYTES: usize = 1_400;
/// The payload of the greeting that opens a link.
pub const HELLO_BYTES: usize = 40;
/// The daemons wait this long before they dial again.
const REDIAL_MS: RangeInclusive<u64> = 250..=500;

/// A frame is the payload's length, seven bits to the byte, and then the payload.
pub fn frame_bytes(payload_bytes: usize) -> usize {
    payload_bytes.max(1).ilog2() as usize / 7 + 1 + payload_bytes
}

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

    /// What it adds to the stream of bytes.
    fn bytes(&self) -> usize {
        match self {
            Self::Hello => frame_bytes(HELLO_BYTES),
            Self::Data(payload) => frame_bytes(payload.len()),
            Self::Welcome | Self::Closed | Self::TimedOut => 1,
        }
    }
}
