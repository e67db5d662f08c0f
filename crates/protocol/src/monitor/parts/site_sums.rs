//! What one site has said of its sums. It has no records of most keys that it is asked for, and those take no rows.

use std::sync::Arc;

use itertools::Itertools;

use super::rows::{KeyId, Rows};

#[derive(Clone, Debug, Default)]
pub(crate) struct SiteSums {
    rows: Rows,
    /// In order. Its sums are 0 for those that have no row. Sites that were asked for the same keys share it.
    asked: Arc<[KeyId]>,
    zeros: Vec<i128>,
    /// How many keys have a row or were asked for.
    len: usize,
}

impl SiteSums {
    pub fn new(rows: Rows, asked: Arc<[KeyId]>, dims: usize) -> Self {
        let mut sums = Self { rows, asked, zeros: vec![0; dims], len: 0 };
        sums.len = sums.keys().count();
        sums
    }

    pub fn get(&self, key: KeyId) -> Option<&[i128]> {
        self.rows.get(key).or_else(|| self.asked.binary_search(&key).is_ok().then_some(&self.zeros[..]))
    }

    /// In order.
    pub fn keys(&self) -> impl Iterator<Item = KeyId> {
        self.rows.keys().iter().merge(self.asked.iter()).dedup().copied()
    }

    /// In order.
    pub fn iter(&self) -> impl Iterator<Item = (KeyId, &[i128])> {
        let zeros = self.asked.iter().map(|key| (*key, &self.zeros[..]));
        self.rows.iter().merge_join_by(zeros, |a, b| a.0.cmp(&b.0)).map(|both| both.into_left())
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// Those of the keys that it may have had records of.
    pub fn rows(&self) -> &Rows {
        &self.rows
    }

    pub fn asked(&self) -> &Arc<[KeyId]> {
        &self.asked
    }

    /// The keys that it was asked for, and those of an `older` word's that pass a test.
    pub fn asked_with(&self, older: Option<&Self>, keep: impl Fn(KeyId) -> bool) -> Arc<[KeyId]> {
        let older = older.map_or(&[][..], |it| &it.asked);
        let only_older =
            older.iter().merge_join_by(self.asked.iter(), Ord::cmp).filter_map(|it| it.just_left());
        let more = Vec::from_iter(only_older.filter(|key| keep(**key)));
        if more.is_empty() { self.asked.clone() } else { self.asked.iter().merge(more).copied().collect() }
    }
}

impl From<Rows> for SiteSums {
    fn from(rows: Rows) -> Self {
        Self { len: rows.len(), rows, ..Self::default() }
    }
}
