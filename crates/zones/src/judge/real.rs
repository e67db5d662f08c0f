//! Real numbers: exact fractions while they can be, and enclosures after a root or a logarithm.

use std::iter::Sum;
use std::ops::{Add, Mul, Neg, Sub};

use dashu_int::ops::{BitTest, SquareRoot, UnsignedAbs};
use dashu_int::{IBig, UBig};
use dashu_ratio::RBig;

use super::enclosure::Enclosure;

/// A whole power is exact while it has at most this many bits.
const MAX_EXACT_BITS: f64 = 2800.0;

/// A real number. An operation gives `None` if its operand is outside its domain, or might be.
///
/// The operations that can turn a fraction into an enclosure are told how many bits to keep.
#[derive(Clone, Debug)]
pub(super) enum Real {
    Exact(RBig),
    Within(Box<Enclosure>),
}

/// `(digits, exponent)` of the shortest decimal that prints as `value`, which is what the operator wrote.
#[expect(clippy::cast_possible_truncation, reason = "the value is whole, and below 2^53")]
pub(super) fn shortest_decimal(value: f64) -> Option<(i128, i64)> {
    const EXACT_INTEGERS: f64 = (1u64 << f64::MANTISSA_DIGITS) as f64;
    if value.fract() == 0.0 && value.abs() < EXACT_INTEGERS {
        return Some((value as i128, 0));
    }
    let text = format!("{value:e}");
    let (mantissa, exponent) = text.split_once('e')?;
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits = format!("{whole}{fraction}").parse().ok()?;
    Some((digits, exponent.parse::<i64>().ok()? - i64::try_from(fraction.len()).ok()?))
}

impl Real {
    /// The shortest decimal that prints as `value`.
    pub fn decimal(value: f64) -> Option<Self> {
        shortest_decimal(value).map(|(digits, exponent)| Self::from(digits) * Self::power_of_ten(exponent))
    }

    pub fn power_of_ten(exponent: i64) -> Self {
        #[expect(
            clippy::cast_possible_truncation,
            reason = "it comes from an f64's exponent, or a field's decimals"
        )]
        let power = UBig::from(10u8).pow(exponent.unsigned_abs() as usize);
        Self::Exact(if exponent < 0 { RBig::from_parts(IBig::ONE, power) } else { power.into() })
    }

    /// The nearest finite `f64` to the least and to the most that it can be.
    pub fn ends(&self) -> [f64; 2] {
        let ends = match self {
            Self::Exact(value) => [value.to_f64().value(); 2],
            Self::Within(enclosure) => enclosure.ends(),
        };
        // Adding 0 turns −0 into 0.
        ends.map(|end| end.clamp(f64::MIN, f64::MAX) + 0.0)
    }

    /// Whether it is known to be above 0.
    pub fn is_positive(&self) -> bool {
        match self {
            Self::Exact(value) => *value > RBig::ZERO,
            Self::Within(enclosure) => enclosure.is_positive(),
        }
    }

    /// Whether it is an enclosure that holds 0, so that more bits might show its sign.
    pub fn is_in_doubt(&self) -> bool {
        matches!(self, Self::Within(_)) && !self.clone().abs().is_positive()
    }

    pub fn max(self, other: Self) -> Self {
        self.combine(other, RBig::max, Enclosure::max)
    }

    pub fn abs(self) -> Self {
        self.clone().max(-self).max(0.into())
    }

    pub fn over(self, divisor: Self) -> Option<Self> {
        match divisor {
            Self::Exact(value) => (!value.is_zero()).then(|| self * Self::Exact(RBig::ONE / value)),
            Self::Within(enclosure) => Some(self * enclosure.reciprocal()?.into()),
        }
    }

    /// It is exact for the square of a fraction, as `√(a / b) = √(ab) / b`.
    pub fn sqrt(self, bits: usize) -> Option<Self> {
        if let Self::Exact(value) = &self {
            let square = UBig::try_from(value.numerator().clone()).ok()? * value.denominator();
            let root = square.sqrt();
            if root.sqr() == square {
                return Some(Self::Exact(RBig::from_parts(root.into(), value.denominator().clone())));
            }
        }
        self.enclosed(bits).sqrt().map(Self::from)
    }

    pub fn ln(self, bits: usize) -> Option<Self> {
        if self.is(&RBig::ONE) { Some(0.into()) } else { self.enclosed(bits).ln().map(Self::from) }
    }

    pub fn exp(self, bits: usize) -> Option<Self> {
        if self.is(&RBig::ZERO) { Some(1.into()) } else { self.enclosed(bits).exp().map(Self::from) }
    }

    pub fn pow(self, exponent: f64, bits: usize) -> Option<Self> {
        let whole = exponent.fract() == 0.0;
        if let Some(power) = whole.then(|| self.by_multiplying(exponent.abs())).flatten() {
            return if exponent < 0.0 { Self::from(1).over(power) } else { Some(power) };
        }
        if self.is(&RBig::ZERO) {
            return (exponent > 0.0).then_some(self);
        }
        let negative = !self.is_positive();
        if negative && !whole {
            return None;
        }
        let size = (self.abs().ln(bits)? * Self::decimal(exponent)?).exp(bits)?;
        Some(if negative && exponent % 2.0 != 0.0 { -size } else { size })
    }

    /// A whole power, unless that would be too large. It needs no logarithm, so the base may be near 0.
    #[expect(
        clippy::cast_possible_truncation,
        clippy::cast_sign_loss,
        reason = "the exponent is whole, not negative, and bounded just before"
    )]
    fn by_multiplying(&self, exponent: f64) -> Option<Self> {
        const MAX_FACTORS: f64 = 16.0;
        match self {
            Self::Exact(value) => {
                let bits = value.numerator().unsigned_abs().bit_len().max(value.denominator().bit_len());
                (bits as f64 * exponent <= MAX_EXACT_BITS).then(|| Self::Exact(value.pow(exponent as _)))
            }
            // Only a base that may be 0 needs this. Powers of powers of it could outgrow any exponent, so
            // one that is too small for an `f64` is first widened to that size.
            Self::Within(enclosure) => {
                let size = enclosure.ends().map(f64::abs).into_iter().fold(f64::MIN_POSITIVE, f64::max);
                if !self.is_in_doubt() || exponent > MAX_FACTORS || size.is_infinite() {
                    return None;
                }
                let base = Self::from(Enclosure::around_zero(size, enclosure.bits)?);
                let power = (0..exponent as u8).fold(Self::from(1), |power, _| power * base.clone());
                Some(if exponent % 2.0 == 0.0 { power.abs() } else { power })
            }
        }
    }

    fn is(&self, exactly: &RBig) -> bool {
        matches!(self, Self::Exact(value) if value == exactly)
    }

    fn enclosed(self, bits: usize) -> Enclosure {
        match self {
            Self::Exact(value) => Enclosure::of(&value, bits),
            Self::Within(enclosure) => *enclosure,
        }
    }

    fn combine(
        self,
        other: Self,
        exact: fn(RBig, RBig) -> RBig,
        enclosed: fn(Enclosure, Enclosure) -> Enclosure,
    ) -> Self {
        match (self, other) {
            (Self::Exact(a), Self::Exact(b)) => Self::Exact(exact(a, b)),
            // Every operation that comes here commutes.
            (Self::Within(a), b) | (b, Self::Within(a)) => {
                let b = b.enclosed(a.bits);
                enclosed(*a, b).into()
            }
        }
    }
}

impl From<i128> for Real {
    fn from(value: i128) -> Self {
        Self::Exact(value.into())
    }
}

/// An enclosure of nothing but 0, as of 0 times a root, is exact again. So a power of it has a value.
impl From<Enclosure> for Real {
    fn from(enclosure: Enclosure) -> Self {
        if enclosure.is_zero() { 0.into() } else { Self::Within(Box::new(enclosure)) }
    }
}

impl Neg for Real {
    type Output = Self;

    fn neg(self) -> Self {
        match self {
            Self::Exact(value) => Self::Exact(-value),
            Self::Within(enclosure) => enclosure.negated().into(),
        }
    }
}

impl Add for Real {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine(other, RBig::add, Enclosure::plus)
    }
}

impl Sub for Real {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.add(-other)
    }
}

impl Mul for Real {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        self.combine(other, RBig::mul, Enclosure::times)
    }
}

impl Sum for Real {
    fn sum<I: Iterator<Item = Self>>(terms: I) -> Self {
        terms.fold(0.into(), Add::add)
    }
}
