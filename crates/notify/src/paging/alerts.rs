//! The alerts that fire, kept rule by rule, so that one rule's can be read or moved without reading those of another's flood.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use crate::{Alert, Kind, Labels};

/// The alerts about sites count as one rule with no name.
#[derive(Clone, Debug, Default)]
pub(super) struct Alerts(BTreeMap<String, OfRule>);

#[derive(Clone, Debug, Default)]
struct OfRule {
    /// A group has one open page, unless that is being replaced, or a release that stored no incidents left two.
    pages: BTreeMap<Labels, Vec<Arc<Alert>>>,
    tickets: HashMap<Labels, Arc<Alert>>,
}

impl Alerts {
    /// Takes in an alert that fires, or takes out one that has resolved. True if it was firing.
    pub fn set(&mut self, alert: &Arc<Alert>) -> bool {
        let (rule, firing) =
            (self.0.entry(alert.rule().to_owned()).or_default(), alert.is_firing().then(|| alert.clone()));
        if alert.kind != Kind::Crossing {
            let was_firing = rule.tickets.remove(&alert.labels).is_some();
            rule.tickets.extend(firing.map(|it| (alert.labels.clone(), it)));
            return was_firing;
        }
        let mut open = match rule.pages.entry(alert.group.clone()) {
            Entry::Occupied(open) => open,
            Entry::Vacant(none) => none.insert_entry(Vec::with_capacity(1)),
        };
        let was_firing = open.get_mut().extract_if(.., |known| known.labels == alert.labels).count() > 0;
        open.get_mut().extend(firing);
        if open.get().is_empty() {
            open.remove();
        }
        was_firing
    }

    /// Whether one with this alert's labels fires.
    pub fn fires(&self, alert: &Alert) -> bool {
        self.open_for(alert.rule(), &alert.group).iter().any(|page| page.labels == alert.labels)
            || self.0.get(alert.rule()).is_some_and(|rule| rule.tickets.contains_key(&alert.labels))
    }

    pub fn open_for(&self, rule: &str, group: &Labels) -> &[Arc<Alert>] {
        self.0.get(rule).and_then(|rule| rule.pages.get(group)).map_or(&[], Vec::as_slice)
    }

    /// In the order of their groups, which is how Alertmanager lists them in a notification.
    pub fn open_pages(&self, rule: &str) -> impl Iterator<Item = &Arc<Alert>> + use<'_> {
        self.0.get(rule).into_iter().flat_map(|rule| rule.pages.values().flatten())
    }

    /// How many groups of a rule have an open page.
    pub fn open_count(&self, rule: &str) -> usize {
        self.0.get(rule).map_or(0, |rule| rule.pages.len())
    }

    pub fn open_tickets(&self) -> impl Iterator<Item = &Arc<Alert>> {
        self.0.values().flat_map(|rule| rule.tickets.values())
    }

    pub fn all(&self) -> impl Iterator<Item = &Arc<Alert>> {
        self.0.keys().flat_map(|rule| self.open_pages(rule)).chain(self.open_tickets())
    }

    pub fn counts(&self) -> impl Iterator<Item = (&str, usize)> {
        self.0.iter().map(|(name, rule)| (name.as_str(), rule.pages.len() + rule.tickets.len()))
    }

    /// Takes in those of other groups.
    pub fn absorb(&mut self, other: Self) {
        for (rule, mut alerts) in other.0 {
            let own = self.0.remove(&rule).unwrap_or_default();
            alerts.pages.extend(own.pages);
            alerts.tickets.extend(own.tickets);
            self.0.insert(rule, alerts);
        }
    }
}
