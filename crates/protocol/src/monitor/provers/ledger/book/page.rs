//! Statements of one site, by bucket.

use crate::message::ledger::{Bucket, Hashing, Packed, Statement, Table};

#[derive(Clone, Debug, Default)]
pub(super) struct Page(Table<Packed>);

impl Page {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    #[inline]
    pub fn prefetch(&self, bucket: Bucket) {
        self.0.prefetch(bucket);
    }

    #[inline]
    pub fn get(&self, hashing: Hashing, bucket: Bucket) -> Option<Statement> {
        self.0.get(bucket, |it| it.bucket(hashing)).map(Packed::statement)
    }

    pub fn iter(&self, hashing: Hashing) -> impl Iterator<Item = (Bucket, Statement)> {
        self.0.iter().map(move |it| (it.bucket(hashing), it.statement()))
    }

    /// Gives the one that was there.
    #[inline(always)]
    pub fn replace(&mut self, hashing: Hashing, bucket: Bucket, new: Option<&Statement>) -> Option<Packed> {
        match new {
            Some(new) => self.0.insert(Packed::new(bucket, new), |it| it.bucket(hashing)),
            None => self.0.remove(bucket, |it| it.bucket(hashing)),
        }
    }
}
