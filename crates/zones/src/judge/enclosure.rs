//! Intervals whose ends have as many bits as is asked for, and an exponent of almost any size.

use dashu_float::FBig;
use dashu_float::round::mode::HalfEven;
use dashu_int::ops::Abs;
use dashu_ratio::RBig;

type Float = FBig<HalfEven>;

/// Every result is widened by this many of its last bits, which covers its rounding many times over.
const DOUBTFUL_BITS: usize = 8;
/// `exp` takes operands up to this size. That keeps the exponent of any product far within 64 bits.
const MAX_EXP_OPERAND: i64 = 1 << 40;

/// Encloses one real number.
#[derive(Clone, Debug)]
pub(super) struct Enclosure {
    lo: Float,
    hi: Float,
    pub bits: usize,
}

impl Enclosure {
    pub fn of(value: &RBig, bits: usize) -> Self {
        let nearest: Float = value.to_float(bits).value();
        Self::outward(nearest.clone(), nearest, bits)
    }

    /// Encloses every number whose size rounds to `size` or less.
    pub fn around_zero(size: f64, bits: usize) -> Option<Self> {
        let size = Float::try_from(size.next_up()).ok()?;
        Some(Self::outward(-size.clone(), size, bits))
    }

    fn outward(lo: Float, hi: Float, bits: usize) -> Self {
        let [lo, hi] = [lo, hi].map(|end| end.with_precision(bits).value());
        let doubt = |end: &Float| end.clone().abs() >> (bits - DOUBTFUL_BITS).cast_signed();
        Self { lo: &lo - doubt(&lo), hi: &hi + doubt(&hi), bits }
    }

    /// The nearest `f64` to each end.
    pub fn ends(&self) -> [f64; 2] {
        [&self.lo, &self.hi].map(|end| end.to_f64().value())
    }

    pub fn is_positive(&self) -> bool {
        self.lo > Float::ZERO
    }

    pub fn is_zero(&self) -> bool {
        self.lo == Float::ZERO && self.hi == Float::ZERO
    }

    pub fn negated(self) -> Self {
        Self { lo: -self.hi, hi: -self.lo, bits: self.bits }
    }

    pub fn max(self, other: Self) -> Self {
        Self { lo: self.lo.max(other.lo), hi: self.hi.max(other.hi), bits: self.bits }
    }

    pub fn plus(self, other: Self) -> Self {
        Self::outward(self.lo + other.lo, self.hi + other.hi, self.bits)
    }

    pub fn times(self, other: Self) -> Self {
        let mut corners =
            [&self.lo * &other.lo, &self.lo * &other.hi, &self.hi * &other.lo, &self.hi * &other.hi];
        corners.sort();
        let [lo, _, _, hi] = corners;
        Self::outward(lo, hi, self.bits)
    }

    pub fn reciprocal(self) -> Option<Self> {
        (self.is_positive() || self.hi < Float::ZERO)
            .then(|| Self::outward(Float::ONE / self.hi, Float::ONE / self.lo, self.bits))
    }

    pub fn sqrt(self) -> Option<Self> {
        (self.lo >= Float::ZERO).then(|| Self::outward(self.lo.sqrt(), self.hi.sqrt(), self.bits))
    }

    pub fn ln(self) -> Option<Self> {
        self.is_positive().then(|| Self::outward(self.lo.ln(), self.hi.ln(), self.bits))
    }

    pub fn exp(self) -> Option<Self> {
        let (most, bits) = (Float::from(MAX_EXP_OPERAND), self.bits);
        if self.hi > most {
            return None;
        }
        let exp = |end: Float| end.with_precision(bits).value().exp();
        let lo = if self.lo < -most.clone() { Float::ZERO } else { exp(self.lo) };
        Some(Self::outward(lo, exp(self.hi.max(-most)), bits))
    }
}
