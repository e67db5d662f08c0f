//! One slice of the work of the rules that are [lent](super::lending), with all that it needs.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use super::budget::Budget;
use super::handover::{EditsInForce, check_handovers};
use super::lanes::{Judging, Outcome, read_streams};
use super::progress::work_of;
use super::rules::RunningRule;
use super::{Leader, view};
use crate::monitor::Scope;
use crate::sites::SiteTracker;
use crate::{Now, SiteId, Work};

/// Work that any thread may do while the coordinator goes on. What comes of it depends on nothing that happens meanwhile.
#[derive(Clone, Debug)]
pub struct Errand(Arc<Mutex<Option<Task>>>);

/// The leader's hold on an errand. A copy of it is another errand.
#[derive(Debug)]
pub(super) struct Loan(Errand);

#[derive(Clone, Debug)]
struct Task {
    now: Now,
    rules: Vec<RunningRule>,
    scopes: Vec<Scope>,
    sites: SiteTracker,
    budget: Budget,
    edits: EditsInForce,
    is_edit_near: bool,
    /// It is done once it has this.
    found: Option<Found>,
}

#[derive(Clone, Debug)]
pub(super) struct Found {
    /// The statements of each site.
    pub decoded: BTreeMap<SiteId, usize>,
    pub outcomes: Vec<Outcome>,
    pub has_newly_inherited: bool,
    pub has_work_left: bool,
}

impl Errand {
    /// Does the work, unless that has been done. Gives the rules' counts before and after.
    pub fn run(&self) -> (Work, Work) {
        self.lock().as_mut().map_or_else(Default::default, |task| {
            let before = work_of(&task.rules);
            task.found = task.found.take().or_else(|| Some(task.work()));
            (before, work_of(&task.rules))
        })
    }

    fn lock(&self) -> MutexGuard<'_, Option<Task>> {
        self.0.lock().expect("no errand has panicked")
    }
}

impl Task {
    fn work(&mut self) -> Found {
        let Self { now, scopes, sites, budget, is_edit_near, rules, edits, .. } = self;
        let now = *now;
        let decoded = read_streams(now, rules.iter_mut(), *budget);
        let (workers, lanes, is_edit_near) = (budget.workers, budget.lanes, *is_edit_near);
        let judging = Judging { now, scopes, workers, lanes, is_edit_near, follows_policy: true };
        let outcomes = judging.judge(rules.iter_mut().collect());
        let has_newly_inherited = check_handovers(now, rules.iter_mut().collect(), scopes, sites, *edits);
        view::fix_views(now, rules.iter_mut().collect(), scopes, sites);
        let has_work_left = rules.iter().flat_map(|it| &it.monitored).any(|it| it.monitor().has_work_left());
        Found { decoded, outcomes, has_newly_inherited, has_work_left }
    }
}

impl Loan {
    fn of(task: Option<Task>) -> Self {
        Self(Errand(Arc::new(Mutex::new(task))))
    }

    pub fn errand(&self) -> Errand {
        self.0.clone()
    }

    pub fn is_for(&self, errand: &Errand) -> bool {
        Arc::ptr_eq(&self.0.0, &errand.0)
    }

    /// Waits for the errand if it is under way, and does it if it has not begun.
    pub fn end(self) -> (Vec<RunningRule>, Found) {
        let mut task = self.0.lock().take().expect("a loan ends once");
        let found = task.found.take().unwrap_or_else(|| task.work());
        (task.rules, found)
    }
}

impl Clone for Loan {
    fn clone(&self) -> Self {
        Self::of(self.0.lock().clone())
    }
}

impl Leader {
    pub(super) fn make_loan(&mut self, now: Now, rules: Vec<RunningRule>) -> Loan {
        Loan::of(Some(Task {
            now,
            rules,
            scopes: self.scopes.clone(),
            sites: self.sites.clone(),
            budget: self.next_budget(self.bounds.changes_per_step.max(1), false),
            edits: self.edits_in_force(),
            is_edit_near: self.edits.is_near(),
            found: None,
        }))
    }
}
