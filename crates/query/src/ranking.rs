//! The order of the fleet's rows, and what a row needs in order to come before a given one.
//!
//! Each row has a **rank**, and the highest comes first. The **bar** is the rank that a row must beat to get into the answer.

use safezone_zones::{Condition, Limit, Statistic};

use crate::score::{Score, Scorer, sign};
use crate::weights::Weights;

/// Two numbers that differ by less than this part of their size may differ only by rounding.
const ROUNDING: f64 = 1e-12;

/// It is less than any quotient of two sums but 0, and more than a zone allows for rounding there.
const NEARLY_ZERO: f64 = 1e-60;

/// Which rows an inquiry looks for. The condition's limit gives the side.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Goal {
    /// So many of those with the highest values, or the lowest.
    Top(usize),
    /// So many of those that do most to take the value of all rows across the limit.
    Pushing(usize),
    /// All whose values are across the limit.
    Across,
}

impl Goal {
    /// How many rows are wanted.
    pub(crate) fn top(self) -> usize {
        if let Self::Top(top) | Self::Pushing(top) = self { top } else { usize::MAX }
    }
}

#[derive(Debug)]
pub(crate) struct Ranking {
    pub goal: Goal,
    pub condition: Condition,
    /// If a rank is linear in the sums: its weights, and the rank of a row with no records.
    linear: Option<(Weights, f64)>,
    /// That of all rows together, once it is known.
    usual_rank: Option<f64>,
}

impl Ranking {
    pub fn new(goal: Goal, condition: Condition) -> Self {
        let linear = match goal {
            Goal::Pushing(_) => Weights::fixed(&condition).map(|weights| (weights, 0.0)),
            Goal::Top(_) | Goal::Across => Weights::of_totals(&condition),
        };
        Self { goal, condition, linear, usual_rank: None }
    }

    /// Takes in the sums of all rows, which the weights of some statistics depend on.
    pub fn settle(&mut self, total: &[i128]) {
        self.usual_rank = self.rank(total);
        if let (Goal::Pushing(_), None) = (self.goal, &self.linear) {
            self.linear = Some((Weights::at(&self.condition, total), 0.0));
        }
    }

    /// How many rows are wanted.
    pub fn top(&self) -> usize {
        self.goal.top()
    }

    /// The bar while fewer rows are known than are wanted.
    pub fn lowest_bar(&self) -> f64 {
        let limit = self.condition.limit;
        if self.goal == Goal::Across { sign(limit) * limit.threshold() } else { f64::NEG_INFINITY }
    }

    /// `None` for a row that has no value, or too few records. But one that may be across for all that, such as a ratio of
    /// errors to no successes, comes first among those that are.
    pub fn rank(&self, sums: &[i128]) -> Option<f64> {
        match self.goal {
            Goal::Pushing(_) => self.linear.as_ref().map(|(weights, _)| weights.score(sums)),
            Goal::Across if self.condition.may_hide_a_crossing(sums) => Some(f64::INFINITY),
            Goal::Top(_) | Goal::Across => {
                Some(sign(self.condition.limit) * self.condition.judge(sums).value()?)
            }
        }
    }

    /// The scores that can rule rows out at this bar, the more telling one first.
    pub fn scores(&self, bar: f64) -> Vec<(Score, Scorer)> {
        let first = match &self.linear {
            Some((weights, _)) => Some(Score::Linear(weights.clone())),
            None => self.limit_at(bar).map(Score::Outside),
        };
        let ready = |score: Score| score.scorer(&self.condition).map(|scorer| (score, scorer));
        first.into_iter().chain(self.excess(bar)).chain([Score::Records]).filter_map(ready).collect()
    }

    /// Say that the bar is an error ratio of 0.5, and a row needs 1,000 records. It then has 450 errors beyond a ratio of 0.05.
    /// That rules out the many rows with one failed request at a site, which the zone cannot.
    fn excess(&self, bar: f64) -> Option<Score> {
        let Condition { statistic: Statistic::Mean { .. }, min_records: 2.., limit } = self.condition else {
            return None;
        };
        let usual = self.usual_rank.filter(|usual| self.linear.is_none() && *usual < bar)?;
        Some(Score::Excess(limit.at(sign(limit) * (usual + (bar - usual) / 10.0))))
    }

    /// A row whose score is no more than this does not beat the bar.
    pub fn need(&self, (score, scorer): &(Score, Scorer), bar: f64) -> f64 {
        match (score, scorer) {
            (Score::Records, _) => self.condition.min_records as f64 - 0.5,
            (Score::Excess(own), _) => match bar - sign(*own) * own.threshold() {
                each @ 0.0.. => each * self.condition.min_records as f64,
                _ => f64::NEG_INFINITY,
            },
            // The bar falls if a site is given up, and a zone says nothing of a stricter limit than its own.
            (Score::Outside(own), Scorer::Outside(zone)) => match self.limit_at(bar) {
                Some(now) if !now.is_across(own.threshold()) => {
                    zone.margin(1.0, &vec![0; self.condition.dims()])
                }
                _ => f64::NEG_INFINITY,
            },
            _ => bar - self.linear.as_ref().map_or(0.0, |(_, constant)| *constant),
        }
    }

    /// Whether no value of the statistic beats the bar.
    pub fn is_unbeatable(&self, bar: f64) -> bool {
        let is_highest = matches!(self.condition.limit, Limit::Above(_));
        let best = match &self.condition.statistic {
            _ if matches!(self.goal, Goal::Pushing(_)) => f64::INFINITY,
            Statistic::Correlation | Statistic::Cosine => 1.0,
            Statistic::Herfindahl { .. } if is_highest => 1.0,
            Statistic::Variance { .. } | Statistic::StdDev { .. } | Statistic::Entropy { .. }
                if !is_highest =>
            {
                0.0
            }
            _ => f64::INFINITY,
        };
        bar >= best
    }

    /// It lies a little beyond the bar, so that rounding does not leave a row in doubt which only equals the last of the top.
    fn limit_at(&self, bar: f64) -> Option<Limit> {
        let slack = NEARLY_ZERO + if self.goal == Goal::Across { 0.0 } else { ROUNDING * bar.abs() };
        let limit = self.condition.limit;
        (bar + slack).is_finite().then(|| limit.at(sign(limit) * (bar + slack)))
    }
}

/// Whether one score is higher than another by more than rounding can explain.
pub(crate) fn beats(score: f64, other: f64) -> bool {
    score > other && (other.is_infinite() || score - other > ROUNDING * other.abs())
}
