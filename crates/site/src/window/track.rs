//! The panes of one length, and their running totals over each lookback that slides in steps of that length.

use bytes::Bytes;
use safezone_protocol::Tick;
use serde::{Deserialize, Serialize};

use super::lookback::{Edges, can_use_panes_of, first_tick, round_up};
use super::panes::{Cursor, Head, Panes};
use super::saved_parts::PaneLayout;
use super::{Extent, Lookback, add};
use crate::varint;

#[derive(Clone, Debug)]
pub(super) struct Track {
    step_ticks: u64,
    /// The pane of a step that is not over yet.
    open: Option<(Head, Vec<i128>)>,
    panes: Panes,
    totals: Vec<Total>,
    /// The tick that ends the newest pane that has left every total.
    released_through: Option<Tick>,
}

/// Every sum of a pane, over one lookback.
#[derive(Clone, Debug)]
struct Total {
    lookback: Lookback,
    sums: Vec<i128>,
    /// The next pane to come in, once the offset has passed.
    waiting: Option<(Cursor, Head)>,
    /// The tick that ends the newest pane that has come in.
    entered_through: Option<Tick>,
    /// The next pane to leave.
    oldest: Option<(Cursor, Head)>,
    /// The tick that ends the newest pane that has left, or that was gone before this total was begun.
    left_through: Option<Tick>,
}

/// What panes that were kept for other lookbacks cannot say about one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Shortfall {
    /// The panes up to this tick are gone, and are still in the window.
    pub lacks_through: Option<Tick>,
    /// Whether the window has all its panes and may yet be wrong, as when its start comes to lie inside one.
    pub is_inexact: bool,
}

impl Shortfall {
    /// What two parts of one window lack between them.
    pub fn and(self, other: Self) -> Self {
        Self {
            lacks_through: self.lacks_through.max(other.lacks_through),
            is_inexact: self.is_inexact || other.is_inexact,
        }
    }
}

/// A pane as a checkpoint holds it.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct SavedPane {
    until: Tick,
    first: u64,
    sums: Bytes,
}

/// A spare track as a checkpoint holds it. Each pane is its tick and position, less those of the one before, and then its sums.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct SavedSpare {
    panes: Bytes,
    released: Option<Tick>,
}

impl Track {
    /// All of `lookbacks` have this step.
    pub fn new(step_ticks: u64, lookbacks: impl Iterator<Item = Lookback>, sums: usize) -> Self {
        let total = |lookback| Total {
            lookback,
            sums: vec![0; sums],
            waiting: None,
            entered_through: None,
            oldest: None,
            left_through: None,
        };
        let totals = lookbacks.map(total).collect();
        Self { step_ticks, open: None, panes: Panes::default(), totals, released_through: None }
    }

    /// The number of the total over a lookback, if this track keeps one.
    pub fn find(&self, lookback: Lookback) -> Option<usize> {
        self.totals.iter().position(|total| total.lookback == lookback)
    }

    /// How well its panes would serve a lookback at `tick`, if at all. Less is better.
    pub fn shortfall(&self, lookback: Lookback, tick: Tick) -> Option<Shortfall> {
        // A pane that would have left early anyway is not missed.
        let is_missed = |gone: &Tick| !Edges::of(lookback, tick).has_left(first_tick(*gone, self.step_ticks));
        can_use_panes_of(lookback, self.step_ticks).then(|| Shortfall {
            lacks_through: self.released_through.filter(is_missed),
            is_inexact: self.step_ticks > lookback.step_ticks,
        })
    }

    /// The number of the total over a lookback. If there is none, it begins one with the panes that it still has, and
    /// must then take no more.
    pub fn keep(&mut self, lookback: Lookback) -> usize {
        if let Some(total) = self.find(lookback) {
            return total;
        }
        self.close_through(Tick(u64::MAX));
        let oldest = self.oldest();
        let (mut sums, mut waiting) = (vec![0; self.totals[0].sums.len()], oldest);
        while let Some((cursor, _)) = waiting.filter(|_| lookback.offset_ticks == 0) {
            waiting = self.panes.apply(cursor, &mut sums, i128::wrapping_add);
        }
        let (entered_through, left_through) = (None, self.released_through);
        self.totals.push(Total { lookback, sums, waiting, entered_through, oldest, left_through });
        self.totals.len() - 1
    }

    /// If a total lacks records that may be in its window, the last tick that those can have had.
    pub fn lacks_through(&self, total: usize, tick: Tick) -> Option<Tick> {
        let Total { lookback, left_through, .. } = self.totals[total];
        // With panes that are too long, the total is whole for one step in each pane. That would make its rule flap.
        let margin = if self.step_ticks > lookback.step_ticks { lookback.step_ticks } else { 0 };
        left_through.map(|left| left + margin).filter(|left| !Edges::of(lookback, tick).has_left(*left))
    }

    /// Adds the sums of batches that are dated `tick`. The first has this position, which is later than that of any other push.
    pub fn push(&mut self, tick: Tick, position: u64, pane: &[i128]) {
        let head = Head { tick: round_up(tick, self.step_ticks), position };
        if Some(head.tick) <= self.released_through {
            return;
        }
        self.close_through(head.tick - 1);
        match &mut self.open {
            Some((open, sums)) if open.tick == head.tick => add(sums, pane),
            &mut Some((open, _)) => self.insert(Head { position: open.position, ..head }, pane),
            None if !self.panes.ends_before(head.tick) => self.insert(head, pane),
            None if self.step_ticks == 1 => self.append(head, pane),
            None => self.open = Some((head, pane.to_vec())),
        }
    }

    /// Adds to a pane that is not the newest, or is closed. Each total is left as if that had always been there.
    fn insert(&mut self, head: Head, pane: &[i128]) {
        self.panes.insert(head, pane);
        let found_again = |cursor: Option<(Cursor, Head)>, is_ahead: bool| {
            let ticks = cursor.map(|(_, head)| head.tick).into_iter().chain(is_ahead.then_some(head.tick));
            self.panes.find(ticks.min()?)
        };
        for Total { lookback, sums, waiting, entered_through, oldest, left_through } in &mut self.totals {
            let is_to_leave = Some(head.tick) > *left_through;
            let is_to_enter = is_to_leave && lookback.offset_ticks > 0 && Some(head.tick) > *entered_through;
            if is_to_leave && !is_to_enter {
                add(sums, pane);
            }
            (*waiting, *oldest) = (found_again(*waiting, is_to_enter), found_again(*oldest, is_to_leave));
        }
    }

    /// Slides every window so that it ends at `tick`.
    pub fn slide_to(&mut self, tick: Tick) {
        self.close_through(tick);
        for Total { lookback, sums, waiting, entered_through, oldest, left_through } in &mut self.totals {
            let edges = Edges::of(*lookback, tick);
            while let Some((cursor, pane)) = waiting.filter(|(_, pane)| edges.has_entered(pane.tick)) {
                *waiting = self.panes.apply(cursor, sums, i128::wrapping_add);
                *entered_through = Some(pane.tick);
            }
            // A pane that is longer than the lookback's step leaves with its first tick, so that no record counts for too long.
            let has_left = |pane: &Head| edges.has_left(first_tick(pane.tick, self.step_ticks));
            while let Some((cursor, pane)) = oldest.filter(|(_, pane)| has_left(pane)) {
                *oldest = self.panes.apply(cursor, sums, i128::wrapping_sub);
                *left_through = Some(pane.tick);
            }
        }
        self.released_through = self.totals.iter().map(|total| total.left_through).min().flatten();
        self.panes.release_before(self.oldest().map(|(cursor, _)| cursor));
    }

    /// One sum of a pane, over the lookback of a total.
    #[inline]
    pub fn sum(&self, total: usize, index: usize) -> i128 {
        let total = &self.totals[total];
        match &self.open {
            Some((_, open)) if total.lookback.offset_ticks == 0 => {
                total.sums[index].wrapping_add(open[index])
            }
            _ => total.sums[index],
        }
    }

    /// Where among its batches a total's window lies.
    pub fn extent(&self, total: usize) -> Extent {
        let (total, open) = (&self.totals[total], self.open.as_ref().map(|(head, _)| head.position));
        let position = |closed: Option<(Cursor, Head)>| closed.map(|(_, head)| head.position).or(open);
        Extent {
            first: position(total.oldest),
            waiting: position(total.waiting).filter(|_| total.lookback.offset_ticks > 0),
        }
    }

    /// Whether one sum is zero in every pane that a lookback has yet to leave behind at `tick`.
    pub fn is_zero(&self, index: usize, lookback: Lookback, tick: Tick) -> bool {
        let (edges, mut is_zero) = (Edges::of(lookback, tick), true);
        self.visit_panes(|head, pane| is_zero &= pane[index] == 0 || edges.has_left(head.tick));
        is_zero
    }

    pub fn save(&self) -> Vec<SavedPane> {
        let mut panes = Vec::new();
        self.visit_panes(|head, pane| {
            let mut sums = Vec::new();
            pane.iter().for_each(|&sum| varint::put_signed(&mut sums, sum));
            panes.push(SavedPane { until: head.tick, first: head.position, sums: sums.into() });
        });
        panes
    }

    /// The first tick and the first batch of one of its saved panes.
    pub fn start_of(&self, pane: &SavedPane) -> (Tick, u64) {
        (first_tick(pane.until, self.step_ticks), pane.first)
    }

    fn visit_panes(&self, mut visit: impl FnMut(Head, &[i128])) {
        let (mut pane, mut next) = (self.totals[0].sums.clone(), self.oldest());
        while let Some((cursor, head)) = next {
            next = self.panes.apply(cursor, &mut pane, |_, sum| sum);
            visit(head, &pane);
        }
        self.open.iter().for_each(|(head, pane)| visit(*head, pane));
    }

    pub fn save_spare(&self) -> SavedSpare {
        let (mut panes, mut last) = (Vec::new(), (Tick(0), 0));
        for SavedPane { until, first, sums } in self.save() {
            varint::put(&mut panes, until.since(last.0));
            varint::put(&mut panes, first - last.1);
            panes.extend_from_slice(&sums);
            last = (until, first);
        }
        SavedSpare { panes: panes.into(), released: self.released_through }
    }

    /// As [`Self::restore`]. If nothing was saved, it lacks everything up to `tick`.
    pub fn restore_spare(
        &mut self,
        saved: Option<SavedSpare>,
        layout: &PaneLayout,
        tick: Tick,
        position: u64,
    ) -> Option<()> {
        let newest = round_up(tick, self.step_ticks);
        let SavedSpare { panes: bytes, released } =
            saved.unwrap_or(SavedSpare { panes: Bytes::new(), released: Some(newest) });
        let (mut panes, mut rest, mut until, mut first) = (Vec::new(), &bytes[..], Tick(0), 0u64);
        while !rest.is_empty() {
            until = Tick(until.0.checked_add(varint::take(&mut rest)?)?);
            first = first.checked_add(varint::take(&mut rest)?)?;
            let start = bytes.len() - rest.len();
            (0..layout.width).try_for_each(|_| varint::take_signed(&mut rest).map(drop))?;
            panes.push(SavedPane { until, first, sums: bytes.slice(start..bytes.len() - rest.len()) });
        }
        self.restore(&panes, layout, tick, position)?;
        self.set_released(released.min(Some(newest)));
        Some(())
    }

    pub fn save_released(&self) -> Option<Tick> {
        self.released_through
    }

    /// Takes back what [`Self::save_released`] gave at `tick`. Where a checkpoint lacks that, any pane may have left.
    pub fn restore_released(&mut self, saved: Option<Option<Tick>>, tick: Tick) {
        let starts = self.totals.iter().map(|total| total.lookback.ticks_at(tick.0).start);
        let at_worst = starts.min().map(|start| Tick(start) - 1);
        self.set_released(saved.unwrap_or(at_worst).min(at_worst));
    }

    fn set_released(&mut self, through: Option<Tick>) {
        self.released_through = through;
        self.totals.iter_mut().for_each(|total| total.left_through = through);
    }

    /// Fills an empty track with what was saved at this tick and position. `None` if that does not fit.
    pub fn restore(
        &mut self,
        panes: &[SavedPane],
        layout: &PaneLayout,
        tick: Tick,
        position: u64,
    ) -> Option<()> {
        let newest = round_up(tick, self.step_ticks);
        let in_order = panes.is_sorted_by(|a, b| a.until <= b.until && a.first <= b.first);
        (in_order && panes.iter().all(|pane| pane.until <= newest && pane.first <= position)).then_some(())?;
        let (mut saved, mut sums) = (vec![0; layout.width], self.totals[0].sums.clone());
        for pane in panes {
            let mut bytes = &pane.sums[..];
            saved.iter_mut().try_for_each(|sum| varint::take_signed(&mut bytes).map(|read| *sum = read))?;
            sums.iter_mut().zip(&layout.places).for_each(|(sum, &place)| *sum = saved[place]);
            self.push(pane.until, pane.first, &sums);
        }
        Some(())
    }

    fn oldest(&self) -> Option<(Cursor, Head)> {
        self.totals.iter().filter_map(|total| total.oldest).min_by_key(|(cursor, _)| *cursor)
    }

    fn close_through(&mut self, tick: Tick) {
        if let Some((head, sums)) = self.open.take_if(|(head, _)| head.tick <= tick) {
            self.append(head, &sums);
        }
    }

    fn append(&mut self, head: Head, pane: &[i128]) {
        let cursor = self.panes.push(head, pane);
        for total in &mut self.totals {
            total.oldest.get_or_insert((cursor, head));
            if total.lookback.offset_ticks == 0 {
                add(&mut total.sums, pane);
            } else {
                total.waiting.get_or_insert((cursor, head));
            }
        }
    }
}
