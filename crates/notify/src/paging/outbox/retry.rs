//! When a rule's pages that were set aside are tried again, and whether its other pages may go meanwhile.
//!
//! A failure may be the receiver's, and the pages should then wait in order. Or it may be that one page's, and the rest
//! should then go on. No status says for sure which it is. So each round tries the oldest page first, and only if that
//! fails does it try others.

use super::Outcome;

const FIRST_PAUSE_MS: u64 = 100;
const LONGEST_PAUSE_MS: u64 = 2000;

/// A receiver that is unavailable is offered a fresh page once the pause between rounds has grown to this.
const PROBE_PAUSE_MS: u64 = 800;

/// Pages leave one at a time, so one on which the receiver hangs holds up the rest whenever it is tried.
const HANGING_PAUSE_MS: u64 = 60_000;

/// A round ends after this many refusals, or after two failures of another kind.
const REFUSALS_MAX: usize = 20;

/// Which page to try.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Try {
    /// The first that was set aside.
    Oldest,
    /// The others that were, in rotation.
    Another,
    /// The first that has not been tried.
    Fresh,
    /// The same, to learn whether the receiver takes anything.
    Probe,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Retry {
    /// When the next round is due, if a page has failed.
    due_ms: Option<u64>,
    pause_ms: u64,
    /// How many have failed in this round.
    failures: usize,
    /// Whether the receiver seems to be down, so that fresh pages wait.
    is_down: bool,
    may_probe: bool,
    /// Whether the page that is being tried had been set aside.
    is_again: bool,
    /// How many pages the receiver had taken when the first of these failed.
    deliveries: u64,
}

impl Retry {
    pub fn next(&mut self, now_ms: u64) -> Option<Try> {
        if std::mem::take(&mut self.may_probe) {
            Some(Try::Probe)
        } else if self.due_ms.is_none_or(|due_ms| now_ms >= due_ms) {
            Some(if self.failures > 0 { Try::Another } else { Try::Oldest })
        } else {
            (!self.is_down).then_some(Try::Fresh)
        }
    }

    pub fn begin(&mut self, is_again: bool) {
        self.is_again = is_again;
    }

    /// `set_aside` is how many pages are set aside now, and `deliveries` how many of any rule have been taken.
    pub fn settle(&mut self, now_ms: u64, outcome: Outcome, set_aside: usize, deliveries: u64) {
        let is_refusal = matches!(outcome, Outcome::Refused(_));
        if outcome == Outcome::Taken {
            self.is_down = false;
        } else if self.due_ms.is_none() {
            (self.due_ms, self.pause_ms) = (Some(now_ms + FIRST_PAUSE_MS), FIRST_PAUSE_MS);
            (self.is_down, self.deliveries) = (true, deliveries);
        } else if !self.is_again {
            self.is_down = !is_refusal;
        } else if outcome == Outcome::TimedOut && deliveries > self.deliveries {
            (self.due_ms, self.deliveries) = (Some(now_ms + HANGING_PAUSE_MS), deliveries);
            (self.is_down, self.failures) = (false, usize::from(self.failures == 0));
        } else if self.failures + 1 < set_aside.min(if is_refusal { REFUSALS_MAX } else { 2 }) {
            self.failures += 1;
        } else {
            self.pause_ms = LONGEST_PAUSE_MS.min(2 * self.pause_ms);
            (self.due_ms, self.failures) = (Some(now_ms + self.pause_ms), 0);
            self.is_down &= !is_refusal;
            self.may_probe =
                self.is_down && (self.pause_ms >= PROBE_PAUSE_MS || outcome == Outcome::TimedOut);
        }
    }
}
