//! From a condition, which may have several limits, to one value and one limit.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, ensure};

use crate::condition::{Condition, Side};
use crate::fields::{Number, as_read};
use crate::formula::{Formula, IfAbsent, Shared, Test, Total, tidy};
use crate::nan::numbers_only;
use crate::presence::required;
use crate::quotients::defined;

/// Takes a value that is a little beyond its limit so far beyond that `min` or `max` gives the other.
const STEEP: f64 = 1e3;
/// The same for a limit of 0, which says nothing of how large its values are.
const STEEP_FROM_ZERO: f64 = 1e12;

/// A value that fires when it is strictly beyond a limit.
pub struct Threshold {
    pub value: Formula,
    pub side: Side,
    pub limit: f64,
    /// Whether the value is a share of the observations, in place of their quantile.
    pub is_share: bool,
    is_strictly_below: bool,
    pub min_records: Option<u64>,
    /// Those of any total.
    pub metrics: BTreeSet<String>,
    /// Those of every total.
    pub tests: BTreeSet<Test>,
    /// The longest.
    pub window: Duration,
}

struct Limited {
    value: Formula,
    side: Side,
    limit: f64,
}

impl Threshold {
    /// With `keeps_value`, the value while it fires is that of the first comparison, as Prometheus's is.
    pub fn of(condition: &Condition, is_grouped: bool, keeps_value: bool) -> anyhow::Result<Self> {
        let all = join(condition, false);
        let totals = all.value.totals();
        let whole = Total::around(&totals).context("it reads no counter")?;
        let Total { metrics, tests, window, .. } = whole.clone();

        let shared = Shared {
            metrics: &metrics,
            tests: &tests,
            window,
            limit: all.limit,
            is_strictly_below: false,
            log_metric: None,
        };
        let has_offset = totals.iter().any(|total| !total.offset.is_zero());
        let guarded = guard(condition, &shared).filter(|_| !has_offset);
        // A group with too few records or no value is SAFE, but a rule without groups would be UNCERTAIN.
        if !is_grouped
            && guarded.is_some()
            && let Some(of_shares) = as_shares(condition)
        {
            return Ok(Self { is_share: true, ..Self::of(&of_shares, false, false)? });
        }
        let is_guarded = matches!(condition, Condition::Both(..));
        // A group that fires goes on while it has no value, unless that is for want of records.
        let may_vanish = |divisor: &Formula| match is_grouped {
            true => matches!(divisor, Formula::Total(total) if total.term(&shared).is_none()),
            false => !is_guarded,
        };
        let exact = |condition| numbers_only(&defined(&required(condition), &may_vanish));
        let (Limited { mut value, side, limit }, min_records) = match guarded {
            Some((rest, records)) if is_grouped => (join(&exact(rest), keeps_value), Some(records)),
            _ => (join(&exact(condition), keeps_value || guarded.is_some()), None),
        };
        ensure!(limit.is_finite(), "its limit is not a number");
        let quantiles = value.totals().iter().filter(|it| it.field == Some(Number::Observed)).count();
        ensure!(
            quantiles == 0
                || matches!(&value, Formula::Quantile(_, it) if it.tests == tests && it.metrics == metrics),
            "a quantile cannot be combined with other values, except with the least count of the same series"
        );
        // Series that stand still have a key only in a rule that counts lines.
        if is_grouped && required(condition).holds(&|_| None) {
            value = Formula::binary(
                value,
                '+',
                Formula::binary(Formula::Lines(whole.clone()), '-', Formula::Lines(whole)),
            );
        }
        let compared = guarded.map_or(condition, |(rest, _)| rest);
        let is_strictly_below =
            matches!(compared, Condition::Crosses { side: Side::Below, is_strict: true, .. });
        Ok(Self {
            value,
            side,
            limit,
            is_share: false,
            is_strictly_below,
            min_records,
            metrics,
            tests,
            window,
        })
    }

    pub fn spell_value(&self, log_metric: Option<&str>) -> String {
        let Self { ref metrics, ref tests, window, limit, is_strictly_below, .. } = *self;
        self.value.spell(&Shared { metrics, tests, window, limit, is_strictly_below, log_metric })
    }
}

/// The same condition with no quantile, if it has one. The 0.99 quantile is above a limit just when over 1% of the observations are.
fn as_shares(condition: &Condition) -> Option<Condition> {
    match *condition {
        Condition::Crosses { value: Formula::Quantile(rank, ref total), side, limit, is_strict } => {
            let all = Total { field: None, ..total.clone() };
            let (mut beyond, operator) =
                (all.clone(), if is_strict == (side == Side::Above) { ">" } else { ">=" });
            beyond.tests.extend([Number::Observed, Number::Highest].map(|number| {
                let field = number.field_for(limit);
                Test {
                    label: "le".into(),
                    text: format!("{field} {operator} {}", as_read(limit)),
                    field,
                    is_equality: false,
                }
            }));
            let value = Formula::binary(Formula::Total(beyond), '/', Formula::Total(all));
            Some(Condition::Crosses { value, side, limit: tidy(1.0 - rank), is_strict })
        }
        Condition::Both(ref a, ref b) => [(a, b), (b, a)]
            .into_iter()
            .find_map(|(one, other)| Some(Condition::Both(as_shares(one)?.into(), other.clone()))),
        _ => None,
    }
}

/// Splits `rest and count >= records`, in either order.
#[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "it is whole, and saturates")]
fn guard<'a>(condition: &'a Condition, shared: &Shared) -> Option<(&'a Condition, u64)> {
    let Condition::Both(first, second) = condition else { return None };
    [(first, second), (second, first)].into_iter().find_map(|(rest, guard)| {
        let Limited { value: Formula::Total(total), side: Side::Above, limit } = join(guard, false) else {
            return None;
        };
        let seconds = if total.is_rate { total.window.as_secs_f64() } else { 1.0 };
        // `min_records` is about the longest window in the value.
        let has_its_window = join(rest, false).value.totals().iter().any(|it| it.window == total.window);
        // It counts whole units, which is what the least count beside a share is about.
        let is_whole = total.field.is_none()
            || rest.totals().iter().any(|it| it.if_absent == IfAbsent::NoQuotient && it.counts_all(shared));
        (has_its_window && is_whole && limit >= 0.0 && total.counts_all(shared))
            .then(|| (&**rest, tidy(limit * seconds).floor() as u64 + 1))
    })
}

fn join(condition: &Condition, keeps_value: bool) -> Limited {
    let join = |condition| join(condition, keeps_value);
    let (first, second, needs_both) = match condition {
        Condition::Crosses { value, side, limit, is_strict } => {
            let limit = if matches!(value, Formula::Quantile(..)) { as_read(*limit) } else { *limit };
            let limit = if *is_strict { limit } else { just_inside(value, *side, limit) };
            return Limited { value: value.clone(), side: *side, limit };
        }
        Condition::Both(first, second) => (join(first), join(second), true),
        Condition::Either(first, second) => (join(first), join(second), false),
    };
    let Limited { value, side, limit } = first;
    // The second value is moved so that it crosses the first one's limit just when it crosses its own.
    let (number, is_alike) = (Formula::Number, second.side == side);
    // A test that series are present says nothing of the value, and must not show in it.
    let is_presence = second.value.totals().is_empty();
    let keeps_value = keeps_value || is_presence;
    let moved = match second.limit {
        own if is_alike && !keeps_value && own == limit => second.value,
        own if is_alike && !keeps_value && own > 0.0 && limit > 0.0 => {
            Formula::binary(Formula::binary(second.value, '*', number(limit)), '/', number(own))
        }
        // The two limits are not added here, since the larger would round the smaller away.
        own => {
            let excess =
                if own == 0.0 { second.value } else { Formula::binary(second.value, '-', number(own)) };
            let steepness = if keeps_value { STEEP } else { 1.0 };
            let scale = if own == 0.0 || limit == 0.0 || is_presence {
                STEEP_FROM_ZERO
            } else {
                tidy(steepness * (limit / own).abs())
            };
            let excess = Formula::binary(excess, '*', number(scale));
            Formula::binary(number(limit), if is_alike { '+' } else { '-' }, excess)
        }
    };
    let function = if needs_both == (side == Side::Above) { "min" } else { "max" };
    Limited { value: Formula::Call(function, vec![value, moved]), side, limit }
}

/// A limit that the value is strictly beyond when it has reached `limit`.
fn just_inside(value: &Formula, side: Side, limit: f64) -> f64 {
    let toward_safe = if side == Side::Above { -1.0 } else { 1.0 };
    let Formula::Total(Total { field: None, is_rate, window, .. }) = value else {
        return tidy(limit + toward_safe * 1e-9 * if limit == 0.0 { 1.0 } else { limit.abs() });
    };
    // Counts are whole, so halfway to the next one is exact.
    let seconds = if *is_rate { window.as_secs_f64() } else { 1.0 };
    let last_across = toward_safe * tidy(toward_safe * limit * seconds).floor();
    tidy((last_across + toward_safe / 2.0) / seconds)
}
