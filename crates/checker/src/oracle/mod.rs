//! The true value, worked out from acknowledged inputs alone.
//!
//! Nothing here calls the product's window, sums or statistics. All it takes from the product is the
//! compiled description of a rule, so a mistake in the arithmetic would have to be made twice to pass.

mod backdated;
pub mod distinct;
mod formula;
mod history;
mod keys;
mod ledger;
mod rows;
mod statistic;
mod summarizer;
mod window;

use safezone_zones::{Condition, Limit, Statistic};

pub(crate) use self::history::History;
pub use self::keys::{Key, Rows};
pub use self::ledger::{Ack, Ledger};
pub use self::rows::RowEdit;
pub use self::summarizer::{Summarizer, Summary, pane_of};
pub(crate) use self::window::covered;
pub use self::window::{Gap, Oracle, Table};

/// A reported value may differ from the exact one by this much, relatively.
const TOLERANCE: f64 = 1e-9;

/// The truth about a rule at one tick.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Truth {
    /// The value, if it is defined.
    pub value: Option<f64>,
    /// Whether it is strictly beyond the limit. Unknown if undefined, or within rounding of the limit.
    pub across: Option<bool>,
}

impl Truth {
    /// The truth at a rule's sums over its window.
    pub fn at(condition: &Condition, sums: &[i128]) -> Self {
        let value = statistic::value(&condition.statistic, sums, condition.min_records);
        Self { value, across: value.and_then(|value| is_beyond(value, condition.limit)) }
    }

    /// How many records are behind these sums, or the first of its totals for a statistic of totals.
    pub(crate) fn size(condition: &Condition, sums: &[i128]) -> i128 {
        statistic::records(&condition.statistic, sums, 0).unwrap_or(0)
    }

    /// Whether these sums have no value for lack of records.
    pub fn has_too_few_records(condition: &Condition, sums: &[i128]) -> bool {
        if statistic::records(&condition.statistic, sums, condition.min_records).is_none() {
            return true;
        }
        let Statistic::Totals { decimals, formula, divisors } = &condition.statistic else { return false };
        if sums.iter().all(|sum| *sum == 0) {
            return Self::at(condition, sums).value.is_none();
        }
        // An empty window under a total that is not empty is no lack of records, if that points beyond the limit.
        let beyond =
            if matches!(condition.limit, Limit::Above(_)) { f64::INFINITY } else { f64::NEG_INFINITY };
        let tendency =
            || formula::tendency(formula, &statistic::operands(&condition.statistic, decimals, sums));
        divisors.iter().any(|it| sums[*it] == 0) && (sums[0] == 0 || tendency() != beyond)
    }

    /// Whether these sums are out of their formula's domain in a way that keeps a group from being SAFE.
    ///
    /// That is certain of a ratio with no denominator whose numerator points beyond the limit, and unknown of other formulas that tend there.
    pub fn is_out_of_domain(condition: &Condition, sums: &[i128]) -> Option<bool> {
        let is_defined = || Self::at(condition, sums).value.is_some();
        match (&condition.statistic, condition.limit) {
            _ if Self::has_too_few_records(condition, sums) || is_defined() => Some(false),
            (Statistic::Ratio { .. }, Limit::Above(_)) => Some(sums[1] > 0),
            (Statistic::Ratio { .. }, Limit::Below(_)) => Some(sums[1] < 0),
            (
                Statistic::Expression { decimals, formula } | Statistic::Totals { decimals, formula, .. },
                limit,
            ) => {
                let tendency =
                    formula::tendency(formula, &statistic::operands(&condition.statistic, decimals, sums));
                let may_be_beyond = match limit {
                    Limit::Above(threshold) => tendency >= threshold,
                    Limit::Below(threshold) => tendency <= threshold,
                };
                (!may_be_beyond).then_some(false)
            }
            _ => Some(false),
        }
    }
}

/// Whether a value is strictly beyond a limit. Unknown within rounding of it.
pub(crate) fn is_beyond(value: f64, limit: Limit) -> Option<bool> {
    match limit {
        Limit::Above(limit) | Limit::Below(limit) if agree(value, limit) => None,
        Limit::Above(limit) => Some(value > limit),
        Limit::Below(limit) => Some(value < limit),
    }
}

/// Whether two values are the same but for rounding, the oracle's own near 0 included.
pub fn agree(exact: f64, reported: f64) -> bool {
    (exact - reported).abs() <= TOLERANCE * exact.abs() + 1e-14
}
