//! The keys that are not watched, in a bounded form that sites, the leader and the replicas all test in the same way.

use std::sync::Arc;

/// A set that may seem to hold keys which were never put in, and never seems to lack one that was.
///
/// It holds a hash of each key. Past a bound it gives up, and stands for every key.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct KeySet(
    /// In order. `None` stands for every key.
    Option<Arc<[u32]>>,
);

impl KeySet {
    /// Every key. It is the default, since it is always safe to assume.
    pub const ALL: Self = Self(None);

    /// The most keys that it tells apart. They take 1 MiB, which a standby may be sent in one heartbeat. One other key in
    /// 16,000 is then taken for one of them.
    pub const MAX_KEYS: usize = 1 << 18;

    /// A union gives up on sets that have more keys than this between them, since it is made at every round.
    pub(crate) const MAX_MERGED: usize = 4 * Self::MAX_KEYS;

    /// What stands for a key with these bytes. It is the same in every process and release.
    #[expect(clippy::cast_possible_truncation, reason = "only the low bits are wanted")]
    pub fn hash(key: &[u8]) -> u32 {
        xxhash_rust::xxh3::xxh3_64(key) as u32
    }

    /// The keys with these hashes.
    pub fn of(hashes: impl IntoIterator<Item = u32>) -> Self {
        let mut hashes = Vec::from_iter(hashes);
        hashes.sort();
        hashes.dedup();
        Self((hashes.len() <= Self::MAX_KEYS).then(|| hashes.into()))
    }

    /// The same keys, or every key if there are more than this many.
    pub(crate) fn at_most(&self, keys: usize) -> Self {
        Self(self.0.clone().filter(|hashes| hashes.len() <= keys))
    }

    /// No key.
    pub fn empty() -> Self {
        Self::of([])
    }

    /// Whether the key with these bytes may be in it.
    pub fn contains(&self, key: &[u8]) -> bool {
        self.hashes().is_none_or(|hashes| hashes.binary_search(&Self::hash(key)).is_ok())
    }

    /// Its hashes in order, unless it stands for every key.
    pub(crate) fn hashes(&self) -> Option<&[u32]> {
        self.0.as_deref()
    }

    /// The bytes that it takes in a message.
    pub(crate) fn bytes(&self) -> usize {
        4 + self.hashes().map_or(0, size_of_val)
    }

    /// The keys that are in any of these.
    pub(crate) fn union<'a>(sets: impl IntoIterator<Item = &'a Self>) -> Self {
        let sets = Vec::from_iter(sets.into_iter().filter(|set| set.hashes() != Some(&[])));
        if let [only] = sets[..] {
            return only.clone();
        }
        let lists: Option<Vec<&[u32]>> = sets.into_iter().map(Self::hashes).collect();
        let is_small =
            |lists: &Vec<&[u32]>| lists.iter().map(|it| it.len()).sum::<usize>() <= Self::MAX_MERGED;
        lists.filter(is_small).map_or(Self::ALL, |lists| Self::of(lists.concat()))
    }

    /// The keys that are in just one of the two, so that `a.toggled(&a.toggled(b))` is `b`. It stands for every key if
    /// either of them does, or if they differ by more than `max_keys`.
    pub(crate) fn toggled(&self, other: &Self, max_keys: usize) -> Self {
        match (self.hashes(), other.hashes()) {
            (Some(_), Some([])) => self.at_most(max_keys),
            (Some(ours), Some(theirs)) if ours == theirs => Self::empty(),
            (Some(ours), Some(theirs)) => {
                let mut both = [ours, theirs].concat();
                both.sort();
                let in_one = both.chunk_by(u32::eq).filter(|same| same.len() == 1).map(|same| same[0]);
                Self::of(in_one).at_most(max_keys)
            }
            _ => Self::ALL,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set(keys: std::ops::Range<usize>) -> KeySet {
        KeySet::of(keys.map(|key| KeySet::hash(key.to_string().as_bytes())))
    }

    #[test]
    fn a_set_never_lacks_a_key_that_was_put_in() {
        let both = KeySet::union([&set(0..20_000), &set(10_000..30_000)]);
        assert!(both.contains(b"0") && both.contains(b"29999") && !both.contains(b"30000"));
        assert_eq!(set(0..KeySet::MAX_KEYS + 100), KeySet::ALL);
        assert_eq!(KeySet::union([&both, &KeySet::ALL]), KeySet::ALL);
    }

    #[test]
    fn a_difference_turns_one_set_into_the_other() {
        let (old, new) = (set(0..10), set(5..20));
        assert_eq!(old.toggled(&old.toggled(&new, 15), 15), new);
        assert_eq!(old.toggled(&new, 14), KeySet::ALL);
        assert_eq!(KeySet::ALL.toggled(&new, 15), KeySet::ALL);
    }

    #[test]
    fn floods_at_several_sites_cast_no_doubt_on_an_old_key() {
        let turned_away = KeySet::union([&set(0..12_000), &set(12_000..24_000), &set(24_000..36_000)]);
        assert!(!turned_away.contains(b"acme"), "an old key is in doubt");
    }

    #[test]
    fn a_large_flood_at_one_site_casts_no_doubt_on_an_old_key() {
        assert!(!set(0..250_000).contains(b"acme"), "an old key is in doubt");
    }

    /// See journal/bugs/flood-at-several-sites-doubts-all.md.
    #[test]
    #[should_panic(expected = "an old key is in doubt")]
    fn the_largest_floods_cast_no_doubt_on_an_old_key() {
        let of_sites = Vec::from_iter((0..9).map(|site| set(30_000 * site..30_000 * (site + 1))));
        assert!(!KeySet::union(&of_sites).contains(b"acme"), "an old key is in doubt");
    }
}
