//! The ids of a site's keys, and the keys of each bucket.

use std::sync::Arc;

use hashbrown::HashTable;
use smallvec::SmallVec;

use crate::message::ledger::{Bucket, Hashing, KeyId};
use crate::{Dictionary, GroupSums, Row};

/// The ids of the keys in one dictionary. Rules that share a dictionary share this, so a key is hashed once.
/// A clone shares its memory until it is given another dictionary.
#[derive(Clone, Debug)]
pub(super) struct KeyIds {
    hashing: Hashing,
    dictionary: Dictionary,
    /// By a key's number in the dictionary. That of a number with no key means nothing.
    ids: Arc<Vec<KeyId>>,
    /// The numbers, by bucket. An entry has its bucket, so that growing the index looks nothing up.
    index: Arc<HashTable<(Bucket, u32)>>,
}

/// A table whose keys can be found by their buckets.
#[derive(Clone, Copy)]
pub(super) struct Indexed<'a> {
    pub table: &'a GroupSums,
    ids: &'a KeyIds,
}

/// One key of a bucket.
#[derive(Clone, Debug)]
pub(super) struct BucketMember {
    pub id: KeyId,
    pub sums: Row,
}

impl KeyIds {
    pub fn new(hashing: Hashing) -> Self {
        Self { hashing, dictionary: Dictionary::default(), ids: Arc::default(), index: Arc::default() }
    }

    /// Hashes the keys in which a table's dictionary differs from the last, whether that was earlier or later.
    pub fn index<'a>(&'a mut self, table: &'a GroupSums) -> Indexed<'a> {
        let dictionary = table.keys().dictionary();
        if !dictionary.is_clone_of(&self.dictionary) && !table.is_empty() {
            let earlier = std::mem::replace(&mut self.dictionary, dictionary.clone());
            let (hashing, ids, index) =
                (self.hashing, Arc::make_mut(&mut self.ids), Arc::make_mut(&mut self.index));
            let place = |(bucket, _): &(Bucket, u32)| spread(*bucket);
            ids.resize(ids.len().max(dictionary.end()), 0);
            index.reserve(dictionary.keys().saturating_sub(index.len()), place);
            for number in dictionary.differences(&earlier) {
                let short = u32::try_from(number).expect("a dictionary's index holds it in 32 bits");
                let old = (hashing.bucket(ids[number]), short);
                if let Ok(entry) = index.find_entry(place(&old), |it| *it == old) {
                    entry.remove();
                }
                if let Some(key) = dictionary.key(number) {
                    ids[number] = hashing.id(key);
                    let new = (hashing.bucket(ids[number]), short);
                    index.insert_unique(place(&new), new, place);
                }
            }
        }
        Indexed { table, ids: self }
    }
}

/// A hash table reads the top bits of a hash as well as the bottom ones.
fn spread(bucket: Bucket) -> u64 {
    u64::from(bucket).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

impl Indexed<'_> {
    /// The id of the key in a slot that has one.
    #[inline]
    pub fn id_at(&self, slot: usize) -> Option<KeyId> {
        self.ids.ids.get(self.table.keys().id(slot)?).copied()
    }

    /// The ids and slots of a bucket's keys, in the order of their ids.
    pub fn slots(&self, bucket: Bucket) -> SmallVec<[(KeyId, usize); 2]> {
        let KeyIds { ids, index, .. } = self.ids;
        let mut slots: SmallVec<_> = (index.iter_hash(spread(bucket)).filter(|(other, _)| *other == bucket))
            .filter_map(|&(_, number)| Some((ids[number as usize], self.table.slot_of_id(number as usize)?)))
            .collect();
        slots.sort_unstable();
        slots
    }

    /// The keys in these slots. Two with the same id count as one.
    pub fn members(&self, slots: &[(KeyId, usize)]) -> SmallVec<[BucketMember; 2]> {
        let mut members = SmallVec::<[BucketMember; 2]>::new();
        for (id, sums) in slots.iter().filter_map(|&(id, slot)| Some((id, self.table.row(slot)?))) {
            match members.last_mut().filter(|last| last.id == id) {
                Some(last) => {
                    last.sums.iter_mut().zip(sums).for_each(|(all, sum)| *all = all.wrapping_add(sum))
                }
                None => members.push(BucketMember { id, sums }),
            }
        }
        members
    }
}
