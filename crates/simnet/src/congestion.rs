//! How many packets a sender may have on their way.

use serde::{Deserialize, Serialize};

/// Linux's initial window.
const INITIAL_PACKETS: u64 = 10;
/// CUBIC keeps this many tenths of its window after a loss.
const KEPT_TENTHS: u64 = 7;
/// BBR remembers the best rate of delivery for this many round trips.
const REMEMBERED_ROUNDS: u64 = 10;

/// The kernel's congestion control.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Congestion {
    /// Linux's default. It takes any loss for congestion, and starts slowly again after an idle spell. Here the
    /// window grows back by a packet in each round trip, which is about what CUBIC does at these sizes.
    #[default]
    Cubic,
    /// It keeps on their way twice the packets that it has lately seen delivered in a round trip, whatever is lost.
    /// Its pacing is left out.
    Bbr,
}

/// What an acknowledgement tells about one packet.
pub(crate) struct Delivery {
    pub at_ms: u64,
    /// The packets that would be delivered in the path's own round trip, at the rate seen while this one was out.
    pub packets_per_round: u64,
    pub round_trip_ms: u64,
    /// Whether data was waiting for room in the window.
    pub is_window_full: bool,
    pub is_recovering: bool,
}

pub(crate) struct Window {
    congestion: Congestion,
    packets: u64,
    /// Below this the window doubles with each round trip.
    threshold: u64,
    /// Above it, the packets that have been acknowledged since the window last grew.
    credit: u64,
    /// The best rate of delivery, in packets a round trip, and when it was seen.
    best: (u64, u64),
}

impl Window {
    pub fn new(congestion: Congestion) -> Self {
        Self { congestion, packets: INITIAL_PACKETS, threshold: u64::MAX, credit: 0, best: (0, 0) }
    }

    pub fn packets(&self) -> u64 {
        self.packets
    }

    pub fn handle_delivery(&mut self, delivery: &Delivery) {
        match self.congestion {
            Congestion::Cubic if !delivery.is_window_full => {}
            Congestion::Cubic if self.packets < self.threshold => self.packets += 1,
            Congestion::Cubic if delivery.is_recovering => {}
            Congestion::Cubic => {
                self.credit += 1;
                if self.credit >= self.packets {
                    (self.packets, self.credit) = (self.packets + 1, 0);
                }
            }
            Congestion::Bbr => {
                // A sender with little to say learns nothing of the path from a low rate.
                let is_stale = delivery.is_window_full
                    && delivery.at_ms > self.best.1 + REMEMBERED_ROUNDS * delivery.round_trip_ms;
                if is_stale || delivery.packets_per_round >= self.best.0 {
                    self.best = (delivery.packets_per_round, delivery.at_ms);
                }
                self.packets = INITIAL_PACKETS.max(2 * self.best.0);
            }
        }
    }

    /// A packet is lost, and it is the first of this round trip.
    pub fn handle_loss(&mut self) {
        if self.congestion == Congestion::Cubic {
            self.threshold = (self.packets * KEPT_TENTHS / 10).max(2);
            self.packets = self.threshold;
        }
    }

    pub fn handle_timeout(&mut self) {
        self.packets = 1;
    }

    /// Nothing has been sent for this many retransmission timeouts. Each halves a window that had grown.
    pub fn handle_idle(&mut self, timeouts: u64) {
        if self.congestion == Congestion::Cubic && timeouts > 0 {
            self.threshold = self.threshold.max(self.packets * 3 / 4);
            self.packets = (self.packets >> timeouts.min(63)).max(self.packets.min(INITIAL_PACKETS));
        }
    }
}
