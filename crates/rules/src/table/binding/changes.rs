//! The keys whose limits differ between two versions of a table, a shard at a time.

use std::sync::Arc;

use super::Limits;
use crate::GroupKey;
use crate::table::{OwnLimit, Shard};

/// Gives the changes of one shard after another, so that the caller can spread a large table over time.
///
/// A key that has its rule's limit again comes with `None`. There are no changes if a key has several fields.
#[derive(Clone, Debug)]
pub struct LimitChanges {
    old: Limits,
    new: Limits,
    /// The shards that only one of the two has, each with whether that is the new one.
    shards: Vec<(bool, Arc<Shard>)>,
    rows_left: usize,
}

impl Limits {
    /// How the keys' own limits differ from those under `old`, which is of the same rule. With `None`, no key had one.
    pub fn changes_since(&self, old: Option<&Self>) -> LimitChanges {
        let old = old.cloned().unwrap_or_else(|| Self { rule: self.rule.clone(), bound: None });
        let are_alike = self.listing().map(|it| it.places) == old.listing().map(|it| it.places);
        let [ours, theirs] = [self, &old].map(|it| it.listing().map_or(&[][..], |it| it.table.shards()));
        let is_shared = |at: usize| are_alike && ours.len() == theirs.len() && ours[at] == theirs[at];
        let shards =
            Vec::from_iter([(true, ours), (false, theirs)].into_iter().flat_map(|(is_new, shards)| {
                (0..shards.len()).filter(|at| !is_shared(*at)).map(move |at| (is_new, shards[at].clone()))
            }));
        let rows_left = shards.iter().map(|(_, shard)| shard.rows().len()).sum();
        LimitChanges { old, new: self.clone(), shards, rows_left }
    }
}

impl LimitChanges {
    /// How many rows it has yet to go through.
    pub fn rows_left(&self) -> usize {
        self.rows_left
    }
}

impl Iterator for LimitChanges {
    type Item = Vec<(GroupKey, Option<OwnLimit>)>;

    fn next(&mut self) -> Option<Self::Item> {
        let (is_new, shard) = self.shards.pop()?;
        self.rows_left -= shard.rows().len();
        let (one, other) = if is_new { (&self.new, &self.old) } else { (&self.old, &self.new) };
        let change = |row| {
            let own = one.of_row(Some(row))?;
            let theirs = other.of_row(other.listing().and_then(|it| it.table.row(row.key())));
            let is_change = if is_new { theirs != Some(own) } else { theirs.is_none() };
            is_change.then(|| (GroupKey::new([row.key()]), is_new.then_some(own)))
        };
        Some(shard.rows().filter_map(change).collect())
    }
}
