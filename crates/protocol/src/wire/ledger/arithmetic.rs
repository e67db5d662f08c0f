//! A binary arithmetic coder with no carry. It uses only integers, so every machine gives the same bytes.

use std::hint::select_unpredictable;

/// A chance is a number of parts in 2 to this power.
pub const CHANCE_BITS: u32 = 16;

/// An even chance.
pub const EVEN: u16 = 1 << (CHANCE_BITS - 1);

/// Nothing is taken to be surer than this, so a byte holds at most 11,400 decisions.
const LEAST_CHANCE: u16 = 32;

/// A reader looks this many bytes beyond those that the writer had written at the same decision.
const LOOKAHEAD: usize = 8;

/// Writes decisions, or reads them.
pub struct Arithmetic<'a> {
    /// The bytes that are not yet settled, as a fraction, lie from `low` to `high`. Their first bytes differ.
    low: u64,
    high: u64,
    end: End<'a>,
}

enum End<'a> {
    Writer(Vec<u8>),
    /// `next` holds the last of the `taken` bytes. Those beyond the end are zeros.
    Reader {
        bytes: &'a [u8],
        taken: usize,
        next: u64,
    },
}

impl<'a> Arithmetic<'a> {
    pub fn writer() -> Self {
        Self { low: 0, high: u64::MAX, end: End::Writer(Vec::new()) }
    }

    pub fn reader(bytes: &'a [u8]) -> Self {
        let next = u64::from_be_bytes(std::array::from_fn(|at| bytes.get(at).copied().unwrap_or(0)));
        Self { low: 0, high: u64::MAX, end: End::Reader { bytes, taken: LOOKAHEAD, next } }
    }

    /// A writer writes `yes` and returns it. A reader ignores it, and returns what was written.
    #[inline(always)]
    pub fn decide(&mut self, chance_of_yes: u16, yes: bool) -> bool {
        let chance = chance_of_yes.clamp(LEAST_CHANCE, LEAST_CHANCE.wrapping_neg());
        let middle = self.low + ((self.high - self.low) >> CHANCE_BITS) * u64::from(chance);
        let yes = match self.end {
            End::Writer(_) => yes,
            End::Reader { next, .. } => next <= middle,
        };
        (self.low, self.high) = (
            select_unpredictable(yes, self.low, middle.wrapping_add(1)),
            select_unpredictable(yes, middle, self.high),
        );
        self.shift();
        yes
    }

    /// The same for the lowest bits of a number, up to [`CHANCE_BITS`] of them, each with an even chance.
    #[inline]
    pub fn even(&mut self, count: u32, bits: u64) -> u64 {
        let (width, last) = ((self.high - self.low) >> count, (1 << count) - 1);
        if width == 0 {
            return (0..count)
                .rev()
                .fold(0, |read, bit| read << 1 | u64::from(self.decide(EVEN, bits >> bit & 1 == 1)));
        }
        let bits = match self.end {
            End::Writer(_) => bits & last,
            End::Reader { next, .. } => ((next - self.low) / width).min(last),
        };
        self.low += bits * width;
        self.high = if bits == last { self.high } else { self.low + (width - 1) };
        self.shift();
        bits
    }

    /// Writes or passes the bytes that are settled.
    #[inline(always)]
    fn shift(&mut self) {
        if (self.low ^ self.high) >> 56 == 0 {
            self.shift_bytes();
        }
    }

    #[inline(never)]
    fn shift_bytes(&mut self) {
        while (self.low ^ self.high) >> 56 == 0 {
            match &mut self.end {
                End::Writer(bytes) => bytes.push(self.low.to_be_bytes()[0]),
                End::Reader { bytes, taken, next } => {
                    *next = *next << 8 | u64::from(bytes.get(*taken).copied().unwrap_or(0));
                    *taken += 1;
                }
            }
            (self.low, self.high) = (self.low << 8, self.high << 8 | 0xff);
        }
    }

    /// How many bytes a reader has beyond those that a writer would give for the decisions so far. It is negative once
    /// the reader is making decisions up, and always 0 for a writer.
    pub fn surplus(&self) -> isize {
        match self.end {
            End::Writer(_) => 0,
            End::Reader { bytes, taken, .. } => {
                (bytes.len() + LOOKAHEAD - 1).wrapping_sub(taken).cast_signed()
            }
        }
    }

    /// What a writer has written. It is never empty.
    pub fn finish(self) -> Vec<u8> {
        let End::Writer(mut bytes) = self.end else { return Vec::new() };
        bytes.push(self.low.to_be_bytes()[0] + 1);
        bytes
    }
}
