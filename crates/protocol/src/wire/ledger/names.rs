//! Keys by name.
//!
//! A few are each told by how they differ from the last, which takes up to nine decisions for a byte. That would be most of
//! the work of a storm. So many names that are in order are packed: each is what it shares with the last, and digits.

use safezone_rules::GroupKey;

use super::arithmetic::Way;
use super::chances::Topic;
use super::coder::{Coder, LONG_LIST, OUT_OF_RANGE};
use crate::wire::WireError;
use crate::wire::bits::digits;

const NO_KEY: WireError = WireError("a key is not UTF-8");

/// No key has this name. As the only one of its list, it says that packed names follow.
const PACKED: &[u8] = &[0xc0];

/// The keys, or `None` for each text that is no key.
fn texts(
    coder: &mut Coder<'_, impl Way>,
    last: &mut Vec<u8>,
    texts: &[&[u8]],
) -> Result<Vec<Option<GroupKey>>, WireError> {
    coder.list(Topic::Count.given([3]), texts, |coder, text| {
        coder.text(last, text.copied().unwrap_or_default())?;
        Ok(GroupKey::from_bytes(last))
    })
}

/// Names that are never packed.
pub fn plain(
    coder: &mut Coder<'_, impl Way>,
    last: &mut Vec<u8>,
    keys: &[GroupKey],
) -> Result<Vec<GroupKey>, WireError> {
    let read = texts(coder, last, &Vec::from_iter(keys.iter().map(GroupKey::as_bytes)))?;
    read.into_iter().collect::<Option<_>>().ok_or(NO_KEY)
}

/// Names that are packed if they are many and in order, unless that would take more bytes.
pub fn any(
    coder: &mut Coder<'_, impl Way>,
    last: &mut Vec<u8>,
    keys: &[GroupKey],
) -> Result<Vec<GroupKey>, WireError> {
    let packs = keys.len() >= LONG_LIST && keys.is_sorted() && pack_well(keys);
    let given = if packs { vec![PACKED] } else { keys.iter().map(GroupKey::as_bytes).collect() };
    match texts(coder, last, &given)? {
        read if read.len() == 1 && last == PACKED => packed(coder, last, keys),
        read => read.into_iter().collect::<Option<_>>().ok_or(NO_KEY),
    }
}

/// How many bytes a name shares with the last at its start, and the bytes between those and the ones that it shares at its end.
fn split<'a>(last: &[u8], name: &'a [u8]) -> (usize, &'a [u8]) {
    let start = last.iter().zip(name).take_while(|(a, b)| a == b).count();
    let end = last[start..].iter().rev().zip(name[start..].iter().rev()).take_while(|(a, b)| a == b).count();
    (start, &name[start..name.len() - end])
}

/// The bytes that each name but the first does not share with the last.
fn middles(keys: &[GroupKey]) -> impl Iterator<Item = u8> {
    keys.windows(2).flat_map(|two| split(two[0].as_bytes(), two[1].as_bytes()).1).copied()
}

/// A common digit takes as many bits as a rare one. The order of so many names makes up for about a byte of each.
fn pack_well(keys: &[GroupKey]) -> bool {
    let mut counts = [0_usize; 256];
    middles(keys).for_each(|byte| counts[usize::from(byte)] += 1);
    let counts = Vec::from_iter(counts.into_iter().filter(|count| *count > 0).map(|count| count as f64));
    let mean = counts.iter().sum::<f64>() / counts.len() as f64;
    let wasted_bits = counts.iter().map(|count| count * (count / mean).log2()).sum::<f64>();
    wasted_bits <= 8.0 * keys.len() as f64
}

fn packed(
    coder: &mut Coder<'_, impl Way>,
    last: &mut Vec<u8>,
    keys: &[GroupKey],
) -> Result<Vec<GroupKey>, WireError> {
    coder.text(last, keys.first().map_or(&[], GroupKey::as_bytes))?;
    let alphabet = Alphabet::code(coder, middles(keys))?;
    let (mut lengths, mut name) = ([0; 3], Vec::new());
    coder.list(Topic::Text.given([5, 1]), keys, |coder, key| {
        let given = key.map_or(&[][..], GroupKey::as_bytes);
        let (start, middle) = split(last, given);
        let mut read = [start, given.len() - start - middle.len(), given.len()];
        for ((nth, length), earlier) in (0..).zip(&mut read).zip(&mut lengths) {
            let told = coder.after(Topic::Text.given([6, nth]), earlier, *length as u64)?;
            *length = told.try_into().map_err(|_| OUT_OF_RANGE)?;
        }
        let [start, end, length] = read;
        let shared = start.checked_add(end).filter(|it| *it <= length.min(last.len())).ok_or(OUT_OF_RANGE)?;
        coder.spend(length)?;
        name.splice(.., last[..start].iter().copied());
        alphabet.spell(coder, middle, length - shared, &mut name)?;
        name.extend(&last[last.len() - end..]);
        std::mem::swap(last, &mut name);
        GroupKey::from_bytes(last).ok_or(NO_KEY)
    })
}

/// The bytes that some texts have. A text is a number, with those as its digits.
struct Alphabet {
    bytes: Vec<u8>,
    /// The place of each byte among those.
    places: [u8; 256],
    base: u64,
}

impl Alphabet {
    fn code(coder: &mut Coder<'_, impl Way>, text: impl Iterator<Item = u8>) -> Result<Self, WireError> {
        let (mut is_used, mut places) = ([false; 256], [0; 256]);
        text.for_each(|byte| is_used[usize::from(byte)] = true);
        let used = Vec::from_iter((0..).zip(is_used).filter(|(_, is_used)| *is_used).map(|(byte, _)| byte));
        let read = coder.subset(Topic::Text.given([5, 0]), 256, &used)?;
        let bytes = Vec::from_iter(read.iter().map(|byte| byte.to_le_bytes()[0]));
        bytes.iter().zip(0..=u8::MAX).for_each(|(byte, place)| places[usize::from(*byte)] = place);
        Ok(Self { base: bytes.len().max(2) as u64, bytes, places })
    }

    /// Adds a text of this length to `read`.
    fn spell(
        &self,
        coder: &mut Coder<'_, impl Way>,
        given: &[u8],
        length: usize,
        read: &mut Vec<u8>,
    ) -> Result<(), WireError> {
        let (mut given, mut left) = (given.iter(), length);
        while left > 0 {
            let (mut count, mut range, mut number) = (0, 1_u64, 0);
            while let Some(wider) = range.checked_mul(self.base).filter(|_| count < left) {
                number += range * given.next().map_or(0, |byte| u64::from(self.places[usize::from(*byte)]));
                (count, range) = (count + 1, wider);
            }
            coder.spend(0)?;
            let number = coder.bits(digits((range - 1).into()), number.into());
            let mut number = u64::try_from(number).ok().filter(|it| *it < range).ok_or(OUT_OF_RANGE)?;
            for _ in 0..count {
                let place = usize::try_from(number % self.base).ok();
                read.push(*place.and_then(|place| self.bytes.get(place)).ok_or(OUT_OF_RANGE)?);
                number /= self.base;
            }
            left -= count;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::super::chances::Chances;
    use super::{Coder, GroupKey, LONG_LIST, PACKED, WireError, any, packed, texts};

    fn write(keys: &Vec<GroupKey>) -> Vec<u8> {
        Coder::write(&mut Chances::default(), keys, |coder| any(coder, &mut Vec::new(), keys))
    }

    fn read(bytes: &[u8]) -> Result<Vec<GroupKey>, WireError> {
        let within = |coder: &mut Coder<'_, _>| coder.within(1 << 20, |it| any(it, &mut Vec::new(), &[]));
        Coder::read(&mut Chances::default(), bytes, within).map(|(keys, _)| keys)
    }

    fn letter(hash: u64, at: u8) -> char {
        char::from(b'a' + (xxhash_rust::xxh3::xxh3_64_with_seed(&[at], hash) % 26) as u8)
    }

    #[test]
    fn packed_names_take_no_more_bytes_than_the_same_in_any_other_order() {
        let shapes: [fn(u64) -> String; 5] = [
            |hash| format!("{hash:016x}"),
            |hash| format!("{}-{}", hash % 1_000, String::from_iter((0..100).map(|at| letter(hash, at)))),
            |hash| format!("customer-{}", hash % 1_000_000),
            |hash| format!("{:x}.shop.example.com", hash >> (24 + hash % 16)),
            |hash| format!("{}.{}.{}.{}", hash % 223, hash >> 8 & 255, hash >> 16 & 255, hash >> 24 & 255),
        ];
        for shape in shapes {
            let name = |nth: u32| GroupKey::new([shape(xxhash_rust::xxh3::xxh3_64(&nth.to_le_bytes()))]);
            let mut keys = Vec::from_iter((0..5_000).map(name));
            let unsorted = write(&keys).len();
            keys.sort();
            let bytes = write(&keys);
            assert!(bytes.len() <= unsorted, "{:?}: {} bytes, against {unsorted}", keys[0], bytes.len());
            assert!(read(&bytes).unwrap() == keys);
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn packed_names_come_back_and_no_damage_makes_a_reader_panic(
            names in vec(vec(prop_oneof!["[ab]{0,4}", ".{0,30}"], 1..3), LONG_LIST..LONG_LIST + 9),
            (at, damage) in (prop::arbitrary::any::<prop::sample::Index>(), 1..=u8::MAX),
        ) {
            let mut keys = Vec::from_iter(names.into_iter().map(GroupKey::new));
            keys.sort();
            let mut bytes = Coder::write(&mut Chances::default(), &keys, |coder| {
                texts(coder, &mut Vec::new(), &[PACKED])?;
                packed(coder, &mut PACKED.to_vec(), &keys)
            });
            prop_assert_eq!(read(&bytes).unwrap(), keys);
            *at.get_mut(&mut bytes) ^= damage;
            let _ = read(&bytes);
        }
    }
}
