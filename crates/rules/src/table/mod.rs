//! Tables: a row for each key, with its own limit and whatever its pages should say.
//!
//! A table is never changed in place. Its rows are spread over [`Shard`]s by a hash of their keys, and an edit shares every
//! shard but one with the table before it. So an edit is cheap to make, to store, and to tell from its predecessor.

mod binding;
mod csv;
mod key_rule;
mod number;
mod records;
mod shard;

use std::collections::BTreeMap;
use std::sync::Arc;

pub use safezone_zones::Limit;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub use self::binding::{LimitChanges, Limits};
pub use self::number::read as read_number;
pub use self::shard::{Row, Shard};
pub use crate::table_use::{Column, OwnLimit, TableUse, column_name};

/// A table gets more shards once one is larger than this. The store writes each in one request.
const MAX_SHARD_BYTES: usize = 192 << 10;
const USUAL_SHARD_BYTES: usize = 64 << 10;
const MAX_SHARDS: usize = 4096;
const MAX_ROW_BYTES: usize = 4096;
const MAX_COLUMNS: usize = 64;
const MAX_TABLES: usize = 100;

/// The most bytes of all tables together. Each coordinator holds them in memory.
pub const MAX_BYTES: usize = 256 << 20;

/// One version of a table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Table {
    /// The first is the key.
    columns: Vec<String>,
    /// There is at least one.
    shards: Vec<Arc<Shard>>,
}

impl Table {
    /// A table with no rows, and no column but its key.
    pub fn new(key_column: &str) -> Self {
        Self { columns: vec![column_name(key_column)], shards: vec![Arc::default()] }
    }

    /// The table that had these [columns](Self::columns) and [shards](Self::shards).
    pub fn from_parts(columns: Vec<String>, shards: Vec<Arc<Shard>>) -> Option<Self> {
        (!columns.is_empty() && !shards.is_empty()).then_some(Self { columns, shards })
    }

    /// Spreads rows, whose keys differ, over as many shards as they need.
    fn of_rows(columns: Vec<String>, rows: &[Row<'_>]) -> Result<Self, String> {
        let bytes: usize = rows.iter().map(|row| row.bytes()).sum();
        let mut count = bytes.div_ceil(USUAL_SHARD_BYTES).next_power_of_two();
        while count <= MAX_SHARDS {
            let mut spread = vec![Vec::new(); count];
            rows.iter().for_each(|row| spread[place(row.key(), count)].push(*row));
            let shards = Vec::from_iter(spread.into_iter().map(|rows| Arc::new(Shard::of_rows(rows))));
            if shards.iter().all(|shard| shard.text().len() <= MAX_SHARD_BYTES) {
                return Ok(Self { columns, shards });
            }
            count *= 2;
        }
        Err(too_large())
    }

    /// The names of its columns. The first is the key.
    pub fn columns(&self) -> &[String] {
        &self.columns
    }

    /// The place of a column.
    pub fn column(&self, name: &str) -> Option<usize> {
        self.columns.iter().position(|column| column == name)
    }

    /// The pieces that it is stored in.
    pub fn shards(&self) -> &[Arc<Shard>] {
        &self.shards
    }

    /// How many rows it has.
    pub fn row_count(&self) -> usize {
        self.shards.iter().map(|shard| shard.rows().len()).sum()
    }

    /// Its rows, in no useful order.
    pub fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        self.shards.iter().flat_map(|shard| shard.rows())
    }

    /// The row of a key.
    pub fn row(&self, key: &str) -> Option<Row<'_>> {
        self.shards[place(key, self.shards.len())].row(key)
    }

    /// A row's cells that are not empty, by the names of their columns.
    pub fn cells(&self, row: Row<'_>) -> BTreeMap<String, String> {
        let cells = self.columns.iter().zip(row.cells()).filter(|(_, cell)| !cell.is_empty());
        cells.map(|(column, cell)| (column.clone(), cell.to_owned())).collect()
    }

    /// The same table with every one of these columns.
    pub fn with_columns<'a>(&self, names: impl IntoIterator<Item = &'a str>) -> Result<Self, String> {
        let mut table = self.clone();
        for name in names {
            if table.column(name).is_none() {
                table.columns.push(name.to_owned());
            }
        }
        check_columns(&table.columns).map(|()| table)
    }

    /// The same rows, which also have the columns that only `other` has, and their keys' cells there.
    pub fn widened_by(&self, other: &Self) -> Result<Self, String> {
        let Self { columns, .. } = self.with_columns(other.columns[1..].iter().map(String::as_str))?;
        let added =
            Vec::from_iter(columns[self.columns.len()..].iter().filter_map(|name| other.column(name)));
        let mut text = String::new();
        for row in self.rows() {
            let others = other.row(row.key());
            let cells = (1..self.columns.len()).map(|place| row.cell(place));
            let cells = cells.chain(added.iter().map(|place| others?.cell(*place)));
            Row::write([row.key()].into_iter().chain(cells.map(Option::unwrap_or_default)), &mut text)?;
        }
        Self::of_rows(columns, &Vec::from_iter(Row::all_in(&text)))
    }

    /// The same table in which a key has these cells and no others, or with `None` no row. It gains any column that it lacks.
    pub fn with_row(&self, key: &str, cells: Option<&BTreeMap<String, String>>) -> Result<Self, String> {
        let mut table = self.with_columns(cells.into_iter().flat_map(BTreeMap::keys).map(String::as_str))?;
        let mut text = String::new();
        if let Some(cells) = cells {
            if key != key.trim() {
                return Err(format!("the key {key:?} has a space at one end; remove it"));
            }
            let cell = |column| cells.get(column).map_or("", |cell| cell.trim());
            Row::write([key].into_iter().chain(table.columns[1..].iter().map(cell)), &mut text)?;
        }
        let at = place(key, self.shards.len());
        let others = self.shards[at].rows().filter(|row| row.key() != key);
        table.shards[at] = Arc::new(Shard::of_rows(others.chain(Row::all_in(&text)).collect()));
        if table.shards[at].text().len() <= MAX_SHARD_BYTES {
            return Ok(table);
        }
        Self::of_rows(table.columns.clone(), &Vec::from_iter(table.rows()))
    }

    /// How many rows are added, changed and removed from one table to the next.
    pub fn count_changes(last: Option<&Self>, next: Option<&Self>) -> [usize; 3] {
        let has_same_places =
            last.zip(next).is_some_and(|(last, next)| next.columns.starts_with(&last.columns));
        let (mut added, mut changed) = (0, 0);
        for (next, row) in next
            .iter()
            .flat_map(|next| next.rows_beyond(last.filter(|_| has_same_places)).map(move |row| (next, row)))
        {
            match last.and_then(|last| Some((last, last.row(row.key())?))) {
                None => added += 1,
                Some((_, old)) if has_same_places => changed += usize::from(old != row),
                Some((last, old)) => changed += usize::from(last.cells(old) != next.cells(row)),
            }
        }
        [added, changed, last.map_or(0, Self::row_count) + added - next.map_or(0, Self::row_count)]
    }

    /// The rows of the shards that `other` does not have too. With the same columns, every row that differs is among them.
    fn rows_beyond<'a>(&'a self, other: Option<&'a Self>) -> impl Iterator<Item = Row<'a>> {
        let other = other.filter(|other| other.shards.len() == self.shards.len());
        let differs =
            move |(at, shard): &(usize, &Arc<Shard>)| other.is_none_or(|it| it.shards[*at] != **shard);
        self.shards.iter().enumerate().filter(differs).flat_map(|(_, shard)| shard.rows())
    }
}

fn place(key: &str, shards: usize) -> usize {
    usize::try_from(xxh3_64(key.as_bytes()) % shards as u64).expect("it is less than a length")
}

fn too_large() -> String {
    format!(
        "all tables together hold at most {} MiB; remove rows, or columns that no rule reads",
        MAX_BYTES >> 20
    )
}

fn check_columns(columns: &[String]) -> Result<(), String> {
    if columns.len() > MAX_COLUMNS {
        return Err(format!("a table has at most {MAX_COLUMNS} columns"));
    }
    for (at, name) in columns.iter().enumerate() {
        if !(1..=128).contains(&name.len()) {
            return Err(format!("column {} needs a name of 1 to 128 bytes", at + 1));
        } else if columns[..at].contains(name) {
            return Err(format!("two columns are called `{name}`; rename one"));
        }
    }
    Ok(())
}

/// One version of all the tables. It is cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tables {
    /// Rises with each edit of any table.
    pub version: u64,
    /// The tables by their names.
    pub by_name: Arc<BTreeMap<String, Arc<Table>>>,
}

impl Tables {
    /// The table with this name.
    pub fn get(&self, name: &str) -> Option<&Arc<Table>> {
        self.by_name.get(name)
    }

    /// The next version, in which a name has this table, or none.
    pub fn with(&self, name: &str, table: Option<Table>) -> Result<Self, String> {
        crate::sections::check_name("table", name)?;
        let mut by_name = BTreeMap::clone(&self.by_name);
        by_name.remove(name);
        by_name.extend(table.map(|table| (name.to_owned(), Arc::new(table))));
        let next = Self { version: self.version + 1, by_name: Arc::new(by_name) };
        if next.by_name.len() > MAX_TABLES {
            return Err(format!("there are at most {MAX_TABLES} tables; remove one"));
        }
        let is_too_large = next.shards().map(|shard| shard.text().len()).sum::<usize>() > MAX_BYTES;
        if is_too_large || next.shards().count() > 2 * MAX_SHARDS { Err(too_large()) } else { Ok(next) }
    }

    /// A hash of their names, columns and rows, unless there is no table. It leaves out how the rows are spread over shards,
    /// so applying their saved files gives the same one. Stores and sites hold it.
    pub fn digest(&self) -> Option<u64> {
        let of_table = |(name, table): (&String, &Arc<Table>)| {
            let rows = table.shards.iter().map(|shard| shard.rows_digest).fold(0, u64::wrapping_add);
            table
                .columns
                .iter()
                .chain([name])
                .fold(rows, |digest, text| xxh3_64_with_seed(text.as_bytes(), digest))
        };
        self.by_name.iter().map(of_table).reduce(u64::wrapping_add)
    }

    /// The shards of all of them.
    pub fn shards(&self) -> impl Iterator<Item = &Arc<Shard>> {
        self.by_name.values().flat_map(|table| &table.shards)
    }
}
