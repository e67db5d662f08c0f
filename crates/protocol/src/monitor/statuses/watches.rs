//! The watches of one monitor, indexed so that no question about all of them takes a walk over all of them.

use std::collections::BTreeSet;
use std::ops::{Deref, DerefMut};

use fixedbitset::FixedBitSet;

use super::prover::Slot;
use super::watch::Watch;
use crate::status::Gist;
use crate::{Tick, Workers};

/// Something that is so of some watches. Only the first is ever so of an idle one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Mark {
    Idle,
    /// This monitor has had no finding of it.
    Unjudged,
    /// Its finding is not whole, although every site has room for it.
    Flawed,
    /// See [`Watch::unwatched`].
    Unwatched,
    /// Clients hold FIRING.
    ShownFiring,
    /// They hold that, or a partial finding that is across.
    ShownAcross,
    ShownWithoutValue,
    /// It does not fire, and cannot be SAFE yet.
    NotYetSafe,
    Undecided,
    /// It may have fired or recovered unrecorded.
    Unknown,
    Held,
    /// See [`Watch::lingers_since`].
    Lingering,
    /// Its seen value is across, and it has no open page.
    Unpaged,
    /// Unseen sites have kept its crossing from paging for a lease.
    Unconfirmed,
}

const MARKS: usize = Mark::Unconfirmed as usize + 1;

const BLOCK_BITS: usize = usize::BITS as usize;

/// Where one watch is in the index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Place {
    /// One bit for each mark.
    marks: u16,
    next_cut: Option<Tick>,
    wait_ends: Option<Tick>,
    is_steady: bool,
}

impl Place {
    fn of(watch: &Watch) -> Self {
        if watch.is_idle() {
            return Self { marks: 1 << Mark::Idle as u16, is_steady: watch.is_steady(), ..Self::default() };
        }
        let (alert, shown) = (&watch.alert, watch.shown.gist);
        let marks = [
            (Mark::Unjudged, !watch.is_judged),
            (Mark::Flawed, watch.flaw.is_some() && watch.crowded_site().is_none()),
            (Mark::Unwatched, watch.unwatched().is_some()),
            (Mark::ShownFiring, shown == Some(Gist::Firing)),
            (Mark::ShownAcross, shown.is_some_and(Gist::is_across)),
            (Mark::ShownWithoutValue, shown.is_some_and(Gist::has_no_value)),
            (Mark::NotYetSafe, !watch.is_firing() && watch.why_not_safe().is_some()),
            (Mark::Undecided, watch.is_undecided()),
            (Mark::Unknown, alert.is_unknown()),
            (Mark::Held, alert.waits_for_sites()),
            (Mark::Lingering, watch.lingers_since().is_some()),
            (Mark::Unpaged, alert.is_unpaged()),
            (Mark::Unconfirmed, alert.is_unconfirmed_at(watch.judged)),
        ];
        Self {
            marks: marks.into_iter().map(|(mark, is_so)| u16::from(is_so) << mark as u16).sum(),
            next_cut: watch.last_cut().and_then(|_| watch.wait_ends()),
            wait_ends: watch.wait_ends().filter(|_| watch.flaw.is_none()),
            is_steady: watch.is_steady(),
        }
    }
}

#[derive(Clone, Debug)]
struct Entry {
    watch: Watch,
    place: Place,
}

impl Entry {
    fn new(watch: Watch) -> Box<Self> {
        Box::new(Self { watch, place: Place::default() })
    }

    /// Its place before its last change, and after.
    fn move_on(&mut self) -> (Place, Place) {
        let place = Place::of(&self.watch);
        (std::mem::replace(&mut self.place, place), place)
    }
}

#[derive(Clone, Debug, Default)]
struct Index {
    /// For each mark, the slots that have it, and how many those are.
    marked: [(FixedBitSet, usize); MARKS],
    next_cuts: BTreeSet<(Tick, Slot)>,
    wait_ends: BTreeSet<(Tick, Slot)>,
    /// Those that may have news for clients or the store.
    touched: Vec<Slot>,
    are_touched: FixedBitSet,
    /// Those that are not idle.
    alerts: FixedBitSet,
    /// See [`Watch::is_steady`].
    steady: FixedBitSet,
}

impl Index {
    fn grow(&mut self, slots: usize) {
        for bits in [&mut self.alerts, &mut self.steady, &mut self.are_touched] {
            bits.grow(slots);
        }
    }

    /// A watch has been changed, and if that `touches` it, it may have news.
    fn follow(&mut self, slot: Slot, (old, new): (Place, Place), touches: bool) {
        self.relocate(slot, old, new);
        self.alerts.set(slot, new.marks != 1 << Mark::Idle as u16);
        self.steady.set(slot, new.is_steady);
        if touches && !self.are_touched.put(slot) {
            self.touched.push(slot);
        }
    }

    fn relocate(&mut self, slot: Slot, old: Place, new: Place) {
        if old == new {
            return;
        }
        for (_, (slots, count)) in
            self.marked.iter_mut().enumerate().filter(|(bit, _)| (old.marks ^ new.marks) >> bit & 1 == 1)
        {
            slots.grow(slot + 1);
            slots.toggle(slot);
            *count = if slots.contains(slot) { *count + 1 } else { *count - 1 };
        }
        let by_tick = [
            (&mut self.next_cuts, old.next_cut, new.next_cut),
            (&mut self.wait_ends, old.wait_ends, new.wait_ends),
        ];
        for (slots, old, new) in by_tick.into_iter().filter(|(_, old, new)| old != new) {
            old.into_iter().for_each(|tick| _ = slots.remove(&(tick, slot)));
            slots.extend(new.map(|tick| (tick, slot)));
        }
    }
}

/// A watch that is being changed. The index follows once this is dropped.
pub(super) struct WatchMut<'a> {
    slot: Slot,
    entry: &'a mut Entry,
    index: &'a mut Index,
    /// Whether the change may be news.
    touches: bool,
}

impl Deref for WatchMut<'_> {
    type Target = Watch;

    fn deref(&self) -> &Watch {
        &self.entry.watch
    }
}

impl DerefMut for WatchMut<'_> {
    fn deref_mut(&mut self) -> &mut Watch {
        &mut self.entry.watch
    }
}

impl Drop for WatchMut<'_> {
    fn drop(&mut self) {
        self.index.follow(self.slot, self.entry.move_on(), self.touches);
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Watches {
    /// By slot. Provers give out the lowest numbers, and use them again.
    entries: Vec<Option<Box<Entry>>>,
    index: Index,
}

impl Watches {
    pub fn get(&self, slot: Slot) -> Option<&Watch> {
        Some(&self.entries.get(slot)?.as_ref()?.watch)
    }

    pub fn get_mut(&mut self, slot: Slot) -> Option<WatchMut<'_>> {
        Some(WatchMut {
            slot,
            entry: self.entries.get_mut(slot)?.as_mut()?,
            index: &mut self.index,
            touches: true,
        })
    }

    pub fn get_or_insert(&mut self, slot: Slot, new: impl FnOnce() -> Watch) -> WatchMut<'_> {
        self.make_room(slot + 1);
        let entry = self.entries[slot].get_or_insert_with(|| Entry::new(new()));
        WatchMut { slot, entry, index: &mut self.index, touches: true }
    }

    fn make_room(&mut self, slots: usize) {
        self.entries.resize_with(self.entries.len().max(slots), || None);
        self.index.grow(slots);
    }

    /// Has workers change the watches of many slots, each of which is listed once. One that has no watch gets a `new` one.
    /// `change` says whether the watch may have news, and adds to what its job has found. Those are given in order.
    pub fn change_each<T: Send, Found: Default + Send>(
        &mut self,
        workers: Workers,
        items: Vec<(Slot, T)>,
        new: impl Fn(Slot, &mut T) -> Watch + Sync,
        change: impl Fn(&mut Found, Slot, &mut Watch, T) -> bool + Sync,
    ) -> Vec<Found> {
        self.make_room(items.iter().map(|(slot, _)| slot + 1).max().unwrap_or(0));
        let lent = items.into_iter().map(|(slot, item)| (slot, self.entries[slot].take(), item));
        let jobs = workers.map_keys(lent, |lent| {
            let mut found = Found::default();
            let changed = Vec::from_iter(lent.into_iter().map(|(slot, entry, mut item)| {
                let mut entry = entry.unwrap_or_else(|| Entry::new(new(slot, &mut item)));
                let touches = change(&mut found, slot, &mut entry.watch, item);
                (slot, entry.move_on(), touches, entry)
            }));
            (changed, found)
        });
        let give_back = |(changed, found): (Vec<(Slot, _, _, _)>, Found)| {
            for (slot, places, touches, entry) in changed {
                assert!(Option::replace(&mut self.entries[slot], entry).is_none(), "a slot is listed twice");
                self.index.follow(slot, places, touches);
            }
            found
        };
        jobs.into_iter().map(give_back).collect()
    }

    /// Whether a slot has a watch that is not idle. This reads one bit, and not the watch.
    pub fn has_alert(&self, slot: Slot) -> bool {
        self.index.alerts.contains(slot)
    }

    /// The slots that have one, from `first` on.
    pub fn alerts_from(&self, first: Slot) -> impl Iterator<Item = Slot> {
        let blocks = self.index.alerts.as_slice().iter().enumerate().skip(first / BLOCK_BITS);
        let slots = blocks
            .filter(|(_, block)| **block != 0)
            .flat_map(|(nth, _)| nth * BLOCK_BITS..(nth + 1) * BLOCK_BITS);
        slots.filter(move |slot| *slot >= first && self.has_alert(*slot))
    }

    /// The slots whose watches are [steady](Watch::is_steady).
    pub fn steady(&self) -> &FixedBitSet {
        &self.index.steady
    }

    /// All from `first` on.
    pub fn from(&self, first: Slot) -> impl Iterator<Item = (Slot, &Watch)> {
        (first..self.entries.len()).filter_map(|slot| Some((slot, self.get(slot)?)))
    }

    pub fn change_all(&mut self, mut change: impl FnMut(Slot, &mut Watch)) {
        for slot in 0..self.entries.len() {
            self.get_mut(slot).into_iter().for_each(|mut watch| change(slot, &mut watch));
        }
    }

    /// Drops the idle ones that pass a test.
    pub fn drop_idle(&mut self, test: impl Fn(&Watch) -> bool) {
        let (idle, count) = &mut self.index.marked[Mark::Idle as usize];
        let is_dropped = |slot: &Slot| self.entries[*slot].take_if(|entry| test(&entry.watch)).is_some();
        for slot in Vec::from_iter(idle.ones().take(*count).filter(is_dropped)) {
            idle.remove(slot);
            *count -= 1;
        }
        while self.entries.pop_if(|last| last.is_none()).is_some() {}
    }

    /// Those that have been changed since this was last called, in order. Each must then be [published](Self::publishing).
    pub fn take_touched(&mut self) -> Vec<Slot> {
        let mut slots = std::mem::take(&mut self.index.touched);
        slots.iter().for_each(|slot| self.index.are_touched.remove(*slot));
        slots.retain(|slot| self.get(*slot).is_some());
        slots.sort_unstable();
        slots
    }

    /// One of those. What is done to it is no further news.
    pub fn publishing(&mut self, slot: Slot) -> Option<WatchMut<'_>> {
        let mut watch = self.get_mut(slot)?;
        watch.touches = false;
        Some(watch)
    }

    pub fn any(&self, mark: Mark) -> bool {
        self.index.marked[mark as usize].1 > 0
    }

    pub fn slots(&self, mark: Mark) -> &FixedBitSet {
        &self.index.marked[mark as usize].0
    }

    pub fn marked(&self, mark: Mark) -> impl Iterator<Item = (Slot, &Watch)> {
        let (slots, count) = &self.index.marked[mark as usize];
        slots.ones().take(*count).filter_map(|slot| Some((slot, self.get(slot)?)))
    }

    /// Those that have a cut and whose [waits can end](Watch::wait_ends), the earliest first.
    pub fn next_cuts(&self) -> impl Iterator<Item = (Slot, Tick)> {
        self.index.next_cuts.iter().map(|&(tick, slot)| (slot, tick))
    }

    /// The same for those whose findings are whole.
    pub fn wait_ends(&self) -> impl Iterator<Item = (Slot, Tick)> {
        self.index.wait_ends.iter().map(|&(tick, slot)| (slot, tick))
    }
}
