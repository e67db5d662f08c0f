//! OTLP's messages in the protobuf wire format.

use std::borrow::Cow;

use super::syntax::{Cursor, Item, Member, Walk, malformed};

const VARINT: u64 = 0;
const FIXED_64: u64 = 1;
const LENGTH_DELIMITED: u64 = 2;
const FIXED_32: u64 = 5;

/// A member's value, whose end its message has found already.
#[derive(Clone, Copy)]
pub(crate) enum Protobuf<'a> {
    Delimited(&'a [u8]),
    Varint(u64),
    Fixed64(u64),
}

/// The length of the whole members at the start of a request, which are a request themselves.
pub(crate) fn whole_members_len(start: &[u8]) -> usize {
    let (mut rest, mut length) = (start, 0);
    while take_member(&mut rest).is_some() {
        length = start.len() - rest.len();
    }
    length
}

impl<'a> Cursor<'a> for Protobuf<'a> {
    fn request(body: &'a [u8], read: impl FnOnce(&mut Self) -> Walk) -> Walk {
        read(&mut Self::Delimited(body))
    }

    #[inline(always)]
    fn members<const N: usize>(
        &mut self,
        wanted: [Member; N],
        mut visit: impl FnMut(Member, &mut Self) -> Walk,
    ) -> Walk {
        let Self::Delimited(mut rest) = *self else { return Err(malformed("a message has the wrong type")) };
        while !rest.is_empty() {
            let (number, mut value) =
                take_member(&mut rest).ok_or_else(|| malformed("the protobuf is damaged or cut short"))?;
            if let Some(member) = wanted.into_iter().find(|member| member.0 == number) {
                visit(member, &mut value)?;
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn usual_entry(&mut self) -> Option<(&'a [u8], Self)> {
        const KEY_TAG: u8 = 1 << 3 | 2;
        const VALUE_TAG: u8 = 2 << 3 | 2;
        let Self::Delimited([KEY_TAG, length @ ..0x80, rest @ ..]) = *self else { return None };
        let (key, [VALUE_TAG, value @ ..]) = rest.split_at_checked(usize::from(*length))? else {
            return None;
        };
        let mut value = value;
        (take_varint(&mut value)? == value.len() as u64).then_some((key, Self::Delimited(value)))
    }

    #[inline(always)]
    fn item(&mut self) -> Walk<Item<'a>> {
        Ok(match *self {
            Self::Delimited(bytes) => Item::Bytes(Cow::Borrowed(bytes)),
            Self::Varint(value) => Item::Varint(value),
            Self::Fixed64(bits) => Item::Fixed64(bits),
        })
    }

    fn skip(&mut self) -> Walk {
        Ok(())
    }
}

#[inline(always)]
fn take_member<'a>(rest: &mut &'a [u8]) -> Option<(u64, Protobuf<'a>)> {
    let tag = take_varint(rest)?;
    let value = match tag & 7 {
        LENGTH_DELIMITED => {
            let length = usize::try_from(take_varint(rest)?).ok()?;
            Protobuf::Delimited(rest.split_off(..length)?)
        }
        VARINT => Protobuf::Varint(take_varint(rest)?),
        FIXED_64 => Protobuf::Fixed64(u64::from_le_bytes(rest.split_off(..8)?.try_into().ok()?)),
        FIXED_32 => Protobuf::Varint(u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?).into()),
        _ => return None,
    };
    Some((tag >> 3, value))
}

#[inline(always)]
fn take_varint(rest: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *rest.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

/// A `google.rpc.Status`.
pub(super) fn status(code: u64, message: &str) -> Vec<u8> {
    [varint(1 << 3 | VARINT), varint(code), delimited(2, message.as_bytes())].concat()
}

/// An `ExportLogsServiceResponse`, which is empty unless it has a `partial_success`.
pub(super) fn response(rejected: usize, message: &str) -> Vec<u8> {
    if rejected == 0 && message.is_empty() {
        return Vec::new();
    }
    let count = [varint(1 << 3 | VARINT), varint(rejected as u64)].concat();
    delimited(1, &[count, delimited(2, message.as_bytes())].concat())
}

fn delimited(number: u64, bytes: &[u8]) -> Vec<u8> {
    [&varint(number << 3 | LENGTH_DELIMITED), &varint(bytes.len() as u64), bytes].concat()
}

fn varint(mut value: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    while value >= 0x80 {
        bytes.push(value.to_le_bytes()[0] | 0x80);
        value >>= 7;
    }
    bytes.push(value.to_le_bytes()[0]);
    bytes
}
