//! Division by zero, as PromQL has it.
//!
//! There `1 / 0` is infinite, and can fire, and `0 / 0` fails only its own comparison. In a rule either leaves the whole value
//! undefined. Wherever that would change the verdict, the divisor is kept above zero.

use crate::condition::{Condition, Side};
use crate::formula::{Formula, IfAbsent, Total, tidy};

/// Far under any divisor but zero.
const TINY: f64 = 1e-20;

/// The same condition, in values that are undefined only where it does not hold, and then only by a divisor that `may_vanish`.
pub fn defined(condition: &Condition, may_vanish: &dyn Fn(&Formula) -> bool) -> Condition {
    let (value, side, limit, is_strict) = match condition {
        Condition::Crosses { value, side, limit, is_strict } => (value, *side, *limit, *is_strict),
        Condition::Either(a, b) => {
            return Condition::Either(defined(a, &|_| false).into(), defined(b, &|_| false).into());
        }
        Condition::Both(a, b) => {
            return Condition::Both(defined(a, may_vanish).into(), defined(b, may_vanish).into());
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
        if may_vanish(&divisor) && (is_part_of(&dividend, &divisor) || !fires_if_infinite) {
            return Formula::binary(dividend, '/', divisor);
        }
        // `0 / 0` must not fire. If nothing else is in the value, it can be given a value that does not.
        let is_alone = quotient.totals().len() == value.totals().len();
        if let Some(calm) = [0.0, 1.0, 1e6].into_iter().find(|calm| is_alone && !fires_at(*calm)) {
            let plus = |formula, more: f64| match more {
                0.0 => formula,
                _ => Formula::binary(formula, '+', Formula::Number(tidy(more))),
            };
            return Formula::binary(plus(dividend, calm * TINY), '/', plus(divisor, TINY));
        }
        guards.push(Formula::binary(size(&dividend), '+', size(&divisor)));
        let divisor = match side {
            // A sum would take a value that is exactly at the limit under it.
            Side::Below if is_count(&divisor) => Formula::Call("max", vec![divisor, Formula::Number(TINY)]),
            _ => Formula::binary(divisor, '+', Formula::Number(TINY)),
        };
        Formula::binary(dividend, '/', divisor)
    });
    guards.into_iter().fold(Condition::Crosses { value: defined, side, limit, is_strict }, |all, value| {
        Condition::Both(all.into(), Condition::above(value, 0.0).into())
    })
}

/// One of the series that `sum` adds up.
pub struct Term {
    /// It is 0 while the series is absent, or is `0 / 0`.
    pub value: Formula,
    /// For a quotient, a value that is above 0 at other times.
    pub presence: Option<Formula>,
}

/// `None` unless the series is a sum of counters, or is divided by one.
pub fn term_of_sum(series: &Formula) -> Option<Term> {
    let counts_as_zero =
        |it: &Formula| !it.totals().into_iter().any(Total::needs_series) && it.at(&|_| None) == 0.0;
    if counts_as_zero(series) {
        return Some(Term { value: series.clone(), presence: None });
    }
    let Formula::Binary(dividend, '/', divisor) = series else { return None };
    let Formula::Total(total) = &**divisor else { return None };
    if !counts_as_zero(dividend) || !total.is_count() {
        return None;
    }
    let divisor = Formula::Total(Total { if_absent: IfAbsent::Zero, ..total.clone() });
    let above_zero = Formula::Call("max", vec![divisor.clone(), Formula::Number(TINY)]);
    let quotient = Formula::binary((**dividend).clone(), '/', above_zero);
    if is_part_of(dividend, &divisor) {
        return Some(Term { value: quotient, presence: Some(divisor) });
    }
    let has_divisor = Formula::Call("min", vec![Formula::Lines(total.clone()), Formula::Number(1.0)]);
    let if_divided = |formula| Formula::binary(formula, '*', has_divisor.clone());
    let presence = if_divided(Formula::binary(size(dividend), '+', divisor));
    Some(Term { value: if_divided(quotient), presence: Some(presence) })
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
        // The logarithm of 0 is infinitely low in PromQL.
        Formula::Call("log", operands) => {
            let operand = map_quotients(&operands[0], change);
            Formula::Call("log", vec![Formula::binary(operand, '+', Formula::Number(f64::MIN_POSITIVE))])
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
        Formula::Total(total) => total.is_count(),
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
        (Formula::Total(part), Formula::Total(whole)) => part.is_part_of(whole),
        _ => false,
    }
}
