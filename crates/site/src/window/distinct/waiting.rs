//! The values of the keys that have lately found no room for a set, so that one can still be given its set with all of them.
//!
//! A made-up key has a value or two, and is soon pushed out by others. A key that keeps coming stays.

use std::collections::HashMap;

use safezone_protocol::Tick;

/// What a key takes here beside its text and its values.
const KEY_BYTES: usize = 128;

#[derive(Clone, Debug, Default)]
pub(super) struct Waiting {
    /// The keys that have had a record since `older` was set aside.
    newer: HashMap<Box<[u8]>, Waiter>,
    newer_bytes: usize,
    older: HashMap<Box<[u8]>, Waiter>,
}

#[derive(Clone, Debug)]
pub(super) struct Waiter {
    /// The first tick whose window lacks none of its records from before it began to wait.
    pub whole_from: Tick,
    /// Each hash since, and the first tick whose window lacks it.
    pub hashes: Vec<(u64, Tick)>,
}

impl Waiter {
    pub fn add(&mut self, hash: u64, until: Tick) {
        match self.hashes.iter_mut().find(|(known, _)| *known == hash) {
            Some((_, known)) => *known = until.max(*known),
            None => self.hashes.push((hash, until)),
        }
    }

    fn bytes(&self, key: &[u8]) -> usize {
        KEY_BYTES + key.len() + self.hashes.capacity() * size_of::<(u64, Tick)>()
    }
}

impl Waiting {
    pub fn take(&mut self, key: &[u8]) -> Option<Waiter> {
        let newer = self.newer.remove(key);
        newer.iter().for_each(|it| self.newer_bytes = self.newer_bytes.saturating_sub(it.bytes(key)));
        newer.or_else(|| self.older.remove(key))
    }

    /// All of its keys together take about `most_bytes`, or less.
    pub fn put(&mut self, key: &[u8], waiter: Waiter, most_bytes: usize) {
        if self.newer_bytes >= most_bytes / 2 {
            (self.older, self.newer_bytes) = (std::mem::take(&mut self.newer), 0);
        }
        self.newer_bytes += waiter.bytes(key);
        self.newer.insert(key.into(), waiter);
    }
}
