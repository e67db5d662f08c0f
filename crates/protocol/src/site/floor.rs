//! A site's safe zone for one rule: stating a floor, and checking it.
//!
//! Any floor would be correct, since the site reports when it breaks. The choices here only set the cost:
//! a floor that is too high breaks often, and one that is too low wastes the fleet's slack.

use std::ops::RangeInclusive;
use std::sync::Arc;

use safezone_rules::Rule;

use super::history::{History, sample};
use super::outlook::Outlook;
use crate::message::{Course, Floor, Reference, RuleIndex, Share};
use crate::timing::Schedule;
use crate::{SealedTick, Tick};

/// The part of the slack that goes into allowances.
const ALLOWANCE_PART: f64 = 0.4;

/// A site whose own movement has used up its share of the slack still counts on this part of it.
const LEAST_PART: f64 = 0.5;

/// A sloping floor falls away from the trend by this many times the site's usual error.
const CAUTION: f64 = 3.0;

/// A sloping floor has its own room for error, and takes only this part of the allowance.
const SLOPING_PART: f64 = 0.15;

/// A flat floor is kept while the margin is above it by between this little and this much of the allowance.
const FLAT_ROOM: RangeInclusive<f64> = 0.6..=3.0;

/// A floor slopes if the margin is likely to move by more than this part of the allowance before the next heartbeat.
const FLAT_REACH: f64 = 0.7;

/// What a floor is stated from.
#[derive(Clone, Copy)]
pub(super) struct Surroundings<'a> {
    pub index: RuleIndex,
    pub rule: &'a Rule,
    pub history: &'a History,
    pub schedule: Schedule,
}

impl Surroundings<'_> {
    /// How the rule's sums have moved from `base` by a sealed tick.
    pub fn drift(&self, base: &[i128], sealed: &SealedTick) -> Vec<i128> {
        let mut drift = sample(sealed, self.index, self.rule).sums;
        drift.iter_mut().zip(base).for_each(|(sum, base)| *sum -= base);
        drift
    }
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
    /// How far the margin had moved under earlier bases, in all.
    moved: f64,
}

impl Keeper {
    pub fn new(reference: Arc<Reference>, share: Share) -> Self {
        Self { reference, share, floor: None, unsent: false, margin: 0.0, moved: 0.0 }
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
        let Some(zone) = self.reference.zone(&around.rule.condition) else { return };
        let base = sample(sealed, around.index, around.rule).sums;
        let at_base = zone.margin(self.share.fraction(), &vec![0; base.len()]);
        if self.floor.is_some() && self.margin.is_finite() {
            self.moved += self.margin - at_base;
        }
        self.margin = at_base;
        let outlook = Outlook::of(&self.reference, self.share, around, sealed).unwrap_or_default();
        // A flat floor needs no upkeep, so it is used wherever the allowance dwarfs the movement.
        let reach = (outlook.slope.abs() + outlook.error) * around.schedule.heartbeat_ticks as f64;
        let course = (reach > FLAT_REACH * self.allowance() && reach.is_finite()).then_some(Course {
            slope: (outlook.slope - CAUTION * outlook.error) as f32,
            trend: outlook.trend as f32,
        });
        let allowance = self.allowance() * if course.is_some() { SLOPING_PART } else { 1.0 };
        let level = ((self.margin - allowance) as f32).next_down();
        let reference = self.reference.version;
        self.floor = Some(Floor { rule: around.index, reference, from: sealed.tick, base, level, course });
        self.unsent = true;
    }

    /// A part of the slack as this site sees it: its share at the reference, plus its own movement since. Over
    /// the fleet that adds up to the real slack, so allowances shrink and grow with it, and nobody is told.
    fn allowance(&self) -> f64 {
        let share = f64::from(self.reference.slack) * self.share.fraction();
        ALLOWANCE_PART * (share + self.moved).max(LEAST_PART * share)
    }

    fn margin_from(&self, base: &[i128], around: Surroundings<'_>, sealed: &SealedTick) -> f64 {
        let Some(zone) = self.reference.zone(&around.rule.condition) else { return f64::NEG_INFINITY };
        zone.margin(self.share.fraction(), &around.drift(base, sealed))
    }
}
