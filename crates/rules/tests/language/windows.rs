//! Counts, sums and rates, and statistics with windows of their own.

use safezone_rules::{Rule, Window};
use safezone_zones::{Finding, Statistic, Undefined};

use crate::{compile, sums, value};

fn rule(expression: &str) -> Rule {
    compile(&[&value(expression)]).rules()[0].clone()
}

#[test]
fn counts_sums_and_rates_have_a_value_with_or_without_records() {
    for (expression, expected) in [
        ("count()", 3.0),
        ("sum(y)", 6.5),
        ("sum(x > 1)", 2.0),
        ("rate()", 3.0 / 600.0),
        ("rate(x / 3)[500ms]", 4.0),
        ("8 * rate(y)[1m] - count()", -32.0 / 15.0),
    ] {
        let rules = compile(&[&value(expression)]);
        let judge = |records: &[_]| rules.rules()[0].condition.judge(&sums(&rules, records)[0]);
        let found = judge(&[[0, 1, 5], [0, 2, 10], [0, 3, 50]]);
        assert!(
            [Finding::Safe(expected), Finding::Across(expected)].contains(&found),
            "{expression}: {found:?}"
        );
        assert_eq!(judge(&[]), Finding::Safe(0.0), "{expression}");
    }
}

#[test]
fn each_sum_has_its_own_window_and_the_farthest_count_comes_first() {
    let burn = rule("min(mean(x > 1)[5m], mean(x > 1)[1h])");
    assert_eq!(burn.sum_names, ["count[1h]", "count[5m]", "sum(x > 1)[5m]", "sum(x > 1)[1h]"]);
    assert_eq!(burn.pane_indexes, [0, 0, 1, 1]);
    assert_eq!(burn.condition.judge(&[100, 10, 5, 20]), Finding::Safe(0.2));
    assert_eq!(burn.condition.judge(&[100, 0, 0, 20]), Finding::Undefined(Undefined::TooFewRecords));

    let drop = rule("(rate() / rate() offset 1h)[5m]");
    assert_eq!(drop.windows, [Window::new(3000, 36_000), Window::new(3000, 0)]);
    assert_eq!(drop.condition.judge(&[100, 0]), Finding::Safe(0.0));
    assert_eq!(drop.condition.judge(&[0, 100]), Finding::Undefined(Undefined::TooFewRecords));
}

#[test]
fn one_window_throughout_keeps_the_statistic_and_its_zone() {
    let entropy = rule("entropy(origin)[1m] offset 2m");
    assert_eq!(entropy.windows, [Window::new(600, 1200); 3]);
    assert!(matches!(rule("mean(x)[1m] / mean(y)[1m]").condition.statistic, Statistic::Expression { .. }));
    assert_ne!(entropy.fingerprint, rule("entropy(origin)[1m]").fingerprint);
}
