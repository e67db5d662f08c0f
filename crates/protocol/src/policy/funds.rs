//! What is left of the message budget within one step, as advice is given for one monitor after another.

use std::collections::{BTreeMap, BTreeSet};

use super::budget::{Expense, MessageBudget};
use crate::advice::Advice;
use crate::monitor::Scope;
use crate::monitor::plain::PlainMonitor;
use crate::{SiteId, Tick};

/// The budget, less what has been asked for and not yet paid. All rules share a site's order, and its answer.
pub(super) struct Funds<'a> {
    budget: &'a MessageBudget,
    sites: usize,
    /// For each tick, the most sites that any one monitor was already waiting for.
    awaited: BTreeMap<Tick, usize>,
    /// The sites that get an order in this step, and the ticks that they are asked for.
    ordered: BTreeSet<SiteId>,
    asked: BTreeMap<Tick, BTreeSet<SiteId>>,
}

impl<'a> Funds<'a> {
    pub fn new<'m>(
        budget: &'a MessageBudget,
        sites: usize,
        monitors: impl Iterator<Item = &'m PlainMonitor>,
    ) -> Self {
        let mut awaited: BTreeMap<Tick, usize> = BTreeMap::new();
        for (tick, cut) in monitors.flat_map(PlainMonitor::pending) {
            let most = awaited.entry(*tick).or_default();
            *most = cut.awaited().len().max(*most);
        }
        Self { budget, sites: sites.max(1), awaited, ordered: BTreeSet::new(), asked: BTreeMap::new() }
    }

    /// Whether these sites can be ordered to answer at a tick.
    pub fn affords(&self, tick: Tick, sites: &[SiteId], expense: Expense) -> bool {
        let orders = self.ordered.len() + self.count_unordered(sites);
        let mut answers = self.awaited.clone();
        for (tick, asked) in &self.asked {
            *answers.entry(*tick).or_default() += asked.len();
        }
        let is_new = |site: &&SiteId| self.asked.get(&tick).is_none_or(|asked| !asked.contains(site));
        *answers.entry(tick).or_default() += sites.iter().filter(is_new).count();
        let answers: usize = answers.values().map(|answers| self.sites.min(*answers)).sum();
        self.budget.affords((orders + answers) as f64 / self.sites as f64, expense)
    }

    /// How many of these sites get no order in this step so far.
    pub fn count_unordered(&self, sites: &[SiteId]) -> usize {
        sites.iter().filter(|site| !self.ordered.contains(site)).count()
    }

    pub fn orders_any(&self) -> bool {
        !self.ordered.is_empty()
    }

    /// Whether these sites are all being asked for a tick anyway, so that asking them for more costs only bytes.
    pub fn asks_all(&self, tick: Tick, sites: &[SiteId]) -> bool {
        self.asked.get(&tick).is_some_and(|asked| sites.iter().all(|site| asked.contains(site)))
    }

    pub fn commit(&mut self, advice: &Advice, scope: &Scope) {
        let sites = if let Advice::Poll { sites, .. } = advice { sites } else { &scope.present };
        self.ordered.extend(sites);
        self.asked.entry(advice.tick()).or_default().extend(sites);
    }
}
