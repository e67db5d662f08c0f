//! Adding up the rows of several ticks side by side, before the tables take them in turn. That is most of a replay.

use super::columns::Columns;
use super::{Tables, sharing};
use crate::threads;
use crate::window::rows::Rows;

/// What has been done beforehand for one push. By default it is nothing.
#[derive(Default)]
pub(in crate::window) struct Ahead<'a> {
    /// One for each grouping. Their keys are in the dictionary, so that is not swept until all have been pushed.
    pub(super) parts: Vec<Columns<'a>>,
    /// How many threads the push may take.
    pub(super) threads: usize,
}

impl Tables {
    /// Gets ready for pushes of these rows, which must be the next.
    pub fn work_ahead<'a>(&mut self, pushes: &[&'a [Rows]]) -> Vec<Ahead<'a>> {
        let mut all = Vec::from_iter(pushes.iter().map(|_| Ahead::default()));
        let threads = threads::for_bytes(pushes.iter().copied().flatten().map(Rows::bytes).sum());
        let is_plain =
            |keyed: &&[Rows]| keyed.len() == self.sweepers.len() && keyed.iter().all(Columns::are_one_part);
        if pushes.len() == 1 || threads == 1 || !pushes.iter().all(is_plain) {
            return all;
        }
        for (grouping, sweeper) in self.sweepers.iter_mut().enumerate() {
            let sharers =
                self.entries.iter_mut().filter(|entry| self.rules[entry.source].grouping == grouping);
            let mut tables = Vec::from_iter(sharers.map(|entry| &mut entry.table));
            let mut dictionary = sharing::unite(&mut tables);
            sweeper.step(&mut dictionary, &mut tables);
            let rows = Vec::from_iter(pushes.iter().map(|keyed| &keyed[grouping]));
            for (ahead, part) in all.iter_mut().zip(Columns::of_each(&rows, threads, &mut dictionary)) {
                ahead.parts.push(part);
                ahead.threads = threads;
            }
            sharing::hand_out(&dictionary, &mut tables);
        }
        all
    }
}
