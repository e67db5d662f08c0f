//! The sums of keyed rules, packed so that a run with 10,000 keys fits in memory.

use std::collections::{BTreeMap, HashMap};

use serde::{Deserialize, Serialize};

/// Batches for this many different ticks can be added up at once. A later one only takes more room.
const OPEN_TICKS: usize = 64;

/// A group's values for the record fields in its rule's `by`.
pub type Key = Vec<String>;

/// Some input's sums under one keyed rule, by the numbers that a [`Ledger`](super::Ledger) gave its keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Rows {
    /// One number for each row.
    pub keys: Vec<u32>,
    /// The rows' sums, end to end.
    pub sums: Vec<i128>,
}

impl Rows {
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
}

impl Series {
    /// Adds rows to those that the tick has.
    pub fn add(&mut self, tick: u64, rows: &Rows) {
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

    /// Keeps rows beside those that the tick has, which is cheaper when it gets no others.
    pub fn append(&mut self, tick: u64, rows: &Rows) {
        self.dims = rows.iter().next().map_or(self.dims, |(_, sums)| sums.len());
        self.packed.entry(tick).or_default().push(pack(rows.iter()));
    }

    /// Gives `visit` each of a tick's rows. A key may come more than once.
    pub fn read(&self, tick: u64, mut visit: impl FnMut(u32, &[i128])) {
        for mut bytes in self.packed.get(&tick).into_iter().flatten().map(Vec::as_slice) {
            let (mut key, mut sums) = (0_u32, vec![0; self.dims]);
            while !bytes.is_empty() {
                key = key.wrapping_add(take(&mut bytes));
                sums.fill_with(|| take(&mut bytes));
                visit(key, &sums);
            }
        }
        if let Some(table) = self.open.get(&tick) {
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
        put(&mut bytes, &key.wrapping_sub(std::mem::replace(&mut last, key)));
        sums.iter().for_each(|sum| put(&mut bytes, sum));
    }
    bytes.shrink_to_fit();
    bytes
}

fn put(bytes: &mut Vec<u8>, number: &impl Serialize) {
    postcard::to_io(number, bytes).expect("writing to memory cannot fail");
}

fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> T {
    let (number, rest) = postcard::take_from_bytes(bytes).expect("`pack` wrote this");
    *bytes = rest;
    number
}
