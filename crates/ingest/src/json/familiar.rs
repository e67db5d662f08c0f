//! A short cut for records whose keys have been seen before.
//!
//! A log's lines have the same keys in the same order, so each key is parsed once for a body. After that it
//! is guessed from the key before it, and confirmed by comparing bytes. Only plain strings and numbers are
//! scanned here. Any other value goes to the general reader, and so does the whole record at any surprise.

use foldhash::HashMap;
use jiter::Jiter;

use super::{general, skip_space};
use crate::paths::Place;
use crate::records::Row;

/// Bounds the memory for a body in which every key is new.
const MAX_KEYS: usize = 1024;

#[derive(Default)]
pub(super) struct Familiar<'a> {
    keys: Vec<Key<'a>>,
    /// Each key's index, by its spelling.
    indexes: HashMap<&'a [u8], usize>,
    /// The key that the last record began with.
    first: usize,
}

struct Key<'a> {
    /// The bytes from after a `{` or `,` up to the value, such as `"status": `.
    spelling: &'a [u8],
    /// The spelling's first 16 bytes, and a mask of as many as it has.
    head: (u128, u128),
    /// Where it leads, if anywhere.
    place: Option<&'a Place>,
    /// The key that came after it last time.
    next: usize,
}

impl Key<'_> {
    #[inline]
    fn starts(&self, text: &[u8]) -> bool {
        match text.first_chunk() {
            Some(&bytes) if self.spelling.len() <= size_of::<u128>() => {
                u128::from_le_bytes(bytes) & self.head.1 == self.head.0
            }
            _ => text.starts_with(self.spelling),
        }
    }
}

impl<'a> Familiar<'a> {
    /// Reads the object that `text` starts with, and gives what follows it. `None` says nothing of the
    /// record's validity, and leaves `row` half filled.
    #[inline]
    pub fn read(&mut self, text: &'a [u8], row: &mut Row<'a>) -> Option<&'a [u8]> {
        let mut rest = text.strip_prefix(b"{")?;
        let (mut previous, mut index) = (None, self.first);
        loop {
            if !self.keys.get(index).is_some_and(|key| key.starts(rest)) {
                index = self.learn(previous, rest, row)?;
            }
            let key = &self.keys[index];
            match value(&rest[key.spelling.len()..], key.place, row)? {
                [b',', more @ ..] => rest = more,
                [b'}', after @ ..] => return Some(after),
                _ => return None,
            }
            (previous, index) = (Some(index), key.next);
        }
    }

    /// Parses the key that `text` starts with, and will guess it after `previous` from now on.
    #[cold]
    fn learn(&mut self, previous: Option<usize>, text: &'a [u8], row: &Row<'a>) -> Option<usize> {
        let (mut json, paths) = (Jiter::new(text), &row.decoder.paths);
        let name = json.next_str().ok()?.as_bytes();
        let place = paths.follow(paths.root(), name);
        let value = skip_space(skip_space(&text[json.current_index()..]).strip_prefix(b":")?);
        let spelling = &text[..text.len() - value.len()];
        if !self.indexes.contains_key(spelling) && self.keys.len() < MAX_KEYS {
            let head = spelling.iter().take(size_of::<u128>());
            let head =
                head.rfold((0, 0), |(bytes, mask), &byte| (bytes << 8 | u128::from(byte), mask << 8 | 0xff));
            self.indexes.insert(spelling, self.keys.len());
            self.keys.push(Key { spelling, head, place, next: 0 });
        }
        let index = *self.indexes.get(spelling)?;
        *previous.map_or(&mut self.first, |previous| &mut self.keys[previous].next) = index;
        Some(index)
    }
}

/// Reads the value that `text` starts with, and gives what follows it.
#[inline]
fn value<'a>(text: &'a [u8], place: Option<&Place>, row: &mut Row) -> Option<&'a [u8]> {
    let plain = match text {
        [b'"', inside @ ..] => plain_string(inside),
        _ => plain_number(text),
    };
    let Some((content, rest)) = plain else { return other_value(text, place, row) };
    match place {
        Some(place) if text[0] == b'"' => row.set(place, |slot| slot.text(content)),
        Some(place) => row.set(place, |slot| slot.number(content)),
        None => {}
    }
    Some(rest)
}

#[inline(never)]
fn other_value<'a>(text: &'a [u8], place: Option<&Place>, row: &mut Row) -> Option<&'a [u8]> {
    let mut json = Jiter::new(text);
    match place {
        Some(place) => general::read_value(&mut json, place, row).ok()?,
        None => json.next_skip().ok()?,
    }
    Some(&text[json.current_index()..])
}

/// Splits at the closing quote, if no escape or control character comes first. Looks at eight bytes at once.
#[inline]
fn plain_string(text: &[u8]) -> Option<(&[u8], &[u8])> {
    const ONES: u64 = u64::from_le_bytes([1; 8]);
    // The lowest bit that this sets is in the first byte below `limit`.
    let below = |word: u64, limit: u8| word.wrapping_sub(ONES * u64::from(limit)) & !word & (ONES << 7);
    let equal = |word: u64, byte: u8| below(word ^ (ONES * u64::from(byte)), 1);

    let (words, tail) = text.as_chunks();
    let in_words = words.iter().enumerate().find_map(|(index, &word)| {
        let word = u64::from_le_bytes(word);
        let special = equal(word, b'"') | equal(word, b'\\') | below(word, b' ');
        (special != 0).then(|| index * 8 + special.trailing_zeros() as usize / 8)
    });
    let in_tail =
        || tail.iter().position(|byte| matches!(byte, b'"' | b'\\' | ..b' ')).map(|at| words.len() * 8 + at);
    let (content, rest) = text.split_at(in_words.or_else(in_tail)?);
    Some((content, rest.strip_prefix(b"\"")?))
}

/// Splits after `digits[.digits]`, if that is the whole of a valid number.
#[inline]
fn plain_number(text: &[u8]) -> Option<(&[u8], &[u8])> {
    /// The general reader refuses numbers that are thousands of digits long.
    const MAX_DIGITS: usize = 32;
    let digits = |text: &[u8]| {
        Some(text.iter().take_while(|byte| byte.is_ascii_digit()).count())
            .filter(|count| (1..MAX_DIGITS).contains(count))
    };
    let whole = digits(text).filter(|&count| count == 1 || text[0] != b'0')?;
    let length = match &text[whole..] {
        [b'.', fraction @ ..] => whole + 1 + digits(fraction)?,
        _ => whole,
    };
    Some(text.split_at(length)).filter(|(_, rest)| matches!(rest, [b',' | b'}', ..]))
}
