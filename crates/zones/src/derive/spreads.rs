//! Guesses at how widely an expression's terms spread. They size its boxes; no proof rests on them.
//!
//! A mean alone is a poor guess for a term that is centred on 0, or that hardly varies. But a formula that
//! cares about such a term usually holds its variance, which gives the true spread.

use crate::builder::Builder;
use crate::interval::Interval;
use crate::{Binary, Expr, Unary};

/// One spread for each term, in the term's own units.
pub(super) fn of_terms(zone: &Builder, decimals: &[u32], formula: &Expr) -> Vec<f64> {
    let in_units = |(term, decimals): (usize, &u32)| {
        let unit = Interval::unit(*decimals).mid();
        (zone.mean(term + 1) * unit, zone.spread(term + 1) * unit)
    };
    let (means, mut spreads): (Vec<f64>, Vec<f64>) = decimals.iter().enumerate().map(in_units).unzip();
    let mut parts = vec![formula];
    while let Some(part) = parts.pop() {
        if let Some([squares, term, other]) = as_covariance(part)
            && term == other
            && let (Some(mean_square), Some(mean)) = (means.get(squares), means.get(term))
            && *mean_square > mean * mean
        {
            spreads[term] = (mean_square - mean * mean).sqrt();
        }
        match part {
            Expr::Constant(_) | Expr::Mean(_) | Expr::Total(_) => {}
            Expr::Unary(_, a) => parts.push(a),
            Expr::Binary(_, a, b) => parts.extend([&**a, &**b]),
        }
    }
    spreads
}

/// The terms of a part that reads `mean(s) − mean(a) × mean(b)`. A square counts as a product.
pub(super) fn as_covariance(part: &Expr) -> Option<[usize; 3]> {
    let Expr::Binary(Binary::Sub, s, product) = part else { return None };
    let (a, b) = match &**product {
        Expr::Unary(Unary::Pow(2.0), a) => (a, a),
        Expr::Binary(Binary::Mul, a, b) => (a, b),
        _ => return None,
    };
    match (&**s, &**a, &**b) {
        (Expr::Mean(s), Expr::Mean(a), Expr::Mean(b)) => Some([*s, *a, *b]),
        _ => None,
    }
}
