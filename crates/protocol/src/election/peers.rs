//! What the other coordinators' pings tell: who is alive, who hears the leader, and how far apart they all are.

use std::collections::BTreeMap;

use crate::message::{Echo, Ping};
use crate::timing::{Distance, LEADER_HEARTBEAT_MS};
use crate::{CoordinatorId, Now, Term};

/// A peer that has missed two pings is silent, and so is a leader that has missed two heartbeats.
const SILENCE_MS: u64 = 2 * LEADER_HEARTBEAT_MS;

/// A round trip is the least of the samples over this long, which leaves out queues, pauses and retransmissions.
const MEASURE_MS: u64 = 3_000;

/// Once it is known, it rises only after this long without a faster sample. An overloaded machine looks distant.
const REMEASURE_MS: u64 = 30_000;

#[derive(Clone, Debug)]
pub(super) struct Peers {
    peers: BTreeMap<CoordinatorId, Peer>,
    /// The setting. What is measured here only warns that it is wrong.
    pub distance: Distance,
}

#[derive(Clone, Debug, Default)]
struct Peer {
    /// Its last ping, and when that came on the steady clock.
    ping: Ping,
    heard_ms: u64,
    /// Whether its silence has been reported.
    is_lost: bool,
    round_trip_ms: u64,
    is_measured: bool,
    /// The samples for the next measurement, and when the first was taken.
    samples_ms: Vec<u64>,
    sampled_from_ms: u64,
}

impl Peers {
    pub fn new(distance: Distance) -> Self {
        Self { peers: BTreeMap::new(), distance }
    }

    /// Takes in a ping. True if that peer was new or lost.
    pub fn handle_ping(&mut self, now: Now, from: CoordinatorId, ping: Ping) -> bool {
        let peer = self.peers.entry(from).or_insert_with(|| Peer { is_lost: true, ..Peer::default() });
        (peer.ping, peer.heard_ms) = (ping, now.steady_ms);
        if let Some(sample_ms) = ping.delay_ms(now) {
            peer.sample(now, sample_ms);
        }
        std::mem::take(&mut peer.is_lost)
    }

    /// Completes a ping with what the peer needs in order to measure.
    pub fn ping_for(&self, now: Now, to: CoordinatorId, ping: Ping) -> Ping {
        let echo = |peer: &Peer| Echo { sent_ms: peer.ping.sent_ms, held_ms: now.steady_ms - peer.heard_ms };
        let round_trip_ms = self.peers.values().map(|peer| peer.round_trip_ms).max().unwrap_or(0);
        Ping { sent_ms: now.steady_ms, echo: self.peers.get(&to).map(echo), round_trip_ms, ..ping }
    }

    /// Whether a peer has just said that it hears the leader of `term`. None if it has not just spoken of that term.
    pub fn hears_leader(&self, now: Now, peer: CoordinatorId, term: Term) -> Option<bool> {
        let Peer { ping, heard_ms, .. } = self.peers.get(&peer)?;
        let hears = ping.leader_silent_ms.is_some_and(|ms| ms < SILENCE_MS);
        (self.is_fresh(now, *heard_ms) && ping.term == term).then_some(hears)
    }

    /// Whether any peer has just spoken.
    pub fn hears_any(&self, now: Now) -> bool {
        self.peers.values().any(|peer| self.is_fresh(now, peer.heard_ms))
    }

    fn is_fresh(&self, now: Now, heard_ms: u64) -> bool {
        now.steady_ms < heard_ms + SILENCE_MS + self.distance.extra_ms()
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
