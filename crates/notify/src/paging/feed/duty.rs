//! Whether one replica of Alertmanager can be trusted to have notified on-call of what it has taken.

use std::ops::Range;

/// A replica that answers again may have restarted. Its status shows that within this long.
const RESTART_SHOWS_MS: u64 = 2000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Contact {
    #[default]
    Untried,
    Answering,
    Failing,
}

/// The pages whose notifications may have failed.
#[derive(Clone, Debug)]
pub(crate) struct Doubt {
    /// They are those that have been shown for long enough only after this time…
    pub after_ms: u64,
    /// …unless they arrived at one of these.
    pub cleared: Vec<Range<u64>>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Duty {
    /// It notifies nobody just now, because it has only just started, or stands by for a peer.
    pub is_silent: bool,
    /// It may have lost resolutions that have yet to be sent again.
    pub is_mending: bool,
    /// The time up to which it has delivered its notifications or left them to a peer, if that is being watched.
    pub proved_through_ms: Option<u64>,
    pub doubt: Option<Doubt>,
    contact: Contact,
    /// Until then nothing shows that it has notified.
    doubted_until_ms: u64,
    /// Until then it may be waiting for a peer, with a copy of its alerts that lacks the newest.
    busy_until_ms: u64,
    /// When it last answered.
    answered_ms: u64,
}

impl Duty {
    pub(super) fn note_answer(&mut self, now_ms: u64) {
        // A replica that fails at random must not be doubted for ever, so no failure prolongs a doubt.
        if self.contact == Contact::Failing && self.answered_ms >= self.doubted_until_ms {
            self.doubt_until(now_ms + RESTART_SHOWS_MS);
        }
        (self.contact, self.answered_ms) = (Contact::Answering, now_ms);
    }

    pub(super) fn note_failure(&mut self) {
        self.contact = Contact::Failing;
    }

    pub fn doubt_until(&mut self, until_ms: u64) {
        self.doubted_until_ms = self.doubted_until_ms.max(until_ms);
    }

    pub fn note_busy_until(&mut self, until_ms: u64) {
        self.busy_until_ms = self.busy_until_ms.max(until_ms);
    }

    pub fn is_busy(&self, now_ms: u64) -> bool {
        now_ms < self.busy_until_ms
    }

    pub fn is_failing(&self) -> bool {
        self.contact == Contact::Failing
    }

    /// From when an alert that it takes now can be in a notification.
    pub(super) fn shows_from(&self, now_ms: u64) -> Option<u64> {
        (!self.is_silent).then_some(now_ms.max(self.busy_until_ms))
    }

    pub(super) fn is_notifying(&self) -> bool {
        !self.is_silent && !self.is_failing()
    }

    pub(super) fn is_trusted(&self, now_ms: u64) -> bool {
        self.is_notifying() && now_ms >= self.doubted_until_ms
    }

    /// Whether it has answered lately, and has lost nothing that it has taken.
    pub(super) fn is_intact(&self) -> bool {
        self.contact == Contact::Answering && self.answered_ms >= self.doubted_until_ms && !self.is_mending
    }
}
