//! The running rules: a monitor for each rule and each set of its sites.

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_rules::{Rule, RuleSet};

use super::grouped::GroupedRule;
use super::stopwatch::Stopwatch;
use super::transfers::Source;
use crate::cadence::Cadence;
use crate::message::{Aim, RuleIndex};
use crate::monitor::keyed::{KeyedMonitor, KeyedProver};
use crate::monitor::plain::{PlainMonitor, PlainProver};
use crate::monitor::{Monitor, Names, Prover, Scope, Subject};
use crate::policy::Tuner;
use crate::policy::keyed::KeyedPolicy;
use crate::sites::{Blindness, SiteTracker};
use crate::store::{AlertState, Fleet};
use crate::timing::Schedule;
use crate::{AlertId, Bounds, Group, KeySet, Now, SiteId, Tick};

/// One rule over one scope.
#[derive(Clone, Debug)]
pub(super) struct Monitored {
    pub scope: usize,
    pub kind: Kind,
}

/// The kernel with one of its two provers, and the policy's notes on it.
#[derive(Clone, Debug)]
pub(super) enum Kind {
    Plain(Box<Plain>),
    Keyed(Box<Keyed>),
}

#[derive(Clone, Debug)]
pub(super) struct Plain {
    pub monitor: PlainMonitor,
    pub tuner: Tuner,
    /// The version of the plan that last set the monitor's method.
    pub version: u64,
    /// What the sites that are about to be polled should keep floors for.
    pub aim: Option<Aim>,
    pub stopwatch: Stopwatch,
}

#[derive(Clone, Debug)]
pub(super) struct Keyed {
    pub monitor: KeyedMonitor,
    pub policy: KeyedPolicy,
}

impl Monitored {
    pub fn monitor(&self) -> &Monitor<dyn Prover> {
        match &self.kind {
            Kind::Plain(plain) => &plain.monitor,
            Kind::Keyed(keyed) => &keyed.monitor,
        }
    }

    pub fn monitor_mut(&mut self) -> &mut Monitor<dyn Prover> {
        match &mut self.kind {
            Kind::Plain(plain) => &mut plain.monitor,
            Kind::Keyed(keyed) => &mut keyed.monitor,
        }
    }

    pub fn plain(&self) -> Option<&Plain> {
        if let Kind::Plain(plain) = &self.kind { Some(plain) } else { None }
    }

    /// With the index of its scope.
    pub fn plain_mut(&mut self) -> Option<(&mut Plain, usize)> {
        if let Kind::Plain(plain) = &mut self.kind { Some((plain, self.scope)) } else { None }
    }

    /// What a site sends it, as the source of a transfer.
    pub fn source(&self, site: SiteId) -> Source {
        Source { is_slow: self.monitor().cadence().is_slow, rule: self.monitor().index(), site }
    }

    pub fn keyed(&self) -> Option<&Keyed> {
        if let Kind::Keyed(keyed) = &self.kind { Some(keyed) } else { None }
    }
}

/// One rule, and its monitors.
#[derive(Clone, Debug)]
pub(super) struct RunningRule {
    pub rule: Arc<Rule>,
    /// One, or one for each group of site labels.
    pub monitored: Vec<Monitored>,
    /// For each of the rule's sites, its place in `monitored`. Empty if there is just one.
    places: BTreeMap<SiteId, usize>,
    /// The status of the rule itself, if it has groups.
    pub own: Option<GroupedRule>,
    /// That of all its regions together. See [`Self::share_blindness`].
    pub blindness: Blindness,
}

impl RunningRule {
    /// The place of the monitor that a site counts for, if any.
    pub fn place_of(&self, site: SiteId, scopes: &[Scope]) -> Option<usize> {
        match &self.monitored[..] {
            [only] => scopes[only.scope].members.binary_search(&site).is_ok().then_some(0),
            _ => self.places.get(&site).copied(),
        }
    }

    /// The monitor that a site counts for, if any.
    pub fn monitored_at(&mut self, site: SiteId, scopes: &[Scope]) -> Option<&mut Monitored> {
        self.place_of(site, scopes).map(|place| &mut self.monitored[place])
    }

    fn index(&self) -> RuleIndex {
        self.monitored[0].monitor().index()
    }

    /// Records without a key may move from region to region, each of which would be blind only after its idle sites' next
    /// heartbeat. So while no site at all has a key, a region is blind as soon as it has such records.
    /// See `a_rule_stays_blind_while_its_records_without_a_field_move_between_regions`.
    pub fn share_blindness(&mut self, now: Now, sites: &SiteTracker, scopes: &mut [Scope]) {
        let (index, regions) = (self.index(), self.monitored.iter().map(|it| it.scope));
        if regions.len() == 1 || !regions.clone().any(|region| scopes[region].may_lack_keys(index)) {
            self.blindness = Blindness::default();
            return;
        }
        let present = Vec::from_iter(regions.clone().flat_map(|region| &scopes[region].present).copied());
        sites.update_blindness(now, &mut self.blindness, &present);
        if self.blindness.is_confirmed(index) == Some(true) {
            regions.for_each(|region| scopes[region].confirm_keyless(index));
        }
    }

    /// Whether every one of its monitors has a status.
    pub fn is_ready(&self) -> bool {
        self.monitored.iter().all(|monitored| monitored.monitor().summary().is_some())
    }

    /// Goes on from the rule of the same name from before a change of rules or fleet. Returns the alerts that it can no
    /// longer have, and that clients were last told are not SAFE.
    pub fn succeed(&mut self, old: &Self, scopes: &mut [Scope], old_scopes: &[Scope]) -> Vec<AlertId> {
        let is_same = old.rule.fingerprint == self.rule.fingerprint;
        if is_same {
            self.own.clone_from(&old.own);
            self.blindness.keep(self.index(), &old.blindness, old.index());
        }
        let (mut ended, was_ready) = (Vec::new(), old.is_ready());
        for old in &old.monitored {
            let is_heir = |new: &&mut Monitored| new.monitor().names().are_same(old.monitor().names());
            let Some(heir) = self.monitored.iter_mut().find(is_heir) else {
                ended.extend(old.monitor().unresolved());
                continue;
            };
            let has_same_sites = scopes[heir.scope].members == old_scopes[old.scope].members;
            // A site that this leader has yet to hear may have moved here, from a region that had no status for that reason.
            heir.monitor_mut().succeed(old.monitor(), has_same_sites, was_ready || has_same_sites);
            scopes[heir.scope].keep_healing(&old_scopes[old.scope]);
            if is_same {
                scopes[heir.scope].keep_blindness(
                    heir.monitor().index(),
                    &old_scopes[old.scope],
                    old.monitor().index(),
                );
            }
            if let Some(((heir, _), old)) = heir.plain_mut().zip(old.plain()) {
                heir.monitor.keep_baseline(&old.monitor);
            }
            let crowded = old.monitor().crowded_site(&old_scopes[old.scope]);
            if let (Kind::Keyed(heir), Some(old)) = (&mut heir.kind, old.keyed()) {
                // The list leaves out keys that were too long, so any key may be one that has just found room.
                // See `a_key_that_was_too_long_is_not_safe_when_the_bound_is_raised`.
                let [was, is] = [&old.monitor, &heir.monitor].map(|it| it.rule().key_limits.max_key_bytes);
                let keys = if crowded.is_some() && is > was {
                    Some(KeySet::ALL)
                } else {
                    old.monitor.unwatched_keys()
                };
                heir.monitor.keep_unwatched_keys(keys, crowded);
            }
        }
        ended
    }
}

/// What the monitors of one layout are made from.
#[derive(Clone, Copy)]
pub(super) struct Setting<'a> {
    pub now: Now,
    /// Higher than that of any earlier layout in this term, and unlike any of another term.
    pub session: u64,
    pub schedule: Schedule,
    pub bounds: Bounds,
    pub sites: &'a SiteTracker,
    /// The alerts' states in the store.
    pub saved: &'a BTreeMap<AlertId, AlertState>,
    /// No wait starts before this tick.
    pub watched_since: Tick,
}

/// Lays out the monitors for a rule set and a fleet. Each begins by taking a cut.
pub(super) fn lay_out(
    rules: &RuleSet,
    fleet: &Arc<Fleet>,
    setting: Setting<'_>,
) -> (Vec<RunningRule>, Vec<Scope>) {
    let (mut running, mut scopes, mut known) =
        (Vec::new(), Vec::new(), BTreeMap::<Vec<SiteId>, usize>::new());
    for (index, rule) in rules.rules().iter().enumerate() {
        let (rule, groups) = (Arc::new(rule.clone()), partition(rule, fleet));
        let (mut places, mut monitored, is_split) = (BTreeMap::new(), Vec::new(), groups.len() > 1);
        for (place, (labels, members)) in groups.into_iter().enumerate() {
            places.extend(members.iter().filter(|_| is_split).map(|site| (*site, place)));
            let scope = *known.entry(members).or_insert_with_key(|members| {
                let mut scope = Scope::new(scopes.len(), fleet.clone(), members.clone());
                scope.refresh(setting.now, setting.sites);
                scopes.push(scope);
                scopes.len() - 1
            });
            let kind = start(rules, index, Names::new(rule.clone(), labels), &scopes[scope], setting);
            monitored.push(Monitored { scope, kind });
        }
        running.push(RunningRule {
            own: rule.is_grouped().then(GroupedRule::default),
            rule,
            monitored,
            places,
            blindness: Blindness::default(),
        });
    }
    (running, scopes)
}

fn start(rules: &RuleSet, index: RuleIndex, names: Names, scope: &Scope, setting: Setting<'_>) -> Kind {
    let Setting { now, session, schedule, bounds, saved, watched_since, .. } = setting;
    let (rule, lease_ms) = (names.rule().clone(), rules.lease_ms());
    let cadence = Cadence::of(&rule, lease_ms, schedule);
    let watched_since = watched_since.max(scope.fleet.same_sites_since(&rule, names.labels()));
    let subject = Subject { names, index, lease_ms, cadence, watched_since };
    if rule.is_keyed() {
        let prover = KeyedProver::new(&subject, schedule, session, scope.members.len(), bounds);
        let monitor = Monitor::new(now, subject, prover, scope, saved);
        return Kind::Keyed(Box::new(Keyed { monitor, policy: KeyedPolicy::new() }));
    }
    let monitor = Monitor::new(now, subject, PlainProver::new(rule, index, cadence), scope, saved);
    let tuner = Tuner::new(cadence, rules.rules().iter().map(|rule| rule.range.len()).sum());
    Kind::Plain(Box::new(Plain { monitor, tuner, version: 0, aim: None, stopwatch: Stopwatch::default() }))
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
