//! The statuses of keys that a term takes over.
//!
//! A new leader judges every key that has a state. What it finds for most of them is what the store already says, and
//! storing that again would cost each takeover one change for every key that fires.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::status::Verdict;
use crate::store::{Alerts, Inheritance, Stored};
use crate::{AlertId, Status};

/// The stored changes of the keys that this leader has yet to judge.
#[derive(Clone, Debug, Default)]
pub(super) struct Inherited {
    unjudged: Option<(Arc<dyn Inheritance>, Alerts)>,
    /// The rules that it has stated. It has judged all their keys, some with no verdict, so any that follows is news.
    stated: BTreeSet<String>,
}

impl Inherited {
    pub fn new(stored: &Stored) -> Self {
        let unjudged = stored.inherited.clone().map(|changes| (changes, stored.alerts.clone()));
        Self { unjudged, stated: BTreeSet::new() }
    }

    /// Takes an alert's verdict. True if it is the first, and clients have already been told the same.
    pub fn confirms(&mut self, id: &AlertId, verdict: &Verdict) -> bool {
        self.stated.extend(id.group.is_empty().then(|| id.rule.clone()));
        let Some((changes, unjudged)) = self.unjudged.as_mut().filter(|_| !self.stated.contains(&id.rule))
        else {
            return false;
        };
        let stored = unjudged.remove(&id.rule, &id.group).then(|| changes.change_of(id)).flatten();
        stored.is_some_and(|stored| {
            (stored.incident, &stored.holders) == (verdict.incident, &verdict.holders)
                && are_alike(&stored.status, &verdict.status)
        })
    }
}

/// Whether they differ only in what moves without a change: the value, the cut, and which sites are missing.
fn are_alike(stored: &Status, found: &Status) -> bool {
    let across = |status: &Status| status.decision().map(|found| found.across);
    across(stored) == across(found)
        && match (stored, found) {
            (Status::Uncertain { reason: old, .. }, Status::Uncertain { reason: new, .. }) => old == new,
            (Status::Firing(_), Status::Firing(_)) => true,
            _ => false,
        }
}
