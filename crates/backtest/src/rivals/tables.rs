//! Keyed sums on a rival's links, in the fewest bytes that we know how to write without a compressor.
//!
//! A key is spelt out once on a link, and known by its number after that. Only sums that changed are sent, as
//! differences. Which ones those are is told by a bitmap or by the steps between them, whichever is shorter.

use std::collections::HashMap;

use safezone_protocol::GroupSums;
use safezone_rules::GroupKey;
use serde::{Deserialize, Serialize};

/// How one keyed rule's table differs from the last one on the link.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Update {
    rule: usize,
    /// The keys that take the next numbers.
    new_keys: Vec<Vec<u8>>,
    /// One for each of the rule's sums.
    columns: Vec<Column>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Column {
    changed: Changed,
    differences: Vec<i128>,
}

#[derive(Debug, Serialize, Deserialize)]
enum Changed {
    /// How many numbers to skip before each.
    Steps(Vec<usize>),
    Bitmap(Vec<u8>),
}

impl Changed {
    fn of(numbers: &[usize]) -> Self {
        let bitmap_bytes = numbers.last().map_or(0, |last| last / 8 + 1);
        if numbers.len() <= bitmap_bytes {
            let nexts = [0].into_iter().chain(numbers.iter().map(|number| number + 1));
            return Self::Steps(numbers.iter().zip(nexts).map(|(number, next)| number - next).collect());
        }
        let mut bitmap = vec![0; bitmap_bytes];
        numbers.iter().for_each(|number| bitmap[number / 8] |= 1 << (number % 8));
        Self::Bitmap(bitmap)
    }

    fn for_each(&self, mut visit: impl FnMut(usize)) {
        match self {
            Self::Steps(steps) => {
                let mut next = 0;
                for step in steps {
                    visit(next + step);
                    next += step + 1;
                }
            }
            Self::Bitmap(bitmap) => {
                for (index, mut bits) in bitmap.iter().copied().enumerate() {
                    while bits != 0 {
                        visit(index * 8 + bits.trailing_zeros() as usize);
                        bits &= bits - 1;
                    }
                }
            }
        }
    }
}

/// A site's end of one rule's table on one link.
#[derive(Default)]
pub(super) struct Sender {
    numbers: HashMap<GroupKey, usize>,
    /// The key that was last seen in each slot, and its number. It saves hashing every key at every beat.
    by_slot: Vec<Option<(GroupKey, usize)>>,
    /// The last table's rows, by number.
    sent: Vec<i128>,
}

impl Sender {
    pub fn update(&mut self, rule: usize, dims: usize, table: &GroupSums) -> Update {
        self.by_slot.resize(table.slots(), None);
        let (mut new_keys, mut rows) = (Vec::new(), vec![0; self.sent.len()]);
        for (slot, key, sums) in table.iter() {
            let number = match &self.by_slot[slot] {
                Some((known, number)) if known == key => *number,
                _ => {
                    let next = self.numbers.len();
                    let number = *self.numbers.entry(key.clone()).or_insert(next);
                    new_keys.extend((number == next).then(|| key.as_bytes().to_vec()));
                    rows.resize(self.numbers.len() * dims, 0);
                    self.by_slot[slot].insert((key.clone(), number)).1
                }
            };
            rows[number * dims..][..dims].copy_from_slice(sums);
        }
        self.sent.resize(rows.len(), 0);
        let column = |dim: usize| {
            let pairs =
                rows.chunks(dims).zip(self.sent.chunks(dims)).map(|(now, before)| now[dim] - before[dim]);
            let (numbers, differences): (Vec<_>, _) = pairs.enumerate().filter(|(_, by)| *by != 0).unzip();
            Column { changed: Changed::of(&numbers), differences }
        };
        let columns = (0..dims).map(column).collect();
        self.sent = rows;
        Update { rule, new_keys, columns }
    }
}

/// The coordinator's end of one rule's tables on all links.
#[derive(Default)]
pub(super) struct Tables {
    pub keys: Vec<GroupKey>,
    numbers: HashMap<GroupKey, usize>,
    /// A row for each key, over the latest tables of all sites.
    total: Vec<i128>,
    sites: HashMap<u32, Received>,
}

#[derive(Default)]
struct Received {
    /// The coordinator's number for each of the link's.
    numbers: Vec<usize>,
    rows: Vec<i128>,
}

impl Update {
    /// The index of its rule.
    pub fn rule(&self) -> usize {
        self.rule
    }
}

impl Tables {
    pub fn apply(&mut self, site: u32, update: Update) {
        let (received, dims) = (self.sites.entry(site).or_default(), update.columns.len());
        for key in update.new_keys.iter().filter_map(|bytes| GroupKey::from_bytes(bytes)) {
            received.numbers.push(*self.numbers.entry(key.clone()).or_insert_with(|| {
                self.keys.push(key);
                self.keys.len() - 1
            }));
        }
        self.total.resize(self.keys.len() * dims, 0);
        received.rows.resize(received.numbers.len() * dims, 0);
        for (dim, Column { changed, differences }) in update.columns.into_iter().enumerate() {
            let mut differences = differences.into_iter();
            changed.for_each(|number| {
                let difference = differences.next().unwrap_or(0);
                received.rows[number * dims + dim] += difference;
                self.total[received.numbers[number] * dims + dim] += difference;
            });
        }
    }

    /// The total without some sites.
    pub fn total(&self, left_out: &[u32]) -> Vec<i128> {
        let mut total = self.total.clone();
        for Received { numbers, rows } in left_out.iter().filter_map(|site| self.sites.get(site)) {
            let dims = (rows.len() / numbers.len().max(1)).max(1);
            for (number, row) in numbers.iter().zip(rows.chunks(dims)) {
                total[number * dims..].iter_mut().zip(row).for_each(|(total, sum)| *total -= sum);
            }
        }
        total
    }

    /// A new link starts from nothing.
    pub fn forget(&mut self, site: u32) {
        if self.sites.contains_key(&site) {
            self.total = self.total(&[site]);
            self.sites.remove(&site);
        }
    }
}
