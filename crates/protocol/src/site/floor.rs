//! A site's safe zone for one rule: stating a floor, and checking it.
//!
//! Any floor would be correct, since the site reports when it breaks. The choices here only set the cost:
//! a floor that is too high breaks often, and one that is too low wastes the fleet's slack.

use std::ops::RangeInclusive;
use std::sync::Arc;

use safezone_rules::Rule;

use super::history::{History, sample};
use crate::budget::Schedule;
use crate::message::{Course, Floor, Reference, RuleIndex, Share};
use crate::{SealedTick, Tick};

/// A sloping floor falls away from the trend by this many times the site's usual error.
const CAUTION: f64 = 3.0;

/// A sloping floor has its own room for error, and takes only this part of the allowance.
const SLOPING_PART: f64 = 0.15;

/// A flat floor is kept while the margin is above it by between this little and this much of the allowance.
const FLAT_ROOM: RangeInclusive<f64> = 0.5..=2.0;

/// Errors are measured this many beats ahead: half the way to the next heartbeat.
const ERROR_BEATS: usize = 3;

/// What a floor is stated from.
#[derive(Clone, Copy)]
pub(super) struct Surroundings<'a> {
    pub index: RuleIndex,
    pub rule: &'a Rule,
    pub history: &'a History,
    pub schedule: Schedule,
}

/// One rule's reference, and the floor that this site keeps under its margin.
#[derive(Debug)]
pub(super) struct Keeper {
    pub reference: Arc<Reference>,
    share: Share,
    /// None until the anchor is sealed.
    pub floor: Option<Floor>,
    /// Whether the floor is newer than the last report.
    pub unsent: bool,
    /// The margin at the last check.
    margin: f64,
}

impl Keeper {
    pub fn new(reference: Arc<Reference>, share: Share) -> Self {
        Self { reference, share, floor: None, unsent: false, margin: 0.0 }
    }

    /// Whether the floor holds at a sealed beat.
    pub fn holds(&mut self, around: Surroundings<'_>, beat: &SealedTick) -> bool {
        let Some(floor) = self.floor.as_ref().filter(|floor| floor.from < beat.tick) else { return true };
        self.margin = self.margin_from(&floor.base, around, beat);
        self.margin >= floor.at(beat.tick) // false for NaN
    }

    /// Whether the floor just checked should be stated afresh in a report that is going out anyway.
    pub fn is_worn(&self, next_report: Tick, schedule: Schedule) -> bool {
        self.floor.as_ref().is_some_and(|floor| match floor.course {
            Some(_) => next_report.since(floor.from) > schedule.heartbeat_ticks,
            None => {
                let room = self.margin - f64::from(floor.level);
                self.allowance() > 0.0 && !FLAT_ROOM.contains(&(room / self.allowance()))
            }
        })
    }

    /// States a floor, with the sums at `sealed` as the new base.
    pub fn state(&mut self, around: Surroundings<'_>, sealed: &SealedTick) {
        let base = sample(sealed, around.index, around.rule).sums;
        let margins = self.past_margins(&base, around, sealed);
        self.floor = margins.first().map(|&margin| {
            self.margin = margin;
            let (trend, error) = forecast(&margins, around.schedule);
            let reach = (trend.abs() + CAUTION * error) * around.schedule.heartbeat_ticks as f64;
            // A flat floor needs no upkeep, so it is used wherever the allowance dwarfs the movement.
            let course = (reach > FLAT_ROOM.start() * self.allowance())
                .then_some(Course { slope: (trend - CAUTION * error) as f32, trend: trend as f32 });
            let part = if course.is_some() { SLOPING_PART } else { 1.0 };
            let level = ((margin - part * self.allowance()) as f32).next_down();
            Floor {
                rule: around.index,
                reference: self.reference.version,
                from: sealed.tick,
                base,
                level,
                course,
            }
        });
        self.unsent = true;
    }

    fn allowance(&self) -> f64 {
        f64::from(self.reference.allowance) * self.share.fraction()
    }

    fn margin_from(&self, base: &[i128], around: Surroundings<'_>, sealed: &SealedTick) -> f64 {
        let Some(zone) = self.reference.zone(&around.rule.condition) else { return f64::NEG_INFINITY };
        let mut drift = sample(sealed, around.index, around.rule).sums;
        drift.iter_mut().zip(base).for_each(|(sum, base)| *sum -= base);
        zone.margin(self.share.fraction(), &drift)
    }

    /// The margin at `sealed`, and at steps of a beat before it, for as long as they are known and finite.
    fn past_margins(&self, base: &[i128], around: Surroundings<'_>, sealed: &SealedTick) -> Vec<f64> {
        let earlier = |later: &&SealedTick| {
            around.history.at(later.tick - around.schedule.beat_ticks).filter(|past| past.tick < later.tick)
        };
        std::iter::successors(Some(sealed), earlier)
            .map(|past| self.margin_from(base, around, past))
            .take_while(|margin| margin.is_finite())
            .collect()
    }
}

/// From margins a beat apart, newest first: the trend, and how wrong such a trend has usually been. Both per tick.
fn forecast(margins: &[f64], schedule: Schedule) -> (f64, f64) {
    let beat_ticks = schedule.beat_ticks as f64;
    let trend = if let [now, before, ..] = margins { (now - before) / beat_ticks } else { 0.0 };
    let mut errors: Vec<f64> = margins
        .windows(ERROR_BEATS + 2)
        .map(|past| {
            let (later, then, before) = (past[0], past[ERROR_BEATS], past[ERROR_BEATS + 1]);
            ((later - then) / ERROR_BEATS as f64 - (then - before)).abs() / beat_ticks
        })
        .collect();
    // The median, so that one step in the traffic does not widen the floors for the next half minute.
    errors.sort_by(f64::total_cmp);
    (trend, errors.get(errors.len() / 2).copied().unwrap_or(trend.abs()))
}
