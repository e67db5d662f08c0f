//! Each rule's value over time, and the traffic, as this replica has seen them. None of it is durable.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use safezone_net::link::Traffic;
use safezone_net::now;
use safezone_protocol::{RuleView, TICK_MS, Tick};

use crate::json::{Point, Series};
use crate::render;
use crate::replica::{Replica, Vouched};

/// An hour of estimates, and as many exact values.
const POINTS_MAX: usize = 3600;

/// The time between estimates, and between readings of the traffic.
const SAMPLE_TICKS: u64 = 10;

/// An exact value this recent is as good as a new one, and better than any estimate.
pub const FRESH_TICKS: u64 = 20;

/// Traffic is averaged over a minute.
const READINGS_MAX: usize = 61;

#[derive(Clone, Default)]
pub struct Trends(Arc<Mutex<Samples>>);

#[derive(Default)]
struct Samples {
    /// By fingerprint, so that a rule that is redefined starts afresh.
    lines: HashMap<u64, Line>,
    readings: VecDeque<Spent>,
}

#[derive(Default)]
struct Line {
    exact: VecDeque<Point>,
    estimates: VecDeque<Point>,
}

/// Link traffic over a stretch of time.
#[derive(Clone, Copy, Default)]
pub struct Spent {
    pub ms: u64,
    pub messages: u64,
    pub bytes: u64,
}

impl Trends {
    /// Samples once a tick, for ever.
    pub async fn sample(self, replica: Replica, traffic: Traffic) {
        let mut ticks = tokio::time::interval(Duration::from_millis(TICK_MS));
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
        loop {
            ticks.tick().await;
            let now = now();
            let mut samples = self.lock();
            replica.glance(|vouched| samples.take_values(vouched, now.tick()));
            if samples.readings.back().is_none_or(|last| now.steady_ms >= last.ms + SAMPLE_TICKS * TICK_MS) {
                let reading =
                    Spent { ms: now.steady_ms, messages: traffic.messages(), bytes: traffic.bytes() };
                push(&mut samples.readings, reading, READINGS_MAX);
            }
        }
    }

    /// The points after `since` of the rule with this fingerprint.
    pub fn series(&self, fingerprint: u64, since: Tick) -> Series {
        let recent = |points: &VecDeque<Point>| points.iter().filter(|p| p.tick > since.0).copied().collect();
        let series = |line: &Line| Series { exact: recent(&line.exact), estimates: recent(&line.estimates) };
        self.lock().lines.get(&fingerprint).map(series).unwrap_or_default()
    }

    pub fn spent_lately(&self) -> Spent {
        let samples = self.lock();
        let (Some(first), Some(last)) = (samples.readings.front(), samples.readings.back()) else {
            return Spent::default();
        };
        Spent {
            ms: last.ms - first.ms,
            messages: last.messages - first.messages,
            bytes: last.bytes - first.bytes,
        }
    }

    fn lock(&self) -> MutexGuard<'_, Samples> {
        self.0.lock().expect("nothing panics with the samples locked")
    }
}

impl Samples {
    fn take_values(&mut self, vouched: &Vouched, tick: Tick) {
        let running: HashSet<_> =
            vouched.copy.stored.rules.set.rules().iter().map(|rule| rule.fingerprint).collect();
        self.lines.retain(|fingerprint, _| running.contains(fingerprint));
        for served in vouched.rules() {
            self.lines.entry(served.rule.fingerprint).or_default().take(served.live, tick);
        }
    }
}

impl Line {
    fn take(&mut self, live: &RuleView, tick: Tick) {
        if let Some(exact) = live.exact
            && self.exact.back().is_none_or(|last| exact.tick.0 > last.tick)
        {
            push(&mut self.exact, render::point(exact), POINTS_MAX);
        }
        if let Some(value) = live.estimate.filter(|value| value.is_finite())
            && self.exact.back().is_none_or(|last| tick.0 > last.tick + FRESH_TICKS)
            && self.estimates.back().is_none_or(|last| tick.0 >= last.tick + SAMPLE_TICKS)
        {
            push(&mut self.estimates, Point { tick: tick.0, value }, POINTS_MAX);
        }
    }
}

fn push<T>(ring: &mut VecDeque<T>, item: T, capacity: usize) {
    if ring.len() == capacity {
        ring.pop_front();
    }
    ring.push_back(item);
}
