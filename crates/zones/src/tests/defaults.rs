//! Default zones, against exact findings.

use proptest::collection::vec;
use proptest::prelude::*;

use super::records::{built_ins, sums, textbook_value, window_pair};
use super::totals::{self, burn_rate, count};
use super::{condition, limit_between};
use crate::{Condition, Finding, Limit, Statistic};

fn is_across(condition: &Condition, sums: &[i128]) -> bool {
    matches!(condition.judge(sums), Finding::Across(_))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    /// Each record is a site of its own, and the limit is one that their total only just crosses.
    #[test]
    fn margins_add_up_to_less_than_zero_across_the_limit((_, window) in window_pair(), fires_above in any::<bool>()) {
        for statistic in built_ins() {
            let total = sums(&statistic, &window);
            let Finding::Safe(value) = condition(&statistic, Limit::Above(f64::MAX)).judge(&total) else { continue };
            let limit = if fires_above { Limit::Above(value.next_down()) } else { Limit::Below(value.next_up()) };
            let Some(zone) = condition(&statistic, limit).default_zone() else { continue };
            let share = 1.0 / window.len() as f64;
            let margins: f64 = window.iter().map(|record| zone.margin(share, &sums(&statistic, &[*record]))).sum();
            prop_assert!(zone.margin(1.0, &total) < 0.0 && margins < 0.0, "{statistic:?}");
        }
    }

    #[test]
    fn a_default_zone_holds_the_whole_safe_side((_, window) in window_pair(), fires_above in any::<bool>()) {
        for statistic in built_ins() {
            let total = sums(&statistic, &window);
            let Some(value) = textbook_value(&statistic, &window) else { continue };
            let far = if fires_above { f64::MAX } else { f64::MIN };
            let limit = limit_between(far, value, 1e-4 * (1.0 + value.abs()), fires_above);
            let has_no_room = match &statistic {
                Statistic::Ratio { .. } => total[2] < 0,
                Statistic::Quantile { bounds, .. } => bounds.contains(&value),
                _ => false,
            };
            if let Some(zone) = limit.and_then(|limit| condition(&statistic, limit).default_zone()) {
                prop_assert!(has_no_room || zone.margin(1.0, &total) >= 0.0, "{statistic:?}");
                prop_assert!(zone.margin(0.25, &vec![0; total.len()]) == 0.0);
            }
        }
    }

    #[test]
    fn margins_over_totals_add_up_to_less_than_zero_across_the_limit(
        statistic in totals::statistic(),
        sites in vec(totals::sums(), 4),
        fires_above in any::<bool>(),
    ) {
        let total: Vec<i128> = (0..totals::DIMS).map(|dim| sites.iter().map(|sums| sums[dim]).sum()).collect();
        if let Finding::Safe(value) = totals::condition(&statistic, Limit::Above(f64::MAX)).judge(&total) {
            let limit = if fires_above { Limit::Above(value.next_down()) } else { Limit::Below(value.next_up()) };
            let condition = totals::condition(&statistic, limit);
            if let Some(zone) = condition.default_zone() {
                prop_assert!(is_across(&condition, &total));
                prop_assert!(sites.iter().map(|sums| zone.margin(0.25, sums)).sum::<f64>() < 0.0);
            }
        }
    }
}

#[test]
fn an_error_ratio_has_the_margin_of_its_unspent_errors() {
    let zone =
        |limit| condition(&Statistic::Mean { decimals: 0 }, Limit::Above(limit)).default_zone().unwrap();
    assert!((zone(0.05).margin(0.1, &[1000, 20]) - 30.0).abs() < 1e-9);
    assert!(zone(0.0).margin(0.1, &[1000, 0]) == 0.0, "with a limit of 0, no errors must be enough");
}

#[test]
fn a_count_has_a_default_zone_above_but_not_below() {
    let zone = |limit| totals::condition(&count(), limit).default_zone();
    assert!((zone(Limit::Above(100.0)).unwrap().margin(0.25, &[20]) - 5.0).abs() < 1e-9);
    assert!(zone(Limit::Above(0.0)).unwrap().margin(0.25, &[0]) == 0.0);
    assert!(zone(Limit::Below(100.0)).is_none());
}

#[test]
fn a_burn_rate_has_a_default_zone_that_a_short_spike_does_not_leave() {
    let zone = totals::condition(&burn_rate(), Limit::Above(14.4)).default_zone().unwrap();
    assert!(zone.margin(0.1, &[12_000, 50, 1000, 40]) > 0.0);
    assert!(zone.margin(0.1, &[12_000, 200, 1000, 40]) < 0.0);
}
