//! Division by zero, as PromQL has it.
//!
//! There `1 / 0` is infinite, and can fire, and `0 / 0` fails only its own comparison. In a rule either leaves the whole value
//! undefined. Wherever that would change the verdict, the divisor is kept above zero.

use crate::formula::Formula;
use crate::promql::{Condition, Side};

/// Far under any divisor but zero.
const TINY: f64 = 1e-20;

/// The same condition, in values that are defined whenever it holds, or `always`.
pub fn defined(condition: &Condition, always: bool) -> Condition {
    let (value, side, limit, is_strict) = match condition {
        Condition::Crosses { value, side, limit, is_strict } => (value, *side, *limit, *is_strict),
        Condition::Either(a, b) => {
            return Condition::Either(defined(a, true).into(), defined(b, true).into());
        }
        Condition::Both(a, b) => {
            return Condition::Both(defined(a, always).into(), defined(b, always).into());
        }
    };
    let mut guards = Vec::new();
    let defined = map_quotients(value, &mut |quotient, dividend, divisor| {
        let fires_at = |given: f64| {
            condition.holds(&|part| match part {
                _ if std::ptr::eq(part, quotient) => Some(given),
                Formula::Total(_) => Some(1.0),
                _ => None,
            })
        };
        let fires_if_infinite =
            fires_at(f64::INFINITY) || (!is_count(&dividend) && fires_at(f64::NEG_INFINITY));
        // A divisor from the past is 0 for every new series, which PromQL does not match.
        let is_past = divisor.totals().iter().all(|total| !total.offset.is_zero());
        let is_needed = always || (!is_past && !is_part_of(&dividend, &divisor) && fires_if_infinite);
        if !is_needed {
            return Formula::binary(dividend, '/', divisor);
        }
        if is_past {
            guards.push(size(&divisor));
        } else if fires_at(0.0) || quotient.totals().len() < value.totals().len() {
            // `0 / 0` becomes 0, which must not fire.
            guards.push(Formula::binary(size(&dividend), '+', size(&divisor)));
        }
        let divisor = match side {
            // A sum would take a value that is exactly at the limit under it.
            Side::Below if is_count(&divisor) => Formula::Call("max", vec![divisor, Formula::Number(TINY)]),
            _ => Formula::binary(divisor, '+', Formula::Number(TINY)),
        };
        Formula::binary(dividend, '/', divisor)
    });
    guards.into_iter().fold(Condition::Crosses { value: defined, side, limit, is_strict }, |all, value| {
        let guard = Condition::Crosses { value, side: Side::Above, limit: 0.0, is_strict: true };
        Condition::Both(all.into(), guard.into())
    })
}

/// Replaces each quotient whose divisor can be zero, the innermost first. `change` gets it as it was, and its new operands.
fn map_quotients(
    formula: &Formula,
    change: &mut dyn FnMut(&Formula, Formula, Formula) -> Formula,
) -> Formula {
    match formula {
        Formula::Binary(left, operator, right) => {
            let (left, right) = (map_quotients(left, change), map_quotients(right, change));
            if *operator == '/' && can_be_zero(&right) {
                change(formula, left, right)
            } else {
                Formula::binary(left, *operator, right)
            }
        }
        Formula::Call(name, operands) => {
            Formula::Call(name, operands.iter().map(|operand| map_quotients(operand, change)).collect())
        }
        _ => formula.clone(),
    }
}

fn can_be_zero(formula: &Formula) -> bool {
    match formula {
        Formula::Number(_) => false,
        Formula::Call("max", operands) => {
            !operands.iter().any(|it| matches!(it, Formula::Number(least) if *least > 0.0))
        }
        _ => true,
    }
}

fn is_count(formula: &Formula) -> bool {
    match formula {
        Formula::Total(total) => total.field.is_none(),
        Formula::Binary(left, '+', right) => is_count(left) && is_count(right),
        _ => false,
    }
}

fn size(formula: &Formula) -> Formula {
    if is_count(formula) { formula.clone() } else { Formula::Call("abs", vec![formula.clone()]) }
}

/// Whether `part` is zero whenever `whole` is.
fn is_part_of(part: &Formula, whole: &Formula) -> bool {
    match (part, whole) {
        _ if !is_count(whole) => false,
        (Formula::Binary(left, '*', right), _) => is_part_of(left, whole) || is_part_of(right, whole),
        (Formula::Binary(left, '+' | '-', right), _) => is_part_of(left, whole) && is_part_of(right, whole),
        (_, Formula::Binary(left, '+', right)) => is_part_of(part, left) || is_part_of(part, right),
        (Formula::Total(part), Formula::Total(whole)) => {
            part.metrics.is_subset(&whole.metrics)
                && part.tests.is_superset(&whole.tests)
                && part.offset == whole.offset
                && part.window <= whole.window
        }
        _ => false,
    }
}
