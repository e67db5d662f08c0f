//! Comparisons of values with limits, and `and` and `or` of those.

use anyhow::{bail, ensure};

use crate::formula::{Formula, IfAbsent, Total};
use crate::vector::Value;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Above,
    Below,
}

#[derive(Clone, Debug)]
pub enum Condition {
    Crosses { value: Formula, side: Side, limit: f64, is_strict: bool },
    Both(Box<Self>, Box<Self>),
    Either(Box<Self>, Box<Self>),
}

impl Condition {
    /// Whether it holds in PromQL, with the values that [`Formula::at`] takes from `given`.
    pub fn holds(&self, given: &dyn Fn(&Formula) -> Option<f64>) -> bool {
        match self {
            Self::Crosses { value, side, limit, is_strict } => {
                let value = value.at(given);
                (if *side == Side::Above { value > *limit } else { value < *limit })
                    || (!is_strict && value == *limit)
            }
            Self::Both(first, second) => first.holds(given) && second.holds(given),
            Self::Either(first, second) => first.holds(given) || second.holds(given),
        }
    }

    /// That a value is strictly above a limit.
    pub fn above(value: Formula, limit: f64) -> Self {
        Self::Crosses { value, side: Side::Above, limit, is_strict: true }
    }

    pub fn totals(&self) -> Vec<&Total> {
        match self {
            Self::Crosses { value, .. } => value.totals(),
            Self::Both(first, second) | Self::Either(first, second) => {
                [first.totals(), second.totals()].concat()
            }
        }
    }

    pub fn edit_totals(&mut self, edit: &mut dyn FnMut(&mut Total)) {
        match self {
            Self::Crosses { value, .. } => value.edit_totals(edit),
            Self::Both(first, second) | Self::Either(first, second) => {
                first.edit_totals(edit);
                second.edit_totals(edit);
            }
        }
    }
}

/// A comparison of two sides, with their `or vector(0)` allowed for.
pub fn compare(left: &Value, operator: &str, right: &Value) -> anyhow::Result<Condition> {
    let (present, absent) = ([&left.present, &right.present], [&left.absent, &right.absent]);
    let compared = |[left, right]: [&Formula; 2]| crossing(left.clone(), operator, right.clone());
    let condition = compared(present)?;
    // Series that are absent have the same sums as series that stand still, and fire only if none is needed.
    let needs_series = present.iter().flat_map(|side| side.totals()).any(Total::needs_series);
    let fires_if_absent = !needs_series && condition.holds(&|_| None);
    let is_constant = absent.iter().all(|side| side.totals().is_empty());
    ensure!(
        absent == present || (is_constant && compared(absent)?.holds(&|_| None) == fires_if_absent),
        "its `or vector(0)` tells series that are absent from series that stand still; put it after each sum instead"
    );
    Ok(condition)
}

fn crossing(left: Formula, operator: &str, right: Formula) -> anyhow::Result<Condition> {
    // An increase is never negative.
    let is_against_zero =
        matches!(&left, Formula::Total(total) if total.is_count()) && right == Formula::Number(0.0);
    let (side, other_side, is_strict) = match operator {
        ">" | ">=" => (Side::Above, Side::Below, operator == ">"),
        "<" | "<=" => (Side::Below, Side::Above, operator == "<"),
        "==" if is_against_zero => (Side::Below, Side::Above, false),
        "!=" if is_against_zero => (Side::Above, Side::Below, true),
        "==" | "!=" => {
            bail!("`{operator}` has no counterpart; a rule fires above or below a limit")
        }
        _ => bail!("`{operator}` has no counterpart"),
    };
    let (value, side, limit) = match (left, right) {
        (value, Formula::Number(limit)) => (value, side, limit),
        (Formula::Number(limit), value) => (value, other_side, limit),
        (left, mut right) => {
            // In `an hour ago > 2 * now`, it is still the past that the present is measured against.
            if left.totals().iter().any(|total| total.offset.is_zero()) {
                right.replace_if_absent(IfAbsent::Outage, IfAbsent::NoValue);
            }
            (Formula::binary(left, '-', right), side, 0.0)
        }
    };
    Ok(Condition::Crosses { value, side, limit, is_strict })
}
