//! Idempotency keys, and the first answer to each.
//!
//! A key names a stream and a batch's number in it, and only the newest batch of each stream is remembered.
//! A plain `Idempotency-Key` is a stream of one batch. A shipper that numbers its batches takes one entry in all,
//! however long the window is.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};

use bytes::Bytes;
use hashbrown::HashTable;
use safezone_protocol::Tick;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_128, xxh3_128_with_seed};

use crate::shippers::Shippers;
use crate::varint;

/// Entries that newer batches of their streams have replaced are cleared away once they outnumber the rest by this.
const REPLACED_SLACK: usize = 1024;

/// Set in a packed count of accepted records when the batch's digest follows its receipt.
const HAS_DIGEST: u64 = 1 << 32;
/// The same for its age, which comes last.
const HAS_AGE: u64 = 1 << 33;

/// A 96-bit hash of a stream's name, and then a batch's number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Key(pub [u8; 16]);

impl Key {
    /// The key of a batch that has a name of its own.
    pub fn of(name: &[u8]) -> Self {
        Self(xxh3_128(name).to_le_bytes())
    }

    /// The key of one of a shipper's numbered batches.
    pub fn numbered(stream: &[u8], number: u32) -> Self {
        Self((xxh3_128_with_seed(stream, 1) >> 32 | u128::from(number) << 96).to_le_bytes())
    }

    pub fn stream(self) -> u128 {
        u128::from_le_bytes(self.0) << 32
    }

    fn number(self) -> u128 {
        u128::from_le_bytes(self.0) >> 96
    }
}

/// How much of a batch could not be used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FlawCounts {
    pub rejected: u32,
    pub late: u32,
    pub unreadable: u32,
}

/// What became of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    pub accepted: u32,
    pub flaws: FlawCounts,
    /// How many ticks before `tick` it is dated.
    pub age_ticks: u32,
    pub tick: Tick,
    pub position: u64,
}

/// What is known of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seen {
    /// Nothing: it is new, or it has been forgotten.
    Unknown,
    /// Its stream is known, and has not come this far.
    Next,
    /// Its batch is in the log.
    Repeat(Receipt),
    /// A later batch of its stream is in the log, or another with its number.
    Overtaken,
}

/// The keys of durable batches, at 56 bytes each and 5 for the index.
#[derive(Debug, Default)]
pub struct Keys {
    /// In the order of the log.
    entries: VecDeque<(Key, Receipt)>,
    /// For each stream, its newest entry's number, which is its place in the queue plus `forgotten`, and wraps.
    index: HashTable<u32>,
    forgotten: u32,
    hasher: RandomState,
    pub shippers: Shippers,
}

/// Keys as a checkpoint holds them, in half the room. Each is followed by its receipt as varints, with the tick
/// and the position less those of the key before, and then by any digest and any age.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct PackedKeys(Bytes);

impl PackedKeys {
    /// In the order of the log. It stops at anything malformed.
    pub fn iter(&self) -> impl Iterator<Item = (Key, Receipt, Option<u64>)> {
        let (mut bytes, mut tick, mut position) = (&self.0[..], Tick(0), 0u64);
        std::iter::from_fn(move || {
            let key = Key(bytes.split_off(..size_of::<Key>())?.try_into().ok()?);
            tick = Tick(tick.0.checked_add(varint::take(&mut bytes)?)?);
            position = position.checked_add(varint::take(&mut bytes)?)?;
            let accepted = varint::take(&mut bytes)?;
            let mut count = || u32::try_from(varint::take(&mut bytes)?).ok();
            let flaws = FlawCounts { rejected: count()?, late: count()?, unreadable: count()? };
            let digest = if accepted & HAS_DIGEST == 0 { None } else { Some(varint::take(&mut bytes)?) };
            let age_ticks =
                if accepted & HAS_AGE == 0 { 0 } else { varint::take(&mut bytes)?.try_into().ok()? };
            let accepted = (accepted & !(HAS_DIGEST | HAS_AGE)).try_into().ok()?;
            Some((key, Receipt { accepted, flaws, age_ticks, tick, position }, digest))
        })
    }
}

impl FromIterator<(Key, Receipt, Option<u64>)> for PackedKeys {
    /// They must come in the order of the log.
    fn from_iter<T: IntoIterator<Item = (Key, Receipt, Option<u64>)>>(entries: T) -> Self {
        let (mut bytes, mut before) = (Vec::new(), (Tick(0), 0));
        for (key, Receipt { accepted, flaws, age_ticks, tick, position }, digest) in entries {
            bytes.extend_from_slice(&key.0);
            let mut counts = [accepted, flaws.rejected, flaws.late, flaws.unreadable].map(u64::from);
            let age = (age_ticks > 0).then_some(age_ticks.into());
            counts[0] |= digest.map_or(0, |_| HAS_DIGEST) | age.map_or(0, |_| HAS_AGE);
            for number in
                [tick.since(before.0), position - before.1].into_iter().chain(counts).chain(digest).chain(age)
            {
                varint::put(&mut bytes, number);
            }
            before = (tick, position);
        }
        Self(bytes.into())
    }
}

impl Keys {
    pub fn count(&self) -> usize {
        self.index.len()
    }

    /// The keys of the batches up to this position.
    pub fn pack_through(&self, last: u64) -> PackedKeys {
        let entries = self.entries.iter().take_while(|it| it.1.position <= last);
        entries.map(|&(key, receipt)| (key, receipt, self.digest_of(key))).collect()
    }

    /// What is known of a batch. It is a repeat only if its digest, where both have one, is that of the first.
    pub fn look_up(&self, key: Key, digest: Option<u64>) -> Seen {
        let of_shipper = || self.shippers.last_of(key).map(|last| (last.key, last.receipt));
        let Some((newest, receipt)) = self.newest(key).or_else(of_shipper) else { return Seen::Unknown };
        match key.number().cmp(&newest.number()) {
            // Once its key has been forgotten, a shipper may begin its numbers again.
            Ordering::Less if self.newest(key).is_none() => Seen::Unknown,
            Ordering::Less => Seen::Overtaken,
            Ordering::Equal if digest.zip(self.digest_of(key)).is_some_and(|(own, first)| own != first) => {
                Seen::Overtaken
            }
            Ordering::Equal => Seen::Repeat(receipt),
            Ordering::Greater => Seen::Next,
        }
    }

    fn digest_of(&self, key: Key) -> Option<u64> {
        self.shippers.last_of(key).filter(|last| last.key == key).map(|last| last.digest)
    }

    fn newest(&self, key: Key) -> Option<(Key, Receipt)> {
        let entry = |number: &u32| self.entries[number.wrapping_sub(self.forgotten) as usize];
        let found =
            self.index.find(self.hasher.hash_one(key.stream()), |n| entry(n).0.stream() == key.stream());
        found.map(entry)
    }

    pub fn insert(&mut self, key: Key, receipt: Receipt) {
        if self.entries.len() > 2 * self.index.len() + REPLACED_SLACK {
            self.drop_replaced();
        }
        let Self { entries, index, forgotten, hasher, .. } = self;
        #[expect(clippy::cast_possible_truncation, reason = "entries' numbers are meant to wrap")]
        let number = forgotten.wrapping_add(entries.len() as u32);
        if entries.len() == entries.capacity() {
            // A ring touches all of its memory in time, so doubling would waste up to half.
            entries.reserve_exact(entries.len() / 8 + 1);
        }
        entries.push_back((key, receipt));
        let stream = |number: &u32| entries[number.wrapping_sub(*forgotten) as usize].0.stream();
        let hash = |number: &u32| hasher.hash_one(stream(number));
        index.entry(hash(&number), |other| stream(other) == key.stream(), hash).insert(number);
    }

    fn drop_replaced(&mut self) {
        let mut old = std::mem::take(self);
        self.shippers = std::mem::take(&mut old.shippers);
        for &(key, receipt) in old.entries.iter().filter(|entry| old.newest(entry.0) == Some(**entry)) {
            self.insert(key, receipt);
        }
    }

    /// The last tick before `tick` that has a key.
    pub fn last_tick_before(&self, tick: Tick) -> Option<Tick> {
        let count = self.entries.partition_point(|(_, receipt)| receipt.tick < tick);
        count.checked_sub(1).map(|last| self.entries[last].1.tick)
    }

    /// Forgets the batches of ticks before `tick`.
    pub fn forget_before(&mut self, tick: Tick) {
        while let Some((key, _)) = self.entries.pop_front_if(|(_, receipt)| receipt.tick < tick) {
            let hash = self.hasher.hash_one(key.stream());
            if let Ok(entry) = self.index.find_entry(hash, |&n| n == self.forgotten) {
                entry.remove();
            }
            self.forgotten = self.forgotten.wrapping_add(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn receipt(n: u64) -> Receipt {
        Receipt { accepted: 1, flaws: FlawCounts::default(), age_ticks: 0, tick: Tick(n), position: n }
    }

    #[test]
    fn packed_keys_give_the_same_answers() {
        let entries = [(7, 1), (7, 2), (1 << 40, 900), (1 << 40, 901)].map(|(tick, position): (u64, u64)| {
            let flaws = FlawCounts { rejected: 1, late: 200, unreadable: u32::MAX };
            (
                Key::of(&position.to_le_bytes()),
                Receipt {
                    accepted: 1500,
                    flaws,
                    age_ticks: 300 * u32::from(position % 2 == 0),
                    tick: Tick(tick),
                    position,
                },
            )
        });
        let mut keys = Keys::default();
        entries.into_iter().for_each(|(key, receipt)| keys.insert(key, receipt));
        let digests = [None, Some(u64::MAX), None];
        keys.shippers.note(entries[1].0, entries[1].1, digests[1]);
        let expected =
            entries.into_iter().zip(digests).map(|((key, receipt), digest)| (key, receipt, digest));
        assert_eq!(Vec::from_iter(keys.pack_through(900).iter()), Vec::from_iter(expected));
    }

    #[test]
    fn a_key_is_known_until_its_tick_is_forgotten_even_as_numbers_wrap() {
        let mut keys = Keys { forgotten: u32::MAX - 50, ..Keys::default() };
        let key = |n: u64| Key::of(&n.to_le_bytes());
        for n in 0..1000 {
            keys.insert(key(n), receipt(n));
            keys.forget_before(Tick(n) - 100);
        }
        let known: Vec<u64> =
            (0..1000).filter(|&n| keys.look_up(key(n), None) == Seen::Repeat(receipt(n))).collect();
        assert_eq!(known, (899..1000).collect::<Vec<_>>());
    }

    #[test]
    fn a_stream_of_numbered_batches_takes_one_key_and_bounded_memory() {
        let mut keys = Keys::default();
        keys.insert(Key::of(b"tail"), receipt(0));
        for n in 1..=10_000 {
            keys.insert(Key::numbered(b"tail", n), receipt(n.into()));
        }
        assert_eq!(keys.count(), 2);
        assert!(keys.entries.len() < 2 * REPLACED_SLACK);
        assert_eq!(keys.look_up(Key::of(b"tail"), None), Seen::Repeat(receipt(0)));
        let seen = [9_999, 10_000, 10_001].map(|n| keys.look_up(Key::numbered(b"tail", n), None));
        assert_eq!(seen, [Seen::Overtaken, Seen::Repeat(receipt(10_000)), Seen::Next]);
    }
}
