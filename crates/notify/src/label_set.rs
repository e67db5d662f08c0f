//! A map from names to texts that takes one allocation, and is copied and hashed without being read.
//!
//! A storm has three of these for each of its pages, and uses them as the keys of several maps.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hash, Hasher, RandomState};
use std::sync::{Arc, LazyLock};
use std::{fmt, ops};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Keys come from outside, so nobody may know which of them collide.
static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);

const LENGTH_BYTES: usize = size_of::<u32>();

/// An alert's labels, group or annotations, in the order of their names.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Labels {
    /// It is 0 if there are none.
    hash: u64,
    /// Each name and then its text, each after its length.
    packed: Arc<[u8]>,
}

impl Labels {
    /// The text with this name.
    pub fn get(&self, name: &str) -> Option<&str> {
        self.pairs().find(|(own, _)| *own == name.as_bytes()).map(|(_, text)| as_text(text))
    }

    /// Each name with its text.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &str)> {
        self.pairs().map(|(name, text)| (as_text(name), as_text(text)))
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.packed.is_empty()
    }

    /// A copy that can be changed.
    pub fn to_map(&self) -> BTreeMap<String, String> {
        self.iter().map(|(name, text)| (name.into(), text.into())).collect()
    }

    /// The same, with this text under this name, or with none.
    pub(crate) fn with(&self, name: &str, text: Option<&str>) -> Self {
        self.iter().filter(|(own, _)| *own != name).chain(text.map(|text| (name, text))).collect()
    }

    pub(crate) fn without(&self, name: &str) -> Self {
        self.with(name, None)
    }

    fn pairs(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let mut rest = &self.packed[..];
        let mut next = move || {
            let length;
            (length, rest) = rest.split_first_chunk()?;
            rest.split_off(..u32::from_le_bytes(*length) as usize)
        };
        std::iter::from_fn(move || next().zip(next()))
    }
}

fn as_text(bytes: &[u8]) -> &str {
    str::from_utf8(bytes).expect("only whole texts are packed")
}

/// Of two with the same name, the later is kept.
impl<N: AsRef<str>, T: AsRef<str>> FromIterator<(N, T)> for Labels {
    fn from_iter<I: IntoIterator<Item = (N, T)>>(pairs: I) -> Self {
        let mut pairs = Vec::from_iter(pairs);
        if pairs.is_empty() {
            return Self::default();
        }
        pairs.reverse();
        pairs.sort_by(|one, other| one.0.as_ref().cmp(other.0.as_ref()));
        pairs.dedup_by(|one, other| one.0.as_ref() == other.0.as_ref());
        let texts = pairs.iter().flat_map(|(name, text)| [name.as_ref(), text.as_ref()]);
        let mut packed = Vec::with_capacity(texts.clone().map(|text| LENGTH_BYTES + text.len()).sum());
        for text in texts {
            packed.extend(u32::try_from(text.len()).expect("no text has 4 GiB").to_le_bytes());
            packed.extend(text.as_bytes());
        }
        Self { hash: HASHER.hash_one(&packed), packed: packed.into() }
    }
}

impl<const N: usize> From<[(String, String); N]> for Labels {
    fn from(pairs: [(String, String); N]) -> Self {
        Self::from_iter(pairs)
    }
}

impl ops::Index<&str> for Labels {
    type Output = str;

    fn index(&self, name: &str) -> &str {
        self.get(name).expect("there is a label of that name")
    }
}

impl Hash for Labels {
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write_u64(self.hash);
    }
}

impl Ord for Labels {
    fn cmp(&self, other: &Self) -> Ordering {
        self.pairs().cmp(other.pairs())
    }
}

impl PartialOrd for Labels {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Debug for Labels {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_map().entries(self.iter()).finish()
    }
}

impl Serialize for Labels {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.iter())
    }
}

impl<'de> Deserialize<'de> for Labels {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        BTreeMap::<String, String>::deserialize(deserializer).map(Self::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::Labels;

    proptest! {
        #[test]
        fn labels_behave_as_a_sorted_map(both in [(); 2].map(|()| vec(("[a\0é]{0,2}", "[a\0é]{0,2}"), 0..4))) {
            let (labels, maps) = (both.clone().map(Labels::from_iter), both.map(BTreeMap::from_iter));
            prop_assert_eq!(labels[0].cmp(&labels[1]), maps[0].cmp(&maps[1]));
            prop_assert_eq!(labels[0] == labels[1], maps[0] == maps[1]);
            prop_assert_eq!(labels[0].get("a"), maps[0].get("a").map(String::as_str));
            let json = serde_json::to_string(&maps[0]).unwrap();
            prop_assert_eq!(&serde_json::to_string(&labels[0]).unwrap(), &json);
            prop_assert_eq!(&serde_json::from_str::<Labels>(&json).unwrap(), &labels[0]);
        }
    }
}
