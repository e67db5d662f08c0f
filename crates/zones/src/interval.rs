//! Interval arithmetic, rounded outward: every result encloses the exact one.
//!
//! IEEE 754 rounds `+ − × ÷ √` to the nearest number, so one step outward covers them. `libm`'s `log`,
//! `log1p` and `exp` are within one step, and give the same bits on every machine; we take two.

use std::iter::Sum;
use std::ops::{Add, Div, Mul, Neg, Sub};

/// Encloses one real number, or a range of them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Interval {
    pub lo: f64,
    pub hi: f64,
}

impl Interval {
    pub const ZERO: Self = Self::point(0.0);
    pub const ONE: Self = Self::point(1.0);
    /// Stands for an overflow, or an operand outside its domain. Whatever it touches proves nothing.
    const UNKNOWN: Self = Self { lo: f64::NEG_INFINITY, hi: f64::INFINITY };

    pub const fn point(value: f64) -> Self {
        Self { lo: value, hi: value }
    }

    /// Encloses every number that rounds to `value`, such as the decimal or the integer that it came from.
    pub fn around(value: f64) -> Self {
        if value == 0.0 { Self::ZERO } else { Self::outward(value, value) }
    }

    /// `10^-decimals`.
    pub fn unit(decimals: u32) -> Self {
        Self::point(10.0).powi(-i64::from(decimals))
    }

    fn outward(lo: f64, hi: f64) -> Self {
        let wider = Self { lo: lo.next_down(), hi: hi.next_up() };
        if wider.is_known() { wider } else { Self::UNKNOWN }
    }

    pub fn is_known(self) -> bool {
        self.lo.is_finite() && self.hi.is_finite()
    }

    pub fn mid(self) -> f64 {
        self.lo / 2.0 + self.hi / 2.0
    }

    /// The largest absolute value inside.
    pub fn magnitude(self) -> f64 {
        self.lo.abs().max(self.hi.abs())
    }

    /// Both intervals, and all between them.
    pub fn hull(self, other: Self) -> Self {
        Self { lo: self.lo.min(other.lo), hi: self.hi.max(other.hi) }
    }

    pub fn max(self, other: Self) -> Self {
        let greater = Self { lo: self.lo.max(other.lo), hi: self.hi.max(other.hi) };
        if greater.is_known() { greater } else { Self::UNKNOWN }
    }

    pub fn at_least(self, least: f64) -> Self {
        self.max(least.into())
    }

    pub fn at_most(self, most: f64) -> Self {
        -(-self).at_least(-most)
    }

    pub fn ln(self) -> Self {
        Self::outward(libm::log(self.lo).next_down(), libm::log(self.hi).next_up())
    }

    /// `ln(1 + x)`.
    pub fn ln_1p(self) -> Self {
        Self::outward(libm::log1p(self.lo).next_down(), libm::log1p(self.hi).next_up())
    }

    pub fn exp(self) -> Self {
        if !self.is_known() {
            return Self::UNKNOWN;
        }
        Self::outward(libm::exp(self.lo).next_down(), libm::exp(self.hi).next_up()).at_least(0.0)
    }

    pub fn powi(self, exponent: i64) -> Self {
        let (mut power, mut base, mut rest) = (Self::ONE, self, exponent.unsigned_abs());
        while rest > 0 {
            if rest % 2 == 1 {
                power = power * base;
            }
            base = (base * base).at_least(0.0);
            rest /= 2;
        }
        if exponent < 0 { Self::ONE / power } else { power }
    }

    /// Encloses a product or a quotient, which take their extremes at the corners. A zero stays exact.
    fn corners(self, other: Self, operation: impl Fn(f64, f64) -> f64) -> Self {
        if !(self.is_known() && other.is_known()) {
            return Self::UNKNOWN;
        }
        if self == Self::ZERO || other == Self::ZERO {
            return Self::ZERO;
        }
        let (a, b) = (operation(self.lo, other.lo), operation(self.lo, other.hi));
        let (c, d) = (operation(self.hi, other.lo), operation(self.hi, other.hi));
        Self::outward(a.min(b).min(c.min(d)), a.max(b).max(c.max(d)))
    }
}

impl From<f64> for Interval {
    fn from(value: f64) -> Self {
        Self::point(value)
    }
}

impl Neg for Interval {
    type Output = Self;

    fn neg(self) -> Self {
        Self { lo: -self.hi, hi: -self.lo }
    }
}

impl<T: Into<Self>> Add<T> for Interval {
    type Output = Self;

    fn add(self, other: T) -> Self {
        match (self, other.into()) {
            (Self::ZERO, sum) | (sum, Self::ZERO) => sum,
            (a, b) => Self::outward(a.lo + b.lo, a.hi + b.hi),
        }
    }
}

impl<T: Into<Self>> Sub<T> for Interval {
    type Output = Self;

    fn sub(self, other: T) -> Self {
        self.add(-other.into())
    }
}

impl<T: Into<Self>> Mul<T> for Interval {
    type Output = Self;

    fn mul(self, other: T) -> Self {
        self.corners(other.into(), f64::mul)
    }
}

impl<T: Into<Self>> Div<T> for Interval {
    type Output = Self;

    fn div(self, other: T) -> Self {
        let other = other.into();
        if other.lo > 0.0 || other.hi < 0.0 { self.corners(other, f64::div) } else { Self::UNKNOWN }
    }
}

impl Sum for Interval {
    fn sum<I: Iterator<Item = Self>>(terms: I) -> Self {
        terms.fold(Self::ZERO, Add::add)
    }
}
