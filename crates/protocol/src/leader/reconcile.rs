//! Making the monitors those that the rules and the fleet call for. One whose rule is unchanged goes on, with its streams,
//! floors and statuses, even if it gains or loses sites. Any other begins with a cut.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use safezone_rules::table::{Limits, Tables};
use safezone_rules::{Rule, RuleSet};

use super::rules::{Keyed, Kind, Monitored, Plain, RunningRule};
use super::stopwatch::Stopwatch;
use crate::message::RuleIndex;
use crate::message::renumbering::Renumbering;
use crate::monitor::distinct::Unions;
use crate::monitor::ledger::{LedgerProver, Lister};
use crate::monitor::plain::PlainProver;
use crate::monitor::{Changes, LastSums, Monitor, Names, Regrouping, Scope, Subject};
use crate::policy::Tuner;
use crate::sites::SiteTracker;
use crate::store::{Alerts, Fleet};
use crate::timing::Schedule;
use crate::timing::cadence::Cadence;
use crate::{AlertId, Bounds, Caveat, Group, KeySet, Now, Reason, SiteId, Tick};

/// What the monitors are to be of.
#[derive(Clone, Copy)]
pub(super) struct MonitorSetting<'a> {
    pub now: Now,
    pub rules: &'a RuleSet,
    pub tables: &'a Tables,
    pub fleet: &'a Arc<Fleet>,
    /// Names the streams that begin now. It is higher than any earlier one of this term, and unlike any of another term.
    pub session: u64,
    pub bounds: Bounds,
    pub sites: &'a SiteTracker,
    /// The alerts' states in the store.
    pub saved: &'a Alerts,
    /// The same for incoming versions, whose states are not stored.
    pub unseen: &'a Alerts,
    /// No new monitor starts a wait before this tick.
    pub watched_since: Tick,
}

/// The monitors from before an edit. A new leader has none.
#[derive(Default)]
pub(super) struct Before {
    pub running: Vec<RunningRule>,
    pub scopes: Vec<Scope>,
    pub places: Renumbering,
    /// False if even those of unchanged rules must begin again.
    pub may_go_on: bool,
    /// What they, or the last leader, knew of the sites' sums.
    pub last_sums: LastSums,
    /// See [`crate::Lineage::waits_through`].
    pub waits_through: BTreeMap<u64, Tick>,
}

/// The monitors after an edit, and what the leader must do about it.
#[derive(Default)]
pub(super) struct After {
    pub running: Vec<RunningRule>,
    pub scopes: Vec<Scope>,
    /// The rules that are new or changed, whose monitors have no status yet.
    changed: Vec<RuleIndex>,
    /// The alerts that no monitor can have any more, and that clients were last told are not SAFE.
    pub ended: Vec<AlertId>,
    /// The sites that count for other monitors of an unchanged rule than they did.
    pub moved: BTreeSet<SiteId>,
}

impl After {
    /// Makes the rules that are new or changed UNCERTAIN until their first cuts.
    pub fn introduce(&mut self, now: Now, sites: &SiteTracker) -> Changes {
        let filling = Reason::Incomplete(sites.members().next().unwrap_or_default(), Caveat::Filling);
        let mut changes = Changes::default();
        for index in &self.changed {
            let monitors = self.running[*index].monitored.iter_mut().map(Monitored::monitor_mut);
            monitors.for_each(|monitor| monitor.introduce(now, filling.clone(), &mut changes));
        }
        changes
    }
}

pub(super) fn reconcile(before: Before, setting: MonitorSetting<'_>) -> After {
    let Before { running, scopes: old_scopes, places, may_go_on, last_sums, waits_through } = before;
    let mut old_rules: BTreeMap<_, _> =
        running.into_iter().map(|old| ((old.rule.name.clone(), old.rule.is_incoming), old)).collect();
    let (scope_ids, after) = Default::default();
    let mut reconciler =
        Reconciler { setting, old_scopes, places, may_go_on, last_sums, waits_through, scope_ids, after };
    for (index, rule) in setting.rules.rules().iter().enumerate() {
        reconciler.add_rule(
            index,
            Arc::new(rule.clone()),
            old_rules.remove(&(rule.name.clone(), rule.is_incoming)),
        );
    }
    reconciler.after
}

struct Reconciler<'a> {
    setting: MonitorSetting<'a>,
    old_scopes: Vec<Scope>,
    places: Renumbering,
    may_go_on: bool,
    last_sums: LastSums,
    waits_through: BTreeMap<u64, Tick>,
    /// Rules over the same sites share a scope.
    scope_ids: BTreeMap<Vec<SiteId>, usize>,
    after: After,
}

impl Reconciler<'_> {
    /// Adds a rule, given the one that had its name.
    fn add_rule(&mut self, index: RuleIndex, rule: Arc<Rule>, mut old: Option<RunningRule>) {
        let is_same = old.as_ref().is_some_and(|old| old.rule.fingerprint == rule.fingerprint);
        let was_ready = old.as_ref().is_some_and(RunningRule::is_ready);
        let labels_of = |it: &Monitored| it.monitor().names().labels().clone();
        let mut former: BTreeMap<_, _> =
            old.iter_mut().flat_map(|old| old.monitored.drain(..)).map(|it| (labels_of(&it), it)).collect();
        let has_same_groups = old.as_ref().is_some_and(|old| old.rule.by_names == rule.by_names);
        let mut monitored = Vec::new();
        for (labels, members) in partition(&rule, self.setting.fleet) {
            let former = has_same_groups.then(|| former.remove(&labels)).flatten();
            let (names, scope) = (Names::new(rule.clone(), labels), self.scope_of(members));
            monitored.push(match former {
                Some(former) => self.carry_on(index, names, scope, former, was_ready),
                None => self.start(index, names, scope),
            });
        }
        for gone in former.into_values() {
            self.after.ended.extend(gone.monitor().unresolved().filter(|_| !rule.is_incoming));
            self.after.moved.extend(self.old_scopes[gone.scope].members.iter().filter(|_| is_same));
        }
        let mut running = RunningRule::new(rule, monitored, &self.after.scopes);
        match old.filter(|_| is_same) {
            Some(old) => {
                (running.own, running.blindness, running.lister) = (old.own, old.blindness, old.lister)
            }
            None => self.after.changed.extend((!running.rule.is_incoming).then_some(index)),
        }
        running.blindness.renumber(&self.places);
        let MonitorSetting { fleet, bounds, tables, .. } = self.setting;
        let hashing = LedgerProver::hashing_in(fleet, bounds);
        if running.rule.lists_limits() && running.lister.as_ref().is_none_or(|it| it.hashing() != hashing) {
            running.lister = Some(Lister::new(Limits::new(running.rule.clone(), tables), hashing));
        }
        self.after.running.push(running);
    }

    /// The scope of these sites, which goes on from the one that they had.
    fn scope_of(&mut self, members: Vec<SiteId>) -> usize {
        let (MonitorSetting { now, fleet, sites, .. }, scopes) = (self.setting, &mut self.after.scopes);
        *self.scope_ids.entry(members).or_insert_with_key(|members| {
            let mut scope = Scope::new(scopes.len(), fleet.clone(), members.clone());
            match self.old_scopes.iter().find(|old| old.members == *members) {
                Some(old) => scope.go_on_from(old, &self.places),
                None => {
                    scope.note_excluded(now, self.old_scopes.iter().flat_map(|it| it.lately_excluded(now)))
                }
            }
            scope.refresh(now, sites);
            scopes.push(scope);
            scopes.len() - 1
        })
    }

    /// The monitor of the same groups as `former`: that very one if it can go on, or else its heir.
    fn carry_on(
        &mut self,
        index: RuleIndex,
        names: Names,
        scope: usize,
        mut former: Monitored,
        was_ready: bool,
    ) -> Monitored {
        let MonitorSetting { now, sites, session, .. } = self.setting;
        let (old_scope, new_scope) = (&self.old_scopes[former.scope], &mut self.after.scopes[scope]);
        let change = Regrouping::between(old_scope, new_scope, session);
        let is_same = former.monitor().rule().fingerprint == names.rule().fingerprint;
        new_scope.keep_healing(old_scope);
        if is_same {
            new_scope.keep_blindness(index, old_scope, former.monitor().index());
            self.after.moved.extend(change.added.iter().chain(&change.removed));
        }
        // A site that this leader has yet to hear may come from a region that had no status for that reason.
        let may_stand = was_ready || change.added.iter().all(|site| sites.follows_term(*site));
        let can_regroup = || !change.stay.is_empty() && former.monitor().prover().can_regroup(&change);
        // No fingerprint has these, and a monitor's keys and prover keep the rule that they began with.
        let for_pages = |rule: &Rule| (rule.resolve_on_partial, rule.unseen_for_ms, rule.is_on_trial);
        let pages_alike = for_pages(former.monitor().rule()) == for_pages(names.rule());
        if !(is_same
            && pages_alike
            && self.may_go_on
            && may_stand
            && (change.changes_nothing() || can_regroup()))
        {
            let mut heir = self.start(index, names, scope);
            heir.monitor_mut().succeed(now, former.monitor(), change.changes_nothing(), may_stand);
            inherit_notes(&mut heir, &former, old_scope);
            return heir;
        }
        former.scope = scope;
        former.monitor_mut().follow_rule(names.rule().clone(), index);
        if !change.changes_nothing() {
            former.monitor_mut().regroup(now, &change, new_scope);
        }
        let is_lost =
            |site: &SiteId| old_scope.present.binary_search(site).is_ok() && !sites.is_present(*site);
        if let Some((plain, _)) = former.plain_mut() {
            plain.tuner.note_sites_changed();
            if change.stay.iter().any(is_lost) {
                plain.monitor.sites_changed(now, new_scope);
            }
        }
        former
    }

    fn start(&self, index: RuleIndex, names: Names, scope: usize) -> Monitored {
        let MonitorSetting { now, rules, fleet, session, bounds, saved, unseen, watched_since, .. } =
            self.setting;
        let (rule, lease_ms, schedule) = (names.rule().clone(), rules.lease_ms(), Schedule::set_by(rules));
        let saved = if rule.is_incoming { unseen } else { saved };
        let cadence = Cadence::of(&rule, lease_ms, schedule);
        // An edit that a wrong clock has dated in the future would keep every wait from starting until then.
        let watched_since = watched_since.max(fleet.same_sites_since(&rule, names.labels()).min(now.tick()));
        let limits = Limits::new(rule.clone(), self.setting.tables);
        let waits_through = self.waits_through.get(&names.digest()).copied().filter(|_| !rule.is_incoming);
        let subject = Subject { names, limits, index, lease_ms, cadence, watched_since, waits_through };
        let sites = &self.after.scopes[scope];
        let unions = Unions::of(&subject);
        let kind = if rule.is_keyed() {
            let prover = LedgerProver::new(&subject, schedule, session, sites, bounds);
            let monitor = Monitor::new(now, subject, prover, unions, sites, saved);
            Kind::Keyed(Box::new(Keyed { monitor, policy: Default::default() }))
        } else {
            let prover = PlainProver::new(rule, index, cadence, lease_ms);
            let monitor = Monitor::new(now, subject, prover, unions, sites, saved);
            let tuner = Tuner::new(cadence, rules.rules().iter().map(|rule| rule.range.len()).sum());
            Kind::Plain(Box::new(Plain {
                monitor,
                tuner,
                version: 0,
                aim: None,
                stopwatch: Stopwatch::default(),
            }))
        };
        let mut monitored = Monitored { scope, kind };
        let log_of = |site| self.setting.sites.last_log(site).unwrap_or_default();
        monitored.monitor_mut().recall_last_sums(now, &self.last_sums, log_of);
        if let Some(Keyed { monitor, .. }) = monitored.keyed_mut() {
            monitor.recall_small_sites(now, &self.last_sums);
            monitor.recall_local_keys(now, &self.last_sums);
            monitor.recall_roster(&self.last_sums);
        }
        monitored
    }
}

/// Hands an heir what the prover of `old` has noted, beyond the alerts.
fn inherit_notes(heir: &mut Monitored, old: &Monitored, old_scope: &Scope) {
    if let Some(((heir, _), old)) = heir.plain_mut().zip(old.plain()) {
        heir.monitor.keep_baseline(&old.monitor);
    }
    if let Some((Keyed { monitor: heir, .. }, Keyed { monitor: old, .. })) = heir.keyed_mut().zip(old.keyed())
    {
        // The list leaves out keys that were too long, so any key may be one that has just found room.
        let crowded = old.crowded_site(old_scope);
        let is_let_in = heir.rule().key_limits.max_key_bytes > old.rule().key_limits.max_key_bytes;
        let keys = if crowded.is_some() && is_let_in { Some(KeySet::ALL) } else { old.unwatched_keys() };
        heir.keep_unwatched_keys(keys, crowded);
        heir.keep_crowded_sites(old.crowded_sites().clone());
    }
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
