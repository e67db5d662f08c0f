//! The form of a scenario file. `docs/internals/scenarios.md` describes it for people who write one.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Deserializer};

use super::ticks_in;

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Script {
    pub about: String,
    /// A built-in configuration, or a path from the scenario's folder.
    pub rules: String,
    // Off by default, so that a story crosses its limits whatever the rules. Turn it on if the limits were written
    // for the story, as in `kestrel`. It has no gain that was measured. No journal entry covers it.
    /// Leave the limits as written, instead of placing them to suit the story.
    pub keep_limits: bool,
    /// How far a calm rule's limit lies beyond its worst value, relatively.
    pub gap: f64,
    // Off by default, since the value is then no longer far from its limit. It gains nothing but a costly case to
    // measure: 0.415 messages per site per second on correlation, against 0.116 in a calm (journal/earlier-figures.md). Turn
    // it on to test the policy near the limit. See journal/near-the-limit.md.
    /// Put a calm rule's limit at its median value instead.
    pub limit_at_median: bool,
    // Off by default, as `recover_at` is in a rule. At 5% a hover cost 0.138 messages per site per second, where the
    // worst trace without it cost 0.684 (journal/earlier-figures.md). Set it to measure that setting. See
    // journal/near-the-limit.md.
    /// Give each rule a `recover_at` this far from its limit, relatively.
    pub recovery_gap: Option<f64>,
    /// This often, one region hands all its traffic to the next, for half of that time.
    pub region_fails_every: Option<Ticks>,
    pub sites: usize,
    pub regions: usize,
    pub rate: f64,
    pub busiest: f64,
    pub duration: Ticks,
    /// Replaces the configuration's.
    pub window: Option<Ticks>,
    /// Parts of the story that a report gives figures for: each from one phase to another.
    pub stretches: BTreeMap<String, [f64; 2]>,
    pub noise: Noisiness,
    pub moves: Moves,
    pub push: Vec<Push>,
    pub steer: Vec<Steer>,
    pub outage: Vec<Outage>,
    pub customers: Option<super::customers::Settings>,
}

impl Default for Script {
    fn default() -> Self {
        Self {
            about: String::new(),
            rules: "entropy".into(),
            keep_limits: false,
            gap: 0.05,
            limit_at_median: false,
            recovery_gap: None,
            region_fails_every: None,
            sites: 800,
            regions: 8,
            rate: 150_000.0,
            busiest: 20.0,
            duration: Ticks(12_000),
            window: None,
            stretches: BTreeMap::new(),
            noise: Noisiness::default(),
            moves: Moves { sites: 0.1, amount: 0.3, lasting: 0.2 },
            push: Vec::new(),
            steer: Vec::new(),
            outage: Vec::new(),
            customers: None,
        }
    }
}

/// Standard deviations of logarithms, but for `counting`.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Noisiness {
    /// How much sites' usual mixes differ.
    pub spread: f64,
    pub site_rate: f64,
    pub site_mix: f64,
    /// At each region, and again over the whole fleet.
    pub shared_rate: f64,
    pub shared_mix: f64,
    /// 1 makes counts vary as Poisson arrivals do, and 0 makes them as even as can be.
    pub counting: f64,
}

impl Default for Noisiness {
    fn default() -> Self {
        Self {
            spread: 0.5,
            site_rate: 0.1,
            site_mix: 0.2,
            shared_rate: 0.03,
            shared_mix: 0.02,
            counting: 1.0,
        }
    }
}

/// Some sites hand traffic to another site for a while.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Moves {
    /// The part of the fleet that does so.
    pub sites: f64,
    /// The part of its traffic that each hands over.
    pub amount: f64,
    /// For what part of the story.
    pub lasting: f64,
}

/// Bad traffic, in an amount that is given in advance.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Push {
    /// The rule that it is aimed at: the first, unless given.
    pub rule: Option<String>,
    pub kind: PushKind,
    /// The part of the fleet that a surge hits.
    #[serde(default)]
    pub sites: f64,
    pub curve: Curve,
    pub period: Option<Ticks>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PushKind {
    /// That part of every site's traffic turns bad.
    Shift,
    /// Some sites get bad traffic on top of their own, as a part of the whole fleet's.
    Surge,
    /// Half of the fleet shifts while the curve is positive, and the other half while it is negative.
    Swing,
}

/// Bad traffic, in whatever amount makes the true value follow a curve: -1 is safe, and 1 is across.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Steer {
    pub rule: Option<String>,
    /// How far from the limit 1 is at most, as a part of the window's traffic that is bad.
    pub depth: f64,
    /// The size of a random wander around the curve.
    #[serde(default)]
    pub wobble: f64,
    pub curve: Curve,
    pub period: Option<Ticks>,
}

/// Sites that are cut off while the curve is positive.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Outage {
    /// How many. They are the last of the fleet, and never more than half of it.
    pub sites: usize,
    /// This often, the one that has been away longest is back, and the next site down the fleet takes its place.
    pub rotate: Option<Ticks>,
    pub curve: Curve,
    pub period: Option<Ticks>,
}

impl Outage {
    pub fn covers(&self, site: usize, fleet: usize, tick: u64, timeline: Timeline) -> bool {
        let turns = self.rotate.map_or(0, |every| tick.saturating_sub(timeline.fill_ticks) / every.0);
        (site + turns as usize) % fleet >= fleet - self.sites.min(fleet / 2)
            && self.curve.at(timeline.phase(tick, self.period)) > 0.0
    }
}

/// Points `[phase, level]`, joined by straight lines. Two at one phase make a jump.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "Vec<[f64; 2]>")]
pub struct Curve(Vec<[f64; 2]>);

impl TryFrom<Vec<[f64; 2]>> for Curve {
    type Error = &'static str;

    fn try_from(points: Vec<[f64; 2]>) -> Result<Self, Self::Error> {
        let is_curve = !points.is_empty() && points.is_sorted_by(|a, b| a[0] <= b[0]);
        is_curve.then_some(Self(points)).ok_or("a curve needs points [phase, level], in order of phase")
    }
}

impl Curve {
    pub fn at(&self, phase: f64) -> f64 {
        let after = self.0.partition_point(|point| point[0] <= phase);
        let [x0, y0] = self.0[after.saturating_sub(1)];
        let [x1, y1] = self.0[after.min(self.0.len() - 1)];
        if x1 > x0 { y0 + (y1 - y0) * (phase - x0) / (x1 - x0) } else { y0 }
    }
}

/// A duration, written like `"20m"`.
#[derive(Clone, Copy, Debug)]
pub struct Ticks(pub u64);

impl<'de> Deserialize<'de> for Ticks {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let duration: Duration =
            humantime::parse_duration(&String::deserialize(from)?).map_err(serde::de::Error::custom)?;
        Ok(Self(ticks_in(duration).max(1)))
    }
}

/// Where the story lies among the ticks.
#[derive(Clone, Copy, Debug)]
pub struct Timeline {
    pub fill_ticks: u64,
    pub story_ticks: u64,
}

impl Timeline {
    pub fn ticks(self) -> u64 {
        self.fill_ticks + self.story_ticks
    }

    /// From 0 to 1 over the story, or over each period of it. Before the story it is 0.
    pub fn phase(self, tick: u64, period: Option<Ticks>) -> f64 {
        let into = tick.saturating_sub(self.fill_ticks);
        match period {
            Some(Ticks(period)) => (into % period) as f64 / period as f64,
            None => into as f64 / self.story_ticks as f64,
        }
    }
}
