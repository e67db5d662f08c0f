//! Each statistic, straight from its definition.

use dashu_int::UBig;
use dashu_ratio::Relaxed;
use safezone_zones::Statistic;

/// The records behind a statistic's sums, if there are enough for a value.
pub fn records(statistic: &Statistic, sums: &[i128], min_records: u64) -> Option<i128> {
    let is_histogram = matches!(
        statistic,
        Statistic::Entropy { .. }
            | Statistic::Herfindahl { .. }
            | Statistic::Divergence { .. }
            | Statistic::Quantile { .. }
    );
    let n: i128 = if is_histogram { sums.iter().sum() } else { sums[0] };
    let needs_a_record = !matches!(statistic, Statistic::Totals { .. } | Statistic::Distinct);
    (n >= min_records.max(needs_a_record.into()).into()).then_some(n)
}

/// The value at a statistic's sums, if it has one.
pub fn value(statistic: &Statistic, sums: &[i128], min_records: u64) -> Option<f64> {
    let n = records(statistic, sums, min_records)?;
    let mean = |index: usize, decimals: u32| sums[index] as f64 / n as f64 / unit(decimals);
    let covariance = |x: usize, y: usize, xy: usize| covariance(n, sums[x], sums[y], sums[xy]);
    let parts = || sums.iter().map(|count| *count as f64 / n as f64);
    let value = match statistic {
        Statistic::Mean { decimals } => mean(1, *decimals),
        Statistic::Ratio { decimals } => mean(1, decimals[0]) / mean(2, decimals[1]),
        Statistic::Variance { decimals } => covariance(1, 1, 2) / unit(2 * decimals),
        Statistic::StdDev { decimals } => covariance(1, 1, 2).sqrt() / unit(*decimals),
        Statistic::Covariance { decimals } => covariance(1, 2, 3) / unit(decimals[0] + decimals[1]),
        Statistic::Correlation => covariance(1, 2, 5) / (covariance(1, 1, 3) * covariance(2, 2, 4)).sqrt(),
        Statistic::Slope { decimals: [x, y] } => {
            covariance(1, 2, 4) / covariance(1, 1, 3) * unit(*x) / unit(*y)
        }
        Statistic::Cosine => mean(3, 0) / (mean(1, 0) * mean(2, 0)).sqrt(),
        Statistic::Entropy { .. } => parts().filter(|p| *p > 0.0).map(|p| -p * p.log2()).sum(),
        Statistic::Herfindahl { .. } => parts().map(|p| p * p).sum(),
        Statistic::Divergence { mix } => {
            let total: f64 = mix.iter().sum();
            parts().zip(mix).filter(|(p, _)| *p > 0.0).map(|(p, q)| p * (p * total / q).log2()).sum()
        }
        Statistic::Distinct => super::distinct::count(sums) as f64,
        Statistic::Quantile { fraction, bounds } => quantile(fraction * n as f64, bounds, sums),
        Statistic::Expression { decimals, formula } | Statistic::Totals { decimals, formula, .. } => {
            super::formula::value(formula, &operands(statistic, decimals, sums))?
        }
    };
    value.is_finite().then_some(value)
}

/// A formula's means, or its totals, by their index.
pub fn operands(statistic: &Statistic, decimals: &[u32], sums: &[i128]) -> impl Fn(usize) -> Relaxed {
    let exact =
        |sum: i128, decimals: u32| Relaxed::from_parts(sum.into(), UBig::from(10_u8).pow(decimals as usize));
    move |index| match statistic {
        Statistic::Totals { .. } => exact(sums[index], decimals[index]),
        _ => exact(sums[index + 1], decimals[index]) / Relaxed::from(sums[0]),
    }
}

fn unit(decimals: u32) -> f64 {
    10f64.powi(i32::try_from(decimals).unwrap_or(i32::MAX))
}

/// Moves the origin to the means' whole parts in integers first, so that little is left to cancel.
fn covariance(n: i128, x: i128, y: i128, xy: i128) -> f64 {
    let (whole_x, whole_y, rest_x, rest_y) = (x / n, y / n, x % n, y % n);
    let moved = xy - whole_x * y - whole_y * rest_x;
    let numerator = match moved.checked_mul(n) {
        Some(scaled) => (scaled - rest_x * rest_y) as f64,
        None => moved as f64 * n as f64,
    };
    numerator / (n as f64 * n as f64)
}

fn quantile(rank: f64, bounds: &[f64], counts: &[i128]) -> f64 {
    let (mut below, mut lower) = (0.0, bounds[0].min(0.0));
    for (upper, count) in bounds.iter().zip(counts) {
        let count = *count as f64;
        if below + count >= rank {
            return lower + (upper - lower) * (rank - below) / count;
        }
        (below, lower) = (below + count, *upper);
    }
    lower
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_match_those_worked_by_hand() {
        // The points (1, 2), (2, 1) and (3, 6).
        let correlation = value(&Statistic::Correlation, &[3, 6, 9, 14, 41, 22], 1).unwrap();
        assert!((correlation - 4.0 / 28f64.sqrt()).abs() < 1e-15);
        assert_eq!(value(&Statistic::Slope { decimals: [0, 1] }, &[3, 6, 9, 14, 22], 1), Some(0.2));
        assert_eq!(value(&Statistic::Entropy { categories: 4 }, &[2, 1, 0, 1], 1), Some(1.5));
        let median = Statistic::Quantile { fraction: 0.5, bounds: vec![10.0, 20.0] };
        assert_eq!(value(&median, &[2, 4, 2], 1), Some(15.0));
    }

    #[test]
    fn a_small_variance_survives_a_large_mean() {
        let (low, high) = (1_000_000_000_000, 1_000_000_000_001);
        let sums = [2, low + high, low * low + high * high];
        assert_eq!(value(&Statistic::Variance { decimals: 0 }, &sums, 1), Some(0.25));
    }

    #[test]
    fn a_constant_field_or_too_few_records_give_no_value() {
        assert_eq!(value(&Statistic::Correlation, &[2, 14, 3, 98, 5, 21], 1), None);
        assert_eq!(value(&Statistic::Entropy { categories: 2 }, &[1, 1], 3), None);
    }
}
