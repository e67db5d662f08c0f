//! One rule's values over the last day.

use std::ops::Range;

use safezone_protocol::{RuleView, TICK_MS, Tick};

use super::FRESH_TICKS;
use crate::json::{Point, Series};

pub const MINUTE: u64 = 60_000 / TICK_MS;
pub const HOUR: u64 = 60 * MINUTE;
pub const DAY: u64 = 24 * HOUR;

/// The time between estimates.
const ESTIMATE_TICKS: u64 = 10;

/// Each list is in the order of its ticks.
#[derive(Default)]
pub struct Line(Series);

impl Line {
    /// Adds what is new in the leader's view.
    pub fn sample(&mut self, live: &RuleView, now: Tick) {
        let Series { exact, estimates, partial_ticks } = &mut self.0;
        if let Some(point) = live.exact
            && exact.last().is_none_or(|last| point.tick.0 > last.tick)
        {
            exact.push(point.into());
            partial_ticks.extend(point.is_partial.then_some(point.tick.0));
        }
        if let Some(value) = live.estimate.filter(|value| value.is_finite())
            && exact.last().is_none_or(|last| now.0 > last.tick + FRESH_TICKS)
            && estimates.last().is_none_or(|last| now.0 >= last.tick + ESTIMATE_TICKS)
        {
            estimates.push(Point { tick: now.0, value });
        }
    }

    /// Adds points that were saved earlier. Some of them may be here already.
    pub fn merge(&mut self, saved: Series) {
        let Series { exact, partial_ticks, .. } = &mut self.0;
        partial_ticks.extend(saved.partial_ticks.into_iter().filter(|tick| !has(exact, *tick)));
        partial_ticks.sort_unstable();
        partial_ticks.dedup();
        for (points, saved) in [(&mut self.0.exact, saved.exact), (&mut self.0.estimates, saved.estimates)] {
            points.extend(saved);
            points.sort_by_key(|point| point.tick);
            points.dedup_by_key(|point| point.tick);
        }
    }

    /// Drops what is older than a day, and thins what is older than an hour.
    pub fn age(&mut self, now: Tick) {
        let detailed_from = (now - HOUR).0 / MINUTE * MINUTE;
        for points in [&mut self.0.exact, &mut self.0.estimates] {
            let thinned = extremes(within(points, &((now - DAY).0..detailed_from)));
            let old = points.partition_point(|point| point.tick < detailed_from);
            points.splice(..old, thinned);
        }
        self.0.partial_ticks.retain(|tick| has(&self.0.exact, *tick));
    }

    pub fn points(&self, ticks: &Range<u64>) -> Series {
        self.select(|points| within(points, ticks).to_vec())
    }

    pub fn thinned_points(&self, ticks: &Range<u64>) -> Series {
        self.select(|points| extremes(within(points, ticks)))
    }

    fn select(&self, of: impl Fn(&[Point]) -> Vec<Point>) -> Series {
        let exact = of(&self.0.exact);
        let partial_ticks = self.0.partial_ticks.iter().copied().filter(|tick| has(&exact, *tick)).collect();
        Series { exact, estimates: of(&self.0.estimates), partial_ticks }
    }
}

fn has(points: &[Point], tick: u64) -> bool {
    points.binary_search_by_key(&tick, |point| point.tick).is_ok()
}

fn within<'a>(points: &'a [Point], ticks: &Range<u64>) -> &'a [Point] {
    let from_start = &points[points.partition_point(|point| point.tick < ticks.start)..];
    &from_start[..from_start.partition_point(|point| point.tick < ticks.end)]
}

/// The lowest and the highest point of each minute. A mean would hide the spike that someone was paged for.
fn extremes(points: &[Point]) -> Vec<Point> {
    let by_value = |a: &&Point, b: &&Point| a.value.total_cmp(&b.value);
    let minutes = points.chunk_by(|a, b| a.tick / MINUTE == b.tick / MINUTE);
    let pairs = minutes.flat_map(|minute| [minute.iter().min_by(by_value), minute.iter().max_by(by_value)]);
    let mut kept: Vec<_> = pairs.flatten().copied().collect();
    kept.sort_by_key(|point| point.tick);
    kept.dedup_by_key(|point| point.tick);
    kept
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_goes_back_a_day_in_bounded_room_and_keeps_a_spike_of_one_second() {
        let (now, spike) = (3 * DAY, 2 * DAY + 12_340);
        let point = |tick| Point { tick, value: if tick == spike { 9.0 } else { (tick % 7) as f64 } };
        let mut line = Line::default();
        line.merge(Series { estimates: (DAY..now).step_by(10).map(point).collect(), ..Series::default() });
        line.age(Tick(now));

        let points = line.points(&(0..now)).estimates;
        assert_eq!(points.len(), 3600 + 2 * 23 * 60);
        assert!((2 * DAY..2 * DAY + MINUTE).contains(&points[0].tick));
        assert!(points.contains(&point(spike)));
    }
}
