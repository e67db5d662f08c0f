//! The panes of those sums of a keyed rule that share a window and an offset, and their totals by slot.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use bytes::Bytes;
use safezone_protocol::Tick;

use crate::window::lookback::{Edges, round_up};
use crate::window::{Lookback, cells};

#[derive(Clone, Debug)]
pub(super) struct Queue {
    lookback: Lookback,
    step_ticks: u64,
    /// Which of the rule's sums these are. `open` and `totals` have a row of them for each slot.
    columns: Vec<usize>,
    /// The pane that is still growing, and the tick that it ends with.
    open: Vec<i128>,
    open_until: Option<Tick>,
    /// Oldest first, each with the tick that it ends with.
    panes: VecDeque<(Tick, Bytes)>,
    /// How many of the oldest panes are in `totals`. The others wait for the offset to pass.
    entered: usize,
    totals: Vec<i128>,
    /// The ticks whose records came from an old table with longer panes, and so count as older than they are.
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

    /// Whether an end of its window at `tick` lies among records whose ticks are not known well enough to say if they count.
    pub fn is_blurred(&self, tick: Tick) -> bool {
        let is_inside =
            |edge| self.blurred.as_ref().is_some_and(|it| it.start().0 < edge && edge <= it.end().0);
        let ticks = self.lookback.ticks_at(tick.0);
        is_inside(ticks.start) || (self.lookback.offset_ticks > 0 && is_inside(ticks.end))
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
        let has_it = |(_, pane): &(Tick, Bytes)| {
            let mut is_found = false;
            cells::visit(pane, self.totals.len(), |index, _| is_found |= index % self.width() == place);
            is_found
        };
        self.panes().rfind(has_it).map(|(until, _)| until)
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

    /// Makes [`Self::add`] add to the pane that holds `tick`.
    pub fn open_at(&mut self, tick: Tick) {
        let until = Some(round_up(tick, self.step_ticks));
        if self.open_until != until {
            self.close();
            self.open_until = until;
        }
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
        while let Some((_, pane)) = panes.get(*entered).filter(|(until, _)| edges.has_entered(*until)) {
            apply(pane, totals, i128::wrapping_add);
            *entered += 1;
        }
        while let Some((_, pane)) = panes.pop_front_if(|(until, _)| edges.has_left(*until)) {
            apply(&pane, totals, i128::wrapping_sub);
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
        for (until, pane) in newer.panes() {
            self.open_at(until);
            cells::visit(&pane, newer.totals.len(), |index, value| {
                if let Some(slot) = slots[index / width] {
                    self.add(slot, index % width, value);
                }
            });
        }
    }

    /// Every pane, the growing one included, oldest first.
    pub fn panes(&self) -> impl DoubleEndedIterator<Item = (Tick, Bytes)> {
        let open = self.open_until.map(|until| (until, pack(&self.open)));
        self.panes.iter().cloned().chain(open)
    }

    /// Takes back what [`Self::panes`] gave at `tick`, unless it is out of order, malformed, or has sums of a slot
    /// that is not `kept_until` they leave. It counts from the next slide on.
    pub fn restore(
        &mut self,
        panes: Vec<(Tick, Bytes)>,
        tick: Tick,
        kept_until: impl Fn(usize) -> Tick,
    ) -> Option<()> {
        let mut fits = panes.is_sorted_by_key(|(until, _)| *until);
        for (until, pane) in &panes {
            (*until <= round_up(tick, self.step_ticks)).then_some(())?;
            let (expiry, width) = (self.expiry(*until), self.columns.len());
            cells::visit(pane, self.totals.len(), |index, _| fits &= expiry <= kept_until(index / width))?;
        }
        fits.then(|| self.panes = panes.into())
    }

    fn close(&mut self) {
        if let Some(until) = self.open_until.take() {
            self.panes.push_back((until, pack(&self.open)));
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
