//! A quantile over fixed buckets.

use super::{Goal, Risk};
use crate::builder::Builder;
use crate::convex::Linear;
use crate::interval::Interval;
use crate::statistic::buckets;

/// The quantile is above the limit exactly when less than `fraction` of the records are at or below it,
/// and how many are is linear in the counts.
pub(super) fn quantile(zone: &mut Builder, goal: Goal, fraction: f64, bounds: &[f64]) -> Risk {
    let excess: Vec<Interval> =
        buckets(bounds).map(|bucket| part_below(bucket, goal.limit) - Interval::around(fraction)).collect();
    let at_reference: f64 =
        excess.iter().enumerate().map(|(index, part)| zone.mean(index) * part.mid()).sum();
    let records: Linear = excess.iter().enumerate().map(|(index, part)| zone.sum(index) * *part).sum();
    let value_per_record = goal.slack() / at_reference.abs();
    Risk::new(records * (goal.sign() * value_per_record), value_per_record)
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
