//! Keyed sums at the two ends of a rival's links. A key is spelt out once on a link, and known by its number after that.

use std::collections::HashMap;

use safezone_protocol::GroupSums;
use safezone_rules::{GroupKey, KeyRef};
use serde::{Deserialize, Serialize};

/// One keyed rule's table at one site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Update {
    /// The index of its rule.
    pub rule: usize,
    /// The keys that take the next numbers.
    #[serde(skip)]
    pub new_keys: Vec<Vec<u8>>,
    /// For each of the rule's sums, its value for every key that has a number.
    #[serde(skip)]
    pub columns: Vec<Vec<i128>>,
}

/// A site's end of one rule's table on one link.
#[derive(Default)]
pub(super) struct Sender {
    numbers: HashMap<GroupKey, usize>,
    /// The key that was last seen in each slot, and its number. It saves hashing every key at every beat.
    by_slot: Vec<Option<(GroupKey, usize)>>,
}

impl Sender {
    pub fn update(&mut self, rule: usize, dims: usize, table: &GroupSums) -> Update {
        self.by_slot.resize(table.slots(), None);
        let is_moved = |slot: usize, key: KeyRef| {
            self.by_slot[slot].as_ref().is_none_or(|(known, _)| known.as_bytes() != key.as_bytes())
        };
        let mut moved: Vec<_> = table.iter().filter(|&(slot, key, _)| is_moved(slot, key)).collect();
        // New keys are shorter to spell in order.
        moved.sort_by_key(|(_, key, _)| key.as_bytes());
        let mut new_keys = Vec::new();
        for (slot, key, _) in moved {
            let (key, next) = (key.to_key(), self.numbers.len());
            let number = *self.numbers.entry(key.clone()).or_insert(next);
            new_keys.extend((number == next).then(|| key.as_bytes().to_vec()));
            self.by_slot[slot] = Some((key, number));
        }
        let mut columns = vec![vec![0; self.numbers.len()]; dims];
        for (slot, _, sums) in table.iter() {
            let (_, number) = self.by_slot[slot].as_ref().expect("every key has its number now");
            columns.iter_mut().zip(sums).for_each(|(column, sum)| column[*number] = sum);
        }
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
        for (dim, column) in update.columns.into_iter().enumerate() {
            for (number, sum) in column.into_iter().enumerate() {
                let before = std::mem::replace(&mut received.rows[number * dims + dim], sum);
                self.total[received.numbers[number] * dims + dim] += sum - before;
            }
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
