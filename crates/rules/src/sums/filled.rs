//! A batch in which each field's `default` stands where the field is absent.
//!
//! The batch itself, and so a site's log, keeps the absence. An edit of a default can therefore be applied to older records.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use super::{NodeId, Tally};
use crate::{Batch, DefaultValue};

/// The defaults of the fields that a graph reads, by index.
pub(super) type Defaults = BTreeMap<usize, DefaultValue>;

pub(super) struct Filled<'a> {
    batch: &'a Batch,
    defaults: &'a Defaults,
    /// Those of the fields that have a default. Fields that no record has share one, if it has the same cells.
    columns: BTreeMap<usize, Rc<[i64]>>,
    /// That of every other field that no record has.
    absent: OnceCell<Vec<i64>>,
    /// If the batch [is beside a log](Batch::is_beside_a_log): for each node, whether it is meant for its records.
    meant: Option<Vec<bool>>,
}

impl<'a> Filled<'a> {
    pub fn new(batch: &'a Batch, defaults: &'a Defaults, meant: Option<Vec<bool>>) -> Self {
        let mut shared = BTreeMap::<i64, Rc<[i64]>>::new();
        let fill = |(&field, default): (&usize, &DefaultValue)| {
            let after_texts = || i64::try_from(batch.dictionary(field).len()).expect("a length fits 63 bits");
            let default = default.cell.unwrap_or_else(after_texts);
            let only_default = || std::iter::repeat_n(default, batch.records).collect();
            let column = match &batch.columns[field][..] {
                [] => Rc::clone(shared.entry(default).or_insert_with(only_default)),
                cells => {
                    cells.iter().map(|&cell| if cell == Batch::ABSENT { default } else { cell }).collect()
                }
            };
            (field, column)
        };
        Self { batch, defaults, columns: defaults.iter().map(fill).collect(), absent: OnceCell::new(), meant }
    }

    /// Whether its records may count for what is computed at a node.
    pub fn is_for(&self, node: NodeId) -> bool {
        self.meant.as_ref().is_none_or(|meant| meant[node])
    }

    /// Whether they may add to a tally.
    pub fn adds_to(&self, tally: Tally) -> bool {
        tally.inputs().any(|node| self.is_for(node))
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
        match (self.columns.get(&field), &self.batch.columns[field][..]) {
            (Some(filled), _) => filled,
            (None, []) => self.absent.get_or_init(|| vec![Batch::ABSENT; self.batch.records]),
            (None, cells) => cells,
        }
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
