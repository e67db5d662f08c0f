//! Default zones. Each risk here is 0 or less only where the value is not across the limit.
//!
//! They are built around a reference of no records, so the builder's sums are a site's own.

use super::{mix, quantile, whole};
use crate::builder::Builder;
use crate::convex::{Convex, Linear};
use crate::interval::Interval;
use crate::{Binary, Condition, DefaultZone, Expr, Limit, Statistic, Zone};

/// A ratio's risk is the greater of two, and the second only keeps the denominator from being negative. With
/// this weight it does not hide the first while the ratio is under a million times the limit.
const DENOMINATOR_WEIGHT: f64 = 1e6;
/// A category that is rarer than this counts as this common, which costs it under 10⁻⁹ bits.
const RAREST: f64 = 1e-9;
/// No mean reaches this, so a square with this cap is exact for every window.
const BEYOND_ANY_MEAN: f64 = 1e25;

pub(crate) fn zone(condition: &Condition) -> Option<DefaultZone> {
    calm(condition).filter(|zone| covers_no_records(&condition.statistic, zone)).map(DefaultZone)
}

/// Only a formula over totals reads the share. Its steps are all maxima, so its margin here is exact at 0.
pub(crate) fn covers_no_records(statistic: &Statistic, zone: &Zone) -> bool {
    statistic.is_per_record() || zone.margin(1.0, &vec![0; zone.dims]) >= 0.0
}

/// Its margin is 0 or more only where the value is not across the limit.
fn calm(condition: &Condition) -> Option<Zone> {
    let total = condition.upper_bound();
    not_across(&total.as_ref().unwrap_or(condition).statistic, condition.limit, false)
}

/// The same with a limit below a single total moved halfway to the first total that fires, so that one at the limit is inside.
pub(crate) fn calm_with_whole_steps(condition: &Condition) -> Option<Zone> {
    let goal = whole::goal(condition, &vec![0; condition.dims()], 0.0, true);
    match (condition.limit, goal) {
        (Limit::Below(_), Some(goal)) => not_across(&condition.statistic, Limit::Below(goal.limit), false),
        _ => calm(condition),
    }
}

/// Its margin is above 0 only where there is a value across the limit, given enough records.
pub(crate) fn firing(condition: &Condition) -> Option<Zone> {
    // The limit moves one step, so that rounding cannot carry a value onto it.
    let mirrored = match condition.limit {
        Limit::Above(limit) => Limit::Below(limit.next_up()),
        Limit::Below(limit) => Limit::Above(limit.next_down()),
    };
    not_across(&condition.statistic, mirrored, true)
}

/// With `needs_value`, a margin above 0 also shows that there is a value.
fn not_across(statistic: &Statistic, limit: Limit, needs_value: bool) -> Option<Zone> {
    let (fires_above, limit) = (matches!(limit, Limit::Above(_)), limit.threshold());
    let no_records = vec![0; statistic.dims()];
    let mut zone = Builder::new(&no_records, statistic, 1.0);
    let mut of_formula = |formula: &Expr, decimals: &[u32]| {
        Formula { zone: &mut zone, decimals, needs_value }.risk(formula, limit.into(), fires_above)
    };
    let mut risk = match (statistic, fires_above) {
        (Statistic::Mean { decimals }, _) => of_formula(&Expr::Mean(0), &[*decimals])?,
        (Statistic::Ratio { decimals }, _) => {
            of_formula(&Expr::Mean(0).binary(Binary::Div, Expr::Mean(1)), decimals)?
        }
        (Statistic::Expression { decimals, formula } | Statistic::Totals { decimals, formula, .. }, _) => {
            of_formula(formula, decimals)?
        }
        (Statistic::Quantile { fraction, bounds }, _) => {
            let surplus = quantile::surplus_below(&zone, limit, *fraction, bounds);
            if fires_above { -surplus } else { surplus }.into()
        }
        (Statistic::Variance { decimals }, false) => low_variance(&mut zone, limit.into(), *decimals),
        (Statistic::StdDev { decimals }, false) => {
            low_variance(&mut zone, Interval::point(limit) * limit.abs(), *decimals)
        }
        (Statistic::Entropy { categories }, false) => {
            mix::bits_at_most(&mut zone, &vec![Interval::ZERO; *categories], RAREST) + zone.n() * limit
        }
        (Statistic::Divergence { mix }, true) => {
            mix::bits_at_most(&mut zone, &mix::logarithms(mix), RAREST) - zone.n() * limit
        }
        (Statistic::Herfindahl { .. }, true) => mix::squares(&mut zone) - zone.n() * limit,
        // The safe side of these is not convex, and no one convex part of it suits every group.
        _ => return None,
    };
    if let (Statistic::Totals { divisors, .. }, true) = (statistic, needs_value) {
        for &index in divisors {
            let empty = -zone.sum(index) * (DENOMINATOR_WEIGHT * (1.0 + limit.abs()));
            risk = zone.max(risk, empty.into());
        }
    }
    Some(zone.build(risk, BEYOND_ANY_MEAN))
}

/// `n (limit − variance)`.
fn low_variance(zone: &mut Builder, limit: Interval, decimals: u32) -> Convex {
    let minus_variance = zone.full_square(zone.sum(1), BEYOND_ANY_MEAN) - zone.sum(2);
    minus_variance * Interval::unit(2 * decimals) + zone.n() * limit
}

struct Formula<'a, 'b> {
    zone: &'a mut Builder<'b>,
    decimals: &'a [u32],
    needs_value: bool,
}

impl Formula<'_, '_> {
    /// `None` unless the formula is linear, a ratio of two that are, or the least or greatest of such.
    fn risk(&mut self, formula: &Expr, limit: Interval, fires_above: bool) -> Option<Convex> {
        let beyond =
            |value: Linear, of: Linear| if fires_above { value - of * limit } else { of * limit - value };
        if let Some(value) = self.linear(formula) {
            return Some(beyond(value, self.zone.n()).into());
        }
        if let Some((inner, factor, offset)) = formula.as_rescaled() {
            let risk = self.risk(inner, (limit - offset) / factor, fires_above == (factor.lo > 0.0))?;
            return Some(risk * factor.magnitude());
        }
        match (formula, fires_above) {
            (Expr::Binary(Binary::Div, a, b), _) => {
                let (a, b) = (self.linear(a)?, self.linear(b)?);
                let negative = -b.clone() * (DENOMINATOR_WEIGHT * (1.0 + limit.magnitude()));
                Some(self.zone.max(beyond(a, b).into(), negative.into()))
            }
            (Expr::Binary(Binary::Max, a, b), true) | (Expr::Binary(Binary::Min, a, b), false) => {
                let (a, b) = (self.risk(a, limit, fires_above)?, self.risk(b, limit, fires_above)?);
                Some(self.zone.max(a, b))
            }
            // It fires only if both do, and if two risks add up to 0 or less then one of them is 0 or less.
            // In a burn rate the longer window has the larger sums, so the steadier of the two decides.
            // The other may have no value.
            (Expr::Binary(Binary::Max | Binary::Min, a, b), _) if !self.needs_value => {
                let risks = [a, b].map(|operand| self.risk(operand, limit, fires_above));
                risks.into_iter().flatten().reduce(|a, b| a + b)
            }
            _ => None,
        }
    }

    /// n times the formula, if that is linear in the sums.
    fn linear(&self, formula: &Expr) -> Option<Linear> {
        if let Some(constant) = formula.as_constant() {
            return Some(self.zone.n() * constant);
        }
        if let Some((index, decimals)) = formula.as_sum(self.decimals) {
            return Some(self.zone.sum(index) * Interval::unit(decimals));
        }
        if let Some((inner, factor, offset)) = formula.as_rescaled() {
            return Some(self.linear(inner)? * factor + self.zone.n() * offset);
        }
        match formula {
            Expr::Binary(Binary::Add, a, b) => Some(self.linear(a)? + self.linear(b)?),
            Expr::Binary(Binary::Sub, a, b) => Some(self.linear(a)? - self.linear(b)?),
            _ => None,
        }
    }
}
