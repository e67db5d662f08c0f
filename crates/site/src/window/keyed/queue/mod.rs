//! The panes of those sums of a table that share a window and an offset.

mod saved;

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use bytes::{Bytes, BytesMut};
use safezone_protocol::{PagedIntegers, Tick};
use serde::{Deserialize, Serialize};

pub(super) use self::saved::SavedQueue;
pub(crate) use self::saved::SavedTotals;
use super::open_sums::OpenSums;
use crate::threads;
use crate::window::lookback::{Edges, round_up};
use crate::window::{Extent, Lookback, cells};

/// A queue's panes lie in about this many slabs.
const SLABS: usize = 128;
/// Parts of a pane that are this large are joined so many at a time, which takes half the work of joining them in pairs.
const LARGE_PART_BYTES: usize = 512;
const LARGE_PARTS: usize = 8;

#[derive(Clone, Debug)]
pub(super) struct Queue {
    lookback: Lookback,
    step_ticks: u64,
    /// One for each of its sums.
    columns: Vec<Column>,
    /// The tick that the growing pane ends with, and its first batch.
    open_until: Option<Tick>,
    open_batch: u64,
    /// Oldest first.
    panes: VecDeque<KeyedPane>,
    /// The room after the newest pane. With a buffer for each, the allocator's rounding would add a tenth to the window.
    slab: BytesMut,
    /// How many of the oldest panes are in the totals. The others wait for the offset to pass.
    entered: usize,
    /// The ticks whose records came from an old table with longer panes, and so count as older than they are.
    pub blurred: Option<RangeInclusive<Tick>>,
}

/// One sum of every slot.
#[derive(Clone, Debug, Default)]
struct Column {
    /// Over the panes that are in the window.
    totals: PagedIntegers,
    /// The pane that is still growing, in two parts: the one that is in the totals, and the one that came since.
    counted: OpenSums,
    uncounted: OpenSums,
    /// The part of a closed pane that was counted while it grew. The next slide takes that out, as the whole pane enters.
    counted_early: Vec<Bytes>,
}

/// Every key's sums over one step.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct KeyedPane {
    /// The tick that it ends with.
    pub until: Tick,
    /// The position of the first batch that is in it or in any later pane. A cut thus names the batches of the very panes that it adds up.
    pub first_batch: u64,
    /// A sum's place in the queue, and its [`cells`] by slot. A sum that is zero for all is left out, and one may come twice.
    pub sums: Vec<(usize, Bytes)>,
}

impl Queue {
    /// A lookback that slides in steps gets a pane for each, and any other one for every `pane_ticks`.
    pub fn new(lookback: Lookback, pane_ticks: u64, width: usize) -> Self {
        let step_ticks = lookback.step_ticks.max(pane_ticks);
        Self {
            lookback,
            step_ticks,
            columns: vec![Column::default(); width],
            open_until: None,
            open_batch: 0,
            panes: VecDeque::new(),
            slab: BytesMut::new(),
            entered: 0,
            blurred: None,
        }
    }

    /// Notes that the records of these ticks count as if they had the first.
    pub fn blur(&mut self, ticks: &RangeInclusive<Tick>) {
        let known = self.blurred.as_ref().unwrap_or(ticks);
        self.blurred = Some(*ticks.start().min(known.start())..=*ticks.end().max(known.end()));
    }

    /// If an end of its window at `tick` lies among records whose ticks are not known well enough to say if they count,
    /// the last tick at its start that may lack some.
    pub fn blurred_through(&self, tick: Tick) -> Option<Tick> {
        let (blurred, ticks) = (self.blurred.as_ref()?, self.lookback.ticks_at(tick.0));
        let is_inside = |edge| blurred.start().0 < edge && edge <= blurred.end().0;
        (is_inside(ticks.start) || (self.lookback.offset_ticks > 0 && is_inside(ticks.end))).then(|| {
            let before_oldest = self.oldest(tick).map_or(tick, |(until, _)| until - self.step_ticks);
            before_oldest.min(*blurred.end()).max(Tick(ticks.start))
        })
    }

    /// Where among its batches its window lies at `tick`.
    pub fn extent(&self, tick: Tick) -> Extent {
        let edges = Edges::of(self.lookback, tick);
        let closed = self.panes.get(self.panes.partition_point(|pane| edges.has_entered(pane.until)));
        let open = self.open_until.filter(|until| !edges.has_entered(*until)).map(|_| self.open_batch);
        Extent {
            first: self.oldest(tick).map(|(_, position)| position),
            waiting: closed.map(|pane| pane.first_batch).or(open),
        }
    }

    fn oldest(&self, tick: Tick) -> Option<(Tick, u64)> {
        let (edges, open) = (Edges::of(self.lookback, tick), self.open_until.map(|it| (it, self.open_batch)));
        let closed = self.panes.iter().map(|pane| (pane.until, pane.first_batch));
        closed.chain(open).find(|(until, _)| !edges.has_left(*until))
    }

    /// How many ticks each of its panes covers.
    pub fn step_ticks(&self) -> u64 {
        self.step_ticks
    }

    /// How many sums it has for each slot.
    pub fn width(&self) -> usize {
        self.columns.len()
    }

    /// The tick that ends the newest pane in which the sum at this place is not zero for every slot.
    pub fn last_pane_with(&self, place: usize) -> Option<Tick> {
        let has_it = |pane: &KeyedPane| pane.sums.iter().any(|(its, _)| *its == place);
        self.panes().rfind(has_it).map(|pane| pane.until)
    }

    /// The first tick at which a record of `tick` is too old for these sums.
    pub fn expiry(&self, tick: Tick) -> Tick {
        round_up(tick, self.step_ticks) + self.lookback.offset_ticks + self.lookback.ticks
    }

    /// The totals of the sum at a place, by slot.
    pub fn totals(&self, place: usize) -> &PagedIntegers {
        &self.columns[place].totals
    }

    /// Gives back the memory of the slots from `end` on, which are free. If `is_much`, the growing pane's too.
    pub fn truncate(&mut self, end: usize, is_much: bool) {
        for column in &mut self.columns {
            column.totals.truncate(end);
            if is_much {
                column.counted.shrink();
                column.uncounted.shrink();
            }
        }
    }

    /// Lets the pane that holds `tick` grow, for batches from this position on. No pane is later.
    pub fn open_at(&mut self, tick: Tick, position: u64) {
        let until = Some(round_up(tick, self.step_ticks));
        if self.open_until != until {
            self.close(1);
            (self.open_until, self.open_batch) = (until, position);
        }
        self.open_batch = self.open_batch.min(position);
    }

    /// Makes sure of a pane that holds `tick`, however early that is, for batches that are newer than all the others.
    pub fn make_pane(&mut self, tick: Tick, position: u64) {
        let until = round_up(tick, self.step_ticks);
        if self.open_until.or(self.panes.back().map(|pane| pane.until)) < Some(until) {
            self.open_at(tick, position);
        } else if self.open_until != Some(until)
            && let Err(index) = self.panes.binary_search_by_key(&until, |pane| pane.until)
        {
            let first_batch = self.panes.get(index).map_or(self.open_batch, |next| next.first_batch);
            self.panes.insert(index, KeyedPane { until, first_batch, sums: Vec::new() });
            self.entered += usize::from(index < self.entered);
        }
    }

    /// Where the growing pane takes the sum at this place, if that pane holds `tick`.
    pub fn open_sums(&mut self, tick: Tick, place: usize) -> Option<&mut OpenSums> {
        (self.open_until == Some(round_up(tick, self.step_ticks))).then(|| &mut self.columns[place].uncounted)
    }

    /// Adds to some slots' sums at this place, in the pane that holds `tick`, unless that has left.
    #[inline]
    pub fn add(&mut self, tick: Tick, place: usize, terms: impl IntoIterator<Item = (usize, i128)>) {
        let until = round_up(tick, self.step_ticks);
        if let Some(open) = self.open_sums(tick, place) {
            terms.into_iter().for_each(|(slot, value)| open.add(slot, value));
        } else if let Ok(index) = self.panes.binary_search_by_key(&until, |pane| pane.until) {
            let packed = cells::sort_to_bytes(Vec::from_iter(terms));
            if index < self.entered {
                self.columns[place].add(&packed);
            }
            self.panes[index].add(place, packed);
        }
    }

    /// Slides the window so that it ends at `tick`, which takes no more input. Up to so many threads share its sums.
    pub fn slide_to(&mut self, tick: Tick, threads: usize) {
        if self.open_until.is_some_and(|until| until <= tick) {
            self.close(threads);
        }
        let (edges, Self { panes, entered, columns, .. }) = (Edges::of(self.lookback, tick), self);
        let mut leaving = Vec::new();
        while let Some(pane) = panes.pop_front_if(|pane| edges.has_left(pane.until)) {
            leaving.extend((*entered > 0).then_some(pane));
            *entered = entered.saturating_sub(1);
        }
        let count = panes.range(*entered..).take_while(|pane| edges.has_entered(pane.until)).count();
        let entering = panes.range(*entered..*entered + count);
        *entered += count;
        let bytes = leaving.iter().chain(entering.clone()).map(KeyedPane::bytes).sum();
        if bytes == 0 && columns.iter().all(|column| column.counted_early.is_empty()) {
            return;
        }
        threads::share_out(
            threads.min(threads::for_bytes(bytes)),
            columns.iter_mut().enumerate(),
            |(place, column)| {
                std::mem::take(&mut column.counted_early).iter().for_each(|cells| column.take_out(cells));
                leaving.iter().flat_map(|pane| pane.cells_of(place)).for_each(|cells| column.take_out(cells));
                entering.clone().flat_map(|pane| pane.cells_of(place)).for_each(|cells| column.add(cells));
            },
        );
    }

    /// Brings the totals up to date with the pane that is still growing, which counts unless there is an offset.
    pub fn count_open_pane(&mut self) {
        if self.open_until.is_some() && self.lookback.offset_ticks == 0 {
            for column in &mut self.columns {
                let more = column.uncounted.take();
                column.add(&more);
                column.counted.add_cells(&more);
            }
        }
    }

    /// Takes over the panes of a queue that began where this one ends. `slots` gives the slot here for each there.
    pub fn append(&mut self, newer: &Self, slots: &[Option<usize>]) {
        for pane in newer.panes() {
            self.make_pane(pane.until, pane.first_batch);
            for (place, packed) in &pane.sums {
                let terms = cells::iter(packed).filter_map(|(slot, value)| Some((slots[slot]?, value)));
                self.add(pane.until, *place, terms);
            }
        }
    }

    /// Whether its panes are of the same ticks and batches as another's, and have come as far.
    pub fn is_in_step_with(&self, other: &Self) -> bool {
        let frame = |it: &Self| {
            (it.lookback, it.step_ticks, it.entered, it.open_until.map(|until| (until, it.open_batch)))
        };
        let ends = |pane: &KeyedPane| (pane.until, pane.first_batch);
        frame(self) == frame(other)
            && self.blurred == other.blurred
            && self.panes.iter().map(ends).eq(other.panes.iter().map(ends))
    }

    /// A queue of some sums, each given as a queue and its place there. Those queues are [in step](Self::is_in_step_with).
    pub fn assemble(sums: &[(&Self, usize)]) -> Self {
        let first = sums[0].0;
        let mut panes: VecDeque<_> =
            first.panes.iter().map(|pane| KeyedPane { sums: Vec::new(), ..*pane }).collect();
        let mut next = 0;
        for run in sums.chunk_by(|a, b| std::ptr::eq(a.0, b.0)) {
            let mut targets = vec![Vec::new(); run[0].0.width()];
            run.iter().zip(next..).for_each(|((_, source), target)| targets[*source].push(target));
            next += run.len();
            for (pane, theirs) in panes.iter_mut().zip(&run[0].0.panes) {
                for (source, cells) in &theirs.sums {
                    pane.sums.extend(targets[*source].iter().map(|&target| (target, cells.clone())));
                }
            }
        }
        let columns = sums.iter().map(|(queue, place)| queue.columns[*place].clone()).collect();
        Self { columns, panes, slab: BytesMut::new(), blurred: first.blurred.clone(), ..*first }
    }

    /// Every pane, the growing one included, oldest first.
    pub fn panes(&self) -> impl DoubleEndedIterator<Item = KeyedPane> {
        let whole = |column: &Column| {
            let mut whole = column.uncounted.clone();
            whole.add_cells(&column.counted.pack());
            whole.pack()
        };
        let open = |until| KeyedPane::of(until, self.open_batch, self.columns.iter().map(whole));
        self.panes.iter().cloned().chain(self.open_until.map(open))
    }

    fn close(&mut self, threads: usize) {
        let Some(until) = self.open_until.take() else { return };
        let mut sums = vec![Bytes::new(); self.width()];
        // The growing pane is likely to be as large as the one before.
        let threads = threads.min(threads::for_bytes(self.panes.back().map_or(0, KeyedPane::bytes)));
        threads::share_out(threads, self.columns.iter_mut().zip(&mut sums), |(column, whole)| {
            let counted = column.counted.take();
            column.uncounted.add_cells(&counted);
            column.counted_early.extend((!counted.is_empty()).then_some(counted));
            *whole = column.uncounted.take();
        });
        let mut pane = KeyedPane::of(until, self.open_batch, sums.into_iter());
        // One burst must not set the size of a slab.
        let usual = pane.bytes().min(self.panes.front().map_or(0, KeyedPane::bytes));
        let slab_bytes = (usual * self.panes.len() / SLABS).next_power_of_two();
        for (_, cells) in pane.sums.iter_mut().filter(|(_, cells)| cells.len() <= slab_bytes / 4) {
            if self.slab.capacity() < cells.len() {
                self.slab = BytesMut::with_capacity(slab_bytes);
            }
            self.slab.extend_from_slice(cells);
            *cells = self.slab.split().freeze();
        }
        self.panes.push_back(pane);
    }
}

impl KeyedPane {
    fn bytes(&self) -> usize {
        self.sums.iter().map(|(_, cells)| cells.len()).sum()
    }

    fn cells_of(&self, place: usize) -> impl Iterator<Item = &Bytes> {
        self.sums.iter().filter(move |(its, _)| *its == place).map(|(_, cells)| cells)
    }

    /// Takes more cells of a sum. Parts of about one size are joined, so that a pane that grows long after it has closed has
    /// few of them, and yet no cell is copied often.
    fn add(&mut self, place: usize, mut packed: Bytes) {
        loop {
            let others = if packed.len() < LARGE_PART_BYTES { 1 } else { LARGE_PARTS - 1 };
            let own = self.sums.iter().enumerate().rev().filter(|(_, (its, _))| *its == place);
            let alike = own.take_while(|(_, (_, part))| part.len() <= 2 * packed.len());
            let Some(first) = alike.map(|(index, _)| index).nth(others - 1) else { break };
            let earlier = Vec::from_iter(self.sums.extract_if(first.., |(its, _)| *its == place));
            let parts = earlier.iter().map(|(_, part)| part).chain([&packed]);
            packed = cells::sort_to_bytes(parts.flat_map(|part| cells::iter(part)).collect());
        }
        self.sums.extend((!packed.is_empty()).then_some((place, packed)));
    }

    /// A pane with these cells for each sum.
    pub fn of(until: Tick, first_batch: u64, sums: impl Iterator<Item = Bytes>) -> Self {
        Self { until, first_batch, sums: sums.enumerate().filter(|(_, cells)| !cells.is_empty()).collect() }
    }
}

impl Column {
    fn add(&mut self, packed: &[u8]) {
        self.totals.add_all(cells::iter(packed));
    }

    fn take_out(&mut self, packed: &[u8]) {
        self.totals.add_all(cells::iter(packed).map(|(slot, value)| (slot, value.wrapping_neg())));
    }
}
