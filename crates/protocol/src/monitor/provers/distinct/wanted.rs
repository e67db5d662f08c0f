//! The keys whose hashes the sites are to send, and up to which bounds.

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_rules::GroupKey;
use safezone_rules::distinct::Bound;

use crate::Tick;
use crate::message::distinct::{List, Listed, Request, encode};
use crate::monitor::statuses::prover::Slot;

/// A list, and how many came before it.
#[derive(Clone, Debug, Default)]
pub(super) struct ListEdition {
    pub number: u64,
    pub list: List,
}

#[derive(Clone, Debug)]
pub(super) struct WantedKey {
    pub listed: Listed,
    /// Every edition from this one on lets at least the hashes below its bound pass.
    pub since: u64,
    /// The last tick at which a round needed it.
    used: Tick,
}

#[derive(Clone, Debug, Default)]
pub(super) struct WantedKeys {
    /// By a key's slot. That may go to another key between two rounds.
    keys: Vec<Option<WantedKey>>,
    /// How many keys have been given numbers.
    numbered: u64,
    edition: ListEdition,
    has_changed: bool,
    /// The requests that lead to that edition, by the one that they lead from and the tick that they ask for. Most sites get the same.
    requests: BTreeMap<(u64, Option<Tick>), Arc<[u8]>>,
}

impl WantedKeys {
    /// A round needs a key, for which the sites' counts add up to `total`.
    pub fn want(&mut self, (slot, key): (Slot, &GroupKey), total: u64, now: Tick) {
        self.keys.resize(self.keys.len().max(slot + 1), None);
        self.keys[slot].take_if(|it| it.listed.key != *key);
        let entry = self.keys[slot].get_or_insert_with(|| {
            self.numbered += 1;
            WantedKey {
                listed: Listed { number: self.numbered - 1, key: key.clone(), bound: Bound(0) },
                since: 0,
                used: now,
            }
        });
        entry.used = now;
        if entry.listed.bound.is_too_narrow_for(total) {
            self.set_bound(slot, Bound::for_count(total));
        }
    }

    pub fn get(&self, slot: Slot) -> Option<&WantedKey> {
        self.keys.get(slot)?.as_ref()
    }

    /// That of a key which the round has wanted.
    pub fn entry(&self, slot: Slot) -> &WantedKey {
        self.get(slot).expect("no key is forgotten during its round")
    }

    pub fn set_bound(&mut self, slot: Slot, bound: Bound) {
        if let Some(entry) = self.keys[slot].as_mut().filter(|it| it.listed.bound != bound) {
            entry.since = if bound > entry.listed.bound { self.edition.number + 1 } else { entry.since };
            (entry.listed.bound, self.has_changed) = (bound, true);
        }
    }

    /// Drops the keys that no round has needed since `recently`. That costs an order for each site, so it waits until the
    /// list changes anyway, or some key has not been needed since `long_ago`.
    pub fn forget(&mut self, recently: Tick, long_ago: Tick) {
        self.requests.clear();
        if self.has_changed || self.keys.iter().flatten().any(|it| it.used < long_ago) {
            self.keys.iter_mut().for_each(|entry| _ = entry.take_if(|it| it.used < recently));
            self.keys.truncate(self.keys.iter().rposition(Option::is_some).map_or(0, |last| last + 1));
            self.has_changed = true;
        }
    }

    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    /// The list as it is now.
    pub fn edition(&mut self) -> &ListEdition {
        if std::mem::take(&mut self.has_changed) {
            let mut list = Vec::from_iter(self.keys.iter().flatten().map(|it| it.listed.clone()));
            list.sort_by_key(|it| it.number);
            self.edition = ListEdition { number: self.edition.number + 1, list: list.into() };
            self.requests.clear();
        }
        &self.edition
    }

    /// The request that makes that of an earlier edition.
    pub fn request(&mut self, earlier: &ListEdition, tick: Option<Tick>) -> &Arc<[u8]> {
        let list = self.edition().list.clone();
        let request = || encode(&Request::between(&earlier.list, &list, tick)).into();
        self.requests.entry((earlier.number, tick)).or_insert_with(request)
    }
}
