//! The margins of keyed rules, against exact findings.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;

use super::records::{built_ins, sums, window_pair};
use super::totals::{self, burn_rate, count};
use crate::{Condition, Finding, KeyZones, Limit, Statistic};

const PROPORTION: Statistic = Statistic::Mean { decimals: 0 };

fn zones(statistic: &Statistic, limit: Limit, min_records: u64) -> KeyZones {
    Condition { statistic: statistic.clone(), limit, min_records }.key_zones().unwrap()
}

/// The limits are the total's own value and its neighbours, and `min_records` is near its count: the hardest there are.
fn check(statistic: &Statistic, sites: &[Vec<i128>], beyond: i128) -> Result<(), TestCaseError> {
    let total = Vec::from_iter((0..statistic.dims()).map(|dim| sites.iter().map(|sums| sums[dim]).sum()));
    let unguarded = totals::condition(statistic, Limit::Above(f64::MAX));
    let value = unguarded.judge(&total).value().unwrap_or(1.0);
    let min_records = (unguarded.count(&total) + beyond).max(0) as u64;
    let thresholds = [value, value.next_down(), value.next_up(), value / 2.0, value * 2.0];
    for limit in thresholds.into_iter().flat_map(|it| [Limit::Above(it), Limit::Below(it)]) {
        let condition = Condition { statistic: statistic.clone(), limit, min_records };
        let Some(zones) = condition.key_zones() else { continue };
        // The first site has the whole share, so that shares add up exactly.
        let add_up = |margin: fn(&KeyZones, f64, &[i128]) -> f64| -> f64 {
            sites.iter().enumerate().map(|(nth, sums)| margin(&zones, f64::from(nth == 0), sums)).sum()
        };
        prop_assert!(sites.iter().all(|sums| zones.tilted(0.0, sums) <= zones.calm(0.0, sums)));
        for (sums, share) in sites.iter().chain([&total]).flat_map(|sums| [(sums, 0.0), (sums, 1.0)]) {
            let mut slots = Vec::from_iter([0].iter().chain(sums).map(|&sum| [sum as f64; crate::LANES]));
            let margin = match zones.needs_witness() {
                true => zones.calm(0.0, sums).min(zones.calm(1.0, sums)),
                false => zones.tilted(share, sums),
            };
            prop_assert!(margin >= 0.0 || !zones.clearly_calm(share, &mut slots)[0], "{condition:?}");
        }
        if matches!(condition.judge(&total), Finding::Across(_)) {
            prop_assert!(add_up(KeyZones::calm) < 0.0, "{condition:?}");
            prop_assert!(add_up(KeyZones::tilted) + (zones.slack() as f64) < 0.0, "{condition:?}");
        } else if condition.count(&total) >= zones.least_records().into() {
            prop_assert!(add_up(KeyZones::firing) <= 0.0, "{condition:?}");
        }
    }
    Ok(())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn no_margins_prove_a_wrong_side_of_a_built_in((_, window) in window_pair(), beyond in -1..2_i128) {
        for statistic in built_ins() {
            check(&statistic, &Vec::from_iter(window.iter().map(|it| sums(&statistic, &[*it]))), beyond)?;
        }
    }

    #[test]
    fn no_margins_prove_a_wrong_side_of_totals(
        statistic in prop_oneof![4 => totals::statistic(), 1 => Just(burn_rate())],
        (sites, beyond) in (vec(totals::sums(), 1..4), select(vec![-1_000_000, -1, 0, 1])),
    ) {
        check(&statistic, &sites, beyond)?;
    }

    #[test]
    fn no_margins_prove_a_wrong_side_of_an_error_ratio(sites in vec((0..3_000_i128, 0..100_i128), 1..4)) {
        check(&PROPORTION, &Vec::from_iter(sites.into_iter().map(|(good, bad)| vec![good + bad, bad])), 0)?;
    }
}

#[test]
fn many_keys_are_found_calm_at_once_just_as_one_by_one() {
    let zones = zones(&PROPORTION, Limit::Above(0.05), 1000);
    let errors = std::array::from_fn(|errors| errors as f64);
    let expected = errors.map(|errors| zones.tilted(0.0, &[701, errors as i128]) >= 0.0);
    assert!(expected.contains(&true) && expected.contains(&false));
    assert_eq!(zones.clearly_calm(0.0, &mut vec![errors, [701.0; crate::LANES], errors]), expected);
}

#[test]
fn min_records_gives_slack_however_errors_are_counted() {
    let near = |margin: f64, exact: f64| (margin - exact).abs() < 1e-5;
    let errors = zones(&PROPORTION, Limit::Above(0.05), 1000);
    assert!(near(errors.calm(0.0, &[200, 3]), 7.0) && near(errors.tilted(0.0, &[200, 3]), 5.0));
    assert!(near(errors.firing(0.0, &[200, 30]), 20.0));
    let successes = zones(&PROPORTION, Limit::Below(0.95), 1000);
    let ratio = zones(&Statistic::Ratio { decimals: [0, 0] }, Limit::Above(0.05), 1000);
    let quantile = Statistic::Quantile { fraction: 0.95, bounds: vec![1.0, 2.0] };
    let quantile = zones(&quantile, Limit::Above(1.0), 1000);
    let burn = zones(&burn_rate(), Limit::Above(50.0), 1000);
    assert_eq!(
        [errors, successes, ratio, quantile, burn].map(|it| (it.slack(), it.can_fire())),
        [(10, true); 5]
    );
    assert_eq!(
        [100, 500, 10_000].map(|least| zones(&PROPORTION, Limit::Above(0.05), least).slack()),
        [2, 10, 100]
    );
    assert_eq!(zones(&PROPORTION, Limit::Above(0.3), 100).slack(), 10);
}

#[test]
fn a_rule_with_few_min_records_is_not_tilted() {
    let zones = zones(&PROPORTION, Limit::Above(0.05), 10);
    assert!(zones.slack() == 0 && zones.tilted(0.0, &[200, 3]) == zones.calm(0.0, &[200, 3]));
}

#[test]
fn one_record_over_a_count_is_a_debt_of_one_unit() {
    let zones = zones(&count(), Limit::Above(500.0), 0);
    assert_eq!(zones.calm(0.0, &[1]).floor(), -1.0);
    assert!(zones.firing(0.0, &[501]) + zones.firing(1.0, &[0]) > 0.0 && !zones.needs_witness());
}

#[test]
fn floors_lose_nothing_of_a_count() {
    let zones = zones(&count(), Limit::Above(1000.0), 0);
    assert_eq!([1, 2, 7].map(|records| zones.firing(0.0, &[records]).floor()), [1.0, 2.0, 7.0]);
    for (share, records) in [(0.000_625, 0), (0.0019, 1), (0.2505, 250)] {
        let left = zones.calm(zones.useful_share(share), &[records]);
        assert!((0.0..0.001).contains(&left), "{share} leaves {left}");
    }
}

#[test]
fn one_record_is_a_witness_against_silence() {
    let zones = zones(&count(), Limit::Below(1.0), 0);
    assert!(zones.needs_witness() && zones.calm(1.0, &[0]) < 0.0 && zones.calm(0.0, &[0]) == 0.0);
    assert!(zones.calm(1.0, &[1]) >= 0.0);
    assert!(zones.calm(0.0, &[1]).floor() + zones.calm(1.0, &[0]).floor() >= 0.0);
}
