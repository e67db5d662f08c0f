//! The value of a statistic.
//!
//! It is the exact value, rounded once to the nearest `f64`. So a mean of exactly three fifths equals the
//! limit `0.6`, and is not across it. Only logarithms take a shortcut, away from the limit.

mod enclosure;
mod fraction;
mod real;
mod shortcut;

use std::cell::Cell;
use std::collections::BTreeMap;

use self::real::Real;
pub(crate) use self::shortcut::enclose_logarithms;
use crate::statistic::buckets;
use crate::{Binary, Expr, Statistic, Unary, Undefined};

/// The precisions that roots and logarithms are tried in, until the value's nearest `f64` is known. The last
/// lets a difference cancel beyond the smallest `f64`, and bounds the time that any formula can take.
const BITS: [usize; 3] = [128, 512, 2048];

/// The value at `sums`, which are as many as the statistic needs and count enough records.
pub(crate) fn value(statistic: &Statistic, sums: &[i128], limit: f64) -> Result<f64, Undefined> {
    if sums[..statistic.counted_dims()].iter().any(|count| *count < 0) {
        return Err(Undefined::OutOfDomain);
    }
    let quick = fraction::value(statistic, sums).or_else(|| shortcut::value(statistic, sums, limit));
    quick.map_or_else(|| exact_value(statistic, sums), Ok)
}

fn exact_value(statistic: &Statistic, sums: &[i128]) -> Result<f64, Undefined> {
    let n = sums[..statistic.counted_dims()].iter().map(|count| Real::from(*count)).sum();
    let mut window = Window { sums, n, bits: BITS[0], in_doubt: Cell::new(false) };
    let varies = |x, xx| window.covariance(x, x, xx).is_some_and(|variance| variance.is_positive());
    match statistic {
        Statistic::Correlation if !(varies(1, 3) && varies(2, 4)) => return Err(Undefined::NoVariance),
        Statistic::Slope { .. } if !varies(1, 3) => return Err(Undefined::NoVariance),
        _ => {}
    }
    let mut ends = None;
    for bits in BITS {
        window.bits = bits;
        ends = window.exact(statistic).map(|value| value.ends());
        let in_doubt = window.in_doubt.take();
        if ends.map_or(!in_doubt, |[least, most]| least == most) {
            break;
        }
    }
    // Ends that are still neighbours enclose a tie between them, and either is as near.
    ends.filter(|[least, most]| *most <= least.next_up())
        .map(|[least, _]| least)
        .ok_or(Undefined::OutOfDomain)
}

/// Where a value that is out of its domain tends: 1/0 is infinite, and the logarithm of 0 is infinitely low. It is NaN if
/// it tends nowhere, as 0/0 does.
pub(crate) fn tendency(statistic: &Statistic, sums: &[i128]) -> f64 {
    match (statistic, sums) {
        (Statistic::Ratio { .. }, [_, x, 0]) => *x as f64 / 0.0,
        (
            Statistic::Expression { decimals, formula } | Statistic::Totals { decimals, formula, .. },
            [n, ..],
        ) => {
            let window = Window { sums, n: Real::from(*n), bits: BITS[0], in_doubt: Cell::new(false) };
            rough(&window.evaluate_or_tend(formula, decimals))
        }
        _ => f64::NAN,
    }
}

fn rough(part: &Result<Real, f64>) -> f64 {
    part.as_ref().map_or_else(|tendency| *tendency, |value| value.ends()[0])
}

struct Window<'a> {
    sums: &'a [i128],
    n: Real,
    bits: usize,
    /// Whether some part of a formula may or may not be 0. If none is, more bits cannot give it a value.
    in_doubt: Cell<bool>,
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
            Statistic::StdDev { decimals } => {
                Some(self.covariance(1, 1, 2)?.sqrt(self.bits)? * unit(*decimals))
            }
            Statistic::Covariance { decimals: [x, y] } => {
                Some(self.covariance(1, 2, 3)? * unit(*x) * unit(*y))
            }
            Statistic::Slope { decimals: [x, y] } => {
                (self.covariance(1, 2, 4)? * unit(*y)).over(self.covariance(1, 1, 3)? * unit(*x))
            }
            Statistic::Correlation => self
                .covariance(1, 2, 5)?
                .over((self.covariance(1, 1, 3)? * self.covariance(2, 2, 4)?).sqrt(self.bits)?),
            Statistic::Cosine => self.mean(3)?.over((self.mean(1)? * self.mean(2)?).sqrt(self.bits)?),
            Statistic::Entropy { categories } => {
                Some(-self.relative_entropy(&vec![1.0; *categories], 1.into())?)
            }
            Statistic::Divergence { mix } => self
                .relative_entropy(mix, mix.iter().map(|weight| Real::decimal(*weight)).sum::<Option<_>>()?),
            Statistic::Herfindahl { categories } => {
                (0..*categories).map(|index| self.mean(index)?.pow(2.0, self.bits)).sum()
            }
            Statistic::Quantile { fraction, bounds } => self.quantile(*fraction, bounds),
            Statistic::Expression { decimals, formula } | Statistic::Totals { decimals, formula, .. } => {
                self.evaluate(formula, decimals)
            }
            Statistic::Distinct => Some(self.sums[1].into()),
        }
    }

    fn mean(&self, index: usize) -> Option<Real> {
        Real::from(*self.sums.get(index)?).over(self.n.clone())
    }

    fn covariance(&self, x: usize, y: usize, xy: usize) -> Option<Real> {
        Some(self.mean(xy)? - self.mean(x)? * self.mean(y)?)
    }

    /// `Σ p log₂(p / m)`, where m is a weight over `total`.
    ///
    /// Only a near tie with the limit comes here. Those mostly have many equal categories, as an even mix
    /// does, and so the logarithm is taken once for each kind.
    fn relative_entropy(&self, weights: &[f64], total: Real) -> Option<Real> {
        let mut kinds = BTreeMap::new();
        for (&count, weight) in self.sums.iter().zip(weights).filter(|(count, _)| **count > 0) {
            *kinds.entry((count, weight.to_bits())).or_insert(0) += 1;
        }
        let term = |((count, weight), categories): ((i128, u64), i128)| {
            let p = Real::from(count).over(self.n.clone())?;
            let m = Real::decimal(f64::from_bits(weight))?.over(total.clone())?;
            Some(Real::from(categories) * p.clone() * p.over(m)?.ln(self.bits)?)
        };
        kinds.into_iter().map(term).sum::<Option<Real>>()?.over(Real::from(2).ln(self.bits)?)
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
        let part = self.evaluate_part(formula, decimals)?;
        self.in_doubt.set(self.in_doubt.get() || part.is_in_doubt());
        Some(part)
    }

    fn evaluate_part(&self, formula: &Expr, decimals: &[u32]) -> Option<Real> {
        match formula {
            Expr::Constant(value) => Real::decimal(*value),
            Expr::Mean(term) => Some(unit(*decimals.get(*term)?) * self.mean(term + 1)?),
            Expr::Total(index) => Some(unit(*decimals.get(*index)?) * Real::from(*self.sums.get(*index)?)),
            Expr::Unary(function, a) => unary(*function, self.evaluate(a, decimals)?, self.bits),
            Expr::Binary(function, a, b) => {
                binary(*function, self.evaluate(a, decimals)?, self.evaluate(b, decimals)?)
            }
        }
    }

    /// A formula's value, or else its [`tendency`]. The parts that have a value are exact, so that a variance of 0 is 0.
    fn evaluate_or_tend(&self, formula: &Expr, decimals: &[u32]) -> Result<Real, f64> {
        match formula {
            Expr::Unary(function, a) => {
                let a = self.evaluate_or_tend(a, decimals);
                let x = rough(&a);
                a.ok().and_then(|a| unary(*function, a, self.bits)).ok_or_else(|| match function {
                    Unary::Neg => -x,
                    Unary::Abs => x.abs(),
                    Unary::Sqrt => x.sqrt(),
                    Unary::Log => libm::log(x),
                    Unary::Exp => libm::exp(x),
                    Unary::Pow(exponent) => libm::pow(x, *exponent),
                })
            }
            Expr::Binary(function, a, b) => {
                let [a, b] = [a, b].map(|operand| self.evaluate_or_tend(operand, decimals));
                let (x, y) = (rough(&a), rough(&b));
                a.ok().zip(b.ok()).and_then(|(a, b)| binary(*function, a, b)).ok_or_else(|| match function {
                    Binary::Add => x + y,
                    Binary::Sub => x - y,
                    Binary::Mul => x * y,
                    Binary::Div => x / y,
                    Binary::Min => x.min(y),
                    Binary::Max => x.max(y),
                })
            }
            leaf => self.evaluate_part(leaf, decimals).ok_or(f64::NAN),
        }
    }
}

fn unary(function: Unary, a: Real, bits: usize) -> Option<Real> {
    match function {
        Unary::Neg => Some(-a),
        Unary::Abs => Some(a.abs()),
        Unary::Sqrt => a.sqrt(bits),
        Unary::Log => a.ln(bits),
        Unary::Exp => a.exp(bits),
        Unary::Pow(exponent) => a.pow(exponent, bits),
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
