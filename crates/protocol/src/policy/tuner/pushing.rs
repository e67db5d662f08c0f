//! Deciding when a rule that is pushed can go back to floors.

use super::{Facts, Tuner};
use crate::advice::{Advice, Why};
use crate::message::Goal;
use crate::monitor::plain::{CompletedCut, Part, PlainMonitor};
use crate::policy::Expense;
use crate::policy::estimate::Estimate;
use crate::sums::difference;
use crate::{SiteId, tuning};

/// What floors would lately have saved. The pushed sums show every site's noise, so this need not be tried out.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Savings {
    /// How far the sites' margins stray from their lines in a beat, added up, and averaged over a few beats.
    noise: Option<f64>,
    /// Messages for each site.
    messages: f64,
}

impl Savings {
    /// Takes in the last of `cuts`, which has just been pushed.
    pub fn add_beat(&mut self, monitor: &PlainMonitor, cuts: &[CompletedCut], estimate: Option<&Estimate>) {
        let ([first, second, last], rule) = (cuts, monitor.rule()) else { return };
        let goal = monitor.goal().filter(|_| !last.is_void());
        let zone = goal.and_then(|goal| Goal::limit_for(rule, goal.recovery).zone(&last.total));
        let Some((goal, zone)) = goal.zip(zone) else {
            self.messages = 0.0;
            return;
        };
        let slack = zone.margin(1.0, &vec![0; last.total.len()]);
        let stray = |(site, part): (&SiteId, &Part)| {
            let (first, second) = (&first.parts.get(site)?.sample.sums, &second.parts.get(site)?.sample.sums);
            let bend = difference(&difference(&part.sample.sums, second), &difference(second, first));
            Some((zone.margin(1.0, &bend) - slack).abs()).filter(|stray| stray.is_finite())
        };
        let noise: f64 = last.parts.iter().filter_map(stray).sum();
        let noise = *self.noise.insert(self.noise.map_or(noise, |before| 0.7 * before + 0.3 * noise));
        let later = last.tick + tuning::BEATS_AHEAD * monitor.cadence().interval;
        let slack =
            estimate.and_then(|estimate| estimate.slack(rule, goal, later)).map_or(slack, |it| it.min(slack));
        let saved = if slack > 0.0 { 1.0 - tuning::BREAK_EVEN * noise / slack } else { -1.0 };
        // One beat at which floors would not have paid cancels the savings before it.
        self.messages =
            if saved > 0.0 { self.messages + saved } else { (self.messages.min(0.0) + saved).max(-1.0) };
    }
}

impl Tuner {
    pub(in crate::policy) fn is_ready_for_floors(&self) -> bool {
        self.savings.messages >= tuning::RELEASE_SAVINGS
    }

    pub(in crate::policy) fn has_long_been_calm(&self) -> bool {
        self.savings.messages >= tuning::CALM_SAVINGS
    }

    /// Ends the pushing if floors would now pay. If the sites would speak anyway, that saves only bytes, and waits
    /// until those have cost as much as the order does.
    pub(super) fn stop_pushing(&mut self, facts: Facts<'_>) -> Option<Advice> {
        if !self.is_ready_for_floors() {
            return None;
        }
        self.waste += tuning::COST_OF_A_SUM * facts.monitor.rule().condition.dims() as f64;
        let saves_messages = !facts.is_pushing_anyway && !facts.monitor.cadence().is_slow;
        // After the budget has had every rule pushed, those that are calm must not wait for it to fill again.
        let for_bytes = if self.has_long_been_calm() { Expense::Pushing } else { Expense::Optional };
        let expense = if saves_messages { Expense::Floors } else { for_bytes };
        let is_worth_it = saves_messages || self.waste > 1.0;
        (is_worth_it && facts.funds.affords(self.tick, &facts.scope.present, expense))
            .then(|| self.resync(facts, self.tick, Why::MoreRoom))?
    }
}
