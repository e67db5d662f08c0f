//! The named keys that a full table is sure to have no records of.
//!
//! In a large flood a site can only say that it may lack any key. It still knows better of a key whose name it has, and
//! pushes a row of zeros for that. So a key that fires elsewhere keeps a whole status.

use safezone_rules::{GroupKey, Rule};
use smallvec::SmallVec;

use super::ids::BucketMember;
use crate::Row;
use crate::message::ledger::{Bucket, Hashing, KeyId};
use crate::site::history::SealedTable;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Spared {
    /// Whether the table may lack some keys. No other key may then keep a row of zeros.
    pub is_crowded: bool,
    /// In order.
    pub ids: Vec<KeyId>,
    zeros: Row,
}

impl Spared {
    pub fn of(snapshot: &SealedTable, named: &[GroupKey], rule: &Rule, hashing: Hashing) -> Self {
        let SealedTable { window, table, .. } = snapshot;
        // Where silent keys are remembered, a row of zeros says that this one is.
        let named = if window.crowded && rule.key_limits.forget_after_ticks == 0 { named } else { &[] };
        let is_spared = |key: &&[u8]| {
            key.len() <= rule.key_limits.max_key_bytes && table.find(key).is_none() && !table.may_lack(key)
        };
        let spared = named.iter().filter(|key| window.unwatched.contains(key.as_bytes()));
        let mut ids =
            Vec::from_iter(spared.map(GroupKey::as_bytes).filter(is_spared).map(|it| hashing.id(it)));
        ids.sort_unstable();
        Self { is_crowded: window.crowded, ids, zeros: Row::from_elem(0, rule.condition.dims()) }
    }

    /// A bucket's keys, with those of its own.
    pub fn join(
        &self,
        mut keys: SmallVec<[BucketMember; 2]>,
        bucket: Bucket,
        hashing: Hashing,
    ) -> SmallVec<[BucketMember; 2]> {
        let range = hashing.ids(bucket);
        let from = self.ids.partition_point(|id| id < range.start());
        for &id in self.ids[from..].iter().take_while(|id| range.contains(id)) {
            if let Err(place) = keys.binary_search_by_key(&id, |key| key.id) {
                keys.insert(place, BucketMember { id, sums: self.zeros.clone() });
            }
        }
        keys
    }
}
