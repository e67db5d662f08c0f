//! A bound in bytes on all of a site's keys. `max_groups` bounds each table's count, but visitors choose the keys' lengths, and a
//! site may have many tables.

use std::sync::OnceLock;

use super::table::Table;

/// What a key takes beside its text: in its dictionary, in each table that has it, and for each of that table's sums.
const DICTIONARY_BYTES: usize = 16;
const SLOT_BYTES: usize = 16;
const SUM_BYTES: usize = 4;

static MAX_BYTES: OnceLock<usize> = OnceLock::new();

#[cfg(test)]
thread_local! {
    pub static MAX_BYTES_OF_TEST: std::cell::Cell<Option<usize>> = const { std::cell::Cell::new(None) };
}

/// Bounds the keys of each window in this process, and of each fill. Only the first call counts.
pub fn limit_key_memory(max_bytes: usize) {
    MAX_BYTES.get_or_init(|| max_bytes);
}

pub fn max_bytes() -> usize {
    let max_bytes = MAX_BYTES.get().copied();
    #[cfg(test)]
    let max_bytes = MAX_BYTES_OF_TEST.get().or(max_bytes);
    max_bytes.unwrap_or(usize::MAX)
}

/// What the tables of one grouping take.
pub(super) fn bytes<'a>(tables: impl Iterator<Item = &'a Table> + Clone) -> usize {
    // They share a dictionary, which also has keys that have left until it is swept.
    let mean_bytes = |table: &Table| table.dictionary().key_bytes() / table.dictionary().keys().max(1);
    let texts = tables.clone().map(|table| table.occupied() * (mean_bytes(table) + DICTIONARY_BYTES));
    let slots = tables.map(|table| table.occupied() * (SLOT_BYTES + SUM_BYTES * table.shape.sum_keys.len()));
    texts.max().unwrap_or(0) + slots.sum::<usize>()
}

/// What one grouping may take, given what each takes now. Half of the whole is kept for them in equal shares, so that a
/// flood of one field's keys leaves room for those of another.
pub(super) fn room(taken: &[usize], grouping: usize) -> usize {
    let share = max_bytes() / 2 / taken.len();
    let others = taken.iter().enumerate().filter(|(other, _)| *other != grouping);
    others.fold(max_bytes(), |left, (_, bytes)| left.saturating_sub(share.max(*bytes))).max(share)
}
