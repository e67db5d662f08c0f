//! One thread's way from a log's batches to a scan's rows.
//!
//! To look each key up at once in a table of a million would miss the cache several times. So a batch's rows first wait in a
//! list for their [part](Parts). A list that has grown about as large as its part is added to it, which reads that in once.

use std::ops::Range;

use safezone_protocol::Tick;
use safezone_rules::{Batch, KeyRef};

use crate::parts::{PARTS, place_of};
use crate::{Parts, Plan, RowList, Table};

/// How much a list may take before it is added. One thread's lists thus take 1 MiB for few keys, and 32 MiB at most.
const LIST_BYTES: Range<usize> = 4 << 10..128 << 10;

/// A list is written in pieces of this size. To write to all lists row by row would miss the cache at every other row.
const PIECE_BYTES: usize = 1 << 10;

/// Stands before a sum that needs more than 64 bits.
const WIDE: i64 = i64::MIN;

/// Adds batches up into the rows of a plan. They are all there once it has [finished](Self::finish).
pub struct Splitter<'a> {
    plan: &'a Plan,
    parts: &'a Parts,
    ticks: Range<Tick>,
    lists: Vec<List>,
    /// The rows of one batch. For a distinct count, also the part of each, and its number in that part's list.
    rows: RowList,
    places: Vec<(usize, usize)>,
    is_in_window: Vec<bool>,
}

#[derive(Clone, Default)]
struct List {
    /// For each row its hash, its key's length, its key and its sums.
    bytes: Vec<u8>,
    /// Its next piece.
    piece: Vec<u8>,
    rows: usize,
    /// For a distinct count, each record's row and hash.
    seen: Vec<(usize, u64)>,
    /// The memory that its part took when it was last added.
    part_bytes: usize,
}

impl<'a> Splitter<'a> {
    /// Other threads may add to the same `parts`.
    pub fn new(plan: &'a Plan, parts: &'a Parts) -> Self {
        let (rows, lists) = (RowList::new(plan.condition.dims()), vec![List::default(); PARTS]);
        Self { plan, parts, ticks: plan.ticks(), lists, rows, places: Vec::new(), is_in_window: Vec::new() }
    }

    /// Takes a batch that has the plan's fields, came no later than its last tick, and has this date.
    pub fn add(&mut self, dated: Tick, batch: &Batch) {
        let spans = self.plan.rule().windows.iter().map(|window| window.ticks_at(self.plan.scope.tick));
        self.is_in_window.clear();
        self.is_in_window.extend(spans.map(|span| dated >= self.ticks.start && span.contains(&dated.0)));
        if !self.is_in_window.contains(&true) {
            return;
        }
        self.rows.clear();
        self.places.clear();
        self.plan.split.add(batch, &self.is_in_window, &mut self.rows);
        let (seed, mut due) = (self.parts.seed(), Vec::new());
        for (key, sums) in self.rows.iter() {
            let (part, hash) = place_of(key, seed);
            let list = &mut self.lists[part];
            if list.is_due() && !due.contains(&part) {
                due.push(part);
            }
            if !self.rows.seen().is_empty() {
                self.places.push((part, list.rows));
            }
            list.push(hash, key, sums);
        }
        for &(row, hash) in self.rows.seen() {
            let (part, row) = self.places[row];
            self.lists[part].seen.push((row, hash));
        }
        due.into_iter().for_each(|part| self.add_list(part));
    }

    /// Adds the rows that are still waiting.
    pub fn finish(mut self) {
        (0..PARTS).for_each(|part| self.add_list(part));
    }

    fn add_list(&mut self, part: usize) {
        let list = &mut self.lists[part];
        if list.rows > 0 {
            list.bytes.append(&mut list.piece);
            list.part_bytes = self.parts.add_to(part, |table| list.add_to(table));
            list.bytes.clear();
            list.seen.clear();
            list.rows = 0;
        }
    }
}

impl List {
    fn is_due(&self) -> bool {
        self.bytes.len() + size_of_val(&self.seen[..])
            >= self.part_bytes.clamp(LIST_BYTES.start, LIST_BYTES.end)
    }

    #[inline]
    fn push(&mut self, hash: u32, key: KeyRef, sums: &[i128]) {
        let head = (key.as_bytes().len() as u64) << 32 | u64::from(hash);
        self.piece.extend_from_slice(&head.to_le_bytes());
        self.piece.extend_from_slice(key.as_bytes());
        for &sum in sums {
            let narrow = i64::try_from(sum).unwrap_or(WIDE);
            self.piece.extend_from_slice(&narrow.to_le_bytes());
            if narrow == WIDE {
                self.piece.extend_from_slice(&sum.to_le_bytes());
            }
        }
        self.rows += 1;
        if self.piece.len() >= PIECE_BYTES {
            self.bytes.append(&mut self.piece);
        }
    }

    fn add_to(&self, table: &mut Table) {
        table.bring_into_cache();
        let (mut bytes, mut rows) = (&self.bytes[..], Vec::new());
        while !bytes.is_empty() {
            let (hash, length) = (u32::from_le_bytes(take(&mut bytes)), u32::from_le_bytes(take(&mut bytes)));
            let key = bytes.split_off(..length as usize).expect("`push` wrote it");
            let row = table.row(KeyRef::new(key), hash);
            for sum in table.sums_mut(row) {
                *sum = sum.wrapping_add(match i64::from_le_bytes(take(&mut bytes)) {
                    WIDE => i128::from_le_bytes(take(&mut bytes)),
                    narrow => narrow.into(),
                });
            }
            if !self.seen.is_empty() {
                rows.push(row);
            }
        }
        self.seen.iter().for_each(|&(row, hash)| table.saw(rows[row], hash));
    }
}

#[inline]
fn take<const N: usize>(bytes: &mut &[u8]) -> [u8; N] {
    let (first, rest) = bytes.split_first_chunk().expect("`push` wrote it");
    *bytes = rest;
    *first
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use safezone_rules::{GroupKey, Query, RuleSet};
    use safezone_zones::Limit;

    use super::*;
    use crate::{Rows, Scope};

    #[test]
    fn threads_that_share_many_keys_and_huge_sums_give_each_key_one_exact_row() {
        let file = "fields.id.type = 'number'\nfields.size.type = 'number'\nrule = [{ name = 'r', value = 'count()', above = 1 }]";
        let by = vec!["id".to_owned()];
        let query = Query {
            value: "mean(size)".into(),
            by: by.clone(),
            ..Query::over(&RuleSet::parse(file).unwrap())
        };
        let (pins, limit) = (Default::default(), Limit::Above(0.0));
        let scope = Scope {
            query,
            pins,
            split: by,
            limit,
            since: 0,
            tick: 9000,
            running: None,
            keeps_empty_rows: false,
        };
        let plan = Plan::new(scope).unwrap();
        // Two records of the first key add up to just the number that marks a wide sum.
        let size = |id: i64| [i64::MIN / 2, i64::MAX, id, -id][usize::try_from(id).unwrap() % 4];
        let batches = Vec::from_iter((0..400).map(|nth: i64| {
            let ids = Vec::from_iter((0..1000).map(|at| (nth * 977 + at / 2 * 31) % 50_000));
            Batch {
                records: 1000,
                columns: vec![ids.clone(), ids.into_iter().map(size).collect()],
                ..Batch::default()
            }
        }));
        let parts = Parts::new(&plan, 7);
        std::thread::scope(|scope| {
            for share in batches.chunks(200) {
                let mut splitter = Splitter::new(&plan, &parts);
                scope.spawn(move || {
                    share.iter().for_each(|batch| splitter.add(Tick(9000), batch));
                    splitter.finish();
                });
            }
        });
        let mut counts = BTreeMap::<i64, i128>::new();
        batches
            .iter()
            .flat_map(|batch| &batch.columns[0])
            .for_each(|id| *counts.entry(*id).or_default() += 1);
        let rows = parts.finish(&plan);
        assert_eq!(rows.slots(), counts.len());
        for (id, count) in counts {
            let key = GroupKey::new([id.to_string()]);
            assert_eq!(
                rows.entry(rows.slot_of(&key).unwrap()),
                (key, vec![count, count * i128::from(size(id))])
            );
        }
    }
}
