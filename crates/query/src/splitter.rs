//! Rows that are made of a log's batches.

use std::ops::Range;

use safezone_protocol::Tick;
use safezone_rules::Batch;

use crate::{Plan, RowList, Table};

/// Adds batches up into the rows of a plan.
pub struct Splitter<'a> {
    plan: &'a Plan,
    ticks: Range<Tick>,
    /// The rows so far.
    pub table: Table,
    /// Those of one batch.
    rows: RowList,
    is_in_window: Vec<bool>,
}

impl<'a> Splitter<'a> {
    /// The `seed` is that of its table.
    pub fn new(plan: &'a Plan, seed: u64) -> Self {
        let dims = plan.condition.dims();
        let (table, rows) = (Table::new(dims, seed), RowList::new(dims));
        Self { plan, ticks: plan.ticks(), table, rows, is_in_window: Vec::new() }
    }

    /// Takes a batch that has the plan's fields, came no later than its last tick, and has this date.
    pub fn add(&mut self, dated: Tick, batch: &Batch) {
        let spans = self.plan.rule().windows.iter().map(|window| window.ticks_at(self.plan.scope.tick));
        self.is_in_window.clear();
        self.is_in_window.extend(spans.map(|span| dated >= self.ticks.start && span.contains(&dated.0)));
        if self.is_in_window.contains(&true) {
            self.rows.clear();
            self.plan.split.add(batch, &self.is_in_window, &mut self.rows);
            self.table.add(&self.rows);
        }
    }
}
