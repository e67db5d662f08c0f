//! From a monitor's keys to the names of their alerts, and back.

use std::sync::Arc;

use safezone_rules::{GroupBy, GroupKey, Rule};

use crate::store::generation::scope_digest;
use crate::store::{OfGroup, StateRow};
use crate::{AlertId, Group};

/// A rule, and the labels in its `by` that one monitor's sites have in common.
#[derive(Clone, Debug)]
pub(crate) struct Names {
    rule: Arc<Rule>,
    labels: Group,
}

impl Names {
    pub fn new(rule: Arc<Rule>, labels: Group) -> Self {
        Self { rule, labels }
    }

    pub fn rule(&self) -> &Arc<Rule> {
        &self.rule
    }

    pub fn labels(&self) -> &Group {
        &self.labels
    }

    /// Names its rule and region in the store.
    pub fn digest(&self) -> u64 {
        scope_digest(&self.rule.name, self.labels.0.iter())
    }

    /// Whether an alert is one of these.
    pub fn include(&self, alert: &StateRow) -> bool {
        let labels = self.rule.by.iter().zip(alert.labels()).filter(|(entry, _)| entry.field().is_none());
        alert.rule() == self.rule.name
            && alert.0.names().eq(&self.rule.by_names)
            // Its values are elsewhere in memory, and a new leader asks this of a million alerts in one step.
            && (self.rule.by.iter().all(|entry| entry.field().is_some())
                || labels.map(|(_, label)| label).eq(self.labels.labels()))
    }

    /// The alert of a key. A rule that is grouped by labels which no site has cannot name any.
    pub fn id_of(&self, key: Option<&GroupKey>) -> Option<AlertId> {
        let mut values = key.into_iter().flat_map(GroupKey::values);
        let mut labels = self.labels.0.iter().map(|(_, value)| value.as_str());
        let entry = |(entry, name): (&GroupBy, &String)| {
            let value =
                if entry.field().is_some() { values.next().unwrap_or_default() } else { labels.next()? };
            Some((name.clone(), value.to_owned()))
        };
        let group = self.rule.by.iter().zip(&self.rule.by_names).map(entry).collect::<Option<_>>()?;
        Some(AlertId { rule: self.rule.name.clone(), group: Group(group) })
    }
}
