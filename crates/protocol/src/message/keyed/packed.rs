//! Compact forms for the long lists in a keyed rule's messages.
//!
//! Most of their numbers are 0 or near it, and would take a byte each. So they are written in
//! [exponential-Golomb codes](https://en.wikipedia.org/wiki/Exponential-Golomb_coding), in which 0 takes one bit.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serializer};

const MALFORMED: &str = "a packed list is malformed";

/// Writes codes from the lowest bit up: a zero for each binary digit of `number + 1` but its first, a one, and then
/// those digits. The last byte is filled with zeros, which are no code.
#[derive(Default)]
struct Writer {
    bytes: Vec<u8>,
    pending: u64,
    count: u32,
}

impl Writer {
    fn bits(&mut self, mut bits: u128, mut count: u32) {
        while count > 0 {
            let taken = count.min(32);
            self.pending |= (bits as u64 & ((1 << taken) - 1)) << self.count;
            (self.count, bits, count) = (self.count + taken, bits >> taken, count - taken);
            while self.count >= 8 {
                self.bytes.push(self.pending as u8);
                (self.pending, self.count) = (self.pending >> 8, self.count - 8);
            }
        }
    }

    fn number(&mut self, number: u128) {
        let digits = number.checked_add(1).map_or(u128::BITS, u128::ilog2);
        self.bits(0, digits);
        self.bits(1, 1);
        self.bits(number.wrapping_add(1), digits);
    }

    fn finish<S: Serializer>(mut self, serializer: S) -> Result<S::Ok, S::Error> {
        self.bits(0, (8 - self.count) % 8);
        serializer.serialize_bytes(&self.bytes)
    }
}

struct Reader<'a> {
    bytes: std::slice::Iter<'a, u8>,
    pending: u64,
    count: u32,
}

impl<'a> Reader<'a> {
    fn new(bytes: &'a [u8]) -> Self {
        Self { bytes: bytes.iter(), pending: 0, count: 0 }
    }

    fn fill(&mut self) {
        while self.count <= 48
            && let Some(&byte) = self.bytes.next()
        {
            self.pending |= u64::from(byte) << self.count;
            self.count += 8;
        }
    }

    fn bits(&mut self, count: u32) -> Option<u128> {
        let (mut bits, mut read) = (0, 0);
        while read < count {
            self.fill();
            let taken = (count - read).min(32);
            self.count = self.count.checked_sub(taken)?;
            bits |= u128::from(self.pending & ((1 << taken) - 1)) << read;
            (self.pending, read) = (self.pending >> taken, read + taken);
        }
        Some(bits)
    }

    /// Whether only the last byte's filling is left.
    fn is_done(&mut self) -> bool {
        self.fill();
        self.count < 8 && self.pending == 0
    }

    fn number(&mut self) -> Option<u128> {
        let mut digits = 0;
        while self.pending == 0 {
            digits += std::mem::take(&mut self.count);
            self.fill();
            if self.count == 0 || digits > u128::BITS {
                return None;
            }
        }
        let zeros = self.pending.trailing_zeros();
        (self.pending, self.count) = (self.pending >> (zeros + 1), self.count - zeros - 1);
        let digits = Some(digits + zeros).filter(|digits| *digits <= u128::BITS)?;
        Some((1_u128.checked_shl(digits).unwrap_or(0) | self.bits(digits)?).wrapping_sub(1))
    }
}

fn read_list<'de, D: Deserializer<'de>, T>(
    deserializer: D,
    mut item: impl FnMut(&mut Reader<'_>) -> Option<T>,
) -> Result<Vec<T>, D::Error> {
    let (mut reader, mut list) = (Reader::new(Deserialize::deserialize(deserializer)?), Vec::new());
    while !reader.is_done() {
        list.push(item(&mut reader).ok_or_else(|| D::Error::custom(MALFORMED))?);
    }
    Ok(list)
}

/// Numbers that rise strictly, as the gaps between them.
pub mod ascending {
    use super::*;

    pub fn serialize<S: Serializer>(list: &[u32], serializer: S) -> Result<S::Ok, S::Error> {
        let (mut writer, mut next) = (Writer::default(), 0);
        for &number in list {
            writer.number(u128::from(number) - next);
            next = u128::from(number) + 1;
        }
        writer.finish(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u32>, D::Error> {
        let mut next = 0_u128;
        read_list(deserializer, |reader| {
            let number = u32::try_from(next.checked_add(reader.number()?)?).ok()?;
            next = u128::from(number) + 1;
            Some(number)
        })
    }
}

/// Any numbers, with the sign in the lowest bit.
pub mod signed {
    use super::*;

    pub fn serialize<S: Serializer>(list: &[i128], serializer: S) -> Result<S::Ok, S::Error> {
        let mut writer = Writer::default();
        list.iter().for_each(|number| writer.number(((number << 1) ^ (number >> 127)).cast_unsigned()));
        writer.finish(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<i128>, D::Error> {
        read_list(deserializer, |reader| {
            reader.number().map(|number| ((number >> 1) ^ (number & 1).wrapping_neg()).cast_signed())
        })
    }
}

/// Keys, each as the length that it shares with the one before, and the rest.
pub mod names {
    use safezone_rules::GroupKey;

    use super::*;

    /// Bounds how much memory a few bytes from a faulty site can take.
    const MAX_SHARED: usize = 62;

    pub fn serialize<S: Serializer>(list: &[GroupKey], serializer: S) -> Result<S::Ok, S::Error> {
        let (mut writer, mut last) = (Writer::default(), &[][..]);
        for key in list.iter().map(GroupKey::as_bytes) {
            let shared = key.iter().zip(last).take(MAX_SHARED).take_while(|(a, b)| a == b).count();
            writer.number((last.len() - shared) as u128);
            writer.number((key.len() - shared) as u128);
            key[shared..].iter().for_each(|&byte| writer.bits(byte.into(), 8));
            last = key;
        }
        writer.finish(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<GroupKey>, D::Error> {
        let mut key = Vec::new();
        read_list(deserializer, |reader| {
            let shared = key.len().checked_sub(reader.number()?.try_into().ok()?)?;
            key.truncate(Some(shared).filter(|shared| *shared <= MAX_SHARED)?);
            for _ in 0..reader.number()? {
                key.push(reader.bits(8)?.try_into().ok()?);
            }
            GroupKey::from_bytes(&key)
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_set, vec};
    use proptest::prelude::*;
    use safezone_rules::GroupKey;

    use crate::message::keyed::Update;

    proptest! {
        #[test]
        fn packed_lists_come_back_as_they_were(
            moved in btree_set(prop_oneof![0..9_u32, any::<u32>(), Just(u32::MAX)], 0..20),
            differences in vec(prop_oneof![-3..3_i128, any::<i128>(), Just(i128::MIN)], 0..20),
            names in vec("(x{70})?[aé]{0,3}", 0..9),
        ) {
            let names = names.iter().map(|name| GroupKey::new([name, "b"])).collect();
            let update = Update { moved: moved.into_iter().collect(), differences, names, ..Update::default() };
            let bytes = postcard::to_extend(&update, Vec::new()).unwrap();
            prop_assert_eq!(postcard::from_bytes::<Update>(&bytes).unwrap(), update);
        }

        #[test]
        fn no_bytes_make_reading_a_packed_list_panic(list in vec(prop_oneof![Just(0), any::<u8>()], 0..60)) {
            let bytes = postcard::to_extend(&list, Vec::new()).unwrap();
            let reader = || postcard::Deserializer::from_bytes(&bytes);
            let _ = super::ascending::deserialize(&mut reader());
            let _ = super::signed::deserialize(&mut reader());
            let _ = super::names::deserialize(&mut reader());
        }
    }
}
