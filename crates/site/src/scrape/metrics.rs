//! Which of the wanted metrics can be seen, and since when each has been counting unseen.

use std::collections::BTreeMap;
use std::time::Instant;

use super::exposition::Page;
use super::increases::{Counters, Record};

#[derive(Debug)]
struct Metric {
    counters: Counters,
    /// All that it had counted by then has been sent.
    read: Instant,
    /// Whether its exporter has started again, and has not printed it since. Many print a metric only once it has counted.
    is_unborn: bool,
}

/// The metrics that any page has had.
#[derive(Debug, Default)]
pub struct Metrics(BTreeMap<String, Metric>);

impl Metrics {
    /// Gives `send` each increase, with the time since which it has gathered.
    pub fn update(&mut self, now: Instant, mut page: Page, mut send: impl FnMut(Option<Instant>, Record)) {
        let last_read = self.last_read();
        let has_restarted =
            page.iter().any(|(name, it)| self.0.get(name).is_some_and(|known| known.counters.has_reset(it)));
        let (is_empty, mut gained) = (page.is_empty(), 0_u64);
        for (name, metric) in &mut self.0 {
            if let Some(readings) = page.remove(name) {
                metric.counters.update(now, readings, false, |record| {
                    gained = gained.saturating_add(record.weight);
                    send(Some(metric.read), record);
                });
                (metric.read, metric.is_unborn) = (now, false);
            } else if has_restarted || (metric.is_unborn && !is_empty) {
                (metric.read, metric.is_unborn) = (now, true);
            }
        }
        for (name, readings) in page {
            // A metric that appears may be new, or may have been hidden with a long past. It counts only if it cannot pass for a surge.
            let count: f64 = readings.values().map(|reading| reading.count).sum();
            let is_new = last_read.is_some() && count <= gained.max(1) as f64;
            let mut counters = Counters::default();
            counters.update(now, readings, !is_new, |record| send(last_read, record));
            self.0.insert(name, Metric { counters, read: now, is_unborn: false });
        }
    }

    /// When a page last had any of them.
    pub fn last_read(&self) -> Option<Instant> {
        self.0.values().map(|metric| metric.read).max()
    }

    /// Whether the page that was read at `now` has every metric that can have counted.
    pub fn are_all_seen(&self, now: Instant) -> bool {
        !self.0.is_empty() && self.0.values().all(|metric| metric.read == now)
    }
}
