//! The keys whose hashes the sites are to send, and up to which bounds.

use std::collections::BTreeMap;

use safezone_rules::GroupKey;
use safezone_rules::distinct::Bound;

use super::line::ListEdition;
use crate::Tick;

#[derive(Clone, Copy, Debug)]
struct Entry {
    bound: Bound,
    /// Every edition from this one on lets at least the hashes below that bound pass.
    since: u64,
    /// The last tick at which a round needed it.
    used: Tick,
}

#[derive(Clone, Debug, Default)]
pub(super) struct WantedKeys {
    keys: BTreeMap<GroupKey, Entry>,
    edition: ListEdition,
    has_changed: bool,
}

impl WantedKeys {
    /// A round needs a key, for which the sites' counts add up to `total`.
    pub fn want(&mut self, key: &GroupKey, total: u64, now: Tick) {
        let known = self.keys.get_mut(key).map(|entry| {
            entry.used = now;
            entry.bound
        });
        if known.is_none_or(|bound| bound.is_too_narrow_for(total)) {
            self.keys.insert(key.clone(), Entry { bound: Bound(0), since: 0, used: now });
            self.set_bound(key, Bound::for_count(total));
        }
    }

    pub fn bound_of(&self, key: &GroupKey) -> Bound {
        self.keys[key].bound
    }

    /// The first edition that will do for a key.
    pub fn since(&self, key: &GroupKey) -> u64 {
        self.keys[key].since
    }

    pub fn set_bound(&mut self, key: &GroupKey, bound: Bound) {
        if let Some(entry) = self.keys.get_mut(key).filter(|entry| entry.bound != bound) {
            entry.since = if bound > entry.bound { self.edition.number + 1 } else { entry.since };
            (entry.bound, self.has_changed) = (bound, true);
        }
    }

    /// Drops the keys that no round has needed since `recently`. That costs an order for each site, so it waits until the
    /// list changes anyway, or some key has not been needed since `long_ago`.
    pub fn forget(&mut self, recently: Tick, long_ago: Tick) {
        let before = self.keys.len();
        if self.has_changed || self.keys.values().any(|entry| entry.used < long_ago) {
            self.keys.retain(|_, entry| entry.used >= recently);
        }
        self.has_changed |= self.keys.len() < before;
    }

    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    /// The list as it is now.
    pub fn edition(&mut self) -> &ListEdition {
        if std::mem::take(&mut self.has_changed) {
            let list = self.keys.iter().map(|(key, entry)| (key.clone(), entry.bound)).collect();
            self.edition = ListEdition { number: self.edition.number + 1, list };
        }
        &self.edition
    }
}
