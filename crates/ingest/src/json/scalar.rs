//! Finds the ends of the strings, numbers and words that logs have. What it does not take may still be valid JSON.

use std::borrow::Cow;

use crate::scan::{self, Chunk};
use crate::slot::{ABSENT, Cell, Converter};

/// The general reader refuses numbers that are thousands of digits long.
const MAX_DIGITS: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Scalar {
    PlainString,
    EscapedString,
    Number,
    Boolean,
    Null,
}

impl Scalar {
    /// The value that begins at `at`, and where it ends. A number has truly ended only if punctuation follows.
    #[inline(always)]
    pub fn at(text: &[u8], at: usize) -> Option<(Self, usize)> {
        let word = |word: &[u8], kind| text[at..].starts_with(word).then_some((kind, at + word.len()));
        match *text.get(at)? {
            b'"' => {
                let special = scan::find(text, at + 1, Chunk::specials);
                match text.get(special)? {
                    b'"' => Some((Self::PlainString, special + 1)),
                    _ => Some((Self::EscapedString, escaped_string_end(text, special)?)),
                }
            }
            b'0'..=b'9' => Some((Self::Number, number_end(text, at)?)),
            b'-' => Some((Self::Number, number_end(text, at + 1)?)),
            _ => word(b"null", Self::Null)
                .or_else(|| word(b"true", Self::Boolean))
                .or_else(|| word(b"false", Self::Boolean)),
        }
    }

    /// A string's content, or any other value as it is written.
    #[inline(always)]
    pub fn content(self, written: &[u8]) -> Cow<'_, [u8]> {
        match self {
            Self::PlainString => written[1..written.len() - 1].into(),
            Self::EscapedString => unescape(&written[1..written.len() - 1]).into(),
            _ => written.into(),
        }
    }

    #[inline(always)]
    pub fn cell(self, content: &[u8], slot: Converter) -> Cell {
        match self {
            Self::Number => slot.number(content),
            Self::Null => ABSENT,
            _ => slot.text(content),
        }
    }
}

/// `at` is the string's first special byte.
#[inline(never)]
fn escaped_string_end(text: &[u8], mut at: usize) -> Option<usize> {
    loop {
        let length = match text.get(at..)? {
            [b'"', ..] => return Some(at + 1),
            [b'\\', b'"' | b'\\' | b'/', ..] => 2,
            escape => rare_escape(escape)?.1,
        };
        at = scan::find(text, at + length, Chunk::specials);
    }
}

/// The content of a string, with its escapes replaced. Bytes that are not UTF-8 stay as they are, since a client can put
/// them into a log.
pub(crate) fn unescape(content: &[u8]) -> Vec<u8> {
    let (mut text, mut rest) = (Vec::with_capacity(content.len()), content);
    loop {
        rest = match rest {
            [] => return text,
            [b'\\', byte @ (b'"' | b'\\' | b'/'), rest @ ..] | [byte @ (..=b'[' | b']'..), rest @ ..] => {
                text.push(*byte);
                rest
            }
            _ => {
                let (char, length) = rare_escape(rest).unwrap_or(('\\', 1));
                text.extend_from_slice(char.encode_utf8(&mut [0; 4]).as_bytes());
                &rest[length..]
            }
        };
    }
}

/// What the escape at the start of `text` stands for, and its length.
fn rare_escape(text: &[u8]) -> Option<(char, usize)> {
    const UNIT_BYTES: usize = br"\u0000".len();
    let unit = |escape: &[u8; UNIT_BYTES]| {
        let mut digits = escape.strip_prefix(br"\u")?.iter().map(|&digit| char::from(digit).to_digit(16));
        digits.try_fold(0, |unit, digit| Some(unit << 4 | digit?))?.try_into().ok()
    };
    Some(match text.strip_prefix(b"\\")?.first()? {
        b'b' => ('\u{8}', 2),
        b'f' => ('\u{c}', 2),
        b'n' => ('\n', 2),
        b'r' => ('\r', 2),
        b't' => ('\t', 2),
        _ => {
            let char = char::decode_utf16(text.as_chunks().0.iter().map_while(unit)).next()?.ok()?;
            (char, UNIT_BYTES * char.len_utf16())
        }
    })
}

/// `at` is past any sign.
#[inline(always)]
fn number_end(text: &[u8], at: usize) -> Option<usize> {
    let mut end = digits_end(text, at).filter(|&end| (end == at + 1) | (text[at] != b'0'))?;
    if text.get(end) == Some(&b'.') {
        end = digits_end(text, end + 1)?;
    }
    match text.get(end..)? {
        [b'e' | b'E', b'+' | b'-', ..] => digits_end(text, end + 2),
        [b'e' | b'E', ..] => digits_end(text, end + 1),
        _ => Some(end),
    }
}

#[inline(always)]
fn digits_end(text: &[u8], at: usize) -> Option<usize> {
    Some(scan::find(text, at, Chunk::non_digits)).filter(|end| (1..MAX_DIGITS).contains(&(end - at)))
}
