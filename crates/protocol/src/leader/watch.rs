//! What the leader knows of one rule: its cuts, its floors, and where its value is heading.

use std::collections::VecDeque;

use safezone_rules::Rule;
use safezone_zones::{Finding, Limit};

use super::gathering::{Gathering, Outcome, add_up, same_side, value_of};
use super::plan::Habits;
use super::proof::{Proof, Total};
use super::verdict::Said;
use crate::message::Directive;
use crate::sites::SiteTracker;
use crate::timing::BEAT_TICKS;
use crate::{Point, SiteId, Tick};

/// Two cuts give a slope if they are this far apart: near enough to be current, far enough to be steady.
const SLOPE_TICKS: std::ops::RangeInclusive<u64> = 5..=2 * BEAT_TICKS;

/// A value hovers if it has crossed three times in this long.
const HOVER_TICKS: u64 = 600;

/// How a rule is watched.
#[derive(Debug)]
pub(super) enum Method {
    /// Not yet decided.
    Idle,
    /// By a cut at every beat.
    Paced,
    /// By floors.
    Zone(Proof),
}

/// A guess at the value, as a line. It decides when to ask, never what to answer.
#[derive(Clone, Copy, Debug)]
pub(super) struct Forecast {
    from: Tick,
    value: f64,
    slope: f64,
    /// The value at the newest known sums, with no trend added. It lags, but is steady enough to show to people.
    pub seen: f64,
}

impl Forecast {
    pub fn at(&self, tick: Tick) -> f64 {
        self.value + self.slope * (tick.0 as f64 - self.from.0 as f64)
    }
}

#[derive(Debug)]
pub(super) struct Watch {
    pub rule: Rule,
    pub method: Method,
    /// The version of the plan that set the method.
    pub version: u64,
    pub gatherings: Vec<Gathering>,
    /// The latest tick that a cut has been started for.
    pub last_cut: Tick,

    /// The latest finished cut.
    pub outcome: Option<Outcome>,
    pub said: Option<Said>,
    pub habits: Habits,
    /// Set when floors, cuts or the site tracker change, until `total` and `forecast` are made afresh.
    pub stale: bool,
    pub total: Option<Total>,
    pub forecast: Option<Forecast>,
    points: VecDeque<Point>,
    /// The last cuts that found the value on the other side from the cut before, the oldest first.
    crossings: [Option<Tick>; 3],
}

impl Watch {
    pub fn new(rule: Rule, said: Option<Said>) -> Self {
        Self {
            rule,
            method: Method::Idle,
            version: 0,
            gatherings: Vec::new(),
            last_cut: Tick(0),
            crossings: [None; 3],
            outcome: None,
            said,
            habits: Habits::default(),
            stale: false,
            total: None,
            forecast: None,
            points: VecDeque::new(),
        }
    }

    pub fn is_paced(&self) -> bool {
        matches!(self.method, Method::Paced)
    }

    /// Whether the value keeps crossing. Floors and forecasts are then no use, and pacing alone is cheapest.
    pub fn hovers(&self, tick: Tick) -> bool {
        self.is_paced() && self.crossings[0].is_some_and(|crossing| tick.since(crossing) < HOVER_TICKS)
    }

    pub fn wants_cut(&self) -> bool {
        self.said.as_ref().is_some_and(|said| said.wants_cut)
    }

    pub fn proof(&self) -> Option<&Proof> {
        if let Method::Zone(proof) = &self.method { Some(proof) } else { None }
    }

    pub fn proof_mut(&mut self) -> Option<&mut Proof> {
        self.stale = true;
        if let Method::Zone(proof) = &mut self.method { Some(proof) } else { None }
    }

    pub fn directive_for(&self, site: SiteId) -> Option<Directive> {
        match &self.method {
            Method::Idle => None,
            Method::Paced => Some(Directive::Pace),
            Method::Zone(proof) => Some(Directive::Watch(proof.reference.clone(), proof.share_of(site))),
        }
    }

    pub fn exact(&self) -> Option<Point> {
        self.points.back().copied()
    }

    /// Whether the floors prove that the last cut's side holds at a beat.
    pub fn is_proved_at(&self, beat: Tick) -> bool {
        let (Some(proof), Some(outcome), Some(total)) = (self.proof(), &self.outcome, self.total) else {
            return false;
        };
        same_side(proof.finding, outcome.finding) && total.at(beat) > 0.0
    }

    /// How far the forecast is from the limit, on the side of `finding`. Negative on the other side.
    pub fn slack_at(&self, tick: Tick, finding: Finding) -> Option<f64> {
        let (Limit::Above(limit) | Limit::Below(limit)) = self.rule.condition.limit;
        Some(self.sign(finding)? * (self.forecast?.at(tick) - limit))
    }

    /// +1 if `finding`'s side lies above the limit, −1 if below.
    fn sign(&self, finding: Finding) -> Option<f64> {
        match (finding, self.rule.condition.limit) {
            (Finding::Safe(_), Limit::Below(_)) | (Finding::Across(_), Limit::Above(_)) => Some(1.0),
            (Finding::Safe(_), Limit::Above(_)) | (Finding::Across(_), Limit::Below(_)) => Some(-1.0),
            (Finding::Undefined(_), _) => None,
        }
    }

    /// Takes in the cuts that have finished. True if there is a new outcome.
    pub fn collect(&mut self, sites: &SiteTracker) -> bool {
        let mut news = false;
        for gathering in self.gatherings.extract_if(.., |gathering| gathering.is_finished()) {
            if self.outcome.as_ref().is_some_and(|outcome| outcome.tick >= gathering.tick) {
                continue;
            }
            let outcome = gathering.finish(&self.rule.condition, sites);
            let value = value_of(outcome.finding).filter(|_| !outcome.void);
            self.points.extend(value.map(|value| Point { tick: outcome.tick, value }));
            self.points.retain(|point| outcome.tick.since(point.tick) <= *SLOPE_TICKS.end());
            let crossed = |before: &Outcome| {
                value_of(before.finding).is_some() && !same_side(before.finding, outcome.finding)
            };
            if self.outcome.as_ref().is_some_and(crossed) {
                self.crossings = [self.crossings[1], self.crossings[2], Some(outcome.tick)];
            }
            self.outcome = Some(outcome);
            news = true;
        }
        self.stale |= news;
        news
    }

    /// Adds up the floors again, and renews the forecast.
    pub fn refresh(&mut self, sites: &SiteTracker) {
        if std::mem::take(&mut self.stale) {
            self.total = self.proof().and_then(|proof| proof.total(&self.rule.condition, sites));
            self.forecast = self.forecast_from_floors(sites).or_else(|| self.forecast_from_cuts());
        }
    }

    /// A site's newest known sums, and their tick: its base, or its part of the last cut.
    pub fn newest_of(&self, site: SiteId) -> Option<(Tick, &[i128])> {
        let base =
            self.proof().and_then(|proof| proof.floor_of(site)).map(|floor| (floor.from, &floor.base[..]));
        let part = self.outcome.as_ref().and_then(|outcome| Some((outcome.tick, outcome.sums_of(site)?)));
        base.into_iter().chain(part).max_by_key(|(tick, _)| *tick)
    }

    /// The newest known sums of the sites that are present, added up.
    pub fn newest_sums(&self, sites: &SiteTracker) -> Vec<i128> {
        add_up(self.rule.condition.dims(), sites.present().filter_map(|site| Some(self.newest_of(site)?.1)))
    }

    pub fn records_of(&self, site: SiteId) -> f64 {
        self.newest_of(site).map_or(0.0, |(_, sums)| self.rule.condition.count(sums).max(0) as f64)
    }

    /// The value at the newest sums, moved on by each site's trend.
    fn forecast_from_floors(&self, sites: &SiteTracker) -> Option<Forecast> {
        let proof = self.proof()?;
        let sign = self.sign(proof.finding)?;
        let (condition, sums) = (&self.rule.condition, self.newest_sums(sites));
        let value = value_of(condition.judge(&sums))?;
        // A margin is in the value's units only while the window holds as many records as the reference.
        let scale = sign * condition.count(&proof.reference.sums) as f64 / condition.count(&sums) as f64;
        let mut forecast = Forecast { from: proof.reference.anchor, value, slope: 0.0, seen: value };
        for site in sites.present() {
            let Some(course) = proof.floor_of(site).and_then(|floor| floor.course) else { continue };
            let slope = scale * f64::from(course.trend);
            forecast.value -= slope * self.newest_of(site)?.0.since(forecast.from) as f64;
            forecast.slope += slope;
        }
        Some(forecast)
    }

    fn forecast_from_cuts(&self) -> Option<Forecast> {
        let last = self.points.back()?;
        let before =
            self.points.iter().rev().find(|point| SLOPE_TICKS.contains(&last.tick.since(point.tick)));
        let slope =
            before.map_or(0.0, |before| (last.value - before.value) / last.tick.since(before.tick) as f64);
        Some(Forecast { from: last.tick, value: last.value, slope, seen: last.value })
    }
}
