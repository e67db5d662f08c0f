//! The panes of those sums of a keyed rule that share a window and an offset, and their totals by slot.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use bytes::Bytes;
use safezone_protocol::Tick;
use serde::{Deserialize, Serialize};

use crate::window::lookback::{Edges, round_up};
use crate::window::{Lookback, cells};

#[derive(Clone, Debug)]
pub(super) struct Queue {
    lookback: Lookback,
    step_ticks: u64,
    /// Which of the rule's sums these are. `open` and `totals` have a row of them for each slot.
    columns: Vec<usize>,
    /// The pane that is still growing, the tick that it ends with, and its first batch.
    open: Vec<i128>,
    open_until: Option<Tick>,
    open_batch: u64,
    /// Oldest first.
    panes: VecDeque<KeyedPane>,
    /// How many of the oldest panes are in `totals`. The others wait for the offset to pass.
    entered: usize,
    totals: Vec<i128>,
    /// The ticks whose records came from an old table with longer panes, and so count as older than they are.
    pub blurred: Option<RangeInclusive<Tick>>,
}

/// Every key's sums over one step.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct KeyedPane {
    /// The tick that it ends with.
    pub until: Tick,
    /// The position of its first batch. A cut thus names the batches of the very panes that it adds up.
    pub first_batch: u64,
    pub cells: Bytes,
}

/// A queue as a checkpoint holds it.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct SavedQueue {
    pub panes: Vec<KeyedPane>,
    pub blurred: Option<RangeInclusive<Tick>>,
}

impl Queue {
    /// A lookback that slides in steps gets a pane for each, and any other one for every `pane_ticks`.
    pub fn new(lookback: Lookback, pane_ticks: u64, columns: Vec<usize>) -> Self {
        let step_ticks = lookback.step_ticks.max(pane_ticks);
        let (open, panes, totals) = Default::default();
        Self {
            lookback,
            step_ticks,
            columns,
            open,
            open_until: None,
            open_batch: 0,
            panes,
            entered: 0,
            totals,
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

    /// The position of the oldest batch that has not left its window at `tick`.
    pub fn first_batch(&self, tick: Tick) -> Option<u64> {
        self.oldest(tick).map(|(_, position)| position)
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
        let has_it = |pane: &KeyedPane| {
            let mut is_found = false;
            cells::visit(&pane.cells, self.totals.len(), |index, _| {
                is_found |= index % self.width() == place
            });
            is_found
        };
        self.panes().rfind(has_it).map(|pane| pane.until)
    }

    /// The first tick at which a record of `tick` is too old for these sums.
    pub fn expiry(&self, tick: Tick) -> Tick {
        round_up(tick, self.step_ticks) + self.lookback.offset_ticks + self.lookback.ticks
    }

    /// Makes room for this many slots, or gives back that of slots whose panes have all left.
    pub fn resize(&mut self, slots: usize) {
        for sums in [&mut self.open, &mut self.totals] {
            sums.resize(slots * self.columns.len(), 0);
            sums.shrink_to(2 * sums.len());
        }
    }

    /// Makes [`Self::add`] add to the pane that holds `tick`, for batches from this position on.
    pub fn open_at(&mut self, tick: Tick, position: u64) {
        let until = Some(round_up(tick, self.step_ticks));
        if self.open_until != until {
            self.close();
            (self.open_until, self.open_batch) = (until, position);
        }
        self.open_batch = self.open_batch.min(position);
    }

    /// Adds to the sum at this place among its columns.
    #[inline]
    pub fn add(&mut self, slot: usize, place: usize, value: i128) {
        let sum = &mut self.open[slot * self.columns.len() + place];
        *sum = sum.wrapping_add(value);
    }

    /// Slides the window so that it ends at `tick`, which takes no more input.
    pub fn slide_to(&mut self, tick: Tick) {
        if self.open_until.is_some_and(|until| until <= tick) {
            self.close();
        }
        let (edges, Self { panes, entered, totals, .. }) = (Edges::of(self.lookback, tick), self);
        while let Some(pane) = panes.get(*entered).filter(|pane| edges.has_entered(pane.until)) {
            apply(&pane.cells, totals, i128::wrapping_add);
            *entered += 1;
        }
        while let Some(pane) = panes.pop_front_if(|pane| edges.has_left(pane.until)) {
            apply(&pane.cells, totals, i128::wrapping_sub);
            *entered -= 1;
        }
    }

    /// Writes its sums into a table that has a row of `dims` for each slot.
    pub fn copy_to(&self, table: &mut [i128], dims: usize) {
        let width = self.columns.len();
        let open_counts = self.open_until.is_some() && self.lookback.offset_ticks == 0;
        if width == dims && !open_counts {
            return table.copy_from_slice(&self.totals);
        }
        let rows = self.totals.chunks(width).zip(self.open.chunks(width));
        for (row, (totals, open)) in table.chunks_mut(dims).zip(rows) {
            for ((&column, total), &open) in self.columns.iter().zip(totals).zip(open) {
                row[column] = total.wrapping_add(if open_counts { open } else { 0 });
            }
        }
    }

    /// Takes over the panes of a queue that began where this one ends. `slots` gives the slot here for each there.
    pub fn append(&mut self, newer: &Self, slots: &[Option<usize>]) {
        let width = self.columns.len();
        for pane in newer.panes() {
            self.open_at(pane.until, pane.first_batch);
            cells::visit(&pane.cells, newer.totals.len(), |index, value| {
                if let Some(slot) = slots[index / width] {
                    self.add(slot, index % width, value);
                }
            });
        }
    }

    /// Every pane, the growing one included, oldest first.
    pub fn panes(&self) -> impl DoubleEndedIterator<Item = KeyedPane> {
        let open = |until| KeyedPane { until, first_batch: self.open_batch, cells: pack(&self.open) };
        self.panes.iter().cloned().chain(self.open_until.map(open))
    }

    pub fn save(&self) -> SavedQueue {
        SavedQueue { panes: self.panes().collect(), blurred: self.blurred.clone() }
    }

    /// Takes back what was saved at `tick`, unless it is out of order, malformed, or has sums of a slot
    /// that is not `kept_until` they leave. It counts from the next slide on.
    pub fn restore(
        &mut self,
        SavedQueue { panes, blurred }: SavedQueue,
        tick: Tick,
        kept_until: impl Fn(usize) -> Tick,
    ) -> Option<()> {
        let mut fits = panes.is_sorted_by_key(|pane| pane.until);
        for pane in &panes {
            (pane.until <= round_up(tick, self.step_ticks)).then_some(())?;
            let (expiry, width) = (self.expiry(pane.until), self.columns.len());
            cells::visit(&pane.cells, self.totals.len(), |index, _| {
                fits &= expiry <= kept_until(index / width)
            })?;
        }
        fits.then(|| (self.panes, self.blurred) = (panes.into(), blurred))
    }

    fn close(&mut self) {
        if let Some(until) = self.open_until.take() {
            self.panes.push_back(KeyedPane { until, first_batch: self.open_batch, cells: pack(&self.open) });
            self.open.fill(0);
        }
    }
}

fn pack(sums: &[i128]) -> Bytes {
    let mut bytes = Vec::with_capacity(sums.len());
    cells::pack(sums, &mut bytes);
    Bytes::copy_from_slice(&bytes)
}

#[inline]
fn apply(pane: &[u8], totals: &mut [i128], operation: impl Fn(i128, i128) -> i128) {
    let end = totals.len();
    let applied = cells::visit(pane, end, |index, value| totals[index] = operation(totals[index], value));
    applied.expect("a slot is kept until its panes have left");
}
