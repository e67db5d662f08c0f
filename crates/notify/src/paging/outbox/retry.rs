//! When a rule's pages that were set aside are tried again, and whether its other pages may go meanwhile.
//!
//! A failure may be the receiver's, and the pages should then wait in order. Or it may be that one page's, and the rest
//! should then go on. No status says for sure which it is. So the oldest page is first tried alone, many times. After
//! that another is tried only directly after the oldest has failed, until the receiver takes one and so shows that it
//! is not down.

use super::Outcome;

const FIRST_PAUSE_MS: u64 = 50;
const LONGEST_PAUSE_MS: u64 = 2000;

/// A page that fails is tried alone for this long. A receiver that fails at random takes it by then, and the pages
/// behind one that it never takes are still in time.
const PATIENCE_MS: u64 = 600;

/// A page on which the receiver hangs holds up the rest for a second when it is tried. Its pauses
/// grow from the first of these to the second, since the receiver may only have been slow twice.
const HANGING_PAUSES_MS: [u64; 2] = [10_000, 60_000];

/// A round ends after two failures, or after this many refusals by a receiver that takes other pages.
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
    /// The first that was set aside, in place of one that may not overtake it yet.
    Check,
}

/// Whether a page that is being tried had been set aside, and whether that try is a [`Try::Check`].
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Attempt {
    pub is_again: bool,
    pub is_check: bool,
    /// How many pages of any rule the receiver had taken when it left.
    pub deliveries: u64,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Retry {
    /// When the next round is due, if a page has failed.
    due_ms: Option<u64>,
    pause_ms: u64,
    /// Until when the oldest page is tried alone.
    patient_until_ms: Option<u64>,
    /// Whether the receiver has taken another page since the oldest first failed.
    pub takes_others: bool,
    /// How many have failed in this round.
    failures: usize,
    /// Whether the receiver seems to be down, so that fresh pages wait.
    pub is_down: bool,
    may_probe: bool,
    /// Whether the last failure was a timeout.
    hangs: bool,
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

    /// Whether the oldest page has been tried alone for as long as it may be, in vain.
    pub fn keeps_failing(&self) -> bool {
        self.due_ms.is_some() && self.patient_until_ms.is_none()
    }

    /// Gives the try to make in place of `which`, if that would pass the oldest page. `follows_oldest` says whether
    /// that page has failed just now.
    pub fn before_overtaking(&mut self, which: Try, follows_oldest: bool) -> Try {
        if self.takes_others || follows_oldest {
            return which;
        }
        self.may_probe = which == Try::Probe;
        Try::Check
    }

    /// The receiver has taken a page that passed the oldest. It may just have come back, so that one is tried at once.
    pub fn overtaken(&mut self, now_ms: u64) {
        if !std::mem::replace(&mut self.takes_others, true) && !self.hangs {
            (self.due_ms, self.failures) = (Some(now_ms), 0);
        }
        self.is_down = false;
    }

    /// Whether a page has failed, and the receiver has taken none of this rule's since.
    pub fn awaits_receiver(&self) -> bool {
        self.due_ms.is_some() && (self.is_down || !self.takes_others)
    }

    /// The receiver was down for another rule too, and has come back.
    pub fn end_pause(&mut self, now_ms: u64) {
        if self.awaits_receiver() {
            (self.due_ms, self.failures) = (Some(now_ms), 0);
        }
    }

    /// `set_aside` is how many pages are set aside now, and `deliveries` how many of any rule have been taken.
    pub fn failed(
        &mut self,
        now_ms: u64,
        attempt: Attempt,
        outcome: Outcome,
        set_aside: usize,
        deliveries: u64,
    ) {
        let is_refusal = matches!(outcome, Outcome::Refused(_));
        let round = if is_refusal && self.takes_others { REFUSALS_MAX } else { 2 };
        self.hangs = outcome == Outcome::TimedOut;
        if self.due_ms.is_none() {
            (self.due_ms, self.pause_ms) = (Some(now_ms + FIRST_PAUSE_MS), FIRST_PAUSE_MS);
            (self.is_down, self.deliveries) = (true, deliveries);
            self.patient_until_ms = Some(now_ms + PATIENCE_MS);
        } else if !attempt.is_again {
            // A request that left beside the first failure does not end the oldest page's time alone.
            self.is_down = !is_refusal || (self.is_down && self.patient_until_ms.is_some());
        } else if self.hangs && deliveries > self.deliveries {
            (self.is_down, self.patient_until_ms, self.takes_others) = (false, None, true);
            // A try that left before the receiver took another page may have left while that hung on all of them.
            if attempt.deliveries > self.deliveries {
                self.pause_ms = (2 * self.pause_ms).clamp(HANGING_PAUSES_MS[0], HANGING_PAUSES_MS[1]);
                (self.due_ms, self.deliveries) = (Some(now_ms + self.pause_ms), deliveries);
                self.failures = usize::from(self.failures == 0);
            } else {
                (self.due_ms, self.failures) = (Some(now_ms), 0);
            }
        } else if attempt.is_check {
            // The try that this one stood in for comes next.
        } else if self.patient_until_ms.is_some() {
            self.due_ms = Some(now_ms + FIRST_PAUSE_MS);
            self.is_down = self.patient_until_ms.take_if(|until_ms| now_ms >= *until_ms).is_none();
        } else if self.failures + 1 < set_aside.min(round) {
            self.failures += 1;
        } else {
            self.pause_ms = (2 * self.pause_ms).clamp(FIRST_PAUSE_MS, LONGEST_PAUSE_MS);
            (self.due_ms, self.failures) = (Some(now_ms + self.pause_ms), 0);
            self.is_down &= !is_refusal;
            self.may_probe = self.is_down;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An older page can be put back, or become the oldest, while a later one's request is open.
    #[test]
    fn a_page_that_was_overtaken_before_it_had_failed_is_not_tried_without_a_pause() {
        let mut retry = Retry::default();
        retry.overtaken(0);
        assert_eq!(retry.next(0), Some(Try::Oldest));
        retry.failed(0, Attempt { is_again: true, ..Attempt::default() }, Outcome::Refused(400), 1, 1);
        assert_eq!(retry.next(1), Some(Try::Fresh));
    }
}
