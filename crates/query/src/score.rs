//! Scores by which rows can be ruled out. That of a row of the fleet is at most the sum of those that it has at the sites.

use safezone_zones::{Condition, DefaultZone, Limit};
use serde::{Deserialize, Serialize};

use crate::weights::Weights;

/// No score is further from 0, so that those of any fleet can be added up.
const LARGEST: f64 = 1e300;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Score {
    Linear(Weights),
    /// How far a row is outside the zone that proves a value not to be across this limit.
    Outside(Limit),
    /// A mean's sum, less what this limit allows its records.
    Excess(Limit),
    Records,
}

/// A score that is ready to be computed.
#[derive(Clone, Debug)]
pub(crate) enum Scorer {
    Linear(Weights),
    Outside(DefaultZone),
}

impl Score {
    /// `None` if the statistic has no such zone.
    pub fn scorer(&self, condition: &Condition) -> Option<Scorer> {
        Some(match self {
            Self::Linear(weights) => Scorer::Linear(weights.clone()),
            Self::Outside(limit) => Scorer::Outside(
                Condition { limit: *limit, min_records: 0, ..condition.clone() }.default_zone()?,
            ),
            Self::Excess(limit) => {
                Scorer::Linear(Weights::fixed(&Condition { limit: *limit, ..condition.clone() })?)
            }
            Self::Records => Scorer::Linear(Weights::of_records(condition)),
        })
    }
}

impl Scorer {
    pub fn of(&self, sums: &[i128]) -> f64 {
        let score = match self {
            Self::Linear(weights) => weights.score(sums),
            Self::Outside(zone) => -zone.margin(0.0, sums),
        };
        score.clamp(-LARGEST, LARGEST)
    }
}

/// Two guesses at which rows have the best values, from only some of their records. Neither proves anything.
pub(crate) struct Promise<'a> {
    condition: &'a Condition,
    pull: Weights,
}

impl<'a> Promise<'a> {
    /// For the rows that have this `total`.
    pub fn new(condition: &'a Condition, total: &[i128]) -> Self {
        let limit = condition.limit.at(condition.estimate(total).unwrap_or(0.0));
        Self { condition, pull: Weights::at(&Condition { limit, ..condition.clone() }, total) }
    }

    /// How far a row pulls the value of all rows toward the top. Large rows come first by this.
    pub fn pull(&self, sums: &[i128]) -> f64 {
        self.pull.score(sums)
    }

    /// Its own value and then its records, unless those are too few. Small rows come first by this.
    pub fn own(&self, sums: &[i128], least_records: u64) -> Option<(f64, f64)> {
        let records = Some(self.condition.count(sums)).filter(|it| *it >= least_records.into())?;
        Some((sign(self.condition.limit) * self.condition.estimate(sums)?, records as f64))
    }
}

/// What a value is multiplied by, so that the highest comes first.
pub(crate) fn sign(limit: Limit) -> f64 {
    if matches!(limit, Limit::Above(_)) { 1.0 } else { -1.0 }
}

/// The best few of many things. Of two that are equal, the one with the lower index is better.
pub(crate) struct Best {
    count: usize,
    kept: Vec<((f64, f64), usize)>,
    /// `count` others are at least this good.
    cutoff: Option<(f64, f64)>,
}

impl Best {
    pub fn new(count: usize) -> Self {
        Self { count, kept: Vec::new(), cutoff: None }
    }

    /// Indexes must rise from one call to the next.
    #[inline]
    pub fn offer(&mut self, merit: (f64, f64), index: usize) {
        if self.cutoff.is_none_or(|cutoff| merit > cutoff) {
            self.kept.push((merit, index));
            if self.kept.len() >= self.count.saturating_mul(2) {
                self.trim();
                self.cutoff = self.kept.last().map(|(merit, _)| *merit);
            }
        }
    }

    /// Each with the first part of its merit, best first.
    pub fn into_sorted(mut self) -> Vec<(f64, usize)> {
        self.trim();
        self.kept.into_iter().map(|((first, _), index)| (first, index)).collect()
    }

    fn trim(&mut self) {
        self.kept.sort_by(|(a, _), (b, _)| b.0.total_cmp(&a.0).then(b.1.total_cmp(&a.1)));
        self.kept.truncate(self.count);
    }
}

/// The indexes of two rankings in turn, each once.
pub(crate) fn in_turn(rankings: [Best; 2]) -> Vec<usize> {
    let ranked = rankings.into_iter().flat_map(|best| best.into_sorted().into_iter().enumerate());
    let mut all = Vec::from_iter(ranked.map(|(place, (_, index))| (place, index)));
    all.sort_by_key(|(place, _)| *place);
    let mut seen = std::collections::HashSet::new();
    all.into_iter().map(|(_, index)| index).filter(|index| seen.insert(*index)).collect()
}
