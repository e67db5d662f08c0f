//! The window of some keyed rules that count the same records: which groups are watched, and their sums.

mod admission;
mod convert;
mod joining;
mod reserve;
mod saved;
mod stays;

use std::collections::BTreeSet;
use std::sync::Arc;

use prefetch_index::prefetch_index;
use safezone_protocol::{Dictionary, GroupKeys, GroupSums, Tick};
use safezone_rules::{GroupKey, KeyRef};
use serde::{Deserialize, Serialize};

use self::reserve::Reserve;
pub(super) use self::saved::{ComingDictionary, SavedDictionary, SavedSlots, SavedTable};
pub(super) use self::stays::Stay;
use self::stays::Stays;
use super::Shape;
use super::columns::{Column, Columns};
use super::queue::Queue;
use super::turned_away::TurnedAway;
use super::waiting_room::WaitingRoom;
use crate::window::{Extent, Stamp};

const NO_SLOT: usize = usize::MAX;

#[derive(Clone, Debug)]
pub(super) struct Table {
    pub shape: Shape,
    keys: GroupKeys,
    stays: Stays,
    /// The slots that have no key, with the lowest last.
    free: Vec<usize>,
    /// One for each of its lookbacks.
    queues: Vec<Queue>,
    /// For each of its sums, its queue and its place there.
    places: Vec<(usize, usize)>,
    dropped: Dropped,
    turned_away: TurnedAway,
    waiting: Arc<WaitingRoom>,
    /// How many of its keys beyond `max_groups` were let in for being busy.
    busy: usize,
    /// While the site has no memory for more keys, the number that takes the place of `max_groups`.
    full_at: Option<usize>,
    reserve: Reserve,
    swept: Tick,
}

/// For each reason to drop records, the first tick whose window holds none that were dropped for it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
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
            queues.push(Queue::new(lookback, shape.pane_ticks, columns.len()));
        }
        let (keys, stays, free, dropped, turned_away, waiting, busy, reserve, swept) = Default::default();
        Self {
            shape,
            keys,
            stays,
            free,
            queues,
            places,
            dropped,
            turned_away,
            waiting,
            busy,
            full_at: None,
            reserve,
            swept,
        }
    }

    /// How many slots have a key.
    pub fn occupied(&self) -> usize {
        self.stays.end() - self.free.len()
    }

    pub fn dictionary(&self) -> &Dictionary {
        self.keys.dictionary()
    }

    /// Whether the key with this id has a slot.
    pub fn holds(&self, id: usize) -> bool {
        self.keys.slot_of_id(id).is_some()
    }

    /// See [`GroupKeys::set_dictionary`].
    pub fn set_dictionary(&mut self, dictionary: &Dictionary) {
        self.keys.set_dictionary(dictionary);
    }

    /// See [`GroupKeys::move_to`].
    pub fn move_to(&mut self, dictionary: &mut Dictionary) {
        self.keys.move_to(dictionary, self.stays.end());
    }

    /// Gets ready for the rows of some batches, of which the first has this position. It may take so many threads.
    pub fn begin(&mut self, stamp: Stamp, position: u64, threads: usize) {
        for queue in &mut self.queues {
            queue.slide_to(stamp.tick - 1, threads);
            match stamp.backdated() {
                None => queue.open_at(stamp.tick, position),
                Some(dated) if stamp.tick < queue.expiry(dated) => queue.make_pane(dated, position),
                Some(_) => {}
            }
        }
    }

    /// Where among its batches its windows lie at `tick`.
    pub fn extent(&self, tick: Tick) -> Extent {
        self.queues.iter().map(|queue| queue.extent(tick)).reduce(Extent::or).unwrap_or_default()
    }

    /// Records that are dated `tick` have been left out, since their key is too long.
    pub fn note_long_key(&mut self, tick: Tick) {
        self.dropped.key_too_long = self.dropped.key_too_long.max(self.expiry(tick));
    }

    /// Adds its part of some rows of the batches that have begun, which it has not [forgotten](Self::forgets_at) yet. Their keys are in its dictionary.
    ///
    /// `records` is the column that says how many records a row has for it, and `inputs` has the column of each of its sums.
    pub fn add(&mut self, stamp: Stamp, columns: &Columns, records: usize, inputs: &[usize]) {
        let (until, ours) = (self.forgets_at(stamp.dated), &columns.sums[records]);
        let (mut slots, mut new) = (vec![NO_SLOT; columns.keys.len()], Vec::new());
        let id = |key: u32| columns.keys[key as usize].id as usize;
        // Each loop touches one array, and fetches ahead in it, so that its cache misses overlap.
        for (key, coming) in looking_ahead(&ours.keys) {
            self.keys.prefetch(id(coming));
            slots[key as usize] = self.keys.slot_of_id(id(key)).unwrap_or(NO_SLOT);
        }
        for ((key, coming), records) in looking_ahead(&ours.keys).zip(&ours.values) {
            prefetch_index(self.stays.untils(), slots[coming as usize]);
            match slots[key as usize] {
                NO_SLOT => new.push((key, *records)),
                slot => self.stays.note_record(slot, stamp.tick, until),
            }
        }
        // Room goes to the keys that came first. Ids depend on the other tables, and must decide nothing.
        new.sort_unstable_by_key(|(key, _)| columns.keys[*key as usize].first_row);
        for (key, records) in new {
            let sum = |place: usize| {
                let Column { keys, values } = &columns.sums[inputs[place]];
                keys.binary_search(&key).map_or(0, |found| values[found])
            };
            let (name, records) =
                (columns.name(columns.keys[key as usize]), records.try_into().unwrap_or(u64::MAX));
            slots[key as usize] = self.take_row(name, id(key), stamp, records, sum).unwrap_or(NO_SLOT);
        }
        for (&(queue, place), &input) in self.places.iter().zip(inputs) {
            let (queue, column) = (&mut self.queues[queue], &columns.sums[input]);
            let Some(open) = queue.open_sums(stamp.dated, place) else {
                let terms =
                    column.keys.iter().zip(&column.values).map(|(&key, &value)| (slots[key as usize], value));
                queue.add(stamp.dated, place, terms.filter(|(slot, _)| *slot != NO_SLOT));
                continue;
            };
            for ((key, coming), &value) in looking_ahead(&column.keys).zip(&column.values) {
                open.prefetch(slots[coming as usize]);
                if slots[key as usize] != NO_SLOT {
                    open.add(slots[key as usize], value);
                }
            }
        }
    }

    /// Adds each row that is not all zeros. For each of its sums, `inputs` has the place in a row, if the rows have it.
    pub fn add_sums<'a>(
        &mut self,
        tick: Tick,
        rows: impl Iterator<Item = (&'a GroupKey, &'a [i128])>,
        inputs: &[Option<usize>],
    ) {
        let (mut keys, mut sums) = (Vec::new(), Vec::new());
        for (key, row) in rows.filter(|(_, row)| row.iter().any(|&sum| sum != 0)) {
            if key.as_bytes().len() > self.shape.limits.max_key_bytes {
                self.note_long_key(tick);
            } else {
                keys.push(key.as_bytes());
                sums.push(row);
            }
        }
        for ((id, key), row) in self.keys.intern_all(&keys).into_iter().zip(keys).zip(sums) {
            let sum = |place: usize| inputs[place].map_or(0, |input| row[input]);
            let Some(slot) = self.take_row(key, id, Stamp::new(tick, None), 1, sum) else { continue };
            for (value, &(queue, place)) in
                (0..inputs.len()).map(sum).zip(&self.places).filter(|(sum, _)| *sum != 0)
            {
                self.queues[queue].add(tick, place, [(slot, value)]);
            }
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
        if shape.sum_keys != self.shape.sum_keys || !self.is_overflowing(tick) {
            self.waiting = Arc::default();
        }
        if !shape.limits.are_as_wide_as(self.shape.limits) {
            self.slide_to(tick - 1);
            self.sweep(tick - 1);
        }
        for slot in (0..self.stays.end()).filter(|_| new != old) {
            let until = self.stays.until(slot);
            if tick < until {
                self.stays.set_until(slot, until + new - old);
            }
        }
        self.shape = shape;
    }

    /// Forgets keys so many `ticks` sooner, if their last records are from `since` on and that is no later than `through`.
    pub fn forget_sooner(&mut self, ticks: u64, since: Tick, through: Tick) {
        let untils = self.forgets_at(since)..=through + ticks;
        for slot in 0..self.stays.end() {
            if untils.contains(&self.stays.until(slot)) {
                self.stays.set_until(slot, self.stays.until(slot) - ticks);
            }
        }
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
    fn remembered(&self, now: Tick) -> impl Iterator<Item = (usize, KeyRef<'_>, Tick)> {
        let reach = self.forgets_at(Tick(0)).0;
        let untils = (0..self.stays.end()).map(|slot| (slot, self.stays.until(slot)));
        let untils = untils.filter(move |(_, until)| now < *until);
        untils.filter_map(move |(slot, until)| Some((slot, self.keys.key(slot)?, now.min(until - reach))))
    }

    /// The same, with the oldest keys first. Those get the room in a smaller table.
    fn keys_by_age(&self, now: Tick) -> Vec<(usize, KeyRef<'_>, Tick)> {
        let mut keys: Vec<_> = self.remembered(now).collect();
        keys.sort_by_cached_key(|(slot, ..)| self.stays.arrival(*slot));
        keys
    }

    /// Each key that it remembers at `now`, and the tick of its last record, rounded up to the end of a pane.
    pub fn last_records(&self, now: Tick) -> impl Iterator<Item = (KeyRef<'_>, Tick)> {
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
            if let Some(key) = translate(&key.to_key()).filter(|_| now < self.forgets_at(last)) {
                self.adopt(&key, last, other.stays.arrival(slot), now);
            }
        }
    }

    /// Gives a slot at `tick`, if there is room, to a key that another table has had from `arrival` to `last`.
    fn adopt(&mut self, key: &GroupKey, last: Tick, arrival: Tick, tick: Tick) -> Option<usize> {
        if key.as_bytes().len() > self.shape.limits.max_key_bytes {
            self.dropped.key_too_long = self.dropped.key_too_long.max(self.expiry(last));
            return None;
        }
        let slot = self.slot_for(key.as_bytes(), tick)?;
        self.stays.set_until(slot, self.stays.until(slot).max(self.forgets_at(last)));
        self.stays.backdate(slot, arrival);
        Some(slot)
    }

    /// Whether it remembers a key, or says that it has dropped it, for as long as a record of `tick` would make it.
    pub fn accounts_for(&self, key: &GroupKey, tick: Tick) -> bool {
        let key = key.as_bytes();
        let is_long = key.len() > self.shape.limits.max_key_bytes;
        let dropped = if is_long { self.dropped.key_too_long } else { self.turned_away.whole_from(key) };
        dropped >= self.expiry(tick)
            || self.keys.find(key).is_some_and(|slot| self.stays.until(slot) >= self.forgets_at(tick))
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
        self.queues.iter_mut().for_each(|queue| queue.slide_to(tick, 1));
    }

    /// The groups whose sums are exact at `tick`.
    pub fn seal(&mut self, tick: Tick) -> GroupSums {
        self.slide_to(tick);
        // Groups that have left keep their slots for a while, since a rare one often comes back.
        if 2 * self.stays.remembered_at(tick) < self.occupied() {
            self.sweep(tick);
        }
        if !self.waiting.is_empty() && !self.is_overflowing(tick) {
            self.waiting = Arc::default();
        }
        self.queues.iter_mut().for_each(Queue::count_open_pane);
        let totals = self.places.iter().map(|&(queue, place)| self.queues[queue].totals(place).clone());
        let table = GroupSums::new(self.keys.clone(), self.stays.present_at(tick), totals);
        let oldest = tick - self.shape.limits.forget_after_ticks;
        self.turned_away.mark(
            table.with_arrivals(self.stays.arrivals()).with_reserve(self.reserve.clone(), oldest),
            oldest,
        )
    }

    /// Takes over a table of the same shape that began where this one ends, and has come as far as `now`.
    pub fn append(&mut self, newer: &Self, now: Tick) {
        let live = |slot: usize| newer.keys.key(slot).filter(|_| now < newer.stays.until(slot));
        for slot in 0..self.stays.end() {
            // The newer table may have dropped records of a group that it does not hold.
            if let Some(key) = self.keys.key(slot).map(KeyRef::as_bytes)
                && newer.keys.find(key).and_then(live).is_none()
            {
                self.stays.hide_until(slot, newer.turned_away.whole_from(key));
            }
        }
        self.waiting = Arc::default();
        self.keep_room_for(newer.reserve.keys());
        let mut slots = vec![None; newer.stays.end()];
        for (theirs, ours) in slots.iter_mut().enumerate() {
            *ours = live(theirs).and_then(|key| self.slot_for(key.as_bytes(), now));
            if let Some(slot) = *ours {
                let Stay { from, until } = newer.stays.get(theirs);
                self.stays.backdate(slot, newer.stays.arrival(theirs));
                self.stays.hide_until(slot, from);
                self.stays.set_until(slot, self.stays.until(slot).max(until));
            }
        }
        for (queue, newer) in self.queues.iter_mut().zip(&newer.queues) {
            queue.append(newer, &slots);
        }
        self.add_turned_away(&newer.turned_away);
        self.dropped.no_slot = self.dropped.no_slot.max(newer.dropped.no_slot);
        self.dropped.key_too_long = self.dropped.key_too_long.max(newer.dropped.key_too_long);
    }

    /// The first tick whose window holds no record of `tick`.
    pub fn expiry(&self, tick: Tick) -> Tick {
        self.queues.iter().map(|queue| queue.expiry(tick)).max().unwrap_or(tick)
    }

    /// Frees the slots of the groups that have left. The window has slid to `tick`, so their sums are zero.
    fn sweep(&mut self, tick: Tick) {
        self.swept = tick;
        let left = (0..self.stays.end()).filter(|&slot| self.stays.until(slot) <= tick);
        left.for_each(|slot| self.keys.free(slot));
        self.list_free_slots();
    }

    /// Finds the slots that have no key, and gives back the memory of those at the end.
    fn list_free_slots(&mut self) {
        let before = self.stays.end();
        let end = (0..before).rfind(|&slot| self.keys.id(slot).is_some()).map_or(0, |last| last + 1);
        self.free = (0..end).rev().filter(|&slot| self.keys.id(slot).is_none()).collect();
        self.stays.truncate(end);
        self.busy = self.busy.min(self.occupied().saturating_sub(self.capacity()));
        self.queues.iter_mut().for_each(|queue| queue.truncate(end, 2 * end < before));
    }
}

/// Each key, and the one whose memory should be fetched by then.
fn looking_ahead(keys: &[u32]) -> impl Iterator<Item = (u32, u32)> {
    const AHEAD: usize = 32;
    (0..keys.len()).map(|at| (keys[at], keys[(at + AHEAD).min(keys.len() - 1)]))
}
