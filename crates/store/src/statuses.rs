//! The changes that are still in force. They are kept whatever their age.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, PoisonError, RwLock};

use safezone_protocol::store::{Alerts, GroupMap, Inheritance};
use safezone_protocol::{AlertId, Change, Cut, Epoch, Group, Incident, SiteId, Status, Term, Tick};

use crate::Published;
use crate::json::GroupCounts;
use crate::record::Epochs;

/// A new leader is given stored cuts with about so many sites' inputs in all, which take 64 MiB.
const INHERITED_INPUTS_MAX: usize = 1 << 21;

/// The last change of each rule, and of each group that has more to say than its rule does. A clone is cheap however
/// many groups there are.
#[derive(Clone, Debug, Default)]
pub struct Statuses {
    rules: BTreeMap<String, OfRule>,
    /// The versions of the last two changes of rules, and the rules that each removed or redefined.
    ended: [(u64, BTreeSet<String>); 2],
}

#[derive(Clone, Debug, Default)]
struct OfRule {
    own: Option<Published>,
    groups: GroupMap<Published>,
    /// Those of `groups`. A wait is no change, so none is pending.
    counts: GroupCounts,
    /// Whether keys have had calm changes since `own`. The rule's next change speaks for those keys, so that none is kept for ever,
    /// and none ever goes back to an earlier epoch.
    has_calm_keys: bool,
    /// The groups' changes in the records that are being taken in together.
    unsettled: Vec<Published>,
    /// See [`Inheritance::last_certain`].
    last_certain: Epoch,
}

/// The changes of the keys that are not calm, from a term on.
#[derive(Debug)]
pub(crate) struct Lasting {
    statuses: Statuses,
    since: Term,
    cuts: RwLock<UnpackedCuts>,
}

/// The cuts that have been read. Thousands of keys may share one.
#[derive(Debug, Default)]
struct UnpackedCuts {
    /// By [their inputs' address](Published::inputs_address), and the rest of the cut.
    by_inputs: HashMap<(usize, Tick, u64, Vec<SiteId>), Arc<Cut>>,
    inputs: usize,
}

impl Lasting {
    fn includes(&self, last: &Published) -> bool {
        last.stamp().term >= self.since && has_key(last.like()) && !last.like().is_calm()
    }
}

impl Inheritance for Lasting {
    fn change_of(&self, id: &AlertId) -> Option<Change> {
        Some(
            self.statuses
                .of_group(&id.rule, &id.group)
                .filter(|last| self.includes(last))?
                .change()
                .into_owned(),
        )
    }

    fn is_calm(&self, id: &AlertId) -> bool {
        self.statuses.of_group(&id.rule, &id.group).is_none_or(is_of_calm_key)
            && id.group.0.iter().any(|(name, _)| is_field(name))
    }

    fn cut_of(&self, id: &AlertId) -> Option<Arc<Cut>> {
        let last = self.statuses.of_group(&id.rule, &id.group).filter(|last| self.includes(last))?;
        let bare = &last.like().status.decision()?.cut;
        let key = (last.inputs_address(), bare.tick, bare.fleet_version, bare.excluded.clone());
        if let Some(cut) = self.cuts.read().unwrap_or_else(PoisonError::into_inner).by_inputs.get(&key) {
            return Some(cut.clone());
        }
        let mut cuts = self.cuts.write().unwrap_or_else(PoisonError::into_inner);
        if cuts.by_inputs.contains_key(&key) || cuts.inputs >= INHERITED_INPUTS_MAX {
            return cuts.by_inputs.get(&key).cloned();
        }
        let cut = Arc::new(Cut { inputs: last.inputs().ok()?, ..Cut::clone(bare) });
        cuts.inputs += cut.inputs.len();
        Some(cuts.by_inputs.entry(key).or_insert(cut).clone())
    }

    fn last_certain(&self, rule: &str) -> Epoch {
        self.statuses.rules.get(rule).map(|it| it.last_certain).unwrap_or_default()
    }
}

impl Statuses {
    /// A rule's own last change.
    pub fn of_rule(&self, rule: &str) -> Option<&Published> {
        self.rules.get(rule)?.own.as_ref()
    }

    /// A group's last change, if it is in force.
    pub fn of_group(&self, rule: &str, group: &Group) -> Option<&Published> {
        self.rules.get(rule)?.groups.get(group)
    }

    /// Those of a rule's groups.
    pub fn of_groups(&self, rule: &str) -> impl Iterator<Item = &Published> + use<'_> {
        self.rules.get(rule).into_iter().flat_map(|statuses| statuses.groups.iter())
    }

    /// How many of a rule's groups have each kind of status.
    pub(crate) fn counts_of(&self, rule: &str) -> GroupCounts {
        self.rules.get(rule).map(|statuses| statuses.counts).unwrap_or_default()
    }

    /// Those of all rules and groups.
    pub fn all(&self) -> impl Iterator<Item = &Published> {
        self.rules.values().flat_map(|statuses| statuses.own.iter().chain(statuses.groups.iter()))
    }

    /// The same without those of calm keys, which a client need not be told.
    pub(crate) fn notable(&self) -> impl Iterator<Item = &Published> {
        self.all().filter(|last| !is_of_calm_key(last))
    }

    /// The same for one rule.
    pub(crate) fn notable_of(&self, rule: &str) -> impl Iterator<Item = &Published> + use<'_> {
        self.of_rule(rule).into_iter().chain(self.of_groups(rule)).filter(|last| !is_of_calm_key(last))
    }

    /// How many groups have one.
    pub(crate) fn group_count(&self) -> usize {
        self.rules.values().map(|statuses| statuses.groups.len()).sum()
    }

    /// What a new leader need not restate. It judges the keys that have a state, so the change of any other would stand
    /// for ever. If there is one, this gives nothing.
    pub(crate) fn lasting(&self, since: Term, states: &Alerts) -> Option<Lasting> {
        let lasting = Lasting { statuses: self.clone(), since, cuts: RwLock::default() };
        let mut rules = self.rules.iter();
        rules
            .all(|(rule, it)| states.cover(rule, &it.groups, |last| lasting.includes(last)))
            .then_some(lasting)
    }

    /// Takes in the next change, to be [settled](Self::settle). `restated_in` is the last term that restates every key.
    pub(crate) fn update(&mut self, published: &Published, restated_in: Term) {
        let change = published.like();
        // One commit can hold both a new definition and the last changes under the old one. Those that were decided
        // while it was on its way come with the next commit, which may hold another edit.
        if self
            .ended
            .iter()
            .any(|(version, rules)| change.rules_version < *version && rules.contains(&change.rule))
        {
            return;
        }
        if change.status == Status::RULE_REMOVED {
            return;
        }
        let statuses = match self.rules.get_mut(&change.rule) {
            Some(statuses) => statuses,
            None => self.rules.entry(change.rule.clone()).or_default(),
        };
        let mut all = change.scopes.iter().map(|scope| &scope.status).chain([&change.status]);
        if all.any(|status| !matches!(status, Status::Uncertain { .. })) {
            statuses.last_certain = statuses.last_certain.max(published.epoch());
        }
        if change.group.is_empty() {
            statuses.set_own(published, restated_in);
        } else {
            statuses.unsettled.push(published.clone());
        }
    }

    /// Brings the groups up to the last change that has been taken in.
    pub(crate) fn settle(&mut self) {
        self.rules.values_mut().for_each(|it| it.settle(only_ends_an_alert));
    }

    /// A status says nothing about a rule that has since been removed, or given another meaning.
    pub(crate) fn end(&mut self, version: u64, rules: BTreeSet<String>) {
        self.rules.retain(|name, _| !rules.contains(name));
        self.ended = [std::mem::take(&mut self.ended[1]), (version, rules)];
    }

    /// Drops the changes that a checkpoint does not list: whatever replaced them may have been deleted.
    pub(crate) fn keep_only(&mut self, in_force: &Epochs) {
        for statuses in self.rules.values_mut() {
            statuses.unsettled.retain(|last| in_force.contains(last.epoch()));
            statuses.own.take_if(|own| !in_force.contains(own.epoch()));
            statuses.retain_groups(|last| in_force.contains(last.epoch()));
        }
    }
}

impl OfRule {
    fn set_own(&mut self, published: &Published, restated_in: Term) {
        self.settle(|last| only_ends_an_alert(last) || is_of_calm_key(last));
        if std::mem::take(&mut self.has_calm_keys) {
            self.retain_groups(|last| !is_of_calm_key(last));
        }
        // A leader has judged all of a rule's groups by the time that it first states the rule itself.
        let term = published.stamp().term;
        if self.own.replace(published.clone()).is_none_or(|old| old.stamp().term != term) {
            self.retain_groups(|last| {
                last.stamp().term >= if has_key(last.like()) { restated_in } else { term }
            });
        }
    }

    fn settle(&mut self, is_removal: fn(&Published) -> bool) {
        self.groups.apply(std::mem::take(&mut self.unsettled), is_removal, |last, step| {
            count(&mut self.counts, last.like(), step);
            self.has_calm_keys |= is_of_calm_key(last);
        });
    }

    fn retain_groups(&mut self, stays: impl Fn(&Published) -> bool) {
        self.groups.retain(|last| {
            stays(last) || {
                count(&mut self.counts, last.like(), -1);
                false
            }
        });
    }
}

fn count(counts: &mut GroupCounts, change: &Change, step: isize) {
    let is_firing = matches!(change.status, Status::Firing(_));
    for (count, applies) in [
        (&mut counts.firing, is_firing),
        (&mut counts.partial, !is_firing && is_across(change)),
        (&mut counts.unresolved, is_unresolved(change)),
        (&mut counts.out_of_domain, change.status.is_out_of_domain() && !is_across(change)),
    ] {
        *count = count.saturating_add_signed(step * isize::from(applies));
    }
}

pub(crate) fn is_across(change: &Change) -> bool {
    change.status.decision().is_some_and(|found| found.across)
}

/// Whether its page is open, although the data at hand are not across.
pub(crate) fn is_unresolved(change: &Change) -> bool {
    change.incident.is_some_and(Incident::is_live) && !is_across(change)
}

fn is_of_calm_key(published: &Published) -> bool {
    published.like().is_calm() && has_key(published.like())
}

fn has_key(change: &Change) -> bool {
    change.group.0.iter().any(|(name, _)| is_field(name))
}

fn is_field(name: &str) -> bool {
    !name.starts_with("site.")
}

/// The leader ends the alert of a group that nothing watches any more with a SAFE over no site. That resolves its page, and
/// says nothing of its value. See `a_group_that_nothing_watches_any_more_does_not_stay_safe`.
fn only_ends_an_alert(published: &Published) -> bool {
    let Change { group, status: Status::Safe(decision), .. } = published.like() else { return false };
    !group.is_empty()
        && published.value().is_none()
        && decision.cut.inputs.is_empty()
        && published.inputs().is_ok_and(|inputs| inputs.is_empty())
}
