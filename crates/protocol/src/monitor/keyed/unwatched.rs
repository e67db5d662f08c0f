//! Which keys a flood has left unwatched, so that a replica can still answer SAFE for the others.

use std::collections::BTreeMap;

use super::table::Table;
use super::{KeyedMonitor, Slot};
use crate::monitor::Keys;
use crate::monitor::prover::Finding;
use crate::{KeySet, Tick};

/// The keys that sites' streams leave out.
#[derive(Clone, Debug, Default)]
pub(super) struct LeftOut {
    /// At the last round. Before the first, it is every key.
    keys: KeySet,
    /// Those that were open at the first round that had them again, and its tick. Nothing is known of them until they are cut.
    returned: BTreeMap<Slot, Tick>,
    /// Until the first round, the keys that were not watched before an edit.
    inherited: Option<KeySet>,
}

impl LeftOut {
    /// Takes in a round at `tick`, which leaves these keys out.
    pub fn advance(
        &mut self,
        tick: Tick,
        left_out: KeySet,
        findings: &[(Slot, Finding)],
        table: &Table,
        keys: &Keys,
    ) {
        self.returned.retain(|slot, since| keys.settled_through(*slot) < *since && table.has(*slot));
        let before = std::mem::replace(&mut self.keys, left_out);
        let before = self.inherited.take().unwrap_or(before);
        let open = findings.iter().filter(|(_, finding)| matches!(finding, Finding::Open));
        for (slot, _) in open.filter(|(slot, _)| before.contains(table.key(*slot).as_bytes())) {
            self.returned.entry(*slot).or_insert(tick);
        }
    }
}

impl KeyedMonitor {
    /// Goes on from the monitor of the same rule from before an edit, whose statuses stand until the first round.
    pub fn keep_unwatched_keys(&mut self, old: &Self) {
        self.prover.left_out.inherited = old.unwatched_keys();
    }

    /// The keys that are not watched, apart from those that are too long. `None` if the other keys are in doubt too.
    pub fn unwatched_keys(&self) -> Option<KeySet> {
        let is_whole = self.summary.as_ref().is_some_and(|summary| summary.is_whole) && self.flaw().is_none();
        if !is_whole || self.blindness.is_some() {
            return None;
        }
        let LeftOut { keys, returned, inherited } = &self.prover.left_out;
        let uncut = returned.iter().filter(|(slot, since)| self.keys.settled_through(**slot) < **since);
        let in_doubt = self.keys.alerts().filter(|(_, watch)| watch.crowded_site().is_some());
        let slots = (uncut.map(|(slot, _)| *slot))
            .chain(in_doubt.map(|(slot, _)| slot))
            .chain(self.keys.given_up().map(|(slot, _)| slot));
        let own = KeySet::of(slots.map(|slot| KeySet::hash(self.prover.table.key(slot).as_bytes())));
        Some(KeySet::union([inherited.as_ref().unwrap_or(keys), &own]))
    }
}
