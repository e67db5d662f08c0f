//! From one metric's readings, one scrape after another, to records.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use safezone_rules::Decimal;
use serde::Serialize;

use super::exposition::{Labels, NAME, Reading, Readings};

/// A series that has gone is remembered for this long. If it came back as new, all of its past would count again.
const MEMORY: Duration = Duration::from_secs(6 * 3600);
/// A bucket's observations go in turn to its eight slices, in an order that spreads any few of them.
const SLICES: [u8; 8] = [3, 7, 1, 5, 0, 4, 2, 6];
const MAX_PIECES: u64 = 1 << 12;
/// Imported rules read a mean with so many decimals, and the rest of it apart.
const MEAN_DECIMALS: u8 = 6;

/// One increase. With the weight 0, it says that its series is there, and may give a fraction.
#[derive(Debug, PartialEq, Serialize)]
pub struct Record<'a> {
    /// Those of its series.
    #[serde(flatten)]
    pub labels: &'a Labels,
    /// How many records it counts as.
    #[serde(rename = "__weight__")]
    pub weight: u64,
    /// What a counter has gained beyond that weight. It is negative if the weight includes what it had gained before.
    #[serde(rename = "__fraction__", skip_serializing_if = "Option::is_none")]
    pub fraction: Option<f64>,
    /// The upper bound of its bucket. For the last bucket it is a number beyond all the others.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub le: Option<f64>,
    /// A value in its bucket. They are spread evenly, as `histogram_quantile` assumes.
    #[serde(rename = "__observed__", skip_serializing_if = "Option::is_none")]
    pub observed: Option<f64>,
    /// In the last bucket: the highest finite bound.
    #[serde(rename = "__highest__", skip_serializing_if = "Option::is_none")]
    pub highest: Option<f64>,
    /// The mean of what its series has observed since the last scrape. It is 1 for a counter whose name ends in `_sum`.
    #[serde(rename = "__mean__", skip_serializing_if = "Option::is_none")]
    pub mean: Option<f64>,
    /// What rounding to six decimals takes off that mean, if anything.
    #[serde(rename = "__mean_rest__", skip_serializing_if = "Option::is_none")]
    pub mean_rest: Option<f64>,
    /// The bounds of its series' buckets, with spaces between them.
    #[serde(rename = "__bounds__", skip_serializing_if = "str::is_empty")]
    pub bounds: &'a str,
    /// Whether series that stand still give records too, so that a series with none is absent.
    #[serde(rename = "__names_all__", skip_serializing_if = "std::ops::Not::not")]
    pub names_all: bool,
}

#[derive(Debug)]
struct Series {
    count: f64,
    /// Each bucket's bound, with how many have been sent up to it. A counter has one bucket, with no bound.
    sent: Vec<(f64, u64)>,
    /// The sum as of the last record.
    sum: f64,
    seen: Instant,
    buckets: Vec<(f64, f64)>,
}

/// What each series of one metric has counted so far.
#[derive(Debug, Default)]
pub struct Counters(HashMap<Labels, Series>);

impl Counters {
    /// When a series last had a value.
    pub fn last_seen(&self, labels: &Labels) -> Option<Instant> {
        self.0.get(labels).map(|series| series.seen)
    }

    /// Whether any series has started again.
    pub fn has_reset(&self, readings: &Readings) -> bool {
        readings.iter().any(|(labels, reading)| self.0.get(labels).is_some_and(|it| !reading.follows(it)))
    }

    /// Gives `send` what has been counted since the last readings. A series that has appeared or was reset counts from 0.
    /// Nothing counts of readings that are `of_unknown_past`. With `names_all`, each series gives a record of its lowest
    /// bucket, which passes a test of any of its bounds, even if that has not risen.
    pub fn update(
        &mut self,
        now: Instant,
        readings: Readings,
        of_unknown_past: bool,
        names_all: bool,
        mut send: impl FnMut(Record),
    ) {
        for (labels, reading) in readings {
            let earlier = self.0.remove(&labels).filter(|series| reading.follows(series));
            let fraction = reading.count.fract() - earlier.as_ref().map_or(0.0, |it| it.count.fract());
            let is_counter = reading.buckets.is_empty() && reading.sum.is_none();
            let mut fraction = Some(fraction).filter(|it| is_counter && it.is_normal() && !of_unknown_past);
            let (sent, mut sum) = earlier.map(|it| (it.sent, it.sum)).unwrap_or_default();
            let totals = reading.totals();
            let sent = if of_unknown_past { totals.clone() } else { reading.share_out(&sent) };
            // None falls when an exporter reads its buckets one by one.
            let totals = Vec::from_iter(totals.iter().zip(&sent).map(|(total, sent)| *total.max(sent)));
            let count: f64 = totals.iter().zip(&sent).map(|(total, sent)| (total - sent) as f64).sum();
            let mean = match reading.sum {
                Some(total) => Some((total - sum) / count.max(1.0)).filter(|mean| mean.is_finite()),
                None => labels[NAME].ends_with("_sum").then_some(1.0),
            };
            if count > 0.0 || of_unknown_past {
                sum = reading.sum.unwrap_or(0.0);
            }
            let mean_rest = mean.and_then(rest_of);
            let bounds = if count > 0.0 || names_all { reading.listed_bounds() } else { String::new() };
            for (bucket, (&from, &to)) in sent.iter().zip(&totals).enumerate() {
                let highest = reading.highest_under(bucket);
                let mut increases = reading.increases(bucket, from, to);
                if (names_all || fraction.is_some()) && bucket == 0 && from == to {
                    increases.truncate(1);
                } else {
                    increases.retain(|(weight, ..)| *weight > 0);
                }
                for (weight, le, observed) in increases {
                    pieces(weight).for_each(|weight| {
                        send(Record {
                            labels: &labels,
                            weight,
                            fraction: fraction.take(),
                            le,
                            observed,
                            highest,
                            mean,
                            mean_rest,
                            bounds: &bounds,
                            names_all,
                        })
                    });
                }
            }
            let up_to = totals.iter().scan(0, |under: &mut u64, total| {
                *under = under.saturating_add(*total);
                Some(*under)
            });
            let sent = reading.bounds().zip(up_to).collect();
            let Reading { count, buckets, .. } = reading;
            self.0.insert(labels, Series { count, buckets, sent, sum, seen: now });
        }
        self.0.retain(|_, series| now.duration_since(series.seen) < MEMORY);
    }
}

fn rest_of(mean: f64) -> Option<f64> {
    let rounded = Decimal::round(mean.to_string().as_bytes(), MEAN_DECIMALS).ok()?;
    Some(mean - rounded.to_string().parse::<f64>().ok()?).filter(|rest| *rest != 0.0)
}

/// A weight in pieces that a site takes. Of one that would need very many, the last is too heavy, and is counted as rejected.
fn pieces(weight: u64) -> impl Iterator<Item = u64> {
    let most = u64::from(u32::MAX);
    let whole = (weight.saturating_sub(1) / most).min(MAX_PIECES);
    (0..whole).map(move |_| most).chain([weight - whole * most])
}

impl Reading {
    /// Whether it can have counted on from an earlier one, with no reset between.
    fn follows(&self, earlier: &Series) -> bool {
        let then = |bound: f64| {
            earlier.buckets.binary_search_by(|it| it.0.total_cmp(&bound)).map(|at| earlier.buckets[at].1)
        };
        self.count >= earlier.count
            && self.buckets.iter().all(|&(bound, count)| count >= then(bound).unwrap_or(0.0))
    }

    fn bounds(&self) -> impl Iterator<Item = f64> {
        self.buckets.iter().map(|(bound, _)| *bound).chain(self.buckets.is_empty().then_some(f64::INFINITY))
    }

    fn listed_bounds(&self) -> String {
        Vec::from_iter(self.buckets.iter().map(|(bound, _)| bound.to_string())).join(" ")
    }

    fn highest_under(&self, bucket: usize) -> Option<f64> {
        let under = bucket.checked_sub(1).filter(|_| self.buckets[bucket].0 == f64::INFINITY)?;
        Some(self.buckets[under].0)
    }

    /// How many have been sent from each of its buckets alone, given how many were sent up to each earlier bound.
    /// Buckets come and go, and whatever a new bound has under it is taken to be as recent as it can be.
    fn share_out(&self, sent: &[(f64, u64)]) -> Vec<u64> {
        let (bounds, totals) = (Vec::from_iter(self.bounds()), self.totals());
        let (mut shares, mut first, mut under) = (vec![0; bounds.len()], 0, 0);
        for &(bound, up_to) in sent {
            let Ok(last) = bounds.binary_search_by(|it| it.total_cmp(&bound)) else { continue };
            let mut left = up_to - under;
            for bucket in (first..=last).rev() {
                shares[bucket] = if bucket == first { left } else { left.min(totals[bucket]) };
                left -= shares[bucket];
            }
            (first, under) = (last + 1, up_to);
        }
        shares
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
        match (self.buckets.get(bucket).map(|(bound, _)| *bound), lower) {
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
        }
    }
}
