//! Arithmetic over means or totals.

use crate::interval::Interval;
use crate::smooth::Smooth;

/// A formula over the means of per-record terms, or else over their totals.
///
/// It has no value if any part of it has none, even a part that `min` or `max` would drop.
#[derive(Clone, Debug, PartialEq)]
pub enum Expr {
    /// A finite number. It stands for the shortest decimal that prints it, so `0.1` is one tenth.
    Constant(f64),
    /// The mean of the term with this index, whose sum is `sums[index + 1]`.
    Mean(usize),
    /// The sum with this index. It belongs in [`Statistic::Totals`](crate::Statistic::Totals), and a mean does not.
    Total(usize),
    /// A function of one operand.
    Unary(Unary, Box<Expr>),
    /// A function of two operands.
    Binary(Binary, Box<Expr>, Box<Expr>),
}

/// A function of one operand.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Unary {
    /// `-x`.
    Neg,
    /// `|x|`.
    Abs,
    /// `√x`, for `x ≥ 0`.
    Sqrt,
    /// The natural logarithm, for `x > 0`.
    Log,
    /// `eˣ`.
    Exp,
    /// `x` to this power. A fractional power needs `x ≥ 0`, and a negative one `x ≠ 0`.
    Pow(f64),
}

/// A function of two operands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Binary {
    /// `x + y`.
    Add,
    /// `x − y`.
    Sub,
    /// `x × y`.
    Mul,
    /// `x ÷ y`, for `y ≠ 0`.
    Div,
    /// The lesser.
    Min,
    /// The greater.
    Max,
}

impl Expr {
    /// `function(self)`.
    pub fn unary(self, function: Unary) -> Self {
        Self::Unary(function, Box::new(self))
    }

    /// `function(self, right)`.
    pub fn binary(self, function: Binary, right: Self) -> Self {
        Self::Binary(function, Box::new(self), Box::new(right))
    }

    /// For a mean or a total, the index and the decimals of its sum.
    pub(crate) fn as_sum(&self, decimals: &[u32]) -> Option<(usize, u32)> {
        match *self {
            Self::Mean(term) => Some((term + 1, *decimals.get(term)?)),
            Self::Total(index) => Some((index, *decimals.get(index)?)),
            _ => None,
        }
    }

    /// Encloses its value, if that does not depend on the sums.
    pub(crate) fn as_constant(&self) -> Option<Interval> {
        self.enclose(&|_| None)
    }

    /// `(inner, factor, offset)`, if it is `inner × factor + offset` for constants, and the factor is not 0.
    pub(crate) fn as_rescaled(&self) -> Option<(&Self, Interval, Interval)> {
        let (one, zero) = (Interval::ONE, Interval::ZERO);
        let (inner, factor, offset) = match self {
            Self::Unary(Unary::Neg, a) => (a, -one, zero),
            Self::Binary(function, a, b) => match (function, a.as_constant(), b.as_constant()) {
                (Binary::Add, Some(constant), None) => (b, one, constant),
                (Binary::Sub, Some(constant), None) => (b, -one, constant),
                (Binary::Mul, Some(constant), None) => (b, constant, zero),
                (Binary::Add, None, Some(constant)) => (a, one, constant),
                (Binary::Sub, None, Some(constant)) => (a, one, -constant),
                (Binary::Mul, None, Some(constant)) => (a, constant, zero),
                (Binary::Div, None, Some(constant)) => (a, one / constant, zero),
                _ => return None,
            },
            _ => return None,
        };
        let (inner, factor, offset) = match inner.as_rescaled() {
            Some((core, by, plus)) => (core, by * factor, plus * factor + offset),
            None => (&**inner, factor, offset),
        };
        (factor.is_known() && offset.is_known() && (factor.lo > 0.0 || factor.hi < 0.0))
            .then_some((inner, factor, offset))
    }

    /// Encloses its value, given an enclosure of each mean or total. `None` unless it is surely defined.
    pub(crate) fn enclose(&self, leaf: &impl Fn(&Self) -> Option<Interval>) -> Option<Interval> {
        let value = match self {
            Self::Constant(value) => Interval::around(*value),
            Self::Mean(_) | Self::Total(_) => leaf(self)?,
            Self::Unary(function, a) => match (function, a.enclose(leaf)?) {
                (Unary::Neg, a) => -a,
                (Unary::Abs, a) => a.max(-a),
                (Unary::Sqrt, a) => Smooth::Pow(0.5).derivative(0, a),
                (Unary::Log, a) => a.ln(),
                (Unary::Exp, a) => a.exp(),
                (Unary::Pow(exponent), a) => Smooth::Pow(*exponent).derivative(0, a),
            },
            Self::Binary(function, a, b) => match (function, a.enclose(leaf)?, b.enclose(leaf)?) {
                (Binary::Add, a, b) => a + b,
                (Binary::Sub, a, b) => a - b,
                (Binary::Mul, a, b) => a * b,
                (Binary::Div, a, b) => a / b,
                (Binary::Min, a, b) => -(-a).max(-b),
                (Binary::Max, a, b) => a.max(b),
            },
        };
        value.is_known().then_some(value)
    }
}
