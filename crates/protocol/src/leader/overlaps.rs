//! The leader's part in make before break. The incoming version of a rule has monitors like any other, but nobody is told
//! what they find. At the switch, their waits go to the monitors that take over the outgoing version's incidents.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use safezone_rules::RuleSet;

use super::incoming_waits;
use super::rules::RunningRule;
use crate::monitor::{Changes, Scope};
use crate::store::{AlertState, Alerts, StateRow, Stored, Wait};
use crate::{Caveat, Gap, Now, TICK_MS, Tick};

/// The rules whose statuses are published.
pub(super) fn deciding(running: &[RunningRule]) -> &[RunningRule] {
    &running[..running.partition_point(|it| !it.rule.is_incoming)]
}

/// Whether a field that a rule reads has gone from the records of every site at hand.
fn has_lost_a_field(now: Now, running: &RunningRule, scopes: &[Scope]) -> bool {
    let is_absent = |gap: &Gap| gap.is_growing && matches!(gap.cause, Caveat::AbsentField(_));
    let mut all = running.monitored.iter().map(|it| (it.monitor().index(), &scopes[it.scope]));
    all.clone().any(|(_, scope)| !scope.present.is_empty())
        && all.all(|(index, scope)| {
            let gaps = scope.gaps(index, &running.rule, now.tick() - 1);
            scope.present.iter().all(|site| gaps.get(site).is_some_and(|gaps| gaps.iter().any(is_absent)))
        })
}

#[derive(Clone, Debug, Default)]
pub(super) struct Overlaps {
    /// The alerts of the incoming versions.
    states: Alerts,
    /// A new leader may have to begin their waits again, as after a long stop. Where records get other keys, a page would then
    /// end before its successor opens, so it puts each of these switches off while such a wait lasts, and until that tick at most.
    put_off_until: BTreeMap<String, Tick>,
    /// The states as the last leader left them.
    recalled: Alerts,
    /// When it last went through the alerts that are on trial.
    confirmed: Tick,
}

impl Overlaps {
    /// For a new leader.
    pub fn new(now: Now, stored: &Stored) -> Self {
        let rules = &stored.rules.set;
        let waiting = rules.with_incoming().rules().iter().filter(|rule| rule.is_incoming && rule.for_ms > 0);
        let states: Alerts =
            waiting.clone().flat_map(|rule| incoming_waits::recall(&stored.alerts, &rule.name)).collect();
        let regrouping = waiting.filter(|new| {
            rules.rules().iter().any(|old| old.name == new.name && new.has_other_keys_than(old))
        });
        let end = |for_ms: u64| now.tick() + (for_ms + rules.lease_ms()).div_ceil(TICK_MS);
        Self {
            recalled: states.clone(),
            confirmed: Tick(0),
            states,
            put_off_until: regrouping.map(|rule| (rule.name.clone(), end(rule.for_ms))).collect(),
        }
    }

    pub fn states(&self) -> &Alerts {
        &self.states
    }

    /// Takes what the incoming versions' monitors have found, and gives what to store of that.
    pub fn note(&mut self, mut changes: Changes) -> Changes {
        self.states.update(&mut changes.states);
        Changes {
            states: changes.states.iter().map(incoming_waits::to_store).collect(),
            ..Changes::default()
        }
    }

    /// Tells each version that is on trial for which groups the incoming one is across, on the records that it has.
    pub fn confirm(&mut self, now: Now, running: &mut [RunningRule], scopes: &[Scope]) {
        if self.confirmed == now.tick() {
            return;
        }
        // A rule that is lent may be at hand only for one step between two errands.
        if running.iter().all(|it| !it.rule.is_on_trial || !it.monitored.is_empty()) {
            self.confirmed = now.tick();
        }
        let is_across = |state: AlertState| {
            state.incident.is_some() || state.opening.is_some() || state.verdicts.unconfirmed_since.is_some()
        };
        for it in running.iter_mut().filter(|it| it.rule.is_on_trial).flat_map(|it| &mut it.monitored) {
            let scope = &scopes[it.scope];
            it.monitor_mut().confirm(scope, |id| self.states.get(id).is_some_and(is_across));
        }
    }

    /// The sites have made switches that the store has lost, so there is nothing to wait for.
    pub fn put_nothing_off(&mut self) {
        self.put_off_until.clear();
    }

    /// The rules that are to replace these, if a switch is due. An outgoing version that can see nothing is not waited for.
    pub fn switch(
        &self,
        now: Now,
        rules: &Arc<RuleSet>,
        running: &[RunningRule],
        scopes: &[Scope],
    ) -> Option<Arc<RuleSet>> {
        let switches = Some(BTreeMap::from_iter(rules.switches())).filter(|it| !it.is_empty())?;
        let is_due = |it: &&RunningRule| {
            let Some(planned) = switches.get(it.rule.name.as_str()) else { return false };
            let is_put_off = || {
                self.put_off_until.get(&it.rule.name).is_some_and(|end| now.tick() < *end)
                    && self.may_have_restarted_a_wait(&it.rule.name, running)
            };
            (now.tick() >= Tick(*planned) && !is_put_off()) || has_lost_a_field(now, it, scopes)
        };
        let due =
            BTreeSet::from_iter(deciding(running).iter().filter(is_due).map(|it| it.rule.name.as_str()));
        (!due.is_empty()).then(|| rules.after_switches(|name| due.contains(name)))
    }

    /// Whether a key of a rule's incoming version waits since later than it would have under the last leader, or may.
    fn may_have_restarted_a_wait(&self, rule: &str, running: &[RunningRule]) -> bool {
        let mut incoming = running.iter().filter(|it| it.rule.is_incoming && it.rule.name == rule);
        let is_restarted = |row: &StateRow| {
            let Some(state) = row.state().filter(|it| it.incident.is_none()) else { return false };
            let began_earlier = |old: AlertState| old.pending_since() < state.pending_since();
            state.opening.is_some()
                && (state.is_unknown() || self.recalled.get(&row.id()).is_some_and(began_earlier))
        };
        incoming.any(|it| it.monitored.iter().any(|it| it.monitor().starting_since_ms().is_some()))
            || self.states.of_rule(rule).any(is_restarted)
    }

    /// The states that give the `saved` alerts the waits of the incoming versions which decide in `next`. An alert that would
    /// have fired gets a wait that is over, and so opens its incident on the next cut that is across.
    pub fn hand_over(&self, running: &[RunningRule], next: &RuleSet, saved: &Alerts) -> Changes {
        let decides = |it: &&RunningRule| {
            it.rule.is_incoming && next.rules().iter().any(|rule| rule.fingerprint == it.rule.fingerprint)
        };
        let mut changes = Changes::default();
        for monitor in running.iter().filter(decides).flat_map(|it| &it.monitored).map(|it| it.monitor()) {
            let (rule, Some(validity)) = (monitor.rule(), monitor.validity()) else { continue };
            let seen = validity.checked_through;
            let over = Wait { since: seen - rule.for_ms.div_ceil(TICK_MS), seen };
            let with_wait = |row: &StateRow| {
                let (id, unseen) = (row.id(), row.state()?);
                let state = saved.get(&id).unwrap_or_default().under(rule);
                let opening = unseen.incident.map(|_| over).or(unseen.opening)?;
                let has_none = rule.for_ms > 0 && state.incident.is_none() && state.opening.is_none();
                // The incoming version has stamped the wait with the limit of this very key.
                let (opening, fingerprint) = (Some(opening), unseen.fingerprint);
                has_none.then_some((id, Some(AlertState { opening, fingerprint, keeps_up: false, ..state })))
            };
            let own = self.states.rows().filter(|row| monitor.names().include(row));
            changes.states.extend(own.filter_map(with_wait));
        }
        changes
    }

    /// Forgets the overlaps that have ended.
    pub fn follow_edit(&mut self, rules: &RuleSet) {
        let switches = BTreeMap::from_iter(rules.switches());
        let lasting = self.states.iter().filter(|(id, _)| switches.contains_key(id.rule.as_str()));
        self.states = lasting.collect();
        self.put_off_until.retain(|name, _| switches.contains_key(name.as_str()));
    }
}
