//! A site's local constraint for one rule: the floors that it has promised, and the check against them.
//!
//! All that safety needs of a site is here: it checks the floors that it last stated, against the base and the
//! reference that it stated them with. Where the floors lie is up to [`super::shape`], and sets only the cost.

use super::context::{Local, RuleContext};
use super::shape::{FloorsCause, Shaper};
use crate::message::{Aim, Goal, Sample};
use crate::sums::difference;
use crate::{SealedTick, Tick};

/// An ask that comes within this many ticks of an alarm, or of the last such ask, follows up on it.
const FOLLOWED_TICKS: u64 = 4;

/// A heartbeat carries a rule's sums once the site's own value, or its count of records, has moved by this part.
const STALE_PART: f64 = 0.05;

#[derive(Clone, Debug)]
pub(super) struct Constraint {
    local: Local,
    shaper: Shaper,
    /// The sums that the floors were stated from, with the floors.
    base: Sample,
    /// Whether the leader has yet to be sent that.
    unsent: bool,
    /// The floors have held at every judged tick up to this one.
    checked: Tick,
}

impl Constraint {
    /// States the first floors under a reference.
    pub fn new(local: Local, context: RuleContext<'_>, start: &SealedTick) -> Self {
        let mut shaper = Shaper::new(&local);
        let base = Sample {
            promise: Some(shaper.shape(&local, context, start, FloorsCause::Routine)),
            ..context.sample(start)
        };
        Self { local, shaper, base, unsent: true, checked: start.tick }
    }

    pub fn reference_version(&self) -> u64 {
        self.local.reference.version
    }

    /// Checks the floors at a judged tick, unless that has been done. If one broke, states new ones and gives true.
    pub fn check(&mut self, context: RuleContext<'_>, judged: &SealedTick) -> bool {
        if judged.tick <= self.checked {
            return false;
        }
        self.checked = judged.tick;
        let broke = self.rooms(context, judged).any(|(_, room)| room.is_nan() || room < 0.0);
        if broke {
            self.restate(context, judged, FloorsCause::Break);
        }
        broke
    }

    /// Between judged ticks: if a margin has fallen far through its floor, states new floors and gives true.
    pub fn check_for_alarm(&mut self, context: RuleContext<'_>, sealed: &SealedTick) -> bool {
        let Some((alarmed, depth)) = self.shaper.alarm().filter(|_| sealed.tick > self.checked) else {
            return false;
        };
        let fell = self.rooms(context, sealed).any(|(goal, room)| goal == alarmed && room < -depth);
        if fell {
            self.restate(context, sealed, FloorsCause::Alarm);
        }
        fell
    }

    /// States new floors from a tick that the leader has asked for, unless a later one has been checked.
    pub fn answer(&mut self, context: RuleContext<'_>, sealed: &SealedTick, aim: Option<Aim>) {
        if sealed.tick > self.base.tick && sealed.tick >= self.checked {
            self.shaper.note_movement(&self.local, context.rule, &self.drift(context, sealed));
            self.shaper.aim_at(&self.local, aim);
            let is_followed = sealed.tick.since(self.base.tick) <= FOLLOWED_TICKS && self.shaper.is_sudden();
            self.state(
                context,
                sealed,
                if is_followed { FloorsCause::FollowUp } else { FloorsCause::Routine },
            );
        }
    }

    /// States new floors in a report that is going out anyway, if these are unlikely to last until the next one.
    pub fn renew(&mut self, context: RuleContext<'_>, judged: &SealedTick, next_report: Tick) {
        let outlives = next_report.since(self.base.tick) > context.schedule.heartbeat_ticks;
        let is_stale = || outlives && self.has_moved(context, judged);
        if judged.tick > self.base.tick
            && judged.tick == self.checked
            && (self.shaper.is_worn(self.rooms(context, judged), outlives) || is_stale())
        {
            self.restate(context, judged, FloorsCause::Routine);
        }
    }

    /// Whether the leader should have newer sums than the base. A value that is far from its limit never wears its floors
    /// out, and the base is both what people are shown and what stands in for this site if it goes missing.
    fn has_moved(&self, context: RuleContext<'_>, judged: &SealedTick) -> bool {
        let (condition, old, new) = (&context.rule.condition, &self.base.sums, context.sample(judged).sums);
        let differ = |old: f64, new: f64| (new - old).abs() > STALE_PART * old.abs().max(new.abs());
        let has_other_value = || match (condition.estimate(old), condition.estimate(&new)) {
            (Some(old), Some(new)) => differ(old, new),
            (old, new) => old != new,
        };
        *old != new
            && (!condition.statistic.is_per_record()
                || differ(condition.count(old) as f64, condition.count(&new) as f64)
                || has_other_value())
    }

    /// The floors for a report: if they are new, or if it is to hold them all.
    pub fn take_base(&mut self, complete: bool) -> Option<Sample> {
        (std::mem::take(&mut self.unsent) || complete).then(|| self.base.clone())
    }

    /// How far each margin is above its floor.
    fn rooms(&self, context: RuleContext<'_>, sealed: &SealedTick) -> impl Iterator<Item = (Goal, f64)> {
        let (drift, tick) = (self.drift(context, sealed), sealed.tick);
        let goals = self.base.promise.iter().flat_map(|promise| &promise.floors).map(|floor| floor.goal);
        goals.filter_map(move |goal| {
            Some((goal, self.local.margin(context.rule, goal, &drift) - self.base.floor_at(goal, tick)?))
        })
    }

    fn drift(&self, context: RuleContext<'_>, sealed: &SealedTick) -> Vec<i128> {
        difference(&context.sample(sealed).sums, &self.base.sums)
    }

    fn restate(&mut self, context: RuleContext<'_>, sealed: &SealedTick, cause: FloorsCause) {
        self.shaper.note_movement(&self.local, context.rule, &self.drift(context, sealed));
        self.state(context, sealed, cause);
    }

    fn state(&mut self, context: RuleContext<'_>, sealed: &SealedTick, cause: FloorsCause) {
        let promise = Some(self.shaper.shape(&self.local, context, sealed, cause));
        (self.base, self.unsent, self.checked) =
            (Sample { promise, ..context.sample(sealed) }, true, sealed.tick);
    }
}
