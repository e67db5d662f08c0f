//! The policy for one monitor: when to poll, to resync, to push, and to take a cut between beats.

mod between_beats;
mod doubts;
mod pushing;
mod reference;

use std::collections::VecDeque;

use self::pushing::Savings;
use super::Advised;
use super::estimate::{Estimate, newest_of};
use super::funds::Funds;
use crate::advice::{Advice, Why};
use crate::monitor::Scope;
use crate::monitor::plain::{CompletedCut, Method, PlainMonitor};
use crate::timing::Schedule;
use crate::timing::cadence::Cadence;
use crate::{Now, SiteId, Tick, tuning};

/// An estimate visits every site, so the next one waits a millisecond for every this many. Up to 1,000 sites that is
/// no longer than a step. With 10,000, estimates at every step took half of the leader's time.
const SITES_PER_REST_MS: u64 = 100;

/// Two cuts give a trend only if they are this many ticks apart.
const TREND_TICKS: u64 = 5;

/// How far the policy has got with one judged tick.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    #[default]
    Unplanned,
    /// It has ordered what the forecast calls for, just before the tick ends.
    Planned,
    /// The reports did not prove the tick, and it has polled more sites.
    PolledAgain,
    /// It has ordered a cut.
    Cut,
}

/// What one monitor has cost lately, and where its value is heading. Costs are messages for each site.
#[derive(Clone, Debug, Default)]
pub(crate) struct Tuner {
    /// Whether the rule is slow, and the rule set so small that pushing it costs next to nothing.
    always_pushes: bool,
    /// The judged tick that is being dealt with, and how far that has got.
    tick: Tick,
    stage: Stage,
    estimate: Option<Estimate>,
    /// Set when sums have come, until the estimate is made afresh.
    is_stale: bool,
    /// The tick of the last resync.
    resynced: Tick,
    /// Until then, on the steady clock, a stale estimate will do.
    next_estimate_ms: u64,
    /// The last three cuts at judged ticks, the oldest first.
    cuts: VecDeque<CompletedCut>,
    /// What floors have lately cost beyond what pushing would have.
    excess: f64,
    /// What polls and broken floors have cost under this reference, or else what the bytes of pushing have.
    waste: f64,
    savings: Savings,
    /// The last two cuts between beats.
    extra_cuts: [Tick; 2],
}

/// What a decision is made from.
#[derive(Clone, Copy)]
pub(super) struct Facts<'a> {
    pub now: Now,
    pub schedule: Schedule,
    pub monitor: &'a PlainMonitor,
    pub scope: &'a Scope,
    pub funds: &'a Funds<'a>,
    /// Whether some rule that is near its limit has these sites pushing.
    pub is_pushing_anyway: bool,
}

impl Facts<'_> {
    /// What it costs to have this many of the monitor's sites answer an order, or be acknowledged.
    fn cost_of(&self, sites: usize) -> f64 {
        exchange_cost(sites, self.scope)
    }
}

fn exchange_cost(sites: usize, scope: &Scope) -> f64 {
    2.0 * sites as f64 / scope.present.len().max(1) as f64
}

impl Tuner {
    /// For a rule of a set that has `all_sums` sums.
    pub fn new(cadence: Cadence, all_sums: usize) -> Self {
        Self { always_pushes: cadence.is_slow && all_sums <= tuning::FEW_SUMS, ..Self::default() }
    }

    /// A site's sums have come, perhaps because it had to report a broken floor.
    pub fn note_sample(&mut self, was_news: bool, scope: &Scope) {
        self.is_stale = true;
        self.charge(exchange_cost(usize::from(was_news), scope));
    }

    pub fn note_sites_changed(&mut self) {
        self.is_stale = true;
    }

    /// The value over each site's newest known sums.
    pub fn estimate(&self) -> Option<f64> {
        self.estimate.as_ref()?.seen
    }

    /// The records behind a site's newest known sums.
    pub fn records_of(monitor: &PlainMonitor, site: SiteId) -> i128 {
        newest_of(monitor, site).map_or(0, |sample| monitor.rule().condition.count(&sample.sums).max(0))
    }

    pub(super) fn waste(&self) -> f64 {
        self.waste
    }

    /// Takes note of the latest cut, and renews the estimate.
    pub(super) fn observe(now: Now, Advised { monitor, scope, tuner }: &mut Advised<'_>) {
        let (Some(cut), cadence) = (monitor.cut(), monitor.cadence()) else { return };
        let is_new = cadence.judged_at(cut.tick) == cut.tick
            && tuner.cuts.back().is_none_or(|last| last.tick < cut.tick);
        if is_new {
            tuner.cuts.retain(|earlier| cut.tick.since(earlier.tick) <= 2 * cadence.interval);
            tuner.cuts.push_back(cut.clone());
        }
        let is_due = tuner.is_stale && now.steady_ms >= tuner.next_estimate_ms;
        if is_due || is_new || tuner.estimate.is_none() {
            tuner.is_stale = false;
            tuner.next_estimate_ms = now.steady_ms + scope.present.len() as u64 / SITES_PER_REST_MS;
            let earlier = tuner.cuts.iter().rev().find(|earlier| earlier.tick + TREND_TICKS <= cut.tick);
            tuner.estimate = Estimate::new(monitor, scope, earlier);
        }
        if is_new && matches!(monitor.method(), Method::Push) && !tuner.always_pushes {
            tuner.savings.add_beat(monitor, tuner.cuts.make_contiguous(), tuner.estimate.as_ref());
        }
    }

    /// What to order for this monitor's own sake.
    pub(super) fn advise(&mut self, facts: Facts<'_>) -> Option<Advice> {
        facts.monitor.cut().filter(|_| !facts.scope.present.is_empty())?;
        let advice = self.cover(facts).or_else(|| self.hasten_alert(facts))?;
        Some(self.account(advice, facts))
    }

    /// What to add to an order that is going to all its sites anyway, and so costs only bytes.
    pub(super) fn share_an_order(&mut self, facts: Facts<'_>) -> Option<Advice> {
        let is_wanted = match facts.monitor.method() {
            Method::Unset => false,
            Method::Push => self.is_ready_for_floors(),
            Method::Floors(_) => self.waste > tuning::SHARED_WASTE && self.stage < Stage::Cut,
        };
        let is_free = is_wanted
            && facts.now.unix_ms < self.tick.end_ms()
            && facts.funds.asks_all(self.tick, &facts.scope.present);
        let advice = is_free.then(|| self.resync(facts, self.tick, Why::MoreRoom))??;
        Some(self.account(advice, facts))
    }

    /// Sees to it that the coming judged tick is proved or cut, as cheaply as can be.
    fn cover(&mut self, facts: Facts<'_>) -> Option<Advice> {
        let (monitor, tick) = (facts.monitor, facts.monitor.cadence().coming(facts.now));
        if self.tick != tick {
            (self.tick, self.stage, self.excess) = (tick, Stage::Unplanned, (self.excess - 1.0).max(0.0));
        }
        // With a short beat and lost packets, a resync can outlast its beat. The floors that are still on their way
        // are no reason for another. If they are long in coming, the kernel takes a cut by itself.
        let is_resyncing = self.resynced + monitor.cadence().interval <= tick
            && monitor.pending().get(&self.resynced).is_some_and(|cut| cut.is_waiting());
        if is_resyncing && matches!(monitor.method(), Method::Floors(_)) {
            return None;
        }
        let is_first = self.stage == Stage::Unplanned;
        self.stage = self.stage.max(Stage::Planned);
        let is_cut =
            || monitor.pending().range(tick..).any(|(tick, cut)| cut.expects_all(*tick, facts.scope));
        match monitor.method() {
            _ if monitor.is_settled_at(tick) => None,
            Method::Unset if self.always_pushes => Some(Advice::Push { tick, why: Why::Heartbeats }),
            Method::Unset => Some(self.resync_or_push(facts, Why::Start)),
            Method::Push => is_first.then(|| self.stop_pushing(facts))?,
            Method::Floors(_) if self.stage == Stage::Cut || is_cut() => None,
            Method::Floors(proof) if is_first && facts.now.unix_ms < tick.end_ms() => {
                self.plan_poll(facts, proof)
            }
            Method::Floors(proof) => self.poll_again(facts, proof),
        }
    }

    /// Charges the monitor for the sites that no other has ordered in this step.
    fn account(&mut self, advice: Advice, facts: Facts<'_>) -> Advice {
        if let Advice::Resync { tick, .. } = advice {
            self.resynced = tick;
        }
        let cost = |sites: &[SiteId]| facts.cost_of(facts.funds.count_unordered(sites));
        match &advice {
            Advice::Poll { sites, .. } => self.charge(cost(sites)),
            Advice::Resync { .. } if matches!(facts.monitor.method(), Method::Push) => {
                (self.excess, self.waste) = (0.0, 0.0)
            }
            Advice::Resync { .. } => {
                (self.excess, self.waste) = (self.excess + cost(&facts.scope.present), 0.0)
            }
            Advice::Push { .. } => (self.savings, self.waste) = (Savings::default(), 0.0),
        }
        advice
    }

    fn charge(&mut self, cost: f64) {
        (self.excess, self.waste) = (self.excess + cost, self.waste + cost);
    }
}
