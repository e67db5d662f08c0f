//! From records to a rule's value.

use safezone_zones::{Finding, Statistic};

use crate::{Record, compile, sums, value};

/// x is 1, 2, 3, 6 and y is 0.5, 1.5, 1, 5.
const RECORDS: [Record; 4] = [[0, 1, 5], [0, 2, 15], [1, 3, 10], [2, 6, 50]];

fn assert_value(expression: &str, expected: f64) {
    let rules = compile(&[&value(expression)]);
    let finding = rules.rules()[0].condition.judge(&sums(&rules, &RECORDS)[0]);
    let (Finding::Safe(found) | Finding::Across(found)) = finding else {
        panic!("{expression}: {finding:?}")
    };
    assert!((found - expected).abs() <= 1e-9 * expected.abs(), "{expression} is {found}, not {expected}");
}

#[test]
fn a_statistic_over_numbers_has_one_value_alone_or_in_a_formula() {
    for (statistic, expected) in [
        ("mean(y)", 2.0),
        ("ratio(y, x)", 8.0 / 12.0),
        ("variance(y)", 3.125),
        ("stddev(x)", 3.5f64.sqrt()),
        ("covariance(x, y)", 3.125),
        ("correlation(x, y)", 3.125 / (3.5f64 * 3.125).sqrt()),
        ("slope(y, x)", 3.125 / 3.5),
        ("cosine(x, y)", 36.5 / (50.0f64 * 28.5).sqrt()),
    ] {
        let built_in = compile(&[&value(statistic)]).rules()[0].condition.statistic.clone();
        assert!(!matches!(built_in, Statistic::Expression { .. }), "{statistic}");
        assert_value(statistic, expected);
        assert_value(&format!("2 * {statistic}"), 2.0 * expected);
    }
}

#[test]
fn a_statistic_over_counts_includes_other() {
    assert_value("entropy(origin)", 1.5);
    assert_value("herfindahl(origin)", 0.375);
    assert_value("kl_divergence(origin, {west: 2, 'east': 1, other: 1})", 0.25);
    assert_value("quantile(y, 0.625, [1, 2, 10])", 1.5);
}

#[test]
fn a_formula_follows_the_usual_precedence() {
    assert_value("mean(x^2) / mean(x)^2", 12.5 / 9.0);
    assert_value("-mean(x)^2 + 2^3^2 - 8 / 4 / 2 - 1", -9.0 + 512.0 - 1.0 - 1.0);
    assert_value("mean(x)^-1 * max(abs(-2), log(exp(sqrt(mean(y) * 8))))", 4.0 / 3.0);
    assert_value("variance(x / 3) + mean(x / -0.4)", 3.5 / 9.0 - 7.5);
    assert_value("mean(x >= 3 and origin != 'other')", 0.25);
}
