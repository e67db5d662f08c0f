//! The figures of a replay that ran from an empty window, taken as the test bed takes them.

use std::ops::Range;
use std::sync::Arc;

use safezone_backtest::{Report, State};
use safezone_protocol::timing::PROMISE_MS;
use safezone_protocol::{TICK_MS, Tick};

use crate::bench::{Crossing, crossings};
use crate::scenario::Traffic;

/// One replay of a story.
pub(super) struct Played {
    pub traffic: Arc<Traffic>,
    /// What [`lasting_crossings`] gives for it.
    pub crossings: Vec<Crossing>,
    pub report: Report,
}

impl Played {
    pub fn messages(&self, stretch: &str) -> f64 {
        rate(&self.report, &self.report.messages_per_tick, &ticks_of(&self.traffic, stretch))
    }

    pub fn packets(&self, stretch: &str) -> f64 {
        rate(&self.report, &self.report.packets_per_tick, &ticks_of(&self.traffic, stretch))
    }

    /// From each crossing in a stretch until its rule is FIRING, or else until the story ends.
    pub fn delays_ms(&self, stretch: &str) -> Vec<u64> {
        let delay_ms = |crossing: &Crossing| {
            let crossed_ms = Tick(crossing.tick).end_ms();
            let own: Vec<_> = self
                .report
                .changes
                .iter()
                .filter(|it| it.rule == crossing.rule && it.group.is_empty())
                .collect();
            let held = own.partition_point(|change| change.at_ms <= crossed_ms).saturating_sub(1);
            let fired = own[held..].iter().find(|change| change.status == State::Firing);
            fired.map_or(self.traffic.ticks() * TICK_MS, |change| change.at_ms).saturating_sub(crossed_ms)
        };
        let ticks = ticks_of(&self.traffic, stretch);
        self.crossings.iter().filter(|crossing| ticks.contains(&crossing.tick)).map(delay_ms).collect()
    }
}

/// The crossings that last long enough to be owed an alert.
pub(super) fn lasting_crossings(traffic: &Arc<Traffic>) -> Vec<Crossing> {
    let all = crossings(traffic);
    let lasts = |crossing: &&Crossing| {
        let owed = crossing.tick + 1..crossing.tick + PROMISE_MS / TICK_MS;
        crossing.across && !all.iter().any(|it| it.rule == crossing.rule && owed.contains(&it.tick))
    };
    all.iter().filter(lasts).cloned().collect()
}

/// The ticks of one of the story's stretches, if it has that one.
pub(super) fn ticks_of(traffic: &Traffic, stretch: &str) -> Range<u64> {
    traffic.stretches().find(|(name, _)| *name == stretch).map_or(0..0, |(_, ticks)| ticks)
}

/// Per site per second over some ticks, from a count for each tick since the first.
pub(super) fn rate(report: &Report, per_tick: &[u64], ticks: &Range<u64>) -> f64 {
    let counted = (1..).zip(per_tick).filter(|(tick, _)| ticks.contains(tick)).map(|(_, count)| count);
    counted.sum::<u64>() as f64 / report.sites as f64 / ((ticks.end - ticks.start) * TICK_MS) as f64 * 1e3
}

/// A line of the table: the real figure against the mean of the simulated ones.
pub(super) fn row(what: &str, real: f64, runs: impl IntoIterator<Item = f64>) -> String {
    let runs: Vec<f64> = runs.into_iter().collect();
    let mean = runs.iter().sum::<f64>() / runs.len() as f64;
    let each: Vec<_> = runs.iter().map(|run| short(*run)).collect();
    let difference = 100.0 * (mean / real - 1.0);
    format!("| {what} | {} | {} | {difference:+.0}% | {} |", short(real), short(mean), each.join(", "))
}

/// Three decimals at most.
fn short(figure: f64) -> String {
    ((figure * 1e3).round() / 1e3).to_string()
}
