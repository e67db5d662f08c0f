//! The few keys whose names the leader knows. The kernel goes by their slots.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::RangeInclusive;

use safezone_rules::GroupKey;

use crate::Tick;
use crate::message::ledger::{Hashing, KeyId};
use crate::monitor::Slot;

#[derive(Clone, Debug)]
struct Name {
    id: KeyId,
    key: GroupKey,
    /// The last round at which it was of use.
    used: Tick,
}

#[derive(Clone, Debug)]
pub(super) struct Named {
    hashing: Hashing,
    by_slot: Vec<Option<Name>>,
    slots: BTreeMap<KeyId, Slot>,
    free: Vec<Slot>,
}

impl Named {
    pub fn new(hashing: Hashing) -> Self {
        Self { hashing, by_slot: Vec::new(), slots: BTreeMap::new(), free: Vec::new() }
    }

    pub fn insert(&mut self, key: &GroupKey, tick: Tick) -> Slot {
        let id = self.hashing.id(key.as_bytes());
        let slot = *self.slots.entry(id).or_insert_with(|| self.free.pop().unwrap_or(self.by_slot.len()));
        self.by_slot.resize(self.by_slot.len().max(slot + 1), None);
        self.by_slot[slot].get_or_insert_with(|| Name { id, key: key.clone(), used: tick }).used = tick;
        slot
    }

    pub fn slot(&self, id: KeyId) -> Option<Slot> {
        self.slots.get(&id).copied()
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn has_any(&self, ids: RangeInclusive<KeyId>) -> bool {
        self.slots.range(ids).next().is_some()
    }

    pub fn slots_in(&self, ids: RangeInclusive<KeyId>) -> impl Iterator<Item = Slot> {
        self.slots.range(ids).map(|(_, slot)| *slot)
    }

    pub fn id(&self, slot: Slot) -> KeyId {
        self.name(slot).id
    }

    pub fn key(&self, slot: Slot) -> &GroupKey {
        &self.name(slot).key
    }

    /// In the order of their ids, from the one after `last` on.
    pub fn after(&self, last: Option<KeyId>) -> impl Iterator<Item = (KeyId, Slot)> {
        self.slots.range((last.map_or(Unbounded, Excluded), Unbounded)).map(|(id, slot)| (*id, *slot))
    }

    /// Forgets the names that have not been of use since `before`. Those that pass a test are of use at `tick`.
    pub fn sweep(&mut self, before: Tick, tick: Tick, is_used: impl Fn(KeyId, Slot) -> bool) {
        self.slots.retain(|id, slot| {
            let Some(name) = &mut self.by_slot[*slot] else { return false };
            name.used = if is_used(*id, *slot) { tick } else { name.used };
            let stays = name.used >= before;
            if !stays {
                self.by_slot[*slot] = None;
                self.free.push(*slot);
            }
            stays
        });
    }

    fn name(&self, slot: Slot) -> &Name {
        self.by_slot[slot].as_ref().expect("a slot is kept for as long as the kernel holds it")
    }
}
