//! The escapes that nginx and Apache put into a log, and those that JSON needs.

use std::borrow::Cow;

use crate::scan::{self, Chunk};

/// Appends bytes as the content of a JSON string.
pub(crate) fn write_bytes(bytes: &[u8], out: &mut Vec<u8>) {
    bytes.iter().for_each(|&byte| write_byte(byte, out));
}

/// What a log's value stands for. A backslash that begins no escape stands for itself.
#[inline]
pub(crate) fn unescaped(mut text: &[u8]) -> Cow<'_, [u8]> {
    if memchr::memchr(b'\\', text).is_none() {
        return text.into();
    }
    let next = || {
        let (byte, length) = unescape(text).unwrap_or((*text.first()?, 1));
        text = &text[length..];
        Some(byte)
    };
    std::iter::from_fn(next).collect()
}

/// Appends one byte of a JSON string's content.
fn write_byte(byte: u8, out: &mut Vec<u8>) {
    match byte {
        b'"' | b'\\' => out.extend([b'\\', byte]),
        ..b' ' => out.extend(format!("\\u{byte:04x}").bytes()),
        _ => out.push(byte),
    }
}

/// The byte that the escape at the start of `text` stands for, and the escape's length.
pub(crate) fn unescape(text: &[u8]) -> Option<(u8, usize)> {
    let digit = |digit: &u8| char::from(*digit).to_digit(16);
    let hex = |high, low| u8::try_from(digit(high)? << 4 | digit(low)?).ok();
    Some(match text.strip_prefix(b"\\")? {
        [byte @ (b'"' | b'\\'), ..] => (*byte, 2),
        [b'b', ..] => (0x08, 2),
        [b't', ..] => (b'\t', 2),
        [b'n', ..] => (b'\n', 2),
        [b'v', ..] => (0x0b, 2),
        [b'f', ..] => (0x0c, 2),
        [b'r', ..] => (b'\r', 2),
        [b'x', high, low, ..] => (hex(high, low)?, 4),
        [b'u', b'0', b'0', high @ b'0'..=b'7', low, ..] => (hex(high, low)?, 6),
        _ => return None,
    })
}

/// How much of `text` can be one escaped value, which has no bare quote and no control character.
pub(crate) fn value_length(text: &[u8]) -> usize {
    let mut at = scan::find(text, 0, Chunk::specials);
    while text.get(at) == Some(&b'\\') {
        at = scan::find(text, at + unescape(&text[at..]).map_or(1, |(_, length)| length), Chunk::specials);
    }
    at
}
