//! How the leader tells a site of the keys that have limits of their own.

use std::collections::BTreeMap;

use safezone_rules::GroupKey;
use serde::{Deserialize, Serialize};

use crate::message::stream::Malformed;

/// Makes the next edition of the limits. Its bytes are the same for every site, so they are worked out once.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct LimitsChange {
    /// The number that the leader has for that edition.
    pub edition: u64,
    /// The digest of the limits that it changes. With none it replaces whatever the site has.
    pub base: Option<u64>,
    /// A key with no number has the rule's limit again.
    pub keys: Vec<(GroupKey, Option<f64>)>,
}

#[derive(Deserialize)]
struct Packed<'a> {
    edition: u64,
    base: Option<[u8; 8]>,
    numbers: Vec<Option<f64>>,
    /// For each key, how many bytes it shares with the last, the rest of them, and the place of its number.
    #[serde(borrow)]
    keys: Vec<(u8, &'a [u8], usize)>,
}

/// Makes the bytes of a [`LimitsChange`] key by key, so that a large one can take many steps. They are those of [`Packed`].
#[derive(Clone, Debug, Default)]
pub(crate) struct LimitsWriter {
    places: BTreeMap<Option<u64>, usize>,
    numbers: Vec<u8>,
    count: usize,
    keys: Vec<u8>,
    last: Vec<u8>,
}

fn append(value: &impl Serialize, bytes: &mut Vec<u8>) {
    *bytes = postcard::to_extend(value, std::mem::take(bytes)).expect("a Vec takes any number");
}

impl LimitsWriter {
    pub fn add(&mut self, key: &GroupKey, number: Option<f64>) {
        let (key, next) = (key.as_bytes(), self.places.len());
        let place = *self.places.entry(number.map(f64::to_bits)).or_insert(next);
        if place == next {
            append(&number, &mut self.numbers);
        }
        let shared = key.iter().zip(&self.last).take_while(|(a, b)| a == b).count();
        let shared = u8::try_from(shared).unwrap_or(u8::MAX);
        append(&(shared, &key[shared.into()..], place), &mut self.keys);
        key.clone_into(&mut self.last);
        self.count += 1;
    }

    pub fn finish(self, edition: u64, base: Option<u64>) -> Vec<u8> {
        let mut bytes = Vec::new();
        append(&(edition, base.map(u64::to_le_bytes), self.places.len()), &mut bytes);
        bytes.extend(self.numbers);
        append(&self.count, &mut bytes);
        bytes.extend(self.keys);
        bytes
    }
}

impl LimitsChange {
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
            let mut writer = LimitsWriter::default();
            change.keys.iter().for_each(|(key, number)| writer.add(key, *number));
            prop_assert_eq!(LimitsChange::decode(&writer.finish(edition, base)), Ok(change));
        }
    }
}
