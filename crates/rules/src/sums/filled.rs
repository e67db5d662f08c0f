//! A batch in which each field's `default` stands where the field is absent.
//!
//! The batch itself, and so a site's log, keeps the absence. An edit of a default can therefore be applied to older records.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::{Batch, DefaultValue};

/// The defaults of the fields that a graph reads, by index.
pub(super) type Defaults = BTreeMap<usize, DefaultValue>;

pub(super) struct Filled<'a> {
    batch: &'a Batch,
    defaults: &'a Defaults,
    columns: BTreeMap<usize, Vec<i64>>,
}

impl<'a> Filled<'a> {
    pub fn new(batch: &'a Batch, defaults: &'a Defaults) -> Self {
        let fill = |(&field, default): (&usize, &DefaultValue)| {
            let after_texts = || i64::try_from(batch.dictionary(field).len()).expect("a length fits 63 bits");
            let default = default.cell.unwrap_or_else(after_texts);
            let cells = batch.columns[field].iter();
            (field, cells.map(|&cell| if cell == Batch::ABSENT { default } else { cell }).collect())
        };
        Self { batch, defaults, columns: defaults.iter().map(fill).collect() }
    }

    pub fn records(&self) -> usize {
        self.batch.records
    }

    /// How many records each of these counts as, unless all count as one.
    pub fn weights(&self, records: Range<usize>) -> Option<&[u32]> {
        self.batch.weights.get(records)
    }

    #[inline]
    pub fn column(&self, field: usize) -> &[i64] {
        self.columns.get(&field).unwrap_or(&self.batch.columns[field])
    }

    /// The texts of a string field, by index. Its default comes last.
    pub fn texts(&self, field: usize) -> impl Iterator<Item = &str> {
        self.batch.dictionary(field).iter().chain(self.default_text(field))
    }

    /// More than any index in the column of a string field.
    pub fn index_bound(&self, field: usize) -> usize {
        self.batch.dictionary(field).len() + 1
    }

    /// The text at an index in the column of a string field.
    #[inline]
    pub fn text(&self, field: usize, index: i64) -> &str {
        self.batch.dictionary(field).get(index).or_else(|| self.default_text(field)).unwrap_or_default()
    }

    fn default_text(&self, field: usize) -> Option<&str> {
        self.defaults.get(&field).map(|default| default.text.as_str())
    }
}
