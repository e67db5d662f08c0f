//! The alerts, kept rule by rule, so that one rule's can be read or moved without reading those of another's flood.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::Alert;
use crate::labels::Labels;

/// The alerts about sites count as one rule with no name.
#[derive(Clone, Debug, Default)]
pub(super) struct Alerts(BTreeMap<String, BTreeMap<Labels, Arc<Alert>>>);

fn rule_in(labels: &Labels) -> &str {
    labels.get("rule").map_or("", String::as_str)
}

impl Alerts {
    pub fn get(&self, labels: &Labels) -> Option<&Arc<Alert>> {
        self.0.get(rule_in(labels))?.get(labels)
    }

    pub fn get_mut(&mut self, labels: &Labels) -> Option<&mut Arc<Alert>> {
        self.0.get_mut(rule_in(labels))?.get_mut(labels)
    }

    /// Gives the one that had these labels before.
    pub fn insert(&mut self, alert: Arc<Alert>) -> Option<Arc<Alert>> {
        self.0.entry(alert.rule().to_owned()).or_default().insert(alert.labels.clone(), alert)
    }

    pub fn remove(&mut self, labels: &Labels) {
        let Some(alerts) = self.0.get_mut(rule_in(labels)) else { return };
        alerts.remove(labels);
        if alerts.is_empty() {
            self.0.remove(rule_in(labels));
        }
    }

    pub fn of(&self, rules: impl Fn(&str) -> bool) -> impl Iterator<Item = &Arc<Alert>> {
        self.0.iter().filter(move |(rule, _)| rules(rule)).flat_map(|(_, alerts)| alerts.values())
    }

    pub fn counts(&self) -> impl Iterator<Item = (&str, usize)> {
        self.0.iter().map(|(rule, alerts)| (rule.as_str(), alerts.len()))
    }

    /// Takes in those of other rules.
    pub fn absorb(&mut self, other: Self) {
        self.0.extend(other.0);
    }
}
