//! Some rows of a table, packed into one text.

use std::fmt;

use xxhash_rust::xxh3::xxh3_64;

use super::MAX_ROW_BYTES;

/// ASCII's separators of units and of records. Stores hold them.
const BETWEEN_CELLS: char = '\x1f';
const AFTER_ROW: char = '\x1e';

/// A key and its cells.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row<'a>(&'a str);

impl<'a> Row<'a> {
    /// Appends a row to a text of rows. Empty cells at its end are left out, so a new column changes no row.
    pub(super) fn write<'b>(cells: impl Iterator<Item = &'b str>, text: &mut String) -> Result<(), String> {
        let start = text.len();
        for cell in cells {
            if cell.contains([BETWEEN_CELLS, AFTER_ROW]) {
                return Err("a cell has a control character; remove it".into());
            } else if cell.is_empty() && text.len() == start {
                return Err("the row has no key; fill in its first cell, or remove it".into());
            }
            text.push_str(cell);
            text.push(BETWEEN_CELLS);
        }
        text.truncate(text.trim_end_matches(BETWEEN_CELLS).len());
        text.push(AFTER_ROW);
        if text.len() - start > MAX_ROW_BYTES {
            return Err(format!("a row has at most {MAX_ROW_BYTES} bytes; shorten its cells"));
        }
        Ok(())
    }

    pub(super) fn all_in(text: &'a str) -> impl Iterator<Item = Self> {
        text.split_terminator(AFTER_ROW).map(Self)
    }

    pub(super) fn bytes(self) -> usize {
        self.0.len() + 1
    }

    /// Its first cell.
    pub fn key(self) -> &'a str {
        &self.0[..self.0.bytes().position(|byte| char::from(byte) == BETWEEN_CELLS).unwrap_or(self.0.len())]
    }

    /// Its cells, of which those at the end may be left out if they are empty.
    pub fn cells(self) -> impl Iterator<Item = &'a str> {
        self.0.split(BETWEEN_CELLS)
    }

    /// The cell in a column, unless it is empty.
    pub fn cell(self, column: usize) -> Option<&'a str> {
        self.cells().nth(column).filter(|cell| !cell.is_empty())
    }
}

/// Rows in the order of their keys. Two with the same digest count as the same.
#[derive(Clone)]
pub struct Shard {
    text: Box<str>,
    /// Where each row starts, and where the last one ends.
    bounds: Box<[u32]>,
    digest: u64,
    /// The sum of its rows' hashes.
    pub(super) rows_digest: u64,
}

impl Shard {
    /// The shard that had this [text](Self::text).
    pub fn from_text(text: String) -> Self {
        let ends = text.match_indices(AFTER_ROW).map_while(|(at, _)| u32::try_from(at + 1).ok());
        Self {
            bounds: [0].into_iter().chain(ends).collect(),
            digest: xxh3_64(text.as_bytes()),
            rows_digest: Row::all_in(&text).map(|row| xxh3_64(row.0.as_bytes())).fold(0, u64::wrapping_add),
            text: text.into(),
        }
    }

    pub(super) fn of_rows(mut rows: Vec<Row<'_>>) -> Self {
        rows.sort_by_cached_key(|row| row.key());
        let mut text = String::with_capacity(rows.iter().map(|row| row.bytes()).sum());
        for row in rows {
            text.push_str(row.0);
            text.push(AFTER_ROW);
        }
        Self::from_text(text)
    }

    /// Its stored form.
    pub fn text(&self) -> &str {
        &self.text
    }

    /// A hash of that, the same on every machine.
    pub fn digest(&self) -> u64 {
        self.digest
    }

    pub(super) fn rows(&self) -> impl ExactSizeIterator<Item = Row<'_>> {
        self.bounds.windows(2).map(|bounds| Row(&self.text[bounds[0] as usize..bounds[1] as usize - 1]))
    }

    pub(super) fn row(&self, key: &str) -> Option<Row<'_>> {
        let starts = &self.bounds[..self.bounds.len() - 1];
        let row_at = |start: &u32| Row::all_in(&self.text[*start as usize..]).next();
        let found = starts.binary_search_by_key(&Some(key), |start| row_at(start).map(Row::key)).ok()?;
        row_at(&starts[found])
    }
}

impl Default for Shard {
    fn default() -> Self {
        Self::from_text(String::new())
    }
}

impl PartialEq for Shard {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest
    }
}

impl Eq for Shard {}

impl fmt::Debug for Shard {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} rows ({:016x})", self.rows().len(), self.digest)
    }
}
