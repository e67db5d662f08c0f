//! The zone of each statistic. `docs/internals/convexity.md` has the proofs, in the same order and notation.
//!
//! Each derivation returns a risk: a convex function that is negative only on the goal's side of the limit,
//! given its guards. Constants picked from the reference only tune the zone, so they need not be exact.

pub(crate) mod default;
mod expression;
mod mix;
mod moments;
mod quantile;
mod spreads;
mod whole;

use crate::builder::Builder;
use crate::convex::{Convex, Linear};
use crate::interval::Interval;
use crate::smooth::{self, Bound};
use crate::{Binary, Condition, Expr, Finding, Limit, Side, Statistic, Undefined, Zone};

/// At the reference a guard is worth twice the slack, plus this part of the value's scale. Much less, and it
/// would hide a site's ordinary gains. Much more, and it would punish a site whose traffic collapses.
const GUARD_WEIGHT: f64 = 0.25;

/// The side of the limit that a zone keeps the value on.
#[derive(Clone, Copy, Debug)]
struct Goal {
    above: bool,
    limit: f64,
    /// The value at the reference.
    value: f64,
}

impl Goal {
    /// The limit moves one step toward the goal's side, so that rounding cannot carry a value onto it.
    fn new(limit: f64, value: f64, above: bool) -> Self {
        Self { above, limit: if above { limit.next_up() } else { limit.next_down() }, value }
    }

    /// The same goal for the value's negative.
    fn negated(self) -> Self {
        Self { above: !self.above, limit: -self.limit, value: -self.value }
    }

    fn slack(self) -> f64 {
        (self.value - self.limit).abs()
    }

    /// 1 to keep the value above the limit, −1 to keep it below.
    fn sign(self) -> f64 {
        if self.above { 1.0 } else { -1.0 }
    }

    /// The risk for a value `numerator / denominator`, whose denominator is positive.
    fn risk_of_ratio(self, numerator: Linear, denominator: Linear) -> Linear {
        (denominator * self.limit - numerator) * self.sign()
    }

    fn scale(self) -> f64 {
        self.value.abs() + self.limit.abs()
    }
}

/// A derivation's result.
struct Risk {
    function: Convex,
    /// About how far the value moves when the records change altogether. It matters for a value and a limit
    /// near 0, which give no scale of their own.
    spread: f64,
}

impl Risk {
    fn new(function: impl Into<Convex>, spread: f64) -> Self {
        Self { function: function.into(), spread }
    }
}

pub(crate) fn zone(condition: &Condition, reference: &[i128]) -> Option<Zone> {
    zone_with(condition, reference, smooth::curvature)
}

/// Takes the bound on curvature as an argument, so that a test can show that a wrong one is caught.
pub(crate) fn zone_with(condition: &Condition, reference: &[i128], bound: Bound) -> Option<Zone> {
    // While only a later window is empty, records that enter the first can take the value beyond any limit.
    let has_its_records = condition.count(reference) >= condition.least_records().into();
    if has_its_records && condition.empty_divisor(reference).is_some_and(|index| index > 0) {
        return None;
    }
    let zone = zone_for(condition, reference, condition.judge(reference).side()?, bound)?;
    (zone.margin(1.0, &vec![0; reference.len()]) > 0.0).then_some(zone)
}

pub(crate) fn zone_for(condition: &Condition, reference: &[i128], side: Side, bound: Bound) -> Option<Zone> {
    if let Some(total) = condition.upper_bound().filter(|_| side != Side::Across) {
        return zone_for(&total, reference, side, bound);
    }
    let (least, statistic) = (condition.least_records(), &condition.statistic);
    let value = match condition.judge(reference) {
        Finding::Safe(value) | Finding::Across(value) if side != Side::TooFewRecords => value,
        Finding::Undefined(Undefined::TooFewRecords) if side == Side::TooFewRecords => {
            let builder = Builder::new(reference, statistic, least.max(1) as f64);
            let risk = match condition.empty_divisor(reference) {
                Some(index) if condition.count(reference) >= least.into() => builder.any_in(index),
                _ => builder.records_beyond(least),
            };
            return builder.finish(risk.into(), 1.0);
        }
        _ => return None,
    };
    let above = (side == Side::Across) == matches!(condition.limit, Limit::Above(_));
    let goal = whole::goal(condition, reference, value, above).unwrap_or(Goal::new(
        condition.limit.threshold(),
        value,
        above,
    ));
    let records = condition.count(reference) as f64;
    let divisor = if statistic.is_per_record() { records } else { 1.0 };
    let mut builder = Builder::new(reference, statistic, divisor);
    if least > 0 {
        builder.require(-builder.records_beyond(least) * (divisor / (records - least as f64 + 0.5)));
    }
    let risk = risk(&mut builder, statistic, goal, bound)?;
    Some(builder.build(risk.function, 2.0 * goal.slack() + GUARD_WEIGHT * (goal.scale() + risk.spread)))
}

fn risk(zone: &mut Builder, statistic: &Statistic, goal: Goal, bound: Bound) -> Option<Risk> {
    let unit = Interval::unit;
    Some(match statistic {
        Statistic::Mean { decimals } => moments::mean(zone, goal, unit(*decimals)),
        Statistic::Ratio { decimals: [x, y] } => moments::ratio(zone, goal, unit(*x) / unit(*y)),
        Statistic::Variance { decimals } => moments::variance(zone, goal, unit(*decimals)),
        Statistic::StdDev { decimals } => moments::std_dev(zone, goal, unit(*decimals)),
        Statistic::Covariance { decimals: [x, y] } => moments::covariance(zone, goal, unit(*x) * unit(*y)),
        Statistic::Slope { decimals: [x, y] } => moments::slope(zone, goal, unit(*y) / unit(*x)),
        Statistic::Correlation => moments::correlation(zone, goal),
        Statistic::Cosine => moments::cosine(zone, goal),
        Statistic::Entropy { .. } => mix::entropy(zone, goal),
        Statistic::Divergence { mix } => mix::divergence(zone, goal, mix),
        Statistic::Herfindahl { .. } => mix::herfindahl(zone, goal),
        Statistic::Quantile { fraction, bounds } => quantile::quantile(zone, goal, *fraction, bounds),
        Statistic::Expression { decimals, formula } => {
            let spreads = spreads::of_terms(zone, decimals, formula);
            expression::risk(zone, goal, decimals, formula, spreads, bound)?
        }
        Statistic::Totals { decimals, formula, .. } => {
            let spread = |(index, decimals): (usize, &u32)| zone.spread(index) * unit(*decimals).mid();
            let spreads = decimals.iter().enumerate().map(spread).collect();
            expression::risk(zone, goal, decimals, formula, spreads, bound)?
        }
        Statistic::Distinct => return None,
    })
}

/// The kind of zone that keeps the value on the safe side of `limit`.
pub(crate) fn kind(statistic: &Statistic, limit: Limit) -> &'static str {
    let fires_above = matches!(limit, Limit::Above(_));
    match (statistic, fires_above) {
        (Statistic::Mean { .. } | Statistic::Ratio { .. } | Statistic::Quantile { .. }, _) => "linear, exact",
        (Statistic::Variance { .. } | Statistic::StdDev { .. } | Statistic::Entropy { .. }, false)
        | (Statistic::Herfindahl { .. } | Statistic::Divergence { .. }, true) => {
            "the statistic itself, exact"
        }
        (Statistic::Variance { .. } | Statistic::StdDev { .. } | Statistic::Entropy { .. }, true)
        | (Statistic::Herfindahl { .. } | Statistic::Divergence { .. }, false) => "a tangent plane",
        (Statistic::Covariance { .. } | Statistic::Slope { .. }, _) => "a tangent plane less a square",
        (Statistic::Distinct, _) => "linear, over the sites' own counts",
        (Statistic::Correlation | Statistic::Cosine, _) => "a cone in standardised moments",
        (Statistic::Expression { formula, .. } | Statistic::Totals { formula, .. }, _)
            if is_linear(formula) =>
        {
            "linear"
        }
        (Statistic::Expression { .. } | Statistic::Totals { .. }, _) => {
            "automatic, with curvature bounded by interval arithmetic"
        }
    }
}

/// Whether a formula is one sum, a ratio of two, or the least or greatest of such, apart from constants.
fn is_linear(formula: &Expr) -> bool {
    fn core(formula: &Expr) -> &Expr {
        formula.as_rescaled().map_or(formula, |(inner, ..)| inner)
    }
    let is_sum = |formula| matches!(core(formula), Expr::Mean(_) | Expr::Total(_));
    match core(formula) {
        Expr::Binary(Binary::Div, a, b) => is_sum(a) && is_sum(b),
        Expr::Binary(Binary::Min | Binary::Max, a, b) => is_linear(a) && is_linear(b),
        other => is_sum(other),
    }
}
