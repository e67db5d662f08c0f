//! Settling a doubt with the few sites that can settle it.
//!
//! Just before a beat, the sites with the widest floors are polled if the rest would not prove it. If the reports
//! still do not, more are polled once. Only then, or if the value seems to have crossed, is everyone asked.

use safezone_zones::Side;

use super::reference::aim;
use super::{Facts, Stage, Tuner};
use crate::advice::{Advice, Why};
use crate::message::Goal;
use crate::monitor::plain::Proof;
use crate::policy::Expense;
use crate::policy::estimate::Doubt;
use crate::timing::MAX_ROUND_TRIP_MS;
use crate::{SiteId, tuning};

/// Reports of a tick have come this long after its end, if all is well.
const REPORTS_MS: u64 = MAX_ROUND_TRIP_MS / 2 + 20;

/// So have the answers to a second poll.
const ANSWERS_MS: u64 = REPORTS_MS + MAX_ROUND_TRIP_MS + 10;

impl Tuner {
    /// What the forecast calls for, just before the judged tick ends.
    pub(super) fn plan_poll(&mut self, facts: Facts<'_>, proof: &Proof) -> Option<Advice> {
        let Some(goal) = facts.monitor.goal() else {
            return Some(Advice::Push { tick: self.tick, why: Why::NoZone });
        };
        if self.seems_crossed(facts, goal) {
            return Some(self.resync_or_push(facts, Why::Crossing));
        }
        let heartbeat_ticks = Some(facts.schedule.heartbeat_ticks);
        let Some(doubt) = Doubt::new(facts.monitor, proof, facts.scope, goal, self.tick, heartbeat_ticks)
        else {
            return Some(self.resync_or_push(facts, Why::Doubt));
        };
        if doubt.margin > 0.0 && doubt.sites_to_poll(tuning::POLL_ABOVE).is_empty() {
            return self.make_room(facts, proof, goal);
        }
        Some(self.poll(facts, goal, &doubt, doubt.sites_to_poll(tuning::POLL_DOWN_TO)))
    }

    /// What the reports call for, once the judged tick has ended and is not proved.
    pub(super) fn poll_again(&mut self, facts: Facts<'_>, proof: &Proof) -> Option<Advice> {
        let since_ms = facts.now.unix_ms.checked_sub(self.tick.end_ms())?;
        let Some(goal) = facts.monitor.goal() else {
            return Some(Advice::Push { tick: self.tick, why: Why::NoZone });
        };
        let is_waiting = facts.monitor.pending().get(&self.tick).is_some_and(|cut| cut.is_waiting());
        if self.stage == Stage::PolledAgain {
            let why = if self.seems_crossed(facts, goal) { Why::Crossing } else { Why::Doubt };
            return (!is_waiting || since_ms >= ANSWERS_MS).then(|| self.resync_or_push(facts, why));
        }
        // An alert does not wait for the rest of the reports.
        let have_come = since_ms >= REPORTS_MS;
        if self.seems_crossed(facts, goal) && (have_come || (goal.side == Side::Safe && !is_waiting)) {
            return Some(self.resync_or_push(facts, Why::Crossing));
        }
        if !have_come {
            return None;
        }
        let has_time = facts.schedule.spare_ms() >= MAX_ROUND_TRIP_MS || facts.monitor.cadence().is_slow;
        let doubt = Doubt::new(facts.monitor, proof, facts.scope, goal, self.tick, None);
        let sites =
            doubt.as_ref().map(|doubt| doubt.sites_to_poll(tuning::POLL_AGAIN_DOWN_TO)).unwrap_or_default();
        match doubt {
            // The doubt is that of a site whose answer is late, and asking the others would not settle it.
            Some(doubt) if sites.is_empty() && is_waiting && doubt.margin > 0.0 => None,
            Some(doubt) if has_time => {
                self.stage = Stage::PolledAgain;
                Some(self.poll(facts, goal, &doubt, sites))
            }
            _ => Some(self.resync_or_push(facts, Why::Doubt)),
        }
    }

    /// Polls these sites, unless asking everyone is the better buy.
    fn poll(&mut self, facts: Facts<'_>, goal: Goal, doubt: &Doubt, sites: Vec<SiteId>) -> Advice {
        let slack = self.slack(facts, goal, self.tick).unwrap_or(doubt.margin);
        let is_worth_it = !sites.is_empty()
            && sites.len() < facts.scope.present.len()
            && doubt.margin > tuning::STALE_ZONE * slack
            && self.excess + facts.cost_of(sites.len()) <= tuning::MOST_EXCESS;
        if is_worth_it && facts.funds.affords(self.tick, &sites, Expense::Poll) {
            Advice::Poll { tick: self.tick, sites, aim: Some(aim(goal, slack)) }
        } else {
            self.resync_or_push(facts, Why::Doubt)
        }
    }

    fn seems_crossed(&self, facts: Facts<'_>, goal: Goal) -> bool {
        self.slack(facts, goal, self.tick).is_some_and(|slack| slack < 0.0)
    }
}
