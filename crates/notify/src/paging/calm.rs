//! Which rules and groups are known to be SAFE. Only a page that has lost its incident needs that.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use safezone_protocol::store::Stored;
use safezone_protocol::{AlertId, Change, Status};
use safezone_rules::Rule;

use super::lacks::Lacks;

#[derive(Clone, Debug, Default)]
pub(super) struct Calm {
    /// Each rule's own last change that this leader has seen.
    last_changes: HashMap<String, Arc<Change>>,
    /// The groups of site labels alone whose last change was UNCERTAIN. Every leader says that of each of them anew.
    uncertain_groups: BTreeSet<AlertId>,
    /// By rule, in this term.
    lacks: HashMap<String, Lacks>,
    now_ms: u64,
}

impl Calm {
    /// True if some rule's SAFE has come to count since the last call.
    pub fn note_time(&mut self, now_ms: u64) -> bool {
        let passed = std::mem::replace(&mut self.now_ms, now_ms) + 1..=now_ms;
        self.lacks.values().any(|it| passed.contains(&it.end_ms()))
    }

    /// Takes in what a change shows to be lacking.
    pub fn note_lacks(&mut self, rule: &Rule, change: &Change, stored: &Stored) {
        if change.group.is_empty() && change.epoch.term() >= stored.term {
            self.lacks.entry(rule.name.clone()).or_default().note(self.now_ms, rule, change, stored);
        }
    }

    pub fn note(&mut self, change: &Arc<Change>) {
        if change.group.is_empty() {
            self.last_changes.insert(change.rule.clone(), change.clone());
        } else if change.group.0.iter().all(|(name, _)| name.starts_with("site.")) {
            if matches!(change.status, Status::Uncertain { .. }) {
                self.uncertain_groups.insert(change.alert());
            } else {
                self.uncertain_groups.remove(&change.alert());
            }
        }
    }

    /// Whether the rule's last change and the stored states together show that. All its changes must have been noted.
    pub fn is_safe(&self, rule: &Rule, id: &AlertId, stored: &Stored) -> bool {
        // A SAFE that waits out its `for` has a state too. After a restore, its incident may have paged already.
        let has_state = stored.alerts.get(id).is_some_and(|state| !state.has_ended());
        let is_group = rule.is_grouped() && !id.group.is_empty();
        let last = self.last_changes.get(&rule.name).filter(|last| last.epoch.term() >= stored.term);
        let is_certain = last.is_some_and(|last| match last.status {
            Status::Safe(_) => true,
            Status::Firing(_) => is_group,
            // A group that has no value has a state, and casts no doubt on the others.
            Status::Uncertain { .. } => is_group && last.status.is_out_of_domain(),
        });
        let lacks_input = self.lacks.get(&rule.name).is_some_and(|it| self.now_ms < it.end_ms());
        is_certain && !has_state && !lacks_input && !self.uncertain_groups.contains(id)
    }

    pub fn keep_only(&mut self, rules: impl Fn(&str) -> bool) {
        self.last_changes.retain(|name, _| rules(name));
        self.lacks.retain(|name, _| rules(name));
        self.uncertain_groups.retain(|id| rules(&id.rule));
    }

    /// Takes in what is known of other rules.
    pub fn absorb(&mut self, mut other: Self) {
        self.last_changes.extend(other.last_changes);
        self.lacks.extend(other.lacks);
        self.now_ms = self.now_ms.min(other.now_ms);
        self.uncertain_groups.append(&mut other.uncertain_groups);
    }
}
