//! Idempotency keys, and the first answer to each.

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};

use hashbrown::HashTable;
use safezone_protocol::Tick;

/// A 128-bit hash of what a client named its batch with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Key(pub [u8; 16]);

impl Key {
    pub fn of(name: &[u8]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_128(name).to_le_bytes())
    }
}

/// What became of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    pub accepted: u32,
    pub rejected: u32,
    pub tick: Tick,
    pub position: u64,
}

/// The keys of durable batches, at 40 bytes each and 5 for the index.
#[derive(Debug, Default)]
pub struct Keys {
    /// In the order of the log.
    entries: VecDeque<(Key, Receipt)>,
    /// Each entry's number, which is its place in the queue plus `forgotten`, and wraps.
    index: HashTable<u32>,
    forgotten: u32,
    hasher: RandomState,
}

impl Keys {
    pub fn count(&self) -> usize {
        self.entries.len()
    }

    pub fn get(&self, key: Key) -> Option<Receipt> {
        let entry = |number: u32| &self.entries[number.wrapping_sub(self.forgotten) as usize];
        self.index
            .find(self.hasher.hash_one(key), |&number| entry(number).0 == key)
            .map(|&number| entry(number).1)
    }

    pub fn insert(&mut self, key: Key, receipt: Receipt) {
        let Self { entries, index, forgotten, hasher } = self;
        let number = forgotten.wrapping_add(entries.len() as u32);
        if entries.len() == entries.capacity() {
            // A ring touches all of its memory in time, so doubling would waste up to half.
            entries.reserve_exact(entries.len() / 8 + 1);
        }
        entries.push_back((key, receipt));
        let hash = |number: &u32| hasher.hash_one(entries[number.wrapping_sub(*forgotten) as usize].0);
        // The log can hold a key twice, if it was used again after it had been forgotten.
        let same = |other: &u32| entries[other.wrapping_sub(*forgotten) as usize].0 == key;
        index.entry(hash(&number), same, hash).insert(number);
    }

    /// Forgets the batches of ticks before `tick`.
    pub fn forget_before(&mut self, tick: Tick) {
        while let Some((key, _)) = self.entries.pop_front_if(|(_, receipt)| receipt.tick < tick) {
            if let Ok(entry) = self.index.find_entry(self.hasher.hash_one(key), |&n| n == self.forgotten) {
                entry.remove();
            }
            self.forgotten = self.forgotten.wrapping_add(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_known_until_its_tick_is_forgotten_even_as_numbers_wrap() {
        let mut keys = Keys { forgotten: u32::MAX - 50, ..Keys::default() };
        let key = |n: u64| Key::of(&n.to_le_bytes());
        for n in 0..1000 {
            keys.insert(key(n), Receipt { accepted: 1, rejected: 0, tick: Tick(n), position: n });
            keys.forget_before(Tick(n) - 100);
        }
        let known: Vec<u64> =
            (0..1000).filter_map(|n| keys.get(key(n))).map(|found| found.position).collect();
        assert_eq!(known, (899..1000).collect::<Vec<_>>());
    }
}
