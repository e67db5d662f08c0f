//! What keeps the flaws of one record from spoiling the body that it is in.
//!
//! A visitor chooses some of a record's bytes, and a shipper does not send a refused body again.

use std::borrow::Cow;

use jiter::{Jiter, JiterError, JsonErrorType};

use crate::escapes;

/// Rewrites the escapes that logs have and the parser does not take.
///
/// nginx without `escape=json`, and Apache, write `\xC3` and `\v`. Half of a surrogate pair that stands alone becomes U+FFFD:
/// JavaScript writes one for a string that was cut inside an emoji, and Python for a byte that is not UTF-8.
pub(crate) fn mend_escapes(text: &mut Cow<'_, [u8]>) {
    const UNIT_BYTES: usize = br"\u0000".len();
    let has = |escape: &&[u8; 2]| memchr::memmem::find(text, *escape).is_some();
    if memchr::memchr(b'\\', text).is_none() || ![br"\u", br"\x", br"\v"].iter().any(has) {
        return;
    }
    let unit = |at: usize| {
        let digits = text.get(at..at + UNIT_BYTES)?.strip_prefix(br"\u")?;
        u16::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()
    };
    let (mut mended, mut copied, mut at) = (Vec::new(), 0, 0);
    while let Some(found) = text.get(at..).and_then(|rest| memchr::memchr(b'\\', rest)) {
        at += found;
        let mut replace = |bytes: &[u8], length: usize| {
            mended.extend_from_slice(&text[copied..at]);
            escapes::write_bytes(bytes, &mut mended);
            copied = at + length;
            length
        };
        at += match (unit(at), escapes::unescape(&text[at..])) {
            (Some(0xD800..0xDC00), _) if matches!(unit(at + UNIT_BYTES), Some(0xDC00..0xE000)) => {
                2 * UNIT_BYTES
            }
            (Some(0xD800..0xE000), _) => replace("\u{fffd}".as_bytes(), UNIT_BYTES),
            (_, Some((byte, length))) if matches!(text[at + 1], b'x' | b'v') => replace(&[byte], length),
            _ => 2,
        };
    }
    if copied > 0 {
        mended.extend_from_slice(&text[copied..]);
        *text = mended.into();
    }
}

/// The length of the value that `text` starts with, whether or not its strings and numbers can be read.
pub(crate) fn value_length(text: &[u8]) -> Result<usize, JiterError> {
    let mut json = Jiter::new(text);
    match json.next_skip() {
        Ok(()) => Ok(json.current_index()),
        Err(error) => length_in_spite_of(&error, text).ok_or(error),
    }
}

/// The same for a value that could not be read. None if the error is in its punctuation, so that its end is unknown.
pub(super) fn length_in_spite_of(error: &JiterError, text: &[u8]) -> Option<usize> {
    use JsonErrorType::*;
    let jiter::JiterErrorType::JsonError(kind) = &error.error_type else { return None };
    let is_in_one_token = match kind {
        // Python writes `NaN` and `Infinity`.
        ExpectedSomeValue => text.get(error.index).is_some_and(u8::is_ascii_alphabetic),
        InvalidEscape | InvalidUnicodeCodePoint | ControlCharacterWhileParsingString => true,
        ExpectedSomeIdent | InvalidNumber | NumberOutOfRange | RecursionLimitExceeded => true,
        _ => false,
    };
    is_in_one_token.then(|| length_by_brackets(text)).flatten()
}

fn length_by_brackets(text: &[u8]) -> Option<usize> {
    let (mut at, mut depth) = (0, 0usize);
    loop {
        match text.get(at)? {
            b'"' => loop {
                at += 1 + memchr::memchr2(b'"', b'\\', text.get(at + 1..)?)?;
                if text[at] == b'"' {
                    break;
                }
                at += 1;
            },
            b',' | b']' | b'}' if depth == 0 => return Some(at),
            b'[' | b'{' => depth += 1,
            b']' | b'}' if depth == 1 => return Some(at + 1),
            b']' | b'}' => depth -= 1,
            _ => {}
        }
        at += 1;
    }
}
