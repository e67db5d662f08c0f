//! One group's latest value, and its values over the last hour.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use safezone_protocol::{Group, TICK_MS, Tick};
use safezone_rules::Rule;
use safezone_zones::Finding;

use crate::json::{GroupSeries, Point};

const KEPT_TICKS: u64 = 3_600_000 / TICK_MS;

/// The time between estimates.
const ESTIMATE_TICKS: u64 = 50;

/// A group at one tick.
#[derive(Clone)]
pub struct Reading {
    pub tick: Tick,
    pub finding: Finding,
    pub records: u64,
    /// Whether any site knows the key.
    pub is_seen: bool,
    /// Whether it covers all of the group's records.
    pub is_whole: bool,
    /// The sites that it is known to leave out.
    pub lacking: Vec<String>,
}

impl Reading {
    /// A reading of whole sums.
    pub fn new(rule: &Rule, tick: Tick, sums: &[i128]) -> Self {
        let records = u64::try_from(rule.condition.count(sums)).unwrap_or(0);
        Self {
            tick,
            finding: rule.condition.judge(sums),
            records,
            is_seen: true,
            is_whole: true,
            lacking: Vec::new(),
        }
    }

    /// A count has a value with no records, but a key that no site knows has none.
    pub fn value(&self) -> Option<f64> {
        self.finding.value().filter(|_| self.is_seen)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Exact,
    Partial,
    Estimate,
}

pub struct Line {
    latest: Reading,
    /// In the order of their ticks.
    points: VecDeque<(Point, Kind)>,
}

impl Line {
    /// Adds a reading to a group's line, which begins with it if need be. It may be older than the latest.
    pub fn extend(entry: Entry<'_, Group, Self>, reading: Reading) -> &mut Self {
        let line = entry.or_insert_with(|| Self { latest: reading.clone(), points: VecDeque::new() });
        if let Some(value) = reading.value() {
            line.insert(reading.tick, value, if reading.is_whole { Kind::Exact } else { Kind::Partial });
        }
        if reading.tick > line.latest.tick {
            line.latest = reading;
        }
        line
    }

    pub fn estimate(&mut self, now: Tick, value: f64) {
        if value.is_finite() && self.points.back().is_none_or(|(last, _)| now.0 >= last.tick + ESTIMATE_TICKS)
        {
            self.insert(now, value, Kind::Estimate);
        }
    }

    fn insert(&mut self, Tick(tick): Tick, value: f64, kind: Kind) {
        if let Err(place) = self.points.binary_search_by_key(&tick, |(point, _)| point.tick) {
            self.points.insert(place, (Point { tick, value }, kind));
        }
    }

    /// Keeps the last hour, and `room` points at most. False if nothing is left worth keeping.
    pub fn age(&mut self, now: Tick, room: usize) -> bool {
        let oldest = now - KEPT_TICKS;
        let old = self.points.partition_point(|(point, _)| point.tick < oldest.0);
        self.points.drain(..old.max(self.points.len().saturating_sub(room.max(1))));
        self.points.shrink_to(2 * self.points.len());
        !self.points.is_empty() || self.latest.tick >= oldest
    }

    pub fn latest(&self) -> &Reading {
        &self.latest
    }

    /// The newest value of any kind, unless it is from before `since` or the value has been undefined since.
    pub fn value_since(&self, since: Tick) -> Option<f64> {
        let (point, _) = self.points.back()?;
        (point.tick >= since.max(self.latest.tick).0).then_some(point.value)
    }

    pub fn series(&self) -> GroupSeries {
        let only = |wanted| {
            self.points.iter().filter(|(_, kind)| *kind == wanted).map(|(point, _)| *point).collect()
        };
        GroupSeries {
            exact: only(Kind::Exact),
            partial: only(Kind::Partial),
            estimates: only(Kind::Estimate),
        }
    }
}
