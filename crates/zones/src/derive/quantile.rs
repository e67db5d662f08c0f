//! A quantile over fixed buckets.

use super::{Goal, Risk};
use crate::builder::Builder;
use crate::convex::Linear;
use crate::interval::Interval;
use crate::statistic::buckets;

/// The quantile is above the limit exactly when less than `fraction` of the records are at or below it,
/// and how many are is linear in the counts.
pub(super) fn quantile(zone: &mut Builder, goal: Goal, fraction: f64, bounds: &[f64]) -> Risk {
    let at_reference: f64 = surpluses(goal.limit, fraction, bounds)
        .enumerate()
        .map(|(index, part)| zone.mean(index) * part.mid())
        .sum();
    let records = surplus_below(zone, goal.limit, fraction, bounds);
    let value_per_record = goal.slack() / at_reference.abs();
    Risk::new(records * (goal.sign() * value_per_record), value_per_record)
}

/// How many records are at or below `limit`, beyond `fraction` of all.
pub(super) fn surplus_below(zone: &Builder, limit: f64, fraction: f64, bounds: &[f64]) -> Linear {
    surpluses(limit, fraction, bounds).enumerate().map(|(index, part)| zone.sum(index) * part).sum()
}

/// What a record of each bucket adds to that.
fn surpluses(limit: f64, fraction: f64, bounds: &[f64]) -> impl Iterator<Item = Interval> {
    buckets(bounds).map(move |bucket| part_below(bucket, limit) - Interval::around(fraction))
}

/// How much of a bucket lies at or below `limit`.
fn part_below((start, end): (f64, f64), limit: f64) -> Interval {
    if limit > end {
        Interval::ONE
    } else if limit < start {
        Interval::ZERO
    } else if start == end {
        Interval::ZERO.hull(Interval::ONE)
    } else {
        let (start, end) = (Interval::around(start), Interval::around(end));
        ((-start + limit) / (end - start)).at_least(0.0).at_most(1.0)
    }
}
