//! How much a row does to take a value across its limit.
//!
//! A row's score is linear in its sums, so it adds up over sites, and the scores of all rows add up to how far the value is
//! beyond the limit. For an error ratio it is the row's errors, less those that the limit allows it. A ratio of the row's
//! own would put one failed request above an outage.

use safezone_zones::{Binary, Condition, Expr, Limit, Statistic, Unary};
use serde::{Deserialize, Serialize};

/// The part of a sum by which it is first nudged, to see how the value moves.
const NUDGE: f64 = 1e-4;

/// A nudge is made smaller while it moves the value by more than this part of it.
const MOST_MOVE: f64 = 1e-3;

/// With this, the score of any sums is far from overflowing.
const MOST_WEIGHT: f64 = 1e200;

/// One factor for each of a rule's sums.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Weights(Vec<f64>);

impl Weights {
    /// Those of a statistic whose limit is a linear test of its sums, and so do not depend on the records.
    pub fn fixed(condition: &Condition) -> Option<Self> {
        let (limit, unit) = (condition.limit.threshold(), |decimals: u32| 10f64.powf(-f64::from(decimals)));
        let weights = match &condition.statistic {
            Statistic::Mean { decimals } => vec![-limit, unit(*decimals)],
            Statistic::Ratio { decimals: [x, y] } => vec![0.0, unit(*x), -limit * unit(*y)],
            // Records over the limit, less the part of all records that may be.
            Statistic::Quantile { fraction, bounds } => {
                let starts =
                    bounds.first().map(|bound| bound.min(0.0)).into_iter().chain(bounds.iter().copied());
                let ends = bounds.iter().chain(bounds.last());
                let over = |(start, &end): (f64, &f64)| match end > start {
                    true => ((end - limit) / (end - start)).clamp(0.0, 1.0),
                    false => f64::from(end > limit),
                };
                starts.zip(ends).map(|bucket| over(bucket) - (1.0 - fraction)).collect()
            }
            _ => return Self::of_totals(condition).map(|(weights, _)| weights),
        };
        Some(Self::toward(condition.limit, weights))
    }

    /// If the value is linear in the sums, as a count or a rate is: those that give it, and the constant to add. Both are
    /// negated for a limit that fires below.
    pub fn of_totals(condition: &Condition) -> Option<(Self, f64)> {
        let Statistic::Totals { decimals, formula, .. } = &condition.statistic else { return None };
        let terms =
            linear(formula, decimals).filter(|terms| terms.iter().all(|it| it.abs() < MOST_WEIGHT))?;
        let Self(mut weights) = Self::toward(condition.limit, terms);
        weights.pop().map(|constant| (Self(weights), constant))
    }

    /// Those by which a row's score is its number of records.
    pub fn of_records(condition: &Condition) -> Self {
        Self(counts(condition).take_while(|count| *count > 0.0).collect())
    }

    /// Those for a window with these sums. Where it has no value, rows rank by their records.
    pub fn at(condition: &Condition, total: &[i128]) -> Self {
        let condition = Condition { min_records: 0, ..condition.clone() };
        let by_records = || Self::of_records(&condition);
        Self::fixed(&condition).or_else(|| Self::by_slopes(&condition, total)).unwrap_or_else(by_records)
    }

    /// The score of a row.
    pub fn score(&self, sums: &[i128]) -> f64 {
        let float = |sum: i128| i64::try_from(sum).map_or_else(|_| sum as f64, |small| small as f64);
        self.0.iter().zip(sums).map(|(weight, &sum)| weight * float(sum)).sum()
    }

    fn toward(limit: Limit, mut weights: Vec<f64>) -> Self {
        if let Limit::Below(_) = limit {
            weights.iter_mut().for_each(|weight| *weight = -*weight);
        }
        Self(weights)
    }

    /// The value's slope in each sum. If doubling every record leaves the value as it is, those scores add up to zero, and
    /// each record gets an equal part of the distance from the limit too.
    fn by_slopes(condition: &Condition, total: &[i128]) -> Option<Self> {
        let value = condition.estimate(total)?;
        let times = |factor: i128| Vec::from_iter(total.iter().map(|sum| sum.saturating_mul(factor)));
        let is_scale_free =
            condition.estimate(&times(2)).is_some_and(|it| (it - value).abs() <= 1e-9 * value.abs());
        // Sums are integers, so those of a few records are scaled up before they are nudged.
        let largest = total.iter().map(|sum| sum.unsigned_abs()).max()?;
        let factor = if is_scale_free && largest < 1 << 60 { 1 << 20 } else { 1 };
        let (mut sums, records) = (times(factor), condition.count(total).max(1) as f64);
        let each = if is_scale_free { (value - condition.limit.threshold()) / records } else { 0.0 };
        let weight =
            |(index, count)| slope(condition, &mut sums, index, value) * factor as f64 + each * count;
        let weights = Vec::from_iter(counts(condition).enumerate().map(weight));
        let is_usable = weights.iter().all(|it| it.is_finite()) && weights.iter().any(|it| *it != 0.0);
        is_usable.then(|| Self::toward(condition.limit, weights))
    }
}

/// The factor of each sum in a formula, and then its constant, if it is linear.
fn linear(formula: &Expr, decimals: &[u32]) -> Option<Vec<f64>> {
    let only = |place: usize, factor: f64| {
        Vec::from_iter((0..=decimals.len()).map(|at| if at == place { factor } else { 0.0 }))
    };
    let constant =
        |terms: &[f64]| terms.split_last().filter(|it| it.1.iter().all(|it| *it == 0.0)).map(|it| *it.0);
    let times = |terms: &[f64], factor: f64| Vec::from_iter(terms.iter().map(|term| term * factor));
    match formula {
        Expr::Constant(number) => Some(only(decimals.len(), *number)),
        Expr::Total(index) => Some(only(*index, 10f64.powf(-f64::from(*decimals.get(*index)?)))),
        Expr::Unary(Unary::Neg, operand) => Some(times(&linear(operand, decimals)?, -1.0)),
        Expr::Binary(function, a, b) => {
            let (a, b) = (linear(a, decimals)?, linear(b, decimals)?);
            match function {
                Binary::Add => Some(a.iter().zip(&b).map(|(a, b)| a + b).collect()),
                Binary::Sub => Some(a.iter().zip(&b).map(|(a, b)| a - b).collect()),
                Binary::Mul => constant(&a).map(|it| times(&b, it)).or(constant(&b).map(|it| times(&a, it))),
                Binary::Div => constant(&b).map(|divisor| times(&a, 1.0 / divisor)),
                Binary::Min | Binary::Max => None,
            }
        }
        Expr::Mean(_) | Expr::Unary(..) => None,
    }
}

/// For each sum, 1 if it counts records toward the total and 0 if it does not.
fn counts(condition: &Condition) -> impl Iterator<Item = f64> {
    let counted = condition.count(&vec![1; condition.dims()]);
    (0..).take(condition.dims()).map(move |index| f64::from(index < counted))
}

/// How the value moves with one sum, or 0 if it has no value on either side.
#[expect(clippy::cast_possible_truncation, reason = "the size of a nudge need not be exact")]
fn slope(condition: &Condition, sums: &mut [i128], index: usize, value: f64) -> f64 {
    let own = sums[index];
    let mut step = ((own as f64).abs() * NUDGE).max(1.0) as i128;
    loop {
        let [down, up] = [-step, step].map(|step| {
            sums[index] = own.saturating_add(step);
            condition.estimate(sums).filter(|_| own != 0 || step > 0)
        });
        sums[index] = own;
        let is_near =
            |moved: Option<f64>| moved.is_some_and(|it| (it - value).abs() <= MOST_MOVE * value.abs());
        if step == 1 || (is_near(down) && is_near(up)) {
            let steps = u8::from(down.is_some()) + u8::from(up.is_some());
            return (up.unwrap_or(value) - down.unwrap_or(value)) / (step as f64 * f64::from(steps.max(1)));
        }
        step = (step / 16).max(1);
    }
}
