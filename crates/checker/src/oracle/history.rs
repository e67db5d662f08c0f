//! One key's sums at any tick, in any order, at one site or in the whole fleet.

use std::ops::Range;

use safezone_rules::Window;

use super::backdated::Dates;
use super::window::covered;

/// All that one key has had under one rule, as running totals.
pub struct History {
    /// For each of the rule's sums, the ticks that it covers.
    windows: Vec<Window>,
    /// The ticks that had input, in order. One may come more than once.
    ticks: Vec<u64>,
    /// The totals from before each of those ticks and after the last, end to end.
    totals: Vec<i128>,
    /// The batches that are dated before their arrival, which are not in those.
    backdated: Vec<(Dates, Vec<i128>)>,
}

impl History {
    pub(super) fn new(windows: &[Window]) -> Self {
        Self {
            windows: windows.to_vec(),
            ticks: Vec::new(),
            totals: vec![0; windows.len()],
            backdated: Vec::new(),
        }
    }

    /// Adds input that is no older than any before it. `sum` gives each of its sums, by index.
    pub(super) fn push(&mut self, tick: u64, sum: impl Fn(usize) -> i128) {
        let last = self.totals.len() - self.windows.len();
        self.ticks.push(tick);
        (0..self.windows.len()).for_each(|dim| self.totals.push(self.totals[last + dim] + sum(dim)));
    }

    pub(super) fn push_backdated(&mut self, dates: Dates, sums: &[i128]) {
        self.backdated.extend(sums.iter().any(|sum| *sum != 0).then(|| (dates, sums.into())));
    }

    /// The sums over the rule's windows, once `tick` has ended.
    pub fn at(&self, tick: u64) -> Vec<i128> {
        self.part_at(tick, &(0..u64::MAX))
    }

    /// The last tick whose input added to any sum.
    pub fn last_tick(&self) -> Option<u64> {
        let totals = || self.totals.chunks(self.windows.len());
        let mut steps = self.ticks.iter().zip(totals().zip(totals().skip(1)));
        let last = steps.rfind(|(_, (before, after))| before != after).map(|(tick, _)| *tick);
        last.max(self.backdated.iter().map(|(dates, _)| dates.tick).max())
    }

    /// Whether no input enters or leaves any window during some ticks.
    pub fn stands_still(&self, ticks: &Range<u64>) -> bool {
        let dims = self.windows.len();
        self.windows.iter().enumerate().all(|(dim, window)| {
            let [first, last] = [ticks.start, ticks.end].map(|tick| covered(window, tick));
            let moves =
                |tick| (first.start..last.start).contains(tick) || (first.end..last.end).contains(tick);
            let is_empty = |nth: usize| self.totals[nth * dims + dim] == self.totals[(nth + 1) * dims + dim];
            let stays = |(dates, sums): &(Dates, Vec<i128>)| {
                let spell = dates.spell(window, ticks.start..=ticks.end);
                sums[dim] == 0 || spell.is_empty() || spell == (ticks.start..ticks.end + 1)
            };
            self.ticks.iter().enumerate().all(|(nth, tick)| !moves(tick) || is_empty(nth))
                && self.backdated.iter().all(stays)
        })
    }

    /// The part of those sums that came at some ticks.
    pub fn part_at(&self, tick: u64, part: &Range<u64>) -> Vec<i128> {
        let sum = |(dim, window): (usize, &Window)| {
            let before =
                |end| self.totals[self.ticks.partition_point(|it| *it < end) * self.windows.len() + dim];
            let ticks = covered(window, tick);
            let start = ticks.start.max(part.start);
            let backdated =
                self.backdated.iter().filter(|(it, _)| part.contains(&it.tick) && it.counts(window, tick));
            before(ticks.end.min(part.end).max(start)) - before(start)
                + backdated.map(|(_, sums)| sums[dim]).sum::<i128>()
        };
        self.windows.iter().enumerate().map(sum).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_sum_covers_its_own_window_and_only_the_ticks_that_are_asked_for() {
        let window = |ticks| Window { ticks, offset_ticks: 0, step_ticks: 1 };
        let windows = [window(10), window(2)];
        let mut history = History::new(&windows);
        for (tick, sum) in [(100, 1), (105, 10), (105, 100), (110, 1000)] {
            history.push(tick, |_| sum);
        }
        assert_eq!([99, 106, 110].map(|tick| history.at(tick)), [[0, 0], [111, 110], [1110, 1000]]);
        assert_eq!([0..105, 200..300].map(|part| history.part_at(106, &part)), [[1, 0], [0, 0]]);
    }
}
