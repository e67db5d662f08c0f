//! One rule's sums, or one of its groups', split by fields that it need not read.

use std::borrow::Cow;
use std::io::Write;
use std::ops::Range;
use std::sync::Arc;

use super::Recipe;
use super::columns::{Columns, Lane, Sink};
use super::filled::Filled;
use super::mask::{CHUNK_RECORDS, Mask};
use crate::distinct::Counted;
use crate::group::SEPARATOR;
use crate::{Batch, Decimal, Dictionary, Field, FieldKind, GroupBy, KeyRef, Rule, RuleSet};

/// A longer value is cut to this, and followed by `…` and its hash, so that any row fits a message.
const MAX_VALUE_BYTES: usize = 1024;

/// A batch remembers the row of each combination of cells if there are at most so many for each of its records.
const COMBINATIONS_PER_RECORD: usize = 32;

/// Adds up the records that count for a rule, in one row for each combination of values.
#[derive(Debug)]
pub struct Split {
    recipe: Arc<Recipe>,
    by: Vec<(usize, Field)>,
    /// The value that a record must have in each field of the group's key.
    group: Vec<(usize, Field, String)>,
    fields: Vec<usize>,
    /// The field whose values the rule counts, if it is a distinct rule.
    distinct: Option<(Counted, Field)>,
}

/// Where a [`Split`] adds up.
pub trait SplitRows {
    /// The index of a key's row, which is made if it is new. An absent value is empty.
    fn row(&mut self, key: KeyRef) -> usize;

    /// The sums of all rows, end to end.
    fn sums(&mut self) -> &mut [i128];

    /// Under a distinct rule, a record of this row has the value with this hash.
    fn saw(&mut self, _row: usize, _hash: u64) {}
}

impl Split {
    /// Splits a rule of `rules` by the fields at these indexes. Only the records count that have the values
    /// in `pins`, which are of fields that the rule reads.
    pub fn new(rules: &RuleSet, rule: &Rule, pins: &[(usize, &str)], by: &[usize]) -> Self {
        Self::over(rules.fields(), rule, pins, by)
    }

    /// That of a distinct rule by the fields in its own `by`.
    pub(crate) fn by_own_keys(fields: &[Field], rule: &Rule) -> Option<Self> {
        let by = || Vec::from_iter(rule.by.iter().filter_map(GroupBy::field));
        rule.is_distinct().then(|| Self::over(fields, rule, &[], &by()))
    }

    fn over(fields: &[Field], rule: &Rule, pins: &[(usize, &str)], by: &[usize]) -> Self {
        let field = |index: usize| fields[index].clone();
        Self {
            recipe: Arc::clone(&rule.recipe),
            by: by.iter().map(|&index| (index, field(index))).collect(),
            group: pins.iter().map(|&(index, value)| (index, field(index), value.to_owned())).collect(),
            fields: rule.fields.iter().chain(by).copied().collect(),
            distinct: rule.distinct().map(|counted| (counted, field(counted.field))),
        }
    }

    /// Whether it reads a field. A batch may leave the columns of the others empty.
    pub fn reads(&self, field: usize) -> bool {
        self.fields.contains(&field)
    }

    /// Adds a batch. `is_in_window` says for each of the rule's sums whether the batch counts for it.
    pub fn add(&self, batch: &Batch, is_in_window: &[bool], rows: &mut impl SplitRows) {
        let mut batch = Cow::Borrowed(batch);
        for field in self.by.iter().map(|it| it.0).chain(self.group.iter().map(|it| it.0)) {
            if batch.columns[field].is_empty() {
                batch.to_mut().spell_out(field);
            }
        }
        let batch = &*batch;
        let cells = |(index, field, value): &(usize, Field, String)| {
            let cells = cells_of(field, batch.dictionary(*index), value);
            (!cells.is_empty()).then_some((&batch.columns[*index][..], cells))
        };
        let Some(group) = self.group.iter().map(cells).collect() else { return };
        let known = KnownRows::new(&self.by, batch);
        let Recipe { graph, steps, tallies, .. } = &*self.recipe;
        let filled = &graph.fill(batch);
        if tallies.iter().any(|&tally| filled.adds_to(tally)) {
            let key = Vec::new();
            let mut adder = Adder { split: self, batch, filled, is_in_window, group, known, key, rows };
            graph.evaluate(steps, filled, &mut adder);
        }
    }
}

/// What a column may hold for a record whose field has this value.
fn cells_of(field: &Field, texts: &Dictionary, value: &str) -> Vec<i64> {
    fn places<'a>(texts: impl Iterator<Item = &'a str>, value: &str) -> Vec<i64> {
        (0..).zip(texts).filter(|(_, text)| *text == value).map(|(cell, _)| cell).collect()
    }
    let mut cells = match &field.kind {
        FieldKind::String => places(texts.iter(), value),
        FieldKind::Category { values } => {
            places(values.iter().map(String::as_str).chain([FieldKind::OTHER]), value)
        }
        FieldKind::Number { decimals } => {
            Decimal::round(value.as_bytes(), *decimals).into_iter().map(|number| number.units).collect()
        }
    };
    cells.extend(field.default().filter(|default| default.text == value).map(|_| Batch::ABSENT));
    cells
}

/// The rows of the combinations that one batch has had so far, so that each is spelled and looked up once.
struct KnownRows<'a> {
    /// For each field its column, its least cell, and how many codes it has. Code 0 stands for an absent value.
    digits: Vec<(&'a [i64], i64, usize)>,
    /// One more than the row, or 0. It is empty if there are too many combinations.
    rows: Vec<u32>,
}

impl<'a> KnownRows<'a> {
    fn new(by: &[(usize, Field)], batch: &'a Batch) -> Self {
        let digit = |(index, field): &(usize, Field)| {
            let column = &batch.columns[*index][..];
            let (least, values) = match &field.kind {
                FieldKind::String => (0, batch.dictionary(*index).len()),
                FieldKind::Category { values } => (0, values.len() + 1),
                FieldKind::Number { .. } => {
                    let present = |&cell: &i64| if cell == Batch::ABSENT { i64::MAX } else { cell };
                    let most = column.iter().copied().max().unwrap_or(0);
                    let least = column.iter().map(present).fold(most, i64::min);
                    (least, usize::try_from(most.abs_diff(least)).unwrap_or(usize::MAX).saturating_add(1))
                }
            };
            (column, least, values.saturating_add(1))
        };
        let digits: Vec<_> = by.iter().map(digit).collect();
        let combinations =
            digits.iter().fold(1, |product: usize, (.., codes)| product.saturating_mul(*codes));
        let is_small = combinations <= batch.records * COMBINATIONS_PER_RECORD;
        Self { digits, rows: vec![0; if is_small { combinations } else { 0 }] }
    }

    #[expect(clippy::cast_possible_truncation, reason = "a code is less than the number of combinations")]
    fn slot(&mut self, record: usize) -> Option<&mut u32> {
        if self.rows.is_empty() {
            return None;
        }
        let place = self.digits.iter().fold(0, |place, (column, least, codes)| {
            let cell = column[record];
            place * codes + if cell == Batch::ABSENT { 0 } else { cell.abs_diff(*least) as usize + 1 }
        });
        Some(&mut self.rows[place])
    }
}

struct Adder<'a, R> {
    split: &'a Split,
    batch: &'a Batch,
    filled: &'a Filled<'a>,
    is_in_window: &'a [bool],
    /// For each field of the group's key, its column and the cells that belong to the group.
    group: Vec<(&'a [i64], Vec<i64>)>,
    known: KnownRows<'a>,
    key: Vec<u8>,
    rows: &'a mut R,
}

impl<R: SplitRows> Sink for Adder<'_, R> {
    fn take<L: Lane>(&mut self, columns: &Columns<L>, records: Range<usize>) {
        let mut selected = columns.mask(self.split.recipe.counted).0;
        for (column, cells) in &self.group {
            let of_cell = |&wanted: &i64| Mask::of(&column[records.clone()], |cell| cell == wanted).0;
            selected &= cells.iter().map(of_cell).fold(0, |all, mask| all | mask);
        }
        let mut starts = [0; CHUNK_RECORDS];
        Mask(selected)
            .for_each_index(|at| starts[at] = self.row_of(records.start + at) * self.is_in_window.len());
        let (sums, mut first) = (self.rows.sums(), 0);
        for &tally in &self.split.recipe.tallies {
            let among =
                Mask(if self.is_in_window[first] && self.filled.adds_to(tally) { selected } else { 0 });
            columns.tally_among(among, tally, self.batch.weights.get(records.clone()), |at, bin, amount| {
                let sum = &mut sums[starts[at] + first + bin];
                *sum = sum.wrapping_add(amount);
            });
            first += tally.sums();
        }
        if let Some((Counted { field: index, secret }, field)) = &self.split.distinct {
            let (Batch { columns, weights, .. }, texts) = (self.batch, self.batch.dictionary(*index));
            Mask(if self.is_in_window[0] { selected } else { 0 }).for_each_index(|at| {
                // A record of the weight 0 only names a series.
                if weights.get(records.start + at) != Some(&0) {
                    let cell = columns[*index].get(records.start + at).copied().unwrap_or(Batch::ABSENT);
                    self.key.clear();
                    write_value(field, texts, cell, &mut self.key);
                    self.rows.saw(starts[at] / self.is_in_window.len(), secret.hash(&self.key));
                }
            });
        }
    }
}

impl<R: SplitRows> Adder<'_, R> {
    fn row_of(&mut self, record: usize) -> usize {
        let slot = match self.known.slot(record) {
            Some(&mut known) if known > 0 => return known as usize - 1,
            slot => slot,
        };
        self.key.clear();
        for (index, field) in &self.split.by {
            write_value(
                field,
                self.batch.dictionary(*index),
                self.batch.columns[*index][record],
                &mut self.key,
            );
            self.key.push(SEPARATOR);
        }
        self.key.pop();
        let row = self.rows.row(KeyRef(&self.key));
        slot.into_iter().for_each(|slot| *slot = u32::try_from(row + 1).unwrap_or(0));
        row
    }
}

// Writing to a vector cannot fail.
fn write_value(field: &Field, texts: &Dictionary, cell: i64, key: &mut Vec<u8>) {
    let text = match &field.kind {
        _ if cell == Batch::ABSENT => field.default().map_or("", |default| &default.text),
        FieldKind::String => texts.get(cell).unwrap_or_default(),
        FieldKind::Category { values } => usize::try_from(cell)
            .ok()
            .and_then(|index| values.get(index))
            .map_or(FieldKind::OTHER, String::as_str),
        FieldKind::Number { decimals } => {
            return drop(write!(key, "{}", Decimal { units: cell, decimals: *decimals }));
        }
    };
    if text.len() <= MAX_VALUE_BYTES {
        key.extend_from_slice(text.as_bytes());
    } else {
        let start = &text[..text.floor_char_boundary(MAX_VALUE_BYTES)];
        _ = write!(key, "{start}…{:016x}", xxhash_rust::xxh3::xxh3_64(text.as_bytes()));
    }
}
