//! The alerts that follow the changes of status: crossings and partial findings, of rules and of groups.
//!
//! A status already has `for`, `keep_firing_for` and `recover_at` applied, so there are no timers here. Replaying the
//! same changes therefore makes the same pages, which is what lets a new leader carry on.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use safezone_protocol::store::Stored;
use safezone_protocol::{AlertId, Change, Epoch, Group, Reason, SiteId, Status};
use safezone_rules::{Rule, RuleSet};

use super::book::Book;
use crate::labels::{self, Labels};
use crate::{Alert, Evidence, Kind, News};

#[derive(Clone, Debug, Default)]
pub(super) struct Findings {
    /// The running rules, and each one's index by its name.
    rules: Option<(Arc<RuleSet>, HashMap<String, usize>)>,
    /// Each rule's own last change that this leader has seen.
    last_changes: HashMap<String, Arc<Change>>,
    /// What receivers were told before this epoch is not known for sure.
    pub doubted_before: Epoch,
}

impl Findings {
    pub fn rule(&self, name: &str) -> Option<&Rule> {
        let (set, indexes) = self.rules.as_ref()?;
        set.rules().get(*indexes.get(name)?)
    }

    /// Whether these are the labels of one of this rule's findings, which is known not to hold.
    pub fn is_at_rest(&self, rule: &Rule, labels: &Labels, stored: &Stored) -> bool {
        let group = labels::group_in(labels, rule);
        let kind = Kind::FINDINGS.into_iter().find(|&kind| *labels == labels::of_rule(kind, rule, &group));
        kind.is_some_and(|kind| self.ruled_out_by(kind, rule, group, stored).is_some())
    }

    /// True if anything has changed.
    pub fn catch_up(
        &mut self,
        book: &mut Book,
        now_ms: u64,
        news: &News,
        explain: impl Fn(&Reason, &[SiteId]) -> String,
    ) -> bool {
        let set = &news.stored.rules.set;
        let has_new_rules = self.rules.as_ref().is_none_or(|(known, _)| !Arc::ptr_eq(known, set));
        if has_new_rules {
            self.follow_rules(book, now_ms, set);
        }
        let (before, mut has_grouped_rule_changed) = (book.epoch, false);
        for change in news.changes.iter().filter(|change| change.epoch > before) {
            book.advance_to(change.epoch);
            let Some(rule) = self.rule(&change.rule) else { continue };
            // A grouped rule's own status only sums up its groups, each of which pages by itself.
            if change.group.0.iter().map(|(name, _)| name).eq(&rule.by_names) {
                let reason = match &change.status {
                    Status::Uncertain { reason, missing, .. } => Some(explain(reason, missing)),
                    Status::Safe(_) | Status::Firing(_) => None,
                };
                self.take(book, change, rule, &Evidence::of(change, rule, &news.stored.fleet, reason));
            }
            if change.group.is_empty() {
                has_grouped_rule_changed |= rule.is_grouped();
                self.last_changes.insert(change.rule.clone(), change.clone());
            }
        }
        if has_grouped_rule_changed {
            self.resolve_unmentioned(book, &news.stored);
        }
        has_new_rules || book.epoch > before
    }

    fn take(&self, book: &mut Book, change: &Change, rule: &Rule, evidence: &Evidence) {
        for kind in Kind::FINDINGS {
            let labels = labels::of_rule(kind, rule, &change.group);
            match (kind.is_called_for(&change.status), book.firing_with(&labels)) {
                (Some(true), known) => {
                    book.fire(Alert::of_rule(kind, rule, &change.group, change.at_unix_ms, evidence.clone()));
                    let was_doubted = known.is_some_and(|known| known.evidence.epoch < self.doubted_before);
                    if was_doubted && change.epoch >= self.doubted_before {
                        book.announce(book.alerts[&labels].clone());
                    }
                }
                (Some(false), Some(known)) => book.resolve(&known, change.at_unix_ms, evidence.clone()),
                (Some(false), None) | (None, _) => {}
            }
        }
    }

    /// A leader speaks only of the groups that it has a state for. When a rule is redefined, or the store comes back
    /// old, a group can lose its state while its alert fires, and then no change of its own would ever resolve that.
    /// See `a_group_that_the_leader_has_forgotten_resolves_once_its_rule_is_certain`.
    fn resolve_unmentioned(&self, book: &mut Book, stored: &Stored) {
        let of_groups = book.firing().filter(|alert| alert.kind.is_finding() && !alert.group.is_empty());
        for alert in of_groups.cloned().collect::<Vec<_>>() {
            let Some(rule) = self.rule(&alert.labels["rule"]) else { continue };
            let group = labels::group_in(&alert.labels, rule);
            let last = self.ruled_out_by(alert.kind, rule, group.clone(), stored);
            if let Some(last) = last.filter(|last| last.epoch > alert.evidence.epoch) {
                let summary = format!("{}{group} is no longer across its limit", rule.name);
                let status = (alert.kind == Kind::Crossing).then(|| "SAFE".into());
                book.resolve(
                    &alert,
                    last.at_unix_ms,
                    Evidence { epoch: last.epoch, status, summary, ..Evidence::default() },
                );
            }
        }
    }

    /// The rule's last change, if that and the stored states together show that an alert should not fire.
    fn ruled_out_by(&self, kind: Kind, rule: &Rule, group: Group, stored: &Stored) -> Option<&Change> {
        let last = self.last_changes.get(&rule.name)?;
        let is_rule_called_for = kind.is_called_for(&last.status)?;
        let state = stored.alerts.get(&AlertId { rule: rule.name.clone(), group });
        let state = state.filter(|state| state.fingerprint == rule.fingerprint).copied().unwrap_or_default();
        let may_fire = match (rule.is_grouped(), kind) {
            (false, _) => is_rule_called_for,
            (true, Kind::Crossing) => state.whole.firing,
            (true, _) => state.partial.firing,
        };
        (!may_fire).then_some(last)
    }

    /// Resolves the alerts of rules that are gone. Labels are identity, so new labels make a new alert.
    fn follow_rules(&mut self, book: &mut Book, now_ms: u64, set: &Arc<RuleSet>) {
        let indexes: HashMap<_, _> = set.rules().iter().map(|rule| rule.name.clone()).zip(0..).collect();
        self.last_changes.retain(|name, _| indexes.contains_key(name));
        self.rules = Some((set.clone(), indexes));
        for alert in book.firing().filter(|alert| alert.kind.is_finding()).cloned().collect::<Vec<_>>() {
            let name = &alert.labels["rule"];
            let successor = self.rule(name).and_then(|rule| {
                let group = group_of(rule, &alert.group)?;
                Some(Alert::of_rule(alert.kind, rule, &group, now_ms, alert.evidence.clone()))
            });
            let goes_on = successor.as_ref().is_some_and(|successor| successor.labels == alert.labels);
            if let Some(successor) = successor {
                book.fire(successor);
            }
            if !goes_on {
                let summary = format!(
                    "{name} {}",
                    if self.rule(name).is_some() { "has new labels" } else { "was removed" }
                );
                book.resolve(&alert, now_ms, Evidence { summary, ..alert.evidence.clone() });
            }
        }
    }
}

/// The group with these values, unless the rule is now grouped by something else.
fn group_of(rule: &Rule, values: &BTreeMap<String, String>) -> Option<Group> {
    let labels = rule.by_names.iter().map(|name| Some((name.clone(), values.get(name)?.clone())));
    labels.collect::<Option<Vec<_>>>().filter(|labels| labels.len() == values.len()).map(Group)
}
