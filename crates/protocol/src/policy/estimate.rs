//! Guesses at a value from the newest sums and the sites' trends. They decide when to ask, never what to answer.

use safezone_rules::Rule;
use safezone_zones::{Limit, Side};

use crate::message::{Goal, Sample};
use crate::monitor::Scope;
use crate::monitor::plain::{CompletedCut, Method, PlainMonitor, Proof};
use crate::sums::{add_up, difference};
use crate::{SiteId, Tick, tuning};

/// A site's newest known sums: its base, or its part of the last cut.
pub(crate) fn newest_of(monitor: &PlainMonitor, site: SiteId) -> Option<&Sample> {
    let base = if let Method::Floors(proof) = monitor.method() { proof.base_of(site) } else { None };
    let part = monitor.cut().and_then(|cut| cut.parts.get(&site)).map(|part| &*part.sample);
    part.into_iter().chain(base).max_by_key(|sample| sample.tick)
}

/// The fleet's value, as a line.
#[derive(Clone, Debug)]
pub(super) struct Estimate {
    /// The newest known sums of the sites that are present, added up.
    pub sums: Vec<i128>,
    /// The value at those sums. It lags, but is steady enough to show to people.
    pub seen: Option<f64>,
    from: Tick,
    /// How far the trends take the value toward firing by `from`, and with each tick after it.
    moved: f64,
    trend: f64,
    /// The sites that each make up a good part of the trend toward firing.
    pub leading_sites: Vec<SiteId>,
}

impl Estimate {
    /// From the sites' own trends if they keep floors, and otherwise from the last cut and the one before.
    pub fn new(monitor: &PlainMonitor, scope: &Scope, earlier: Option<&CompletedCut>) -> Option<Self> {
        let (rule, cut) = (monitor.rule(), monitor.cut()?);
        let newest: Vec<&Sample> =
            scope.present.iter().filter_map(|site| newest_of(monitor, *site)).collect();
        let sums = add_up(rule.condition.dims(), newest.iter().map(|sample| &sample.sums[..]));
        let seen = rule.condition.estimate(&sums);
        let mut estimate =
            Self { sums, seen, from: cut.tick, moved: 0.0, trend: 0.0, leading_sites: Vec::new() };
        if matches!(monitor.method(), Method::Floors(_)) {
            for sample in newest {
                let trend = trend_of(sample);
                estimate.moved -= trend * ticks_from(cut.tick, sample.tick);
                estimate.trend += trend;
            }
            let leads = |site: &SiteId| {
                newest_of(monitor, *site)
                    .is_some_and(|sample| trend_of(sample) > tuning::LEADING_PART * estimate.trend.abs())
            };
            estimate.leading_sites = scope.present.iter().copied().filter(leads).collect();
        } else if let Some((earlier, Some(before), Some(after))) =
            earlier.map(|it| (it.tick, it.value, cut.value))
        {
            estimate.trend = toward_firing(rule) * (after - before) / ticks_from(earlier, cut.tick).max(1.0);
        }
        Some(estimate)
    }

    /// How far the value will be from a goal's limit, on the goal's side. None if there is no value.
    pub fn slack(&self, rule: &Rule, goal: Goal, tick: Tick) -> Option<f64> {
        let limit = Goal::limit_for(rule, goal.recovery).limit.threshold();
        let beyond = toward_firing(rule) * (self.seen? - limit)
            + self.moved
            + self.trend * ticks_from(self.from, tick);
        (goal.side != Side::TooFewRecords).then_some(sign(goal) * beyond)
    }
}

/// What the floors leave open at one judged tick.
#[derive(Clone, Debug)]
pub(super) struct Doubt {
    /// The margin that the fleet is expected to have, in the present zone.
    pub margin: f64,
    /// For each site whose sums will not come anyway, how far below its expected margin its floor is. Widest first.
    pub widths: Vec<(f64, SiteId)>,
}

impl Doubt {
    /// `heartbeat_ticks` is the age at which a sloping floor is stated afresh, while that is still to come.
    pub fn new(
        monitor: &PlainMonitor,
        proof: &Proof,
        scope: &Scope,
        goal: Goal,
        tick: Tick,
        heartbeat_ticks: Option<u64>,
    ) -> Option<Self> {
        let (rule, known) = (monitor.rule(), monitor.pending().get(&tick));
        let zone = proof.reference().zone_of(rule, goal)?;
        let at_reference = zone.margin(1.0, &vec![0; rule.condition.dims()]);
        let (mut points, mut widths, mut margin, mut own_share) = (Vec::new(), Vec::new(), 0.0, 1.0);
        for site in scope.present.iter().copied() {
            if let Some(part) = known.and_then(|cut| cut.part_of(site)) {
                points.push(&part.sample.sums[..]);
                continue;
            }
            let (newest, share) = (newest_of(monitor, site), proof.share_of(site).fraction());
            points.extend(newest.map(|sample| &sample.sums[..]));
            let moved = newest.map_or(0.0, |sample| trend_of(sample) * ticks_from(sample.tick, tick));
            let expected = share * at_reference + sign(goal) * moved;
            (margin, own_share) = (margin + expected, own_share - share);
            let base = proof.base_of(site).filter(|base| base.tick <= tick);
            let is_due = |base: &Sample| {
                trend_of(base) != 0.0 && heartbeat_ticks.is_some_and(|age| tick.since(base.tick) >= age)
            };
            if !known.is_some_and(|cut| cut.expects(site)) && !base.is_some_and(is_due) {
                let floor = base.and_then(|base| base.floor_at(goal, tick));
                widths.push((floor.map_or(f64::INFINITY, |floor| (expected - floor).max(0.0)), site));
            }
        }
        let drift = difference(&add_up(rule.condition.dims(), points), &proof.reference().sums);
        widths.sort_by(|a, b| b.0.total_cmp(&a.0));
        Some(Self { margin: margin + zone.margin(own_share, &drift), widths })
    }

    /// The fewest sites to poll so that the other floors leave at most `part` of the expected margin open.
    pub fn sites_to_poll(&self, part: f64) -> Vec<SiteId> {
        let mut open = 0.0;
        let narrow = self.widths.iter().rev().take_while(|(width, _)| {
            open += width;
            open < part * self.margin
        });
        self.widths[..self.widths.len() - narrow.count()].iter().map(|(_, site)| *site).collect()
    }
}

fn trend_of(sample: &Sample) -> f64 {
    sample.promise.as_ref().map_or(0.0, |promise| f64::from(promise.trend))
}

fn ticks_from(from: Tick, to: Tick) -> f64 {
    to.since(from) as f64 - from.since(to) as f64
}

/// +1 if a goal gains from a move toward firing, and −1 if it loses.
fn sign(goal: Goal) -> f64 {
    if goal.side == Side::Across { 1.0 } else { -1.0 }
}

fn toward_firing(rule: &Rule) -> f64 {
    if matches!(rule.condition.limit, Limit::Above(_)) { 1.0 } else { -1.0 }
}
