//! Functions of `(share, drift)` whose types say what they are.
//!
//! A [`Convex`] can be added and scaled up, but not negated. So whatever a derivation writes is convex and
//! homogeneous, and all that is left to prove is that a negative risk means the right side of the limit.

use std::iter::Sum;
use std::ops::{Add, Div, Mul, Neg, Sub};

use crate::interval::Interval;
use crate::zone::Blend;

/// A linear function. Its weights are exact numbers, which the intervals enclose.
#[derive(Clone, Debug, Default)]
pub(crate) struct Linear(Vec<(usize, Interval)>);

/// A linear function, plus steps with non-negative weights.
#[derive(Clone, Debug, Default)]
pub(crate) struct Convex(Vec<(usize, Interval)>);

impl Linear {
    /// The share, or one sum of the drift.
    pub fn input(slot: usize) -> Self {
        Self(vec![(slot, Interval::ONE)])
    }
}

impl Convex {
    /// The result of a step.
    pub fn step(slot: usize) -> Self {
        Self(vec![(slot, Interval::ONE)])
    }

    /// Whether it is 0 everywhere, for want of terms.
    pub fn is_zero(&self) -> bool {
        self.0.is_empty()
    }

    pub fn into_blend(self) -> Blend {
        Blend::new(&self.merged().0)
    }

    /// With one term for each slot.
    fn merged(mut self) -> Self {
        self.0.sort_by_key(|&(slot, _)| slot);
        self.0.dedup_by(|next, kept| {
            let same_slot = next.0 == kept.0;
            if same_slot {
                kept.1 = kept.1 + next.1;
            }
            same_slot
        });
        self
    }
}

impl From<Linear> for Convex {
    fn from(linear: Linear) -> Self {
        Self(linear.0)
    }
}

impl Add for Linear {
    type Output = Self;

    fn add(mut self, other: Self) -> Self {
        self.0.extend(other.0);
        self
    }
}

impl Neg for Linear {
    type Output = Self;

    fn neg(self) -> Self {
        Self(self.0.into_iter().map(|(slot, weight)| (slot, -weight)).collect())
    }
}

impl Sub for Linear {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.add(-other)
    }
}

impl<T: Into<Interval>> Mul<T> for Linear {
    type Output = Self;

    fn mul(self, factor: T) -> Self {
        let factor = factor.into();
        Self(self.0.into_iter().map(|(slot, weight)| (slot, weight * factor)).collect())
    }
}

impl<T: Into<Interval>> Div<T> for Linear {
    type Output = Self;

    fn div(self, divisor: T) -> Self {
        self.mul(Interval::ONE / divisor)
    }
}

impl Sum for Linear {
    fn sum<I: Iterator<Item = Self>>(terms: I) -> Self {
        terms.fold(Self::default(), Add::add)
    }
}

impl<T: Into<Self>> Add<T> for Convex {
    type Output = Self;

    fn add(mut self, other: T) -> Self {
        self.0.extend(other.into().0);
        self
    }
}

impl Sub<Linear> for Convex {
    type Output = Self;

    fn sub(self, other: Linear) -> Self {
        self.add(-other)
    }
}

impl<T: Into<Interval>> Mul<T> for Convex {
    type Output = Self;

    /// A negative factor counts as 0.
    fn mul(self, factor: T) -> Self {
        let factor = factor.into().at_least(0.0);
        if factor == Interval::ZERO {
            return Self::default();
        }
        // Terms that cancel must do so first, or the factor's uncertainty would apply to each in full.
        Linear(self.merged().0).mul(factor).into()
    }
}

impl<T: Into<Interval>> Div<T> for Convex {
    type Output = Self;

    fn div(self, divisor: T) -> Self {
        self.mul(Interval::ONE / divisor)
    }
}

impl Sum for Convex {
    fn sum<I: Iterator<Item = Self>>(terms: I) -> Self {
        terms.fold(Self::default(), Add::add)
    }
}
