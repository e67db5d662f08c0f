//! One keyed rule's window: which groups are watched, and their sums.

mod convert;
mod reserve;
mod saved;

use std::collections::BTreeSet;
use std::sync::Arc;

use safezone_protocol::{GroupSlots, GroupSums, Tick};
use safezone_rules::GroupKey;
use serde::{Deserialize, Serialize};

use self::reserve::Reserve;
pub(super) use self::saved::SavedTable;
use super::Shape;
use super::queue::Queue;
use super::turned_away::TurnedAway;
use crate::window::cells;
use crate::window::pane::Rows;

/// A full table looks for groups that have left no more often than this, since that walks every key.
const SWEEP_TICKS: u64 = 15;

#[derive(Clone, Debug)]
pub(super) struct Table {
    pub shape: Shape,
    slots: Arc<GroupSlots>,
    /// For each slot, the ticks at which its group is in the table.
    stays: Vec<Stay>,
    /// For each slot, the tick of the record that began its stay.
    arrivals: Arc<Vec<Tick>>,
    /// One for each of the rule's lookbacks.
    queues: Vec<Queue>,
    /// For each of the rule's sums, its queue and its place there.
    places: Vec<(usize, usize)>,
    dropped: Dropped,
    turned_away: TurnedAway,
    reserve: Reserve,
    swept: Tick,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Stay {
    /// Before this, the window may hold records of the group that were dropped for want of a slot.
    from: Tick,
    /// By this tick the group's last record has left the window, and is no longer remembered.
    until: Tick,
}

/// For each reason to drop records, the first tick whose window holds none that were dropped for it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Dropped {
    pub no_slot: Tick,
    key_too_long: Tick,
}

impl Table {
    pub fn new(shape: Shape) -> Self {
        let (mut queues, mut places) = (Vec::new(), vec![(0, 0); shape.lookbacks.len()]);
        for &lookback in shape.lookbacks.iter().collect::<BTreeSet<_>>() {
            let columns: Vec<usize> =
                (0..places.len()).filter(|&sum| shape.lookbacks[sum] == lookback).collect();
            columns.iter().enumerate().for_each(|(place, &sum)| places[sum] = (queues.len(), place));
            queues.push(Queue::new(lookback, shape.pane_ticks, columns));
        }
        let (slots, stays, arrivals, dropped, turned_away, reserve, swept) = Default::default();
        Self { shape, slots, stays, arrivals, queues, places, dropped, turned_away, reserve, swept }
    }

    /// Gets ready for the rows of some batches of `tick`, of which the first has this position.
    pub fn begin(&mut self, tick: Tick, position: u64) {
        self.slide_to(tick - 1);
        self.queues.iter_mut().for_each(|queue| queue.open_at(tick, position));
    }

    /// The position of the oldest batch that its sums at `tick` are of.
    pub fn first_batch(&self, tick: Tick) -> Option<u64> {
        self.queues.iter().filter_map(|queue| queue.first_batch(tick)).min()
    }

    /// Adds rows of sums, all of the `tick` that has begun.
    pub fn add(&mut self, tick: Tick, rows: &Rows) {
        let until = self.forgets_at(tick);
        if rows.has_long_key {
            self.dropped.key_too_long = self.expiry(tick);
        }
        for (key, row) in rows.iter() {
            if let Some(slot) = self.slot_for(key, tick, || GroupKey::from_bytes(key)) {
                self.stay(slot, tick, until);
                let added = cells::visit(row, self.places.len(), |sum, value| self.add_sum(slot, sum, value));
                added.expect("the pane was made for this rule");
            }
        }
    }

    /// Adds each row that is not all zeros.
    pub fn add_sums<'a>(&mut self, tick: Tick, rows: impl Iterator<Item = (&'a GroupKey, &'a [i128])>) {
        let until = self.forgets_at(tick);
        for (key, row) in rows.filter(|(_, row)| row.iter().any(|&sum| sum != 0)) {
            if key.as_bytes().len() > self.shape.limits.max_key_bytes {
                self.dropped.key_too_long = self.expiry(tick);
            } else if let Some(slot) = self.slot_for(key.as_bytes(), tick, || Some(key.clone())) {
                self.stay(slot, tick, until);
                row.iter().enumerate().for_each(|(sum, &value)| self.add_sum(slot, sum, value));
            }
        }
    }

    /// A record of `tick` keeps a group in the table until then. One that had left is new again.
    #[inline]
    fn stay(&mut self, slot: usize, tick: Tick, until: Tick) {
        if std::mem::replace(&mut self.stays[slot].until, until) < tick {
            Arc::make_mut(&mut self.arrivals)[slot] = tick;
        }
    }

    /// Whether it holds at `tick` just what a table of this shape would, if their sums mean the same. Narrower bounds
    /// change nothing if its keys fit them. Nor do wider ones, unless it has dropped records, which the log may supply.
    pub fn can_become(&self, shape: &Shape, tick: Tick) -> bool {
        let (ours, theirs) = (self.shape.limits, shape.limits);
        let keys = || self.last_records(tick - 1).map(|(key, _)| key.as_bytes().len());
        let fits =
            || keys().count() <= theirs.max_groups && keys().all(|bytes| bytes <= theirs.max_key_bytes);
        (&shape.lookbacks, shape.pane_ticks) == (&self.shape.lookbacks, self.shape.pane_ticks)
            && (ours.are_as_wide_as(theirs) || !self.is_overflowing(tick))
            && (theirs.are_as_wide_as(ours) || fits())
    }

    /// Takes on a shape that it [can become](Self::can_become) at `tick`. A key that is forgotten by then stays so.
    pub fn reshape(&mut self, shape: Shape, tick: Tick) {
        let (old, new) = (self.shape.limits.forget_after_ticks, shape.limits.forget_after_ticks);
        if !self.is_overflowing(tick) {
            (self.dropped, self.turned_away) = Default::default();
        }
        if !shape.limits.are_as_wide_as(self.shape.limits) {
            self.slide_to(tick - 1);
            self.sweep(tick - 1);
        }
        for stay in self.stays.iter_mut().filter(|stay| tick < stay.until) {
            stay.until = stay.until + new - old;
        }
        self.shape = shape;
    }

    /// Whether a key stays in the table for a time after its last record has left the window.
    pub fn keeps_silent_keys(&self) -> bool {
        self.shape.limits.forget_after_ticks > 0
    }

    /// The first tick at which a record of `tick` no longer keeps its key in the table.
    pub fn forgets_at(&self, tick: Tick) -> Tick {
        self.expiry(tick) + self.shape.limits.forget_after_ticks
    }

    /// The tick of the records that leave the window at `expiry`, rounded up to the end of a pane but not beyond `now`.
    fn tick_that_expires_at(&self, expiry: Tick, now: Tick) -> Tick {
        now.min(expiry - self.expiry(Tick(0)).0)
    }

    /// Each slot whose key it remembers at `now`, that key, and the tick of its last record, rounded up to the end of a pane.
    fn remembered(&self, now: Tick) -> impl Iterator<Item = (usize, &GroupKey, Tick)> {
        let reach = self.forgets_at(Tick(0)).0;
        let stays = self.stays.iter().enumerate().filter(move |(_, stay)| now < stay.until);
        stays.filter_map(move |(slot, stay)| Some((slot, self.slots.key(slot)?, now.min(stay.until - reach))))
    }

    /// The same, with the oldest keys first. Those get the room in a smaller table.
    fn keys_by_age(&self, now: Tick) -> Vec<(usize, &GroupKey, Tick)> {
        let mut keys: Vec<_> = self.remembered(now).collect();
        keys.sort_by_key(|(slot, ..)| self.arrivals[*slot]);
        keys
    }

    /// Each key that it remembers at `now`, and the tick of its last record, rounded up to the end of a pane.
    pub fn last_records(&self, now: Tick) -> impl Iterator<Item = (&GroupKey, Tick)> {
        self.remembered(now).map(|(_, key, last)| (key, last))
    }

    /// Remembers the keys of a table of the same records for as long as if it had seen those itself. It adds no sums.
    pub fn remember_keys_of(
        &mut self,
        other: &Self,
        now: Tick,
        translate: impl Fn(&GroupKey) -> Option<GroupKey>,
    ) {
        for (slot, key, last) in other.keys_by_age(now) {
            if let Some(key) = translate(key).filter(|_| now < self.forgets_at(last)) {
                self.adopt(key, last, other.arrivals[slot], now);
            }
        }
    }

    /// Gives a slot at `tick`, if there is room, to a key that another table has had from `arrival` to `last`.
    fn adopt(&mut self, key: GroupKey, last: Tick, arrival: Tick, tick: Tick) -> Option<usize> {
        if key.as_bytes().len() > self.shape.limits.max_key_bytes {
            self.dropped.key_too_long = self.dropped.key_too_long.max(self.expiry(last));
            return None;
        }
        let slot = self.slot_for(key.as_bytes(), tick, || Some(key.clone()))?;
        self.stays[slot].until = self.stays[slot].until.max(self.forgets_at(last));
        let ours = &mut Arc::make_mut(&mut self.arrivals)[slot];
        *ours = arrival.min(*ours);
        Some(slot)
    }

    /// Whether it remembers a key, or says that it has dropped it, for as long as a record of `tick` would make it.
    pub fn accounts_for(&self, key: &GroupKey, tick: Tick) -> bool {
        let key = key.as_bytes();
        let is_long = key.len() > self.shape.limits.max_key_bytes;
        let dropped = if is_long { self.dropped.key_too_long } else { self.turned_away.whole_from(key) };
        dropped >= self.expiry(tick)
            || self.slots.find(key).is_some_and(|slot| self.stays[slot].until >= self.forgets_at(tick))
    }

    /// See [`Queue::blurred_through`].
    pub fn blurred_through(&self, tick: Tick) -> Option<Tick> {
        self.queues.iter().filter_map(|queue| queue.blurred_through(tick)).max()
    }

    /// If records that were dropped matter at `now`, the tick of the last of them, rounded up to the end of a pane.
    pub fn last_dropped(&self, now: Tick) -> Option<Tick> {
        let expiry = self.dropped.no_slot.max(self.dropped.key_too_long);
        self.is_overflowing(now).then(|| self.tick_that_expires_at(expiry, now))
    }

    /// Notes that records of any key, up to this tick, may have been dropped for want of a slot.
    pub fn note_dropped(&mut self, through: Tick) {
        let expiry = self.expiry(through);
        self.dropped.no_slot = self.dropped.no_slot.max(expiry);
        self.add_turned_away(&TurnedAway::any_until(expiry));
    }

    /// Whether records that were dropped matter at `tick`: they would be in the window, or their key would be remembered.
    pub fn is_overflowing(&self, tick: Tick) -> bool {
        tick - self.shape.limits.forget_after_ticks < self.dropped.no_slot.max(self.dropped.key_too_long)
    }

    /// Slides the window so that it ends at `tick`.
    fn slide_to(&mut self, tick: Tick) {
        self.queues.iter_mut().for_each(|queue| queue.slide_to(tick));
    }

    /// The groups whose sums are exact at `tick`.
    pub fn seal(&mut self, tick: Tick) -> GroupSums {
        self.slide_to(tick);
        // Groups that have left keep their slots for a while. A rare one often comes back, and every change of the
        // slots copies them, as earlier tables share them.
        if 2 * self.stays.iter().filter(|stay| tick < stay.until).count() < self.slots.occupied() {
            self.sweep(tick);
        }
        let dims = self.shape.lookbacks.len();
        let mut sums = vec![0; self.stays.len() * dims];
        self.queues.iter().for_each(|queue| queue.copy_to(&mut sums, dims));
        let present = self.stays.iter().map(|stay| (stay.from..stay.until).contains(&tick)).collect();
        let turned_away = self.turned_away.at(tick - self.shape.limits.forget_after_ticks);
        GroupSums::new(Arc::clone(&self.slots), present, dims, sums)
            .with_turned_away(turned_away)
            .with_arrivals(Arc::clone(&self.arrivals))
    }

    /// Takes over a table of the same shape that began where this one ends, and has come as far as `now`.
    pub fn append(&mut self, newer: &Self, now: Tick) {
        let live = |slot: usize| newer.slots.key(slot).filter(|_| now < newer.stays[slot].until);
        for (slot, stay) in self.stays.iter_mut().enumerate() {
            // The newer table may have dropped records of a group that it does not hold.
            if let Some(key) = self.slots.key(slot).map(GroupKey::as_bytes)
                && newer.slots.find(key).and_then(live).is_none()
            {
                stay.from = stay.from.max(newer.turned_away.whole_from(key));
            }
        }
        self.reserve(newer.reserve.keys());
        let mut slots = vec![None; newer.stays.len()];
        for (theirs, stay) in newer.stays.iter().enumerate() {
            slots[theirs] =
                live(theirs).and_then(|key| self.slot_for(key.as_bytes(), now, || Some(key.clone())));
            if let Some(slot) = slots[theirs] {
                let arrival = &mut Arc::make_mut(&mut self.arrivals)[slot];
                *arrival = newer.arrivals[theirs].min(*arrival);
                let ours = &mut self.stays[slot];
                *ours = Stay { from: ours.from.max(stay.from), until: ours.until.max(stay.until) };
            }
        }
        for (queue, newer) in self.queues.iter_mut().zip(&newer.queues) {
            queue.append(newer, &slots);
        }
        self.add_turned_away(&newer.turned_away);
        self.dropped.no_slot = self.dropped.no_slot.max(newer.dropped.no_slot);
        self.dropped.key_too_long = self.dropped.key_too_long.max(newer.dropped.key_too_long);
    }

    #[inline]
    fn add_sum(&mut self, slot: usize, sum: usize, value: i128) {
        let (queue, place) = self.places[sum];
        self.queues[queue].add(slot, place, value);
    }

    /// The first tick whose window holds no record of `tick`.
    pub fn expiry(&self, tick: Tick) -> Tick {
        self.queues.iter().map(|queue| queue.expiry(tick)).max().unwrap_or(tick)
    }

    #[inline]
    fn slot_for(
        &mut self,
        key: &[u8],
        tick: Tick,
        owned: impl FnOnce() -> Option<GroupKey>,
    ) -> Option<usize> {
        self.slots.find(key).or_else(|| self.admit(key, owned, tick))
    }

    /// Gives a new key a slot, if there is one.
    ///
    /// A key that was turned away earlier stays out of sight until the records that it lost have left the window.
    fn admit(&mut self, key: &[u8], owned: impl FnOnce() -> Option<GroupKey>, tick: Tick) -> Option<usize> {
        if self.slots.occupied() >= self.shape.limits.max_groups && tick >= self.swept + SWEEP_TICKS {
            self.slide_to(tick - 1);
            self.sweep(tick - 1);
        }
        if !self.claim_room(key) {
            let expiry = self.expiry(tick);
            self.dropped.no_slot = self.dropped.no_slot.max(expiry);
            self.turned_away.add(key, expiry);
            return None;
        }
        let slot = Arc::make_mut(&mut self.slots).insert(owned()?);
        self.fit_slots();
        self.stays[slot] = Stay { from: self.whole_from(key), until: tick + 1 };
        Arc::make_mut(&mut self.arrivals)[slot] = tick;
        Some(slot)
    }

    /// Frees the slots of the groups that have left. The window has slid to `tick`, so their sums are zero.
    fn sweep(&mut self, tick: Tick) {
        self.swept = tick;
        let stays = |slot: usize| self.slots.key(slot).filter(|_| tick < self.stays[slot].until);
        if (0..self.stays.len()).filter_map(stays).count() < self.slots.occupied() {
            self.set_keys((0..self.stays.len()).map(|slot| stays(slot).cloned()).collect());
        }
    }

    fn set_keys(&mut self, keys: Vec<Option<GroupKey>>) {
        self.slots = Arc::new(GroupSlots::of(keys));
        self.fit_slots();
    }

    fn fit_slots(&mut self) {
        let end = self.slots.end();
        self.stays.resize(end, Stay::default());
        Arc::make_mut(&mut self.arrivals).resize(end, Tick(0));
        self.queues.iter_mut().for_each(|queue| queue.resize(end));
    }
}
