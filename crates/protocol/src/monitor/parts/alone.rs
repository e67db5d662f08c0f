//! Adding last words to a distinct count. Sites share values, so their counts do not add up as other sums do.

use std::collections::BTreeMap;
use std::iter::repeat;

use safezone_rules::Rule;
use safezone_rules::distinct::COUNT_SUM;

use super::rows::{KeyId, add_scaled};
use crate::SiteId;

/// The part of a missing site's values of a key that no other site had. Where that is not known, as after a takeover,
/// all of them are taken to be its own. It is empty under any rule but a distinct one.
pub(in crate::monitor) type Alone = BTreeMap<(SiteId, KeyId), f64>;

/// A key's distinct count over some of the sites at hand, if they may share values.
pub(in crate::monitor) type CountOver<'a> = dyn Fn(KeyId, &[SiteId]) -> Option<u64> + Sync + 'a;

/// Some sites' parts have been taken from `all` to give these `sums`. The others may have their values too, and have this `count`.
pub(in crate::monitor) fn recount(sums: &mut [i128], all: &[i128], count: Option<u64>) {
    count.into_iter().for_each(|count| sums[COUNT_SUM] = all[COUNT_SUM].min(count.into()));
}

/// The sums at hand, and the last words that have been added to them.
pub(in crate::monitor) struct Total {
    sums: Vec<i128>,
    /// Whatever a site has shared, the fleet has no fewer values than it has.
    least: Option<i128>,
}

impl Total {
    pub fn of(sums: Vec<i128>) -> Self {
        Self { sums, least: None }
    }

    /// Adds a part of each of a word's sums. If its site had only some values `alone`, just those add to the count.
    pub fn add(&mut self, rule: &Rule, word: &[i128], weights: &[f64], alone: Option<f64>) {
        if alone.is_some() {
            let mut own = vec![0; self.sums.len()];
            add_scaled(rule, &mut own, word, weights.iter().copied());
            self.least = self.least.max(Some(own[COUNT_SUM]));
        }
        let parts = [1.0, alone.unwrap_or(1.0)].into_iter().chain(repeat(1.0));
        add_scaled(rule, &mut self.sums, word, weights.iter().zip(parts).map(|(weight, part)| weight * part));
    }

    pub fn into_sums(mut self) -> Vec<i128> {
        self.least.into_iter().for_each(|least| self.sums[COUNT_SUM] = self.sums[COUNT_SUM].max(least));
        self.sums
    }
}
