//! A site's forecast of its own margin, from how its sums moved between recent beats.

use super::floor::Surroundings;
use super::history::sample;
use crate::SealedTick;
use crate::message::{Reference, Share};

/// Errors are measured this many beats ahead: half the way to the next heartbeat.
const ERROR_BEATS: usize = 3;

/// All three are per tick.
#[derive(Debug, Default)]
pub(super) struct Outlook {
    /// How the margin will move up to the next heartbeat, if the sums go on as they did over the last beat.
    /// This is a chord, and φ is concave, so the margin would stay above it all the way.
    pub slope: f64,
    /// The part of that which moves the value. The rest comes from the window growing or shrinking.
    pub trend: f64,
    /// How wrong such a forecast has usually been.
    pub error: f64,
}

impl Outlook {
    /// None until the site has two beats to compare.
    pub fn of(
        reference: &Reference,
        share: Share,
        around: Surroundings<'_>,
        sealed: &SealedTick,
    ) -> Option<Self> {
        let condition = &around.rule.condition;
        let zone = reference.zone(condition)?;
        let (beat_ticks, heartbeat_ticks) = (around.schedule.beat_ticks, around.schedule.heartbeat_ticks);
        let steps = steps(around, sealed);
        let last = steps.first()?;
        let at_base = zone.margin(share.fraction(), &vec![0; last.len()]);
        let slope_over =
            |ticks: u64, drift: &[i128]| (zone.margin(share.fraction(), drift) - at_base) / ticks as f64;

        // Each step is tried from the base. The way back along them all may well lead out of the zone.
        let slopes: Vec<f64> = steps.iter().map(|step| slope_over(beat_ticks, step)).collect();
        let ahead: Vec<i128> =
            last.iter().map(|sum| sum * i128::from(heartbeat_ticks / beat_ticks)).collect();
        let records = share.fraction() * condition.count(&reference.sums).max(1) as f64;
        let growth = condition.count(last) as f64 / records / beat_ticks as f64;
        let trend = slopes[0] - growth * at_base;
        Some(Self {
            slope: slope_over(heartbeat_ticks, &ahead),
            trend,
            error: usual_error(&slopes).unwrap_or(trend.abs()),
        })
    }
}

/// How the sums moved over each beat up to `sealed`, newest first.
fn steps(around: Surroundings<'_>, sealed: &SealedTick) -> Vec<Vec<i128>> {
    let earlier = |later: &&SealedTick| {
        around.history.at(later.tick - around.schedule.beat_ticks).filter(|past| past.tick < later.tick)
    };
    let beats: Vec<&SealedTick> = std::iter::successors(Some(sealed), earlier).collect();
    beats
        .windows(2)
        .map(|pair| around.drift(&sample(pair[1], around.index, around.rule).sums, pair[0]))
        .collect()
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
