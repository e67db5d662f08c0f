//! From the readings of one scrape after another to records.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use serde::Serialize;

use super::exposition::{Labels, Reading};

/// A series that has gone is remembered for this long. If it came back as new, all of its past would count again.
const MEMORY: Duration = Duration::from_secs(6 * 3600);
/// A bucket's observations go in turn to its eight slices, in an order that spreads any few of them.
const SLICES: [u8; 8] = [3, 7, 1, 5, 0, 4, 2, 6];
const MAX_PIECES: u64 = 1 << 12;

/// One increase.
#[derive(Debug, PartialEq, Serialize)]
pub struct Record<'a> {
    #[serde(flatten)]
    pub labels: &'a Labels,
    /// How many records it counts as.
    #[serde(rename = "__weight__")]
    pub weight: u64,
    /// The upper bound of its bucket. For the last bucket it is a number beyond all the others.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub le: Option<f64>,
    /// A value in its bucket. They are spread evenly, as `histogram_quantile` assumes.
    #[serde(rename = "__observed__", skip_serializing_if = "Option::is_none")]
    pub observed: Option<f64>,
    /// The mean of what its series has observed since the last scrape.
    #[serde(rename = "__mean__", skip_serializing_if = "Option::is_none")]
    pub mean: Option<f64>,
}

#[derive(Debug)]
struct Series {
    reading: Reading,
    /// How many have been sent from each bucket, or in all. It does not fall when an exporter reads its buckets one by one.
    sent: Vec<u64>,
    /// The sum as of the last record.
    sum: f64,
    seen: Instant,
}

/// What each series has counted so far. It is nothing before the first scrape, whose counts are of an unknown past.
#[derive(Debug, Default)]
pub struct Counters(Option<HashMap<Labels, Series>>);

impl Counters {
    /// Gives `send` what has been counted since the last scrape. A series that has appeared or was reset counts from 0.
    pub fn update(&mut self, now: Instant, readings: HashMap<Labels, Reading>, mut send: impl FnMut(Record)) {
        let is_first = self.0.is_none();
        let known = self.0.get_or_insert_default();
        for (labels, reading) in readings {
            let earlier = known.remove(&labels).filter(|series| reading.follows(&series.reading));
            let (sent, mut sum) = earlier.map(|series| (series.sent, series.sum)).unwrap_or_default();
            let sent_from = |bucket: usize| sent.get(bucket).copied().unwrap_or(0);
            let totals = reading.totals().into_iter().enumerate();
            let totals = Vec::from_iter(totals.map(|(bucket, total)| total.max(sent_from(bucket))));
            let count: f64 = totals.iter().enumerate().map(|(at, it)| (it - sent_from(at)) as f64).sum();
            let mean = reading.sum.map(|total| (total - sum) / count).filter(|mean| mean.is_finite());
            if count > 0.0 {
                sum = reading.sum.unwrap_or(0.0);
            }
            for (bucket, &total) in totals.iter().enumerate().filter(|_| !is_first) {
                for (weight, le, observed) in reading.increases(bucket, sent_from(bucket), total) {
                    pieces(weight)
                        .for_each(|weight| send(Record { labels: &labels, weight, le, observed, mean }));
                }
            }
            known.insert(labels, Series { reading, sent: totals, sum, seen: now });
        }
        known.retain(|_, series| now.duration_since(series.seen) < MEMORY);
    }
}

/// A weight in pieces that a site takes. Of one that would need very many, the last is too heavy, and is counted as rejected.
fn pieces(weight: u64) -> impl Iterator<Item = u64> {
    let most = u64::from(u32::MAX);
    let whole = (weight.saturating_sub(1) / most).min(MAX_PIECES);
    (0..whole).map(move |_| most).chain([weight - whole * most])
}

impl Reading {
    /// Whether it can have counted on from an earlier one, with no reset between.
    fn follows(&self, earlier: &Self) -> bool {
        self.count >= earlier.count
            && self.buckets.len() == earlier.buckets.len()
            && self.buckets.iter().zip(&earlier.buckets).all(|(now, then)| now.0 == then.0 && now.1 >= then.1)
    }

    /// The whole count of each bucket alone, or the only count. A fraction waits until it makes a whole.
    #[expect(
        clippy::cast_possible_truncation,
        clippy::cast_sign_loss,
        reason = "it rounds down, and saturates"
    )]
    fn totals(&self) -> Vec<u64> {
        if self.buckets.is_empty() {
            return vec![self.count as u64];
        }
        let under = std::iter::once(0.0).chain(self.buckets.iter().map(|(_, count)| *count));
        self.buckets.iter().zip(under).map(|((_, count), under)| (count - under) as u64).collect()
    }

    /// The weight, `le` and observed value of each record that takes a bucket from one total to another.
    fn increases(&self, bucket: usize, from: u64, to: u64) -> Vec<(u64, Option<f64>, Option<f64>)> {
        let lower = bucket.checked_sub(1).map(|under| self.buckets[under].0);
        let mut records = match (self.buckets.get(bucket).map(|(bound, _)| *bound), lower) {
            (None, _) => vec![(to - from, None, None)],
            (Some(f64::INFINITY), lower) => {
                let beyond = lower.map(|highest| highest + highest.abs().max(1.0));
                vec![(to - from, beyond, beyond)]
            }
            (Some(upper), lower) => {
                let (lower, slices) = (lower.unwrap_or(upper.min(0.0)), SLICES.len() as u64);
                let of_slice = |(turn, slice): (u64, u8)| {
                    let share = |total: u64| total / slices + u64::from(total % slices > turn);
                    let value = lower + (upper - lower) * (f64::from(slice) + 0.5) / slices as f64;
                    (share(to) - share(from), Some(upper), Some(value))
                };
                (0..).zip(SLICES).map(of_slice).collect()
            }
        };
        records.retain(|(weight, ..)| *weight > 0);
        records
    }
}
