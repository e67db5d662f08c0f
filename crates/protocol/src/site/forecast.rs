//! A site's forecast of its own margin, from how its sums moved between recent beats.

use super::context::{Local, RuleContext};
use crate::SealedTick;
use crate::message::Goal;
use crate::sums::difference;

/// Errors are measured this many beats ahead: half the way to the next heartbeat.
const ERROR_BEATS: usize = 3;

/// One margin, and how it is expected to move with each tick.
#[derive(Clone, Debug)]
pub(super) struct Forecast {
    /// The margin at the base.
    pub margin: f64,
    /// How the margin will move up to the next heartbeat, if the sums go on as they just did.
    /// This is a chord, and φ is concave, so the margin would stay above it all the way.
    pub slope: f64,
    /// How the site is moving the whole fleet's margin now.
    pub trend: f64,
    /// How wrong such a forecast has usually been.
    pub error: f64,
}

impl Forecast {
    /// None if the goal has no zone. A site that has no past expects no movement.
    pub fn of(
        local: &Local,
        goal: Goal,
        context: RuleContext<'_>,
        sealed: &SealedTick,
        is_sudden: bool,
    ) -> Option<Self> {
        let (beat_ticks, heartbeat_ticks) = (context.schedule.beat_ticks, context.schedule.heartbeat_ticks);
        let margin = local.margin(context.rule, goal, &vec![0; context.rule.condition.dims()]);
        let slope_over =
            |ticks: u64, drift: &[i128]| (local.margin(context.rule, goal, drift) - margin) / ticks as f64;
        let step = |later: &SealedTick, ticks: u64| {
            let earlier =
                context.history.at(later.tick - ticks).filter(|earlier| earlier.tick < later.tick)?;
            let (from, to) = (context.sample(earlier), context.sample(later));
            (from.gaps.flaw() == to.gaps.flaw()).then(|| difference(&to.sums, &from.sums))
        };

        let ticks = if is_sudden { 1 } else { beat_ticks };
        let (slope, trend) = step(sealed, ticks).map_or((0.0, 0.0), |last| {
            let times = i128::from(heartbeat_ticks / ticks);
            let ahead: Vec<i128> = last.iter().map(|sum| sum.saturating_mul(times)).collect();
            // If the whole fleet moves alike, the site's own margin tells the trend. If the site moves alone, its
            // small share exaggerates the curvature. It cannot know which, so it believes at most twice the latter.
            let alone = local.effect(context.rule, goal, &last) / ticks as f64;
            let trend = slope_over(ticks, &last).max(alone - alone.abs());
            (slope_over(heartbeat_ticks, &ahead), trend)
        });
        // Each step is tried from the base. The way back along them all may well lead out of the zone.
        let newest = context.schedule.beat_at(sealed.tick);
        let beats = (0..).map_while(|back| context.history.at(newest - back * beat_ticks));
        let slopes: Vec<f64> =
            beats.map_while(|beat| Some(slope_over(beat_ticks, &step(beat, beat_ticks)?))).collect();
        let error = usual_error(&slopes).unwrap_or(trend.abs());
        let finite = |number: f64| if number.is_finite() { number } else { 0.0 };
        margin.is_finite().then(|| Self {
            margin,
            slope: finite(slope),
            trend: finite(trend),
            error: finite(error),
        })
    }
}

/// How far each slope was from the mean of the next few. The median, so that one step in the traffic does not
/// widen the floors for the next half minute.
fn usual_error(slopes: &[f64]) -> Option<f64> {
    let error = |slopes: &[f64]| {
        let (later, then) = slopes.split_at(ERROR_BEATS);
        (later.iter().sum::<f64>() / ERROR_BEATS as f64 - then[0]).abs()
    };
    let mut errors: Vec<f64> = slopes.windows(ERROR_BEATS + 1).map(error).collect();
    errors.sort_by(f64::total_cmp);
    errors.get(errors.len() / 2).copied()
}
