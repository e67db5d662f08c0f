//! A standby's hold on the leader's read lease.

use std::sync::Arc;

use crate::timing::PROMISE_MS;
use crate::{Now, Term, View};

/// The last view that another coordinator gave as the leader.
#[derive(Clone, Debug)]
pub(crate) struct HeldLease {
    view: Arc<View>,
    /// When it came, on the steady clock.
    received_ms: u64,
    sent_unix_ms: u64,
}

impl HeldLease {
    /// A lease that came in a heartbeat which the leader sent at `sent_unix_ms`.
    pub fn new(now: Now, sent_unix_ms: u64, view: Arc<View>) -> Self {
        Self { view, received_ms: now.steady_ms, sent_unix_ms }
    }

    /// The view, if it is of `term`, as far as it holds by both clocks: the wall clock may be behind the leader's, and the
    /// heartbeat may have been slow.
    pub fn view(&self, now: Now, term: Term) -> Option<Arc<View>> {
        self.view.at(self.leaders_unix_ms(now)).filter(|view| view.term == term)
    }

    /// The view, if it is recent enough to tell a new leader which sites not to wait for.
    ///
    /// Heartbeats that queued up during a pause have only just come, so the wall clock must agree.
    /// See `a_standby_that_wakes_and_takes_over_trusts_no_old_list_of_missing_sites`.
    pub fn recent(&self, now: Now) -> Option<&View> {
        (self.leaders_unix_ms(now) < self.sent_unix_ms + PROMISE_MS / 2).then_some(&self.view)
    }

    /// The fleet's time by its leader's clock, or by this coordinator's if that is later.
    pub fn leaders_unix_ms(&self, now: Now) -> u64 {
        now.unix_ms.max(self.sent_unix_ms + (now.steady_ms - self.received_ms))
    }
}
