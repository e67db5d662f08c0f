//! Handing out a new reference, with a cut.

use safezone_zones::Side;

use super::{Facts, Stage, Tuner};
use crate::advice::{Advice, Why};
use crate::message::{Aim, Goal};
use crate::monitor::plain::{PlainMonitor, Proof};
use crate::policy::Expense;
use crate::policy::shares::share_out;
use crate::{SiteId, Tick, tuning};

impl Tuner {
    /// Asks everyone: with a new reference, unless floors have been costing more than pushing would.
    pub(super) fn resync_or_push(&mut self, facts: Facts<'_>, why: Why) -> Advice {
        let (tick, present) = (self.tick, &facts.scope.present);
        self.stage = Stage::Cut;
        let pushing_is_free = facts.monitor.cadence().is_slow || facts.is_pushing_anyway;
        if self.excess + facts.cost_of(present.len()) > tuning::MOST_EXCESS
            || (pushing_is_free && why != Why::Start)
        {
            Advice::Push { tick, why: Why::NearTheLimit }
        } else if facts.funds.affords(tick, present, Expense::Poll) {
            self.resync(facts, tick, why).unwrap_or(Advice::Push { tick, why: Why::NoZone })
        } else {
            Advice::Push { tick, why: Why::BudgetSpent }
        }
    }

    /// Hands out wider floors once the present ones are too tight, and that has cost as much as new ones would.
    pub(super) fn make_room(&self, facts: Facts<'_>, proof: &Proof, goal: Goal) -> Option<Advice> {
        let aims = &proof.reference().aims;
        let told = aims.iter().find(|aim| aim.goal == goal)?.slack;
        let slack = aim(goal, self.slack(facts, goal, self.tick)?).slack;
        let is_tight = aims.len() > 1 || f64::from(slack) > tuning::WIDEN_GROWTH * f64::from(told);
        let is_worth_it = is_tight && self.waste > tuning::WIDEN_WASTE;
        (is_worth_it && facts.funds.affords(self.tick, &facts.scope.present, Expense::Optional))
            .then(|| self.resync(facts, self.tick, Why::MoreRoom))?
    }

    /// A cut with a reference at the newest sums. None if no zone can be proved there.
    pub(super) fn resync(&self, facts: Facts<'_>, tick: Tick, why: Why) -> Option<Advice> {
        let Facts { monitor, scope, .. } = facts;
        let (sums, kept) = (&self.estimate.as_ref()?.sums, monitor.goal()?);
        let condition = Goal::limit_for(monitor.rule(), kept.recovery);
        let margin = condition.zone(sums)?.margin(1.0, &vec![0; sums.len()]);
        let goals = match condition.judge(sums).side()? {
            side @ Side::TooFewRecords => vec![Goal { side, ..kept }],
            side if side == kept.side && why != Why::Crossing => vec![kept],
            _ => both_sides(monitor),
        };
        let aims = goals
            .into_iter()
            .map(|goal| aim(goal, self.slack(facts, goal, tick).unwrap_or(margin)))
            .collect();
        let records = |site: &SiteId| (*site, Self::records_of(monitor, *site) as f64);
        let shares = share_out(&scope.members.iter().map(records).collect::<Vec<_>>());
        Some(Advice::Resync { tick, sums: sums.clone(), aims, shares, why })
    }

    /// How far the value is forecast to be from a goal's limit, on the goal's side.
    pub(super) fn slack(&self, facts: Facts<'_>, goal: Goal, tick: Tick) -> Option<f64> {
        self.estimate.as_ref()?.slack(facts.monitor.rule(), goal, tick)
    }
}

/// What must be proved after a cut that may find either side. With floors for both, that takes no second order.
fn both_sides(monitor: &PlainMonitor) -> Vec<Goal> {
    let (rule, firing) = (monitor.rule(), monitor.must_recover());
    let has_wait = if firing { rule.keep_firing_for_ms > 0 } else { rule.for_ms > 0 };
    let fires_after = |across: bool| if has_wait { firing } else { across };
    vec![Goal::new(rule, fires_after(false), Side::Safe), Goal::new(rule, fires_after(true), Side::Across)]
}

#[expect(clippy::cast_possible_truncation, reason = "a slack is only advice")]
pub(super) fn aim(goal: Goal, slack: f64) -> Aim {
    Aim { goal, slack: (slack / tuning::SITES_PART) as f32 }
}
