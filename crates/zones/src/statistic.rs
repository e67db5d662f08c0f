//! The statistics that a rule can watch, and the sums that each one reads.

use crate::Expr;

/// A function of a vector of exact sums.
///
/// A number is kept as an integer count of `10^-decimals`, so `Σx` is in units of `10^-decimals` and
/// `Σxy` in the product of both units. Values are in the numbers' own units. `n` counts the records.
#[derive(Clone, Debug, PartialEq)]
pub enum Statistic {
    /// `Σx / n`. The sums are `[n, Σx]`.
    Mean {
        /// The decimals of x.
        decimals: u32,
    },
    /// `Σx / Σy`. The sums are `[n, Σx, Σy]`.
    Ratio {
        /// The decimals of x and of y.
        decimals: [u32; 2],
    },
    /// Population variance. The sums are `[n, Σx, Σxx]`.
    Variance {
        /// The decimals of x.
        decimals: u32,
    },
    /// Population standard deviation. The sums are `[n, Σx, Σxx]`.
    StdDev {
        /// The decimals of x.
        decimals: u32,
    },
    /// Population covariance. The sums are `[n, Σx, Σy, Σxy]`.
    Covariance {
        /// The decimals of x and of y.
        decimals: [u32; 2],
    },
    /// Pearson correlation. The sums are `[n, Σx, Σy, Σxx, Σyy, Σxy]`.
    Correlation,
    /// The least-squares slope of y on x. The sums are `[n, Σx, Σy, Σxx, Σxy]`.
    Slope {
        /// The decimals of x and of y.
        decimals: [u32; 2],
    },
    /// Cosine similarity, `Σxy / √(Σxx Σyy)`. The sums are `[n, Σxx, Σyy, Σxy]`.
    Cosine,
    /// Shannon entropy in bits. The sums are one count for each category.
    Entropy {
        /// How many categories there are, "other" included.
        categories: usize,
    },
    /// Concentration, the sum of the squared proportions. The sums are one count for each category.
    Herfindahl {
        /// How many categories there are, "other" included.
        categories: usize,
    },
    /// KL divergence of the observed mix from a fixed one, in bits. The sums are one count for each category.
    Divergence {
        /// A positive weight for each category, "other" included. They need not add up to 1.
        mix: Vec<f64>,
    },
    /// A quantile, interpolated within its bucket like Prometheus's `histogram_quantile`.
    ///
    /// The sums are `bounds.len() + 1` counts, not cumulative: count `i` is of the records with
    /// `bounds[i - 1] < x ≤ bounds[i]`. The first bucket starts at 0, or at its own bound if that is lower.
    /// A quantile in the last bucket, which has no end, is the highest bound.
    Quantile {
        /// Which quantile, strictly between 0 and 1.
        fraction: f64,
        /// The buckets' upper bounds in the value's units, strictly rising. At least one.
        bounds: Vec<f64>,
    },
    /// Arithmetic over means. The sums are `[n, Σterm₀, Σterm₁, …]`.
    Expression {
        /// The decimals of each term: 6 for `x^2` if x has 3.
        decimals: Vec<u32>,
        /// The arithmetic.
        formula: Expr,
    },
    /// Arithmetic over totals, which may be of different windows: counts, sums and rates, and means as a
    /// sum over a count. The first sum is the count that `min_records` applies to.
    Totals {
        /// The decimals of each sum.
        decimals: Vec<u32>,
        /// The arithmetic.
        formula: Expr,
        /// The counts that it divides by, by index. While one is 0, there are too few records.
        divisors: Vec<usize>,
    },
    /// How many different values a field has. The sums are `[n, that count]`.
    ///
    /// Two sites may have the same value, so their counts add up to no more than a bound on the fleet's. Its zones are
    /// those of that bound, and none proves that it is across.
    Distinct,
}

impl Statistic {
    /// How many sums it reads.
    pub fn dims(&self) -> usize {
        match self {
            Self::Mean { .. } | Self::Distinct => 2,
            Self::Ratio { .. } | Self::Variance { .. } | Self::StdDev { .. } => 3,
            Self::Covariance { .. } | Self::Cosine => 4,
            Self::Slope { .. } => 5,
            Self::Correlation => 6,
            Self::Entropy { categories } | Self::Herfindahl { categories } => *categories,
            Self::Divergence { mix } => mix.len(),
            Self::Quantile { bounds, .. } => bounds.len() + 1,
            Self::Expression { decimals, .. } => decimals.len() + 1,
            Self::Totals { decimals, .. } => decimals.len(),
        }
    }

    /// Whether it is a function of means: it has no value without records, and the same value if every
    /// record comes twice. A zone's margins are then in proportion to the count, and otherwise they are not.
    pub fn is_per_record(&self) -> bool {
        !matches!(self, Self::Totals { .. } | Self::Distinct)
    }

    /// Itself, or for a distinct count the total of several such counts.
    pub fn additive(&self) -> Self {
        match self {
            Self::Distinct => {
                Self::Totals { decimals: vec![0; 2], formula: Expr::Total(1), divisors: Vec::new() }
            }
            other => other.clone(),
        }
    }

    /// How many of the leading sums add up to the number of records.
    pub fn counted_dims(&self) -> usize {
        match self {
            Self::Entropy { .. }
            | Self::Herfindahl { .. }
            | Self::Divergence { .. }
            | Self::Quantile { .. } => self.dims(),
            _ => 1,
        }
    }
}

/// Where each bucket of a quantile starts and ends. The last one has all its records at the highest bound.
pub(crate) fn buckets(bounds: &[f64]) -> impl Iterator<Item = (f64, f64)> {
    let lowest = bounds.first().map(|bound| bound.min(0.0));
    lowest.into_iter().chain(bounds.iter().copied()).zip(bounds.iter().chain(bounds.last()).copied())
}
