//! How far one site's sums differ from the others' by more than chance would explain. No status depends on it.

use safezone_zones::{Condition, Limit, Statistic};

use crate::Rule;
use crate::sums::{Arithmetic, Node, Tally};

/// Some records, and how many of them pass a test.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    /// Those that pass.
    pub passes: f64,
    /// All of them.
    pub records: f64,
}

impl Sample {
    /// The share that pass.
    pub fn share(self) -> f64 {
        self.passes / self.records
    }

    /// The log of how much likelier two samples are if each has its own share than if they have the same, as in the G-test.
    pub fn surprise_beside(self, other: Self) -> f64 {
        let share = (self.passes + other.passes) / (self.records + other.records);
        let term = |seen: f64, expected: f64| if seen > 0.5 { seen * (seen / expected).ln() } else { 0.0 };
        let of = |Self { passes, records }| {
            term(passes, records * share) + term(records - passes, records * (1.0 - share))
        };
        of(self) + of(other)
    }
}

impl Rule {
    /// If it counts a test: whether the records that pass it take the value toward the limit, and not the others.
    /// None if its formula does not move one way as more of these `records` pass.
    pub fn passes_are_failures(&self, records: i128) -> Option<bool> {
        let condition = &self.condition;
        let is_above = matches!(condition.limit, Limit::Above(_));
        if matches!(condition.statistic, Statistic::Mean { .. }) {
            return Some(is_above);
        }
        let records = records.max(condition.min_records.into()).max(3);
        let passes = [0, records / 3, records - records / 3, records];
        let values =
            Vec::from_iter(passes.into_iter().filter_map(|passes| condition.estimate(&[records, passes])));
        let (rises, falls) = (values.is_sorted(), values.iter().rev().is_sorted());
        (rises != falls).then_some(rises == is_above)
    }

    /// The records in some sums, of which those pass that take the value toward its limit. None unless it counts a test or
    /// is a quantile.
    pub fn failures_in(&self, sums: &[i128]) -> Option<Sample> {
        let records = self.present_records(sums)?;
        let failures = match (&self.condition.statistic, self.condition.limit) {
            (Statistic::Quantile { bounds, .. }, Limit::Above(limit)) => {
                sums[bounds.partition_point(|bound| *bound <= limit)..].iter().sum()
            }
            (Statistic::Quantile { bounds, .. }, Limit::Below(limit)) => {
                sums[..=bounds.partition_point(|bound| *bound < limit)].iter().sum()
            }
            _ if self.counted_test().and_then(|_| self.passes_are_failures(records))? => sums[1],
            _ => records - sums[1],
        };
        Some(Sample { passes: failures as f64, records: records as f64 })
    }

    /// The value that the whole fleet would have if it were like the sites with the `own` sums, and like the rest of `all`.
    ///
    /// Each sum is first moved toward the fleet's average by as much as chance explains, which is up to this `surprise`.
    /// With none, the values are only made independent of size.
    pub fn values_if_alike(&self, own: &[i128], all: &[i128], surprise: f64) -> Option<(f64, f64)> {
        let (size, whole) = (self.condition.count(own).max(1) as f64, self.condition.count(all) as f64);
        // A number's other sums are moved with the one whose chance is known. The rest would otherwise get a part of a failure
        // and none of its scatter, and have the worse z-score.
        let totals = self.recipe.tallies.iter().enumerate().filter(|(_, it)| matches!(it, Tally::Total(..)));
        let known = totals.map(|(nth, _)| self.surprise_in(nth, own, all)).filter(|it| it.is_finite());
        let otherwise = known.reduce(f64::max).unwrap_or(f64::INFINITY);
        let surprise_in =
            |nth| Some(self.surprise_in(nth, own, all)).filter(|it| it.is_finite()).unwrap_or(otherwise);
        let condition = Condition { min_records: 0, ..self.condition.clone() };
        #[expect(clippy::cast_possible_truncation, reason = "the value is only compared roughly")]
        let value = |part: &[i128], size: f64| {
            // Each sum as a share of the records that it is over: those of its own window, or else those that give a site its size.
            let evened = |nth: usize, records: f64, all_records: f64| {
                let kept = 1.0 - (surprise / surprise_in(nth)).sqrt().min(1.0);
                let (found, usual) =
                    (part[nth] as f64 / records.max(1.0), all[nth] as f64 / all_records.max(1.0));
                usual + kept * (found - usual)
            };
            let share = |nth| match self.count_beside(nth) {
                Some(count) => {
                    evened(nth, part[count] as f64, all[count] as f64) * evened(count, size, whole)
                }
                None => evened(nth, size, whole),
            };
            condition
                .estimate(&Vec::from_iter((0..all.len()).map(|nth| (share(nth) * whole).round() as i128)))
        };
        let rest = Vec::from_iter(all.iter().zip(own).map(|(all, own)| all - own));
        value(own, size).zip(value(&rest, whole - size)).filter(|_| size < whole)
    }

    /// The sum that counts all the records of another's window, unless that is the same sum.
    fn count_beside(&self, nth: usize) -> Option<usize> {
        let tallies = &self.recipe.tallies;
        let counts_all =
            |other: &usize| tallies[*other] == tallies[0] && self.windows[*other] == self.windows[nth];
        let has_counts = matches!(tallies[0], Tally::Count(_));
        (0..tallies.len()).find(counts_all).filter(|count| has_counts && *count != nth)
    }

    /// How unlikely it is that one of the `own` sums differs from the rest by chance. It is infinite where the sums do not tell.
    fn surprise_in(&self, nth: usize, own: &[i128], all: &[i128]) -> f64 {
        let (tallies, rest) =
            (&self.recipe.tallies, Vec::from_iter(all.iter().zip(own).map(|(all, own)| all - own)));
        let (tally, count) = (tallies[nth.min(tallies.len() - 1)], self.count_beside(nth));
        let sample = |sums: &[i128]| {
            let records = count.map_or_else(|| self.condition.count(sums), |count| sums[count]);
            // The count of one window is no part of another's, so the two are taken together.
            let apart = if tally == tallies[0] && matches!(tally, Tally::Count(_)) { sums[nth] } else { 0 };
            Sample { passes: sums[nth] as f64, records: (records + apart) as f64 }
        };
        let (own, rest) = (sample(own), sample(&rest));
        let surprise = match tally {
            Tally::Count(_) | Tally::Histogram(..) => Some(own.surprise_beside(rest)),
            Tally::Total(..) | Tally::Lines(..) => self.baseline_of(nth, all).map(|(mean, variance)| {
                // Once the rest have left the baseline too, its variance no longer holds. A site may then differ from them by as much again.
                let excess = ((own.share() - rest.share()).abs() - (rest.share() - mean).abs()).max(0.0);
                excess.powi(2) / (2.0 * variance * (1.0 / own.records + 1.0 / rest.records))
            }),
        };
        surprise.map_or(f64::INFINITY, |it| it.max(f64::MIN_POSITIVE))
    }

    /// The mean and the variance of the number that a sum adds up, if the rule has those over another window, as a z-score does.
    fn baseline_of(&self, nth: usize, sums: &[i128]) -> Option<(f64, f64)> {
        let (tallies, nodes) = (&self.recipe.tallies, &self.recipe.graph.nodes);
        let Tally::Total(_, term) = tallies[nth] else { return None };
        let square = Node::Arithmetic(Arithmetic::Multiply, term.id(), term.id());
        let squares =
            tallies.iter().position(|it| matches!(it, Tally::Total(_, it) if nodes[it.id()] == square))?;
        let is_beside =
            |other: &usize| tallies[*other] == tallies[nth] && self.windows[*other] == self.windows[squares];
        let total = (0..tallies.len()).find(is_beside).filter(|total| *total != nth)?;
        let records = sums[self.count_beside(squares)?] as f64;
        let mean = sums[total] as f64 / records;
        Some((mean, sums[squares] as f64 / records - mean * mean))
    }
}
