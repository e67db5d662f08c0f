//! Compact forms for the long lists in a keyed rule's messages.
//!
//! Most of their numbers are 0 or near it, and would take a byte each. So they are written in
//! [exponential-Golomb codes](https://en.wikipedia.org/wiki/Exponential-Golomb_coding), in which 0 takes one bit.

use safezone_rules::GroupKey;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serializer};

const MALFORMED: &str = "a packed list is malformed";

/// The memory that the packed lists of one report may take together. It does not go by the report's size, since a sum
/// that has not moved honestly takes one bit there and 16 bytes here.
pub(crate) const PACKED_BYTES: usize = 48 << 20;

/// The most bytes that a key shares with the one before it.
const MAX_SHARED: usize = 62;

/// What a key takes beyond its bytes: two counts, and the allocator's rounding.
pub(super) const KEY_OVERHEAD: usize = 32;

/// Writes codes from the lowest bit up: a zero for each binary digit of `number + 1` but its first, a one, and then
/// those digits. The last byte is filled with zeros.
#[derive(Default)]
pub(super) struct Writer {
    bytes: Vec<u8>,
    pending: u64,
    count: u32,
}

impl Writer {
    #[expect(clippy::cast_possible_truncation, reason = "only the low bits are wanted")]
    pub fn bits(&mut self, mut bits: u128, mut count: u32) {
        while count > 0 {
            let taken = count.min(32);
            self.pending |= (bits as u64 & ((1 << taken) - 1)) << self.count;
            (self.count, bits, count) = (self.count + taken, bits >> taken, count - taken);
            while self.count >= 8 {
                self.bytes.push(self.pending.to_le_bytes()[0]);
                (self.pending, self.count) = (self.pending >> 8, self.count - 8);
            }
        }
    }

    pub fn number(&mut self, number: u128) {
        let digits = number.checked_add(1).map_or(u128::BITS, u128::ilog2);
        self.bits(0, digits);
        self.bits(1, 1);
        self.bits(number.wrapping_add(1), digits);
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.bits(0, (8 - self.count) % 8);
        self.bytes
    }
}

pub(super) struct Reader<'a> {
    bytes: std::slice::Iter<'a, u8>,
    pending: u64,
    count: u32,
    /// How much more memory its lists may take.
    allowance: &'a mut usize,
}

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8], allowance: &'a mut usize) -> Self {
        Self { bytes: bytes.iter(), pending: 0, count: 0, allowance }
    }

    fn reserve(&mut self, bytes: usize) -> Option<()> {
        *self.allowance = self.allowance.checked_sub(bytes)?;
        Some(())
    }

    fn fill(&mut self) {
        while self.count <= 48
            && let Some(&byte) = self.bytes.next()
        {
            self.pending |= u64::from(byte) << self.count;
            self.count += 8;
        }
    }

    /// Whether only the zeros that fill the last byte are left.
    pub fn is_at_end(&self) -> bool {
        self.pending == 0 && self.bytes.len() == 0
    }

    pub fn bits(&mut self, count: u32) -> Option<u128> {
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

    pub fn number(&mut self) -> Option<u128> {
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

/// Lists, each of which starts with its length.
impl Writer {
    pub fn list<T>(&mut self, list: &[T], mut item: impl FnMut(&mut Self, &T)) {
        self.number(list.len() as u128);
        list.iter().for_each(|each| item(self, each));
    }

    /// Numbers that rise strictly, as the gaps between them.
    pub fn ascending(&mut self, list: &[u32]) {
        let mut next = 0;
        self.list(list, |writer, &number| {
            writer.number(u128::from(number) - std::mem::replace(&mut next, u128::from(number) + 1));
        });
    }

    /// Any numbers, with the sign in the lowest bit.
    pub fn signed(&mut self, list: &[i128]) {
        self.list(list, |writer, number| writer.number(((number << 1) ^ (number >> 127)).cast_unsigned()));
    }

    /// Keys, each as how much of the one before it to drop, and what to add.
    pub fn names(&mut self, list: &[GroupKey]) {
        self.number(list.len() as u128);
        let mut last = &[][..];
        for key in list.iter().map(GroupKey::as_bytes) {
            let shared = key.iter().zip(last).take(MAX_SHARED).take_while(|(a, b)| a == b).count();
            self.number((last.len() - shared) as u128);
            self.list(&key[shared..], |writer, &byte| writer.bits(byte.into(), 8));
            last = key;
        }
    }
}

impl Reader<'_> {
    pub fn small<T: TryFrom<u128>>(&mut self) -> Option<T> {
        self.number()?.try_into().ok()
    }

    pub fn byte(&mut self) -> Option<u8> {
        self.bits(8)?.try_into().ok()
    }

    /// A list is allowed for before any memory is taken for it. Every item takes a bit or more.
    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        let length =
            self.small::<usize>().filter(|length| length / 8 <= self.bytes.len() + size_of::<u64>())?;
        self.reserve(length.checked_mul(size_of::<T>())?)?;
        let mut list = Vec::with_capacity(length);
        for _ in 0..length {
            list.push(item(self)?);
        }
        Some(list)
    }

    pub fn ascending(&mut self) -> Option<Vec<u32>> {
        let mut next = 0_u128;
        self.list(|reader| {
            let number = u32::try_from(next.checked_add(reader.number()?)?).ok()?;
            next = u128::from(number) + 1;
            Some(number)
        })
    }

    pub fn signed(&mut self) -> Option<Vec<i128>> {
        self.list(|reader| {
            reader.number().map(|number| ((number >> 1) ^ (number & 1).wrapping_neg()).cast_signed())
        })
    }

    pub fn names(&mut self) -> Option<Vec<GroupKey>> {
        let mut key = Vec::new();
        self.list(|reader| {
            key.truncate(key.len().checked_sub(reader.small()?).filter(|shared| *shared <= MAX_SHARED)?);
            for _ in 0..reader.small::<usize>()? {
                key.push(reader.byte()?);
            }
            reader.reserve(key.len() + KEY_OVERHEAD)?;
            GroupKey::from_bytes(&key)
        })
    }
}

/// Gives serde's `with` attribute a module for one kind of list.
macro_rules! with {
    ($name:ident, $item:ty) => {
        pub mod $name {
            use super::*;

            pub fn serialize<S: Serializer>(list: &[$item], serializer: S) -> Result<S::Ok, S::Error> {
                let mut writer = Writer::default();
                writer.$name(list);
                serializer.serialize_bytes(&writer.finish())
            }

            pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<$item>, D::Error> {
                let mut allowance = PACKED_BYTES;
                Reader::new(Deserialize::deserialize(deserializer)?, &mut allowance)
                    .$name()
                    .ok_or_else(|| D::Error::custom(MALFORMED))
            }
        }
    };
}

with!(ascending, u32);
with!(names, GroupKey);

pub(super) fn serialize_signed<S: Serializer>(list: &[i128], serializer: S) -> Result<S::Ok, S::Error> {
    let mut writer = Writer::default();
    writer.signed(list);
    serializer.serialize_bytes(&writer.finish())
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
            let (gaps, packed) = postcard::from_bytes(&bytes).unwrap();
            prop_assert_eq!(Update::unpack(gaps, packed, &mut 1_000_000), Some(update));
        }

        #[test]
        fn no_bytes_make_reading_a_packed_list_panic(list in vec(prop_oneof![Just(0), any::<u8>()], 0..60)) {
            let bytes = postcard::to_extend(&list, Vec::new()).unwrap();
            let reader = || postcard::Deserializer::from_bytes(&bytes);
            let _ = super::ascending::deserialize(&mut reader());
            let _ = super::Reader::new(&list, &mut 1_000_000).signed();
            let _ = super::names::deserialize(&mut reader());
            let _ = Update::unpack(Default::default(), &list, &mut 1_000_000);
        }
    }
}
