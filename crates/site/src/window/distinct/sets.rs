//! The sets of one rule's keys.

use std::collections::VecDeque;
use std::sync::Arc;

use safezone_protocol::{Bounds, Dictionary, Tick};
use safezone_rules::GroupKey;
use safezone_rules::distinct::{Bound, Sightings};

use super::room::{Room, Tenants};
use super::set::{Readable, Set};
use super::waiting::{Waiter, Waiting};
use crate::window::keyed::turned_away::TurnedAway;

/// The keys that wait for a set may take this part of the room on top of it, up to so many bytes.
const WAITING_PART: usize = 4;
const MOST_WAITING_BYTES: usize = 32 << 20;

#[derive(Clone, Debug, Default)]
pub(super) struct KeySets {
    keys: Dictionary,
    /// By a key's id. A clone shares each until it changes.
    sets: Vec<Option<Arc<Set>>>,
    /// By a key's id, its count when that was last taken, and the first tick at which it may be another.
    counts: Vec<(u64, Tick)>,
    /// The sealed ticks that it has counted and can still be read at, in order.
    readable: VecDeque<Tick>,
    tenants: Tenants,
    /// The keys that have had records and no set.
    pub refused: TurnedAway,
    /// A checkpoint lacks it.
    waiting: Waiting,
    /// The first tick at which no key lacks a record.
    pub whole_from: Tick,
}

impl KeySets {
    /// Adds records that are in the window from `now` until a later tick.
    ///
    /// New keys may take half of the room, so that a flood of them leaves the others theirs. Beyond that a key waits until it
    /// has shown that it is busy, or the leader names it. Once all of the room is taken, only sets that are smaller than an
    /// equal part of that half still grow. [`Tenants`] says what counts as taken.
    pub fn add(&mut self, sightings: &Sightings, (now, until): (Tick, Tick), room: Room) {
        let keys = Vec::from_iter(sightings.keys());
        let mut ids = Vec::from_iter(self.keys.find_all(&keys).into_iter().map(|id| Some(id? as usize)));
        let most_bytes = self.tenants.most_bytes(room);
        // The table of groups says that it leaves out the keys that are too long.
        for &(row, hash) in sightings.hashes().iter().filter(|(row, _)| keys[*row].len() <= room.key_bytes) {
            ids[row] = ids[row].or_else(|| self.let_in(keys[row], (hash, until), now, room));
            let Some(id) = ids[row] else { continue };
            let most_bytes = most_bytes[usize::from(self.tenants.is_spare(id))];
            self.change(id, |set, readable| match set.bytes() < most_bytes {
                true => set.add(hash, until, now, readable),
                false => set.whole_from = set.whole_from.max(until),
            });
        }
    }

    /// The id of a key that has one more value, unless it must wait with that.
    fn let_in(&mut self, key: &[u8], (hash, until): (u64, Tick), now: Tick, room: Room) -> Option<usize> {
        let (waiter, taken) = (self.waiting.take(key), self.tenants.taken_for(key));
        if waiter.is_none() && (taken <= room.bytes / 2 || self.keys.find(key).is_some()) {
            return Some(self.admit(key));
        }
        let mut waiter =
            waiter.unwrap_or_else(|| Waiter { whole_from: self.refused.whole_from(key), hashes: Vec::new() });
        waiter.hashes.retain(|(_, until)| *until > now);
        waiter.add(hash, until);
        let is_busy = waiter.hashes.len() as u64 >= Bounds::BUSY_RECORDS;
        if taken <= room.bytes / 4 * if is_busy { 3 } else { 2 } {
            return Some(self.admit_waiter(key, waiter, now));
        }
        self.refused.add(key, now, until);
        self.whole_from = self.whole_from.max(until);
        // With more values than this it would hold up the site.
        if (waiter.hashes.len() as u64) < 4 * Bounds::BUSY_RECORDS {
            self.waiting.put(key, waiter, (room.bytes / WAITING_PART).min(MOST_WAITING_BYTES));
        }
        None
    }

    fn admit_waiter(&mut self, key: &[u8], Waiter { whole_from, hashes }: Waiter, now: Tick) -> usize {
        let id = self.admit(key);
        self.change(id, |set, readable| {
            set.whole_from = whole_from;
            hashes.into_iter().for_each(|(hash, until)| set.add(hash, until, now, readable));
        });
        id
    }

    /// The leader has named these keys, and the rule may watch no others.
    pub fn name(&mut self, named: Arc<[GroupKey]>, watches_no_others: bool) {
        let sets = self.sets.iter().enumerate();
        let sets = sets.filter_map(|(id, set)| Some((id, self.keys.key(id)?, set.as_ref()?.bytes())));
        self.tenants.name(named, watches_no_others, sets);
    }

    /// Gives a set to each named key that is waiting for one. Call it before `tick` is sealed.
    pub fn admit_named(&mut self, tick: Tick, room: Room) {
        let (named, has_waiters) = (self.tenants.named().clone(), tick < self.whole_from);
        for key in named.iter().map(GroupKey::as_bytes).take_while(|_| has_waiters) {
            if self.tenants.taken_for(key) <= room.bytes
                && let Some(waiter) = self.waiting.take(key)
            {
                self.admit_waiter(key, waiter, tick);
            }
        }
    }

    /// The id of a key, which gets a set if it has none.
    fn admit(&mut self, key: &[u8]) -> usize {
        let id = self.keys.intern(key);
        if id >= self.sets.len() {
            self.sets.resize(id + 1, None);
            self.counts.resize(id + 1, (0, Tick(u64::MAX)));
        }
        if self.sets[id].is_none() {
            self.tenants.enter(id, key);
            let whole_from = self.refused.whole_from(key);
            self.change(id, |set, _| set.whole_from = whole_from);
        }
        id
    }

    #[inline]
    fn change<T>(&mut self, id: usize, change: impl FnOnce(&mut Set, Readable) -> T) -> T {
        let ends = self.readable.front().zip(self.readable.back());
        let readable = ends.map(|(&first, &last)| Readable { first, last }).unwrap_or_default();
        let shared = self.sets[id].get_or_insert_default();
        let before = shared.bytes();
        let set = Arc::make_mut(shared);
        let outcome = change(set, readable);
        self.tenants.resize(id, before, set.bytes());
        self.whole_from = self.whole_from.max(set.whole_from);
        self.counts[id].1 = Tick(0);
        outcome
    }

    /// Counts every set at a tick that is being sealed, and gives `changed` each key whose count is new. The tick can be read
    /// for `kept_ticks`.
    pub fn seal(&mut self, tick: Tick, kept_ticks: u64, mut changed: impl FnMut(&[u8], u64)) {
        while self.readable.pop_front_if(|oldest| tick.since(*oldest) >= kept_ticks).is_some() {}
        for id in 0..self.counts.len() {
            let (before, due) = self.counts[id];
            if due > tick {
                continue;
            }
            let (count, due) = self.change(id, |set, readable| set.count(tick, readable, kept_ticks));
            self.counts[id] = (count, due.unwrap_or(Tick(u64::MAX)));
            self.keys.key(id).filter(|_| count != before).into_iter().for_each(|key| changed(key, count));
            if due.is_none() {
                let set = self.sets[id].take();
                self.keys
                    .key(id)
                    .zip(set)
                    .into_iter()
                    .for_each(|(key, set)| self.tenants.leave(id, key, set.bytes()));
                self.keys.remove(id);
            }
        }
        self.readable.push_back(tick);
        self.refused.forget(tick);
        if self.whole_from <= tick {
            self.waiting = Waiting::default();
        }
    }

    /// A key's count at the last tick that was sealed.
    pub fn count_of(&self, key: &[u8]) -> u64 {
        self.keys.find(key).map_or(0, |id| self.counts[id].0)
    }

    /// Whether a key may lack a record of the window at `tick`.
    pub fn may_lack(&self, key: &[u8], tick: Tick) -> bool {
        tick < self.set_of(key).map_or_else(|| self.refused.whole_from(key), |set| set.whole_from)
    }

    pub fn has(&self, tick: Tick) -> bool {
        self.readable.binary_search(&tick).is_ok()
    }

    pub fn hashes(&self, tick: Tick, key: &[u8], bound: Bound) -> impl Iterator<Item = u64> {
        self.set_of(key).into_iter().flat_map(move |set| set.at(tick, bound))
    }

    fn set_of(&self, key: &[u8]) -> Option<&Set> {
        self.sets[self.keys.find(key)?].as_deref()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &Set)> {
        self.sets.iter().enumerate().filter_map(|(id, set)| Some((self.keys.key(id)?, set.as_deref()?)))
    }

    /// Adds a key's hashes from elsewhere, each with the first tick whose window lacks it.
    pub fn put(
        &mut self,
        key: &[u8],
        whole_from: Tick,
        hashes: impl Iterator<Item = (u64, Tick)>,
        now: Tick,
    ) {
        let id = self.admit(key);
        self.change(id, |set, readable| {
            set.whole_from = set.whole_from.max(whole_from);
            hashes.for_each(|(hash, until)| set.add(hash, until, now, readable));
        });
    }

    /// Puts each set in order, so that the first count takes little time.
    pub fn tidy(&mut self, now: Tick) {
        for id in Vec::from_iter((0..self.sets.len()).filter(|id| self.sets[*id].is_some())) {
            self.change(id, |set, readable| set.tidy(now, readable));
        }
    }

    /// Takes in the sets of the records that came after its own. It has sealed no tick.
    pub fn append(&mut self, newer: &Self, now: Tick) {
        if now < newer.whole_from {
            let lacking = Vec::from_iter(
                self.iter().filter(|(key, _)| newer.set_of(key).is_none()).map(|it| it.0.to_vec()),
            );
            lacking
                .iter()
                .for_each(|key| self.put(key, newer.refused.whole_from(key), std::iter::empty(), now));
        }
        newer.iter().for_each(|(key, set)| self.put(key, set.whole_from, set.remaining(now), now));
        self.refused.merge(&newer.refused);
        self.waiting = Waiting::default();
        self.whole_from = self.whole_from.max(newer.whole_from);
    }

    /// The memory that it takes.
    #[cfg(test)]
    pub fn bytes(&self) -> usize {
        self.tenants.bytes()
    }
}
