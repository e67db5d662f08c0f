//! The panes of those sums of a keyed rule that share a window and an offset.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use bytes::Bytes;
use safezone_protocol::{PagedIntegers, Tick};
use serde::{Deserialize, Serialize};

use super::open_sums::OpenSums;
use crate::window::lookback::{Edges, round_up};
use crate::window::{Lookback, cells};

#[derive(Clone, Debug)]
pub(super) struct Queue {
    lookback: Lookback,
    step_ticks: u64,
    /// Which of the rule's sums these are. A pane has a row of them for each slot.
    columns: Vec<usize>,
    /// The pane that is still growing, in two parts: the one that is in the table's totals, and the one that came since.
    counted: OpenSums,
    uncounted: OpenSums,
    /// The tick that it ends with, and its first batch.
    open_until: Option<Tick>,
    open_batch: u64,
    /// Oldest first.
    panes: VecDeque<KeyedPane>,
    /// How many of the oldest panes are in the totals. The others wait for the offset to pass.
    entered: usize,
    /// The part of a closed pane that was counted while it grew. The next slide takes that out, as the whole pane enters.
    counted_early: Vec<Bytes>,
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
        Self {
            lookback,
            step_ticks,
            columns,
            counted: OpenSums::default(),
            uncounted: OpenSums::default(),
            open_until: None,
            open_batch: 0,
            panes: VecDeque::new(),
            entered: 0,
            counted_early: Vec::new(),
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
        let has_it =
            |pane: &KeyedPane| cells::iter(&pane.cells).any(|(index, _)| index % self.width() == place);
        self.panes().rfind(has_it).map(|pane| pane.until)
    }

    /// The first tick at which a record of `tick` is too old for these sums.
    pub fn expiry(&self, tick: Tick) -> Tick {
        round_up(tick, self.step_ticks) + self.lookback.offset_ticks + self.lookback.ticks
    }

    /// Gives back the memory of slots that have been freed.
    pub fn shrink(&mut self) {
        self.counted.shrink();
        self.uncounted.shrink();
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
        self.uncounted.add(slot * self.columns.len() + place, value);
    }

    /// Slides the window so that it ends at `tick`, which takes no more input. `totals` has a row of `dims` for each slot.
    pub fn slide_to(&mut self, tick: Tick, totals: &mut PagedIntegers, dims: usize) {
        if self.open_until.is_some_and(|until| until <= tick) {
            self.close();
        }
        let (edges, Self { panes, entered, columns, counted_early, .. }) =
            (Edges::of(self.lookback, tick), self);
        counted_early.drain(..).for_each(|cells| apply(&cells, -1, columns, totals, dims));
        while let Some(pane) = panes.get(*entered).filter(|pane| edges.has_entered(pane.until)) {
            apply(&pane.cells, 1, columns, totals, dims);
            *entered += 1;
        }
        while let Some(pane) = panes.pop_front_if(|pane| edges.has_left(pane.until)) {
            apply(&pane.cells, -1, columns, totals, dims);
            *entered -= 1;
        }
    }

    /// Brings the totals up to date with the pane that is still growing, which counts unless there is an offset.
    pub fn count_open_pane(&mut self, totals: &mut PagedIntegers, dims: usize) {
        if self.open_until.is_some() && self.lookback.offset_ticks == 0 {
            let more = self.uncounted.take();
            apply(&more, 1, &self.columns, totals, dims);
            self.counted.add_cells(&more);
        }
    }

    /// Takes over the panes of a queue that began where this one ends. `slots` gives the slot here for each there.
    pub fn append(&mut self, newer: &Self, slots: &[Option<usize>]) {
        let width = self.columns.len();
        for pane in newer.panes() {
            self.open_at(pane.until, pane.first_batch);
            for (index, value) in cells::iter(&pane.cells) {
                if let Some(slot) = slots[index / width] {
                    self.add(slot, index % width, value);
                }
            }
        }
    }

    /// Every pane, the growing one included, oldest first.
    pub fn panes(&self) -> impl DoubleEndedIterator<Item = KeyedPane> {
        let open = |until| {
            let mut whole = self.uncounted.clone();
            whole.add_cells(&self.counted.pack());
            KeyedPane { until, first_batch: self.open_batch, cells: whole.pack() }
        };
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
        kept_until: impl Fn(usize) -> Option<Tick>,
    ) -> Option<()> {
        let mut fits = panes.is_sorted_by_key(|pane| pane.until);
        for pane in &panes {
            (pane.until <= round_up(tick, self.step_ticks)).then_some(())?;
            let (expiry, width) = (self.expiry(pane.until), self.columns.len());
            cells::visit(&pane.cells, |index, _| fits &= Some(expiry) <= kept_until(index / width))?;
        }
        fits.then(|| (self.panes, self.blurred) = (panes.into(), blurred))
    }

    fn close(&mut self) {
        if let Some(until) = self.open_until.take() {
            let counted = self.counted.take();
            self.uncounted.add_cells(&counted);
            self.counted_early.extend((!counted.is_empty()).then_some(counted));
            self.panes.push_back(KeyedPane {
                until,
                first_batch: self.open_batch,
                cells: self.uncounted.take(),
            });
        }
    }
}

/// Adds a pane of these columns to totals that have `dims` of them, or with a negative `sign` takes it out.
fn apply(pane: &[u8], sign: i8, columns: &[usize], totals: &mut PagedIntegers, dims: usize) {
    let width = columns.len();
    totals.add_all(cells::iter(pane).map(|(index, value)| {
        let index = if width == dims { index } else { index / width * dims + columns[index % width] };
        (index, if sign < 0 { value.wrapping_neg() } else { value })
    }));
}
