//! The part of the changes that are late under random loss, over many runs.

use std::collections::BTreeMap;
use std::fmt;

use super::Verdict;

/// The part that may be late. `docs/guarantees.md` gives it too.
const ALLOWED: f64 = 0.01;
/// In the second count, a run stands for at most this many changes. Nearly four in five have no more.
const CHANGES_PER_RUN_MAX: f64 = 10.0;

/// How often deadlines were missed under random loss. It takes many runs to tell.
///
/// Each key has every promise, so each key's change counts as one, even if 1,000 wait for the same packet. But 1,000 that
/// are in time must not hide the other runs, so the limit also holds if such a run counts as one with a few.
#[derive(Clone, Debug, Default)]
pub struct LossRate {
    /// How many runs had so many misses, and so many changes that fell due.
    runs: BTreeMap<(u64, u64), u64>,
}

impl LossRate {
    /// Adds the verdict on one whole run.
    pub fn add(&mut self, run: &Verdict) {
        let counts = (run.late_under_loss.len() as u64, run.counts.owed_under_loss);
        if counts != (0, 0) {
            *self.runs.entry(counts).or_default() += 1;
        }
    }

    /// Whether no run had anything to count.
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// Whether no more were late than the guarantees allow. Two standard deviations are left to chance.
    pub fn is_allowed(&self) -> bool {
        [f64::INFINITY, CHANGES_PER_RUN_MAX].into_iter().all(|most| {
            let (late, owed) = self.counts(most);
            let expected = ALLOWED * owed;
            late <= (expected + 2.0 * expected.sqrt()).ceil()
        })
    }

    /// The misses and the changes, if a run counts for at most so many changes, with the same part of them late.
    fn counts(&self, most: f64) -> (f64, f64) {
        let weight = |late: f64, owed: f64| (most / late.max(owed)).min(1.0);
        (
            self.total(|late, owed| weight(late, owed) * late),
            self.total(|late, owed| weight(late, owed) * owed),
        )
    }

    /// The sum over all runs of something that follows from a run's misses and changes.
    fn total(&self, of_run: impl Fn(f64, f64) -> f64) -> f64 {
        self.runs.iter().map(|(&(late, owed), &runs)| runs as f64 * of_run(late as f64, owed as f64)).sum()
    }
}

impl fmt::Display for LossRate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ((late, owed), capped) = (self.counts(f64::INFINITY), self.counts(CHANGES_PER_RUN_MAX));
        let (changes, runs) = (owed.max(1.0), self.runs.values().sum::<u64>());
        let rate = late / changes;
        // Two standard errors of a ratio, of which the runs are the samples.
        let error = 2.0 * self.total(|late, owed| (late - rate * owed).powi(2)).sqrt() / changes;
        write!(
            f,
            "under loss, {:.1}% ± {:.1} of the changes were late, in {runs} runs ({late} of {owed}), \
             or {:.1}% if a run counts for at most {CHANGES_PER_RUN_MAX}",
            100.0 * rate,
            100.0 * error,
            100.0 * capped.0 / capped.1.max(1.0)
        )
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Broken, Counts, Promise, Severity};
    use super::*;

    /// Given so many runs each of so many misses and changes.
    fn rate(runs: &[(usize, usize, u64)]) -> LossRate {
        let (mut rate, miss) =
            (LossRate::default(), Broken::new(Promise::AlertInTime, Severity::Late, 0..1, "".into()));
        for &(count, late, owed_under_loss) in runs {
            let counts = Counts { owed_under_loss, ..Counts::default() };
            let run = Verdict { late_under_loss: vec![miss.clone(); late], counts, ..Verdict::default() };
            (0..count).for_each(|_| rate.add(&run));
        }
        rate
    }

    #[test]
    fn keys_that_are_late_together_count_one_by_one() {
        let one = rate(&[(398, 0, 5), (1, 1000, 1000)]);
        assert!(!one.is_allowed());
        let text = "under loss, 33.4% ± 44.6 of the changes were late, in 399 runs (1000 of 2990), \
                    or 0.5% if a run counts for at most 10";
        assert_eq!(one.to_string(), text);
    }

    #[test]
    fn one_run_with_many_keys_in_time_does_not_hide_the_others() {
        assert!(!rate(&[(180, 0, 5), (20, 1, 5), (1, 0, 5000)]).is_allowed());
    }

    #[test]
    fn one_change_in_a_hundred_may_be_late() {
        assert!(rate(&[(190, 0, 5), (10, 1, 5)]).is_allowed());
        assert!(!rate(&[(180, 0, 5), (20, 1, 5)]).is_allowed());
    }
}
