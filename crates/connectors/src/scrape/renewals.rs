//! Exporters that renew their counters only now and then, and say when with a timestamp.
//!
//! Say that a counter is renewed every 7 s, and has gained 700. Counted at once, steady traffic would have four such steps in a
//! window of 30 s at one moment and five at the next. So each gain is let out evenly, over as long as its timestamps say that
//! it took. Only their differences are used, so the exporter's clock may be wrong.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};

use super::exposition::{Page, Reading};
use super::sample::Labels;

/// No gain is kept from the rules for longer. The rest of a longer period is not covered until the next renewal.
const MAX_HELD_MS: u64 = 60_000;
/// A gain is let out in so many steps. Each is exact in binary and in twelve decimals, so counters that add up still do.
const STEPS: u64 = 1 << 12;

/// The series that have timestamps.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Renewals(HashMap<Labels, Series>);

#[derive(Debug, Serialize, Deserialize)]
struct Series {
    /// Its newest value, and that one's timestamp.
    newest: Reading,
    stamp_ms: f64,
    /// When that came onto the page, by the scraper's clock.
    seen_ms: u64,
    /// Whether the page has ever repeated a sample. If not, nothing is held back.
    is_cached: bool,
    last_renewal: Option<Renewal>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Renewal {
    from: Reading,
    /// By the two timestamps.
    period_ms: u64,
    /// How much of the period is let out after the renewal. One that came late is not expected to again.
    held_ms: u64,
}

/// Which time a page tells of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Covers {
    /// Every series is as old as it was, and has let out all that it had.
    Nothing,
    /// Its series' gains are held back for the first time, so there are none for the time until now.
    FromNow,
    SinceTheLastReading,
}

impl Renewals {
    /// Puts in the place of each series on a page what it has let out by now. The last reading was at `read_ms`.
    pub fn let_out(&mut self, page: &mut Page, read_ms: u64, now_ms: u64) -> Covers {
        let (mut earlier, mut covers) = (std::mem::take(&mut self.0), None);
        for (labels, reading) in page.metrics.values_mut().flatten() {
            let mut own = Covers::SinceTheLastReading;
            if let Some(stamp_ms) = reading.stamp_ms.filter(|_| !reading.count.is_nan()) {
                let series = match earlier.remove(labels) {
                    Some(mut series) => {
                        own = series.take(reading, stamp_ms, read_ms, now_ms);
                        series
                    }
                    None => Series::new(reading, stamp_ms, now_ms),
                };
                *reading = series.at(now_ms);
                self.0.insert(labels.clone(), series);
            }
            covers = covers.max(Some(own));
        }
        covers.unwrap_or(Covers::SinceTheLastReading)
    }
}

impl Series {
    fn new(reading: &Reading, stamp_ms: f64, seen_ms: u64) -> Self {
        Self { newest: reading.clone(), stamp_ms, seen_ms, is_cached: false, last_renewal: None }
    }

    fn take(&mut self, reading: &Reading, stamp_ms: f64, read_ms: u64, now_ms: u64) -> Covers {
        let is_repeat = stamp_ms == self.stamp_ms && reading.count == self.newest.count;
        // Prometheus drops such a sample too. It is from another cache, and no reset.
        let is_older = stamp_ms < self.stamp_ms && reading.count < self.newest.count;
        if is_repeat || is_older {
            self.is_cached = true;
            let has_more = self.last_renewal.as_ref().is_some_and(|it| read_ms < self.seen_ms + it.held_ms);
            return if has_more { Covers::SinceTheLastReading } else { Covers::Nothing };
        }
        #[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "it saturates")]
        let period_ms = (stamp_ms - self.stamp_ms) as u64;
        let (usual_ms, last_held_ms) =
            self.last_renewal.as_ref().map_or((period_ms, 0), |it| (it.period_ms, it.held_ms));
        let held_ms = if self.is_cached { period_ms.min(usual_ms).min(MAX_HELD_MS) } else { 0 };
        let from = std::mem::replace(&mut self.newest, reading.clone());
        self.last_renewal = Some(Renewal { from, period_ms, held_ms });
        (self.stamp_ms, self.seen_ms) =
            (stamp_ms, self.seen_ms.saturating_add(period_ms).min(now_ms).max(read_ms));
        if held_ms > 0 && last_held_ms == 0 { Covers::FromNow } else { Covers::SinceTheLastReading }
    }

    fn at(&self, now_ms: u64) -> Reading {
        let mut reading = self.newest.clone();
        let Some(Renewal { from, period_ms, held_ms }) = &self.last_renewal else { return reading };
        let left_ms = (self.seen_ms + held_ms).saturating_sub(now_ms);
        if left_ms == 0 {
            return reading;
        }
        let share = (STEPS - left_ms * STEPS / period_ms) as f64 / STEPS as f64;
        // It never falls by rounding, which would pass for a reset.
        let between = |from: f64, to: f64| if to < from { to } else { (from + (to - from) * share).min(to) };
        let none = Reading::default();
        let from = if reading.count < from.count { &none } else { from };
        reading.count = between(from.count, reading.count);
        reading.sum = reading.sum.map(|sum| between(from.sum.unwrap_or(0.0), sum));
        for (bound, count) in &mut reading.buckets {
            let under = from.buckets.iter().rfind(|(earlier, _)| earlier <= bound);
            *count = between(under.map_or(0.0, |it| it.1), *count);
        }
        reading
    }
}
