//! Numbers of any size: exact fractions, except that roots and logarithms keep 384 bits.

use std::iter::Sum;
use std::ops::{Add, Mul, Neg, Sub};

use dashu_float::FBig;
use dashu_float::round::mode::HalfEven;
use dashu_int::ops::{Abs, BitTest, SquareRoot, UnsignedAbs};
use dashu_int::{IBig, UBig};
use dashu_ratio::RBig;

/// Enough that cancelling products of 128-bit sums leaves more than an `f64` holds.
const PRECISION_BITS: usize = 384;
/// When inexact numbers cancel in this many bits, only rounding is left, and the result is 0.
const NOISE_BITS: usize = 340;
/// `exp` overflows beyond this, and is 0 below its negative. That bounds the size of every number.
const MAX_EXPONENT: i128 = 2000;
/// A whole power is exact while it has at most this many bits.
const MAX_EXACT_BITS: f64 = 2800.0;

/// A real number. Operations that can leave their domain give `None` there.
#[derive(Clone, Debug)]
pub(super) struct Real {
    value: RBig,
    exact: bool,
}

impl Real {
    /// The shortest decimal that prints as `value`: what the operator wrote.
    pub fn decimal(value: f64) -> Option<Self> {
        let text = format!("{value:e}");
        let (mantissa, exponent) = text.split_once('e')?;
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let digits: i128 = format!("{whole}{fraction}").parse().ok()?;
        Some(Self::from(digits) * Self::power_of_ten(exponent.parse::<i64>().ok()? - fraction.len() as i64))
    }

    pub fn power_of_ten(exponent: i64) -> Self {
        let power = UBig::from(10u8).pow(exponent.unsigned_abs() as usize);
        let value = if exponent < 0 { RBig::from_parts(IBig::ONE, power) } else { power.into() };
        Self { value, exact: true }
    }

    /// The nearest finite `f64`.
    pub fn to_f64(&self) -> f64 {
        self.value.to_f64().value().clamp(f64::MIN, f64::MAX)
    }

    pub fn is_zero(&self) -> bool {
        self.value.is_zero()
    }

    pub fn is_positive(&self) -> bool {
        self.value > RBig::ZERO
    }

    pub fn max(self, other: Self) -> Self {
        if self.value < other.value { other } else { self }
    }

    pub fn abs(self) -> Self {
        Self { value: self.value.abs(), ..self }
    }

    pub fn over(self, divisor: Self) -> Option<Self> {
        (!divisor.is_zero())
            .then(|| Self { value: self.value / divisor.value, exact: self.exact && divisor.exact })
    }

    /// `√(a / b) = √(ab) / b`, which is exact for the square of a fraction.
    pub fn sqrt(self) -> Option<Self> {
        let (numerator, denominator) = self.value.into_parts();
        let square = (UBig::try_from(numerator).ok()? * &denominator) << (2 * PRECISION_BITS);
        let root = square.sqrt();
        let exact = self.exact && root.sqr() == square;
        Some(Self { value: RBig::from_parts(root.into(), denominator << PRECISION_BITS), exact })
    }

    pub fn ln(self) -> Option<Self> {
        if !self.is_positive() {
            return None;
        }
        if (self.clone() - 1.into()).is_zero() {
            return Some(0.into());
        }
        Self::rounded(self.to_float().ln())
    }

    pub fn exp(self) -> Option<Self> {
        if self.value > MAX_EXPONENT.into() {
            None
        } else if self.value < (-MAX_EXPONENT).into() {
            Some(0.into())
        } else if self.is_zero() {
            Some(1.into())
        } else {
            Self::rounded(self.to_float().exp())
        }
    }

    pub fn pow(self, exponent: f64) -> Option<Self> {
        let whole = exponent.fract() == 0.0;
        let bits = self.value.numerator().unsigned_abs().bit_len().max(self.value.denominator().bit_len());
        if whole && bits as f64 * exponent.abs() <= MAX_EXACT_BITS {
            let power = Self { value: self.value.pow(exponent.abs() as _), ..self };
            return if exponent < 0.0 { Self::from(1).over(power) } else { Some(power) };
        }
        if self.is_zero() {
            return (exponent > 0.0).then_some(self);
        }
        let negative = !self.is_positive();
        if negative && !whole {
            return None;
        }
        let size = (self.abs().ln()? * Self::decimal(exponent)?).exp()?;
        Some(if negative && exponent % 2.0 != 0.0 { -size } else { size })
    }

    fn to_float(&self) -> FBig<HalfEven> {
        self.value.to_float(PRECISION_BITS).value()
    }

    fn rounded(float: FBig<HalfEven>) -> Option<Self> {
        Some(Self { value: float.try_into().ok()?, exact: false })
    }
}

impl From<i128> for Real {
    fn from(value: i128) -> Self {
        Self { value: value.into(), exact: true }
    }
}

impl Neg for Real {
    type Output = Self;

    fn neg(self) -> Self {
        Self { value: -self.value, ..self }
    }
}

impl Add for Real {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let (value, exact) = (&self.value + other.value, self.exact && other.exact);
        let is_noise = !exact && value.clone().abs() * (UBig::ONE << NOISE_BITS) < self.value.abs();
        Self { value: if is_noise { RBig::ZERO } else { value }, exact }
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
        Self { value: self.value * other.value, exact: self.exact && other.exact }
    }
}

impl Sum for Real {
    fn sum<I: Iterator<Item = Self>>(terms: I) -> Self {
        terms.fold(0.into(), Add::add)
    }
}
