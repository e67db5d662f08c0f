//! The statuses of keys that a term takes over.
//!
//! A new leader judges every key that has a state. What it finds for most of them is what the store already says, and
//! storing that again would cost each takeover one change for every key that fires.

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::fast::FixedState;
use hashbrown::HashTable;

use crate::status::Verdict;
use crate::{AlertId, Change, Group, Status};

/// The stored changes of the keys that this leader has yet to judge.
#[derive(Clone, Debug, Default)]
pub(super) struct Inherited(HashTable<Arc<Change>>);

pub(super) fn hash_of(rule: &str, group: &Group) -> u64 {
    FixedState::default().hash_one((rule, group))
}

impl Inherited {
    pub fn new(changes: &[Arc<Change>]) -> Self {
        let (mut table, hash) =
            (HashTable::with_capacity(changes.len()), |it: &Arc<Change>| hash_of(&it.rule, &it.group));
        for change in changes {
            table.insert_unique(hash(change), change.clone(), hash);
        }
        Self(table)
    }

    /// Takes an alert's verdict. True if it is the first, and clients have already been told the same.
    pub fn confirms(&mut self, id: &AlertId, verdict: &Verdict) -> bool {
        if self.0.is_empty() {
            return false;
        }
        let found =
            self.0.find_entry(hash_of(&id.rule, &id.group), |it| it.rule == id.rule && it.group == id.group);
        found.is_ok_and(|entry| {
            let (stored, _) = entry.remove();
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
