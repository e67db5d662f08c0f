//! The records of the keys that a full table has lately turned away, so that one can still be let in with all of them.
//!
//! A made-up key comes once or twice, and is soon pushed out by others. A key that keeps coming stays.

use std::collections::HashMap;

use safezone_protocol::Tick;
use serde::{Deserialize, Serialize};

/// A key stays as long as it has a record before so many other keys have had one.
const MAX_KEYS: usize = 1 << 16;
/// The same for their names and sums.
const MAX_BYTES: usize = 16 << 20;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct WaitingRoom {
    /// The keys that have had a record since `older` was set aside.
    newer: HashMap<Box<[u8]>, Waiter>,
    newer_bytes: usize,
    older: HashMap<Box<[u8]>, Waiter>,
}

/// All of a key's records since it began to wait.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Waiter {
    /// The first tick whose window lacks none of its records from before.
    pub whole_from: Tick,
    pub records: u64,
    /// The date of its newest record.
    pub last: Tick,
    /// Oldest first.
    pub sums: Vec<WaitingSum>,
}

/// What a key's records of one tick add to one sum.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct WaitingSum {
    pub tick: Tick,
    pub sum_key: u64,
    pub value: i128,
}

impl WaitingRoom {
    pub fn is_empty(&self) -> bool {
        self.newer.is_empty() && self.older.is_empty()
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        self.newer.contains_key(key) || self.older.contains_key(key)
    }

    pub fn take(&mut self, key: &[u8]) -> Option<Waiter> {
        let newer = self.newer.remove(key);
        newer.iter().for_each(|it| self.newer_bytes = self.newer_bytes.saturating_sub(it.bytes(key)));
        newer.or_else(|| self.older.remove(key))
    }

    pub fn put(&mut self, key: &[u8], waiter: Waiter) {
        if self.newer.len() >= MAX_KEYS || self.newer_bytes >= MAX_BYTES {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
            self.newer_bytes = 0;
        }
        self.newer_bytes += waiter.bytes(key);
        self.newer.insert(key.into(), waiter);
    }

    /// Whether nothing in it is later than `tick`.
    pub fn fits(&self, tick: Tick) -> bool {
        let fits = |it: &Waiter| it.last <= tick && it.sums.iter().all(|sum| sum.tick <= it.last);
        self.newer.values().chain(self.older.values()).all(fits)
    }
}

impl Waiter {
    pub fn new(whole_from: Tick) -> Self {
        Self { whole_from, records: 0, last: Tick(0), sums: Vec::new() }
    }

    /// Adds some records that are dated `tick`, and what they add to each sum by its key. It forgets the sums that have left the window.
    pub fn add(&mut self, tick: Tick, records: u64, sums: &[(u64, i128)], has_left: impl Fn(Tick) -> bool) {
        self.sums.drain(..self.sums.partition_point(|sum| has_left(sum.tick)));
        (self.records, self.last) = (self.records.saturating_add(records), self.last.max(tick));
        let known = self.sums.partition_point(|sum| sum.tick < tick)
            ..self.sums.partition_point(|sum| sum.tick <= tick);
        self.sums.reserve_exact(if self.sums.is_empty() { sums.len() } else { 0 });
        for &(sum_key, value) in sums {
            match self.sums[known.clone()].iter_mut().find(|sum| sum.sum_key == sum_key) {
                Some(sum) => sum.value = sum.value.wrapping_add(value),
                None => self.sums.insert(known.end, WaitingSum { tick, sum_key, value }),
            }
        }
    }

    fn bytes(&self, key: &[u8]) -> usize {
        key.len() + size_of_val(self.sums.as_slice())
    }
}
