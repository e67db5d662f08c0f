//! Whether a coordinator that misses the leader is the one that is cut off.
//!
//! One that hears nobody must not take over just because it can reach the store: it would depose a healthy
//! leader, and then find every site missing. So a leader that some standby does not hear shows itself in the
//! store, by empty commits, and such a standby claims a term only once it has heard from someone or those stop.

use std::collections::BTreeMap;

use crate::message::PeerMessage;
use crate::outbox::Outbox;
use crate::timing::{IDLE_MS, LEADER_HEARTBEAT_MS, MAX_ELECTION_TIMEOUT_MS, TAKEOVER_MS};
use crate::{CoordinatorId, Now, Term};

/// A peer is silent after this long, which is less than a standby waits for the leader.
const SILENCE_MS: u64 = TAKEOVER_MS - LEADER_HEARTBEAT_MS;

/// A leader that is alive has written after this long, even if the store had to elect meanwhile.
const ABANDONED_MS: u64 = IDLE_MS + 2 * MAX_ELECTION_TIMEOUT_MS + LEADER_HEARTBEAT_MS;

#[derive(Debug)]
pub(crate) struct PeerLiveness {
    peers_heard_ms: BTreeMap<CoordinatorId, u64>,
    /// When each standby last said that it hears this coordinator lead.
    followers_ms: BTreeMap<CoordinatorId, u64>,
    /// When anything last showed that another coordinator is alive.
    sign_of_life_ms: u64,
    greeting_due_ms: u64,
}

impl PeerLiveness {
    pub fn new(now: Now) -> Self {
        let (peers_heard_ms, followers_ms) = Default::default();
        Self { peers_heard_ms, followers_ms, sign_of_life_ms: now.steady_ms, greeting_due_ms: 0 }
    }

    /// True if that peer had been silent.
    pub fn heard_peer(&mut self, now: Now, peer: CoordinatorId) -> bool {
        self.sign_of_life(now);
        self.peers_heard_ms.insert(peer, now.steady_ms).is_none_or(|ms| now.steady_ms >= ms + SILENCE_MS)
    }

    /// True if that standby had not been following.
    pub fn heard_follower(&mut self, now: Now, peer: CoordinatorId) -> bool {
        self.followers_ms.insert(peer, now.steady_ms).is_none_or(|ms| now.steady_ms >= ms + SILENCE_MS)
    }

    /// How many standbys are known to hear this coordinator's pulse.
    pub fn followers(&self, now: Now) -> usize {
        self.followers_ms.values().filter(|ms| now.steady_ms < *ms + SILENCE_MS).count()
    }

    /// True once, when the last peer has fallen silent.
    pub fn is_newly_alone(&mut self, now: Now) -> bool {
        let is_newly_alone = !self.peers_heard_ms.is_empty() && !self.hears_peer(now);
        self.peers_heard_ms.retain(|_, _| !is_newly_alone);
        is_newly_alone
    }

    /// Another coordinator has spoken or written, or may have while this one was not looking.
    pub fn sign_of_life(&mut self, now: Now) {
        self.sign_of_life_ms = now.steady_ms;
    }

    /// Whether another coordinator has spoken since a silent leader last did.
    pub fn hears_peer(&self, now: Now) -> bool {
        self.peers_heard_ms.values().any(|ms| now.steady_ms < ms + SILENCE_MS)
    }

    pub fn is_store_idle(&self, now: Now) -> bool {
        now.steady_ms >= self.sign_of_life_ms + IDLE_MS
    }

    pub fn is_store_abandoned(&self, now: Now) -> bool {
        now.steady_ms >= self.sign_of_life_ms + ABANDONED_MS
    }

    /// Lets the others hear a coordinator that sends no pulses.
    pub fn greet(&mut self, now: Now, hears: Option<Term>, outbox: &mut Outbox) {
        if now.steady_ms >= self.greeting_due_ms {
            self.greeting_due_ms = now.steady_ms + LEADER_HEARTBEAT_MS;
            outbox.tell_peers(&PeerMessage::Here { hears });
        }
    }
}
