//! Counts the distinct keys of many sites from each one's lowest hashes: the "k minimum values" sketch of Bar-Yossef
//! and others.

use std::collections::BTreeSet;

use crate::message::lookup::{KeySample, SAMPLED_KEYS};

/// How many distinct keys a rule's sites have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyCount {
    /// The number.
    pub keys: u64,
    /// Whether every key was in a sample. If not, the number is an estimate.
    pub is_exact: bool,
}

#[derive(Clone, Debug, Default)]
pub(super) struct KeyCounter {
    /// The lowest hashes over all sites.
    lowest: BTreeSet<u64>,
    /// The sample of the site with the most keys.
    largest: Option<KeySample>,
}

impl KeyCounter {
    pub fn add(&mut self, mut sample: KeySample) {
        sample.hashes.truncate(SAMPLED_KEYS);
        self.lowest.extend(&sample.hashes);
        while self.lowest.len() > SAMPLED_KEYS {
            self.lowest.pop_last();
        }
        if self.largest.as_ref().is_none_or(|largest| largest.count < sample.count) {
            self.largest = Some(sample);
        }
    }

    pub fn count(&self) -> Option<KeyCount> {
        let largest = self.largest.as_ref()?;
        let sampled = SAMPLED_KEYS as u64;
        let Some(highest) = self.lowest.last().filter(|_| self.lowest.len() == SAMPLED_KEYS) else {
            return Some(KeyCount { keys: self.lowest.len() as u64, is_exact: true });
        };
        let shared = largest.hashes.iter().filter(|hash| self.lowest.contains(hash)).count() as u64;
        // One site's count is exact, so while it has most of the keys, scaling that up is the better estimate.
        let keys = if 2 * shared > sampled {
            largest.count.saturating_mul(sampled) / shared
        } else {
            ((sampled - 1) << KeySample::HASH_BITS) / highest
        };
        Some(KeyCount { keys, is_exact: false })
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use safezone_rules::GroupKey;

    use super::*;

    fn count(sites: impl IntoIterator<Item = Range<u64>>) -> KeyCount {
        let mut tally = KeyCounter::default();
        for keys in sites {
            let keys: Vec<_> = keys.map(|key| GroupKey::new([format!("customer-{key}")])).collect();
            tally.add(KeySample::of(keys.iter().map(GroupKey::as_bytes)));
        }
        tally.count().unwrap()
    }

    #[test]
    fn a_few_keys_are_counted_exactly_and_each_once() {
        assert_eq!(count([0..100, 50..200, 0..0]), KeyCount { keys: 200, is_exact: true });
    }

    #[test]
    fn many_keys_are_counted_right_if_one_site_has_them_all() {
        assert_eq!(count([0..3_000, 0..10_000, 9_000..10_000]), KeyCount { keys: 10_000, is_exact: false });
    }

    #[test]
    fn keys_that_are_spread_over_the_sites_are_counted_to_within_a_fifth() {
        for first in (0..20).map(|run| run * 1_000_000) {
            let keys = count((0..99).map(|site| first + 100 * site..first + 100 * site + 200)).keys;
            assert!((8_000..12_000).contains(&keys), "{keys} of 10,000");
        }
    }
}
