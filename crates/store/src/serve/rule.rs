//! One rule and its groups. A group has its own change if one is in force, and otherwise the status of its scope.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use safezone_protocol::store::{AlertState, OfGroup, StateRow, Stored};
use safezone_protocol::{Change, Crowding, Group, Reason, RuleView, Status, View};
use safezone_rules::table::Limits;
use safezone_rules::{GroupKey, Rule};

use crate::json::{GroupCounts, RuleStatus, State};
use crate::statuses::{is_across, is_unresolved};
use crate::{LocalCopy, Statuses, render};

/// A rule that has a status under the leader's lease.
pub struct ServedRule<'a> {
    /// Its definition.
    pub rule: &'a Rule,
    /// The leader's view of it.
    pub live: &'a RuleView,
    own: Cow<'a, Change>,
    view: &'a View,
    stored: &'a Stored,
    statuses: &'a Statuses,
    limits: OnceLock<Limits>,
}

/// A [`ServedRule`] that needs no lock on the copy of the store.
///
/// Listing 100,000 groups takes so long that the leader's commits would stall behind that lock.
pub struct DetachedRule {
    rule: Rule,
    live: RuleView,
    own: Change,
    view: View,
    stored: Stored,
    statuses: Statuses,
}

impl DetachedRule {
    /// The rule, as it was when it was detached.
    pub fn served(&self) -> ServedRule<'_> {
        let Self { rule, live, own, view, stored, statuses } = self;
        ServedRule { rule, live, own: Cow::Borrowed(own), view, stored, statuses, limits: OnceLock::new() }
    }
}

impl<'a> ServedRule<'a> {
    /// The store may have gone backward since a change of an earlier term, unless the lease says that it is inherited.
    pub(super) fn new(
        rule: &'a Rule,
        live: &'a RuleView,
        view: &'a View,
        copy: &'a LocalCopy,
    ) -> Option<Self> {
        let LocalCopy { stored, statuses, .. } = copy;
        let own = statuses.of_rule(&rule.name);
        let own = own.filter(|own| own.stamp().term == view.term || live.is_inherited())?.change();
        Some(Self { rule, live, own, view, stored, statuses, limits: OnceLock::new() })
    }

    /// Takes along what it needs of the copy. This is cheap however many groups it has.
    pub fn detach(&self) -> DetachedRule {
        DetachedRule {
            rule: self.rule.clone(),
            live: self.live.clone(),
            own: Change::clone(&self.own),
            view: self.view.clone(),
            stored: self.stored.clone(),
            statuses: self.statuses.clone(),
        }
    }

    /// The rule's own status.
    pub fn status(&self) -> RuleStatus {
        if !self.rule.is_grouped() {
            return self.render(&self.own);
        }
        let mut status = self.render_as_of_lease(&self.own);
        if status.status != State::Firing {
            status.pending_since_tick =
                self.stored.alerts.waits_under(self.rule).next().map(|(since, _)| since.0);
        }
        status
    }

    /// Whether the lease has the lists of unwatched keys that the rule's last change refers to. It comes a moment later.
    pub fn knows_every_group(&self) -> bool {
        self.view.epoch >= self.own.epoch || self.own.scopes.iter().all(|scope| scope.crowding.is_none())
    }

    /// The status of any group, whether or not the leader has ever mentioned it. For one that has no change of its own,
    /// this is right only if it [`Self::knows_every_group`].
    pub fn group_status(&self, group: &Group) -> RuleStatus {
        if let Some(last) = self.last_of(group) {
            return self.render(&last);
        }
        let Change { epoch, rules_version, at_unix_ms, .. } = *self.own;
        let (rule, status) = (self.rule.name.clone(), self.status_in_scope(group));
        let (incident, holders, scopes) = Default::default();
        self.render_as_of_lease(&Change {
            epoch,
            rule,
            group: group.clone(),
            rules_version,
            at_unix_ms,
            status,
            incident,
            holders,
            scopes,
        })
    }

    /// The same, but `None` until the lease that it needs has come.
    pub fn look_up(&self, group: &Group) -> Option<RuleStatus> {
        (self.knows_every_group() || self.last_of(group).is_some()).then(|| self.group_status(group))
    }

    /// A group's own change, if one is in force.
    pub fn last_of(&self, group: &Group) -> Option<Cow<'a, Change>> {
        Some(self.statuses.of_group(&self.rule.name, group)?.change())
    }

    /// The groups that fire, or whose partial finding is across.
    pub fn groups_across(&self) -> BTreeSet<Group> {
        self.groups_with(is_across)
    }

    /// The groups that are waiting out `for`, over all their sites or over those at hand.
    pub fn groups_pending(&self) -> BTreeSet<Group> {
        self.pending().collect()
    }

    /// So many groups that are across, or else pending. It does not go through the others.
    pub fn some_active_groups(&self, count: usize) -> BTreeSet<Group> {
        self.each_with(is_across).chain(self.pending()).take(count).collect()
    }

    /// The groups whose page is still open, although the data at hand are not across.
    pub fn groups_unresolved(&self) -> BTreeSet<Group> {
        self.groups_with(is_unresolved)
    }

    /// The groups that are UNCERTAIN because they have their records and no value.
    pub fn groups_out_of_domain(&self) -> BTreeSet<Group> {
        self.groups_with(|last| last.status.is_out_of_domain())
    }

    /// The groups that have a status of their own and are no calm key.
    pub fn groups_with_a_status(&self) -> BTreeSet<Group> {
        self.groups_with(|last| !(self.rule.is_keyed() && last.is_calm()))
    }

    /// How many groups fire, have a partial finding that is across, are pending, are unresolved, and have no value.
    pub fn group_counts(&self) -> GroupCounts {
        let pending = self.stored.alerts.waits_under(self.rule).map(|(_, count)| count).sum();
        GroupCounts { pending, ..self.statuses.counts_of(&self.rule.name) }
    }

    fn groups_with(&self, is_wanted: impl Fn(&Change) -> bool) -> BTreeSet<Group> {
        self.each_with(is_wanted).collect()
    }

    /// The test is given a change that is [like](crate::Published::like) each group's.
    fn each_with(&self, is_wanted: impl Fn(&Change) -> bool) -> impl Iterator<Item = Group> {
        self.statuses
            .of_groups(&self.rule.name)
            .filter(move |last| is_wanted(last.like()))
            .map(OfGroup::to_group)
    }

    /// The groups that are waiting out `for`, as far as their waits have survived any edit.
    fn pending(&self) -> impl Iterator<Item = Group> {
        let waits = |row: &&StateRow| {
            let state = row.state().filter(|state| state.opening.is_some());
            state.is_some_and(|state| self.in_force(&state, &row.to_group()).opening.is_some())
        };
        let waiting = self.stored.alerts.of_rule(&self.rule.name).filter(waits);
        let is_pending =
            |group: &Group| !group.is_empty() && !self.last_of(group).is_some_and(|last| is_across(&last));
        waiting.map(OfGroup::to_group).filter(is_pending)
    }

    /// What is left of a group's stored state under the rule that it is judged by.
    fn in_force(&self, state: &AlertState, group: &Group) -> AlertState {
        if !self.rule.has_own_limits() || group.is_empty() {
            return state.under(self.rule);
        }
        state.under(&self.limits().rule_of(group.split(self.rule).0.as_ref()))
    }

    /// The limits of its keys.
    pub fn limits(&self) -> &Limits {
        self.limits.get_or_init(|| Limits::new(Arc::new(self.rule.clone()), &self.stored.tables))
    }

    /// What the rule's last change says of a group that has none of its own.
    fn status_in_scope(&self, group: &Group) -> Status {
        let unwatched = |reason| Status::Uncertain { reason, missing: Vec::new(), partial: None };
        let (key, labels) = group.split(self.rule);
        let Some((key, scope)) = key.zip(self.own.scope(&labels)) else { return unwatched(Reason::NoSites) };
        match &scope.crowding {
            _ if key.as_bytes().len() > self.rule.key_limits.max_key_bytes => unwatched(Reason::KeyTooLong),
            Some(crowding) if self.is_listed(crowding, &key) => unwatched(crowding.reason.clone()),
            _ => scope.status.clone(),
        }
    }

    fn is_listed(&self, crowding: &Crowding, key: &GroupKey) -> bool {
        let keys = self.live.unwatched_in(self.rule.fingerprint, crowding.list);
        keys.is_none_or(|keys| keys.contains(key.as_bytes()))
    }

    /// For a status that speaks of more groups than were cut: only the lease says how far all of those are checked.
    fn render_as_of_lease(&self, last: &Change) -> RuleStatus {
        let mut status =
            RuleStatus { checked_through_tick: self.live.checked_through.0, ..self.render(last) };
        for name in render::names_in_group(&self.live.excluded, &last.group, &self.stored.fleet) {
            if !status.excluded_sites.contains(&name) {
                status.excluded_sites.push(name);
            }
        }
        status
    }

    fn render(&self, last: &Change) -> RuleStatus {
        let mut status = render::status(last, self.live, self.view, &self.stored.fleet);
        status.unresolved = is_unresolved(last);
        if let Some(state) = self.stored.alerts.of_group(&last.rule, &last.group) {
            render::add_waits(&mut status, &self.in_force(&state, &last.group));
        }
        status
    }
}
