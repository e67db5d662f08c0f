//! Counters that are NaN, as PromQL has them: no comparison holds that adds one up.

use std::time::Duration;

use crate::condition::{Condition, Side};
use crate::fields::Number;
use crate::formula::{Formula, Test, Total};

/// `scrape` says at every reading that a series is NaN. Going by a whole window would hide a failure for long after that ends.
const LATELY: Duration = Duration::from_secs(60);

/// Beyond any total of counters.
const FAR: f64 = 1e24;

/// The same condition, in which no comparison holds while one of its counters is NaN.
pub fn numbers_only(condition: &Condition) -> Condition {
    let value = match condition {
        Condition::Crosses { value, .. } => value,
        Condition::Both(a, b) => {
            let comparisons = Condition::Both(within_either(a).into(), within_either(b).into());
            return guarded(comparisons, &needed(condition));
        }
        Condition::Either(a, b) => return Condition::Either(numbers_only(a).into(), numbers_only(b).into()),
    };
    guarded(condition.clone(), &value.totals())
}

/// The totals of the comparisons that must all hold.
fn needed(condition: &Condition) -> Vec<&Total> {
    match condition {
        Condition::Crosses { value, .. } => value.totals(),
        Condition::Both(a, b) => [needed(a), needed(b)].concat(),
        Condition::Either(..) => Vec::new(),
    }
}

/// Guards the other comparisons.
fn within_either(condition: &Condition) -> Condition {
    match condition {
        Condition::Crosses { .. } => condition.clone(),
        Condition::Both(a, b) => Condition::Both(within_either(a).into(), within_either(b).into()),
        Condition::Either(..) => numbers_only(condition),
    }
}

fn guarded(condition: Condition, totals: &[&Total]) -> Condition {
    let field = Number::Nan.field();
    let is_nan = Test { label: field.to_string(), text: format!("{field} == 1"), field, is_equality: true };
    let mut watched = Vec::<Total>::new();
    for &total in totals.iter().filter(|total| total.field == Some(Number::Fraction)) {
        let mut lately = Total { window: total.window.min(LATELY), ..total.clone() };
        lately.tests.insert(is_nan.clone());
        if !watched.iter().any(|known| lately.is_part_of(known)) {
            watched.retain(|known| !known.is_part_of(&lately));
            watched.push(lately);
        }
    }
    let Some(lines) = watched.into_iter().map(Formula::Lines).reduce(|a, b| Formula::binary(a, '+', b))
    else {
        return condition;
    };
    // A total stays linear, so that its calm keys cost no traffic on either side of a limit.
    if let Condition::Crosses { ref value, side, limit, is_strict } = condition
        && value.as_linear().is_some()
    {
        let far = Formula::binary(lines, '*', Formula::Number(FAR));
        let value = Formula::binary(value.clone(), if side == Side::Above { '-' } else { '+' }, far);
        return Condition::Crosses { value, side, limit, is_strict };
    }
    // A default zone leaves out what is not linear. So with `abs`, the comparison alone proves a key calm.
    let value = Formula::Call("abs", vec![lines]);
    let are_numbers = Condition::Crosses { value, side: Side::Below, limit: 0.5, is_strict: true };
    Condition::Both(condition.into(), are_numbers.into())
}
