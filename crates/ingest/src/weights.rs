//! How many records each of a body's records counts as.

use safezone_rules::{Batch, Field, FieldKind, Presence};

use crate::Decoded;
use crate::slot::Slot;

/// What the column of weights holds for one that could not be read.
pub(crate) const UNREADABLE: i64 = -1;
/// A weight is read with decimals, so that one with a fraction is refused, and not rounded.
const DECIMALS: u8 = 6;
const UNITS_IN_ONE: i64 = 10i64.pow(DECIMALS as u32);

pub(crate) fn slot(path: &str) -> Slot {
    let kind = FieldKind::Number { decimals: DECIMALS };
    Slot::new(&Field { name: path.into(), path: path.into(), kind, presence: Presence::Optional }, i64::MAX)
}

impl Decoded {
    /// Gives each record its weight, from the cells of [`slot`], and rejects those whose weight cannot be used.
    pub(crate) fn weigh(&mut self, cells: &[i64], path: &str) {
        let weight = |&cell: &i64| match cell {
            Batch::ABSENT => Some(1),
            _ => u32::try_from(cell / UNITS_IN_ONE).ok().filter(|_| cell % UNITS_IN_ONE == 0),
        };
        if cells.iter().all(|cell| weight(cell) == Some(1)) {
            return;
        }
        self.batch.weights = cells.iter().map(|cell| weight(cell).unwrap_or(0)).collect();
        let is_kept = Vec::from_iter(cells.iter().map(|cell| weight(cell).is_some()));
        for record in (0..cells.len()).filter(|&record| !is_kept[record]) {
            let reason =
                || format!("`{path}` is a weight, and must be a whole number from 0 to {}", u32::MAX);
            self.flaws.reject(self.times.line(record), reason);
        }
        if is_kept.contains(&false) {
            self.batch.retain(&is_kept);
            self.times.retain(&is_kept);
        }
    }
}
