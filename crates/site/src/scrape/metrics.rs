//! Which of the wanted metrics can be seen, and since when each has been counting unseen.

use std::collections::BTreeMap;
use std::time::Instant;

use super::exposition::{Page, Readings};
use super::increases::{Counters, Record};

/// A metric that appears with over this many times what the others have just gained was hidden, and is not new.
const LONG_PAST: f64 = 1000.0;

#[derive(Debug)]
struct Metric {
    counters: Counters,
    /// All that it had counted by then has been sent.
    read: Instant,
    /// For how many readings it has stood still, and the most after which it has risen again.
    pause: u64,
    longest_pause: u64,
    /// Whether it is off the page for want of anything to count. Many exporters print a metric only once it has counted
    /// since they started, or drop one that is idle.
    is_idle: bool,
}

impl Metric {
    /// Gives how much it has gained.
    fn update(
        &mut self,
        now: Instant,
        readings: Readings,
        mut send: impl FnMut(Option<Instant>, Record),
    ) -> u64 {
        let mut gained = 0_u64;
        self.counters.update(now, readings, false, |record| {
            gained = gained.saturating_add(record.weight);
            send(Some(self.read), record);
        });
        if gained > 0 && !self.is_idle {
            self.longest_pause = self.longest_pause.max(self.pause);
        }
        (self.read, self.is_idle, self.pause) = (now, false, if gained > 0 { 0 } else { self.pause + 1 });
        gained
    }
}

/// The metrics that any page has had.
#[derive(Debug, Default)]
pub struct Metrics {
    known: BTreeMap<String, Metric>,
    has_read_a_page: bool,
}

impl Metrics {
    /// Gives `send` each increase, with the time since which it has gathered.
    pub fn update(&mut self, now: Instant, mut page: Page, mut send: impl FnMut(Option<Instant>, Record)) {
        let last_read = self.last_read();
        let has_restarted = page
            .iter()
            .any(|(name, it)| self.known.get(name).is_some_and(|known| known.counters.has_reset(it)));
        let (is_empty, mut gained) = (page.is_empty(), 0_u64);
        for (name, metric) in &mut self.known {
            if let Some(readings) = page.remove(name) {
                gained = gained.saturating_add(metric.update(now, readings, &mut send));
            } else if !is_empty && (has_restarted || metric.is_idle || metric.pause > metric.longest_pause) {
                (metric.read, metric.is_idle) = (now, true);
            }
        }
        for (name, readings) in page {
            let count: f64 = readings.values().map(|reading| reading.count).sum();
            let is_new = self.has_read_a_page && count <= LONG_PAST * gained.max(1) as f64;
            if self.has_read_a_page && !is_new {
                tracing::warn!(
                    metric = name,
                    count,
                    "a metric has appeared with a long past, and counts from here"
                );
            }
            let mut counters = Counters::default();
            counters.update(now, readings, !is_new, |record| send(last_read, record));
            self.known
                .insert(name, Metric { counters, read: now, pause: 0, longest_pause: 0, is_idle: false });
        }
        self.has_read_a_page = true;
    }

    /// When a page last had any of them.
    pub fn last_read(&self) -> Option<Instant> {
        self.known.values().map(|metric| metric.read).max()
    }

    /// Whether the page that was read at `now` has every metric that can have counted.
    pub fn are_all_seen(&self, now: Instant) -> bool {
        !self.known.is_empty() && self.known.values().all(|metric| metric.read == now)
    }
}
