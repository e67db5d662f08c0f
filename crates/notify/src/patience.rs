//! How long a webhook may keep one page unanswered while another is waiting.
//!
//! Pages leave one at a time, so the request for a page on which the receiver hangs must be given up before the next can
//! leave. But a receiver that is slow with every page must be waited for, or it would never take any.

use std::collections::HashMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::paging::Outcome;

/// What the 3 s leave of a page's time, when it is decided at the end of a beat.
const LEAST: Duration = Duration::from_secs(1);

/// For how long a slow answer is remembered.
const MEMORY: Duration = Duration::from_secs(60);

/// After this many requests in a row were cut short, the receiver itself may be slow, and is waited for.
const CUTS_IN_A_ROW_MAX: u32 = 2;

/// A page that was cut short this often is waited for, in case it is only slow and others never stop coming.
const CUTS_OF_A_PAGE_MAX: u32 = 8;

#[derive(Default)]
pub(crate) struct Patience {
    /// The slowest recent answer, and when it came.
    slowest: Option<(Duration, Instant)>,
    cuts_in_a_row: u32,
    /// By the page's number.
    cuts: HashMap<u64, u32>,
}

impl Patience {
    /// After how long the request for this page gives way to another. None if it does not.
    pub fn with(&self, page: u64) -> Option<Duration> {
        let may_cut = self.cuts_in_a_row < CUTS_IN_A_ROW_MAX
            && self.cuts.get(&page).is_none_or(|cuts| *cuts < CUTS_OF_A_PAGE_MAX);
        may_cut.then(|| LEAST.max(2 * self.slowest()))
    }

    /// Takes in what became of a request. It `was_cut` if it gave way.
    pub fn note(&mut self, page: u64, outcome: Outcome, took: Duration, was_cut: bool) {
        if was_cut {
            self.cuts_in_a_row += 1;
            *self.cuts.entry(page).or_default() += 1;
            return;
        }
        self.cuts_in_a_row = 0;
        self.cuts.remove(&page);
        if outcome != Outcome::TimedOut && took >= self.slowest() {
            self.slowest = Some((took, Instant::now()));
        }
    }

    fn slowest(&self) -> Duration {
        self.slowest.filter(|(_, at)| at.elapsed() < MEMORY).map_or(Duration::ZERO, |(took, _)| took)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the receiver gets to take a page that it needs so long for, while others are always waiting.
    fn is_taken(patience: &mut Patience, page: u64, needs: Duration) -> bool {
        let cut = patience.with(page).filter(|after| *after < needs);
        let outcome = if cut.is_some() { Outcome::TimedOut } else { Outcome::Taken };
        patience.note(page, outcome, cut.unwrap_or(needs), cut.is_some());
        cut.is_none()
    }

    #[test]
    fn a_receiver_that_is_slow_with_every_page_is_soon_waited_for() {
        let mut patience = Patience::default();
        assert_eq!(
            [1, 2, 1, 2, 3].map(|page| is_taken(&mut patience, page, 4 * LEAST)),
            [false, false, true, true, true]
        );
    }

    #[test]
    fn one_slow_page_is_taken_although_others_never_stop_coming() {
        let mut patience = Patience::default();
        assert!(
            (1..10).any(|other| is_taken(&mut patience, other, Duration::ZERO)
                && is_taken(&mut patience, 0, 4 * LEAST))
        );
    }
}
