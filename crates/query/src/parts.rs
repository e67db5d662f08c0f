//! The rows of a scan, in parts that each fit a processor's cache. All of the scan's threads add to them.

use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};

use safezone_rules::distinct::Bound;
use safezone_rules::{GroupKey, KeyRef};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Plan, Rows, Table};

/// With a million keys, a part takes a quarter of a megabyte.
pub(crate) const PARTS: usize = 256;

/// Rows that are being added up.
#[derive(Debug)]
pub struct Parts {
    seed: u64,
    tables: Vec<Mutex<Table>>,
    bytes: AtomicUsize,
}

/// A key's part, and its hash in that part's table.
#[expect(clippy::cast_possible_truncation, reason = "half of a hash is a hash")]
pub(crate) fn place_of(key: KeyRef, seed: u64) -> (usize, u32) {
    let hash = xxh3_64_with_seed(key.as_bytes(), seed);
    ((hash >> 32) as usize % PARTS, hash as u32)
}

impl Parts {
    /// No rows yet. The `seed` is that of any [`Table`].
    pub fn new(plan: &Plan, seed: u64) -> Self {
        let tables = (0..PARTS).map(|_| Mutex::new(Table::new(plan.condition.dims(), seed))).collect();
        Self { seed, tables, bytes: AtomicUsize::new(0) }
    }

    /// About the memory that they take.
    pub fn bytes(&self) -> usize {
        self.bytes.load(Ordering::Relaxed)
    }

    pub(crate) fn seed(&self) -> u64 {
        self.seed
    }

    /// Adds to one part, and gives the memory that it takes then.
    pub(crate) fn add_to(&self, part: usize, add: impl FnOnce(&mut Table)) -> usize {
        let mut table = self.tables[part].lock().expect("no thread panics while it holds a lock");
        let before = table.bytes();
        add(&mut table);
        self.bytes.fetch_add(table.bytes().saturating_sub(before), Ordering::Relaxed);
        table.bytes()
    }

    /// The rows, once every record has been added.
    pub(crate) fn finish(self, plan: &Plan) -> impl Rows + use<> {
        if !plan.rule().is_keyed() && plan.scope.split.is_empty() {
            // A rule with no keys has its one window even while that has no records.
            let (part, hash) = place_of(KeyRef::new(&[]), self.seed);
            self.add_to(part, |table| _ = table.row(KeyRef::new(&[]), hash));
        }
        let (mut tables, mut starts) = (Vec::new(), vec![0]);
        for table in self.tables {
            let mut table = table.into_inner().expect("no thread panics while it holds a lock");
            if plan.rule().is_distinct() {
                table.count_values();
            }
            starts.push(starts[tables.len()] + table.slots());
            tables.push(table);
        }
        Finished { seed: self.seed, tables, starts }
    }
}

struct Finished {
    seed: u64,
    tables: Vec<Table>,
    /// The first slot of each table, and the end of the last.
    starts: Vec<usize>,
}

impl Finished {
    /// A slot's table, and its slot there.
    fn find(&self, slot: usize) -> (&Table, usize) {
        let part = self.starts.partition_point(|start| *start <= slot) - 1;
        (&self.tables[part], slot - self.starts[part])
    }
}

impl Rows for Finished {
    fn slots(&self) -> usize {
        self.starts[PARTS]
    }

    fn each(&self, visit: &mut dyn FnMut(usize, &[i128])) {
        for (table, start) in self.tables.iter().zip(&self.starts) {
            table.each(&mut |slot, sums| visit(start + slot, sums));
        }
    }

    fn entry(&self, slot: usize) -> (GroupKey, Vec<i128>) {
        let (table, slot) = self.find(slot);
        table.entry(slot)
    }

    fn slot_of(&self, key: &GroupKey) -> Option<usize> {
        let (part, _) = place_of(KeyRef::new(key.as_bytes()), self.seed);
        Some(self.starts[part] + self.tables[part].slot_of(key)?)
    }

    fn hashes(&self, slot: usize, bound: Bound) -> Option<Vec<u64>> {
        let (table, slot) = self.find(slot);
        table.hashes(slot, bound)
    }
}
