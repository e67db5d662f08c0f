//! A rule and its groups as this replica may serve them: the stored changes and waits, with the leader's view on top.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Mutex, PoisonError};

use safezone_protocol::store::{AlertState, Stored};
use safezone_protocol::timing::{CUT_DEADLINE_MS, PATIENCE_MS, READ_LEASE_MS};
use safezone_protocol::{
    AlertId, Caveat, Change, Decision, Epoch, Group, Reason, RuleView, SiteId, Status, Tick, View,
};
use safezone_rules::Rule;

use crate::json::{GroupCounts, RuleStatus, State, Subject};
use crate::render;
use crate::{History, LocalCopy, Published, Statuses};

/// How long after a term's first change its first cuts have been stored, although a site does not answer.
const FIRST_CUTS_MS: u64 = CUT_DEADLINE_MS + PATIENCE_MS;

/// A rule that has a status in the leader's term.
pub struct ServedRule<'a> {
    /// Its definition.
    pub rule: &'a Rule,
    /// The leader's view of it.
    pub live: &'a RuleView,
    last: &'a Change,
    view: &'a View,
    copy: Contents<'a>,
}

/// The parts of a copy of the store that statuses are served from.
#[derive(Clone, Copy)]
struct Contents<'a> {
    stored: &'a Stored,
    statuses: &'a Statuses,
    history: &'a History,
    first_waits: Option<&'a FirstWaits>,
}

/// When the longest wait of each grouped rule began, for those that have been asked about since the store last changed.
///
/// Finding it means a look at every group that is pending, and a rule's status must be cheap however many ask for it.
#[derive(Clone, Debug, Default)]
pub struct FirstWaits(Arc<Mutex<HashMap<String, Option<Tick>>>>);

impl FirstWaits {
    fn get_or_find(&self, rule: &Rule, find: impl FnOnce() -> Option<Tick>) -> Option<Tick> {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner).entry(rule.name.clone()).or_insert_with(find)
    }
}

impl<'a> Contents<'a> {
    fn rules(self, view: &'a View) -> impl Iterator<Item = ServedRule<'a>> {
        let live: HashMap<_, _> = view.rules.iter().map(|live| (&live.name, live)).collect();
        let rules = self.stored.rules.set.rules().iter();
        rules.filter_map(move |rule| self.serve(view, rule, live.get(&rule.name)?))
    }

    fn serve(self, view: &'a View, rule: &'a Rule, live: &'a RuleView) -> Option<ServedRule<'a>> {
        let last = covered(self.statuses.of_rule(&rule.name)?, view)?;
        Some(ServedRule { rule, live, last, view, copy: self })
    }
}

/// A [`ServedRule`] that needs no lock on the copy of the store, and has no history.
///
/// Listing 100,000 groups takes so long that the leader's commits would stall behind that lock.
pub struct DetachedRule {
    name: String,
    view: View,
    stored: Stored,
    statuses: Statuses,
    history: History,
}

impl DetachedRule {
    /// The rule, as it was when it was detached.
    pub fn served(&self) -> ServedRule<'_> {
        let Self { stored, statuses, history, .. } = self;
        let mut rules = Contents { stored, statuses, history, first_waits: None }.rules(&self.view);
        rules.find(|served| served.rule.name == self.name).expect("it was served from these same parts")
    }
}

/// A copy of the store, and the read lease that covers it.
pub struct Leased<'a> {
    /// The read lease.
    pub view: &'a View,
    /// The copy.
    pub copy: &'a LocalCopy,
}

impl<'a> Leased<'a> {
    /// The two together, if the lease is of the copy's term, names no later change, and still holds at `unix_ms`.
    pub fn new(view: &'a View, copy: &'a LocalCopy, unix_ms: u64) -> Option<Self> {
        let is_covered = copy.stored.term == view.term && copy.stored.epoch >= view.epoch;
        (is_covered && unix_ms < view.until_unix_ms).then_some(Self { view, copy })
    }

    /// One rule, if it has a status yet.
    pub fn rule(&self, rule: &'a Rule) -> Option<ServedRule<'a>> {
        self.contents().serve(self.view, rule, self.view.rules.iter().find(|live| live.name == rule.name)?)
    }

    /// All the rules that have a status, in the file's order.
    pub fn rules(&self) -> impl Iterator<Item = ServedRule<'a>> + use<'a> {
        self.contents().rules(self.view)
    }

    /// The changes that are in force. None while the groups of a rule that the lease leaves out are being stored: that
    /// rule's own change comes after theirs, so its stored status may be seconds out of date. None also while the
    /// leader [awaits its first cuts](Self::awaits_first_cuts).
    pub fn in_force(&self) -> Option<Vec<Arc<Published>>> {
        let LocalCopy { statuses, history, .. } = self.copy;
        let is_of_this_term = |last: &&Arc<Published>| last.stamp.term == self.view.term;
        let newest = history.newest_first().next().map(|last| last.stamp);
        // Every commit has some changes of each rule that has any waiting.
        let last_record = history.newest_first().take_while(|past| Some(past.stamp) == newest);
        let of_groups = last_record.filter(is_of_this_term).filter(|past| !past.change.group.is_empty());
        let mut changing = BTreeSet::from_iter(of_groups.map(|past| &past.change.rule));
        self.view.rules.iter().for_each(|live| _ = changing.remove(&live.name));
        let is_outdated =
            changing.iter().any(|rule| statuses.of_rule(rule).filter(is_of_this_term).is_some());
        (!is_outdated && !self.awaits_first_cuts())
            .then(|| statuses.all().filter(is_of_this_term).cloned().collect())
    }

    /// Whether some rule has no status just after a takeover or an edit, and may only be waiting for a slow site. A rule's own
    /// status comes after those of its groups. One that takes longer, as in a flood, must not hold up the others' events.
    /// See `a_fresh_stream_waits_for_a_new_leaders_first_cuts_and_no_longer`.
    fn awaits_first_cuts(&self) -> bool {
        let LocalCopy { stored, statuses, history, .. } = self.copy;
        let has_status =
            |rule: &Rule| statuses.of_rule(&rule.name).is_some_and(|last| covered(last, self.view).is_some());
        let start = Epoch::start_of(self.view.term);
        // Both times are by the leader's clock.
        let is_recent = |at_ms: u64| self.view.until_unix_ms < at_ms + FIRST_CUTS_MS + READ_LEASE_MS;
        let first = history.change(Epoch(start.0 + 1));
        let is_new = stored.epoch <= start || first.is_some_and(|it| is_recent(it.change.at_unix_ms));
        // An edit's commit ends the statuses of the rules that it redefines, and their next come with a later commit.
        // See `a_fresh_stream_waits_for_the_status_of_a_rule_that_has_just_been_edited_and_no_longer`.
        let edit = self.copy.edits().into_iter().find(|edit| edit.subject == Subject::Rules);
        let is_edited =
            edit.is_some_and(|it| it.at_unix_ms <= self.view.until_unix_ms && is_recent(it.at_unix_ms));
        (is_new || is_edited) && !stored.rules.set.rules().iter().all(has_status)
    }

    fn contents(&self) -> Contents<'a> {
        let LocalCopy { stored, statuses, history, first_waits, .. } = self.copy;
        Contents { stored, statuses, history, first_waits: Some(first_waits) }
    }
}

/// The leader's view does not cover a change from an earlier term: the store may have gone backward since.
fn covered<'a>(last: &'a Published, view: &View) -> Option<&'a Change> {
    (last.stamp.term == view.term).then_some(&last.change)
}

fn has_paged(state: &AlertState) -> bool {
    state.whole.firing || state.paged_over.is_some()
}

impl<'a> ServedRule<'a> {
    /// Takes along what it needs of the copy. This is cheap however many groups it has.
    pub fn detach(&self) -> DetachedRule {
        let name = self.rule.name.clone();
        let (statuses, history) = (self.copy.statuses.only(&name), History::default());
        DetachedRule { name, view: self.view.clone(), stored: self.copy.stored.clone(), statuses, history }
    }

    /// The rule's own status.
    pub fn status(&self) -> RuleStatus {
        let mut status = if self.rule.is_grouped() {
            self.render_without_own_cut(self.last)
        } else {
            self.render(self.last)
        };
        if self.rule.is_grouped() && status.status != State::Firing {
            let find = || self.states().filter_map(|(_, state)| state.pending_since()).min();
            let earliest =
                self.copy.first_waits.map_or_else(find, |known| known.get_or_find(self.rule, find));
            status.pending_since_tick = earliest.map(|tick| tick.0);
        }
        status
    }

    /// Whether the leader's view speaks of the rule's last change. Only the view says which regions and keys a doubt is
    /// about, and it comes a moment after the change.
    pub fn knows_every_group(&self) -> bool {
        !self.rule.is_keyed() || self.view.epoch >= self.last.epoch
    }

    /// The status of any group, whether or not the leader has ever mentioned it. For one that has no change of its own,
    /// this is right only if it [`Self::knows_every_group`].
    pub fn group_status(&self, group: &Group) -> RuleStatus {
        let last = self.last_of(group);
        let is_across = last.and_then(|last| last.status.decision()).is_some_and(|found| found.across);
        // The leader ends the alert of a group that has lost its last site with a SAFE, which says nothing of its value.
        if !is_across && let Some(reason) = self.why_never_watched(group) {
            let status = Status::Uncertain { reason, missing: Vec::new(), partial: None };
            let change = Change { group: group.clone(), status, ..last.unwrap_or(self.last).clone() };
            let checked_through_tick = self.live.checked_through.0;
            return RuleStatus { checked_through_tick, ..render::change(&change, &self.copy.stored.fleet) };
        }
        last.map_or_else(
            || self.render_without_own_cut(&self.implied_change(group)),
            |last| self.render(last),
        )
    }

    /// Why no record could count for a group, whatever the sites receive.
    fn why_never_watched(&self, group: &Group) -> Option<Reason> {
        let (fleet, key) = (&self.copy.stored.fleet, group.split(self.rule).0);
        // The view says nothing of a region that a change of labels has made since.
        let mut sites = fleet.members().filter(|(site, _)| self.names_region_of(*site, group) == Some(true));
        if !sites.any(|(site, _)| fleet.sites[site.index()].group_in(self.rule).is_some()) {
            return Some(Reason::NoSites);
        }
        (key?.as_bytes().len() > self.rule.key_limits.max_key_bytes).then_some(Reason::KeyTooLong)
    }

    /// The groups that fire, or whose partial finding is across.
    pub fn groups_across(&self) -> BTreeSet<&'a Group> {
        let across =
            self.group_changes().filter(|last| last.status.decision().is_some_and(|found| found.across));
        across.map(|last| &last.group).collect()
    }

    /// The groups that are waiting out `for`, over all their sites or over those at hand.
    pub fn groups_pending(&self) -> BTreeSet<&'a Group> {
        let is_pending = |group, state: &AlertState| {
            let is_across =
                self.last_of(group).and_then(|last| last.status.decision()).is_some_and(|it| it.across);
            !is_across && state.pending_since().or(state.partial.pending_since()).is_some()
        };
        let pending = self.states().filter(|(group, state)| !group.is_empty() && is_pending(group, state));
        pending.map(|(group, _)| group).collect()
    }

    /// The groups whose page is still open, although the data at hand are not across.
    pub fn groups_unresolved(&self) -> BTreeSet<&'a Group> {
        let is_unresolved = |(group, state): &(&Group, AlertState)| match self.last_of(group) {
            Some(last) => self.is_unresolved(last, state),
            // A key that is not across has no change of its own in force.
            None => {
                !group.is_empty()
                    && has_paged(state)
                    && self.is_unresolved(&self.implied_change(group), state)
            }
        };
        self.states().filter(is_unresolved).map(|(group, _)| group).collect()
    }

    fn is_unresolved(&self, last: &Change, state: &AlertState) -> bool {
        let has_not_turned = || state.paged_over.is_some() || self.copy.statuses.is_unturned(&last.alert());
        let pages_itself = last.group.is_empty() != self.rule.is_grouped();
        matches!(last.status, Status::Uncertain { .. })
            && !last.status.decision().is_some_and(|found| found.across)
            && has_paged(state)
            && pages_itself
            && (!self.rule.resolve_on_partial || has_not_turned())
    }

    /// The groups that are UNCERTAIN because they have their records and no value.
    pub fn groups_out_of_domain(&self) -> BTreeSet<&'a Group> {
        self.group_changes().filter(|last| last.status.is_out_of_domain()).map(|last| &last.group).collect()
    }

    /// The groups that have a status of their own: those that are across or have no value, and every group of site labels alone.
    pub fn groups_with_a_status(&self) -> BTreeSet<&'a Group> {
        self.group_changes().map(|last| &last.group).collect()
    }

    /// How many groups fire, have a partial finding that is across, are pending, are unresolved, and have no value.
    pub fn group_counts(&self) -> GroupCounts {
        let (pending, unresolved) = (self.groups_pending().len(), self.groups_unresolved().len());
        let mut counts = GroupCounts { pending, unresolved, ..GroupCounts::default() };
        for last in self.group_changes() {
            match &last.status {
                Status::Firing(_) => counts.firing += 1,
                Status::Uncertain { partial: Some(found), .. } if found.across => counts.partial += 1,
                status if status.is_out_of_domain() => counts.out_of_domain += 1,
                Status::Safe(_) | Status::Uncertain { .. } => {}
            }
        }
        counts
    }

    /// A group's own change, if one is in force.
    pub fn last_of(&self, group: &Group) -> Option<&'a Change> {
        covered(self.copy.statuses.of_group(&self.rule.name, group)?, self.view)
    }

    fn group_changes(&self) -> impl Iterator<Item = &'a Change> {
        self.copy.statuses.of_groups(&self.rule.name).filter_map(|last| covered(last, self.view))
    }

    /// The stored states of the rule and its groups, as far as they have survived any edit.
    fn states(&self) -> impl Iterator<Item = (&'a Group, AlertState)> {
        let from_first = self.copy.stored.alerts.range(AlertId::of_rule(&self.rule.name)..);
        let own = from_first.take_while(|(id, _)| id.rule == self.rule.name);
        own.map(|(id, state)| (&id.group, state.under(self.rule)))
    }

    /// A group with no status of its own is UNCERTAIN while its own sites are in doubt, and otherwise SAFE. It has no value,
    /// since the sites never had to speak of it.
    fn implied_change(&self, group: &Group) -> Change {
        let mut change = Change { group: group.clone(), ..self.last.clone() };
        let calm = |found: Decision| Decision { cut: found.cut, ..Decision::default() };
        change.status = match change.status {
            Status::Safe(found) | Status::Firing(found) | Status::Uncertain { partial: Some(found), .. }
                if self.is_spared_by_flood(group) == Some(true) =>
            {
                Status::Safe(calm(found))
            }
            // A rule fires whatever it cannot see, so only the view says that some of its keys are not watched.
            // A group that has no value has a change of its own, so this one is not that.
            Status::Safe(found)
            | Status::Firing(found)
            | Status::Uncertain { reason: Reason::Undefined(_), partial: Some(found), .. } => {
                match &self.live.reason {
                    Some(reason) if *reason != Reason::OUT_OF_DOMAIN && !self.is_doubt_elsewhere(group) => {
                        Status::Uncertain { reason: reason.clone(), missing: Vec::new(), partial: None }
                    }
                    _ => Status::Safe(calm(found)),
                }
            }
            Status::Uncertain { partial: Some(found), .. } if self.is_doubt_elsewhere(group) => {
                Status::Safe(calm(found))
            }
            Status::Uncertain { reason, missing, partial } => {
                // The rule's finding says nothing of a key that is not watched.
                // See `a_key_that_had_no_room_is_not_answered_as_not_across`.
                let partial = partial
                    .filter(|found| !self.may_be_unwatched(group) && !self.may_be_withheld(&reason, found));
                Status::Uncertain { reason, missing, partial: partial.map(calm) }
            }
        };
        change
    }

    /// Whether a site by which the view names a region is in this group's. `None` if the view may be from before that site
    /// got its labels, and they make a difference.
    fn names_region_of(&self, site: SiteId, group: &Group) -> Option<bool> {
        let fleet = &self.copy.stored.fleet;
        let is_own = render::is_in_group(site, group, fleet);
        let former =
            fleet.former.get(&site).filter(|_| !self.view.was_granted_after(fleet.regrouped.end_ms()));
        let was_own = former.map(|old| old.group_in(self.rule) == Some(group.split(self.rule).1));
        Some(is_own).filter(|_| was_own.is_none_or(|was_own| was_own == is_own))
    }

    /// If the only doubt in this group's region is about keys that are not watched, whether its key is none of them.
    fn is_spared_by_flood(&self, group: &Group) -> Option<bool> {
        let is_own = |site: &&SiteId| self.names_region_of(**site, group) == Some(true);
        let key = group.split(self.rule).0?;
        let region = self.live.unwatched.iter().flat_map(|it| &it.regions).find(is_own);
        let unwatched = region.and_then(|site| self.live.unwatched_in(self.rule.fingerprint, *site));
        unwatched.map(|keys| !keys.contains(key.as_bytes()))
    }

    /// Whether this group's key may be one that is not watched, whatever else is in doubt.
    fn may_be_unwatched(&self, group: &Group) -> bool {
        let is_listed = || {
            let both = self.live.unwatched.as_ref().zip(group.split(self.rule).0);
            both.is_some_and(|(unwatched, key)| unwatched.keys.contains(key.as_bytes()))
        };
        self.is_spared_by_flood(group).map_or_else(is_listed, |is_spared| !is_spared)
    }

    /// Whether a key with no change of its own may be across on the part of its window that is known, given its rule's
    /// finding. The leader withholds such a total, and does not say which keys have one. A rule's finding that has no side
    /// shows that some do, unless a flood explains it. One that is across does not show whether any does.
    /// See `a_key_whose_total_may_be_withheld_is_not_answered_as_not_across`.
    fn may_be_withheld(&self, reason: &Reason, found: &Decision) -> bool {
        let is_total = !self.rule.condition.statistic.is_per_record();
        let lacks_older_part =
            matches!(reason, Reason::Incomplete(_, Caveat::LacksField(_) | Caveat::ShortLog));
        is_total
            && if found.has_side() {
                found.across && lacks_older_part
            } else {
                lacks_older_part || self.live.unwatched.is_none()
            }
    }

    /// Whether the rule is UNCERTAIN only for other regions than this group's.
    fn is_doubt_elsewhere(&self, group: &Group) -> bool {
        let is_elsewhere = |&site| self.names_region_of(site, group) == Some(false);
        !self.live.doubted.is_empty() && self.live.doubted.iter().all(is_elsewhere)
    }

    /// The cut that such a status names may be of one region alone, and says nothing of how far the others are checked,
    /// or of which of their sites are excluded.
    fn render_without_own_cut(&self, last: &Change) -> RuleStatus {
        let mut status =
            RuleStatus { checked_through_tick: self.live.checked_through.0, ..self.render(last) };
        for name in render::names_in_group(&self.live.excluded, &last.group, &self.copy.stored.fleet) {
            if !status.excluded_sites.contains(&name) {
                status.excluded_sites.push(name);
            }
        }
        status
    }

    fn render(&self, last: &Change) -> RuleStatus {
        let mut status = render::status(last, self.live, self.view, &self.copy.stored.fleet);
        let state = self.copy.stored.alerts.get(&last.alert());
        if let Some(state) = state.map(|state| state.under(self.rule)) {
            render::add_waits(&mut status, &state);
            status.unresolved = self.is_unresolved(last, &state);
        }
        status
    }

    /// The same as [`Self::group_status`], but a group that has recovered shows that change, with its epoch and value.
    /// This searches the history, so it is for one group at a time. It gives `None` until the view that it needs has come.
    pub fn look_up(&self, group: &Group) -> Option<RuleStatus> {
        (self.knows_every_group() || self.last_of(group).is_some()).then(|| self.latest_status(group))
    }

    fn latest_status(&self, group: &Group) -> RuleStatus {
        let status = self.group_status(group);
        let of_this_term = self.copy.history.newest_first().map_while(|past| covered(past, self.view));
        let mut of_group = of_this_term.filter(|past| past.group == *group && past.rule == self.rule.name);
        let Some(past) = of_group.next() else { return status };
        let (own, is_newer) = (self.render(past), past.epoch.0 > status.epoch);
        // The leader lets go of keys that have ended while a site is missing, if there are too many. They have no state then.
        // See the plan `key-that-was-let-go-stays-uncertain`.
        let is_let_go = !is_newer && !self.copy.stored.alerts.contains_key(&past.alert());
        match (own.status, status.status) {
            // The leader ends any other doubt about a key with another change of that key. The view may be older than both.
            (State::Uncertain, State::Safe)
                if !is_let_go && past.rules_version >= self.last.rules_version =>
            {
                RuleStatus { epoch: own.epoch.max(status.epoch), ..own }
            }
            _ if !is_newer => status,
            (State::Safe, State::Safe) => own,
            (State::Uncertain, State::Uncertain) => {
                RuleStatus { reason: status.reason, reason_code: status.reason_code, ..own }
            }
            _ => RuleStatus { epoch: own.epoch, ..status },
        }
    }
}
