//! The running rules: a monitor for each rule and each set of its sites.

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_rules::{Rule, RuleSet};

use super::grouped::GroupedRule;
use super::keyed::{MonitoredKeys, Setting};
use super::stopwatch::Stopwatch;
use crate::cadence::Cadence;
use crate::message::{Aim, RuleIndex};
use crate::monitor::alert::{Alert, Gist};
use crate::monitor::{Monitor, Scope};
use crate::policy::Tuner;
use crate::store::Fleet;
use crate::{AlertId, Group, SiteId};

/// One rule over one scope: the kernel's monitor, and the policy's notes on it.
#[derive(Clone, Debug)]
pub(super) struct Monitored {
    pub id: AlertId,
    pub rule: RuleIndex,
    pub scope: usize,
    pub monitor: Monitor,
    pub tuner: Tuner,
    /// The version of the plan that last set the monitor's method.
    pub version: u64,
    /// What the sites that are about to be polled should keep floors for.
    pub aim: Option<Aim>,
    pub stopwatch: Stopwatch,
}

/// One rule, and its monitors.
#[derive(Clone, Debug)]
pub(super) struct RunningRule {
    pub rule: Arc<Rule>,
    /// One, or one for each group of site labels.
    pub monitored: Vec<Monitored>,
    /// A keyed rule has these instead.
    pub keyed: Vec<MonitoredKeys>,
    /// For each of the rule's sites, its place in `monitored` or `keyed`. Empty if there is just one.
    places: BTreeMap<SiteId, usize>,
    /// The status of the rule itself, if it has groups.
    pub own: Option<GroupedRule>,
}

impl RunningRule {
    /// The monitor that a site counts for, if any.
    pub fn place_of(&self, site: SiteId, scopes: &[Scope]) -> Option<usize> {
        match self.scopes().next().filter(|_| self.places.is_empty()) {
            Some(only) => scopes[only].members.binary_search(&site).is_ok().then_some(0),
            None => self.places.get(&site).copied(),
        }
    }

    /// The scope of each of its monitors.
    pub fn scopes(&self) -> impl Iterator<Item = usize> {
        self.monitored.iter().map(|monitored| monitored.scope).chain(self.keyed.iter().map(|keys| keys.scope))
    }

    /// Takes over the statuses of the same rule from before a change of rules or fleet. Returns the groups that
    /// have no sites any more, and whose last status was not SAFE.
    pub fn succeed(&mut self, old: Self) -> Vec<AlertId> {
        self.own = old.own;
        for old in old.keyed {
            if let Some(keys) = self.keyed.iter_mut().find(|keys| keys.labels == old.labels) {
                keys.succeed(old);
            }
        }
        let mut ended = Vec::new();
        for old in old.monitored {
            match self.monitored.iter_mut().find(|monitored| monitored.id == old.id) {
                Some(monitored) => monitored.monitor.succeed(old.monitor),
                None if old.id.group.is_empty() || old.monitor.shown() == Some(Gist::Safe) => {}
                None => ended.push(old.id),
            }
        }
        ended
    }
}

/// Lays out the monitors for a rule set and a fleet.
pub(super) fn lay_out(
    rules: &RuleSet,
    fleet: &Arc<Fleet>,
    setting: Setting<'_>,
) -> (Vec<RunningRule>, Vec<Scope>) {
    let Setting { schedule, saved, .. } = setting;
    let mut scopes: BTreeMap<Vec<SiteId>, usize> = BTreeMap::new();
    let all_sums = rules.rules().iter().map(|rule| rule.range.len()).sum();
    let lay_out_rule = |(index, rule): (RuleIndex, &Rule)| {
        let (rule, groups) = (Arc::new(rule.clone()), partition(rule, fleet));
        let cadence = Cadence::of(&rule, rules.lease_ms(), schedule);
        let (mut places, mut monitored, is_split) = (BTreeMap::new(), Vec::new(), groups.len() > 1);
        let mut keyed = Vec::new();
        for (place, (group, members)) in groups.into_iter().enumerate() {
            places.extend(members.iter().filter(|_| is_split).map(|site| (*site, place)));
            let (next, sites) = (scopes.len(), members.clone());
            let scope = *scopes.entry(members).or_insert(next);
            if rule.is_keyed() {
                keyed.push(MonitoredKeys::new(
                    (rule.clone(), index, rules.lease_ms()),
                    (group, scope, sites),
                    setting,
                ));
                continue;
            }
            let id = AlertId { rule: rule.name.clone(), group };
            let alert = Alert::new(&rule, rules.lease_ms(), saved.get(&id).copied());
            let (monitor, tuner) =
                (Monitor::new(rule.clone(), index, cadence, alert), Tuner::new(cadence, all_sums));
            monitored.push(Monitored {
                id,
                rule: index,
                scope,
                monitor,
                tuner,
                version: 0,
                aim: None,
                stopwatch: Stopwatch::default(),
            });
        }
        RunningRule { own: rule.is_grouped().then(GroupedRule::default), rule, monitored, keyed, places }
    };
    let running = rules.rules().iter().enumerate().map(lay_out_rule).collect();
    let mut scopes: Vec<Scope> =
        scopes.into_iter().map(|(members, id)| Scope::new(id, fleet.clone(), members)).collect();
    scopes.sort_by_key(|scope| scope.id);
    (running, scopes)
}

/// A rule's sites, by the labels in its `by`. A rule with no sites gets one empty set, so that it still has a status.
fn partition(rule: &Rule, fleet: &Fleet) -> BTreeMap<Group, Vec<SiteId>> {
    let mut groups: BTreeMap<Group, Vec<SiteId>> = BTreeMap::new();
    for (site, _) in fleet.members() {
        if let Some(group) = fleet.sites[site.index()].group_in(rule) {
            groups.entry(group).or_default().push(site);
        }
    }
    if groups.is_empty() {
        groups.insert(Group::default(), Vec::new());
    }
    groups
}
