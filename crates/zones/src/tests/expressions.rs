//! Random expressions against an evaluation that shares no code with the crate.

use proptest::array::{uniform3, uniform16};
use proptest::prelude::*;
use proptest::sample::select;
use proptest::strategy::ValueTree;
use proptest::test_runner::{TestCaseResult, TestRunner};

use super::{Fleet, condition, difference, fleet, limit_between, limit_just_beyond};
use crate::smooth::{Bound, curvature};
use crate::{Binary, Expr, Finding, Limit, Statistic, Unary, derive};

const DECIMALS: [u32; 3] = [0, 1, 3];
const RECORDS: i128 = 1 << 30;

fn formula() -> impl Strategy<Value = Expr> {
    use {Binary::*, Unary::*};
    let leaf = prop_oneof![
        4 => (0..DECIMALS.len()).prop_map(Expr::Mean),
        1 => (-20..40).prop_map(|tenths| Expr::Constant(f64::from(tenths) / 10.0)),
    ];
    let tree = leaf.prop_recursive(4, 16, 2, |operand| {
        let exponent = select(vec![-3.0, -1.0, -0.5, 0.0, 0.3, 1.0, 1.5, 2.0, 2.5, 3.0, 4.0, 7.0]);
        let unary = prop_oneof![2 => select(vec![Neg, Abs, Sqrt, Log, Exp]), 1 => exponent.prop_map(Pow)];
        prop_oneof![
            (unary, operand.clone()).prop_map(|(function, a)| a.unary(function)),
            (select(vec![Add, Sub, Mul, Div, Min, Max]), operand.clone(), operand)
                .prop_map(|(function, a, b)| a.binary(function, b)),
        ]
    });
    tree.prop_filter("a lone leaf tests nothing", |tree| matches!(tree, Expr::Unary(..) | Expr::Binary(..)))
}

#[derive(Debug)]
struct Case {
    formula: Expr,
    reference: Vec<i128>,
    /// From next to the reference to well outside any box.
    points: [Vec<i128>; 16],
    fleet: Fleet,
}

fn case() -> impl Strategy<Value = Case> {
    let sums = |records: i128, means: [f64; 3]| {
        let sum =
            |(mean, decimals): (f64, u32)| (mean * records as f64 * f64::from(10_u32.pow(decimals))) as i128;
        [records].into_iter().chain(means.into_iter().zip(DECIMALS).map(sum)).collect::<Vec<_>>()
    };
    let mean = prop_oneof![12 => 0.01..4.0, 3 => -4.0..0.0, 1 => Just(0.0)];
    let point = (RECORDS / 4..RECORDS * 4, -3.0..1.0, uniform3(-1.0..1.0));
    (formula(), uniform3(mean), uniform16(point), fleet()).prop_map(move |(formula, means, points, fleet)| {
        let points = points.map(|(records, reach, direction): (_, f64, [f64; 3])| {
            sums(records, [0, 1, 2].map(|term| means[term] + 10f64.powf(reach) * direction[term]))
        });
        Case { formula, reference: sums(RECORDS, means), points, fleet }
    })
}

/// Plain floating point, with every result nudged by `wobble` so that its accuracy can be gauged.
fn evaluate(formula: &Expr, sums: &[i128], wobble: &mut impl FnMut() -> f64) -> Option<f64> {
    let value = match formula {
        Expr::Constant(value) => *value,
        Expr::Mean(term) => sums[term + 1] as f64 / sums[0] as f64 / f64::from(10_u32.pow(DECIMALS[*term])),
        Expr::Total(_) => return None,
        Expr::Unary(function, a) => match (function, evaluate(a, sums, wobble)?) {
            (Unary::Neg, a) => -a,
            (Unary::Abs, a) => a.abs(),
            (Unary::Sqrt, a) => a.sqrt(),
            (Unary::Log, a) => a.ln(),
            (Unary::Exp, a) => a.exp(),
            (Unary::Pow(exponent), a) => a.powf(*exponent),
        },
        Expr::Binary(function, a, b) => {
            match (function, evaluate(a, sums, wobble)?, evaluate(b, sums, wobble)?) {
                (Binary::Add, a, b) => a + b,
                (Binary::Sub, a, b) => a - b,
                (Binary::Mul, a, b) => a * b,
                (Binary::Div, a, b) => a / b,
                (Binary::Min, a, b) => a.min(b),
                (Binary::Max, a, b) => a.max(b),
            }
        }
    };
    value.is_finite().then(|| value * (1.0 + wobble()))
}

impl Case {
    fn statistic(&self) -> Statistic {
        Statistic::Expression { decimals: DECIMALS.to_vec(), formula: self.formula.clone() }
    }

    /// The value and a generous estimate of its error, which is infinite if rounding decides whether it is defined.
    fn value(&self, sums: &[i128]) -> Option<(f64, f64)> {
        let value = evaluate(&self.formula, sums, &mut || 0.0)?;
        let error = |rate: f64| {
            let mut phase = 0.0_f64;
            let mut wobble = || {
                phase += rate;
                1e-11 * phase.sin()
            };
            evaluate(&self.formula, sums, &mut wobble)
                .map_or(f64::INFINITY, |wobbled| (wobbled - value).abs())
        };
        Some((value, error(1.0) + error(2.3) + 1e-10 * value.abs() + 1e-90))
    }

    /// Tries each point against the limit that it only just crosses. Gives how many zones it tried.
    fn check_soundness(&self, bound: Bound) -> Result<usize, TestCaseError> {
        let Some((from, from_error)) = self.value(&self.reference) else { return Ok(0) };
        let mut zones = 0;
        for (index, point) in self.points.iter().enumerate() {
            if let Some((to, error)) = self.value(point) {
                let (limit, side) = limit_just_beyond(from, to, error + from_error, index % 2 == 0);
                let other =
                    derive::zone_for(&condition(&self.statistic(), limit), &self.reference, side, bound);
                let margin = other.map_or(0.0, |zone| zone.margin(1.0, &difference(point, &self.reference)));
                prop_assert!(margin <= 0.0, "{point:?} has not crossed {limit:?}");
            }
            let limit = match self.value(point) {
                Some((to, error)) => limit_between(from, to, error + from_error, index % 2 == 0),
                // No limit, however far off, may let an undefined point in.
                None => Some(Limit::Above(if index % 2 == 0 { 1e30 } else { -1e30 })),
            };
            let condition = limit.map(|limit| condition(&self.statistic(), limit));
            let Some(zone) = condition.and_then(|it| derive::zone_with(&it, &self.reference, bound)) else {
                continue;
            };
            prop_assert!(
                zone.margin(1.0, &difference(point, &self.reference)) <= 0.0,
                "{point:?}, {limit:?}"
            );
            prop_assert!(
                self.fleet.total_margin(&zone, &self.reference, point) <= 0.0,
                "{point:?}, {limit:?}"
            );
            zones += 1;
        }
        Ok(zones)
    }

    fn check_value(&self) -> TestCaseResult {
        let finding = condition(&self.statistic(), Limit::Above(f64::MAX)).judge(&self.reference);
        if let (Finding::Safe(value), Some((expected, error))) = (finding, self.value(&self.reference)) {
            prop_assert!((value - expected).abs() <= error, "{value}, not {expected}");
        }
        Ok(())
    }
}

/// The same cases on every run.
fn cases() -> impl Iterator<Item = Case> {
    let (mut runner, case) = (TestRunner::deterministic(), case());
    std::iter::repeat_with(move || {
        case.new_tree(&mut runner).expect("the filter passes most trees").current()
    })
}

#[test]
fn ten_thousand_random_expressions_accept_no_point_across_the_limit() {
    let check = |case: Case| case.check_soundness(curvature).unwrap_or_else(|why| panic!("{why}\n{case:?}"));
    let with_zones = cases().take(20_000).map(check).filter(|zones| *zones > 0).take(10_000).count();
    assert_eq!(with_zones, 10_000, "too few expressions have zones for this to mean much");
}

#[test]
fn a_curvature_bound_a_tenth_too_small_is_caught() {
    let planted: Bound = |function, centre, reach| curvature(function, centre, reach) * 0.9;
    assert!(cases().take(100).any(|case| case.check_soundness(planted).is_err()));
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, max_local_rejects: u32::MAX, ..Default::default() })]

    #[test]
    fn values_agree_with_plain_floating_point(case in case()) {
        case.check_value()?;
    }

    #[test]
    fn margins_are_concave_and_homogeneous(case in case(), offset in -1.0..1.0) {
        let value = case.value(&case.reference).filter(|(value, error)| *error < 1e-6 && value.abs() < 1e6);
        let zone = value.and_then(|(value, _)| condition(&case.statistic(), Limit::Above(value + offset)).zone(&case.reference));
        if let Some(zone) = zone {
            case.fleet.check_shape(&zone, &case.reference, &case.points[0])?;
        }
    }
}
