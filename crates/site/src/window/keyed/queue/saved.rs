//! A queue as a checkpoint holds it.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use safezone_protocol::Tick;
use serde::{Deserialize, Serialize};

use super::{Column, KeyedPane, Queue};
use crate::threads;
use crate::window::cells;
use crate::window::lookback::{Edges, round_up};

#[derive(Debug, Serialize, Deserialize)]
pub(in crate::window::keyed) struct SavedQueue {
    pub panes: Vec<KeyedPane>,
    pub blurred: Option<RangeInclusive<Tick>>,
    /// The file has these in a section of their own, which the earlier formats lack.
    #[serde(skip)]
    pub totals: SavedTotals,
}

/// Spares a start from adding up a queue's oldest panes. By default it is of none.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SavedTotals {
    panes: usize,
    /// The [`cells`] of each sum.
    sums: Vec<Bytes>,
}

impl Queue {
    /// Every slot is below `end`.
    pub fn save(&self, end: usize) -> SavedQueue {
        let of_closed_panes = |column: &Column| {
            let mut closed = Column { totals: column.totals.clone(), ..Column::default() };
            column
                .counted_early
                .iter()
                .chain([&column.counted.pack()])
                .for_each(|cells| closed.take_out(cells));
            cells::to_bytes((0..end).map(|slot| (slot, closed.totals.get(slot))))
        };
        let totals =
            SavedTotals { panes: self.entered, sums: self.columns.iter().map(of_closed_panes).collect() };
        SavedQueue { panes: self.panes().collect(), blurred: self.blurred.clone(), totals }
    }

    /// Takes back what was saved at `tick`, unless it is out of order, or a part that has to be read is malformed or has
    /// sums of a slot that is not `kept_until` they leave. The checksum vouches for the panes that are in the totals.
    pub fn restore(&mut self, saved: SavedQueue, tick: Tick, kept_until: &[Tick]) -> Option<()> {
        let SavedQueue { panes, blurred, totals } = saved;
        let is_in_place = |pane: &KeyedPane| {
            pane.until <= round_up(tick, self.step_ticks)
                && pane.sums.iter().all(|(place, _)| *place < self.width())
        };
        (panes.is_sorted_by_key(|pane| pane.until) && panes.iter().all(is_in_place)).then_some(())?;
        let edges = Edges::of(self.lookback, tick - 1);
        self.entered = panes.partition_point(|pane| edges.has_entered(pane.until));
        // A fuzzer mends the checksum.
        let unread = if cfg!(fuzzing) { 0 } else { self.entered.min(totals.panes) };
        let restore = |place: usize, column: &mut Column| {
            if let Some(packed) = totals.sums.get(place) {
                is_sound(packed, kept_until, Tick(0)).then(|| column.add(packed))?;
            }
            for (index, pane) in panes.iter().enumerate().skip(unread) {
                for packed in pane.cells_of(place) {
                    is_sound(packed, kept_until, self.expiry(pane.until)).then_some(())?;
                    match (index < totals.panes, index < self.entered) {
                        (false, true) => column.add(packed),
                        (true, false) => column.take_out(packed),
                        _ => {}
                    }
                }
            }
            Some(())
        };
        let (mut columns, fits) = (vec![Column::default(); self.width()], AtomicBool::new(true));
        let threads = threads::for_bytes(panes.iter().map(KeyedPane::bytes).sum());
        threads::share_out(threads, columns.iter_mut().enumerate(), |(place, column)| {
            fits.fetch_and(restore(place, column).is_some(), Relaxed);
        });
        (self.columns, self.panes, self.blurred) = (columns, panes.into(), blurred);
        fits.into_inner().then_some(())
    }
}

/// Whether some cells are whole, and each is of a slot that is kept until `expiry`.
fn is_sound(packed: &[u8], kept_until: &[Tick], expiry: Tick) -> bool {
    let mut are_kept = true;
    let note = |slot: usize, _| are_kept &= kept_until.get(slot).is_some_and(|kept| expiry <= *kept);
    cells::visit(packed, note).is_some() && are_kept
}
