//! The alerts of the groups that are not calm. A calm group has no state at all.

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_rules::{GroupKey, Rule};
use safezone_zones::{Condition, Finding};

use super::table::{Slot, Table};
use crate::monitor::Scope;
use crate::monitor::alert::{Alert, Gist, Observation};
use crate::monitor::evidence::Comparison;
use crate::store::{AlertState, Track};
use crate::{Cut, Decision, Reason, SiteId, Status, Tick};

/// Comparing a group's sites takes a judgement for each. One step makes this many, and further groups go without.
const COMPARED_SITES: usize = 25_600;

/// A group counts as this many sites at least, since its movers also take room in the store.
const SITES_MIN: usize = 25;

/// What has changed in a step.
#[derive(Clone, Debug, Default)]
pub(crate) struct Changes {
    pub statuses: Vec<(GroupKey, Status)>,
    pub states: Vec<(GroupKey, Option<AlertState>)>,
}

#[derive(Clone, Debug)]
struct Group {
    alert: Alert,
    /// The last tick at which it was judged, and why that finding was not whole.
    judged: Tick,
    flaw: Option<Reason>,
    /// Whether clients last heard of it from another leader.
    is_inherited: bool,
}

impl Group {
    fn is_firing(&self) -> bool {
        self.alert.is_firing(true) || self.alert.is_firing(false)
    }

    /// Whether clients must hear of its status. They take a group that was never mentioned to be safe.
    fn is_of_note(&self) -> bool {
        self.is_inherited || self.is_firing() || self.alert.shown().is_some_and(|gist| gist != Gist::Safe)
    }
}

#[derive(Clone, Debug)]
pub(super) struct Alerts {
    rule: Arc<Rule>,
    recovery: Condition,
    lease_ms: u64,
    groups: BTreeMap<Slot, Group>,
    changes: Changes,
    compared: usize,
}

impl Alerts {
    pub fn new(rule: Arc<Rule>, lease_ms: u64) -> Self {
        let (recovery, changes) = (rule.recovery(), Changes::default());
        Self { rule, recovery, lease_ms, groups: BTreeMap::new(), changes, compared: 0 }
    }

    /// Goes on from a state that the store holds.
    pub fn restore(&mut self, slot: Slot, state: AlertState) {
        let alert = Alert::new(&self.rule, self.lease_ms, Some(state));
        let waits = [true, false].into_iter().filter_map(|whole| alert.track(whole).wait);
        let judged = waits.map(|wait| wait.seen).max().unwrap_or_default();
        self.groups.insert(slot, Group { alert, judged, flaw: None, is_inherited: true });
    }

    pub fn rule(&self) -> &Rule {
        &self.rule
    }

    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.groups.keys().copied()
    }

    /// The last tick at which a group that is not calm was judged.
    pub fn judged(&self, slot: Slot) -> Option<Tick> {
        Some(self.groups.get(&slot)?.judged)
    }

    /// The groups that are waiting to start or stop firing, with the first tick at which they can.
    pub fn wait_ends(&self) -> impl Iterator<Item = (Slot, Tick)> {
        self.groups
            .iter()
            .filter_map(|(slot, group)| Some((*slot, group.alert.wait_ends(group.flaw.is_none())?)))
    }

    /// Whether a group is FIRING, and whether one is that or has a partial finding that is across.
    pub fn firing(&self) -> (bool, bool) {
        let shown = || self.groups.values().filter_map(|group| group.alert.shown());
        let whole = shown().any(|gist| gist == Gist::Firing);
        (whole, whole || shown().any(|gist| matches!(gist, Gist::Uncertain(_, Some(true)))))
    }

    pub fn sites_changed(&mut self) {
        self.groups.values_mut().for_each(|group| group.alert.sites_changed());
    }

    /// Whether a group's sums are beyond the limit that is in force for it.
    pub fn is_across(&self, slot: Slot, sums: &[i128], whole: bool) -> bool {
        let is_firing = self.groups.get(&slot).is_some_and(|group| group.alert.is_firing(whole));
        matches!(
            if is_firing { &self.recovery } else { &self.rule.condition }.judge(sums),
            Finding::Across(_)
        )
    }

    /// Takes in what a cut has found of a group. Only one that is then published can start or stop its firing.
    pub fn observe(
        &mut self,
        slot: Slot,
        (tick, is_published): (Tick, bool),
        across: bool,
        flaw: Option<Reason>,
    ) {
        if !across && !self.groups.contains_key(&slot) {
            return;
        }
        let alert = || Alert::new(&self.rule, self.lease_ms, None);
        let group = self.groups.entry(slot);
        let group =
            group.or_insert_with(|| Group { alert: alert(), judged: tick, flaw: None, is_inherited: false });
        if tick >= group.judged {
            group.alert.observe(Observation { tick, across, whole: flaw.is_none(), is_cut: is_published });
            (group.judged, group.flaw) = (tick, flaw);
        }
    }

    /// Publishes a group's status on the cut that it has just been judged at. `parts` gives each site's sums.
    pub fn publish(
        &mut self,
        (slot, key): (Slot, &GroupKey),
        (cut, sums): (&Arc<Cut>, &[i128]),
        parts: impl FnOnce() -> Vec<(SiteId, Vec<i128>)>,
        scope: &Scope,
    ) {
        let Some(group) = self.groups.get_mut(&slot).filter(|group| group.judged == cut.tick) else { return };
        if group.is_of_note() {
            let compares = group.is_firing() && self.compared < COMPARED_SITES;
            let evidence = || {
                let (condition, cut) = (&self.rule.condition, cut.clone());
                let value = condition.judge(sums).value();
                let mut decision = Decision { value, cut, sums: sums.to_vec(), ..Decision::default() };
                if let Some(value) = value.filter(|_| compares) {
                    let parts = parts();
                    self.compared += parts.len().max(SITES_MIN);
                    let parts = parts.iter().map(|(site, part)| (*site, &part[..])).collect();
                    let rose = condition.limit.is_across(f64::INFINITY);
                    let comparison = Comparison { condition, total: sums, value, rose };
                    (decision.movers, decision.regions) = comparison.movers(&parts, &BTreeMap::new(), scope);
                    decision.compares_sites = true;
                }
                decision
            };
            let status = group
                .alert
                .publish(group.flaw.as_ref().map(|flaw| (flaw, &scope.missing[..])), Some(evidence));
            self.changes.statuses.extend(status.map(|status| (key.clone(), status)));
            group.is_inherited = false;
        }
        self.changes.states.extend(group.alert.take_state().map(|state| (key.clone(), state)));
        if !group.is_of_note()
            && [true, false].iter().all(|whole| group.alert.track(*whole) == Track::default())
        {
            self.groups.remove(&slot);
        }
    }

    /// A group that is FIRING turns UNCERTAIN as soon as there is a doubt, even if no cut has shown more yet.
    pub fn doubt(&mut self, reason: &Reason, table: &Table, scope: &Scope) {
        for (slot, group) in
            self.groups.iter_mut().filter(|(_, group)| group.alert.shown() == Some(Gist::Firing))
        {
            let status = group.alert.publish(Some((reason, &scope.missing)), None::<fn() -> _>);
            self.changes.statuses.extend(status.map(|status| (table.key(*slot).clone(), status)));
        }
    }

    pub fn take_changes(&mut self) -> Changes {
        self.compared = 0;
        std::mem::take(&mut self.changes)
    }
}
