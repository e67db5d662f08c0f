//! Looks at many bytes of a text at once.

use wide::u8x16;

const WIDTH: usize = 16;
/// Most values are shorter than two chunks, so the processor can foresee that a search takes one step.
const STEP: usize = 2 * WIDTH;

/// Some bytes of a text. Each test gives a bit for each byte, the first lowest.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Chunk(u8x16);

impl Chunk {
    #[inline(always)]
    fn pair(text: &[u8], at: usize) -> Option<[Self; 2]> {
        let ([first, second], _) = text.get(at..)?.first_chunk::<STEP>()?.as_chunks() else { return None };
        Some([Self(u8x16::from_array(*first)), Self(u8x16::from_array(*second))])
    }

    /// The start of a text, with zeros for the bytes beyond its end.
    fn padded_pair(text: &[u8]) -> [Self; 2] {
        let (mut bytes, length) = ([[0; WIDTH]; 2], text.len().min(STEP));
        bytes.as_flattened_mut()[..length].copy_from_slice(&text[..length]);
        bytes.map(|bytes| Self(u8x16::from_array(bytes)))
    }

    #[inline(always)]
    fn same_as(self, other: Self) -> u32 {
        self.0.simd_eq(other.0).to_bitmask()
    }

    #[inline(always)]
    pub fn equal_to(self, byte: u8) -> u32 {
        self.same_as(Self(u8x16::splat(byte)))
    }

    #[inline(always)]
    pub fn non_digits(self) -> u32 {
        (!at_most(self.0 - u8x16::splat(b'0'), 9)).to_bitmask()
    }

    /// Quotes, backslashes and control characters, which neither JSON nor a log leaves bare inside a value.
    #[inline(always)]
    pub fn specials(self) -> u32 {
        let is = |byte| self.0.simd_eq(u8x16::splat(byte));
        (is(b'"') | is(b'\\') | at_most(self.0, b' ' - 1)).to_bitmask()
    }
}

#[inline(always)]
fn at_most(bytes: u8x16, limit: u8) -> u8x16 {
    bytes.min(u8x16::splat(limit)).simd_eq(bytes)
}

/// The first place from `at` on whose byte passes `test`, or else the end of the text. A zero must pass it.
#[inline(always)]
pub(crate) fn find(text: &[u8], mut at: usize, test: impl Fn(Chunk) -> u32) -> usize {
    #[cold]
    fn in_short(rest: &[u8], test: impl Fn(Chunk) -> u32) -> usize {
        let [first, second] = Chunk::padded_pair(rest);
        (test(first) | test(second) << WIDTH).trailing_zeros() as usize
    }
    while let Some([first, second]) = Chunk::pair(text, at) {
        let found = test(first) | test(second) << WIDTH;
        if found != 0 {
            return at + found.trailing_zeros() as usize;
        }
        at += STEP;
    }
    let last = text.len().saturating_sub(STEP);
    let Some([first, second]) = Chunk::pair(text, last) else { return at + in_short(&text[at..], test) };
    let found = u64::from(test(first) | test(second) << WIDTH) | 1 << STEP;
    at + (found >> (at - last)).trailing_zeros() as usize
}

/// The value of one to eight digits, with no loop whose length the processor would have to foresee.
#[inline(always)]
pub(crate) fn short_whole_number(text: &[u8]) -> Option<i64> {
    const EACH_BYTE: u64 = u64::MAX / 255;
    let bytes = match (text.first_chunk(), text.last_chunk(), text.len()) {
        (Some(first), Some(last), length @ ..=8) => {
            u64::from(u32::from_le_bytes(*first)) | u64::from(u32::from_le_bytes(*last)) << (8 * (length - 4))
        }
        (.., length @ 1..4) => {
            [0, length / 2, length - 1].iter().fold(0, |all, &at| all | u64::from(text[at]) << (8 * at))
        }
        _ => return None,
    };
    // Zeros come in before the first digit. Then neighbours are joined: digits, pairs and fours.
    let digits = (bytes ^ (EACH_BYTE * u64::from(b'0'))) << (8 * (8 - text.len()));
    let are_digits = (digits | digits.wrapping_add(EACH_BYTE * 6)) & (EACH_BYTE * 0xf0) == 0;
    let pairs = (digits.wrapping_mul(10).wrapping_add(digits >> 8)) & 0x00ff_00ff_00ff_00ff;
    let fours = (pairs * 100 + (pairs >> 16)) & 0x0000_ffff_0000_ffff;
    are_digits.then_some(((fours & 0xffff) * 10_000 + (fours >> 32)).cast_signed())
}

/// Some bytes, ready to be compared.
#[derive(Debug)]
pub(crate) struct Literal {
    head: [Chunk; 2],
    /// A bit for each byte of the head that is in use.
    in_head: u32,
    bytes: Box<[u8]>,
}

impl Literal {
    pub fn new(bytes: &[u8]) -> Self {
        let in_head = bytes.iter().take(STEP).fold(0, |bits, _| bits << 1 | 1);
        Self { head: Chunk::padded_pair(bytes), in_head, bytes: bytes.into() }
    }

    /// Where it ends, if the text has it at `at`.
    #[inline(always)]
    pub fn end_in(&self, text: &[u8], at: usize) -> Option<usize> {
        let is_there = match Chunk::pair(text, at) {
            Some([first, second]) => {
                let same = first.same_as(self.head[0]) | second.same_as(self.head[1]) << WIDTH;
                !same & self.in_head == 0 && (self.bytes.len() <= STEP || self.starts(text, at))
            }
            None => self.starts(text, at),
        };
        is_there.then_some(at + self.bytes.len())
    }

    #[cold]
    fn starts(&self, text: &[u8], at: usize) -> bool {
        text[at..].starts_with(&self.bytes)
    }
}
