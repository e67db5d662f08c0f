//! Totals, means and plain arithmetic over them, in machine integers.
//!
//! A float division of two integers that floats hold exactly is their quotient, rounded once. So this gives just what the
//! exact method does, without its allocations. A storm judges hundreds of thousands of such values.

use crate::{Binary, Expr, Statistic, Unary};

/// Floats hold every integer up to this.
const EXACT_MAX: u64 = 1 << f64::MANTISSA_DIGITS;

/// A numerator, and a denominator that is positive. They are not reduced.
#[derive(Clone, Copy)]
struct Fraction(i64, i64);

/// The value, unless it has none, takes other functions, or has terms that are too large.
pub(super) fn value(statistic: &Statistic, sums: &[i128]) -> Option<f64> {
    let n = sums[..statistic.counted_dims()].iter().try_fold(0_i128, |n, count| n.checked_add(*count))?;
    let window = Window { sums, n: Fraction(n.try_into().ok()?, 1) };
    let Fraction(top, bottom) = match statistic {
        Statistic::Mean { decimals } => window.mean(1, *decimals)?,
        Statistic::Ratio { decimals: [x, y] } if n > 0 => window.total(1, *x)?.over(window.total(2, *y)?)?,
        Statistic::Expression { decimals, formula } | Statistic::Totals { decimals, formula, .. } => {
            window.evaluate(formula, decimals)?
        }
        Statistic::Distinct => window.total(1, 0)?,
        _ => return None,
    };
    (top.unsigned_abs().max(bottom.unsigned_abs()) <= EXACT_MAX).then(|| top as f64 / bottom as f64)
}

struct Window<'a> {
    sums: &'a [i128],
    n: Fraction,
}

impl Window<'_> {
    fn total(&self, index: usize, decimals: u32) -> Option<Fraction> {
        Some(Fraction((*self.sums.get(index)?).try_into().ok()?, 10_i64.checked_pow(decimals)?))
    }

    fn mean(&self, index: usize, decimals: u32) -> Option<Fraction> {
        self.total(index, decimals)?.over(self.n)
    }

    fn evaluate(&self, formula: &Expr, decimals: &[u32]) -> Option<Fraction> {
        match formula {
            Expr::Constant(value) => Fraction::decimal(*value),
            Expr::Mean(term) => self.mean(term + 1, *decimals.get(*term)?),
            Expr::Total(index) => self.total(*index, *decimals.get(*index)?),
            Expr::Unary(Unary::Neg, a) => self.evaluate(a, decimals)?.negated(),
            Expr::Unary(..) => None,
            Expr::Binary(function, a, b) => {
                let (a, b) = (self.evaluate(a, decimals)?, self.evaluate(b, decimals)?);
                match function {
                    Binary::Add => a.plus(b),
                    Binary::Sub => a.plus(b.negated()?),
                    Binary::Mul => a.times(b),
                    Binary::Div => a.over(b),
                    Binary::Min | Binary::Max => None,
                }
            }
        }
    }
}

impl Fraction {
    /// The shortest decimal that prints a float. No two of up to 15 digits have the same nearest float.
    #[expect(clippy::cast_possible_truncation, reason = "it is whole, and has at most 15 digits")]
    fn decimal(value: f64) -> Option<Self> {
        (0..10).map(|places| 10_i64.pow(places)).find_map(|scale| {
            let digits = (value * scale as f64).round();
            (digits.abs() < 1e15 && digits / scale as f64 == value).then_some(Self(digits as i64, scale))
        })
    }

    fn negated(self) -> Option<Self> {
        Some(Self(self.0.checked_neg()?, self.1))
    }

    fn plus(self, other: Self) -> Option<Self> {
        let top = self.0.checked_mul(other.1)?.checked_add(other.0.checked_mul(self.1)?)?;
        Some(Self(top, self.1.checked_mul(other.1)?))
    }

    fn times(self, other: Self) -> Option<Self> {
        Some(Self(self.0.checked_mul(other.0)?, self.1.checked_mul(other.1)?))
    }

    fn over(self, other: Self) -> Option<Self> {
        self.times(Self(other.1 * other.0.signum(), other.0.checked_abs()?)).filter(|_| other.0 != 0)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn formulas() -> impl Strategy<Value = Expr> {
        let constant = (-2_000..2_000, 0..12_u32)
            .prop_map(|(digits, places)| f64::from(digits) / 10_i64.pow(places) as f64);
        let leaf = prop_oneof![constant.prop_map(Expr::Constant), (0..2_usize).prop_map(Expr::Mean)];
        leaf.prop_recursive(3, 8, 2, |inner| {
            let functions = prop::sample::select(vec![Binary::Add, Binary::Sub, Binary::Mul, Binary::Div]);
            prop_oneof![
                1 => inner.clone().prop_map(|a| a.unary(Unary::Neg)),
                4 => (inner.clone(), functions, inner).prop_map(|(a, function, b)| a.binary(function, b)),
            ]
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn it_gives_the_very_float_that_the_exact_method_does(
            formula in formulas(),
            decimals in [0..4_u32, 0..4_u32],
            sums in prop::array::uniform3((any::<i64>(), 0..64_u32).prop_map(|(sum, shift)| i128::from(sum >> shift))),
        ) {
            let sums = [sums[0].abs(), sums[1], sums[2]];
            let expression = Statistic::Expression { decimals: decimals.into(), formula };
            for statistic in [Statistic::Mean { decimals: decimals[0] }, Statistic::Ratio { decimals }, expression] {
                if let Some(quick) = value(&statistic, &sums) {
                    prop_assert_eq!(Ok(quick.to_bits()), super::super::exact_value(&statistic, &sums).map(f64::to_bits));
                }
            }
        }
    }

    #[test]
    fn an_ordinary_mean_needs_no_other_method() {
        assert_eq!(value(&Statistic::Mean { decimals: 1 }, &[5, 30]), Some(0.6));
    }
}
