//! The sums of a batch for each key of some keyed rules.

use std::collections::BTreeMap;
use std::io::Write;
use std::ops::Range;

use super::columns::{Columns, Lane, Sink};
use super::filled::Filled;
use super::mask::{CHUNK_RECORDS, Mask};
use super::{Graph, NodeId, Recipe, Tally, Test};
use crate::group::SEPARATOR;
use crate::{Batch, Decimal, FieldKind, KeyRef};

/// How many sums are held before they are handed on. A batch of nothing but distinct keys needs no more.
const MAX_HELD_SUMS: usize = 1 << 16;

/// The records that count for one rule.
#[derive(Clone, Copy, Debug)]
pub(super) struct Counted {
    pub keyed: Test,
    /// Passes those too that lack only a field of the key.
    pub all: Test,
}

/// What is added up for some rules that have the same keys.
#[derive(Clone, Copy)]
pub(super) struct Work<'a> {
    pub graph: &'a Graph,
    pub steps: &'a [NodeId],
    pub by: &'a [(usize, FieldKind)],
    pub tallies: &'a [Tally],
    /// One for each rule.
    pub counted: &'a [Counted],
}

impl Recipe {
    pub fn accumulate_groups(&self, batch: &Batch, visit: impl FnMut(KeyRef, &[i128])) -> bool {
        let Self { graph, steps, by, tallies, .. } = self;
        let counted = &[Counted { keyed: self.counted, all: self.counted_if_keyed }];
        Work { graph, steps, by, tallies, counted }.accumulate(batch, visit)[0]
    }
}

impl Work<'_> {
    /// Says for each rule whether a record was left out only for lack of a key.
    pub fn accumulate(self, batch: &Batch, visit: impl FnMut(KeyRef, &[i128])) -> Vec<bool> {
        let batch = &self.graph.fill(batch);
        if !self.tallies.iter().any(|&tally| batch.adds_to(tally)) {
            return vec![false; self.counted.len()];
        }
        let dims: usize = self.tallies.iter().map(|tally| tally.sums()).sum();
        let most_rows = batch.records().min(MAX_HELD_SUMS / dims.max(1));
        let mut table = Table {
            work: self,
            batch,
            dims,
            rows: Rows::new(self.by, batch),
            first_records: Vec::with_capacity(most_rows + 1),
            sums: Vec::with_capacity(most_rows * dims),
            has_keyless: vec![false; self.counted.len()],
            visit,
        };
        self.graph.evaluate(self.steps, batch, &mut table);
        table.flush();
        table.has_keyless
    }
}

/// One row of sums for each key that has been met since the last flush.
struct Table<'a, F> {
    work: Work<'a>,
    batch: &'a Filled<'a>,
    dims: usize,
    rows: Rows,
    /// For each row, a record that has its key.
    first_records: Vec<usize>,
    sums: Vec<i128>,
    /// For each rule, whether a record has been left out only for lack of a key.
    has_keyless: Vec<bool>,
    visit: F,
}

impl<F: FnMut(KeyRef, &[i128])> Sink for Table<'_, F> {
    fn take<L: Lane>(&mut self, columns: &Columns<L>, records: Range<usize>) {
        let mut counted = Mask::default();
        for (has_keyless, &Counted { keyed, all }) in self.has_keyless.iter_mut().zip(self.work.counted) {
            *has_keyless |= self.batch.is_for(keyed.id()) && columns.mask(all).0 != columns.mask(keyed).0;
            counted.0 |= columns.mask(keyed).0;
        }
        // Every tally passes only records that count for its rule, and those have all the key's fields.
        let mut row_starts = [0; CHUNK_RECORDS];
        let (dims, first_records) = (self.dims, &mut self.first_records);
        self.rows.visit(self.work.by, self.batch, records.start, counted, |at, row| {
            let next = first_records.len();
            // Which keys are new cannot be predicted, so there is no branch.
            *row = next.min(*row);
            first_records.push(records.start + at);
            first_records.truncate(next + usize::from(*row == next));
            row_starts[at] = *row * dims;
        });
        self.sums.resize(self.first_records.len() * dims, 0);
        let (mut first_sum, weights) = (0, self.batch.weights(records));
        for &tally in self.work.tallies {
            if self.batch.adds_to(tally) {
                columns.tally(tally, weights, |at, bin, amount| {
                    let sum = &mut self.sums[row_starts[at] + first_sum + bin];
                    *sum = sum.wrapping_add(amount);
                });
            }
            first_sum += tally.sums();
        }
        if self.sums.len() >= MAX_HELD_SUMS {
            self.flush();
        }
    }
}

impl<F: FnMut(KeyRef, &[i128])> Table<'_, F> {
    fn flush(&mut self) {
        let mut key = Vec::new();
        for (&record, sums) in self.first_records.iter().zip(self.sums.chunks(self.dims)) {
            (self.visit)(KeyRef(spell_key(self.work.by, self.batch, record, &mut key)), sums);
        }
        self.rows.forget(self.batch, &self.first_records);
        self.first_records.clear();
        self.sums.clear();
    }
}

const NO_ROW: usize = usize::MAX;

/// Finds the row of a record's key.
enum Rows {
    /// The key is one field, whose column holds small indexes. This is the usual case, and needs no search.
    Direct { field: usize, rows: Vec<usize> },
    /// A tree with one level for each field. It maps a node and a value to a child, which may have a row.
    Tree(BTreeMap<(usize, i64), (usize, usize)>),
}

impl Rows {
    fn new(by: &[(usize, FieldKind)], batch: &Filled) -> Self {
        let direct = |field: usize, values: usize| Self::Direct { field, rows: vec![NO_ROW; values] };
        match *by {
            [(field, FieldKind::String)] => direct(field, batch.index_bound(field)),
            [(field, FieldKind::Category { ref values })] => direct(field, values.len() + 1),
            _ => Self::Tree(BTreeMap::new()),
        }
    }

    /// Visits some records of the chunk that begins with `first`, by their places in it, each with its row or [`NO_ROW`].
    #[expect(
        clippy::cast_possible_truncation,
        clippy::cast_sign_loss,
        reason = "the column holds indexes into its field's values"
    )]
    fn visit(
        &mut self,
        by: &[(usize, FieldKind)],
        batch: &Filled,
        first: usize,
        among: Mask,
        mut visit: impl FnMut(usize, &mut usize),
    ) {
        match self {
            Self::Direct { field, rows } => {
                let column = &batch.column(*field)[first..];
                among.for_each_index(|at| visit(at, &mut rows[column[at] as usize]));
            }
            Self::Tree(tree) => among.for_each_index(|at| {
                let value = |level: usize| batch.column(by[level].0)[first + at];
                let mut node = 0;
                for level in 0..by.len() - 1 {
                    let unused = tree.len() + 1;
                    node = tree.entry((node, value(level))).or_insert((unused, NO_ROW)).0;
                }
                visit(at, &mut tree.entry((node, value(by.len() - 1))).or_insert((0, NO_ROW)).1);
            }),
        }
    }

    #[expect(
        clippy::cast_possible_truncation,
        clippy::cast_sign_loss,
        reason = "the column holds indexes into its field's values"
    )]
    fn forget(&mut self, batch: &Filled, records: &[usize]) {
        match self {
            Self::Direct { field, rows } => {
                let column = batch.column(*field);
                records.iter().for_each(|&record| rows[column[record] as usize] = NO_ROW);
            }
            Self::Tree(tree) => tree.clear(),
        }
    }
}

/// A record's key. That of a single string needs no copy.
#[inline]
fn spell_key<'a>(
    by: &[(usize, FieldKind)],
    batch: &'a Filled,
    record: usize,
    key: &'a mut Vec<u8>,
) -> &'a [u8] {
    if let [(field, FieldKind::String)] = *by {
        return batch.text(field, batch.column(field)[record]).as_bytes();
    }
    write_key(by, batch, record, key);
    key
}

fn write_key(by: &[(usize, FieldKind)], batch: &Filled, record: usize, key: &mut Vec<u8>) {
    key.clear();
    for (field, kind) in by {
        let value = batch.column(*field)[record];
        match *kind {
            FieldKind::String => key.extend_from_slice(batch.text(*field, value).as_bytes()),
            FieldKind::Category { ref values } => {
                let known = usize::try_from(value).ok().and_then(|index| values.get(index));
                key.extend(known.map_or(FieldKind::OTHER, String::as_str).bytes());
            }
            // Writing to a vector cannot fail.
            FieldKind::Number { decimals } => _ = write!(key, "{}", Decimal { units: value, decimals }),
        }
        key.push(SEPARATOR);
    }
    key.pop();
}
