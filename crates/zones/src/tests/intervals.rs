//! Intervals against exact arithmetic. This also holds `libm` to the accuracy that the proofs assume.

use dashu_float::FBig;
use dashu_float::round::mode::HalfEven;
use proptest::prelude::*;

use crate::interval::Interval;

fn precise(value: f64) -> FBig<HalfEven> {
    FBig::try_from(value).expect("finite").with_precision(256).value()
}

fn encloses(interval: Interval, exact: FBig<HalfEven>) -> bool {
    precise(interval.lo) <= exact && exact <= precise(interval.hi)
}

fn number() -> impl Strategy<Value = f64> {
    (prop_oneof![-2.0..-0.5, 0.5..2.0], -8..8)
        .prop_map(|(mantissa, exponent): (f64, _)| mantissa * 2f64.powi(exponent))
}

proptest! {
    #[test]
    fn every_operation_encloses_the_exact_result(a in number(), b in number()) {
        let x = Interval::point(a);
        prop_assert!(encloses(x + b, precise(a) + precise(b)));
        prop_assert!(encloses(x - b, precise(a) - precise(b)));
        prop_assert!(encloses(x * b, precise(a) * precise(b)));
        prop_assert!(encloses(x / b, precise(a) / precise(b)));
        prop_assert!(encloses(x.powi(-3), precise(1.0) / (precise(a) * precise(a) * precise(a))));
        prop_assert!(encloses(x.exp(), precise(a).exp()));
        prop_assert!(encloses(Interval::point(a.abs()).ln(), precise(a.abs()).ln()));
    }
}

#[test]
fn leaving_a_domain_or_overflowing_is_never_forgotten() {
    let around_zero = Interval { lo: -1.0, hi: 1.0 };
    for unknown in [Interval::ONE / around_zero, around_zero.ln(), Interval::point(1e3).exp()] {
        assert!(!(unknown * 0.0).is_known());
        assert!(!(-unknown).exp().is_known());
        assert!(!unknown.at_least(0.0).at_most(1.0).is_known());
    }
}
