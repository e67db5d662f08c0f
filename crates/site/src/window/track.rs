//! The panes of one length, and their running totals over each lookback that slides in steps of that length.

use bytes::Bytes;
use safezone_protocol::Tick;
use serde::{Deserialize, Serialize};

use super::lookback::{Edges, round_up};
use super::panes::{Cursor, Head, Panes};
use super::{Lookback, add};
use crate::varint;

#[derive(Clone, Debug)]
pub(super) struct Track {
    step_ticks: u64,
    /// The pane of a step that is not over yet.
    open: Option<(Head, Vec<i128>)>,
    panes: Panes,
    totals: Vec<Total>,
}

/// Every sum of a pane, over one lookback.
#[derive(Clone, Debug)]
struct Total {
    lookback: Lookback,
    sums: Vec<i128>,
    /// The next pane to come in, once the offset has passed.
    waiting: Option<(Cursor, Head)>,
    /// The next pane to leave.
    oldest: Option<(Cursor, Head)>,
}

/// A pane as a checkpoint holds it.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct SavedPane {
    until: Tick,
    first: u64,
    sums: Bytes,
}

impl Track {
    /// All of `lookbacks` have this step.
    pub fn new(step_ticks: u64, lookbacks: impl Iterator<Item = Lookback>, sums: usize) -> Self {
        let total = |lookback| Total { lookback, sums: vec![0; sums], waiting: None, oldest: None };
        Self { step_ticks, open: None, panes: Panes::default(), totals: lookbacks.map(total).collect() }
    }

    /// The number of the total over a lookback, if this track keeps one.
    pub fn find(&self, lookback: Lookback) -> Option<usize> {
        self.totals.iter().position(|total| total.lookback == lookback)
    }

    /// Adds the sums of batches of `tick`, of which the first has this position.
    pub fn push(&mut self, tick: Tick, position: u64, pane: &[i128]) {
        let head = Head { tick: round_up(tick, self.step_ticks), position };
        self.close_through(head.tick - 1);
        match &mut self.open {
            Some((_, sums)) => add(sums, pane),
            None if self.step_ticks == 1 => self.append(head, pane),
            None => self.open = Some((head, pane.to_vec())),
        }
    }

    /// Slides every window so that it ends at `tick`.
    pub fn slide_to(&mut self, tick: Tick) {
        self.close_through(tick);
        for Total { lookback, sums, waiting, oldest } in &mut self.totals {
            let edges = Edges::of(*lookback, tick);
            while let Some((cursor, _)) = waiting.filter(|(_, pane)| edges.has_entered(pane.tick)) {
                *waiting = self.panes.apply(cursor, sums, i128::wrapping_add);
            }
            while let Some((cursor, _)) = oldest.filter(|(_, pane)| edges.has_left(pane.tick)) {
                *oldest = self.panes.apply(cursor, sums, i128::wrapping_sub);
            }
        }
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

    /// The position of the oldest batch that has not left a total's window.
    pub fn first_position(&self, total: usize) -> Option<u64> {
        let closed = self.totals[total].oldest.map(|(_, head)| head);
        closed.or(self.open.as_ref().map(|(head, _)| *head)).map(|head| head.position)
    }

    pub fn save(&self) -> Vec<SavedPane> {
        let saved = |head: Head, pane: &[i128]| {
            let mut sums = Vec::new();
            pane.iter().for_each(|&sum| varint::put_signed(&mut sums, sum));
            SavedPane { until: head.tick, first: head.position, sums: sums.into() }
        };
        let (mut panes, mut pane, mut next) = (Vec::new(), self.totals[0].sums.clone(), self.oldest());
        while let Some((cursor, head)) = next {
            next = self.panes.apply(cursor, &mut pane, |_, sum| sum);
            panes.push(saved(head, &pane));
        }
        panes.extend(self.open.as_ref().map(|(head, pane)| saved(*head, pane)));
        panes
    }

    /// Fills an empty track with what was saved at this tick and position. `None` if that does not fit.
    pub fn restore(&mut self, panes: &[SavedPane], tick: Tick, position: u64) -> Option<()> {
        let newest = round_up(tick, self.step_ticks);
        let in_order = panes.is_sorted_by(|a, b| a.until <= b.until && a.first < b.first);
        (in_order && panes.iter().all(|pane| pane.until <= newest && pane.first <= position)).then_some(())?;
        let mut sums = self.totals[0].sums.clone();
        for pane in panes {
            let mut bytes = &pane.sums[..];
            sums.iter_mut().try_for_each(|sum| varint::take_signed(&mut bytes).map(|read| *sum = read))?;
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
