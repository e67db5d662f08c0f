//! The statuses of keys that a term takes over.
//!
//! A new leader judges every key that has a state. What it finds for most of them is what the store already says, and
//! storing that again would cost each takeover one change for every key that fires.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::status::Verdict;
use crate::store::{Alerts, Inheritance, Stored};
use crate::{AlertId, Reason, Status};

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
        unjudged.remove(&id.rule, &id.group)
            && match changes.change_of(id) {
                Some(stored) => {
                    (stored.incident, &stored.holders) == (verdict.incident, &verdict.holders)
                        && are_alike(&stored.status, &verdict.status)
                }
                None => only_lacks_sites(verdict) && changes.is_calm(id),
            }
    }
}

/// Whether it says no more than its rule does of every calm key while sites are missing. A key that is waiting out its `for`
/// has such a verdict, and so has one that lately recovered.
fn only_lacks_sites(verdict: &Verdict) -> bool {
    matches!(verdict.status, Status::Uncertain { reason: Reason::MissingSites, .. })
        && verdict.incident.is_none()
        && verdict.is_calm()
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
