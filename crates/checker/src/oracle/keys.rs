//! The sums of keyed rules, packed so that a run with 10,000 keys fits in memory.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Batches for this many different ticks can be added up at once. A later one only takes more room.
const OPEN_TICKS: usize = 64;

/// A group's values for the record fields in its rule's `by`.
pub type Key = Vec<String>;

/// Some input's sums under one keyed rule, by the numbers that a [`Ledger`](super::Ledger) gave its keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Rows {
    /// One number for each row.
    pub keys: Vec<u32>,
    /// The rows' sums, end to end.
    pub sums: Vec<i128>,
}

impl Rows {
    /// The rows that are not all zeros, of a table that has one for every key.
    pub fn of_table(table: &[i128], dims: usize) -> Self {
        let mut rows = Self::default();
        dense_rows(table, dims).for_each(|(key, sums)| rows.push(key, sums));
        rows
    }

    /// Adds a row.
    pub fn push(&mut self, key: u32, sums: &[i128]) {
        self.keys.push(key);
        self.sums.extend_from_slice(sums);
    }

    /// Each key's number and its sums.
    pub fn iter(&self) -> impl Iterator<Item = (u32, &[i128])> {
        let dims = (self.sums.len() / self.keys.len().max(1)).max(1);
        self.keys.iter().copied().zip(self.sums.chunks(dims))
    }

    /// Removes every row, and keeps the memory.
    pub fn clear(&mut self) {
        self.keys.clear();
        self.sums.clear();
    }
}

/// Gives each key a number, from 0.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Numbering {
    pub keys: Vec<Key>,
    #[serde(skip)]
    numbers: HashMap<Key, u32>,
}

impl Numbering {
    pub fn number(&mut self, key: &Key) -> u32 {
        // The index is not saved, so it catches up here after loading.
        let indexed = self.numbers.len();
        let first = u32::try_from(indexed).expect("a run has fewer than 2^32 keys");
        let unindexed = (first..).zip(&self.keys[indexed..]);
        self.numbers.extend(unindexed.map(|(number, key)| (key.clone(), number)));
        self.numbers.get(key).copied().unwrap_or_else(|| {
            self.keys.push(key.clone());
            u32::try_from(self.keys.len() - 1).expect("a run has fewer than 2^32 keys")
        })
    }
}

/// One keyed rule's sums over each tick, for one site or for all.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Series {
    /// For each row, the step from the last row's key, and then its sums, as variable-length integers.
    packed: BTreeMap<u64, Vec<Vec<u8>>>,
    /// The latest ticks, with a row for every key.
    open: BTreeMap<u64, Vec<i128>>,
    dims: usize,
    /// By number, whether a key has had a row.
    #[serde(default)]
    has_key: Vec<bool>,
}

impl Series {
    /// Whether a key has had a row from [`Self::add`].
    pub fn has(&self, key: usize) -> bool {
        self.has_key.get(key).is_some_and(|has| *has)
    }

    /// The ticks that may have rows, in order.
    pub fn ticks(&self) -> BTreeSet<u64> {
        self.packed.keys().chain(self.open.keys()).copied().collect()
    }

    /// Adds rows to those that the tick has.
    pub fn add(&mut self, tick: u64, rows: &Rows) {
        if rows.keys.is_empty() {
            return;
        }
        self.note_keys(rows);
        let table = self.open.entry(tick).or_default();
        for (key, sums) in rows.iter() {
            self.dims = sums.len();
            let start = key as usize * sums.len();
            table.resize(table.len().max(start + sums.len()), 0);
            table[start..].iter_mut().zip(sums).for_each(|(total, sum)| *total += sum);
        }
        if self.open.len() > OPEN_TICKS
            && let Some((tick, table)) = self.open.pop_first()
        {
            let packed = pack(dense_rows(&table, self.dims));
            self.packed.entry(tick).or_default().push(packed);
        }
    }

    /// The same with all the rows of a tick at once, which takes no room for the keys that it lacks.
    pub fn add_whole(&mut self, tick: u64, rows: &Rows) {
        self.note_keys(rows);
        self.append(tick, rows);
    }

    fn note_keys(&mut self, rows: &Rows) {
        for &key in &rows.keys {
            self.has_key.resize(self.has_key.len().max(key as usize + 1), false);
            self.has_key[key as usize] = true;
        }
    }

    /// Keeps rows beside those that the tick has, which is cheaper when it gets no others.
    pub fn append(&mut self, tick: u64, rows: &Rows) {
        let Some((_, sums)) = rows.iter().next() else { return };
        self.dims = sums.len();
        self.packed.entry(tick).or_default().push(pack(rows.iter()));
    }

    /// Gives `visit` each row of some ticks. A key may come more than once.
    pub fn read(&self, ticks: Range<u64>, mut visit: impl FnMut(u32, &[i128])) {
        let mut sums = Vec::new();
        for mut bytes in self.packed.range(ticks.clone()).flat_map(|(_, all)| all).map(Vec::as_slice) {
            let mut key = 0;
            sums.resize(self.dims, 0);
            while !bytes.is_empty() {
                key += take(&mut bytes);
                sums.fill_with(|| take(&mut bytes));
                visit(u32::try_from(key).expect("`pack` wrote a key"), &sums);
            }
        }
        for (_, table) in self.open.range(ticks) {
            dense_rows(table, self.dims).for_each(|(key, sums)| visit(key, sums));
        }
    }
}

fn dense_rows(table: &[i128], dims: usize) -> impl Iterator<Item = (u32, &[i128])> {
    (0..).zip(table.chunks(dims.max(1))).filter(|(_, sums)| sums.iter().any(|sum| *sum != 0))
}

fn pack<'a>(rows: impl Iterator<Item = (u32, &'a [i128])>) -> Vec<u8> {
    let (mut bytes, mut last) = (Vec::new(), 0);
    for (key, sums) in rows {
        put(&mut bytes, i128::from(key) - i128::from(std::mem::replace(&mut last, key)));
        sums.iter().for_each(|sum| put(&mut bytes, *sum));
    }
    bytes.shrink_to_fit();
    bytes
}

/// Writes a number seven bits to a byte, with its sign in the lowest bit.
pub(super) fn put(bytes: &mut Vec<u8>, number: i128) {
    let mut rest = ((number << 1) ^ (number >> 127)).cast_unsigned();
    while rest >= 0x80 {
        bytes.push(rest.to_le_bytes()[0] | 0x80);
        rest >>= 7;
    }
    bytes.push(rest.to_le_bytes()[0]);
}

/// Reads what [`put`] wrote. Most sums of one tick take one byte.
#[inline]
pub(super) fn take(bytes: &mut &[u8]) -> i128 {
    if let [byte @ ..0x80, rest @ ..] = *bytes {
        *bytes = rest;
        return i128::from(byte >> 1) ^ -i128::from(byte & 1);
    }
    let length = 1 + bytes.iter().position(|byte| *byte < 0x80).expect("`put` wrote this");
    let (digits, rest) = bytes.split_at(length);
    *bytes = rest;
    let number = digits.iter().rfold(0, |number, byte| number << 7 | u128::from(byte & 0x7f));
    (number >> 1).cast_signed() ^ -(number & 1).cast_signed()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_of_every_size_are_read_back() {
        let numbers = [0, 1, -1, 63, 64, -64, -65, 1 << 70, i128::MAX, i128::MIN];
        let mut bytes = Vec::new();
        numbers.iter().for_each(|number| put(&mut bytes, *number));
        let mut bytes = &bytes[..];
        assert_eq!(numbers.map(|_| take(&mut bytes)), numbers);
    }
}
