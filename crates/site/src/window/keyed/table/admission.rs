//! Which keys get a slot.
//!
//! The first `max_groups` do. Beyond that a key [waits](crate::window::keyed::waiting_room) until it has shown that it is
//! busy, or the leader names it, and then gets a slot with all the records that it had meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_protocol::{Bounds, Tick};

use super::{Stay, Table};
use crate::window::Stamp;
use crate::window::keyed::waiting_room::{Waiter, WaitingSum};

/// A full table looks for groups that have left no more often than this, since that walks every key.
const SWEEP_TICKS: u64 = 15;
/// [`Bounds::BUSY_RECORDS`] doubles each time that the table has grown by this part of its `max_groups`, or by `MIN_STEP_KEYS`. So each
/// such step costs a flood as much as all the earlier ones, and a key that is busier than the flood's gets in all the same.
const STEPS_PER_TABLE: usize = 32;
const MIN_STEP_KEYS: usize = 8;

impl Table {
    /// The slot of a key that has some new `records`, which add `sum` to each of the table's sums. The caller adds
    /// those if there is one.
    pub(super) fn take_row(
        &mut self,
        key: &[u8],
        id: usize,
        Stamp { tick, dated }: Stamp,
        records: u64,
        sum: impl Fn(usize) -> i128,
    ) -> Option<usize> {
        let slot = self.keys.slot_of_id(id).or_else(|| {
            let waiter = self.take_waiter(key, tick);
            let records_in_all = records.saturating_add(waiter.as_ref().map_or(0, |it| it.records));
            let whole_from = waiter.as_ref().map_or_else(|| self.whole_from(key), |it| it.whole_from);
            let has_room = self.has_room_for(key, tick);
            if has_room || records_in_all >= self.busy_records() {
                self.busy += usize::from(!has_room);
                let slot = self.begin_stay(whole_from, waiter, tick);
                self.keys.put_id(slot, id);
                return Some(slot);
            }
            // Sums with different lookbacks may add up the same.
            let sums = self.shape.sum_keys.iter().enumerate().map(|(place, key)| (*key, sum(place)));
            let sums = Vec::from_iter(BTreeMap::from_iter(sums.filter(|(_, value)| *value != 0)));
            let mut waiter = waiter.unwrap_or_else(|| Waiter::new(whole_from));
            waiter.add(dated, records, &sums, |then| self.expiry(then) < tick);
            Arc::make_mut(&mut self.waiting).put(key, waiter);
            self.turn_away(key, tick);
            None
        })?;
        self.stays.note_record(slot, tick, self.forgets_at(dated));
        Some(slot)
    }

    /// The slot of a key that comes from another table, if there is room.
    pub(super) fn slot_for(&mut self, key: &[u8], tick: Tick) -> Option<usize> {
        self.keys.find(key).or_else(|| {
            let (waiter, has_room) = (self.take_waiter(key, tick), self.has_room_for(key, tick));
            if !has_room {
                self.turn_away(key, tick);
                return None;
            }
            let whole_from = waiter.as_ref().map_or_else(|| self.whole_from(key), |it| it.whole_from);
            Some(self.begin_stay(whole_from, waiter, tick)).inspect(|&slot| self.keys.put(slot, key))
        })
    }

    /// Gives a slot to a key that is waiting, if there is room.
    pub(super) fn admit_waiter(&mut self, key: &[u8], tick: Tick) {
        if self.waiting.contains(key)
            && self.has_room_for(key, tick)
            && let Some(waiter) = self.take_waiter(key, tick)
        {
            let slot = self.begin_stay(waiter.whole_from, Some(waiter), tick);
            self.keys.put(slot, key);
        }
    }

    /// Makes the table full at its present size, until there is memory again.
    pub fn note_memory(&mut self, has_memory: bool) {
        self.full_at = (!has_memory).then(|| self.capacity().min(self.occupied()));
    }

    /// How many keys it takes before it takes only busy ones.
    pub(super) fn capacity(&self) -> usize {
        self.shape.limits.max_groups.min(self.full_at.unwrap_or(usize::MAX))
    }

    fn take_waiter(&mut self, key: &[u8], tick: Tick) -> Option<Waiter> {
        let waiter = (!self.waiting.is_empty()).then(|| Arc::make_mut(&mut self.waiting).take(key))?;
        waiter.filter(|it| tick < self.forgets_at(it.last))
    }

    fn has_room_for(&mut self, key: &[u8], tick: Tick) -> bool {
        if self.occupied() >= self.capacity() && tick >= self.swept + SWEEP_TICKS {
            self.slide_to(tick - 1);
            self.sweep(tick - 1);
        }
        self.occupied() < self.capacity() || self.occupied() < self.room_for(key)
    }

    /// How many records a key needs to get a slot in a table that is full.
    fn busy_records(&self) -> u64 {
        let steps = self.busy / (self.capacity() / STEPS_PER_TABLE).max(MIN_STEP_KEYS);
        Bounds::BUSY_RECORDS.saturating_mul(2u64.saturating_pow(steps.try_into().unwrap_or(u32::MAX)))
    }

    /// Begins the stay of a new key, with the records that it has had while it waited. The caller puts the key in the slot.
    ///
    /// A key that has lost records stays out of sight until `whole_from`, when those have left the window.
    fn begin_stay(&mut self, whole_from: Tick, waiter: Option<Waiter>, tick: Tick) -> usize {
        let slot = self.free.pop().unwrap_or(self.stays.end());
        let until = waiter.as_ref().map_or(tick + 1, |it| self.forgets_at(it.last));
        self.stays.begin(slot, Stay { from: whole_from, until }, tick);
        for WaitingSum { tick, sum_key, value } in waiter.into_iter().flat_map(|it| it.sums) {
            for (_, &(queue, place)) in
                self.shape.sum_keys.iter().zip(&self.places).filter(|(key, _)| **key == sum_key)
            {
                self.queues[queue].add(tick, place, [(slot, value)]);
            }
        }
        slot
    }

    fn turn_away(&mut self, key: &[u8], tick: Tick) {
        let expiry = self.expiry(tick);
        self.dropped.no_slot = self.dropped.no_slot.max(expiry);
        self.turned_away.add(key, tick, expiry);
        if self.reserve.contains_key(key) {
            Arc::make_mut(&mut self.reserve).remove(key);
        }
    }
}
