//! One site's window, split into rows.

use std::hint::black_box;

use hashbrown::HashTable;
use safezone_rules::distinct::{self, Bound, COUNT_SUM, Smallest};
use safezone_rules::sums::SplitRows;
use safezone_rules::{GroupKey, KeyRef};

use crate::Rows;
use crate::parts::place_of;

const CACHE_LINE_BYTES: usize = 64;

/// Rows in the order in which they came. A key may have several.
#[derive(Debug)]
pub struct RowList {
    dims: usize,
    /// All keys, end to end, and where each begins and the last ends.
    keys: Vec<u8>,
    bounds: Vec<usize>,
    sums: Vec<i128>,
    /// For a distinct count, each record's row and hash.
    seen: Vec<(usize, u64)>,
}

impl SplitRows for RowList {
    fn row(&mut self, key: KeyRef) -> usize {
        self.keys.extend_from_slice(key.as_bytes());
        self.bounds.push(self.keys.len());
        self.sums.resize(self.sums.len() + self.dims, 0);
        self.len() - 1
    }

    fn sums(&mut self) -> &mut [i128] {
        &mut self.sums
    }

    fn saw(&mut self, row: usize, hash: u64) {
        self.seen.push((row, hash));
    }
}

impl RowList {
    /// No rows, for a rule with so many sums.
    pub fn new(dims: usize) -> Self {
        Self { dims, keys: Vec::new(), bounds: vec![0], sums: Vec::new(), seen: Vec::new() }
    }

    /// Removes every row, and keeps the memory.
    pub fn clear(&mut self) {
        self.keys.clear();
        self.bounds.truncate(1);
        self.sums.clear();
        self.seen.clear();
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (KeyRef<'_>, &[i128])> {
        let keys = self.bounds.windows(2).map(|ends| KeyRef::new(&self.keys[ends[0]..ends[1]]));
        keys.zip(self.sums.chunks_exact(self.dims))
    }

    pub(crate) fn seen(&self) -> &[(usize, u64)] {
        &self.seen
    }

    fn len(&self) -> usize {
        self.bounds.len() - 1
    }

    fn key(&self, row: usize) -> KeyRef<'_> {
        KeyRef::new(&self.keys[self.bounds[row]..self.bounds[row + 1]])
    }

    fn sums_of(&self, row: usize) -> &[i128] {
        &self.sums[row * self.dims..][..self.dims]
    }
}

/// The sums for each key.
#[derive(Debug)]
pub struct Table {
    /// Keys come from outside, so whoever sends them must not know their hashes.
    seed: u64,
    /// Each row's index, and half of its key's hash.
    index: HashTable<(u32, u32)>,
    rows: RowList,
    /// For a distinct count, the hashes of each row, and the memory that those take.
    sets: (Vec<Smallest>, usize),
}

/// The table takes a slot from the low bits, and a tag from the high ones.
fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl Table {
    /// A table with no rows, for a rule with so many sums.
    pub fn new(dims: usize, seed: u64) -> Self {
        Self { seed, index: HashTable::new(), rows: RowList::new(dims), sets: Default::default() }
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        let RowList { keys, bounds, sums, .. } = &self.rows;
        let sets = size_of_val(&self.sets.0[..]) + self.sets.1;
        keys.len() + size_of_val(&sums[..]) + size_of_val(&bounds[..]) + 9 * self.index.capacity() + sets
    }

    /// Gives each row the count of its values, once it has all of its records.
    pub fn count_values(&mut self) {
        self.sets.0.resize_with(self.rows.len(), Smallest::default);
        for (sums, set) in self.rows.sums.chunks_mut(self.rows.dims).zip(&mut self.sets.0) {
            sums[COUNT_SUM] = distinct::count(set.sort()).into();
        }
    }

    pub(crate) fn saw(&mut self, row: usize, hash: u64) {
        let (sets, bytes) = &mut self.sets;
        sets.resize_with(self.rows.len(), Smallest::default);
        *bytes -= sets[row].bytes();
        sets[row].add(hash);
        *bytes += sets[row].bytes();
    }

    /// Adds some rows.
    pub fn add(&mut self, more: &RowList) {
        let mut ours = Vec::new();
        for (key, sums) in more.iter() {
            let row = self.row(key, self.hash(key));
            ours.extend((!more.seen.is_empty()).then_some(row));
            self.sums_mut(row).iter_mut().zip(sums).for_each(|(sum, more)| *sum = sum.wrapping_add(*more));
        }
        more.seen.iter().for_each(|(theirs, hash)| self.saw(ours[*theirs], *hash));
    }

    /// Reads its rows in order, which is many times faster than to miss the cache for each.
    pub(crate) fn bring_into_cache(&self) {
        fn touch<T: Copy>(list: &[T]) {
            list.iter().step_by(CACHE_LINE_BYTES / size_of::<T>()).for_each(|item| _ = black_box(*item));
        }
        self.index.iter().for_each(|entry| _ = black_box(*entry));
        touch(&self.rows.keys);
        touch(&self.rows.bounds);
        touch(&self.rows.sums);
    }

    #[inline]
    pub(crate) fn sums_mut(&mut self, row: usize) -> &mut [i128] {
        &mut self.rows.sums[row * self.rows.dims..][..self.rows.dims]
    }

    /// The row of a key with this hash, which is made if it is new.
    #[inline]
    pub(crate) fn row(&mut self, key: KeyRef, hash: u32) -> usize {
        self.find(key, hash).unwrap_or_else(|| {
            let row = self.rows.row(key);
            let index = u32::try_from(row).expect("the caller bounds a table's memory");
            self.index.insert_unique(widen(hash), (index, hash), |(_, hash)| widen(*hash));
            row
        })
    }

    fn hash(&self, key: KeyRef) -> u32 {
        place_of(key, self.seed).1
    }

    #[inline]
    fn find(&self, key: KeyRef, hash: u32) -> Option<usize> {
        let is_it = |&(row, known): &(u32, u32)| known == hash && self.rows.key(row as usize) == key;
        self.index.find(widen(hash), is_it).map(|(row, _)| *row as usize)
    }
}

impl Rows for Table {
    fn slots(&self) -> usize {
        self.rows.len()
    }

    fn each(&self, visit: &mut dyn FnMut(usize, &[i128])) {
        self.rows.sums.chunks(self.rows.dims).enumerate().for_each(|(slot, sums)| visit(slot, sums));
    }

    fn entry(&self, slot: usize) -> (GroupKey, Vec<i128>) {
        (self.rows.key(slot).to_key(), self.rows.sums_of(slot).to_vec())
    }

    fn slot_of(&self, key: &GroupKey) -> Option<usize> {
        let key = KeyRef::new(key.as_bytes());
        self.find(key, self.hash(key))
    }

    fn hashes(&self, slot: usize, bound: Bound) -> Option<Vec<u64>> {
        Some(self.sets.0.get(slot)?.iter().take_while(|hash| *hash < bound.0).collect())
    }
}
