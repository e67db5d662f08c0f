//! Watching the leader, and deciding when to take over.
//!
//! Nothing here bears on safety, which rests on the store's transactions. A needless takeover costs one cut.

use std::sync::Arc;

use crate::timing::{LEADER_HEARTBEAT_MS, PROMISE_MS, TAKEOVER_MS};
use crate::{CoordinatorId, Now, Term, View};

/// The wait for a leader that has never been heard, such as at start-up while links are still coming up.
const STRANGER_MS: u64 = 1_000;

/// A leader has just been heard if its pulse came within this long.
const JUST_MS: u64 = 3 * LEADER_HEARTBEAT_MS / 2;

#[derive(Debug)]
pub(crate) struct Standby {
    /// The highest term whose leader is known, and that leader.
    pub term: Term,
    pub leader: Option<CoordinatorId>,
    /// The leader's word, and when it ends on the steady clock.
    word: Option<(Arc<View>, u64)>,
    /// The last word that any leader gave, and when it came.
    last_view: Option<(Arc<View>, u64)>,
    pulse_ms: Option<u64>,
    takeover_ms: u64,
    /// Whether this coordinator has led, and has heard no leader since.
    pub led_last: bool,
}

impl Standby {
    pub fn new() -> Self {
        Self {
            term: Term(0),
            leader: None,
            word: None,
            last_view: None,
            pulse_ms: None,
            takeover_ms: 0,
            led_last: false,
        }
    }

    /// A term has begun whose leader has not been heard. `rank` is this standby's place in the line to follow it.
    pub fn expect(&mut self, now: Now, term: Term, leader: Option<CoordinatorId>, rank: u64) {
        (self.term, self.leader, self.word, self.pulse_ms) = (term, leader, None, None);
        self.takeover_ms = now.steady_ms + STRANGER_MS + rank * LEADER_HEARTBEAT_MS;
    }

    /// The leader is alive.
    pub fn pulse(&mut self, now: Now, term: Term, leader: CoordinatorId, rank: u64) {
        if term > self.term {
            self.word = None;
        }
        (self.term, self.leader, self.pulse_ms) = (term, Some(leader), Some(now.steady_ms));
        self.takeover_ms = now.steady_ms + TAKEOVER_MS + rank * LEADER_HEARTBEAT_MS;
        self.led_last = false;
    }

    /// The term whose leader has just been heard.
    pub fn hears(&self, now: Now) -> Option<Term> {
        self.pulse_ms.is_some_and(|ms| now.steady_ms < ms + JUST_MS).then_some(self.term)
    }

    /// The other standby has just heard the leader.
    pub fn hearsay(&mut self, now: Now) {
        self.takeover_ms = self.takeover_ms.max(now.steady_ms + TAKEOVER_MS - JUST_MS);
    }

    /// This coordinator has taken over.
    pub fn lead(&mut self, term: Term, me: CoordinatorId) {
        (self.term, self.leader, self.word, self.pulse_ms) = (term, Some(me), None, None);
        self.led_last = true;
    }

    pub fn keep_word(&mut self, now: Now, sent_unix_ms: u64, view: Arc<View>) {
        let until_ms = now.steady_ms + view.until_unix_ms.saturating_sub(sent_unix_ms);
        self.last_view = Some((view.clone(), now.steady_ms));
        self.word = Some((view, until_ms));
    }

    /// The leader's word, if it holds by both clocks: the wall clock may be behind, and the pulse may have been slow.
    pub fn view(&self, now: Now) -> Option<Arc<View>> {
        let (view, until_ms) = self.word.as_ref()?;
        (now.steady_ms < *until_ms && now.unix_ms < view.until_unix_ms).then(|| view.clone())
    }

    /// The last word of any leader, if it is recent enough to say which sites not to wait for.
    pub fn last_view(&self, now: Now) -> Option<&View> {
        let (view, heard_ms) = self.last_view.as_ref()?;
        (now.steady_ms < heard_ms + PROMISE_MS / 2).then_some(view)
    }

    /// A candidacy found nobody. Others' links may be about to come back, and the leader's pulse with them.
    pub fn try_again(&mut self, now: Now) {
        self.takeover_ms = now.steady_ms + TAKEOVER_MS;
    }

    pub fn wait_for_stranger(&mut self, now: Now) {
        self.takeover_ms = self.takeover_ms.max(now.steady_ms + STRANGER_MS);
    }

    pub fn take_over_now(&mut self) {
        self.takeover_ms = 0;
    }

    /// This process did not run for a while, so the leader's silence meanwhile means nothing.
    pub fn excuse(&mut self, now: Now, paused_ms: u64) {
        // A wait that began on waking, with what had piled up, has not been eaten by the pause.
        let longest_ms = self.takeover_ms.max(now.steady_ms + TAKEOVER_MS);
        self.takeover_ms = (self.takeover_ms + paused_ms).min(longest_ms);
    }

    pub fn is_due(&self, now: Now) -> bool {
        now.steady_ms >= self.takeover_ms
    }
}
