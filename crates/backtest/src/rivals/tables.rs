//! Keyed sums at the two ends of a rival's links. A key is spelt out once on a link, and known by its number after that.

use std::sync::Arc;

use foldhash::HashMap;
use safezone_protocol::message::ledger::{Hashing, KeyId};
use safezone_protocol::{GroupSums, Integers};
use safezone_rules::GroupKey;
use serde::{Deserialize, Serialize};

/// A site knows its keys by their ids, as the product's do.
const HASHING: Hashing = Hashing { secret: 0, bits: 1 };

/// The numbers of the keys whose sum has changed, in order, and by how much.
pub(crate) type Changes = Vec<(u32, i128)>;

/// What has changed in one keyed rule's table at one site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Update {
    /// The index of its rule.
    pub rule: usize,
    /// The keys that take the next numbers.
    #[serde(skip)]
    pub new_keys: Vec<Vec<u8>>,
    /// For each of the rule's sums.
    #[serde(skip)]
    pub columns: Vec<Changes>,
}

/// A site's end of one rule's table on one link.
#[derive(Default)]
pub(super) struct Sender {
    sent: Arc<GroupSums>,
    numbers: HashMap<KeyId, u32>,
    /// The number of the key in each slot of `sent`.
    by_slot: Vec<u32>,
}

impl Sender {
    pub fn update(&mut self, rule: usize, dims: usize, table: &Arc<GroupSums>) -> Update {
        let before = std::mem::replace(&mut self.sent, table.clone());
        self.by_slot.resize(self.by_slot.len().max(table.slots()), 0);
        let (mut columns, mut moved) = (vec![Changes::new(); dims], Vec::new());
        let mut note = |number: u32, changes: &mut dyn Iterator<Item = i128>| {
            let changes = columns.iter_mut().zip(changes).filter(|(_, change)| *change != 0);
            changes.for_each(|(column, change)| column.push((number, change)));
        };
        for slot in table.changed_since(&before) {
            match (before.at(slot), table.at(slot)) {
                (Some((was, old)), Some((is, new))) if was == is => {
                    note(self.by_slot[slot], &mut new.iter().zip(&old).map(|(new, old)| new - old));
                }
                (old, new) => {
                    old.inspect(|(_, old)| note(self.by_slot[slot], &mut old.iter().map(|old| -old)));
                    moved.extend(new.map(|(key, sums)| (key.as_bytes(), slot, sums)));
                }
            }
        }
        // New keys are shorter to spell in order.
        moved.sort_by_key(|(key, ..)| *key);
        let mut new_keys = Vec::new();
        for (key, slot, sums) in moved {
            let next = u32::try_from(self.numbers.len()).expect("a trace has fewer keys");
            self.by_slot[slot] = *self.numbers.entry(HASHING.id(key)).or_insert(next);
            new_keys.extend((self.by_slot[slot] == next).then(|| key.to_vec()));
            note(self.by_slot[slot], &mut sums.into_iter());
        }
        Update { rule, new_keys, columns: columns.into_iter().map(in_order).collect() }
    }
}

/// A key that has moved to another slot is listed twice.
fn in_order(mut changes: Changes) -> Changes {
    changes.sort_unstable_by_key(|(number, _)| *number);
    let added = |same: &[(u32, i128)]| (same[0].0, same.iter().map(|(_, change)| change).sum());
    changes.chunk_by(|a, b| a.0 == b.0).map(added).filter(|(_, change)| *change != 0).collect()
}

/// The coordinator's end of one rule's tables on all links.
#[derive(Default)]
pub(super) struct Tables {
    pub keys: Vec<GroupKey>,
    numbers: HashMap<GroupKey, u32>,
    dims: usize,
    /// A row for each key, over the latest tables of all sites.
    total: Vec<i128>,
    sites: HashMap<u32, Received>,
}

#[derive(Default)]
struct Received {
    /// The coordinator's number for each of the link's.
    numbers: Vec<u32>,
    rows: Integers,
}

impl Tables {
    pub fn apply(&mut self, site: u32, update: Update) {
        let (received, dims) = (self.sites.entry(site).or_default(), update.columns.len());
        for key in &update.new_keys {
            received.numbers.push(self.numbers.get(&key[..]).copied().unwrap_or_else(|| {
                let key = GroupKey::from_bytes(key).expect("a site spelt this key");
                let number = u32::try_from(self.keys.len()).expect("a trace has fewer keys");
                self.keys.push(key.clone());
                self.numbers.insert(key, number);
                number
            }));
        }
        self.dims = dims;
        self.total.resize(self.keys.len() * dims, 0);
        for (dim, column) in update.columns.into_iter().enumerate() {
            for (number, change) in column {
                received.rows.add(number as usize * dims + dim, change);
                self.total[received.numbers[number as usize] as usize * dims + dim] += change;
            }
        }
    }

    /// The total without some sites.
    pub fn total(&self, left_out: &[u32]) -> Vec<i128> {
        let mut total = self.total.clone();
        for Received { numbers, rows } in left_out.iter().filter_map(|site| self.sites.get(site)) {
            for (own, &number) in numbers.iter().enumerate() {
                let sums = total[number as usize * self.dims..].iter_mut().zip(0..self.dims);
                sums.for_each(|(total, dim)| *total -= rows.get(own * self.dims + dim));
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
