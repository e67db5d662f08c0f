//! The changes that are still in force. They are kept whatever their age.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use safezone_protocol::{AlertId, Change, Epoch, Group, Status};

use crate::Published;

/// The last change of each rule, and of each group that has more to say than its rule does.
#[derive(Clone, Debug, Default)]
pub struct Statuses {
    /// A reader may take a rule's away with it. They are then copied at the next change.
    rules: BTreeMap<String, Arc<BTreeMap<Group, Arc<Published>>>>,
    /// The versions of the last two changes of rules, and the rules that each removed or redefined.
    ended: [(u64, BTreeSet<String>); 2],
    /// The alerts without a key that were FIRING, and have had no partial finding across since that could turn back.
    unturned: BTreeSet<AlertId>,
    /// The last change that was taken in.
    epoch: Epoch,
}

impl Statuses {
    /// A rule's own last change.
    pub fn of_rule(&self, rule: &str) -> Option<&Arc<Published>> {
        self.of_group(rule, &Group::default())
    }

    /// A group's last change, if it is in force.
    pub fn of_group(&self, rule: &str, group: &Group) -> Option<&Arc<Published>> {
        self.rules.get(rule)?.get(group)
    }

    /// Those of a rule's groups, in the order of their values.
    pub fn of_groups(&self, rule: &str) -> impl Iterator<Item = &Arc<Published>> {
        let all = self.rules.get(rule).into_iter().flat_map(|statuses| statuses.values());
        all.filter(|last| !last.change.group.is_empty())
    }

    /// Those of all rules and groups.
    pub fn all(&self) -> impl Iterator<Item = &Arc<Published>> {
        self.rules.values().flat_map(|statuses| statuses.values())
    }

    /// Those of one rule alone. This is cheap however many they are.
    pub fn only(&self, rule: &str) -> Self {
        let own = self.rules.get_key_value(rule).map(|(name, statuses)| (name.clone(), statuses.clone()));
        let unturned = self.unturned.range(AlertId::of_rule(rule)..).take_while(|id| id.rule == rule);
        Self { rules: own.into_iter().collect(), unturned: unturned.cloned().collect(), ..Self::default() }
    }

    /// Whether it is sure that `resolve_on_partial` has not resolved the page of an alert since it was last FIRING.
    pub fn is_unturned(&self, id: &AlertId) -> bool {
        self.unturned.contains(id)
    }

    /// Takes in the next change.
    pub fn update(&mut self, published: &Arc<Published>) {
        let change = &published.change;
        // A replica that starts after a sweep lacks some changes, and a turn may be among them.
        if std::mem::replace(&mut self.epoch, change.epoch) != published.previous {
            self.unturned.clear();
        }
        // One commit can hold both a new definition and the last changes under the old one. Those that were decided
        // while it was on its way come with the next commit, which may hold another edit.
        if self
            .ended
            .iter()
            .any(|(version, rules)| change.rules_version < *version && rules.contains(&change.rule))
        {
            return;
        }
        let statuses = Arc::make_mut(self.rules.entry(change.rule.clone()).or_default());
        if stays_in_force(change) && !only_ends_an_alert(published) {
            statuses.insert(change.group.clone(), published.clone());
        } else {
            statuses.remove(&change.group);
        }
        match &change.status {
            _ if !has_no_key(change) => {}
            Status::Firing(_) => _ = self.unturned.insert(change.alert()),
            Status::Uncertain { partial, .. } if !partial.as_ref().is_some_and(|found| found.across) => {}
            Status::Uncertain { .. } | Status::Safe(_) => _ = self.unturned.remove(&change.alert()),
        }
    }

    /// A status says nothing about a rule that has since been removed, or given another meaning.
    pub fn end(&mut self, version: u64, rules: BTreeSet<String>) {
        self.rules.retain(|name, _| !rules.contains(name));
        self.unturned.retain(|id| !rules.contains(&id.rule));
        self.ended = [std::mem::take(&mut self.ended[1]), (version, rules)];
    }

    /// Drops the changes that a checkpoint does not list: whatever replaced them may have been deleted.
    pub(crate) fn keep_only(&mut self, in_force: &BTreeSet<Epoch>) {
        self.rules.retain(|_, statuses| {
            Arc::make_mut(statuses).retain(|_, last| in_force.contains(&last.change.epoch));
            !statuses.is_empty()
        });
    }
}

fn has_no_key(change: &Change) -> bool {
    change.group.0.iter().all(|(name, _)| name.starts_with("site."))
}

/// Keys come from outside, so a group with a key is kept only while it is across or has no value. After that its status follows from
/// its rule's. Groups of site labels alone are few, and each has a status of its own.
fn stays_in_force(change: &Change) -> bool {
    has_no_key(change)
        || change.status.decision().is_some_and(|decision| decision.across)
        || change.status.is_out_of_domain()
}

/// The leader ends the alert of a group that nothing watches any more with a SAFE over no site. That resolves its page, and
/// says nothing of its value. See `a_group_that_nothing_watches_any_more_does_not_stay_safe`.
fn only_ends_an_alert(published: &Published) -> bool {
    let Change { group, status: Status::Safe(decision), .. } = &*published.change else { return false };
    !group.is_empty()
        && decision.value.is_none()
        && decision.cut.inputs.is_empty()
        && published.inputs().is_ok_and(|inputs| inputs.is_empty())
}
