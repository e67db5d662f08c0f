//! nginx's lists with an item for each upstream that a request tried.
//!
//! `, ` stands between the servers of one group, and ` : ` between two groups. An upstream that never answered has a dash,
//! and one whose name did not resolve has nothing: `502, - : `.

use safezone_rules::{Decimal, NumberError};

const SEPARATORS: [&[u8]; 2] = [b", ", b" : "];

pub(crate) fn items(list: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut rest = Some(list);
    std::iter::from_fn(move || {
        let list = rest.take()?;
        let found = (0..list.len()).find_map(|at| Some((at, after_separator(&list[at..])?)));
        rest = found.map(|(_, after)| after);
        Some(found.map_or(list, |(at, _)| &list[..at]))
    })
}

/// What follows the separator that `text` starts with, if it does.
#[inline]
pub(crate) fn after_separator(text: &[u8]) -> Option<&[u8]> {
    SEPARATORS.iter().find_map(|separator| text.strip_prefix(*separator))
}

/// Whether to end a list between these two texts would cut it at one of its separators. That cannot be said of a separator
/// with which `end`, the text that follows the list in its format, begins too.
pub(crate) fn is_cut(before: &[u8], after: &[u8], end: &[u8]) -> bool {
    SEPARATORS.iter().any(|separator| {
        (usize::from(end.starts_with(separator))..separator.len())
            .any(|at| before.ends_with(&separator[..at]) && after.starts_with(&separator[at..]))
    })
}

/// Whether a text begins as a list of several statuses does, and is no longer than nginx makes one.
#[inline]
pub(crate) fn may_be_statuses(text: &[u8]) -> bool {
    const MAX_BYTES: usize = 256;
    let ([b'1'..=b'5', b'0'..=b'9', b'0'..=b'9', rest @ ..] | [b'-', rest @ ..]) = text else { return false };
    text.len() <= MAX_BYTES && after_separator(rest).is_some()
}

/// The one number that a list stands for, or `None` if no upstream answered.
///
/// Times, which nginx always writes with a point, are added up. Of statuses and lengths, it is the last answer's.
#[cold]
pub(crate) fn number(list: &[u8]) -> Result<Option<String>, NumberError> {
    const EXACT_DECIMALS: u8 = 9;
    let decimals = if list.contains(&b'.') { EXACT_DECIMALS } else { 0 };
    let mut number: Option<i64> = None;
    for item in items(list).filter(|item| !matches!(*item, b"" | b"-")) {
        let earlier = number.filter(|_| decimals > 0).unwrap_or(0);
        number =
            Some(earlier.checked_add(Decimal::round(item, decimals)?.units).ok_or(NumberError::TooLarge)?);
    }
    Ok(number.map(|units| Decimal { units, decimals }.to_string()))
}
