//! A run's one table, whose rows give customers limits of their own.

use std::collections::BTreeMap;
use std::ops::Range;

use safezone_rules::table::{Table, Tables};

use super::flows::CUSTOMER;
use crate::oracle::RowEdit;

pub const TABLE: &str = "customers";

/// A row's cells, by column. With none there is no row.
pub type Cells = BTreeMap<String, String>;

/// The next version of the tables, in which these customers have these rows.
pub fn with_rows<'a>(tables: &Tables, rows: impl IntoIterator<Item = (&'a String, &'a Cells)>) -> Tables {
    let last = tables.get(TABLE).map_or_else(|| Table::new(CUSTOMER), |table| Table::clone(table));
    let edit = |table: Table, (key, cells): (&String, &Cells)| {
        table.with_row(key, Some(cells).filter(|it| !it.is_empty()))
    };
    let next = rows.into_iter().try_fold(last, edit).and_then(|table| tables.with(TABLE, Some(table)));
    next.expect("a plan's rows are valid")
}

/// Whether a customer has just this row.
pub fn has_row(tables: &Tables, key: &str, cells: &Cells) -> bool {
    let mut held = tables.get(TABLE).and_then(|table| Some(table.cells(table.row(key)?))).unwrap_or_default();
    held.remove(CUSTOMER);
    held == *cells
}

/// An edit as the oracle is told of it.
pub fn for_oracle(key: &str, cells: &Cells, when_ms: Range<u64>) -> RowEdit {
    let cells = cells
        .iter()
        .map(|(column, cell)| (column.clone(), cell.parse().expect("a plan's cells are numbers")));
    RowEdit {
        table: TABLE.into(),
        key_column: CUSTOMER.into(),
        key: key.into(),
        cells: cells.collect(),
        when_ms,
    }
}
