//! Finding a crossing as it happens, so that the alert need not wait for a beat.

use safezone_zones::Side;

use super::{Facts, Tuner};
use crate::advice::{Advice, Why};
use crate::message::Goal;
use crate::monitor::plain::Method;
use crate::policy::Expense;
use crate::timing::cadence::Cadence;
use crate::{Tick, tuning};

impl Tuner {
    /// A recovery can wait for the beat, and so can an alert that has a `for`. A rule that is pushed hovers at its
    /// limit, where no forecast is of use.
    pub(super) fn hasten_alert(&mut self, facts: Facts<'_>) -> Option<Advice> {
        let is_urgent = facts.monitor.rule().for_ms == 0
            && !matches!(facts.monitor.method(), Method::Push)
            && !facts.monitor.must_recover()
            && !facts.monitor.cut()?.is_void();
        is_urgent.then(|| self.cut_at_crossing(facts).or_else(|| self.follow_leading_sites(facts)))?
    }

    /// Cuts at the tick at which the value is forecast to have crossed.
    fn cut_at_crossing(&mut self, facts: Facts<'_>) -> Option<Advice> {
        let Facts { now, monitor, scope, funds, .. } = facts;
        // One tick after the crossing, so that a forecast that is slightly early does not waste the cut.
        let is_seen_across = monitor.rule().condition.limit.is_across(self.estimate()?);
        let lag = u64::from(!is_seen_across);
        let first = (now.tick() - 1).max(monitor.cut()?.tick + 1);
        let tick = (first.0..=Cadence::horizon(now).0)
            .map(Tick)
            .find(|tick| self.depth(facts, *tick - lag) > 0.0)?;

        let is_needless = tick.since(self.extra_cuts[0]) < tuning::EXTRA_CUT_TICKS
            || (monitor.cadence().judged_at(tick + 1) >= tick && tick >= now.tick())
            || monitor.pending().iter().any(|(tick, cut)| cut.is_waiting() && cut.expects_all(*tick, scope));
        if is_needless || !funds.affords(tick, &scope.present, Expense::Optional) {
            return None;
        }
        self.extra_cuts = [self.extra_cuts[1], tick];
        let resync = self.resync(facts, tick, Why::Crossing);
        resync.or_else(|| Some(Advice::Poll { tick, sites: scope.present.clone(), aim: None }))
    }

    /// When a very few sites are about to take the value across, asks them for their sums at every tick. A flood
    /// seldom keeps the pace of its first tick, so the crossing is better watched than forecast.
    fn follow_leading_sites(&self, facts: Facts<'_>) -> Option<Advice> {
        let (sites, tick) = (&self.estimate.as_ref()?.leading_sites, Cadence::horizon(facts.now));
        let pending = facts.monitor.pending().get(&tick);
        let is_wanted = !sites.iter().all(|site| pending.is_some_and(|cut| cut.expects(*site)))
            && sites.len() * tuning::FOLLOW_ONE_IN <= facts.scope.present.len()
            && self.depth(facts, tick + tuning::FOLLOW_BEATS * facts.schedule.beat_ticks) > 0.0;
        (is_wanted && facts.funds.affords(tick, sites, Expense::Optional)).then(|| Advice::Poll {
            tick,
            sites: sites.clone(),
            aim: None,
        })
    }

    /// How far the value is forecast to be across the limit. Negative if it is not.
    fn depth(&self, facts: Facts<'_>, tick: Tick) -> f64 {
        let goal = Goal::new(facts.monitor.rule(), false, Side::Across);
        self.slack(facts, goal, tick).unwrap_or(f64::NEG_INFINITY)
    }
}
