//! OTLP's messages in the protobuf wire format.

use std::borrow::Cow;

use super::{Item, Member, Syntax, Walk, malformed};

const VARINT: u64 = 0;
const FIXED_64: u64 = 1;
const LENGTH_DELIMITED: u64 = 2;
const FIXED_32: u64 = 5;

pub(crate) struct Protobuf;

impl Syntax for Protobuf {
    fn visit<'a>(
        mut rest: &'a [u8],
        wanted: &[Member],
        mut visit: impl FnMut(Member, Item<'a>) -> Walk,
    ) -> Walk {
        while !rest.is_empty() {
            let (number, item) =
                take_member(&mut rest).ok_or_else(|| malformed("the protobuf is damaged or cut short"))?;
            if let Some(&member) = wanted.iter().find(|member| member.0 == number) {
                visit(member, item)?;
            }
        }
        Ok(())
    }
}

fn take_member<'a>(rest: &mut &'a [u8]) -> Option<(u64, Item<'a>)> {
    let tag = take_varint(rest)?;
    let item = match tag & 7 {
        VARINT => Item::Varint(take_varint(rest)?),
        FIXED_64 => Item::Fixed64(u64::from_le_bytes(rest.split_off(..8)?.try_into().ok()?)),
        FIXED_32 => Item::Varint(u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?).into()),
        LENGTH_DELIMITED => {
            let length = usize::try_from(take_varint(rest)?).ok()?;
            Item::Bytes(Cow::Borrowed(rest.split_off(..length)?))
        }
        _ => return None,
    };
    Some((tag >> 3, item))
}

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
