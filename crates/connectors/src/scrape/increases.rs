//! From an exporter's pages, one after another, to what each series has gained.
//!
//! `__observed__` is spread over eight points of its bucket, as `histogram_quantile` assumes. The `le` of the `+Inf`
//! bucket is a number beyond the other bounds. `__mean__` is 1 for a counter whose name ends in `_sum`. Buckets with no
//! `le` count as their `_count`, or as counters if there is none.

use std::collections::{BTreeMap, HashMap};

use safezone_rules::Decimal;
use safezone_rules::series::SeriesField;
use serde::{Deserialize, Serialize};

use super::backlog::{Backlog, Increase};
use super::exposition::{Page, Reading};
use super::sample::{self, Labels, NAME};

/// A series that has gone is remembered for this long. If it came back as new, all of its past would count again.
const MEMORY_MS: u64 = 6 * 3_600_000;
/// A bucket's observations go in turn to its eight slices, in an order that spreads any few of them.
const SLICES: [u8; 8] = [3, 7, 1, 5, 0, 4, 2, 6];
/// Imported rules read a mean with so many decimals, and the rest of it apart.
const MEAN_DECIMALS: u8 = 6;

/// The fields of a record, but for its weight and its fraction. docs/guides/prometheus.md says what they hold.
#[derive(Clone, Default, Serialize)]
struct Fields<'a> {
    #[serde(flatten)]
    labels: Option<&'a Labels>,
    /// Its labels under their other names, and the fields that hold all of them.
    #[serde(flatten)]
    series: Option<&'a Labels>,
    #[serde(skip_serializing_if = "Option::is_none")]
    le: Option<f64>,
    #[serde(rename = "__observed__", skip_serializing_if = "Option::is_none")]
    observed: Option<f64>,
    #[serde(rename = "__highest__", skip_serializing_if = "Option::is_none")]
    highest: Option<f64>,
    #[serde(rename = "__mean__", skip_serializing_if = "Option::is_none")]
    mean: Option<f64>,
    #[serde(rename = "__mean_rest__", skip_serializing_if = "Option::is_none")]
    mean_rest: Option<f64>,
    #[serde(rename = "__bounds__", skip_serializing_if = "str::is_empty")]
    bounds: &'a str,
    #[serde(rename = "__names_all__", skip_serializing_if = "std::ops::Not::not")]
    names_all: bool,
    #[serde(rename = "__nan__", skip_serializing_if = "Option::is_none")]
    nan: Option<u8>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Series {
    /// The last one that was a number, if any was.
    reading: Reading,
    read_ms: u64,
    /// Each bucket's bound, with how many have been sent up to it. A counter has one bucket, with no bound.
    sent: Vec<(f64, u64)>,
    /// The sum as of the last record.
    sum: f64,
}

/// What each series has counted so far.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    /// The metrics that were wanted of the last page, whether or not it had them.
    metrics: BTreeMap<String, HashMap<Labels, Series>>,
    read_ms: Option<u64>,
    /// After how long a series that stands still is named again, if it is to be named at all.
    pub naming_interval_ms: Option<u64>,
    named_ms: Option<u64>,
    /// The names of the [`SeriesField`]s that each record gets.
    pub series_fields: Vec<String>,
}

impl Counters {
    /// When the last page was read.
    pub fn read_ms(&self) -> Option<u64> {
        self.read_ms
    }

    /// Whether a series of the last page has gone from this one, or counts less there. What it had gained by then is not known.
    pub fn has_lost(&self, page: &Page) -> bool {
        let has_lost = |(metric, readings): (&String, &HashMap<Labels, Reading>)| {
            let known = self.metrics.get(metric).into_iter().flatten();
            known.filter(|(_, series)| Some(series.read_ms) == self.read_ms).any(|(labels, series)| {
                let then = &series.reading;
                readings.get(labels).is_none_or(|now| {
                    now.count < then.count || now.sum < then.sum || now.buckets.len() < then.buckets.len()
                })
            })
        };
        page.metrics.iter().any(has_lost)
    }

    /// What has been counted since the last page. A metric's first page counts nothing. After that, a series that has
    /// appeared or was reset counts from 0.
    pub fn update(&mut self, now_ms: u64, page: Page) -> Backlog {
        let mut backlog = Backlog::new(self.read_ms.replace(now_ms).unwrap_or(now_ms), now_ms);
        let is_due = |interval_ms| self.named_ms.is_none_or(|named_ms| now_ms >= named_ms + interval_ms);
        let names_now = self.naming_interval_ms.is_some_and(is_due);
        self.named_ms = if names_now { Some(now_ms) } else { self.named_ms };
        let series_fields = Vec::from_iter(self.series_fields.iter().filter_map(|it| SeriesField::named(it)));
        let mut earlier = std::mem::take(&mut self.metrics);
        for (metric, readings) in page.metrics {
            let is_first = !earlier.contains_key(&metric);
            let mut known = earlier.remove(&metric).unwrap_or_default();
            for (labels, reading) in readings {
                let renamed = sample::renamed(&labels);
                let aliases = sample::aliases(&labels).map(|(name, alias)| (alias, labels[name].clone()));
                let whole = series_fields.iter().map(|it| (it.name.clone(), it.value(&*renamed)));
                let whole = Labels::from_iter(aliases.chain(whole));
                let fields = Fields {
                    labels: Some(&labels),
                    series: Some(&whole),
                    names_all: self.naming_interval_ms.is_some(),
                    ..Fields::default()
                };
                let count = if is_first || reading.count.is_nan() { f64::NAN } else { 0.0 };
                let from_zero = |count| Series {
                    reading: Reading { count, ..Reading::default() },
                    read_ms: backlog.from_ms,
                    ..Series::default()
                };
                let mut series = known.remove(&labels).unwrap_or_else(|| from_zero(count));
                if reading.count.is_nan() {
                    backlog.increases.push(Fields { nan: Some(1), ..fields }.increase(now_ms, 0, 0.0));
                } else {
                    if reading.count < series.reading.count {
                        series = from_zero(0.0);
                    }
                    series.forget_what_fell(&reading);
                    series.update(now_ms, reading, &fields, names_now, &mut backlog.increases);
                }
                known.insert(labels, series);
            }
            known.retain(|_, series| backlog.from_ms.saturating_sub(series.read_ms) < MEMORY_MS);
            self.metrics.insert(metric, known);
        }
        backlog
    }
}

impl Fields<'_> {
    fn increase(&self, since_ms: u64, weight: u64, fraction: f64) -> Increase {
        let fields = serde_json::to_string(self).expect("a record is a map with strings for keys");
        Increase { since_ms, weight, fraction, fields }
    }
}

impl Series {
    /// A fall of its sum or of a bucket resets that alone. So does a bucket's leap, by more than a page can be torn: it is
    /// back from a fall. Such a bucket is then as one that has just appeared, and the count is as it was.
    fn forget_what_fell(&mut self, reading: &Reading) {
        let (earlier, leap) = (&self.reading, 2.0 * (reading.count - self.reading.count) + 1.0);
        self.sent.retain(|&(bound, _)| match (earlier.up_to(bound), reading.up_to(bound)) {
            (Some(then), Some(now)) if bound.is_finite() => (0.0..=leap).contains(&(now - then)),
            _ => true,
        });
        let can_be_negative = reading.buckets.first().is_some_and(|(bound, _)| *bound <= 0.0);
        if reading.sum.zip(earlier.sum).is_some_and(|(now, then)| (0.0..then).contains(&now))
            && !can_be_negative
        {
            self.sum = 0.0;
        }
    }

    /// Nothing counts if it has had no number. To be named, it gives a record of its lowest bucket, which passes a test of
    /// any of its bounds, even if that has not risen.
    fn update(
        &mut self,
        now_ms: u64,
        reading: Reading,
        fields: &Fields,
        is_named: bool,
        out: &mut Vec<Increase>,
    ) {
        let is_first = self.reading.count.is_nan();
        let fraction = reading.count.fract() - self.reading.count.fract();
        let fraction = if reading.buckets.is_empty() && fraction.is_normal() { fraction } else { 0.0 };
        let totals = reading.totals();
        let sent = if is_first { totals.clone() } else { reading.share_out(&self.sent) };
        // None falls when an exporter reads its buckets one by one.
        let totals = Vec::from_iter(totals.iter().zip(&sent).map(|(total, sent)| *total.max(sent)));
        let count: f64 = totals.iter().zip(&sent).map(|(total, sent)| (total - sent) as f64).sum();
        let mean = match reading.sum {
            Some(total) => Some((total - self.sum) / count.max(1.0)).filter(|mean| mean.is_finite()),
            None => fields.labels.is_some_and(|it| it[NAME].ends_with("_sum")).then_some(1.0),
        };
        if count > 0.0 || is_first {
            self.sum = reading.sum.unwrap_or(0.0);
        }
        let bounds = if count > 0.0 || is_named { reading.listed_bounds() } else { String::new() };
        let fields = Fields { mean, mean_rest: mean.and_then(rest_of), bounds: &bounds, ..fields.clone() };
        for (bucket, (&from, &to)) in sent.iter().zip(&totals).enumerate() {
            let mut increases = reading.increases(bucket, from, to);
            if (is_named || fraction != 0.0) && bucket == 0 && from == to {
                increases.truncate(1);
            } else {
                increases.retain(|(weight, ..)| *weight > 0);
            }
            for (weight, le, observed) in increases {
                let fields =
                    Fields { le, observed, highest: reading.highest_under(bucket), ..fields.clone() };
                out.push(fields.increase(self.read_ms, weight, fraction));
            }
        }
        let up_to = totals.iter().scan(0, |under: &mut u64, total| {
            *under = under.saturating_add(*total);
            Some(*under)
        });
        self.sent = reading.bounds().zip(up_to).collect();
        (self.reading, self.read_ms) = (reading, now_ms);
    }
}

fn rest_of(mean: f64) -> Option<f64> {
    let rounded = Decimal::round(mean.to_string().as_bytes(), MEAN_DECIMALS).ok()?;
    Some(mean - rounded.to_string().parse::<f64>().ok()?).filter(|rest| *rest != 0.0)
}

impl Reading {
    fn up_to(&self, bound: f64) -> Option<f64> {
        Some(self.buckets[self.buckets.binary_search_by(|it| it.0.total_cmp(&bound)).ok()?].1)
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
