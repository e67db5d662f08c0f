//! Statistics of a mix of categories. Below, c is a category's count and p is `c / n`.

use std::f64::consts::LN_2;

use super::{Goal, Risk};
use crate::builder::Builder;
use crate::convex::{Convex, Linear};
use crate::interval::Interval;

/// A category may shrink by this factor before a chord takes over from `p ln p`.
const KNEE_FACTOR: f64 = 8.0;

/// Entropy is minus the divergence from a "mix" of all ones.
pub(super) fn entropy(zone: &mut Builder, goal: Goal) -> Risk {
    relative_entropy(zone, goal.negated(), &vec![Interval::ZERO; zone.dims()])
}

pub(super) fn divergence(zone: &mut Builder, goal: Goal, mix: &[f64]) -> Risk {
    relative_entropy(zone, goal, &logarithms(mix))
}

/// The logarithm of each weight's part of their total.
pub(super) fn logarithms(mix: &[f64]) -> Vec<Interval> {
    let weights = mix.iter().map(|weight| Interval::around(*weight));
    let total: Interval = weights.clone().sum();
    weights.map(|weight| (weight / total).ln()).collect()
}

/// The zone of `Σ p (ln p − ln m) / ln 2`, which is convex.
fn relative_entropy(zone: &mut Builder, goal: Goal, ln_mix: &[Interval]) -> Risk {
    // A rare category has a steep logarithm. Treating it as this common costs under a tenth of the slack.
    let rarest = (goal.slack() / 16.0).clamp(f64::EPSILON, 0.01) / ln_mix.len() as f64;
    let limit = zone.n() * goal.limit;
    if goal.above {
        Risk::new(limit - nats_at_least(zone, ln_mix, rarest) / Interval::around(LN_2), 1.0)
    } else {
        Risk::new(bits_at_most(zone, ln_mix, rarest) - limit, 1.0)
    }
}

/// Gibbs' inequality: `Σ p ln p ≥ Σ p ln q` for any mix q, such as the reference's.
fn nats_at_least(zone: &Builder, ln_mix: &[Interval], rarest: f64) -> Linear {
    let weight = |index| Interval::point(zone.mean(index).max(rarest));
    let total: Interval = (0..ln_mix.len()).map(weight).sum();
    ln_mix
        .iter()
        .enumerate()
        .map(|(index, ln_m)| zone.sum(index) * ((weight(index) / total).ln() - *ln_m))
        .sum()
}

/// `p ln p ≤ p ln max(p, knee)`, which stays convex and finite when a site's p is negative.
pub(super) fn bits_at_most(zone: &mut Builder, ln_mix: &[Interval], rarest: f64) -> Convex {
    let term = |(index, ln_m): (usize, &Interval)| {
        let knee = (zone.mean(index) / KNEE_FACTOR).max(rarest);
        zone.surprise(zone.sum(index), knee) + zone.sum(index) * (Interval::point(knee).ln() - *ln_m)
    };
    ln_mix.iter().enumerate().map(term).sum::<Convex>() / Interval::around(LN_2)
}

/// `Σ p²` is convex: it is its own zone from above, and `p² ≥ 2qp − q²` bounds it from below.
pub(super) fn herfindahl(zone: &mut Builder, goal: Goal) -> Risk {
    let categories = 0..zone.dims();
    if goal.above {
        let twice_qc: Linear =
            categories.clone().map(|index| zone.sum(index) * (2.0 * zone.mean(index))).sum();
        let q_squared: Interval = categories.map(|index| Interval::point(zone.mean(index)).powi(2)).sum();
        Risk::new(zone.n() * (q_squared + goal.limit) - twice_qc, 1.0)
    } else {
        Risk::new(squares(zone) - zone.n() * goal.limit, 1.0)
    }
}

/// `Σ c² / n`. No proportion exceeds 1, so the cap of 2 leaves the guard at least half its worth.
pub(super) fn squares(zone: &mut Builder) -> Convex {
    (0..zone.dims()).map(|index| zone.square(zone.sum(index), 2.0)).sum()
}
