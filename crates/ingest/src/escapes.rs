//! The escapes that nginx and Apache put into a log, and those that JSON needs.

/// Appends `"name":"…",`, with the content that `write` gives it.
#[inline]
pub(crate) fn write_member(name: &str, out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    out.push(b'"');
    out.extend_from_slice(name.as_bytes());
    out.extend_from_slice(b"\":\"");
    write(out);
    out.extend_from_slice(b"\",");
}

/// Appends bytes as the content of a JSON string.
pub(crate) fn write_bytes(bytes: &[u8], out: &mut Vec<u8>) {
    bytes.iter().for_each(|&byte| write_byte(byte, out));
}

/// Appends `text`, in which a backslash begins an escape, as the content of a JSON string.
pub(crate) fn write_escaped(mut text: &[u8], out: &mut Vec<u8>) {
    while let Some(at) = text.iter().position(needs_escape) {
        out.extend_from_slice(&text[..at]);
        let (byte, length) = unescape(&text[at..]).unwrap_or((text[at], 1));
        write_byte(byte, out);
        text = &text[at + length..];
    }
    out.extend_from_slice(text);
}

/// Appends one byte of a JSON string's content.
pub(crate) fn write_byte(byte: u8, out: &mut Vec<u8>) {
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
    let mut at = 0;
    while let Some(found) = text[at..].iter().position(needs_escape) {
        at += found;
        if text[at] != b'\\' {
            return at;
        }
        at += unescape(&text[at..]).map_or(1, |(_, length)| length);
    }
    text.len()
}

fn needs_escape(byte: &u8) -> bool {
    matches!(byte, b'"' | b'\\' | ..b' ')
}
