//! Which of the wanted metrics can be seen, and since when each has been counting unseen.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use super::exposition::{Labels, Page, Readings};
use super::increases::{Counters, Record};

/// A metric that appears with over this many times what the others have just gained was hidden, and is not new.
const LONG_PAST: f64 = 1000.0;
/// Exporters that drop idle metrics do so after a minute or more, however long a pause they have let pass before.
const IDLE: Duration = Duration::from_secs(45);

#[derive(Debug)]
struct Metric {
    counters: Counters,
    /// All that it had counted by then has been sent.
    read: Instant,
    /// For how long it has been seen to stand still, and the longest that it has between two rises, once it has risen.
    pause: Duration,
    longest_pause: Option<Duration>,
    /// Whether it is off the page for want of anything to count. Many exporters print a metric only once it has counted
    /// since they started, or drop one that is idle.
    is_idle: bool,
    /// How many failures the last page that had it told of, and whether one was of the whole exporter.
    failures: usize,
    was_down: bool,
    /// Whether it was only declared when it was last read, with no series.
    is_blank: bool,
    has_had_series: bool,
}

fn count_of(readings: &Readings) -> f64 {
    readings.values().map(|reading| reading.count).sum()
}

impl Metric {
    /// Whether a page tells of a failure that the last one which had this metric did not.
    fn is_new_failure(&self, failures: usize, is_down: bool) -> bool {
        failures > self.failures || is_down && !self.was_down
    }

    /// Gives how much it has gained.
    fn update(
        &mut self,
        now: Instant,
        readings: Readings,
        names_all: bool,
        mut send: impl FnMut(Option<Instant>, Record),
    ) -> u64 {
        let mut gained = 0_u64;
        self.is_blank = readings.is_empty();
        self.has_had_series |= !self.is_blank;
        self.counters.update(now, readings, false, names_all, |record| {
            gained = gained.saturating_add(record.weight);
            send(Some(self.read), record);
        });
        if gained > 0 && !self.is_idle {
            self.longest_pause = Some(self.longest_pause.map_or(Duration::ZERO, |it| it.max(self.pause)));
        }
        self.pause = if gained > 0 { Duration::ZERO } else { self.pause + (now - self.read) };
        (self.read, self.is_idle) = (now, false);
        gained
    }
}

/// The metrics that any page has had.
#[derive(Debug, Default)]
pub struct Metrics {
    known: BTreeMap<String, Metric>,
    /// How many failures the last page told of, once there has been one.
    failures: Option<usize>,
    /// Whether any page has had a series, or has come from an exporter that did not say that it is down.
    has_been_up: bool,
    /// After how long a series that stands still is named again, if it is to be named at all.
    pub naming_interval: Option<Duration>,
    named: Option<Instant>,
    /// The series that could not be read on the last page, and when each last had a value.
    unreadable: HashMap<Labels, Option<Instant>>,
}

impl Metrics {
    /// Gives `send` each increase, with the time since which it has gathered. True if it has left out a count that may be new.
    pub fn update(
        &mut self,
        now: Instant,
        page: Page,
        mut send: impl FnMut(Option<Instant>, Record),
    ) -> bool {
        let (Page { metrics: mut page, failures, is_down }, last_read) = (page, self.last_read());
        let were_unreadable = self.take_unreadable(&mut page);
        let mut is_unsure = false;
        // What such a series has gained has its own age. With no earlier value, it may be all of its past.
        let mut send = |since: Option<Instant>, record: Record| match were_unreadable.get(record.labels) {
            None => send(since, record),
            Some(None) => is_unsure = true,
            Some(&seen) => send(seen, record),
        };
        self.ignore_bare_declarations(&mut page, failures, is_down);
        self.has_been_up |= !is_down || page.values().any(|it| !it.is_empty());
        let names_all =
            self.naming_interval.is_some_and(|it| self.named.is_none_or(|named| now >= named + it));
        self.named = if names_all { Some(now) } else { self.named };
        let names_in_time = self.naming_interval.is_some();
        // Only a rule that counts lines can read a fraction, or a record of no weight.
        let mut send = |since, record: Record| {
            if names_in_time {
                send(since, Record { names_all: true, ..record });
            } else if record.weight > 0 {
                send(since, Record { names_all: false, fraction: None, ..record });
            }
        };
        let has_restarted = page
            .iter()
            .any(|(name, it)| self.known.get(name).is_some_and(|known| known.counters.has_reset(it)));
        let (is_empty, mut gained) = (page.is_empty(), 0_u64);
        for (name, metric) in &mut self.known {
            let may_be_idle =
                has_restarted || metric.pause > metric.longest_pause.unwrap_or_default().min(IDLE);
            if let Some(readings) = page.remove(name) {
                gained = gained.saturating_add(metric.update(now, readings, names_all, &mut send));
                (metric.failures, metric.was_down) = (failures, is_down);
            } else if !is_empty
                && (metric.is_idle || may_be_idle && !metric.is_new_failure(failures, is_down))
            {
                (metric.read, metric.is_idle) = (now, true);
            }
        }
        let earlier_failures = self.failures.replace(failures);
        let was_hidden = earlier_failures.is_none_or(|earlier| failures < earlier);
        let mut has_left_out_a_metric = false;
        for (name, readings) in page {
            let (count, is_blank) = (count_of(&readings), readings.is_empty());
            let is_new = !was_hidden && count <= LONG_PAST * gained.max(1) as f64;
            if earlier_failures.is_some() && !is_new {
                tracing::warn!(
                    metric = name,
                    count,
                    "a metric has appeared with what seems its past, and counts from here"
                );
                has_left_out_a_metric = true;
            }
            let mut counters = Counters::default();
            counters.update(now, readings, !is_new, names_all, |record| send(last_read, record));
            let metric = Metric {
                counters,
                read: now,
                pause: Duration::ZERO,
                longest_pause: None,
                is_idle: false,
                failures,
                was_down: is_down,
                is_blank,
                has_had_series: !is_blank,
            };
            self.known.insert(name, metric);
        }
        is_unsure || has_left_out_a_metric
    }

    /// Takes the series that cannot be read off a page, and gives those of the page before.
    fn take_unreadable(&mut self, page: &mut BTreeMap<String, Readings>) -> HashMap<Labels, Option<Instant>> {
        let earlier = std::mem::take(&mut self.unreadable);
        for (name, readings) in page {
            for (labels, _) in readings.extract_if(|_, reading| reading.count.is_nan()) {
                let seen = self.known.get(name).and_then(|metric| metric.counters.last_seen(&labels));
                self.unreadable.insert(labels, seen);
            }
        }
        earlier
    }

    /// An exporter that has failed may still declare what it cannot read. A collector's failure hides a metric that loses its
    /// series with it. That of the whole exporter hides any that has ever had some, and all if none has any now.
    /// The first series that come as a failure ends are a past if they are large, or if there has only been that failure.
    fn ignore_bare_declarations(
        &mut self,
        page: &mut BTreeMap<String, Readings>,
        failures: usize,
        is_down: bool,
    ) {
        let is_bare = page.values().all(Readings::is_empty);
        let is_hidden = |it: &Metric| {
            it.is_new_failure(failures, is_down)
                && (!it.is_blank || is_down && (it.has_had_series || is_bare))
        };
        page.retain(|name, it| !it.is_empty() || !self.known.get(name).is_some_and(is_hidden));
        let most_that_is_new = if self.has_been_up { LONG_PAST } else { 0.0 };
        let has_a_past = |name: &String| page.get(name).is_some_and(|it| count_of(it) > most_that_is_new);
        self.known.retain(|name, it| !(it.is_blank && failures < it.failures && has_a_past(name)));
    }

    /// When a page last had any of them.
    pub fn last_read(&self) -> Option<Instant> {
        self.known.values().map(|metric| metric.read).max()
    }

    /// Whether the page that was read at `now` has every metric that can have counted, and a value for each series.
    pub fn are_all_seen(&self, now: Instant) -> bool {
        self.has_been_up
            && self.unreadable.is_empty()
            && !self.known.is_empty()
            && self.known.values().all(|metric| metric.read == now)
    }
}
