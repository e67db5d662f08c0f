//! The part of the changes that are late under random loss, over many runs.

use std::collections::BTreeMap;
use std::fmt;

use super::Verdict;

/// The part that may be late. `docs/guarantees.md` gives it too.
const ALLOWED: f64 = 0.01;
/// A run counts for at most this many changes. Nearly four in five have no more.
const CHANGES_PER_RUN_MAX: f64 = 10.0;

/// How often deadlines were missed under random loss. It takes many runs to tell.
///
/// The changes of one run are not late one by one: 1,000 keys that cross together wait for the same packet. Counted
/// singly, they would outweigh every other run, whether they were late or in time. So a run with many changes counts
/// as one with a few, and with the same part of them late.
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
        let expected = ALLOWED * self.total(|_, owed| owed);
        self.total(|late, _| late) <= (expected + 2.0 * expected.sqrt()).ceil()
    }

    /// The sum over all runs of something that follows from a run's weighted misses and changes.
    fn total(&self, of_run: impl Fn(f64, f64) -> f64) -> f64 {
        let term = |(&(late, owed), &runs): (&(u64, u64), &u64)| {
            let weight = (CHANGES_PER_RUN_MAX / late.max(owed) as f64).min(1.0);
            runs as f64 * of_run(weight * late as f64, weight * owed as f64)
        };
        self.runs.iter().map(term).sum()
    }
}

impl fmt::Display for LossRate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let changes = self.total(|_, owed| owed).max(1.0);
        let rate = self.total(|late, _| late) / changes;
        // Two standard errors of a ratio, of which the runs are the samples.
        let error = 2.0 * self.total(|late, owed| (late - rate * owed).powi(2)).sqrt() / changes;
        let (runs, late, owed) = self.runs.iter().fold((0, 0, 0), |(all, late, owed), (run, count)| {
            (all + count, late + count * run.0, owed + count * run.1)
        });
        write!(
            f,
            "under loss, {:.1}% ± {:.1} of the changes were late, in {runs} runs (key by key, {late} of {owed})",
            100.0 * rate,
            100.0 * error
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
    fn one_run_with_many_late_keys_does_not_outweigh_the_others() {
        let one = rate(&[(398, 0, 5), (1, 1000, 1000)]);
        assert!(one.is_allowed());
        let text = "under loss, 0.5% ± 1.0 of the changes were late, in 399 runs (key by key, 1000 of 2990)";
        assert_eq!(one.to_string(), text);
        assert!(!rate(&[(398, 0, 5), (4, 1000, 1000)]).is_allowed());
    }

    #[test]
    fn one_run_with_many_keys_in_time_does_not_hide_the_others() {
        assert!(!rate(&[(180, 0, 5), (20, 1, 5), (1, 0, 5000)]).is_allowed());
    }
}
