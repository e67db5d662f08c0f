//! Arithmetic over means.

/// A formula over the means of per-record terms.
///
/// It has no value if any part of it has none, even a part that `min` or `max` would drop.
#[derive(Clone, Debug, PartialEq)]
pub enum Expr {
    /// A finite number. It stands for the shortest decimal that prints it, so `0.1` is one tenth.
    Constant(f64),
    /// The mean of the term with this index, whose sum is `sums[index + 1]`.
    Mean(usize),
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
}
