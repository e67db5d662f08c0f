//! Small numbers for the keys that a stream or a leader knows.

use std::hash::BuildHasher;

use hashbrown::HashTable;
use safezone_rules::GroupKey;

/// Gives keys small numbers.
#[derive(Clone, Debug, Default)]
pub struct GroupSlots {
    keys: Vec<Option<GroupKey>>,
    /// The slots that have no key, with the lowest last.
    free: Vec<usize>,
    index: HashTable<usize>,
    /// Keys come from outside, so the hash has a random seed. Nothing iterates over `index`, so no output shows it.
    hasher: foldhash::fast::RandomState,
}

impl GroupSlots {
    /// The slot of the key with these bytes.
    #[inline]
    pub fn find(&self, key: &[u8]) -> Option<usize> {
        self.index
            .find(self.hasher.hash_one(key), |&slot| {
                self.key(slot).is_some_and(|known| known.as_bytes() == key)
            })
            .copied()
    }

    /// The key in a slot.
    #[inline]
    pub fn key(&self, slot: usize) -> Option<&GroupKey> {
        self.keys.get(slot)?.as_ref()
    }

    /// How many slots have a key.
    pub fn occupied(&self) -> usize {
        self.index.len()
    }

    /// Every slot is below this.
    pub fn end(&self) -> usize {
        self.keys.len()
    }

    /// Gives the lowest free slot to a key that has none.
    pub fn insert(&mut self, key: GroupKey) -> usize {
        let Self { keys, free, index, hasher } = self;
        let (slot, hash) = (free.pop().unwrap_or(keys.len()), hasher.hash_one(&key));
        keys.resize(keys.len().max(slot + 1), None);
        keys[slot] = Some(key);
        index.insert_unique(hash, slot, |&slot| keys[slot].as_ref().map_or(0, |key| hasher.hash_one(key)));
        slot
    }

    /// Frees these slots.
    pub fn remove(&mut self, slots: &[usize]) {
        for &slot in slots {
            let Some(key) = self.keys[slot].take() else { continue };
            if let Ok(entry) = self.index.find_entry(self.hasher.hash_one(&key), |&other| other == slot) {
                entry.remove();
            }
            self.free.push(slot);
        }
        if !slots.is_empty() {
            self.free.sort_by(|a, b| b.cmp(a));
        }
    }
}
