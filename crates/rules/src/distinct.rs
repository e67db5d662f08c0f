//! `distinct(field)`: the hashes that stand for a field's values, and what a set of them counts as.
//!
//! A site's count is the [`count`] of its hashes. The fleet's is the count of all sites' hashes together, or the total
//! of their counts if that is less. Up to [`EXACT`] the first is the true number. Beyond it both are estimates, and taking
//! the lesser keeps the total a bound on the value under every limit.

pub use crate::secret::Secret;
use crate::sums::SplitRows;
use crate::{Batch, KeyRef};

/// A count is exact up to this.
pub const EXACT: usize = 1 << 14;

/// No count depends on more than so many of a set's smallest hashes.
pub const KEPT: usize = EXACT + 1;

/// Among [`EXACT`] values, two have the same hash with a chance of 1 in 2 million.
pub const HASH_BITS: u32 = 48;

/// Every hash is below this.
pub const HASH_END: u64 = 1 << HASH_BITS;

/// Among the sums of a distinct rule, the place of the count. The number of records comes before it.
pub const COUNT_SUM: usize = 1;

/// What a distinct rule counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Counted {
    /// The index of the field.
    pub field: usize,
    /// How its values are hashed.
    pub secret: Secret,
}

/// What a set counts as, given its smallest hashes in order: all of them, or at least [`KEPT`].
pub fn count(smallest: &[u64]) -> u64 {
    smallest.get(EXACT).map_or(smallest.len() as u64, |last| estimate(*last))
}

/// What a set of at least [`KEPT`] hashes counts as, given the last of the smallest so many. The error is 0.8% at one
/// standard deviation (Beyer and others, 2007).
pub fn estimate(last_kept: u64) -> u64 {
    (((EXACT as u64) << HASH_BITS) / last_kept.saturating_add(1)).max(KEPT as u64)
}

/// Each site gives its hashes below a bound, so that together they send not many more than the count needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub struct Bound(pub u64);

impl Bound {
    /// It lets every hash pass.
    pub const NONE: Self = Self(HASH_END);

    /// It lets half as many hashes pass again as such a count needs. So that for the total of the sites' counts is enough,
    /// unless a value is at over one and a half sites on average.
    pub fn for_count(count: u64) -> Self {
        Self(((3 * EXACT as u64 / 2) * HASH_END / count.max(1)).clamp(1, HASH_END))
    }

    /// Whether counts with this total could hardly have enough hashes below it.
    pub fn is_too_narrow_for(self, total: u64) -> bool {
        self < Self::NONE && u128::from(total) * u128::from(self.0) < KEPT as u128 * u128::from(HASH_END)
    }

    /// What a set counts as, given its hashes below it. With fewer than [`KEPT`] of those, that is only a rough estimate, unless
    /// it lets every hash pass.
    pub fn count(self, hashes: &mut Vec<u64>) -> u64 {
        hashes.sort_unstable();
        hashes.dedup();
        if hashes.len() < KEPT { hashes.len() as u64 * HASH_END / self.0 } else { count(hashes) }
    }

    /// The fleet's value, from all sites' hashes below it and the `total` of their counts. With it comes the bound to
    /// use from now on. If the hashes are too few to tell there is no value, and that bound is at least twice as wide.
    pub fn unite(self, hashes: &mut Vec<u64>, total: u64) -> (Option<u64>, Self) {
        let count = self.count(hashes);
        if self < Self::NONE && hashes.len() < KEPT {
            return (None, Self::for_count(count).max(Self(2 * self.0)).min(Self::NONE));
        }
        let narrower = Self::for_count(count);
        (Some(count.min(total)), if 3 * narrower.0 < 2 * self.0 { narrower } else { self })
    }
}

/// The smallest hashes of a set that only grows.
#[derive(Clone, Debug, Default)]
pub struct Smallest {
    hashes: Vec<u64>,
    /// So many of the first are in order, and differ.
    sorted: usize,
}

impl Smallest {
    /// Adds a hash, which it may have already.
    #[inline]
    pub fn add(&mut self, hash: u64) {
        if self.sorted < KEPT || hash < self.hashes[EXACT] {
            self.hashes.push(hash);
            if self.hashes.len() > 2 * self.sorted.max(1) {
                self.sort();
            }
        }
    }

    /// At most [`KEPT`] of them, in order.
    pub fn sort(&mut self) -> &[u64] {
        if self.sorted < self.hashes.len() {
            self.hashes.sort();
            self.hashes.dedup();
            self.hashes.truncate(KEPT);
            self.sorted = self.hashes.len();
        }
        &self.hashes
    }

    /// They are in order only after [`Self::sort`].
    pub fn iter(&self) -> impl Iterator<Item = u64> {
        self.hashes.iter().copied()
    }

    /// The memory that they take.
    pub fn bytes(&self) -> usize {
        self.hashes.capacity() * size_of::<u64>()
    }
}

/// The values that some records have for one rule. A key may have several rows, and a row the same hash twice.
#[derive(Clone, Debug, Default)]
pub struct Sightings {
    /// The keys of all rows, end to end, and where each ends.
    keys: Vec<u8>,
    ends: Vec<usize>,
    /// Each record's row and hash.
    seen: Vec<(usize, u64)>,
    sums: Vec<i128>,
}

impl Sightings {
    /// Those of a batch, in the rows of a split.
    pub fn of(split: &crate::sums::Split, batch: &Batch) -> Self {
        let mut all = Self { seen: Vec::with_capacity(batch.records), ..Self::default() };
        split.add(batch, &[true; 2], &mut all);
        Self { sums: Vec::new(), ..all }
    }

    /// Adds those of later records.
    pub fn append(&mut self, later: &Self) {
        let (bytes, rows) = (self.keys.len(), self.ends.len());
        self.keys.extend(&later.keys);
        self.ends.extend(later.ends.iter().map(|end| bytes + end));
        self.seen.extend(later.seen.iter().map(|(row, hash)| (rows + row, *hash)));
    }

    /// The key of each row. That of a rule with no keys is empty.
    pub fn keys(&self) -> impl Iterator<Item = &[u8]> {
        std::iter::once(&0).chain(&self.ends).zip(&self.ends).map(|(start, end)| &self.keys[*start..*end])
    }

    /// Each record's row and hash.
    pub fn hashes(&self) -> &[(usize, u64)] {
        &self.seen
    }

    /// The memory that they take.
    pub fn bytes(&self) -> usize {
        self.keys.len() + size_of_val(&self.ends[..]) + size_of_val(&self.seen[..])
    }
}

impl SplitRows for Sightings {
    fn row(&mut self, key: KeyRef) -> usize {
        self.keys.extend_from_slice(key.as_bytes());
        self.ends.push(self.keys.len());
        self.sums.extend([0; 2]);
        self.ends.len() - 1
    }

    fn sums(&mut self) -> &mut [i128] {
        &mut self.sums
    }

    fn saw(&mut self, row: usize, hash: u64) {
        self.seen.push((row, hash));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hashes(secret: u32, values: std::ops::Range<u32>) -> impl Iterator<Item = u64> {
        let secret = Secret(u128::from(secret).to_le_bytes());
        values.map(move |value| secret.hash(&value.to_le_bytes()))
    }

    fn count_of(hashes: impl Iterator<Item = u64>) -> u64 {
        let mut smallest = Smallest::default();
        hashes.for_each(|hash| smallest.add(hash));
        count(smallest.sort())
    }

    #[test]
    fn a_count_is_exact_up_to_16384_and_over_that_from_then_on() {
        for secret in 0..10 {
            assert_eq!(count_of(hashes(secret, 0..16_384).chain(hashes(secret, 0..9_000))), 16_384);
            assert!(count_of(hashes(secret, 0..16_385)) > 16_384);
        }
    }

    #[test]
    fn a_larger_count_is_off_by_under_one_percent_at_one_standard_deviation() {
        let error = |secret| count_of(hashes(secret, 0..150_000)) as f64 / 150_000.0 - 1.0;
        let deviation = ((0..100).map(|secret| error(secret) * error(secret)).sum::<f64>() / 100.0).sqrt();
        assert!(deviation < 0.01, "{deviation}");
    }

    #[test]
    fn whatever_bound_is_tried_first_the_value_is_that_of_all_hashes() {
        for (values, sites) in
            [(300, 1), (300, 5_000), (16_384, 800), (40_000, 3), (400_000, 1), (400_000, 50)]
        {
            let (total, all) = (u64::from(values) * sites, count_of(hashes(1, 0..values)));
            let mut bound = Bound::for_count(total);
            let value = (0..3).find_map(|_| {
                let mut below = Vec::from_iter(hashes(1, 0..values).filter(|hash| *hash < bound.0));
                let value;
                (value, bound) = bound.unite(&mut below, total);
                value
            });
            assert_eq!(value, Some(all.min(total)), "{values} values at {sites} sites");
        }
    }
}
