//! Tests of the mathematics. `docs/internals/convexity.md` says what each kind proves.

#![allow(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "a test makes its own data")]
#![allow(clippy::disallowed_methods, reason = "the platform's logarithm is independent of libm's")]

mod built_ins;
mod defaults;
mod expressions;
mod intervals;
mod judging;
mod keys;
mod records;
mod room;
mod totals;

use proptest::collection::vec;
use proptest::prelude::*;

use crate::{Condition, Expr, Limit, Side, Statistic, Zone};

fn condition(statistic: &Statistic, limit: Limit) -> Condition {
    Condition { statistic: statistic.clone(), limit, min_records: 1 }
}

fn difference(to: &[i128], from: &[i128]) -> Vec<i128> {
    to.iter().zip(from).map(|(to, from)| to - from).collect()
}

/// The most sums that any statistic here reads.
const MAX_DIMS: usize = 6;

/// A way to deal a drift out to sites.
#[derive(Clone, Debug)]
struct Fleet {
    /// For every site but the last: its share in 1,024ths, and what it gains on its part of each sum, as a
    /// part of the reference. The last site has the rest.
    sites: Vec<(i128, Vec<f64>)>,
}

/// From sites that move as one to sites whose counts are far below zero.
fn fleet() -> impl Strategy<Value = Fleet> {
    (-6..2).prop_flat_map(|exponent| {
        let noise = 10f64.powi(exponent);
        vec((1..200_i128, vec(-noise..noise, MAX_DIMS)), 0..5).prop_map(|sites| Fleet { sites })
    })
}

impl Fleet {
    /// Shares that add up to 1, with drifts that add up to `drift`.
    fn deal(&self, reference: &[i128], drift: &[i128]) -> Vec<(f64, Vec<i128>)> {
        let mut last = (1.0, drift.to_vec());
        let mut points = Vec::new();
        for (share, gains) in &self.sites {
            let own: Vec<i128> = (0..drift.len())
                .map(|dim| drift[dim] * share / 1024 + (gains[dim] * reference[dim] as f64) as i128)
                .collect();
            last = (last.0 - *share as f64 / 1024.0, difference(&last.1, &own));
            points.push((*share as f64 / 1024.0, own));
        }
        points.push(last);
        points
    }

    fn total_margin(&self, zone: &Zone, reference: &[i128], point: &[i128]) -> f64 {
        let sites = self.deal(reference, &difference(point, reference));
        sites.iter().map(|(share, drift)| zone.margin(*share, drift)).sum()
    }

    /// Together these two make a function concave. Margins are bounds, so each holds up to their rounding.
    fn check_shape(&self, zone: &Zone, reference: &[i128], point: &[i128]) -> Result<(), TestCaseError> {
        let drift = difference(point, reference);
        let whole = zone.margin(1.0, &drift);
        let (mut total, mut size) = (0.0, zone.guard_weight + whole.abs());
        for (share, drift) in self.deal(reference, &drift) {
            let margin = zone.margin(share, &drift);
            // A power of two leaves the rounding as it is. Another factor would not, and for a standard deviation that is
            // near zero beside its mean, the margin is little but its allowance for rounding.
            let scaled = zone.margin(4.0 * share, &drift.iter().map(|sum| 4 * sum).collect::<Vec<_>>());
            prop_assert!(margin.is_finite());
            let rounding = 1e-7 * (zone.guard_weight + margin.abs());
            prop_assert!((scaled - 4.0 * margin).abs() <= rounding, "not homogeneous: {scaled}, {margin}");
            total += margin;
            size += margin.abs();
        }
        prop_assert!(total <= whole + 1e-7 * size, "not superadditive: {total} > {whole}");
        Ok(())
    }
}

/// The hardest limit for a zone around `from` that must reject `to`: just short of `to`.
/// `None` if the two are too close to tell apart.
fn limit_between(from: f64, to: f64, error: f64, fires_above: bool) -> Option<Limit> {
    let threshold = to + error * (from - to).signum();
    ((from - to).abs() > 4.0 * error).then_some(if fires_above {
        Limit::Above(threshold)
    } else {
        Limit::Below(threshold)
    })
}

/// A limit that a move from `from` to `to` just fails to reach, and the side that lies beyond it.
fn limit_just_beyond(from: f64, to: f64, error: f64, fires_above: bool) -> (Limit, Side) {
    let threshold = if to > from { to + error } else { to - error };
    let limit = if fires_above { Limit::Above(threshold) } else { Limit::Below(threshold) };
    (limit, if (to > from) == fires_above { Side::Across } else { Side::Safe })
}

/// Correlation as an operator would write it, over the built-in's own sums.
fn correlation_as_expression() -> Statistic {
    use crate::Binary::{Div, Mul, Sub};
    use crate::Unary::{Pow, Sqrt};
    let variance = |x, xx| Expr::Mean(xx).binary(Sub, Expr::Mean(x).unary(Pow(2.0)));
    let covariance = Expr::Mean(4).binary(Sub, Expr::Mean(0).binary(Mul, Expr::Mean(1)));
    let formula = covariance.binary(Div, variance(0, 2).binary(Mul, variance(1, 3)).unary(Sqrt));
    Statistic::Expression { decimals: vec![0; 5], formula }
}
