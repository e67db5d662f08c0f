//! A single total moves in whole steps, so it has room even when it is exactly at the limit.
//!
//! Without this, the everyday rule "fire on any such record" would have no zone while there are none.

use super::Goal;
use crate::interval::Interval;
use crate::{Condition, Expr, Finding, Limit, Statistic};

/// Beyond this, neighbouring totals may round to the same value.
const MAX_TOTAL: f64 = (1u64 << 50) as f64;

/// The same goal with its limit halfway between the last total on one side and the first on the other.
/// `None` unless the value is a rising, linear function of one total.
pub(super) fn goal(condition: &Condition, reference: &[i128], value: f64, above: bool) -> Option<Goal> {
    let Statistic::Totals { decimals, formula, .. } = &condition.statistic else { return None };
    let (total, factor, offset): (&Expr, _, _) =
        formula.as_rescaled().unwrap_or((formula, Interval::ONE, Interval::ZERO));
    let (index, places) = total.as_sum(decimals).filter(|_| factor.lo > 0.0)?;
    let at_limit = ((-offset + condition.limit.threshold()) / factor / Interval::unit(places)).mid();
    if !at_limit.is_finite() || at_limit.abs() > MAX_TOTAL {
        return None;
    }
    let unguarded = Condition { min_records: 0, ..condition.clone() };
    let value_at = |total: i128| {
        let mut sums = reference.to_vec();
        sums[index] = total;
        match unguarded.judge(&sums) {
            Finding::Safe(value) | Finding::Across(value) => Some(value),
            Finding::Undefined(_) => None,
        }
    };
    let is_high = |value: f64| condition.limit.is_across(value) == matches!(condition.limit, Limit::Above(_));
    #[expect(clippy::cast_possible_truncation, reason = "it is only a guess, which the next lines check")]
    let nearest = at_limit.round() as i128;
    let (low, high) = (nearest - 1..=nearest)
        .filter_map(|total| value_at(total).zip(value_at(total + 1)))
        .find(|&(low, high)| !is_high(low) && is_high(high))?;
    let limit = low.midpoint(high);
    (low < limit && limit < high).then_some(Goal { above, limit, value })
}
