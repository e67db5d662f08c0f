//! Values that plain floating point settles, in a small part of the time that exact arithmetic takes.
//!
//! A leader judges every site's sums at a cut, and thousands of groups, on the thread that keeps all the
//! other rules' promises. So everyday values must come this way, and only near ties take the exact one.

use std::f64::consts::LN_2;

use dashu_int::ops::{BitTest, DivRem, SquareRootRem};
use dashu_int::{IBig, UBig};

use super::real::shortest_decimal;
use crate::interval::Interval;
use crate::{Expr, Statistic, Unary};

/// How wide an enclosure may be, relative to its value.
const MAX_RELATIVE_WIDTH: f64 = 1e-10;
/// Within this distance of 0, [`excess_surprise`] takes a series, since its closed form cancels.
const SERIES_RADIUS: f64 = 1.0 / 16.0;
/// The series' terms after this power add up to less than 10⁻¹⁴ of the first.
const SERIES_LAST_POWER: u8 = 12;

/// The value, if one division or root gives it exactly, or if it needs logarithms and an enclosure of it is narrow and
/// clear of the limit.
pub(super) fn value(statistic: &Statistic, sums: &[i128], limit: f64) -> Option<f64> {
    let n = sums[..statistic.counted_dims()].iter().try_fold(0, |n: i128, count| n.checked_add(*count))?;
    let value = match statistic {
        Statistic::Mean { decimals } => return quotient(sums[1], scaled(n, *decimals)?),
        Statistic::Ratio { decimals: [x, y] } => return quotient(scaled(sums[1], *y)?, scaled(sums[2], *x)?),
        Statistic::Correlation => return correlation(sums),
        Statistic::Entropy { .. } => entropy_nats(sums, n) / Interval::around(LN_2),
        Statistic::Divergence { mix } => divergence_nats(sums, n, mix)? / Interval::around(LN_2),
        _ => enclose_logarithms(statistic, sums)?,
    };
    let is_narrow = value.hi - value.lo < MAX_RELATIVE_WIDTH * value.mid().abs();
    (value == Interval::ZERO || is_narrow && (limit < value.lo || value.hi < limit))
        .then(|| value.mid() + 0.0)
}

/// Encloses the value of a formula that needs logarithms, however widely. `None` for any other statistic.
pub(crate) fn enclose_logarithms(statistic: &Statistic, sums: &[i128]) -> Option<Interval> {
    let (Statistic::Expression { decimals, formula } | Statistic::Totals { decimals, formula, .. }) =
        statistic
    else {
        return None;
    };
    let divisor = if statistic.is_per_record() { around(*sums.first()?) } else { Interval::ONE };
    let leaf = |leaf: &Expr| {
        let (index, decimals) = leaf.as_sum(decimals)?;
        Some(Interval::unit(decimals) * around(*sums.get(index)?) / divisor)
    };
    needs_logarithms(formula).then(|| formula.enclose(&leaf)).flatten()
}

fn around(integer: i128) -> Interval {
    Interval::around(integer as f64)
}

fn scaled(integer: i128, decimals: u32) -> Option<i128> {
    integer.checked_mul(10_i128.checked_pow(decimals)?)
}

/// IEEE 754 rounds the quotient of two numbers that it holds exactly to the nearest `f64`.
fn quotient(a: i128, b: i128) -> Option<f64> {
    let fits = |integer: i128| integer.unsigned_abs() <= 1 << f64::MANTISSA_DIGITS;
    (fits(a) && fits(b) && b != 0).then(|| a as f64 / b as f64 + 0.0)
}

/// The correlation's nearest `f64`, from one division and one root of integers. Fractions would be reduced at every step.
fn correlation(sums: &[i128]) -> Option<f64> {
    /// The root has at least this many bits, which is more than an `f64` keeps.
    const ROOT_BITS: usize = 64;
    let spread =
        |x: usize, y: usize, xy: usize| IBig::from(sums[0]) * sums[xy] - IBig::from(sums[x]) * sums[y];
    let variance = |x, xx| UBig::try_from(spread(x, x, xx)).ok().filter(|variance| !variance.is_zero());
    let (covariance, variances) = (spread(1, 2, 5), variance(1, 3)? * variance(2, 4)?);
    let square = covariance.sqr();
    let scale_bits = ROOT_BITS + (variances.bit_len() + 1).saturating_sub(square.bit_len()) / 2;
    let (quotient, remainder) = (square << (2 * scale_bits)).div_rem(variances);
    let (root, rest) = quotient.sqrt_rem();
    // A last bit that stands for whatever was cut off makes it round as the true value does.
    let root = u128::try_from(root).ok()? | u128::from(!remainder.is_zero() || !rest.is_zero());
    let size = libm::scalbn(root as f64, -i32::try_from(scale_bits).ok()?);
    (sums[0] > 0).then(|| if covariance < IBig::ZERO { -size } else { size })
}

/// `−Σ p ln p`. No term is negative, and that of a category with most of the records is taken from the
/// count of all the others, so nothing cancels when the entropy is near 0.
fn entropy_nats(counts: &[i128], n: i128) -> Interval {
    let term = |&count: &i128| {
        let p = around(count) / around(n);
        -p * if count > n - count { (around(count - n) / around(n)).ln_1p() } else { p.ln() }
    };
    counts.iter().filter(|count| (1..n).contains(count)).map(term).sum()
}

/// `Σ p ln(p / m)`, written as `Σ m h(p / m − 1)` so that no term is negative.
///
/// Traffic that follows its mix has a divergence near 0, and there the plain sum is a small difference of
/// large terms. See `a_divergence_near_zero_takes_the_shortcut`.
fn divergence_nats(counts: &[i128], n: i128, mix: &[f64]) -> Option<Interval> {
    let weights = whole_weights(mix)?;
    let total: IBig = weights.iter().sum();
    let enclose = |integer: &IBig| Interval::around(integer.to_f64().value());
    let term = |(&count, weight): (&i128, &IBig)| {
        let (found, expected) = (&total * count, weight * n);
        let [ratio, excess] = [&found, &(&found - &expected)].map(|part| enclose(part) / enclose(&expected));
        enclose(weight) / enclose(&total) * excess_surprise(ratio, excess)
    };
    Some(counts.iter().zip(&weights).map(term).sum())
}

/// Integers in the same proportions as the decimals that the weights stand for.
fn whole_weights(mix: &[f64]) -> Option<Vec<IBig>> {
    let decimals: Vec<_> = mix.iter().map(|weight| shortest_decimal(*weight)).collect::<Option<_>>()?;
    let least = decimals.iter().map(|(_, exponent)| *exponent).min()?;
    #[expect(
        clippy::cast_possible_truncation,
        clippy::cast_sign_loss,
        reason = "it is from 0 to the range of an f64's exponents"
    )]
    let whole = |(digits, exponent): (i128, i64)| IBig::from(10).pow((exponent - least) as usize) * digits;
    Some(decimals.into_iter().map(whole).collect())
}

/// `h(δ) = (1 + δ) ln(1 + δ) − δ`, given `1 + δ` and δ.
fn excess_surprise(ratio: Interval, excess: Interval) -> Interval {
    if ratio == Interval::ZERO {
        return Interval::ONE;
    }
    if excess.magnitude() > SERIES_RADIUS {
        return ratio * ratio.ln() - excess;
    }
    // The sum of (−δ)ᵏ / (k (k − 1)) from k = 2, by Horner's rule. The rest, over the next power, is under 1/100.
    let rest = Interval::ZERO.hull(0.01.into());
    let over_square = (2..=SERIES_LAST_POWER)
        .rfold(rest, |higher, k| Interval::ONE / f64::from(k * (k - 1)) - excess * higher);
    excess * excess * over_square
}

fn needs_logarithms(formula: &Expr) -> bool {
    match formula {
        Expr::Constant(_) | Expr::Mean(_) | Expr::Total(_) => false,
        Expr::Unary(Unary::Log | Unary::Exp, _) => true,
        Expr::Unary(Unary::Pow(exponent), _) if exponent.fract() != 0.0 => true,
        Expr::Unary(_, a) => needs_logarithms(a),
        Expr::Binary(_, a, b) => needs_logarithms(a) || needs_logarithms(b),
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::super::exact_value;
    use super::*;

    fn agrees(statistic: &Statistic, counts: &[i128]) -> bool {
        let (quick, exact) = (value(statistic, counts, 100.0), exact_value(statistic, counts));
        quick.zip(exact.ok()).is_some_and(|(quick, exact)| (quick - exact).abs() <= 1e-10 * exact)
    }

    #[test]
    fn a_divergence_near_zero_takes_the_shortcut() {
        let even = Statistic::Divergence { mix: vec![0.005; 200] };
        for (records, spread) in [(500, 40), (1 << 40, 2), (7, 1)] {
            assert!(agrees(&even, &(0..200).map(|index| records + index % spread).collect::<Vec<_>>()));
        }
    }

    proptest! {
        #[test]
        fn a_correlation_takes_the_shortcut_and_is_rounded_just_as_the_exact_value_is(
            records in vec((-3..4_i128, prop_oneof![-3..4_i128, -1_i128 << 55..1 << 55]), 1..8),
            scale in prop_oneof![Just(1), 1..1_i128 << 55],
        ) {
            let mut sums = [0; 6];
            for (x, y) in records.into_iter().map(|(x, y)| (x * scale, y)) {
                sums.iter_mut().zip([1, x, y, x * x, y * y, x * y]).for_each(|(sum, term)| *sum += term);
            }
            let exact = exact_value(&Statistic::Correlation, &sums).ok();
            prop_assert_eq!(correlation(&sums).map(f64::to_bits), exact.map(f64::to_bits));
        }

        #[test]
        fn every_mix_of_records_takes_the_shortcut_and_gets_its_exact_value(
            parts in vec((1..100_i128, 0..4_i32, prop_oneof![0..3_i128, 0..1_i128 << 40]), 2..6),
            zeros in 0..12_u32,
        ) {
            let mix = parts.iter().map(|(digits, places, _)| *digits as f64 / f64::from(10_u32.pow(places.unsigned_abs()))).collect();
            let following = |(digits, places, extra): &(i128, i32, i128)| {
                digits * 10_i128.pow(zeros) / 10_i128.pow(places.unsigned_abs()) + extra
            };
            let counts: Vec<i128> = parts.iter().map(following).collect();
            prop_assume!(counts.iter().any(|count| *count > 0));
            let entropy = Statistic::Entropy { categories: counts.len() };
            let both_agree = agrees(&Statistic::Divergence { mix }, &counts) && agrees(&entropy, &counts);
            prop_assert!(both_agree);
        }
    }
}
