//! A zone that accepted nothing would be sound. These tests show that ours are worth having.

use super::records::{Record, built_ins, ordinary_window, sums, textbook_value};
use super::{condition, correlation_as_expression};
use crate::{Limit, Statistic, Zone};

/// Every statistic's zone around an ordinary window, with the limit on either side and `slack` of the value away.
fn zones(slack: f64) -> impl Iterator<Item = (Statistic, Zone, f64)> {
    let statistics = built_ins().into_iter().chain([correlation_as_expression()]);
    statistics.flat_map(move |statistic| {
        [-slack, slack].map(|slack| {
            let value = textbook_value(&statistic, &ordinary_window()).expect("defined");
            let condition = condition(&statistic, Limit::Above(value * (1.0 + slack)));
            let zone = condition.zone(&sums(&statistic, &ordinary_window()));
            (statistic.clone(), zone.unwrap_or_else(|| panic!("no zone for {condition:?}")), value * slack)
        })
    })
}

#[test]
fn the_margin_at_the_reference_is_the_distance_to_the_limit() {
    for (statistic, zone, distance) in [1e-8, 1e-3, 0.5].into_iter().flat_map(zones) {
        let margin = zone.margin(1.0, &vec![0; statistic.dims()]);
        assert!((margin / distance.abs() - 1.0).abs() < 1e-3, "{statistic:?}: {margin}, not {distance}");
    }
}

#[test]
fn next_to_the_limit_a_margin_still_follows_the_value() {
    let before = ordinary_window();
    // A thousandth of the window, which moves the value by far more than the slack.
    let arrived = &[Record { copies: 200_000, ..before[3] }];
    for (statistic, zone, distance) in zones(1e-8) {
        let value = |window: &[_]| textbook_value(&statistic, window).expect("defined");
        let gain = (value(&before) - value(&[&before[..], arrived].concat())) * distance.signum();
        let margin = zone.margin(1.0, &sums(&statistic, arrived));
        assert!((margin / gain - 1.0).abs() < 0.1, "{statistic:?}: {margin}, not {gain}");
    }
}

#[test]
fn more_or_less_of_the_same_traffic_stays_in_the_zone() {
    for (statistic, zone, _) in zones(1e-8) {
        for tenths in [-9, 1000] {
            let drift: Vec<_> =
                sums(&statistic, &ordinary_window()).iter().map(|sum| sum * tenths / 10).collect();
            assert!(zone.margin(1.0, &drift) > 0.0, "{statistic:?}");
        }
    }
}

#[test]
fn an_empty_window_has_a_zone_that_the_first_record_breaks() {
    for statistic in built_ins() {
        let mut sums = vec![0; statistic.dims()];
        let zone = condition(&statistic, Limit::Below(1.0)).zone(&sums).expect("a zone");
        assert!(zone.margin(1.0 / 1024.0, &sums) > 0.0);
        sums[0] = 1;
        assert!(zone.margin(1.0, &sums) < 0.0);
    }
}

#[test]
fn an_expression_keeps_its_zone_when_a_variance_is_a_millionth_of_its_mean_squared() {
    let sums = [601, 600, 832 + 600 * 825, 600, 832 * 832 + 600 * 825 * 825, 600 * 825];
    let zone = condition(&correlation_as_expression(), Limit::Above(-0.99)).zone(&sums).expect("a zone");
    assert!((zone.margin(1.0, &[0; 6]) - 0.01).abs() < 1e-6);
}
