//! The header that a syslog daemon puts before each line that it writes to a file.

/// What follows `Jan  4 18:50:08 HOST TAG: `, the same with an ISO time, or the header of RFC 5424 with no structured data.
pub(super) fn message(line: &[u8]) -> Option<&[u8]> {
    let mut rest = match line.strip_prefix(b"<") {
        Some(priority) => &priority[memchr::memchr(b'>', priority)? + 1..],
        None => line,
    };
    let mut word = || {
        let (word, after) = rest.split_at(memchr::memchr(b' ', rest)?);
        rest = after.trim_ascii_start();
        Some(word)
    };
    let is_clock = |word: &[u8]| matches!(word, [_, _, b':', _, _, b':', _, _, ..]);
    let is_iso = |word: &[u8]| word.get(10) == Some(&b'T') && is_clock(&word[11..]);
    let is_header = match word()? {
        b"1" => is_iso(word()?) && std::iter::from_fn(word).nth(4)? == b"-",
        first => {
            (is_iso(first) || word().and(word()).is_some_and(is_clock)) && word().and(word())?.ends_with(b":")
        }
    };
    is_header.then_some(rest)
}
