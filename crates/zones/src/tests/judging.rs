//! Values where floating point would go wrong.

use proptest::prelude::*;
use proptest::sample::select;

use super::records::built_ins;
use super::{MAX_DIMS, condition, correlation_as_expression};
use crate::{Binary, Condition, Expr, Finding, Limit, Statistic, Unary, Undefined};

fn assert_exactly(statistic: &Statistic, sums: &[i128], value: f64) {
    for limit in [Limit::Above(value), Limit::Below(value)] {
        assert_eq!(condition(statistic, limit).judge(sums), Finding::Safe(value), "{statistic:?}");
        assert!(condition(statistic, limit).zone(sums).is_none(), "{statistic:?}");
    }
    for limit in [Limit::Above(value.next_down()), Limit::Below(value.next_up())] {
        assert_eq!(condition(statistic, limit).judge(sums), Finding::Across(value), "{statistic:?}");
    }
}

fn of_one_mean(formula: Expr) -> Statistic {
    Statistic::Expression { decimals: vec![0], formula }
}

#[test]
fn a_value_exactly_at_the_limit_is_not_across() {
    assert_exactly(&Statistic::Mean { decimals: 1 }, &[5, 30], 0.6);
    assert_exactly(&Statistic::StdDev { decimals: 1 }, &[2, 0, 18], 0.3);
    assert_exactly(&Statistic::Correlation, &[2, 0, 0, 3, 75, 9], 0.6);
    assert_exactly(&Statistic::Entropy { categories: 3 }, &[7, 0, 7], 1.0);
    assert_exactly(&Statistic::Entropy { categories: 5 }, &[12, 3, 3, 3, 3], 2.0);
    assert_exactly(&Statistic::Entropy { categories: 2 }, &[9, 0], 0.0);
    assert_exactly(&Statistic::Divergence { mix: vec![0.1, 0.2, 0.7] }, &[3, 6, 21], 0.0);
    assert_exactly(&Statistic::Quantile { fraction: 0.99, bounds: vec![0.1, 0.3] }, &[0, 99, 1], 0.3);
    assert_exactly(&of_one_mean(Expr::Mean(0).binary(Binary::Mul, Expr::Constant(0.1))), &[1, 3], 0.3);
    let there_and_back = Expr::Mean(0).unary(Unary::Log).unary(Unary::Exp);
    assert_exactly(&of_one_mean(there_and_back.binary(Binary::Sub, Expr::Mean(0))), &[3, 7], 0.0);
}

#[test]
fn huge_means_do_not_drown_a_small_variance() {
    // Copies of (m − 1, m − 7), (m − 1, m + 1), (m + 1, m − 1) and (m + 1, m + 7).
    let (n, m) = (1_i128 << 30, 1_i128 << 40);
    let sums = [n, n * m, n * m, n * (m * m + 1), n * (m * m + 25), n * (m * m + 3)];
    assert_exactly(&Statistic::Correlation, &sums, 0.6);
    assert_exactly(&correlation_as_expression(), &sums, 0.6);
    assert_exactly(&Statistic::Variance { decimals: 3 }, &[sums[0], sums[1], sums[3]], 1e-6);
}

#[test]
fn entropy_near_zero_keeps_its_relative_accuracy() {
    let entropy = condition(&Statistic::Entropy { categories: 2 }, Limit::Above(1.0));
    let Finding::Safe(value) = entropy.judge(&[(1 << 60) - 1, 1]) else { panic!("not safe") };
    let expected = (60.0 + std::f64::consts::LOG2_E) / 2f64.powi(60);
    assert!((value / expected - 1.0).abs() < 1e-12, "{value}");
}

#[test]
fn exp_has_no_cut_off_that_could_change_a_finding() {
    use Binary::{Add, Div, Mul, Sub};
    let exp_over = |divisor: f64| Expr::Mean(0).binary(Div, Expr::Constant(divisor)).unary(Unary::Exp);
    let judge = |formula, mean| condition(&of_one_mean(formula), Limit::Above(0.5)).judge(&[1, mean]);
    for mean in [3000, 1 << 39] {
        assert_eq!(judge(exp_over(1.0), mean), Finding::Across(f64::MAX));
        assert_eq!(
            judge(exp_over(-1.0).binary(Mul, exp_over(2.0).unary(Unary::Pow(2.0))), mean),
            Finding::Across(1.0)
        );
        assert_eq!(judge(exp_over(-1.0).unary(Unary::Exp), mean), Finding::Across(1.0));
        assert_eq!(judge(exp_over(-0.001).binary(Add, Expr::Constant(0.25)), mean), Finding::Safe(0.25));
    }
    let one = || exp_over(12.0).binary(Add, Expr::Constant(1.0)).binary(Sub, exp_over(12.0));
    assert_eq!(judge(one(), 3000), Finding::Across(1.0));
    assert_eq!(judge(one(), 1 << 39), Finding::Undefined(Undefined::OutOfDomain), "it must not guess");
    let zero_squared = exp_over(1.0).binary(Sub, exp_over(1.0)).unary(Unary::Pow(2.0));
    assert_eq!(judge(zero_squared, 3), Finding::Safe(0.0));
}

#[test]
fn a_power_of_an_exact_zero_has_a_value_even_if_a_root_went_into_it() {
    let root = || Expr::Mean(0).unary(Unary::Sqrt);
    // The first is how a cosine or a correlation of 0 comes about.
    let over_a_root = Expr::Constant(0.0).binary(Binary::Div, root());
    let clamped = root().unary(Unary::Neg).binary(Binary::Max, Expr::Constant(0.0));
    for zero in [over_a_root, clamped] {
        let judge = |exponent| {
            condition(&of_one_mean(zero.clone().unary(Unary::Pow(exponent))), Limit::Below(0.1))
                .judge(&[1, 2])
        };
        assert_eq!([judge(0.5), judge(1.5), judge(20.0)], [Finding::Across(0.0); 3]);
        assert_eq!(judge(-0.5), Finding::Undefined(Undefined::OutOfDomain));
    }
}

#[test]
fn an_estimate_does_not_wait_for_logarithms_to_cancel() {
    let log = || Expr::Mean(0).unary(Unary::Log);
    let zero = condition(&of_one_mean(log().binary(Binary::Sub, log())), Limit::Above(1.0));
    assert_eq!(zero.judge(&[7, 100]), Finding::Safe(0.0));
    assert!(crate::judge::enclose_logarithms(&zero.statistic, &[7, 100]).is_some());
    assert!(zero.estimate(&[7, 100]).is_some_and(|value| value.abs() < 1e-12));
    assert_eq!(zero.estimate(&[7, 0]), None);
}

#[test]
fn an_undefined_value_says_why() {
    let reason = |statistic: Statistic, min_records, sums: &[i128]| match (Condition {
        statistic,
        limit: Limit::Above(0.0),
        min_records,
    })
    .judge(sums)
    {
        Finding::Undefined(reason) => reason,
        finding => panic!("{finding:?}"),
    };
    assert_eq!(reason(Statistic::Entropy { categories: 2 }, 10, &[4, 5]), Undefined::TooFewRecords);
    assert_eq!(reason(Statistic::Correlation, 1, &[2, 6, 0, 18, 2, 0]), Undefined::NoVariance);
    assert_eq!(reason(Statistic::Ratio { decimals: [0, 0] }, 1, &[2, 6, 0]), Undefined::OutOfDomain);
    for (function, sum) in [(Unary::Log, 0), (Unary::Sqrt, -1), (Unary::Pow(0.5), -1), (Unary::Exp, 1 << 41)]
    {
        assert_eq!(reason(of_one_mean(Expr::Mean(0).unary(function)), 1, &[1, sum]), Undefined::OutOfDomain);
    }
}

fn wild_sums() -> impl Strategy<Value = [i128; MAX_DIMS]> {
    proptest::array::uniform(prop_oneof![any::<i128>(), -2..1000_i128, select(vec![0, i128::MIN, i128::MAX])])
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn no_input_causes_a_panic_or_a_nan(
        statistic in select([built_ins(), vec![correlation_as_expression()]].concat()),
        (reference, drift) in (wild_sums(), wild_sums()),
        (threshold, share) in (prop::num::f64::ANY, prop::num::f64::ANY),
        min_records in select(vec![0, 1, u64::MAX]),
    ) {
        let dims = statistic.dims();
        let condition = Condition { statistic, limit: Limit::Below(threshold), min_records };
        if let Finding::Safe(value) | Finding::Across(value) = condition.judge(&reference[..dims]) {
            prop_assert!(value.is_finite());
        }
        prop_assert!(condition.zone(&reference[..dims - 1]).is_none());
        if let Some(zone) = condition.zone(&reference[..dims]) {
            prop_assert!(zone.margin(share, &drift[..dims]) < f64::INFINITY);
        }
    }
}

#[test]
fn only_a_value_that_tends_beyond_the_limit_may_hide_a_crossing() {
    let [x, y] = [0, 1].map(Expr::Mean);
    let of_two_means = |formula| Statistic::Expression { decimals: vec![0, 1], formula };
    let ratio = x.clone().binary(Binary::Div, y.clone());
    // In floating point, this mean of the squares is not the square of the mean.
    let variance = y.clone().binary(Binary::Sub, x.clone().unary(Unary::Pow(2.0)));
    let per_variance = Statistic::Expression {
        decimals: vec![1, 2],
        formula: x.clone().binary(Binary::Div, variance.unary(Unary::Sqrt)),
    };
    for (statistic, sums, above_and_below) in [
        (Statistic::Ratio { decimals: [0, 0] }, &[9, 9, 0][..], [true, false]),
        (Statistic::Ratio { decimals: [0, 0] }, &[9, 0, 0], [false, false]),
        (Statistic::Cosine, &[9, 0, 9, 0], [false, false]),
        (of_two_means(ratio.clone().unary(Unary::Sqrt)), &[9, 9, 0], [true, false]),
        (of_two_means(ratio.clone().unary(Unary::Sqrt)), &[9, 0, 0], [false, false]),
        (of_two_means(ratio.binary(Binary::Max, Expr::Constant(2.0))), &[9, 0, 0], [false, false]),
        (of_two_means(x.unary(Unary::Log)), &[9, 0, 9], [false, true]),
        (of_two_means(y.unary(Unary::Pow(-1.0))), &[9, 9, 0], [true, false]),
        (per_variance, &[3, 3, 3], [true, false]),
    ] {
        let hides = |limit| condition(&statistic, limit).may_hide_a_crossing(sums);
        assert_eq!(
            [Limit::Above(3.0), Limit::Below(1.0)].map(hides),
            above_and_below,
            "{statistic:?} at {sums:?}"
        );
    }
}
