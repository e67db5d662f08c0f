//! The keys that are not watched, in a bounded form that sites, the leader and the replicas all test in the same way.

use std::sync::Arc;

use itertools::Itertools;

/// A set that may seem to hold keys which were never put in, and never seems to lack one that was.
///
/// It holds a hash of each key. A union that has too many for that is a Bloom filter. Past its bounds it gives up, and stands
/// for every key.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct KeySet(Form);

#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
enum Form {
    #[default]
    All,
    /// In order.
    Hashes(Arc<[u32]>),
    Filter(Arc<[u8]>),
}

/// A filter is as large as the longest list. It takes one other key in 1,000 for one of 300,000, and one in 37 for one of a million.
const FILTER_BYTES: usize = KeySet::MAX_KEYS * size_of::<u32>();

/// The bits of a filter that stand for a hash.
fn bits_of(hash: u32) -> [u32; 3] {
    [1, 0x9e37_79b1, 0x85eb_ca6b]
        .map(|odd| hash.wrapping_mul(odd) >> (u32::BITS - (8 * FILTER_BYTES).ilog2()))
}

/// The byte that has a bit, and its mask there.
fn place_of(bit: u32) -> (usize, u8) {
    (bit as usize / 8 % FILTER_BYTES, 1 << (bit % 8))
}

impl KeySet {
    /// Every key. It is the default, since it is always safe to assume.
    pub const ALL: Self = Self(Form::All);

    /// The most keys that it tells apart. They take 1 MiB, which a standby may be sent in one heartbeat. One other key in
    /// 16,000 is then taken for one of them.
    pub const MAX_KEYS: usize = 1 << 18;

    /// A union gives up on sets that have more keys than this between them, since it is made at every round.
    const MAX_MERGED: usize = 16 * Self::MAX_KEYS;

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
        if hashes.len() <= Self::MAX_KEYS { Self(Form::Hashes(hashes.into())) } else { Self::ALL }
    }

    /// The same keys if it lists them, and otherwise every key.
    pub(crate) fn as_list(&self) -> Self {
        if self.hashes().is_some() { self.clone() } else { Self::ALL }
    }

    /// The set that has this [filter](Self::filter), if it is one.
    pub(crate) fn from_filter(bytes: Vec<u8>) -> Option<Self> {
        (bytes.len() == FILTER_BYTES).then(|| Self(Form::Filter(bytes.into())))
    }

    /// No key.
    pub fn empty() -> Self {
        Self::of([])
    }

    /// Whether the key with these bytes may be in it.
    pub fn contains(&self, key: &[u8]) -> bool {
        match &self.0 {
            Form::All => true,
            Form::Hashes(hashes) => hashes.binary_search(&Self::hash(key)).is_ok(),
            Form::Filter(bytes) => {
                bits_of(Self::hash(key)).map(place_of).iter().all(|(at, mask)| bytes[*at] & mask > 0)
            }
        }
    }

    /// Its hashes in order, if it lists them.
    pub(crate) fn hashes(&self) -> Option<&[u32]> {
        if let Form::Hashes(hashes) = &self.0 { Some(hashes) } else { None }
    }

    /// Its bytes, if it is a Bloom filter.
    pub(crate) fn filter(&self) -> Option<&[u8]> {
        if let Form::Filter(bytes) = &self.0 { Some(bytes) } else { None }
    }

    /// The bytes that it takes in a message.
    pub(crate) fn bytes(&self) -> usize {
        4 + self.hashes().map_or(0, size_of_val) + self.filter().map_or(0, size_of_val)
    }

    /// The keys that are in any of these.
    pub fn union<'a>(sets: impl IntoIterator<Item = &'a Self>) -> Self {
        let sets = Vec::from_iter(sets.into_iter().filter(|set| set.hashes() != Some(&[])));
        if let [only] = sets[..] {
            return only.clone();
        }
        let lists = Vec::from_iter(sets.iter().filter_map(|set| set.hashes()));
        let listed: usize = lists.iter().map(|it| it.len()).sum();
        if listed > Self::MAX_MERGED || sets.contains(&&Self::ALL) {
            return Self::ALL;
        }
        if lists.len() == sets.len() {
            let list = Self::of(lists.iter().copied().kmerge().dedup().copied().take(Self::MAX_KEYS + 1));
            if list != Self::ALL {
                return list;
            }
        }
        let mut bytes = vec![0; FILTER_BYTES];
        for filter in sets.iter().filter_map(|set| set.filter()) {
            bytes.iter_mut().zip(filter).for_each(|(byte, more)| *byte |= more);
        }
        let bits = lists.into_iter().flatten().flat_map(|hash| bits_of(*hash));
        bits.map(place_of).for_each(|(at, mask)| bytes[at] |= mask);
        Self(Form::Filter(bytes.into()))
    }

    /// A list of the hashes in which two lists differ, or of the bits in which two filters do, unless those are too many.
    pub(crate) fn change_to(&self, other: &Self) -> Option<Self> {
        let change = match (&self.0, &other.0) {
            (Form::All, _) => return None,
            _ if self == other => Self::empty(),
            (Form::Hashes(_), Form::Hashes(_)) => self.changed_by(other),
            (Form::Filter(ours), Form::Filter(theirs)) => {
                let bytes =
                    (0..).zip(ours.iter().zip(theirs.iter())).filter(|(_, (ours, theirs))| ours != theirs);
                let bits = bytes.flat_map(|(at, (ours, theirs))| {
                    (0..8).filter(move |bit| (ours ^ theirs) >> bit & 1 > 0).map(move |bit: u32| 8 * at + bit)
                });
                Self::of(bits.take(Self::MAX_KEYS + 1))
            }
            _ => return None,
        };
        change.hashes().is_some().then_some(change)
    }

    /// The set that such a change leads to.
    pub(crate) fn changed_by(&self, change: &Self) -> Self {
        match (&self.0, change.hashes()) {
            (_, Some([])) => self.clone(),
            (Form::Hashes(ours), Some(theirs)) => {
                let both = ours.iter().merge(theirs).dedup_with_count();
                Self::of(both.filter(|(count, _)| *count == 1).map(|(_, hash)| *hash))
            }
            (Form::Filter(bytes), Some(bits)) => {
                let mut bytes = bytes.to_vec();
                bits.iter().copied().map(place_of).for_each(|(at, mask)| bytes[at] ^= mask);
                Self(Form::Filter(bytes.into()))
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
        let filter = |from: usize| KeySet::union([&set(from..150_000), &set(150_000..300_000 + from)]);
        for (old, new) in [(set(0..10), set(5..20)), (filter(0), filter(1_000))] {
            let change = old.change_to(&new).unwrap();
            assert!(old.changed_by(&change) == new && change.bytes() < 25_000);
            assert_eq!(KeySet::ALL.change_to(&new), None);
        }
        assert_eq!(set(0..10).change_to(&filter(0)), None);
        assert_eq!(set(0..150_000).change_to(&set(150_000..300_000)), None);
    }

    #[test]
    fn floods_of_a_million_keys_at_many_sites_put_few_others_in_doubt() {
        let of_sites = Vec::from_iter((0..10).map(|site| set(100_000 * site..100_000 * (site + 1))));
        let all =
            KeySet::union([&KeySet::union(&of_sites[..4]), &KeySet::union(&of_sites[4..9]), &of_sites[9]]);
        let in_doubt = |keys: std::ops::Range<usize>| {
            keys.filter(|key| all.contains(key.to_string().as_bytes())).count()
        };
        assert_eq!(in_doubt(0..1_000_000), 1_000_000);
        assert!(in_doubt(1_000_000..1_100_000) < 3_000, "{}", in_doubt(1_000_000..1_100_000));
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
    fn a_flood_that_one_site_cannot_list_casts_no_doubt_on_an_old_key() {
        assert!(!set(0..270_000).contains(b"acme"), "an old key is in doubt");
    }

    #[test]
    fn the_largest_floods_cast_no_doubt_on_an_old_key() {
        let of_sites = Vec::from_iter((0..9).map(|site| set(30_000 * site..30_000 * (site + 1))));
        assert!(!KeySet::union(&of_sites).contains(b"acme"), "an old key is in doubt");
    }
}
