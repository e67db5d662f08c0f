//! Random windows, and each built-in's value by the textbook, from the records and not from their sums.

use proptest::collection::vec;
use proptest::prelude::*;

use crate::Statistic;

const CATEGORIES: usize = 5;
const BOUNDS: [f64; CATEGORIES - 1] = [0.1, 2.5, 10.0, 100.0];
/// x has one decimal and y two.
const DECIMALS: [u32; 2] = [1, 2];

/// Some copies of one record.
#[derive(Clone, Copy, Debug)]
pub struct Record {
    pub x: i128,
    pub y: i128,
    pub category: usize,
    pub copies: i128,
}

pub fn built_ins() -> Vec<Statistic> {
    vec![
        Statistic::Mean { decimals: DECIMALS[0] },
        Statistic::Ratio { decimals: DECIMALS },
        Statistic::Variance { decimals: DECIMALS[0] },
        Statistic::StdDev { decimals: DECIMALS[0] },
        Statistic::Covariance { decimals: DECIMALS },
        Statistic::Correlation,
        Statistic::Slope { decimals: DECIMALS },
        Statistic::Cosine,
        Statistic::Entropy { categories: CATEGORIES },
        Statistic::Herfindahl { categories: CATEGORIES },
        Statistic::Divergence { mix: vec![5.0, 0.3, 1.0, 0.001, 2.0] },
        Statistic::Quantile { fraction: 0.9, bounds: BOUNDS.to_vec() },
    ]
}

/// A window whose numbers vary and whose categories all occur.
pub fn ordinary_window() -> Vec<Record> {
    let record = |i: i128| Record {
        x: 200 + i * 37 % 301,
        y: 1000 + i * 37 % 301 * 3 + i * 91 % 1103,
        category: if i % 50 == 0 { 4 } else { (i * i / 7 % 4) as usize },
        copies: 1_000_000,
    };
    (0..200).map(record).collect()
}

fn records() -> impl Strategy<Value = Vec<Record>> {
    // Tiny numbers make constant fields and zero denominators likely.
    let number = || prop_oneof![-1..2_i128, -300..1000_i128];
    let record = (number(), number(), 0..CATEGORIES, 1..10_i128, 0..3_u32).prop_map(
        |(x, y, category, digit, zeros)| Record { x, y, category, copies: digit * 10_i128.pow(zeros) },
    );
    vec(record, 1..8)
}

/// A window, and a later one: from nearly the same to wholly different.
pub fn window_pair() -> impl Strategy<Value = (Vec<Record>, Vec<Record>)> {
    (records(), records(), 0..6_u32, 0..8_usize).prop_map(|(mut before, arrived, zeros, left)| {
        before.iter_mut().for_each(|record| record.copies *= 10_i128.pow(zeros));
        let left = left.saturating_sub(3);
        let after = before.iter().skip(left).copied().chain(arrived).collect();
        (before, after)
    })
}

pub fn sums(statistic: &Statistic, window: &[Record]) -> Vec<i128> {
    let mut sums = vec![0; statistic.dims()];
    for &Record { x, y, category, copies } in window {
        let terms = match statistic {
            Statistic::Mean { .. } => vec![1, x],
            Statistic::Ratio { .. } => vec![1, x, y],
            Statistic::Variance { .. } | Statistic::StdDev { .. } => vec![1, x, x * x],
            Statistic::Covariance { .. } => vec![1, x, y, x * y],
            Statistic::Correlation | Statistic::Expression { .. } => vec![1, x, y, x * x, y * y, x * y],
            Statistic::Slope { .. } => vec![1, x, y, x * x, x * y],
            Statistic::Cosine => vec![1, x * x, y * y, x * y],
            _ => (0..CATEGORIES).map(|index| i128::from(index == category)).collect(),
        };
        sums.iter_mut().zip(terms).for_each(|(sum, term)| *sum += term * copies);
    }
    sums
}

/// `None` where the statistic is undefined.
pub fn textbook_value(statistic: &Statistic, window: &[Record]) -> Option<f64> {
    let n: f64 = window.iter().map(|record| record.copies as f64).sum();
    let mean = |term: &dyn Fn(f64, f64) -> f64| {
        window.iter().map(|record| record.copies as f64 * term(record.x as f64, record.y as f64)).sum::<f64>()
            / n
    };
    let (mx, my) = (mean(&|x, _| x), mean(&|_, y| y));
    let (vx, vy) = (mean(&|x, _| (x - mx).powi(2)), mean(&|_, y| (y - my).powi(2)));
    let covariance = mean(&|x, y| (x - mx) * (y - my));
    let mut counts = [0.0; CATEGORIES];
    window.iter().for_each(|record| counts[record.category] += record.copies as f64);
    let mix = || counts.iter().map(|count| count / n).enumerate().filter(|(_, p)| *p > 0.0);
    let value = match statistic {
        Statistic::Mean { .. } => mx / 10.0,
        Statistic::Ratio { .. } => mx / my * 10.0,
        Statistic::Variance { .. } => vx / 100.0,
        Statistic::StdDev { .. } => vx.sqrt() / 10.0,
        Statistic::Covariance { .. } => covariance / 1000.0,
        Statistic::Correlation | Statistic::Expression { .. } => covariance / (vx * vy).sqrt(),
        Statistic::Slope { .. } => covariance / vx / 10.0,
        Statistic::Cosine => mean(&|x, y| x * y) / (mean(&|x, _| x * x) * mean(&|_, y| y * y)).sqrt(),
        Statistic::Entropy { .. } => mix().map(|(_, p)| -p * p.log2()).sum(),
        Statistic::Herfindahl { .. } => mix().map(|(_, p)| p * p).sum(),
        Statistic::Divergence { mix: weights } => {
            mix().map(|(index, p)| p * (p / weights[index] * weights.iter().sum::<f64>()).log2()).sum()
        }
        Statistic::Quantile { .. } => ninth_decile(&counts, n),
        Statistic::Totals { .. } | Statistic::Distinct => return None,
    };
    value.is_finite().then_some(value)
}

fn ninth_decile(counts: &[f64], n: f64) -> f64 {
    let before = |bucket: usize| counts[..bucket].iter().sum::<f64>();
    let Some(bucket) = (0..BOUNDS.len()).find(|bucket| 10.0 * before(bucket + 1) >= 9.0 * n) else {
        return BOUNDS[BOUNDS.len() - 1];
    };
    let start = if bucket == 0 { 0.0 } else { BOUNDS[bucket - 1] };
    start + (BOUNDS[bucket] - start) * (9.0 * n - 10.0 * before(bucket)) / (10.0 * counts[bucket])
}
