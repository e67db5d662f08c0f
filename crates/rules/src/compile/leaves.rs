//! The sums that a formula reads, and the leaves of the formula that stand for them.

use safezone_zones::{Binary, Expr, Statistic};

use super::{Moment, Sum, too_large};
use crate::Window;
use crate::error::{Mistake, Span};

/// The integers that a formula's constants hold exactly.
const MAX_DIVISOR: i128 = 1 << f64::MANTISSA_DIGITS;

/// The distinct sums that a formula has used so far.
#[derive(Default)]
pub(super) struct Leaves {
    pub sums: Vec<Sum>,
    /// Whether it has used a count or a sum, rather than means alone.
    pub has_totals: bool,
    /// Whether all means are over the first sum. If not, each is written out as a total over a count.
    over_one_count: bool,
    divisors: Vec<usize>,
}

impl Leaves {
    /// For a formula whose first sum is the count in this window.
    pub fn starting_with(window: Window, over_one_count: bool) -> Self {
        Self { sums: vec![Sum { of: None, window }], over_one_count, ..Self::default() }
    }

    pub fn count(&mut self, window: Window) -> Expr {
        self.has_totals = true;
        Expr::Total(self.index_of(None, window))
    }

    pub fn total(&mut self, moment: Moment, window: Window, span: &Span) -> Result<Expr, Mistake> {
        self.has_totals = true;
        self.leaf(moment, window, span, Expr::Total)
    }

    pub fn mean(&mut self, moment: Moment, window: Window, span: &Span) -> Result<Expr, Mistake> {
        if self.over_one_count {
            return self.leaf(moment, window, span, |index| Expr::Mean(index - 1));
        }
        let count = Expr::Total(self.index_of(None, window));
        let total = self.leaf(moment, window, span, Expr::Total)?;
        Ok(self.quotient(total, count))
    }

    /// `a / b`. If b is a count, the formula has too few records while that is 0.
    pub fn quotient(&mut self, a: Expr, b: Expr) -> Expr {
        let mut scaled = &b;
        while let Expr::Binary(Binary::Mul | Binary::Div, left, right) = scaled {
            match (&**left, &**right) {
                (inner, Expr::Constant(_)) | (Expr::Constant(_), inner) => scaled = inner,
                _ => break,
            }
        }
        if let Expr::Total(index) = *scaled
            && self.sums[index].of.is_none()
            && !self.divisors.contains(&index)
        {
            self.divisors.push(index);
        }
        a.binary(Binary::Div, b)
    }

    pub fn into_statistic(self, formula: Expr) -> (Statistic, Vec<Sum>) {
        let decimals =
            self.sums.iter().map(|sum| sum.of.as_ref().map_or(0, |moment| moment.value.decimals().0));
        let statistic = match self.over_one_count {
            true => Statistic::Expression { decimals: decimals.skip(1).collect(), formula },
            false => Statistic::Totals { decimals: decimals.collect(), formula, divisors: self.divisors },
        };
        (statistic, self.sums)
    }

    /// A statistic knows only of decimal units, so any other denominator becomes part of the formula.
    fn leaf(
        &mut self,
        moment: Moment,
        window: Window,
        span: &Span,
        leaf: fn(usize) -> Expr,
    ) -> Result<Expr, Mistake> {
        let (_, divisor) = moment.value.decimals();
        let leaf = leaf(self.index_of(Some(moment), window));
        match divisor {
            1 => Ok(leaf),
            ..=MAX_DIVISOR => Ok(leaf.binary(Binary::Div, Expr::Constant(divisor as f64))),
            _ => Err(too_large(span)),
        }
    }

    fn index_of(&mut self, of: Option<Moment>, window: Window) -> usize {
        let identity =
            |of: &Option<Moment>| of.as_ref().map(|moment| (moment.value.term, moment.value.decimals().0));
        let known =
            self.sums.iter().position(|sum| sum.window == window && identity(&sum.of) == identity(&of));
        known.unwrap_or_else(|| {
            self.sums.push(Sum { of, window });
            self.sums.len() - 1
        })
    }
}
