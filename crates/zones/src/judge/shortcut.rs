//! Logarithms at full precision take 0.2 ms each. An interval nearly always settles the finding sooner.

use std::f64::consts::LN_2;

use crate::interval::Interval;
use crate::{Expr, Statistic, Unary};

/// How wide an enclosure may be, relative to its value.
const MAX_RELATIVE_WIDTH: f64 = 1e-10;

/// The value, if it needs logarithms and an enclosure of it is narrow and clear of the limit.
pub(super) fn value(statistic: &Statistic, sums: &[i128], limit: f64) -> Option<f64> {
    let sum = |sum: &i128| Interval::around(*sum as f64);
    let n: Interval = sums[..statistic.counted_dims()].iter().map(sum).sum();
    let mean = |index: usize| sums.get(index).map(|total| sum(total) / n);
    let bits = |mix: &dyn Fn(usize) -> Interval| {
        let present = sums.iter().enumerate().filter(|(_, count)| **count > 0);
        let nats = present.map(|(index, count)| (sum(count) / n, mix(index))).map(|(p, m)| p * (p / m).ln());
        nats.sum::<Interval>() / Interval::around(LN_2)
    };
    let value = match statistic {
        Statistic::Entropy { .. } => -bits(&|_| Interval::ONE),
        Statistic::Divergence { mix } => {
            let total: Interval = mix.iter().copied().map(Interval::around).sum();
            bits(&|index| Interval::around(mix[index]) / total)
        }
        Statistic::Expression { decimals, formula } if needs_logarithms(formula) => {
            formula.enclose(&|leaf| {
                let (index, decimals) = leaf.as_sum(decimals)?;
                Some(Interval::unit(decimals) * mean(index)?)
            })?
        }
        _ => return None,
    };
    let is_narrow = value.hi - value.lo < MAX_RELATIVE_WIDTH * value.mid().abs();
    (is_narrow && (limit < value.lo || value.hi < limit)).then(|| value.mid())
}

fn needs_logarithms(formula: &Expr) -> bool {
    match formula {
        Expr::Constant(_) | Expr::Mean(_) | Expr::Total(_) => false,
        Expr::Unary(Unary::Log | Unary::Exp, _) => true,
        Expr::Unary(Unary::Pow(exponent), _) if exponent.fract() != 0.0 => true,
        Expr::Unary(_, a) => needs_logarithms(a),
        Expr::Binary(_, a, b) => needs_logarithms(a) || needs_logarithms(b),
    }
}
