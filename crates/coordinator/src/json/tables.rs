//! Tables, and their rows.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The answer to `GET /v1/tables`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TableList {
    /// Rises with each edit of any table.
    pub version: u64,
    /// In the order of their names.
    pub tables: Vec<TableSummary>,
}

/// A table, without its rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TableSummary {
    /// Its name.
    pub name: String,
    /// The first is the key.
    pub columns: Vec<String>,
    /// How many rows it has.
    pub rows: usize,
    /// The rules that read it.
    pub rules: Vec<String>,
}

/// What a rule reads from its table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RuleTable {
    /// The table.
    pub name: String,
    /// The column that has `above`, if one does.
    pub above: Option<String>,
    /// The same for `below`.
    pub below: Option<String>,
    /// The same for `recover_at`.
    pub recover_at: Option<String>,
}

/// A row's cells that are not empty, by the names of their columns.
pub type Cells = BTreeMap<String, String>;

/// The outcome of an edit of a table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TableEdit {
    /// The version of the tables that is in force now.
    pub version: u64,
    /// How many rows the edit leaves.
    pub rows: usize,
    /// How many it adds.
    pub added: usize,
    /// How many it changes.
    pub changed: usize,
    /// How many it removes.
    pub removed: usize,
    /// For people, the columns that pages read and the table lacks.
    pub warnings: Vec<String>,
}
