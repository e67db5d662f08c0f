//! Sums by key, packed: only those that are not zero, and most of them in one byte.
//!
//! A cell is one such sum. Its byte holds how many zeros come before it and its value, in four bits each.
//! Either follows as a varint if it does not fit.

use bytes::Bytes;

use crate::varint;

const LONG_GAP: u8 = 15;
/// No cell is zero, so this code is free.
const LARGE_VALUE: u8 = 0;

/// Packs sums, which come with their indexes and in the order of those.
#[derive(Clone, Debug, Default)]
pub struct Packer {
    pub bytes: Vec<u8>,
    next: usize,
}

impl Packer {
    #[inline(always)]
    pub fn push(&mut self, index: usize, value: i128) {
        if value == 0 {
            return;
        }
        let gap = index - std::mem::replace(&mut self.next, index + 1);
        let gap_code = u8::try_from(gap).map_or(LONG_GAP, |gap| gap.min(LONG_GAP));
        let value_code = u8::try_from(value).ok().filter(|&value| value < 16).unwrap_or(LARGE_VALUE);
        self.bytes.push(gap_code << 4 | value_code);
        if gap_code == LONG_GAP {
            varint::put(&mut self.bytes, gap as u64);
        }
        if value_code == LARGE_VALUE {
            varint::put_signed(&mut self.bytes, value);
        }
    }
}

/// Packs such sums into a buffer of just the right size.
pub fn to_bytes(sums: impl Iterator<Item = (usize, i128)>) -> Bytes {
    let mut packer = Packer::default();
    sums.for_each(|(index, value)| packer.push(index, value));
    Bytes::copy_from_slice(&packer.bytes)
}

/// The same for sums that come in any order. An index may come twice.
pub fn sort_to_bytes(mut sums: Vec<(usize, i128)>) -> Bytes {
    sums.sort_by_key(|(index, _)| *index);
    let total = |same: &[(usize, i128)]| (same[0].0, same.iter().map(|it| it.1).fold(0, i128::wrapping_add));
    to_bytes(sums.chunk_by(|a, b| a.0 == b.0).map(total))
}

/// Each cell's index and value, from bytes that were packed here or have been [visited](visit).
#[inline]
pub fn iter(bytes: &[u8]) -> impl Iterator<Item = (usize, i128)> {
    Cells { bytes, next: 0 }
}

struct Cells<'a> {
    bytes: &'a [u8],
    next: usize,
}

impl Iterator for Cells<'_> {
    type Item = (usize, i128);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        self.bytes.first()?;
        Some(take(&mut self.bytes, &mut self.next).expect("cells are whole"))
    }
}

/// Visits each cell's index and value. `None` if the bytes are malformed.
pub fn visit(mut bytes: &[u8], mut visit: impl FnMut(usize, i128)) -> Option<()> {
    let mut next = 0;
    while !bytes.is_empty() {
        take(&mut bytes, &mut next).map(|(index, value)| visit(index, value))?;
    }
    Some(())
}

#[inline(always)]
fn take(bytes: &mut &[u8], next: &mut usize) -> Option<(usize, i128)> {
    let codes = *bytes.split_off_first()?;
    let gap = match codes >> 4 {
        LONG_GAP => varint::take(bytes)?.try_into().ok()?,
        gap => usize::from(gap),
    };
    let value = match codes & 15 {
        LARGE_VALUE => varint::take_signed(bytes)?,
        value => value.into(),
    };
    let index = next.checked_add(gap)?;
    *next = index.checked_add(1)?;
    Some((index, value))
}
