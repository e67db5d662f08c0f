//! Where a site puts its floors.
//!
//! Any floor would be correct, since the site reports when it breaks. The choices here only set the cost:
//! a floor that is too high breaks often, and one that is too low wastes the fleet's slack and draws polls.

use safezone_rules::Rule;
use safezone_zones::Side;

use super::context::{Local, RuleContext};
use super::forecast::Forecast;
use crate::SealedTick;
use crate::message::{Aim, Floor, Goal, Promise};
use crate::tuning;

/// Why new floors are stated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FloorsCause {
    /// The leader asked, or the last ones were worn.
    Routine,
    /// One broke at a judged tick.
    Break,
    /// A margin fell far through one between beats.
    Alarm,
    /// The leader asked just after that.
    FollowUp,
}

/// What the site knows of the slack for one goal.
#[derive(Clone, Debug)]
struct KnownSlack {
    goal: Goal,
    /// The site's part of the fleet's slack when it was last told.
    told: f64,
    /// How far its own margin has moved since.
    moved: f64,
}

impl KnownSlack {
    fn new(local: &Local, aim: Aim) -> Self {
        Self { goal: aim.goal, told: f64::from(aim.slack) * local.share.fraction(), moved: 0.0 }
    }

    /// The site's part of the slack. Over the fleet these add up to about the real slack, so floors follow it
    /// without anybody being told.
    fn slack(&self) -> f64 {
        (self.told + self.moved).max(tuning::LEAST_SLACK * self.told).max(0.0)
    }
}

/// Shapes one site's floors under one reference.
#[derive(Clone, Debug)]
pub(super) struct Shaper {
    known_slack: Vec<KnownSlack>,
    is_flat: bool,
    is_sudden: bool,
    alarm: Option<(Goal, f64)>,
}

impl Shaper {
    pub fn new(local: &Local) -> Self {
        let known_slack = local.reference.aims.iter().map(|aim| KnownSlack::new(local, *aim)).collect();
        Self { known_slack, is_flat: false, is_sudden: false, alarm: None }
    }

    /// The leader has said which goal matters now, and how much slack there is.
    pub fn aim_at(&mut self, local: &Local, aim: Option<Aim>) {
        if let Some(aim) = aim {
            self.known_slack = vec![KnownSlack::new(local, aim)];
        }
    }

    /// The site is about to take a new base, `drift` away from the last.
    pub fn note_movement(&mut self, local: &Local, rule: &Rule, drift: &[i128]) {
        for known in &mut self.known_slack {
            let moved =
                local.margin(rule, known.goal, drift) - local.margin(rule, known.goal, &vec![0; drift.len()]);
            known.moved += if moved.is_finite() { moved } else { 0.0 };
        }
    }

    /// Floors from `sealed` on. After a sudden fall, they follow the last tick and not the last beat.
    pub fn shape(
        &mut self,
        local: &Local,
        context: RuleContext<'_>,
        sealed: &SealedTick,
        cause: FloorsCause,
    ) -> Promise {
        let horizon = context.schedule.heartbeat_ticks as f64;
        let mut promise = Promise {
            reference: local.reference.version,
            floors: Vec::new(),
            trend: 0.0,
            broke: matches!(cause, FloorsCause::Break | FloorsCause::Alarm),
        };
        (self.is_flat, self.alarm) = (true, None);
        self.is_sudden = matches!(cause, FloorsCause::Alarm | FloorsCause::FollowUp);
        for known in &self.known_slack {
            let Some(forecast) = Forecast::of(local, known.goal, context, sealed, self.is_sudden) else {
                continue;
            };
            let slack = known.slack();
            let reach = (forecast.slope.abs() + forecast.error) * horizon;
            let (depth, slope) = if reach <= tuning::FLAT_REACH * slack {
                (tuning::FLAT_DEPTH * slack, 0.0)
            } else {
                let fall =
                    (tuning::SLOPING_ERRORS * forecast.error).max(tuning::SLOPING_FALL * slack / horizon);
                (tuning::SLOPING_DEPTH * slack, forecast.slope - fall)
            };
            #[expect(clippy::cast_possible_truncation, reason = "it is rounded down")]
            let level = ((forecast.margin - depth) as f32).next_down();
            promise.floors.push(Floor { goal: known.goal, level, slope: crate::wire::shorten(slope) });
            if slope != 0.0 {
                self.is_flat = false;
                let toward_firing =
                    if known.goal.side == Side::Across { forecast.trend } else { -forecast.trend };
                promise.trend = crate::wire::shorten(toward_firing);
            }
            if known.goal.side == Side::Safe && !context.cadence.is_slow {
                let noise = tuning::ALARM_ERRORS * forecast.error * horizon;
                self.alarm = Some((known.goal, noise.max(tuning::ALARM_DEPTH * slack)));
            }
        }
        promise
    }

    /// Whether the last floors follow a sudden fall.
    pub fn is_sudden(&self) -> bool {
        self.is_sudden
    }

    /// The margin whose sudden fall is worth an alarm, and how far through its floor it must fall for that.
    pub fn alarm(&self) -> Option<(Goal, f64)> {
        self.alarm
    }

    /// Whether floors with this much room left should be stated afresh. `outlives` says whether they would be
    /// older than a heartbeat at the next report, which is as long as a sloping floor is made for.
    pub fn is_worn(&self, mut rooms: impl Iterator<Item = (Goal, f64)>, outlives: bool) -> bool {
        if !self.is_flat {
            return outlives;
        }
        rooms.any(|(goal, room)| {
            let known = self.known_slack.iter().find(|known| known.goal == goal);
            let room = known.map_or(0.0, |known| room / known.slack());
            !room.is_nan() && !tuning::FLAT_ROOM.contains(&room)
        })
    }
}
