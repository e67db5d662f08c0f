//! Everything that one leader must hand to the next: the alerts, their waits, and the pages not yet delivered.
//!
//! It has no clock and does no I/O. A new leader loads the last one saved, and feeds it the changes after its epoch.

mod outbox;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use outbox::Outbox;
pub use outbox::Page;
use safezone_protocol::{Caveat, Change, Epoch, Reason, Status};
use safezone_rules::{Rule, RuleSet};
use serde::{Deserialize, Serialize};

use crate::damper::{Damper, Delays};
use crate::{Alert, Evidence, Kind, News};

/// How long Alertmanager is told to believe in a firing alert, and so how long a resolved one is worth repeating.
pub(crate) const ALERT_LIFETIME_MS: u64 = 15 * 60 * 1000;

/// A rule that has just been applied is UNCERTAIN until its first cut. That alone pages nobody for this long.
const FILL_GRACE_MS: u64 = 10_000;

/// The alerts as of an epoch.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ledger {
    epoch: Epoch,
    watches: BTreeMap<String, [Watch; 3]>,
    /// The alerts that fire, and those that resolved lately. No two have the same labels.
    alerts: Vec<Alert>,
    outboxes: BTreeMap<String, Outbox>,
    /// What receivers were told before this epoch is not known for sure.
    doubted_before: Epoch,
}

/// Decides one kind of alert for one rule.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Watch {
    damper: Damper,
    /// The alert's labels, as of the last change.
    labels: BTreeMap<String, String>,
    /// The last change that could tell whether the alert is called for.
    evidence: Option<Evidence>,
    /// The least that the alert waits before it fires, whatever the rule says.
    grace_ms: u64,
}

impl Ledger {
    /// The last change that it has taken.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The alerts that fire, and those that resolved lately.
    pub fn alerts(&self) -> &[Alert] {
        &self.alerts
    }

    /// Whether these are the labels of one of our alerts, which does not fire and which the status does not call for.
    pub(crate) fn is_at_rest(&self, labels: &BTreeMap<String, String>) -> bool {
        self.watches.values().flatten().any(|watch| watch.labels == *labels && watch.damper.is_at_rest())
    }

    /// Takes in the running rules, the changes after [`Self::epoch`], and the time. True if it has changed.
    pub fn catch_up(
        &mut self,
        now_ms: u64,
        news: &News,
        explain: impl Fn(&Change) -> Option<String>,
    ) -> bool {
        let mut changed = self.follow_rules(now_ms, &news.rules);
        for change in &news.changes {
            if change.epoch <= self.epoch {
                continue;
            }
            // Going by each change's own time gives the same pages whether it is taken at once or in a replay.
            self.turn_due(change.at_unix_ms, &news.rules);
            if change.epoch.term() > self.epoch.term() {
                // On an old disk, pages still wait that were delivered long ago, and followed by later epochs.
                self.outboxes.values_mut().for_each(|outbox| outbox.raise_to(change.epoch));
            }
            self.epoch = change.epoch;
            if let Some(rule) = find_rule(&news.rules, &change.rule) {
                self.take(change, rule, &Evidence::new(change, rule, &news.fleet, explain(change)));
                self.turn_due(change.at_unix_ms, &news.rules);
            }
            changed = true;
        }
        self.alerts
            .retain(|alert| alert.ends_at_unix_ms.is_none_or(|end_ms| now_ms < end_ms + ALERT_LIFETIME_MS));
        self.turn_due(now_ms, &news.rules) || changed
    }

    /// Makes these the receivers that pages are kept for. A new one is first told what fires now.
    pub fn set_receivers<'a>(&mut self, receivers: impl IntoIterator<Item = &'a str>) {
        let mut known = std::mem::take(&mut self.outboxes);
        for receiver in receivers {
            let firing = self.alerts.iter().filter(|alert| alert.ends_at_unix_ms.is_none());
            let outbox = known
                .remove(receiver)
                .unwrap_or_else(|| firing.map(|alert| Page::new(self.epoch, alert)).collect());
            self.outboxes.entry(receiver.to_owned()).or_insert(outbox);
        }
    }

    /// The store may have come back from an old disk, which has forgotten that an alert was resolved. So each alert
    /// that fires is paged again, at the first change from `epoch` on that calls for it.
    pub fn doubt_before(&mut self, epoch: Epoch) {
        self.doubted_before = epoch;
    }

    /// The pages that a receiver has yet to get, oldest first.
    pub fn undelivered(&self, receiver: &str) -> &[Page] {
        self.outboxes.get(receiver).map_or(&[], Outbox::pages)
    }

    /// A receiver has taken a page.
    pub fn delivered(&mut self, receiver: &str, page: &Page) {
        if let Some(outbox) = self.outboxes.get_mut(receiver) {
            outbox.remove(page);
        }
    }

    fn take(&mut self, change: &Change, rule: &Rule, evidence: &Evidence) {
        let is_filling =
            matches!(change.status, Status::Uncertain { reason: Reason::Incomplete(_, Caveat::Filling), .. });
        let mut repeated = Vec::new();
        let watches = self.watches.entry(rule.name.clone()).or_default();
        for (kind, watch) in Kind::ALL.into_iter().zip(watches) {
            let called_for = kind.called_for(&change.status);
            watch.damper.handle_input(change.at_unix_ms, called_for);
            watch.labels = kind.labels(rule);
            watch.grace_ms = if is_filling && kind == Kind::Uncertain { FILL_GRACE_MS } else { 0 };
            if called_for.is_some() {
                watch.evidence = Some(evidence.clone());
            }
            if let (Some(true), Some(alert)) = (called_for, find_firing(&mut self.alerts, kind, rule)) {
                let was_doubted = alert.evidence.epoch < self.doubted_before;
                alert.evidence = evidence.clone();
                if was_doubted && change.epoch >= self.doubted_before {
                    repeated.push(alert.clone());
                }
            }
        }
        self.announce(repeated);
    }

    fn turn_due(&mut self, now_ms: u64, rules: &RuleSet) -> bool {
        let mut turned = Vec::new();
        for rule in rules.rules() {
            for (kind, watch) in
                Kind::ALL.into_iter().zip(self.watches.get_mut(&rule.name).into_iter().flatten())
            {
                let delays = kind.delays(rule);
                let due_ms =
                    watch.damper.due_ms(Delays { on_ms: delays.on_ms.max(watch.grace_ms), ..delays });
                let Some(due_ms) = due_ms.filter(|due_ms| *due_ms <= now_ms) else { continue };
                let evidence = watch.evidence.clone().expect("a damper turns only on a known input");
                if watch.damper.turn() {
                    turned.push(firing(due_ms, kind, rule, evidence));
                } else if let Some(alert) = find_firing(&mut self.alerts, kind, rule) {
                    turned.push(resolved(due_ms, alert, evidence));
                }
            }
        }
        turned.sort_by_key(|alert| alert.ends_at_unix_ms.unwrap_or(alert.starts_at_unix_ms));
        self.announce(turned)
    }

    /// Resolves the alerts of rules that are gone. Labels are identity, so new labels make a new alert.
    fn follow_rules(&mut self, now_ms: u64, rules: &RuleSet) -> bool {
        let watched = self.watches.len();
        self.watches.retain(|name, _| find_rule(rules, name).is_some());
        let mut turned = Vec::new();
        for alert in self.alerts.iter_mut().filter(|alert| alert.ends_at_unix_ms.is_none()) {
            let name = &alert.labels["rule"];
            let rule = find_rule(rules, name);
            if let Some(rule) = rule.filter(|rule| alert.kind.labels(rule) == alert.labels) {
                alert.annotations.clone_from(&rule.annotations);
                continue;
            }
            turned.extend(rule.map(|rule| firing(now_ms, alert.kind, rule, alert.evidence.clone())));
            let summary = format!("{name} {}", if rule.is_some() { "has new labels" } else { "was removed" });
            turned.push(resolved(now_ms, alert, Evidence { summary, ..alert.evidence.clone() }));
        }
        self.announce(turned) || self.watches.len() < watched
    }

    fn announce(&mut self, turned: Vec<Alert>) -> bool {
        for alert in &turned {
            self.outboxes.values_mut().for_each(|outbox| outbox.push(Page::new(self.epoch, alert)));
            self.alerts.retain(|earlier| earlier.labels != alert.labels);
            self.alerts.push(alert.clone());
        }
        !turned.is_empty()
    }
}

fn firing(now_ms: u64, kind: Kind, rule: &Rule, evidence: Evidence) -> Alert {
    let (labels, annotations) = (kind.labels(rule), rule.annotations.clone());
    Alert { kind, labels, annotations, starts_at_unix_ms: now_ms, ends_at_unix_ms: None, evidence }
}

fn resolved(now_ms: u64, alert: &Alert, evidence: Evidence) -> Alert {
    // Alertmanager refuses an alert that ends before it starts, and the last leader's clock may have been ahead.
    Alert { ends_at_unix_ms: Some(now_ms.max(alert.starts_at_unix_ms)), evidence, ..alert.clone() }
}

fn find_rule<'a>(rules: &'a RuleSet, name: &str) -> Option<&'a Rule> {
    rules.rules().iter().find(|rule| rule.name == name)
}

fn find_firing<'a>(alerts: &'a mut [Alert], kind: Kind, rule: &Rule) -> Option<&'a mut Alert> {
    let mut firing = alerts.iter_mut().filter(|alert| alert.ends_at_unix_ms.is_none());
    firing.find(|alert| alert.kind == kind && alert.labels["rule"] == rule.name)
}
