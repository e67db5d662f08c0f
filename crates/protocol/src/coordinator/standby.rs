//! Watching the leader, and deciding when to take over.
//!
//! Nothing here bears on safety, which rests on the store's transactions. A needless takeover costs one cut.

use std::sync::Arc;

use crate::budget::{PROMISE_MS, PULSE_MS, TAKEOVER_MS};
use crate::{CoordinatorId, Now, Term, View};

/// The first wait for a leader that has never been heard, such as at start-up while links are still coming up.
const STRANGER_MS: u64 = 1_000;

/// That wait doubles up to this, so that coordinators which cannot hear each other do not duel.
const MAX_STRANGER_MS: u64 = 16_000;

#[derive(Debug)]
pub(super) struct Standby {
    /// The highest term whose leader is known, and that leader.
    pub term: Term,
    pub leader: Option<CoordinatorId>,
    /// The leader's word, and when it ends on the steady clock.
    word: Option<(Arc<View>, u64)>,
    /// The last word that any leader gave, this one included, and when.
    last_view: Option<(Arc<View>, u64)>,
    takeover_ms: u64,
    stranger_ms: u64,
}

impl Standby {
    pub fn new() -> Self {
        Self {
            term: Term(0),
            leader: None,
            word: None,
            last_view: None,
            takeover_ms: 0,
            stranger_ms: STRANGER_MS,
        }
    }

    /// A term has begun whose leader has not been heard. `rank` is this standby's place in the line to follow it.
    pub fn expect(&mut self, now: Now, term: Term, leader: Option<CoordinatorId>, rank: u64) {
        (self.term, self.leader, self.word) = (term, leader, None);
        self.takeover_ms = now.steady_ms + self.stranger_ms + rank * PULSE_MS;
        self.stranger_ms = (2 * self.stranger_ms).min(MAX_STRANGER_MS);
    }

    /// The leader is alive.
    pub fn pulse(&mut self, now: Now, term: Term, leader: CoordinatorId, rank: u64) {
        if term > self.term {
            self.word = None;
        }
        (self.term, self.leader) = (term, Some(leader));
        self.takeover_ms = now.steady_ms + TAKEOVER_MS + rank * PULSE_MS;
        self.stranger_ms = STRANGER_MS;
    }

    /// This coordinator has taken over. That says nothing of whether it can hear the others, so the wait for a
    /// stranger stays as long as it has grown.
    pub fn lead(&mut self, term: Term, me: CoordinatorId) {
        (self.term, self.leader, self.word) = (term, Some(me), None);
    }

    pub fn remember(&mut self, now: Now, view: Option<Arc<View>>) {
        self.last_view = view.map(|view| (view, now.steady_ms)).or(self.last_view.take());
    }

    pub fn keep_word(&mut self, now: Now, sent_unix_ms: u64, view: Arc<View>) {
        let until_ms = now.steady_ms + view.until_unix_ms.saturating_sub(sent_unix_ms);
        self.remember(now, Some(view.clone()));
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
        (now.steady_ms < heard_ms + PROMISE_MS).then_some(view)
    }

    /// A candidacy found nobody. Others' links may be about to come back, and the leader's pulse with them.
    pub fn try_again(&mut self, now: Now) {
        self.takeover_ms = now.steady_ms + TAKEOVER_MS;
    }

    pub fn take_over_now(&mut self) {
        self.takeover_ms = 0;
    }

    /// This process did not run for a while, so the leader's silence meanwhile means nothing.
    pub fn excuse(&mut self, paused_ms: u64) {
        self.takeover_ms += paused_ms;
    }

    pub fn is_due(&self, now: Now) -> bool {
        now.steady_ms >= self.takeover_ms
    }
}
