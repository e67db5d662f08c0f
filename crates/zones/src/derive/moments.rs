//! Statistics of the first and second moments of one or two numbers.
//!
//! u and v are x and y, less their means at the reference and over a spread. `u`, `uu` and `uv` name
//! their sums, which are linear in the rule's sums. Then `n · cov(u, v) = uv − u·v / n`, and only that last
//! product is not linear.

use super::{Goal, Risk};
use crate::builder::Builder;
use crate::convex::{Convex, Linear};
use crate::interval::Interval;
use crate::zone::ROOT_TILT;

/// How many spreads a mean may move before the zone ends. Beyond it a square grows only linearly, so a
/// short reach is what keeps a surge at one site affordable.
const REACH: f64 = 1.0;

/// A number, standardised at the reference.
#[derive(Clone, Copy)]
struct Standard {
    /// The index of its sum.
    index: usize,
    mean: f64,
    spread: f64,
}

impl Standard {
    /// Over its standard deviation, or over a guess if rounding hides that or it is 0.
    fn new(zone: &Builder, index: usize, squares_index: usize) -> Self {
        let mean = zone.mean(index);
        let variance = zone.mean(squares_index) - mean * mean;
        Self { index, mean, spread: if variance > 0.0 { variance.sqrt() } else { zone.spread(index) } }
    }

    /// Over a guess at its spread, for a statistic that keeps no squares of it.
    fn guessed(zone: &Builder, index: usize) -> Self {
        Self { index, mean: zone.mean(index), spread: zone.spread(index) }
    }

    /// `Σu`.
    fn sum(self, zone: &Builder) -> Linear {
        (zone.sum(self.index) - zone.n() * self.mean) / self.spread
    }

    /// `Σuv`, given the index of `Σxy`.
    fn times(self, other: Self, zone: &Builder, index: usize) -> Linear {
        let centred = zone.sum(index) - zone.sum(self.index) * other.mean - zone.sum(other.index) * self.mean
            + zone.n() * self.mean * other.mean;
        centred / self.spread / other.spread
    }

    /// `−n · var(u) = u² / n − uu`.
    fn minus_variance(self, zone: &mut Builder, squares_index: usize) -> Convex {
        zone.full_square(self.sum(zone), REACH) - self.times(self, zone, squares_index)
    }
}

/// `u·v / n ≤ (u + v)² / 4n`.
fn product_at_most(zone: &mut Builder, u: Linear, v: Linear) -> Convex {
    zone.full_square((u + v) * 0.5, REACH)
}

pub(super) fn mean(zone: &mut Builder, goal: Goal, unit: Interval) -> Risk {
    Risk::new(goal.risk_of_ratio(zone.sum(1) * unit, zone.n()), zone.spread(1) * unit.mid())
}

pub(super) fn ratio(zone: &mut Builder, goal: Goal, unit: Interval) -> Risk {
    // Dividing both by the reference's denominator makes that positive, whatever its sign.
    let (x, y) = (zone.sum(1) / zone.mean(2), zone.sum(2) / zone.mean(2));
    zone.require(-y.clone());
    Risk::new(goal.risk_of_ratio(x * unit, y), zone.spread(1) / zone.mean(2).abs() * unit.mid())
}

pub(super) fn variance(zone: &mut Builder, goal: Goal, unit: Interval) -> Risk {
    let spread = Standard::new(zone, 1, 2).spread * unit.mid();
    Risk::new(variance_risk(zone, goal.above, goal.limit.into(), unit), spread * spread)
}

/// The variance's zone, for the limit squared. No deviation is negative, so a negative limit keeps its sign.
pub(super) fn std_dev(zone: &mut Builder, goal: Goal, unit: Interval) -> Risk {
    if goal.limit < 0.0 && goal.above {
        return Risk::new(-zone.n() * goal.slack(), 0.0);
    }
    let squared_limit = Interval::point(goal.limit) * goal.limit.abs();
    Risk::new(variance_risk(zone, goal.above, squared_limit, unit) / goal.scale(), 0.0)
}

/// Variance is concave: it is its own zone from below, and `uu` bounds it from above.
fn variance_risk(zone: &mut Builder, above: bool, limit: Interval, unit: Interval) -> Convex {
    let x = Standard::new(zone, 1, 2);
    let scale = (unit * x.spread).powi(2);
    if above {
        x.minus_variance(zone, 2) * scale + zone.n() * limit
    } else {
        (x.times(x, zone, 2) * scale - zone.n() * limit).into()
    }
}

pub(super) fn covariance(zone: &mut Builder, goal: Goal, unit: Interval) -> Risk {
    let (mut x, mut y) = (Standard::guessed(zone, 1), Standard::guessed(zone, 2));
    // The true spreads multiply to at least the covariance.
    let shortfall = (goal.scale() / (x.spread * y.spread * unit.mid())).sqrt().max(1.0);
    x.spread *= shortfall;
    y.spread *= shortfall;
    let scale = unit * x.spread * y.spread;
    let product = product_at_most(zone, x.sum(zone), y.sum(zone) * goal.sign());
    Risk::new(product * scale + goal.risk_of_ratio(x.times(y, zone, 3) * scale, zone.n()), 0.0)
}

/// The slope is above T exactly when `cov(x, y − Tx)` is positive, which also shows that x varies.
pub(super) fn slope(zone: &mut Builder, goal: Goal, unit: Interval) -> Risk {
    let (x, mut y) = (Standard::new(zone, 1, 3), Standard::guessed(zone, 2));
    y.spread = y.spread.max(goal.scale() * x.spread / unit.mid());
    let scale = unit * y.spread / x.spread;
    let residual = y.sum(zone) - x.sum(zone) * goal.limit / scale;
    let product = product_at_most(zone, x.sum(zone), residual * goal.sign());
    let tangent = goal.risk_of_ratio(x.times(y, zone, 4) * scale, x.times(x, zone, 3));
    Risk::new(product * scale + tangent, scale.mid())
}

/// Keeping a correlation below T is keeping that of x and −y above −T.
pub(super) fn correlation(zone: &mut Builder, goal: Goal) -> Risk {
    let (x, y) = (Standard::new(zone, 1, 3), Standard::new(zone, 2, 4));
    let limit = goal.limit * goal.sign();
    let (uu, vv, uv) = (x.times(x, zone, 3), y.times(y, zone, 4), x.times(y, zone, 5) * goal.sign());
    let product = product_at_most(zone, x.sum(zone), y.sum(zone) * goal.sign());
    let risk = if limit >= 0.0 {
        product * (Interval::ONE - limit) + (uu + vv) * limit * 0.5 - uv
    } else {
        let minus_variances = [x.minus_variance(zone, 3), y.minus_variance(zone, 4)];
        minus_geometric_mean(zone, minus_variances, [uu, vv]) * -limit + product - uv
    };
    Risk::new(risk, 1.0)
}

/// Correlation's zone, without the means.
pub(super) fn cosine(zone: &mut Builder, goal: Goal) -> Risk {
    let (x_norm, y_norm) = (zone.mean(1).sqrt(), zone.mean(2).sqrt());
    let limit = goal.limit * goal.sign();
    let (uu, vv) = (zone.sum(1) / x_norm / x_norm, zone.sum(2) / y_norm / y_norm);
    let uv = zone.sum(3) / x_norm / y_norm * goal.sign();
    if limit >= 0.0 {
        return Risk::new((uu + vv) * limit * 0.5 - uv, 1.0);
    }
    let minus_squares = [(-uu.clone()).into(), (-vv.clone()).into()];
    Risk::new(minus_geometric_mean(zone, minus_squares, [uu, vv]) * -limit - uv, 1.0)
}

/// `−√(ab)`, given `[−a, −b]` and upper bounds on a and b. The guards also prove both positive.
fn minus_geometric_mean(zone: &mut Builder, [minus_a, minus_b]: [Convex; 2], most: [Linear; 2]) -> Convex {
    let [most_a, most_b] = most.map(|bound| bound / (ROOT_TILT * ROOT_TILT));
    zone.require(minus_a.clone() + most_b);
    zone.require(minus_b.clone() + most_a);
    zone.root(minus_a, minus_b)
}
