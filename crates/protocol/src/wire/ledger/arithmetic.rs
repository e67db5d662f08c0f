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

/// Writes decisions, or reads them. Each way is compiled by itself, so a reader spends nothing on the values that it
/// ignores.
pub struct Arithmetic<D> {
    /// The bytes that are not yet settled, as a fraction, lie from `low` to `low + span`. The first bytes of those differ.
    low: u64,
    span: u64,
    way: D,
}

/// Writing, or reading.
pub trait Way {
    const WRITES: bool;

    /// How far the bytes lie above `low`, which only a reader knows.
    fn lead(&mut self) -> Option<&mut u64>;

    /// The next byte is settled.
    fn settle(&mut self, byte: u8);

    /// How many bytes a reader has beyond those that a writer would give for the decisions so far. It is negative once
    /// the reader is making decisions up, and always 0 for a writer.
    fn surplus(&self) -> isize;
}

pub struct Writer(Vec<u8>);

impl Way for Writer {
    const WRITES: bool = true;

    fn lead(&mut self) -> Option<&mut u64> {
        None
    }

    #[inline(always)]
    fn settle(&mut self, byte: u8) {
        self.0.push(byte);
    }

    fn surplus(&self) -> isize {
        0
    }
}

/// `lead` is of the last of the `taken` bytes. Those beyond the end are zeros.
pub struct Reader<'a> {
    bytes: &'a [u8],
    taken: usize,
    lead: u64,
}

impl Way for Reader<'_> {
    const WRITES: bool = false;

    fn lead(&mut self) -> Option<&mut u64> {
        Some(&mut self.lead)
    }

    #[inline(always)]
    fn settle(&mut self, _: u8) {
        self.lead = self.lead << 8 | u64::from(self.bytes.get(self.taken).copied().unwrap_or(0));
        self.taken += 1;
    }

    fn surplus(&self) -> isize {
        (self.bytes.len() + LOOKAHEAD - 1).wrapping_sub(self.taken).cast_signed()
    }
}

impl Arithmetic<Writer> {
    pub fn writer() -> Self {
        Self { low: 0, span: u64::MAX, way: Writer(Vec::new()) }
    }

    /// What it has written. It is never empty.
    pub fn finish(self) -> Vec<u8> {
        let Writer(mut bytes) = self.way;
        bytes.push(self.low.to_be_bytes()[0] + 1);
        bytes
    }
}

impl<'a> Arithmetic<Reader<'a>> {
    pub fn reader(bytes: &'a [u8]) -> Self {
        let lead = u64::from_be_bytes(std::array::from_fn(|at| bytes.get(at).copied().unwrap_or(0)));
        Self { low: 0, span: u64::MAX, way: Reader { bytes, taken: LOOKAHEAD, lead } }
    }
}

impl<D: Way> Arithmetic<D> {
    /// A writer writes `yes` and returns it. A reader ignores it, and returns what was written.
    #[inline(always)]
    pub fn decide(&mut self, chance_of_yes: u16, yes: bool) -> bool {
        let (middle, yes) = self.split(chance_of_yes, yes);
        if yes {
            self.take(middle, true)
        } else {
            self.take(middle, false)
        }
        yes
    }

    /// The first half of that: where the span is split, and the outcome.
    #[inline(always)]
    pub fn split(&mut self, chance_of_yes: u16, yes: bool) -> (u64, bool) {
        let chance = chance_of_yes.clamp(LEAST_CHANCE, LEAST_CHANCE.wrapping_neg());
        let middle = (self.span >> CHANCE_BITS) * u64::from(chance);
        (middle, self.way.lead().map_or(yes, |lead| *lead <= middle))
    }

    /// The second half.
    #[inline(always)]
    pub fn take(&mut self, middle: u64, yes: bool) {
        let span = select_unpredictable(yes, middle, self.span - middle - 1);
        self.narrow(select_unpredictable(yes, 0, middle + 1), span);
    }

    /// The same for the lowest bits of a number, up to [`CHANCE_BITS`] of them, each with an even chance.
    #[inline(always)]
    pub fn even(&mut self, count: u32, bits: u64) -> u64 {
        let (width, last) = (self.span >> count, (1 << count) - 1);
        if width == 0 {
            return self.even_in_turn(count, bits);
        }
        let bits = self.way.lead().map_or(bits & last, |lead| (*lead / width).min(last));
        self.narrow(bits * width, select_unpredictable(bits == last, self.span - bits * width, width - 1));
        bits
    }

    #[cold]
    fn even_in_turn(&mut self, count: u32, bits: u64) -> u64 {
        (0..count).rev().fold(0, |read, bit| read << 1 | u64::from(self.decide(EVEN, bits >> bit & 1 == 1)))
    }

    /// The bytes lie in a span that begins so far above `low`. It writes or passes those that are then settled.
    #[inline(always)]
    fn narrow(&mut self, above: u64, span: u64) {
        (self.low, self.span) = (self.low + above, span);
        if let Some(lead) = self.way.lead() {
            *lead -= above;
        }
        while (self.low ^ (self.low + self.span)) >> 56 == 0 {
            self.way.settle(self.low.to_be_bytes()[0]);
            (self.low, self.span) = (self.low << 8, self.span << 8 | 0xff);
        }
    }

    /// See [`Way::surplus`].
    pub fn surplus(&self) -> isize {
        self.way.surplus()
    }
}
