//! How the leader tells a site of the keys that have limits of their own.

use std::collections::BTreeMap;

use safezone_rules::GroupKey;
use serde::{Deserialize, Serialize};

use crate::stream::Malformed;

/// Makes the next edition of the limits. Its bytes are the same for every site, so they are worked out once.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct LimitsChange {
    /// The number that the stream's monitor has for that edition.
    pub edition: u64,
    /// The digest of the limits that it changes. With none it replaces whatever the site has.
    pub base: Option<u64>,
    /// In order. A key with no number has the rule's limit again.
    pub keys: Vec<(GroupKey, Option<f64>)>,
}

#[derive(Serialize, Deserialize)]
struct Packed<'a> {
    edition: u64,
    base: Option<[u8; 8]>,
    numbers: Vec<Option<f64>>,
    /// For each key, how many bytes it shares with the last, the rest of them, and the place of its number.
    #[serde(borrow)]
    keys: Vec<(u8, &'a [u8], usize)>,
}

impl LimitsChange {
    pub fn encode(&self) -> Vec<u8> {
        let (mut places, mut numbers, mut keys, mut last) =
            (BTreeMap::new(), Vec::new(), Vec::new(), &[][..]);
        for (key, number) in &self.keys {
            let place = *places.entry(number.map(f64::to_bits)).or_insert_with(|| {
                numbers.push(*number);
                numbers.len() - 1
            });
            let shared = key.as_bytes().iter().zip(last).take_while(|(a, b)| a == b).count();
            let shared = u8::try_from(shared).unwrap_or(u8::MAX);
            last = key.as_bytes();
            keys.push((shared, &last[shared.into()..], place));
        }
        let packed = Packed { edition: self.edition, base: self.base.map(u64::to_le_bytes), numbers, keys };
        postcard::to_extend(&packed, Vec::new()).expect("a Vec takes any number")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let Packed { edition, base, numbers, keys } = postcard::from_bytes(bytes).map_err(|_| Malformed)?;
        let mut last = Vec::new();
        let key = |(shared, rest, place): (u8, &[u8], usize)| {
            last.truncate(shared.into());
            last.extend(rest);
            let number = numbers.get(place).filter(|number| number.is_none_or(f64::is_finite))?;
            Some((GroupKey::from_bytes(&last)?, *number))
        };
        let keys = keys.into_iter().map(key).collect::<Option<_>>().ok_or(Malformed)?;
        Ok(Self { edition, base: base.map(u64::from_le_bytes), keys })
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_change_comes_back_the_same(edition: u64, base: Option<u64>, keys in vec(("[aé]{0,300}", prop::option::of(-2..2)), 0..20)) {
            let keys = keys.into_iter().map(|(key, number)| (GroupKey::new([key]), number.map(f64::from))).collect();
            let change = LimitsChange { edition, base, keys };
            prop_assert_eq!(LimitsChange::decode(&change.encode()), Ok(change));
        }
    }
}
