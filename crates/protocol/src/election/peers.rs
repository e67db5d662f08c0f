//! What the other coordinators' pings tell: who is alive, who hears the leader, and how far apart they all are.

use std::collections::BTreeMap;

use crate::message::{Echo, Ping};
use crate::timing::LEADER_HEARTBEAT_MS;
use crate::{CoordinatorId, Now};

/// A round trip is the least of the samples over this long, which leaves out queues, pauses and retransmissions.
const MEASURE_MS: u64 = 3_000;

/// Once it is known, it rises only after this long without a faster sample. An overloaded machine looks distant.
const REMEASURE_MS: u64 = 30_000;

/// Whether the sender of a ping hears the leader: it has not missed two heartbeats.
pub(super) fn hears_leader(ping: &Ping) -> bool {
    ping.leader_silent_ms.is_some_and(|ms| ms < 2 * LEADER_HEARTBEAT_MS)
}

#[derive(Clone, Debug, Default)]
pub(super) struct Peers {
    peers: BTreeMap<CoordinatorId, Peer>,
}

#[derive(Clone, Debug, Default)]
struct Peer {
    /// Its last ping, and when that came on the steady clock.
    ping: Ping,
    heard_ms: u64,
    /// The last instant at which it is known to have been in touch both ways.
    in_touch_ms: Option<u64>,
    /// Whether its silence has been reported.
    is_lost: bool,
    round_trip_ms: u64,
    is_measured: bool,
    /// The samples for the next measurement, and when the first was taken.
    samples_ms: Vec<u64>,
    sampled_from_ms: u64,
}

impl Peers {
    /// Takes in a ping. True if that peer was new or lost.
    pub fn handle_ping(&mut self, now: Now, from: CoordinatorId, ping: Ping) -> bool {
        let peer = self.peers.entry(from).or_insert_with(|| Peer { is_lost: true, ..Peer::default() });
        (peer.ping, peer.heard_ms) = (ping, now.steady_ms);
        if let Some(sample_ms) = ping.delay_ms(now) {
            peer.sample(now, sample_ms);
            // A ping may have been held up, so it counts from the earliest that it can have been sent. A peer that no longer
            // hears this coordinator goes on echoing one old ping, which ages.
            let unheard_ms = ping.echo.map_or(0, |echo| echo.held_ms.saturating_sub(LEADER_HEARTBEAT_MS));
            peer.in_touch_ms = Some(now.steady_ms - sample_ms - unheard_ms).max(peer.in_touch_ms);
        }
        std::mem::take(&mut peer.is_lost)
    }

    /// Completes a ping with what the peer needs in order to measure.
    pub fn ping_for(&self, now: Now, to: CoordinatorId, ping: Ping) -> Ping {
        let echo = |peer: &Peer| Echo { sent_ms: peer.ping.sent_ms, held_ms: now.steady_ms - peer.heard_ms };
        let round_trip_ms = self.peers.values().map(|peer| peer.round_trip_ms).max().unwrap_or(0);
        Ping { sent_ms: now.steady_ms, echo: self.peers.get(&to).map(echo), round_trip_ms, ..ping }
    }

    /// The last ping of each peer that has been in touch both ways within so long.
    pub fn in_touch(&self, now: Now, within_ms: u64) -> impl Iterator<Item = &Ping> {
        let is_recent = move |peer: &&Peer| peer.in_touch_ms.is_some_and(|ms| now.steady_ms < ms + within_ms);
        self.peers.values().filter(is_recent).map(|peer| &peer.ping)
    }

    /// One peer's last ping, if that has come within so long.
    pub fn recent_ping(&self, from: CoordinatorId, now_ms: u64, within_ms: u64) -> Option<&Ping> {
        self.peers.get(&from).filter(|peer| now_ms < peer.heard_ms + within_ms).map(|peer| &peer.ping)
    }

    /// A peer that has been silent for `silence_ms`. Each silence is reported once.
    pub fn take_lost(&mut self, now: Now, silence_ms: u64) -> Option<CoordinatorId> {
        let mut peers = self.peers.iter_mut();
        let (id, peer) =
            peers.find(|(_, peer)| !peer.is_lost && now.steady_ms >= peer.heard_ms + silence_ms)?;
        peer.is_lost = true;
        Some(*id)
    }

    /// The longest round trip that any coordinator has measured.
    pub fn longest_round_trip_ms(&self) -> u64 {
        self.peers.values().map(|peer| peer.round_trip_ms.max(peer.ping.round_trip_ms)).max().unwrap_or(0)
    }
}

impl Peer {
    fn sample(&mut self, now: Now, sample_ms: u64) {
        if self.samples_ms.is_empty() {
            self.sampled_from_ms = now.steady_ms;
        }
        self.samples_ms.push(sample_ms);
        self.round_trip_ms = self.round_trip_ms.min(sample_ms);
        let span_ms = if self.is_measured { REMEASURE_MS } else { MEASURE_MS };
        // A partition can leave only a few samples, all of them held up. So at least half of the pings must have come.
        let is_enough = self.samples_ms.len() as u64 >= span_ms / LEADER_HEARTBEAT_MS / 2;
        if is_enough && now.steady_ms >= self.sampled_from_ms + span_ms {
            self.is_measured = true;
            self.round_trip_ms = self.samples_ms.drain(..).min().unwrap_or(sample_ms);
        }
    }
}
