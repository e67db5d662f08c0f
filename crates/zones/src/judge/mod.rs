//! The value of a statistic.
//!
//! It is the exact value, rounded once to the nearest `f64`. So a mean of exactly three fifths equals the
//! limit `0.6`, and is not across it. Only logarithms take a shortcut, away from the limit.

mod real;
mod shortcut;

use self::real::Real;
use crate::statistic::buckets;
use crate::{Binary, Expr, Statistic, Unary, Undefined};

/// The value at `sums`, which are as many as the statistic needs and count enough records.
pub(crate) fn value(statistic: &Statistic, sums: &[i128], limit: f64) -> Result<f64, Undefined> {
    if sums[..statistic.counted_dims()].iter().any(|count| *count < 0) {
        return Err(Undefined::OutOfDomain);
    }
    if let Some(value) = shortcut::value(statistic, sums, limit) {
        return Ok(value);
    }
    let window =
        Window { sums, n: sums[..statistic.counted_dims()].iter().map(|count| Real::from(*count)).sum() };
    let varies = |x, xx| window.covariance(x, x, xx).is_some_and(|variance| variance.is_positive());
    match statistic {
        Statistic::Correlation if !(varies(1, 3) && varies(2, 4)) => Err(Undefined::NoVariance),
        Statistic::Slope { .. } if !varies(1, 3) => Err(Undefined::NoVariance),
        _ => window.exact(statistic).map(|value| value.to_f64()).ok_or(Undefined::OutOfDomain),
    }
}

struct Window<'a> {
    sums: &'a [i128],
    n: Real,
}

/// `10^-decimals`.
fn unit(decimals: u32) -> Real {
    Real::power_of_ten(-i64::from(decimals))
}

impl Window<'_> {
    fn exact(&self, statistic: &Statistic) -> Option<Real> {
        match statistic {
            Statistic::Mean { decimals } => Some(self.mean(1)? * unit(*decimals)),
            Statistic::Ratio { decimals: [x, y] } => {
                (self.mean(1)? * unit(*x)).over(self.mean(2)? * unit(*y))
            }
            Statistic::Variance { decimals: x } => Some(self.covariance(1, 1, 2)? * unit(*x) * unit(*x)),
            Statistic::StdDev { decimals } => Some(self.covariance(1, 1, 2)?.sqrt()? * unit(*decimals)),
            Statistic::Covariance { decimals: [x, y] } => {
                Some(self.covariance(1, 2, 3)? * unit(*x) * unit(*y))
            }
            Statistic::Slope { decimals: [x, y] } => {
                (self.covariance(1, 2, 4)? * unit(*y)).over(self.covariance(1, 1, 3)? * unit(*x))
            }
            Statistic::Correlation => self
                .covariance(1, 2, 5)?
                .over((self.covariance(1, 1, 3)? * self.covariance(2, 2, 4)?).sqrt()?),
            Statistic::Cosine => self.mean(3)?.over((self.mean(1)? * self.mean(2)?).sqrt()?),
            Statistic::Entropy { categories } => Some(-self.relative_entropy(vec![1.into(); *categories])?),
            Statistic::Divergence { mix } => self.relative_entropy(proportions(mix)?),
            Statistic::Herfindahl { categories } => {
                (0..*categories).map(|index| self.mean(index)?.pow(2.0)).sum()
            }
            Statistic::Quantile { fraction, bounds } => self.quantile(*fraction, bounds),
            Statistic::Expression { decimals, formula } | Statistic::Totals { decimals, formula, .. } => {
                self.evaluate(formula, decimals)
            }
        }
    }

    fn mean(&self, index: usize) -> Option<Real> {
        Real::from(*self.sums.get(index)?).over(self.n.clone())
    }

    fn covariance(&self, x: usize, y: usize, xy: usize) -> Option<Real> {
        Some(self.mean(xy)? - self.mean(x)? * self.mean(y)?)
    }

    /// `Σ p log₂(p / m)`.
    fn relative_entropy(&self, mix: Vec<Real>) -> Option<Real> {
        let present = mix.into_iter().enumerate().filter(|(index, _)| self.sums[*index] > 0);
        let nats: Option<Real> =
            present.map(|(index, m)| Some(self.mean(index)? * self.mean(index)?.over(m)?.ln()?)).sum();
        nats?.over(Real::from(2).ln()?)
    }

    fn quantile(&self, fraction: f64, bounds: &[f64]) -> Option<Real> {
        let mut rank = Real::decimal(fraction)? * self.n.clone();
        for ((start, end), count) in buckets(bounds).zip(self.sums) {
            let beyond = rank.clone() - Real::from(*count);
            if *count > 0 && !beyond.is_positive() {
                let (start, end) = (Real::decimal(start)?, Real::decimal(end)?);
                return Some(start.clone() + (end - start) * rank.over(Real::from(*count))?);
            }
            rank = beyond;
        }
        None
    }

    fn evaluate(&self, formula: &Expr, decimals: &[u32]) -> Option<Real> {
        match formula {
            Expr::Constant(value) => Real::decimal(*value),
            Expr::Mean(term) => Some(unit(*decimals.get(*term)?) * self.mean(term + 1)?),
            Expr::Total(index) => Some(unit(*decimals.get(*index)?) * Real::from(*self.sums.get(*index)?)),
            Expr::Unary(function, a) => unary(*function, self.evaluate(a, decimals)?),
            Expr::Binary(function, a, b) => {
                binary(*function, self.evaluate(a, decimals)?, self.evaluate(b, decimals)?)
            }
        }
    }
}

fn proportions(weights: &[f64]) -> Option<Vec<Real>> {
    let weights: Vec<Real> = weights.iter().map(|weight| Real::decimal(*weight)).collect::<Option<_>>()?;
    let total: Real = weights.iter().cloned().sum();
    weights.into_iter().map(|weight| weight.over(total.clone())).collect()
}

fn unary(function: Unary, a: Real) -> Option<Real> {
    match function {
        Unary::Neg => Some(-a),
        Unary::Abs => Some(a.abs()),
        Unary::Sqrt => a.sqrt(),
        Unary::Log => a.ln(),
        Unary::Exp => a.exp(),
        Unary::Pow(exponent) => a.pow(exponent),
    }
}

fn binary(function: Binary, a: Real, b: Real) -> Option<Real> {
    match function {
        Binary::Add => Some(a + b),
        Binary::Sub => Some(a - b),
        Binary::Mul => Some(a * b),
        Binary::Div => a.over(b),
        Binary::Min => Some(-(-a).max(-b)),
        Binary::Max => Some(a.max(b)),
    }
}
