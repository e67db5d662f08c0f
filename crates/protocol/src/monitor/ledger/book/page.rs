//! Statements of one site, by bucket.

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use crate::message::ledger::{Bucket, Hashing, Packed, Statement};

#[derive(Clone, Debug, Default)]
pub(super) struct Page(HashTable<Packed>);

fn hash(bucket: Bucket) -> u64 {
    use std::hash::BuildHasher;
    foldhash::fast::FixedState::default().hash_one(bucket)
}

impl Page {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    #[inline]
    pub fn get(&self, hashing: Hashing, bucket: Bucket) -> Option<Statement> {
        self.0.find(hash(bucket), |it| it.bucket(hashing) == bucket).map(Packed::statement)
    }

    pub fn iter(&self, hashing: Hashing) -> impl Iterator<Item = (Bucket, Statement)> {
        self.0.iter().map(move |it| (it.bucket(hashing), it.statement()))
    }

    /// Gives the one that was there.
    #[inline]
    pub fn replace(&mut self, hashing: Hashing, bucket: Bucket, new: Option<&Statement>) -> Option<Packed> {
        let is_it = |it: &Packed| it.bucket(hashing) == bucket;
        let Some(new) = new.map(|new| Packed::new(bucket, new)) else {
            let (old, _) = self.0.find_entry(hash(bucket), is_it).ok()?.remove();
            if self.0.len() < self.0.capacity() / 8 {
                self.0.shrink_to(2 * self.0.len(), |it| hash(it.bucket(hashing)));
            }
            return Some(old);
        };
        match self.0.entry(hash(bucket), is_it, |it| hash(it.bucket(hashing))) {
            Entry::Occupied(mut old) => Some(std::mem::replace(old.get_mut(), new)),
            Entry::Vacant(room) => {
                room.insert(new);
                None
            }
        }
    }
}
