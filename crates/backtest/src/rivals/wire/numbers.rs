//! Numbers through a range coder, with probabilities that both ends of a link learn as they go.
//!
//! One function both writes and reads: it takes a value and returns it, and a [`Reader`] ignores what it is given and
//! returns what it finds. So the two ends cannot come to learn differently.

use std::borrow::Borrow;
use std::num::NonZeroU16;

use constriction::backends::Cursor;
use constriction::stream::model::{DecoderModel, EncoderModel, EntropyModel, UniformModel};
use constriction::stream::queue::{RangeDecoder, RangeEncoder};
use constriction::stream::{Decode, Encode};

/// Probabilities are whole numbers of this many bits.
const PRECISION: usize = 16;
/// A number is rounded to one of the steps from `-REACH` to `REACH`, or else is the one further symbol, `ESCAPE`.
const REACH: u8 = 7;
const ESCAPE: u8 = 2 * REACH + 1;
const SYMBOLS: usize = ESCAPE as usize + 1;

/// Either direction of the range coder.
pub(super) trait Coder {
    /// Carries one symbol.
    fn symbol(&mut self, odds: &Odds, symbol: u8) -> u8;

    /// Carries up to eight bits, all equally likely.
    fn few_bits(&mut self, count: u32, bits: u8) -> u8;

    /// Carries the lowest `count` bits.
    fn bits(&mut self, count: u32, bits: u128) -> u128 {
        let byte = |at: u32| {
            let count = (count - at).min(8);
            u128::from(self.few_bits(count, (bits >> at).to_le_bytes()[0] & (u8::MAX >> (8 - count)))) << at
        };
        (0..count).step_by(8).map(byte).sum()
    }

    /// Carries the absolute value of a number whose count of digits is known.
    fn size(&mut self, digit_count: u8, number: i128) -> i128 {
        let rest = u32::from(digit_count).checked_sub(1);
        rest.map_or(0, |rest| (1 << rest | self.bits(rest, number.unsigned_abs())).cast_signed())
    }

    /// Carries a number of which nothing is known: its count of digits, its sign, and its digits.
    fn surprise(&mut self, number: i128) -> i128 {
        let count = self.few_bits(7, digit_count(number));
        let is_negative = self.few_bits(1, (number < 0).into()) == 1;
        self.size(count, number) * if is_negative { -1 } else { 1 }
    }
}

fn digit_count(number: i128) -> u8 {
    (u128::BITS - number.unsigned_abs().leading_zeros()).to_le_bytes()[0]
}

#[derive(Default)]
pub(super) struct Writer(RangeEncoder<u16, u64>);

impl Writer {
    pub fn finish(self) -> Vec<u8> {
        Vec::from(self.0).into_iter().flat_map(u16::to_be_bytes).collect()
    }
}

impl Coder for Writer {
    #[inline]
    fn symbol(&mut self, odds: &Odds, symbol: u8) -> u8 {
        self.0.encode_symbol(symbol, odds).expect("every symbol has some probability");
        symbol
    }

    fn few_bits(&mut self, count: u32, bits: u8) -> u8 {
        self.0.encode_symbol(usize::from(bits), even_odds(count)).expect("there are no more bits than that");
        bits
    }
}

pub(super) struct Reader(RangeDecoder<u16, u64, Cursor<u16, Vec<u16>>>);

impl Reader {
    pub fn new(bytes: &[u8]) -> Self {
        let words: Vec<_> = bytes.as_chunks().0.iter().copied().map(u16::from_be_bytes).collect();
        let Ok(decoder) = RangeDecoder::from_compressed(words);
        Self(decoder)
    }
}

impl Coder for Reader {
    #[inline]
    fn symbol(&mut self, odds: &Odds, _: u8) -> u8 {
        self.0.decode_symbol(odds).expect("a writer wrote this")
    }

    fn few_bits(&mut self, count: u32, _: u8) -> u8 {
        self.0.decode_symbol(even_odds(count)).expect("a writer wrote this").to_le_bytes()[0]
    }
}

fn even_odds(bits: u32) -> UniformModel<u16, PRECISION> {
    UniformModel::new(1 << bits)
}

/// How likely each symbol is, going by those that came before.
#[derive(Clone, Debug)]
pub(super) struct Odds {
    /// For each symbol, the probability of it or a lower one, as a part of `WHOLE`.
    up_to: [i32; SYMBOLS],
    seen: u16,
}

impl Odds {
    /// They are learnt more finely than they are used.
    const FINE_BITS: u32 = 12;
    /// Each symbol also has the least probability that there is, which this leaves room for.
    const WHOLE: i32 = ((1 << PRECISION) - (ESCAPE as i32 + 1)) << Self::FINE_BITS;
    /// The first guess counts for this many symbols, and about the last `MEMORY` are remembered.
    const FIRST_GUESS: u16 = 16;
    const MEMORY: u16 = 2_048;

    /// The first guess is a bell around 0.
    fn new() -> Self {
        const UP_TO_PER_MILLE: [i32; SYMBOLS] =
            [4, 12, 28, 60, 120, 225, 380, 610, 765, 870, 930, 962, 978, 986, 990, 1_000];
        let mut up_to = UP_TO_PER_MILLE.map(|part| part * (Self::WHOLE / 1_000));
        up_to[SYMBOLS - 1] = Self::WHOLE;
        Self { up_to, seen: Self::FIRST_GUESS }
    }

    #[inline]
    fn learn(&mut self, symbol: u8) {
        let rate = self.seen.ilog2();
        for (other, up_to) in (0..).zip(&mut self.up_to) {
            let target = if other >= i32::from(symbol) { Self::WHOLE } else { 0 };
            *up_to += (target - *up_to) >> rate;
        }
        self.seen = (self.seen + 1).min(Self::MEMORY);
    }

    /// Where the symbol's part of the coder's range ends.
    #[inline]
    fn end(&self, symbol: u8) -> i32 {
        (self.up_to[usize::from(symbol)] >> Self::FINE_BITS) + i32::from(symbol) + 1
    }

    /// Where that part begins, and its width.
    #[inline]
    fn part(&self, symbol: u8) -> (u16, NonZeroU16) {
        let start = symbol.checked_sub(1).map_or(0, |before| self.end(before));
        let width = u16::try_from(self.end(symbol) - start).ok().and_then(NonZeroU16::new);
        u16::try_from(start).ok().zip(width).expect("the parts are in order, and none is empty")
    }
}

impl EntropyModel<PRECISION> for Odds {
    type Symbol = u8;
    type Probability = u16;
}

impl EncoderModel<PRECISION> for Odds {
    #[inline]
    fn left_cumulative_and_probability(&self, symbol: impl Borrow<u8>) -> Option<(u16, NonZeroU16)> {
        Some(self.part(*symbol.borrow()))
    }
}

impl DecoderModel<PRECISION> for Odds {
    #[inline]
    fn quantile_function(&self, quantile: u16) -> (u8, u16, NonZeroU16) {
        let ends_before = |symbol| i32::from(self.end(symbol) <= i32::from(quantile));
        let symbol = (0..ESCAPE + 1).map(ends_before).sum::<i32>().to_le_bytes()[0];
        let (start, width) = self.part(symbol);
        (symbol, start, width)
    }
}

/// A series of numbers around 0 that are alike, such as the errors of one prediction.
///
/// Each is rounded to a step that suits their usual size. The step is a symbol with learnt odds, and what the rounding
/// lost is sent as it is.
#[derive(Clone, Debug)]
pub(super) struct Series {
    usual_size: f32,
    seen: f32,
    memory: f32,
    /// For a usual size of up to one and a half steps, and for one of more.
    odds: [Odds; 2],
}

impl Series {
    /// Its usual size is that of about the last `memory` numbers.
    pub fn new(memory: u16) -> Self {
        Self { usual_size: 0.0, seen: 0.0, memory: memory.into(), odds: [Odds::new(), Odds::new()] }
    }

    #[inline]
    pub fn code(&mut self, coder: &mut impl Coder, number: i128) -> i128 {
        let size = half_octaves(self.usual_size).saturating_sub(1);
        let (shift, odds) = (u32::from(size / 2), &mut self.odds[usize::from(size % 2)]);
        let half_step = (1 << shift) >> 1;
        let symbol = u8::try_from(((number + half_step) >> shift) + i128::from(REACH));
        let symbol = coder.symbol(odds, symbol.map_or(ESCAPE, |symbol| symbol.min(ESCAPE)));
        odds.learn(symbol);
        let steps = i128::from(symbol) - i128::from(REACH);
        let number = match (symbol, shift) {
            (ESCAPE, _) => coder.surprise(number),
            (_, 0) => steps,
            _ => {
                (steps << shift) + coder.bits(shift, (number + half_step).cast_unsigned()).cast_signed()
                    - half_step
            }
        };
        self.seen = (self.seen + 1.0).min(self.memory);
        // The small addend keeps a long run of zeros from reaching subnormal numbers, which are slow.
        self.usual_size += (roughly(number).abs() + 1e-9 - self.usual_size) / self.seen;
        number
    }

    /// Carries a number from a series of any sizes: its count of digits has learnt odds, and the digits go as they are.
    pub fn digits(&mut self, coder: &mut impl Coder, number: i128) -> i128 {
        let count = self.code(coder, i128::from(digit_count(number)) * number.signum());
        count.signum() * coder.size(count.unsigned_abs().to_le_bytes()[0], number)
    }

    /// Carries the length of a list.
    pub fn length(&mut self, coder: &mut impl Coder, length: usize) -> usize {
        usize::try_from(self.code(coder, length as i128)).expect("a writer wrote a length")
    }
}

/// 0 below 1, and then 1 from 1, 2 from 1.5, 3 from 2, 4 from 3, and so on.
#[inline]
pub(super) fn half_octaves(size: f32) -> u16 {
    const ONE: u32 = 1f32.to_bits() >> 22;
    u16::try_from((size.abs().to_bits() >> 22).saturating_sub(ONE - 1)).expect("ten bits are left")
}

/// The nearest `f32`. The processor converts only 64 bits by itself.
#[inline]
pub(super) fn roughly(number: i128) -> f32 {
    #[cold]
    #[inline(never)]
    fn slowly(number: i128) -> f32 {
        number as f32
    }
    i64::try_from(number).map_or_else(|_| slowly(number), |number| number as f32)
}

/// The nearest whole number, within 64 bits. A prediction that is not a number gives 0.
#[inline]
#[expect(
    clippy::cast_possible_truncation,
    reason = "any prediction is right, so long as both ends make the same one"
)]
pub(super) fn whole(prediction: f32) -> i128 {
    ((prediction + 0.5f32.copysign(prediction)) as i64).into()
}
