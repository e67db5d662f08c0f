//! The watches of one monitor, indexed so that no question about all of them takes a walk over all of them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, DerefMut};

use super::prover::Slot;
use super::watch::Watch;
use crate::Tick;
use crate::status::Gist;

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
    Unconfirmed,
    Undecided,
    /// It may have fired or recovered unrecorded.
    Unknown,
    Held,
    /// See [`Watch::lingers_since`].
    Lingering,
    /// Its incident is going on, and no site is named for it.
    Unexplained,
}

const MARKS: usize = Mark::Unexplained as usize + 1;

/// Where one watch is in the index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Place {
    /// One bit for each mark.
    marks: u16,
    next_cut: Option<Tick>,
    wait_ends: Option<Tick>,
}

impl Place {
    fn of(watch: &Watch) -> Self {
        if watch.is_idle() {
            return Self { marks: 1 << Mark::Idle as u16, ..Self::default() };
        }
        let (alert, shown) = (&watch.alert, watch.shown.gist);
        let marks = [
            (Mark::Unjudged, !watch.is_judged),
            (Mark::Flawed, watch.flaw.is_some() && watch.crowded_site().is_none()),
            (Mark::Unwatched, watch.unwatched().is_some()),
            (Mark::ShownFiring, shown == Some(Gist::Firing)),
            (Mark::ShownAcross, shown.is_some_and(Gist::is_across)),
            (Mark::ShownWithoutValue, shown.is_some_and(Gist::has_no_value)),
            (Mark::Unconfirmed, alert.must_recover() && !watch.is_firing() && watch.why_not_safe().is_some()),
            (Mark::Undecided, watch.is_undecided()),
            (Mark::Unknown, alert.state().is_unknown()),
            (Mark::Held, watch.is_held()),
            (Mark::Lingering, watch.lingers_since().is_some()),
            (Mark::Unexplained, alert.is_open() && alert.state().movers.is_empty()),
        ];
        Self {
            marks: marks.into_iter().map(|(mark, is_so)| u16::from(is_so) << mark as u16).sum(),
            next_cut: watch.last_cut().and_then(|_| watch.wait_ends()),
            wait_ends: watch.wait_ends().filter(|_| watch.flaw.is_none()),
        }
    }
}

#[derive(Clone, Debug)]
struct Entry {
    watch: Watch,
    place: Place,
    is_touched: bool,
}

#[derive(Clone, Debug, Default)]
struct Index {
    marked: [BTreeSet<Slot>; MARKS],
    next_cuts: BTreeSet<(Tick, Slot)>,
    wait_ends: BTreeSet<(Tick, Slot)>,
    /// Those that may have news for clients or the store.
    touched: Vec<Slot>,
}

impl Index {
    fn relocate(&mut self, slot: Slot, old: Place, new: Place) {
        if old == new {
            return;
        }
        for (bit, slots) in
            self.marked.iter_mut().enumerate().filter(|(bit, _)| (old.marks ^ new.marks) >> bit & 1 == 1)
        {
            _ = if new.marks >> bit & 1 == 1 { slots.insert(slot) } else { slots.remove(&slot) };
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

impl WatchMut<'_> {
    /// It is to be looked at again at the next publication, even if nothing changes it.
    pub fn keep_touched(&mut self) {
        self.touches = true;
    }
}

impl Drop for WatchMut<'_> {
    fn drop(&mut self) {
        let place = Place::of(&self.entry.watch);
        self.index.relocate(self.slot, std::mem::replace(&mut self.entry.place, place), place);
        if self.touches && !std::mem::replace(&mut self.entry.is_touched, true) {
            self.index.touched.push(self.slot);
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Watches {
    /// Boxed, since a tree's nodes are half empty when they are filled in order.
    entries: BTreeMap<Slot, Box<Entry>>,
    index: Index,
}

impl Watches {
    pub fn get(&self, slot: Slot) -> Option<&Watch> {
        self.entries.get(&slot).map(|entry| &entry.watch)
    }

    pub fn get_mut(&mut self, slot: Slot) -> Option<WatchMut<'_>> {
        Some(WatchMut { slot, entry: self.entries.get_mut(&slot)?, index: &mut self.index, touches: true })
    }

    pub fn get_or_insert(&mut self, slot: Slot, new: impl FnOnce() -> Watch) -> WatchMut<'_> {
        let new = || Box::new(Entry { watch: new(), place: Place::default(), is_touched: false });
        WatchMut {
            slot,
            entry: self.entries.entry(slot).or_insert_with(new),
            index: &mut self.index,
            touches: true,
        }
    }

    /// All from `first` on.
    pub fn from(&self, first: Slot) -> impl Iterator<Item = (Slot, &Watch)> {
        self.entries.range(first..).map(|(slot, entry)| (*slot, &entry.watch))
    }

    pub fn change_all(&mut self, mut change: impl FnMut(Slot, &mut Watch)) {
        for (&slot, entry) in &mut self.entries {
            change(slot, &mut WatchMut { slot, entry, index: &mut self.index, touches: true });
        }
    }

    /// Drops the idle ones that pass a test.
    pub fn drop_idle(&mut self, test: impl Fn(&Watch) -> bool) {
        let is_done = |slot: &Slot| test(&self.entries[slot].watch);
        for slot in Vec::from_iter(self.index.marked[Mark::Idle as usize].extract_if(.., is_done)) {
            self.entries.remove(&slot);
        }
    }

    /// Those that have been changed since this was last called, in order. Each must then be [published](Self::publishing).
    pub fn take_touched(&mut self) -> Vec<Slot> {
        let mut slots = std::mem::take(&mut self.index.touched);
        slots.retain(|slot| self.entries.get_mut(slot).is_some_and(|it| std::mem::take(&mut it.is_touched)));
        slots.sort_unstable();
        slots
    }

    /// One of those. What is done to it is no further news.
    pub fn publishing(&mut self, slot: Slot) -> Option<WatchMut<'_>> {
        Some(WatchMut { slot, entry: self.entries.get_mut(&slot)?, index: &mut self.index, touches: false })
    }

    pub fn any(&self, mark: Mark) -> bool {
        !self.index.marked[mark as usize].is_empty()
    }

    pub fn marked(&self, mark: Mark) -> impl Iterator<Item = (Slot, &Watch)> {
        self.index.marked[mark as usize].iter().map(|slot| (*slot, &self.entries[slot].watch))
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
