//! Arithmetic over means, without the cancellation that would accuse a right answer.
//!
//! In `f64`, the variance of a large constant comes out as a small number and not as 0. So every step is on
//! exact fractions. Only roots, logarithms and exponentials round, and to far more digits than a result needs.
//! Fractions are not reduced, since finding common divisors would take most of the time.

use dashu_float::FBig;
use dashu_float::round::mode::HalfEven;
use dashu_ratio::Relaxed;
use safezone_zones::{Binary, Expr, Unary};

const PRECISION_BITS: usize = 512;
/// Beyond e to this power, either way, the fractions would take too long.
const MAX_EXPONENT: f64 = 1e5;

/// A formula's value, given its means or totals.
pub fn value(formula: &Expr, mean: &impl Fn(usize) -> Relaxed) -> Option<f64> {
    evaluate(formula, mean).map(|value| value.to_f64().value())
}

/// The same, but a part that has no value is infinite or NaN, as it would be in floating point.
pub fn tendency(formula: &Expr, mean: &impl Fn(usize) -> Relaxed) -> f64 {
    value(formula, mean).unwrap_or_else(|| match formula {
        Expr::Unary(function, x) => match (function, tendency(x, mean)) {
            (Unary::Neg, x) => -x,
            (Unary::Abs, x) => x.abs(),
            (Unary::Sqrt, x) => x.sqrt(),
            (Unary::Log, x) => x.ln(),
            (Unary::Exp, x) => x.exp(),
            (Unary::Pow(exponent), x) => x.powf(*exponent),
        },
        Expr::Binary(function, x, y) => match (function, tendency(x, mean), tendency(y, mean)) {
            (Binary::Add, x, y) => x + y,
            (Binary::Sub, x, y) => x - y,
            (Binary::Mul, x, y) => x * y,
            (Binary::Div, x, y) => x / y,
            (Binary::Min, x, y) => x.min(y),
            (Binary::Max, x, y) => x.max(y),
        },
        _ => f64::NAN,
    })
}

fn evaluate(formula: &Expr, mean: &impl Fn(usize) -> Relaxed) -> Option<Relaxed> {
    match formula {
        Expr::Constant(constant) => Relaxed::try_from(*constant).ok(),
        Expr::Mean(term) | Expr::Total(term) => Some(mean(*term)),
        Expr::Unary(function, x) => {
            let x = evaluate(x, mean)?;
            match *function {
                Unary::Neg => Some(-x),
                Unary::Abs => Some(x.clone().max(-x)),
                Unary::Sqrt => power(x, 0.5),
                Unary::Log => logarithm(&x),
                Unary::Exp => exponential(&x),
                Unary::Pow(exponent) => power(x, exponent),
            }
        }
        Expr::Binary(function, x, y) => {
            let (x, y) = (evaluate(x, mean)?, evaluate(y, mean)?);
            match function {
                Binary::Add => Some(x + y),
                Binary::Sub => Some(x - y),
                Binary::Mul => Some(x * y),
                Binary::Div => (!y.is_zero()).then(|| x / y),
                Binary::Min => Some(x.min(y)),
                Binary::Max => Some(x.max(y)),
            }
        }
    }
}

#[expect(
    clippy::cast_possible_truncation,
    clippy::cast_sign_loss,
    reason = "the exponent is whole, and not negative"
)]
fn power(x: Relaxed, exponent: f64) -> Option<Relaxed> {
    if exponent < 0.0 {
        return power(x, -exponent).filter(|power| !power.is_zero()).map(|power| Relaxed::ONE / power);
    }
    match exponent {
        _ if exponent.fract() == 0.0 => {
            Some((0..exponent as usize).fold(Relaxed::ONE, |product, _| product * &x))
        }
        _ if x <= Relaxed::ZERO => x.is_zero().then_some(x),
        0.5 => Relaxed::try_from(dashu_int::ops::SquareRoot::sqrt(&rounded(&x))).ok(),
        _ => exponential(&(logarithm(&x)? * Relaxed::try_from(exponent).ok()?)),
    }
}

fn logarithm(x: &Relaxed) -> Option<Relaxed> {
    (*x > Relaxed::ZERO).then(|| Relaxed::try_from(rounded(x).ln()).ok())?
}

fn exponential(x: &Relaxed) -> Option<Relaxed> {
    match x.to_f64().value() {
        power if power < -MAX_EXPONENT => Some(Relaxed::ZERO),
        MAX_EXPONENT.. => None,
        _ => Relaxed::try_from(rounded(x).exp()).ok(),
    }
}

fn rounded(x: &Relaxed) -> FBig<HalfEven> {
    x.to_float(PRECISION_BITS).value()
}
