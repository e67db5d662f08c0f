//! Whom to ask and when: forecasts, polls, resyncs, pushing, and the budget that bounds them.
//!
//! All of this is economy. It reads the kernel and returns [`Advice`], and cannot change a status.

mod budget;
mod estimate;
mod funds;
pub(crate) mod ledger;
mod shares;
mod token_bucket;
mod tuner;

use std::collections::BTreeMap;

pub(crate) use self::budget::Expense;
use self::budget::MessageBudget;
use self::funds::Funds;
use self::tuner::Facts;
pub(crate) use self::tuner::Tuner;
use crate::Now;
use crate::advice::{Advice, Why};
use crate::monitor::Scope;
use crate::monitor::plain::{Method, PlainMonitor};
use crate::timing::Schedule;

/// One monitor, as the policy sees it.
pub(crate) struct Advised<'a> {
    pub monitor: &'a PlainMonitor,
    pub scope: &'a Scope,
    pub tuner: &'a mut Tuner,
}

impl Advised<'_> {
    /// Whether its sites speak at every beat.
    fn pushes_every_beat(&self) -> bool {
        matches!(self.monitor.method(), Method::Push) && !self.monitor.cadence().is_slow
    }
}

/// What all of a leader's monitors share.
#[derive(Clone, Debug)]
pub(crate) struct Policy {
    budget: MessageBudget,
    /// How many sites the fleet has, retired ones aside.
    sites: usize,
}

impl Policy {
    pub fn new(now: Now) -> Self {
        Self { budget: MessageBudget::full(now), sites: 0 }
    }

    pub fn set_sites(&mut self, sites: usize) {
        self.sites = sites;
    }

    /// Pays for messages between the leader and sites.
    pub fn spend(&mut self, messages: usize) {
        self.budget.spend(messages as f64 / self.sites.max(1) as f64);
    }

    /// Whether an operator can have a cut of this many sites.
    pub fn affords_cut(&self, sites: usize) -> bool {
        self.budget.affords(2.0 * sites as f64 / self.sites.max(1) as f64, Expense::Poll)
    }

    /// The advice for each subject, if there is any.
    pub fn advise<'a>(
        &mut self,
        now: Now,
        schedule: Schedule,
        subjects: &mut [Advised<'a>],
    ) -> Vec<Option<Advice>> {
        self.budget.refill(now, schedule);
        subjects.iter_mut().for_each(|subject| Tuner::observe(now, subject));

        // Releasing a rule saves messages only if no other keeps the same sites pushing. Otherwise it saves bytes.
        let mut pushing: BTreeMap<usize, bool> = BTreeMap::new();
        for subject in subjects.iter().filter(|subject| subject.pushes_every_beat()) {
            *pushing.entry(subject.scope.id).or_default() |= !subject.tuner.is_ready_for_floors();
        }
        let pushed = || subjects.iter().filter(|subject| subject.pushes_every_beat());
        if 2 * pushed().filter(|subject| subject.tuner.has_long_been_calm()).count() > pushed().count() {
            self.budget.grant(now);
        }
        let mut funds = Funds::new(&self.budget, self.sites, subjects.iter().map(|subject| subject.monitor));
        let mut all: Vec<Option<Advice>> = Vec::with_capacity(subjects.len());
        let facts = |subject: &Advised<'a>| {
            (subject.monitor, subject.scope, pushing.get(&subject.scope.id) == Some(&true))
        };
        for subject in subjects.iter_mut() {
            let (monitor, scope, is_pushing_anyway) = facts(subject);
            let advice = subject.tuner.advise(Facts {
                now,
                schedule,
                monitor,
                scope,
                funds: &funds,
                is_pushing_anyway,
            });
            advice.iter().for_each(|advice| funds.commit(advice, scope));
            all.push(advice);
        }
        for (subject, advice) in subjects.iter_mut().zip(&mut all).filter(|_| funds.orders_any()) {
            if !matches!(advice, Some(Advice::Resync { .. } | Advice::Push { .. })) {
                let (monitor, scope, is_pushing_anyway) = facts(subject);
                let facts = Facts { now, schedule, monitor, scope, funds: &funds, is_pushing_anyway };
                *advice = subject.tuner.share_an_order(facts).or(advice.take());
            }
        }
        self.stop_storm(now, subjects, &funds, &mut all);
        all
    }

    /// Turns to pushing before the budget is spent, since that costs 1 a beat whatever the data do.
    fn stop_storm(&self, now: Now, subjects: &[Advised<'_>], funds: &Funds<'_>, all: &mut [Option<Advice>]) {
        if self.budget.affords(0.0, Expense::Floors) && funds.affords(now.tick(), &[], Expense::Pushing) {
            return;
        }
        let is_last_resort = funds.orders_any() && !funds.affords(now.tick(), &[], Expense::Pushing);
        // Broken floors cost two messages each, and a site that pushes any one rule reports them for nothing.
        let mut worst: BTreeMap<usize, (f64, usize)> = BTreeMap::new();
        for (index, subject) in subjects.iter().enumerate().filter(|(_, it)| !it.monitor.cadence().is_slow) {
            let cost = if subject.pushes_every_beat() { f64::INFINITY } else { subject.tuner.waste() };
            let entry = worst.entry(subject.scope.id).or_insert((cost, index));
            *entry = if cost > entry.0 { (cost, index) } else { *entry };
        }
        for (index, (subject, advice)) in subjects.iter().zip(all).enumerate() {
            let is_worst = worst.get(&subject.scope.id).is_some_and(|(_, worst)| *worst == index);
            if (is_worst || is_last_resort) && !matches!(subject.monitor.method(), Method::Push) {
                *advice =
                    Some(Advice::Push { tick: subject.monitor.cadence().coming(now), why: Why::BudgetSpent });
            }
        }
    }
}
