//! Statistics and their safe functions. Pure mathematics: no I/O, clock or randomness.

mod expr;
mod statistic;

use serde::{Deserialize, Serialize};

pub use crate::expr::{Binary, Expr, Unary};
pub use crate::statistic::Statistic;

/// Where a rule fires. A value is across when strictly beyond the limit.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Limit {
    /// Fires above this value.
    Above(f64),
    /// Fires below this value.
    Below(f64),
}

/// Why a statistic has no value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Undefined {
    /// The window holds no records, or fewer than the rule's `min_records`.
    TooFewRecords,
    /// A field that must vary is constant.
    NoVariance,
    /// A denominator is zero, or a root or logarithm is outside its domain.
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

/// A statistic held against a limit.
#[derive(Clone, Debug, PartialEq)]
pub struct Condition {
    /// What is computed from the sums.
    pub statistic: Statistic,
    /// Where it fires.
    pub limit: Limit,
    /// With fewer records the value is undefined. At least 1.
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
        todo!()
    }

    /// The finding at `sums`. Its value is within 1e-9 of the exact one, relatively.
    pub fn judge(&self, _sums: &[i128]) -> Finding {
        todo!()
    }

    /// A zone that keeps the finding at `reference`: safe, across, or too few records.
    ///
    /// `None` if no zone can be proved there. Every machine derives the same zone from the same reference.
    pub fn zone(&self, _reference: &[i128]) -> Option<Zone> {
        todo!()
    }
}

/// A safe function, built around a reference.
#[derive(Clone, Debug)]
pub struct Zone {}

impl Zone {
    /// A lower bound on `φ(share · reference + drift)`, rounding included. Never NaN; −∞ outside φ's domain.
    ///
    /// φ is concave and homogeneous in `(share, drift)`. So if positive shares add up to 1 and their
    /// margins add up to more than 0, then `reference + Σ drift` has the reference's kind of finding,
    /// and that includes being defined.
    ///
    /// Margins are in the value's units: `margin(1, 0)` is about the distance from the value to the limit.
    pub fn margin(&self, _share: f64, _drift: &[i128]) -> f64 {
        todo!()
    }
}
