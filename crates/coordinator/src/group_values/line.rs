//! One group's latest value, and its values over the last hour.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use safezone_notify::Counts;
use safezone_protocol::{Group, TICK_MS, Tick};
use safezone_rules::Rule;
use safezone_zones::Finding;

use crate::json::{GroupSeries, Point};

const KEPT_TICKS: u64 = 3_600_000 / TICK_MS;

/// A group at one tick.
#[derive(Clone)]
pub struct Reading {
    pub tick: Tick,
    pub finding: Finding,
    pub records: u64,
    /// What pages rank it by.
    pub counts: Option<Counts>,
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
            counts: Counts::of_sums(rule, sums),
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

pub struct Line {
    latest: Reading,
    /// In the order of their ticks, each with whether it is whole.
    points: VecDeque<(Point, bool)>,
    /// For a group of site labels alone, the leader's latest guess. It lags too far to go on a chart of exact values.
    pub estimate: Option<f64>,
}

impl Line {
    /// Adds a reading to a group's line, which begins with it if need be. It may be older than the latest.
    pub fn extend(entry: Entry<'_, Group, Self>, reading: Reading) -> &mut Self {
        let new = || Self { latest: reading.clone(), points: VecDeque::new(), estimate: None };
        let (line, Tick(tick)) = (entry.or_insert_with(new), reading.tick);
        if let Some(value) = reading.value()
            && let Err(place) = line.points.binary_search_by_key(&tick, |(point, _)| point.tick)
        {
            line.points.insert(place, (Point { tick, value }, reading.is_whole));
        }
        if reading.tick > line.latest.tick {
            line.latest = reading;
        }
        line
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

    /// The latest value unless it is from before `since`, and otherwise the estimate.
    pub fn value_since(&self, since: Tick) -> Option<f64> {
        if self.latest.tick >= since { self.latest.value() } else { self.estimate }
    }

    pub fn series(&self) -> GroupSeries {
        let only = |wanted| {
            self.points.iter().filter(|(_, is_whole)| *is_whole == wanted).map(|(point, _)| *point).collect()
        };
        GroupSeries { exact: only(true), partial: only(false) }
    }
}
