//! Series that are absent, as PromQL has them.
//!
//! There a sum over no series has no value, and neither has anything that is made of it. A rule's sum is 0 then, as it is for
//! series that stand still. Only their `lines` tell the two apart, so those are tested wherever the 0 could fire.

use crate::condition::Condition;
use crate::fields::{Field, NAME, NAMES_ALL, NO_LABEL, Number};
use crate::formula::{Formula, IfAbsent, Test, Total, apply};

/// Far beyond any sum.
const HUGE: f64 = 1e50;
const ANY: Range = [f64::NEG_INFINITY, f64::INFINITY];

/// The least and the greatest value. Both are NaN if there is none.
type Range = [f64; 2];

/// The same condition, in which no comparison holds without the series that it needs.
pub fn required(condition: &Condition) -> Condition {
    let value = match condition {
        Condition::Crosses { value, .. } => value,
        Condition::Both(a, b) => return Condition::Both(required(a).into(), required(b).into()),
        Condition::Either(a, b) => return Condition::Either(required(a).into(), required(b).into()),
    };
    let mut needed = Vec::<&Total>::new();
    for total in value.totals().into_iter().filter(|total| total.needs_series()) {
        let could_fire = range(value, total).iter().any(|end| condition.holds(&|_| Some(*end)));
        if could_fire && !needed.iter().any(|known| known.is_part_of(total)) {
            needed.push(total);
        }
    }
    needed.into_iter().fold(condition.clone(), |all, total| {
        let lines = Formula::Lines(total.clone());
        let lines = match untold(total, value) {
            Some(others) => Formula::binary(lines, '+', Formula::Lines(others)),
            None => lines,
        };
        // A default zone leaves out what is not linear. So with `abs`, the comparison alone proves a key calm.
        let is_present = Condition::above(Formula::Call("abs", vec![lines]), 0.5);
        Condition::Both(all.into(), is_present.into())
    })
}

/// The records of a value that leave open whether a total's series are there, so that they are taken to stand still.
///
/// A log has no record of successes while every request fails, and that must fire. Only a quotient by the past does not, or
/// every new key would.
fn untold(total: &Total, value: &Formula) -> Option<Total> {
    let label = match total.if_absent {
        _ if total.offset.is_zero() => NAMES_ALL,
        IfAbsent::NoQuotient => return None,
        _ => NAME,
    };
    let mut all = Total::around(&value.totals())?;
    all.tests.insert(Test {
        label: label.into(),
        text: format!("{label} == '{NO_LABEL}'"),
        field: Field::Label(label.into()),
        is_equality: false,
    });
    Some(all)
}

/// Encloses the values that a formula has while `zero`, and so each part of it, is 0.
fn range(formula: &Formula, zero: &Total) -> Range {
    let hull = |values: &[f64]| [f64::min, f64::max].map(|end| values.iter().copied().fold(f64::NAN, end));
    match formula {
        Formula::Number(number) => [*number; 2],
        Formula::Total(total) if total.is_part_of(zero) => [0.0; 2],
        Formula::Quantile(_, total) if total.is_part_of(zero) => [f64::NAN; 2],
        Formula::Total(Total { field: None | Some(Number::Fraction), .. }) | Formula::Lines(_) => [0.0, HUGE],
        Formula::Total(_) | Formula::Quantile(..) => [-HUGE, HUGE],
        Formula::Binary(left, operator, right) => {
            let (a, b) = (range(left, zero), range(right, zero));
            match operator {
                '^' => ANY,
                '/' if b[0] < 0.0 && b[1] >= 0.0 => ANY,
                _ if a == ANY || b == ANY => ANY,
                _ => hull(a.map(|a| b.map(|b| apply(a, *operator, b))).as_flattened()),
            }
        }
        Formula::Call(_, operands) => {
            // Each function is monotonic on either side of 0.
            let [low, high] = range(&operands[0], zero);
            let turn = if low < 0.0 && high > 0.0 { 0.0 } else { low };
            let at = |operand| formula.at(&|part| std::ptr::eq(part, &operands[0]).then_some(operand));
            hull(&[low, turn, high].map(at))
        }
    }
}
