//! Counts, sums and rates, and formulas over several windows.

use proptest::prelude::*;
use proptest::sample::select;

use super::{difference, fleet};
use crate::Binary::{Add, Div, Max, Min, Mul, Sub};
use crate::Expr::{Constant, Total};
use crate::{Condition, Finding, Limit, Side, Statistic, Unary, Undefined};

pub const DIMS: usize = 4;

pub fn condition(statistic: &Statistic, limit: Limit) -> Condition {
    Condition { statistic: statistic.clone(), limit, min_records: 0 }
}

pub fn count() -> Statistic {
    Statistic::Totals { decimals: vec![0], formula: Total(0), divisors: vec![] }
}

/// Over the requests and errors of a long window, and then those of a short one.
pub fn burn_rate() -> Statistic {
    let lower = Total(1).binary(Div, Total(0)).binary(Min, Total(3).binary(Div, Total(2)));
    Statistic::Totals {
        decimals: vec![0; 4],
        formula: lower.binary(Div, Constant(0.001)),
        divisors: vec![0, 2],
    }
}

pub fn statistic() -> impl Strategy<Value = Statistic> {
    let leaf = prop_oneof![
        3 => (0..DIMS).prop_map(Total),
        1 => (-20..40).prop_map(|tenths| Constant(f64::from(tenths) / 10.0)),
    ];
    let formula = leaf.prop_recursive(3, 8, 2, |operand| {
        prop_oneof![
            1 => (select(vec![Unary::Neg, Unary::Abs, Unary::Sqrt]), operand.clone())
                .prop_map(|(function, a)| a.unary(function)),
            6 => (select(vec![Add, Sub, Mul, Div, Div, Min, Max]), operand.clone(), operand)
                .prop_map(|(function, a, b)| a.binary(function, b)),
        ]
    });
    formula.prop_map(|formula| Statistic::Totals { decimals: vec![0, 1, 0, 3], formula, divisors: vec![] })
}

pub fn sums() -> impl Strategy<Value = Vec<i128>> {
    let count = || prop_oneof![0..3_i128, 0..100_000_i128];
    let sum = || prop_oneof![-2..3_i128, -10_000..100_000_i128];
    (count(), sum(), count(), sum()).prop_map(|sums| <[i128; DIMS]>::from(sums).to_vec())
}

fn side(finding: Finding) -> Option<bool> {
    match finding {
        Finding::Safe(_) => Some(false),
        Finding::Across(_) => Some(true),
        Finding::Undefined(_) => None,
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    /// The limit is the point's own value, or the next number: one of the two is the hardest there is.
    #[test]
    fn no_zone_accepts_a_point_with_another_finding(
        statistic in statistic(),
        (reference, far, nearness) in (sums(), sums(), select(vec![1, 10, 10_000])),
        (fleet, min_records) in (fleet(), select(vec![0, 0, 2, 50_000])),
    ) {
        let point: Vec<i128> = reference.iter().zip(far).map(|(from, to)| from + (to - from) / nearness).collect();
        let value = match condition(&statistic, Limit::Above(f64::MAX)).judge(&point) {
            Finding::Safe(value) => value,
            _ => 1e30,
        };
        for limit in [Limit::Above(value), Limit::Above(value.next_down()), Limit::Below(value), Limit::Below(value.next_up())] {
            let condition = Condition { min_records, ..condition(&statistic, limit) };
            let changed = side(condition.judge(&reference)) != side(condition.judge(&point));
            for wrong in [Side::Safe, Side::Across].into_iter().filter(|it| condition.judge(&point).side() != Some(*it)) {
                let margin = condition.zone_for(&reference, wrong).map(|zone| fleet.total_margin(&zone, &reference, &point));
                prop_assert!(margin <= Some(0.0), "{limit:?}, {wrong:?}");
            }
            if let Some(zone) = condition.zone(&reference).filter(|_| changed) {
                prop_assert!(zone.margin(1.0, &difference(&point, &reference)) <= 0.0, "{limit:?}");
                prop_assert!(fleet.total_margin(&zone, &reference, &point) <= 0.0, "{limit:?}");
            }
        }
    }
}

#[test]
fn an_empty_window_is_zero_and_has_a_zone_on_either_side() {
    for (limit, finding, room) in
        [(Limit::Above(0.0), Finding::Safe(0.0), 0), (Limit::Below(10.0), Finding::Across(0.0), 9)]
    {
        let condition = condition(&count(), limit);
        let zone = condition.zone(&[0]).unwrap();
        assert_eq!(condition.judge(&[0]), finding);
        assert!(zone.margin(1.0, &[room]) > 0.0 && zone.margin(1.0, &[room + 1]) < 0.0);
    }
}

#[test]
fn a_burn_rate_keeps_its_zone_right_up_to_the_limit_however_traffic_grows() {
    let reference = [120_000, 120, 10_000, 50];
    let zone = condition(&burn_rate(), Limit::Above(14.4)).zone(&reference).unwrap();
    let margin = |errors| zone.margin(1.0, &difference(&[1_000_000, errors, 500_000, 14_000], &reference));
    assert!(margin(14_399) > 0.0 && margin(14_401) < 0.0);
}

#[test]
fn a_ratio_that_grows_as_its_divisors_window_empties_is_not_back_once_it_has() {
    let formula = Total(0).binary(Div, Total(1));
    let drop = Statistic::Totals { decimals: vec![0; 2], formula, divisors: vec![1] };
    let (above, below) = (condition(&drop, Limit::Above(20.0)), condition(&drop, Limit::Below(2.0)));
    let too_few = Finding::Undefined(Undefined::TooFewRecords);
    assert_eq!(above.judge(&[70, 0]), Finding::Undefined(Undefined::OutOfDomain));
    assert!(above.may_hide_a_crossing(&[70, 0]) && above.zone(&[0, 0]).is_none());
    assert_eq!([above.judge(&[0, 0]), below.judge(&[70, 0])], [too_few; 2]);
    // A customer that has gone quiet has no share of errors in the short window, and so no burn rate.
    assert_eq!(condition(&burn_rate(), Limit::Above(14.4)).judge(&[70, 70, 0, 0]), too_few);
}

#[test]
fn a_ratio_to_a_window_with_no_records_has_a_zone_until_it_has_one() {
    let formula = Total(1).binary(Div, Total(0));
    let drop =
        condition(&Statistic::Totals { decimals: vec![0; 2], formula, divisors: vec![0] }, Limit::Below(0.5));
    assert_eq!(drop.judge(&[0, 70]), Finding::Undefined(Undefined::TooFewRecords));
    let zone = drop.zone(&[0, 70]).unwrap();
    assert!(zone.margin(1.0, &[0, 5000]) > 0.0 && zone.margin(1.0, &[1, 0]) < 0.0);
}
