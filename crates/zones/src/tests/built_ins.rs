//! Every built-in, on both sides of the limit, against the textbook.

use proptest::prelude::*;
use proptest::test_runner::{TestCaseResult, TestRunner};

use super::records::{Record, built_ins, sums, textbook_value, window_pair};
use super::{
    Fleet, condition, correlation_as_expression, difference, fleet, limit_between, limit_just_beyond,
};
use crate::{Condition, Finding, Limit, Side, Statistic, Zone};

#[derive(Debug)]
struct Case {
    before: Vec<Record>,
    after: Vec<Record>,
    fleet: Fleet,
    fires_above: bool,
    /// Where a limit that is not tied to `after` lies, from the value before and as a part of its size.
    offset: f64,
}

impl Case {
    /// The zone around `before`, for a limit at `offset`.
    fn zone(&self, statistic: &Statistic, min_records: u64) -> Option<Zone> {
        let value = textbook_value(statistic, &self.before)?;
        let limit = Limit::Above(value + self.offset * (value.abs() + 0.1));
        Condition { statistic: statistic.clone(), limit, min_records }.zone(&sums(statistic, &self.before))
    }
}

fn for_every_built_in(property: impl Fn(&Statistic, &Case) -> TestCaseResult) {
    let case = (window_pair(), fleet(), any::<bool>(), -2.0..2.0).prop_map(
        |((before, after), fleet, fires_above, offset)| Case { before, after, fleet, fires_above, offset },
    );
    for statistic in built_ins().into_iter().chain([correlation_as_expression()]) {
        let cases = ProptestConfig::default().cases.max(2000);
        let mut runner =
            TestRunner::new(ProptestConfig { cases, failure_persistence: None, ..Default::default() });
        if let Err(failure) = runner.run(&case, |case| property(&statistic, &case)) {
            panic!("{statistic:?}: {failure}");
        }
    }
}

fn textbook_error(value: f64) -> f64 {
    1e-9 * (value.abs() + 1.0)
}

#[test]
fn values_agree_with_the_textbook() {
    for_every_built_in(|statistic, case| {
        let finding = condition(statistic, Limit::Above(f64::MAX)).judge(&sums(statistic, &case.after));
        match (finding, textbook_value(statistic, &case.after)) {
            (Finding::Safe(value), Some(expected)) if (value - expected).abs() <= textbook_error(value) => {
                Ok(())
            }
            (Finding::Undefined(_), None) => Ok(()),
            both => Err(TestCaseError::fail(format!("{both:?}"))),
        }
    });
}

#[test]
fn margins_are_concave_homogeneous_and_finite() {
    for_every_built_in(|statistic, case| match case.zone(statistic, 1) {
        Some(zone) => {
            case.fleet.check_shape(&zone, &sums(statistic, &case.before), &sums(statistic, &case.after))
        }
        None => Ok(()),
    });
}

#[test]
fn margins_never_add_up_to_more_than_zero_across_the_limit() {
    for_every_built_in(|statistic, case| {
        let values = textbook_value(statistic, &case.before).zip(textbook_value(statistic, &case.after));
        let limit =
            values.and_then(|(from, to)| limit_between(from, to, textbook_error(to), case.fires_above));
        let (reference, point) = (sums(statistic, &case.before), sums(statistic, &case.after));
        if let Some(zone) = limit.and_then(|limit| condition(statistic, limit).zone(&reference)) {
            prop_assert!(zone.margin(1.0, &difference(&point, &reference)) <= 0.0);
            prop_assert!(case.fleet.total_margin(&zone, &reference, &point) <= 0.0);
        }
        Ok(())
    });
}

#[test]
fn the_zone_for_the_other_side_rejects_a_value_that_has_not_quite_crossed() {
    for_every_built_in(|statistic, case| {
        let values = textbook_value(statistic, &case.before).zip(textbook_value(statistic, &case.after));
        let Some((from, to)) = values else { return Ok(()) };
        let (reference, point) = (sums(statistic, &case.before), sums(statistic, &case.after));
        let (limit, side) = limit_just_beyond(from, to, textbook_error(to), case.fires_above);
        if let Some(zone) = condition(statistic, limit).zone_for(&reference, side) {
            prop_assert!(zone.margin(1.0, &difference(&point, &reference)) <= 0.0);
            prop_assert!(case.fleet.total_margin(&zone, &reference, &point) <= 0.0);
        }
        let far_off = condition(statistic, Limit::Above(from + case.offset * (from.abs() + 0.1)));
        for zone in
            [Side::Safe, Side::Across].into_iter().filter_map(|side| far_off.zone_for(&reference, side))
        {
            case.fleet.check_shape(&zone, &reference, &point)?;
        }
        Ok(())
    });
}

#[test]
fn no_zone_accepts_an_undefined_value() {
    for_every_built_in(|statistic, case| {
        if let (Some(zone), None) = (case.zone(statistic, 1), textbook_value(statistic, &case.after)) {
            let drift = difference(&sums(statistic, &case.after), &sums(statistic, &case.before));
            prop_assert!(zone.margin(1.0, &drift) <= 0.0);
        }
        Ok(())
    });
}

#[test]
fn no_zone_accepts_a_count_on_the_other_side_of_min_records() {
    for_every_built_in(|statistic, case| {
        let (reference, point) = (sums(statistic, &case.before), sums(statistic, &case.after));
        let [before, after] =
            [&reference, &point].map(|sums| condition(statistic, Limit::Above(0.0)).count(sums));
        let min_records = if after < before { after + 1 } else { after };
        if let (Some(zone), true) = (case.zone(statistic, min_records as u64), before != after) {
            prop_assert!(zone.margin(1.0, &difference(&point, &reference)) <= 0.0);
            prop_assert!(case.fleet.total_margin(&zone, &reference, &point) <= 0.0);
        }
        Ok(())
    });
}

#[test]
fn every_defined_reference_has_a_zone() {
    for_every_built_in(|statistic, case| {
        // One record can make such a quantile jump over empty buckets, so it has no room at all.
        let on_a_bound = textbook_value(statistic, &case.before)
            .map(|value| matches!(statistic, Statistic::Quantile { bounds, .. } if bounds.contains(&value)));
        if on_a_bound == Some(false) && case.offset.abs() > 1e-3 {
            prop_assert!(case.zone(statistic, 1).is_some());
        }
        Ok(())
    });
}
