//! Webhooks that an earlier leader paged, and that this one's flags do not name.
//!
//! While flags are changed one coordinator at a time, such a webhook comes back. It then counts as a new one, but still holds
//! open what it was sent before.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Alert;

/// A webhook that has not come back by then is gone for good.
const REMEMBERED_MS: u64 = 7 * 24 * 60 * 60 * 1000;

/// By receiver.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Absent(BTreeMap<String, Absence>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Absence {
    since_ms: u64,
    /// The alerts that it may hold open.
    held: Vec<Arc<Alert>>,
}

impl Absent {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn note(&mut self, receiver: String, since_ms: u64, held: impl IntoIterator<Item = Arc<Alert>>) {
        self.0.entry(receiver).or_insert(Absence { since_ms, held: Vec::new() }).held.extend(held);
    }

    /// What a receiver that is back may hold open.
    pub fn take(&mut self, receiver: &str) -> Vec<Arc<Alert>> {
        self.0.remove(receiver).unwrap_or_default().held
    }

    pub fn forget_old(&mut self, now_ms: u64) {
        self.0.retain(|_, absence| now_ms < absence.since_ms + REMEMBERED_MS);
    }

    /// The part that is about these rules.
    pub fn of(&self, rules: impl Fn(&str) -> bool) -> Self {
        let mut part = self.clone();
        part.0.retain(|_, Absence { held, .. }| {
            held.retain(|alert| rules(alert.rule()));
            !held.is_empty()
        });
        part
    }

    pub fn sizes(&self) -> impl Iterator<Item = (&str, usize)> {
        self.0.values().flat_map(|absence| &absence.held).map(|alert| (alert.rule(), 1))
    }

    /// Takes in the part that is about other rules.
    pub fn absorb(&mut self, other: Self) {
        other.0.into_iter().for_each(|(receiver, it)| self.note(receiver, it.since_ms, it.held));
    }
}
