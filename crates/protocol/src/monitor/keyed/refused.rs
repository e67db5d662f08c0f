//! The keys of one stream that the leader has had no room for.

use std::collections::BTreeMap;

use safezone_rules::GroupKey;

use crate::KeySet;
use crate::message::keyed::KeyNumber;

#[derive(Clone, Debug, Default)]
pub(super) struct Refused {
    all: Numbers,
    /// Those of which the site states something that the default floor does not cover.
    missed: Numbers,
    /// The hashes of the first [`KeySet::MAX_KEYS_EACH`]. While any other is missed, every key is in doubt.
    hashes: BTreeMap<KeyNumber, u32>,
    /// Whether one had a higher number than a correct site gives out. That lasts until the site starts a new stream.
    is_beyond_count: bool,
}

impl Refused {
    /// Adds a key of a stream whose numbers should be under `limit`.
    pub fn add(&mut self, number: KeyNumber, key: &GroupKey, limit: usize) {
        if number as usize >= limit {
            self.is_beyond_count = true;
            return;
        }
        self.remove(number);
        self.all.set(number, true);
        if self.hashes.len() < KeySet::MAX_KEYS_EACH {
            self.hashes.insert(number, KeySet::hash(key.as_bytes()));
        }
    }

    pub fn remove(&mut self, number: KeyNumber) {
        self.all.set(number, false);
        self.missed.set(number, false);
        self.hashes.remove(&number);
    }

    /// Notes whether the site now states a key's sums or a negative floor. To miss a lent floor costs nothing but bytes.
    pub fn set_missed(&mut self, number: KeyNumber, is_missed: bool) {
        self.missed.set(number, is_missed && self.all.contains(number));
    }

    /// How many there are, if that is known.
    pub fn count(&self) -> Option<usize> {
        (!self.is_beyond_count).then_some(self.all.count)
    }

    /// The keys that are not watched because they were refused, if there are any.
    pub fn unwatched(&self) -> Option<KeySet> {
        if self.missed.count == 0 && !self.is_beyond_count {
            return None;
        }
        let hashes = self.hashes.iter().filter(|(number, _)| self.missed.contains(**number));
        let hashes = Vec::from_iter(hashes.map(|(_, hash)| *hash));
        Some(if self.is_beyond_count || hashes.len() < self.missed.count {
            KeySet::ALL
        } else {
            KeySet::of(hashes)
        })
    }
}

/// A set of key numbers, in a bit for each.
#[derive(Clone, Debug, Default)]
struct Numbers {
    words: Vec<u64>,
    count: usize,
}

impl Numbers {
    fn contains(&self, number: KeyNumber) -> bool {
        self.words.get(number as usize / 64).is_some_and(|word| word >> (number % 64) & 1 == 1)
    }

    fn set(&mut self, number: KeyNumber, is_in: bool) {
        if self.contains(number) != is_in {
            let word = number as usize / 64;
            self.words.resize(self.words.len().max(word + 1), 0);
            self.words[word] ^= 1 << (number % 64);
            self.count = if is_in { self.count + 1 } else { self.count - 1 };
        }
    }
}
