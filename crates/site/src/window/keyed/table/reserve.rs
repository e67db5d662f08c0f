//! The room that a full table keeps for the keys that the leader has named.
//!
//! Their traffic may move to this site at any time, and an alert rests on it. So a table takes as many of them again as
//! its `max_groups`.

use std::sync::Arc;

use safezone_protocol::Tick;
use safezone_rules::GroupKey;

use super::Table;
use crate::window::keyed::turned_away::TurnedAway;

/// A large flood leaves a table unable to say of any other key that it has lost no record.
pub(super) type Reserve = Arc<safezone_protocol::Reserve>;

impl Table {
    /// Keeps room for these keys from `tick` on, in place of those that were named before, and lets in those that wait.
    pub fn reserve<'a>(&mut self, named: impl Iterator<Item = &'a GroupKey> + Clone, tick: Tick) {
        self.keep_room_for(named.clone());
        if !self.waiting.is_empty() {
            named.for_each(|key| self.admit_waiter(key.as_bytes(), tick));
        }
    }

    /// The same, but none is let in before its next record.
    pub fn keep_room_for<'a>(&mut self, named: impl Iterator<Item = &'a GroupKey>) {
        let whole_from = |key: &GroupKey| {
            let slot = self.keys.find(key.as_bytes());
            (
                key.clone(),
                slot.map_or_else(|| self.whole_from(key.as_bytes()), |slot| self.stays.get(slot).from),
            )
        };
        self.reserve = Arc::new(named.map(whole_from).collect());
    }

    /// Takes in the keys that have lost records elsewhere than in this table.
    pub(super) fn add_turned_away(&mut self, more: &TurnedAway) {
        self.turned_away.merge(more);
        self.waiting = Arc::default();
        for (key, whole_from) in Arc::make_mut(&mut self.reserve) {
            *whole_from = more.whole_from(key.as_bytes()).max(*whole_from);
        }
    }

    /// A key that has no slot gets one while the table has fewer keys than this.
    pub(super) fn room_for(&self, key: &[u8]) -> usize {
        let max_groups = self.shape.limits.max_groups;
        if self.reserve.contains_key(key) { 2 * max_groups + self.busy } else { self.capacity() }
    }

    /// The first tick whose window lacks no record of a key that has no slot.
    pub(super) fn whole_from(&self, key: &[u8]) -> Tick {
        self.reserve.get(key).copied().unwrap_or_else(|| self.turned_away.whole_from(key))
    }
}
