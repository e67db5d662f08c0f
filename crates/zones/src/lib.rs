//! Statistics and their safe functions. Pure mathematics: no I/O, clock or randomness.
//!
//! [`Condition::judge`] says what a vector of sums shows. [`Condition::zone`] builds a [`Zone`] around it,
//! with which sites can prove, each from its own drift, that it still shows the same. `docs/internals/convexity.md`
//! has the argument.

mod builder;
mod convex;
mod default_zone;
mod derive;
mod expr;
mod interval;
mod judge;
mod key_zones;
mod smooth;
mod statistic;
#[cfg(test)]
mod tests;
mod zone;

use serde::{Deserialize, Serialize};

pub use crate::default_zone::DefaultZone;
pub use crate::expr::{Binary, Expr, Unary};
pub use crate::key_zones::KeyZones;
pub use crate::statistic::Statistic;
pub use crate::zone::{LANES, Lanes, Zone};

/// Where a rule fires. A value is across when strictly beyond the limit.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Limit {
    /// Fires above this value.
    Above(f64),
    /// Fires below this value.
    Below(f64),
}

impl Limit {
    /// No value is this far from 0. A limit there stands for having none.
    pub const NEVER: f64 = 1e30;

    /// Whether it stands for having none. Not even an infinite value is then across.
    pub fn is_never(self) -> bool {
        self.threshold().abs() == Self::NEVER
    }

    /// The number, whichever side fires.
    pub fn threshold(self) -> f64 {
        let (Self::Above(threshold) | Self::Below(threshold)) = self;
        threshold
    }

    /// A limit of the same side at another number.
    #[must_use]
    pub fn at(self, threshold: f64) -> Self {
        match self {
            Self::Above(_) => Self::Above(threshold),
            Self::Below(_) => Self::Below(threshold),
        }
    }

    /// Whether `value` is strictly beyond the limit.
    pub fn is_across(self, value: f64) -> bool {
        match self {
            Self::Above(threshold) => value > threshold,
            Self::Below(threshold) => value < threshold,
        }
    }
}

/// Why a statistic has no value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Undefined {
    /// The window holds no records, or fewer than the rule's `min_records`.
    TooFewRecords,
    /// A field that must vary is constant.
    NoVariance,
    /// A denominator is zero, or a root or logarithm is outside its domain. A formula that is beyond the
    /// limits of the arithmetic, which `docs/reference/rules.md` gives, ends here too.
    OutOfDomain,
}

/// What a vector of sums says about a condition.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Finding {
    /// The value, which is not across the limit.
    Safe(f64),
    /// The value, which is strictly beyond the limit.
    Across(f64),
    /// There is no value.
    Undefined(Undefined),
}

impl Finding {
    /// The value, if there is one.
    pub fn value(self) -> Option<f64> {
        match self {
            Self::Safe(value) | Self::Across(value) => Some(value),
            Self::Undefined(_) => None,
        }
    }

    /// Its side, unless it is of a kind that no zone can keep.
    pub fn side(self) -> Option<Side> {
        match self {
            Self::Safe(_) => Some(Side::Safe),
            Self::Across(_) => Some(Side::Across),
            Self::Undefined(Undefined::TooFewRecords) => Some(Side::TooFewRecords),
            Self::Undefined(_) => None,
        }
    }
}

/// A kind of finding that a zone can keep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Side {
    /// There is a value, and it is not across the limit.
    Safe,
    /// There is a value, and it is across the limit.
    Across,
    /// There are too few records.
    TooFewRecords,
}

/// A statistic held against a limit.
#[derive(Clone, Debug, PartialEq)]
pub struct Condition {
    /// What is computed from the sums.
    pub statistic: Statistic,
    /// Where it fires.
    pub limit: Limit,
    /// With fewer records the value is undefined. Only totals and distinct counts have a value with none.
    pub min_records: u64,
}

impl Condition {
    /// How many sums the statistic needs.
    pub fn dims(&self) -> usize {
        self.statistic.dims()
    }

    /// How many records are behind `sums`.
    pub fn count(&self, sums: &[i128]) -> i128 {
        sums.iter().take(self.statistic.counted_dims()).fold(0, |count, sum| count.saturating_add(*sum))
    }

    /// In a few words for an operator, the kind of zone that keeps the value on the safe side.
    pub fn zone_kind(&self) -> &'static str {
        derive::kind(&self.statistic, self.limit)
    }

    /// The finding at `sums`. Its value is within 1e-9 of the exact one, relatively.
    pub fn judge(&self, sums: &[i128]) -> Finding {
        if sums.len() != self.dims() {
            return Finding::Undefined(Undefined::OutOfDomain);
        }
        if self.count(sums) < self.least_records().into() {
            return Finding::Undefined(Undefined::TooFewRecords);
        }
        if self.empty_divisor(sums).is_some() {
            // `count()[1h] / count()[5m]` grows as traffic falls, and is not back when the last of it has gone.
            let tendency = (self.count(sums) > 0).then(|| judge::tendency(&self.statistic, sums));
            let is_beyond = tendency.is_some_and(|it| it.is_infinite() && self.limit.is_across(it));
            return Finding::Undefined(if is_beyond {
                Undefined::OutOfDomain
            } else {
                Undefined::TooFewRecords
            });
        }
        match judge::value(&self.statistic, sums, self.limit.threshold()) {
            Ok(value) if self.limit.is_across(value) => Finding::Across(value),
            Ok(value) => Finding::Safe(value),
            // A group goes on firing while it is out of its domain. One whose traffic has ended would do so for ever.
            Err(_) if sums.iter().all(|sum| *sum == 0) => Finding::Undefined(Undefined::TooFewRecords),
            Err(reason) => Finding::Undefined(reason),
        }
    }

    /// Whether `sums` are out of the formula's domain in a way that may hide a crossing, as with errors and no successes.
    ///
    /// They do not if the value tends away from the limit, or nowhere. A customer that has had no errors has 0/0 for its
    /// errors over their baseline. See `a_healthy_key_is_safe_although_its_formula_has_no_value`.
    pub fn may_hide_a_crossing(&self, sums: &[i128]) -> bool {
        !self.limit.is_never()
            && self.judge(sums) == Finding::Undefined(Undefined::OutOfDomain)
            && self.limit.is_across(judge::tendency(&self.statistic, sums))
            && self.default_zone().is_none_or(|zone| zone.margin(1.0, sums) < 0.0)
    }

    /// About the value at `sums`, for ranking and forecasts. No status may rest on it.
    ///
    /// Proving that logarithms cancel exactly takes [`Self::judge`] milliseconds. This never tries to, so it
    /// can be called for every site.
    pub fn estimate(&self, sums: &[i128]) -> Option<f64> {
        let rough = judge::enclose_logarithms(&self.statistic, sums);
        let rough = rough.filter(|_| self.count(sums) >= self.least_records().into());
        rough.map(|value| value.mid()).or_else(|| self.judge(sums).value())
    }

    /// A zone that keeps the finding at `reference`: safe, across, or too few records.
    ///
    /// `None` if no zone can be proved there. Every machine derives the same zone from the same reference.
    pub fn zone(&self, reference: &[i128]) -> Option<Zone> {
        derive::zone(self, reference)
    }

    /// A zone that proves "not across" from the sites' own sums, with no reference.
    ///
    /// `None` if the safe side is not convex, or if a window with no records can be across.
    pub fn default_zone(&self) -> Option<DefaultZone> {
        derive::default::zone(self)
    }

    /// The margins with which sites prove each key of a keyed rule. `None` if the safe side is not convex.
    pub fn key_zones(&self) -> Option<KeyZones> {
        KeyZones::of(self)
    }

    /// A zone that keeps the finding on `side`, whichever side `reference` is on.
    ///
    /// For the other side its margin at the reference is negative, and turns positive only once the value has crossed.
    pub fn zone_for(&self, reference: &[i128], side: Side) -> Option<Zone> {
        derive::zone_for(self, reference, side, smooth::curvature)
    }

    /// For a distinct count that fires `above`, the same limit on the total of the sites' own counts.
    fn upper_bound(&self) -> Option<Self> {
        matches!((&self.statistic, self.limit), (Statistic::Distinct, Limit::Above(_)))
            .then(|| Self { statistic: self.statistic.additive(), ..*self })
    }

    fn least_records(&self) -> u64 {
        self.min_records.max(self.statistic.is_per_record().into())
    }

    /// The index of a count that the value divides by, and that is 0.
    fn empty_divisor(&self, sums: &[i128]) -> Option<usize> {
        let Statistic::Totals { divisors, .. } = &self.statistic else { return None };
        divisors.iter().copied().find(|index| sums.get(*index) == Some(&0))
    }
}
