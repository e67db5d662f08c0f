//! The few keys whose names the leader knows. The kernel goes by their slots.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::RangeInclusive;

use fixedbitset::FixedBitSet;
use itertools::Either;
use safezone_rules::GroupKey;

use crate::Tick;
use crate::message::ledger::{Hashing, KeyId};
use crate::monitor::statuses::Slot;

/// With more names than this, it costs too much to look for each at every site that leaves.
const FEW_NAMES: usize = 256;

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
    /// The slots that the kernel has had. Most names are only asked for ahead, in case an open key is across.
    told: FixedBitSet,
}

impl Named {
    pub fn new(hashing: Hashing) -> Self {
        Self {
            hashing,
            by_slot: Vec::new(),
            slots: BTreeMap::new(),
            free: Vec::new(),
            told: FixedBitSet::new(),
        }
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

    /// The kernel is given these slots.
    pub fn note_told(&mut self, slots: impl IntoIterator<Item = Slot>) {
        self.told.extend(slots);
    }

    /// The keys that have an alert or lately had one, and any others while names are few.
    pub fn of_note(&self) -> impl Iterator<Item = KeyId> {
        if self.len() <= FEW_NAMES {
            Either::Left(self.slots.keys().copied())
        } else {
            Either::Right(self.told.ones().map(|slot| self.id(slot)))
        }
    }

    /// How many those are.
    pub fn count_of_note(&self) -> usize {
        if self.len() <= FEW_NAMES { self.len() } else { self.told.count_ones(..) }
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
                if self.told.contains(*slot) {
                    self.told.remove(*slot);
                }
            }
            stays
        });
    }

    fn name(&self, slot: Slot) -> &Name {
        self.by_slot[slot].as_ref().expect("a slot is kept for as long as the kernel holds it")
    }
}
