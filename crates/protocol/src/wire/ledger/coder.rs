//! Flags, numbers, sorted lists and text, each in about as many bits as it is surprising.
//!
//! Every method takes a value and returns one. A writer returns what it was given, and a reader ignores that and returns
//! what was written. So one function describes both directions, and they cannot drift apart.

use std::hint::select_unpredictable;

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use prefetch_index::prefetch_index;

use super::arithmetic::{Arithmetic, CHANCE_BITS, EVEN};
use crate::wire::WireError;
use crate::wire::bits::digits;

/// No frame or request may take more memory than this once it is decoded.
const FRAME_MEMORY: usize = 1 << 30;

/// A chance follows about this many of the latest decisions.
const HORIZON: u8 = 200;

/// A half, a third and so on of 2^32, rounded up. To multiply by one is as exact for a chance as to divide, and faster.
static PARTS: [u64; 256] = {
    let (mut parts, mut nth) = ([0; 256], 0);
    while nth < parts.len() {
        parts[nth] = (1_u64 << 32).div_ceil(nth as u64 + 2);
        nth += 1;
    }
    parts
};

/// A list of this many items spends a few bits to spare time on each.
pub const LONG_LIST: usize = 256;

pub const OUT_OF_RANGE: WireError = WireError("a number is out of range");

/// What a value is. Each has chances of its own for each of the circumstances that are given with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Topic {
    Kind,
    Tick,
    Flag,
    Size,
    Span,
    Count,
    Mode,
    Statement,
    Key,
    Floor,
    Records,
    Sum,
    Change,
    Text,
    Edition,
}

/// A topic, and the circumstances in which it comes up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Context(u32);

impl Topic {
    /// Each circumstance is told apart up to 255.
    pub fn given<const N: usize>(self, circumstances: [u32; N]) -> Context {
        const { assert!(N <= 3) };
        let packed = circumstances.into_iter().fold(0, |packed, it| packed << 8 | it.min(255));
        Context((self as u32) << 26 | packed)
    }
}

impl Context {
    /// Another context, for a part of the same value. There are four parts.
    pub fn part(self, part: u32) -> Self {
        Self(self.0 | part << 24)
    }
}

#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
struct Chance {
    of_yes: u16,
    seen: u8,
}

impl Chance {
    const UNKNOWN: Self = Self { of_yes: EVEN, seen: 0 };

    #[inline(always)]
    #[expect(clippy::cast_possible_truncation, reason = "a step is no longer than the way")]
    fn decide(&mut self, arithmetic: &mut Arithmetic<'_>, yes: bool) -> bool {
        let yes = arithmetic.decide(self.of_yes, yes);
        // It moves toward certainty by one part of the way in two more than it has seen, rounded up.
        let way = u64::from(select_unpredictable(yes, u16::MAX - self.of_yes, self.of_yes));
        let step = (((way + u64::from(self.seen) + 1) * PARTS[usize::from(self.seen)]) >> 32) as u16;
        self.of_yes = self.of_yes.wrapping_add(select_unpredictable(yes, step, step.wrapping_neg()));
        self.seen = HORIZON.min(self.seen + 1);
        yes
    }
}

/// What one direction of a stream has shown of each context. A context takes memory only once it has come up.
#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Chances(HashMap<Context, [Chance; 16], FixedState>);

impl Chances {
    /// Those of a stream have left the cache by its next frame, and a long frame uses most of them.
    fn prefetch(&self, frame_bytes: usize) {
        if 2 * frame_bytes > self.0.len() {
            self.0
                .values()
                .for_each(|chances| [0, 15].into_iter().for_each(|at| prefetch_index(chances, at)));
        }
    }

    #[inline]
    fn of(&mut self, context: Context) -> &mut [Chance; 16] {
        self.0.entry(context).or_insert([Chance::UNKNOWN; 16])
    }
}

/// The chance of one more stride in a gap between the numbers that are present, and the bits of its rest.
#[expect(clippy::cast_possible_truncation, reason = "a chance is below 1")]
fn stride_for(absent: u64, present: u64) -> (u16, u32) {
    const ONE: u64 = 1 << 32;
    let (mut chance, mut rest_bits) = (absent * ONE / (absent + present), 0);
    while chance > ONE / 4 * 3 {
        (chance, rest_bits) = (chance * chance / ONE, rest_bits + 1);
    }
    ((chance >> (32 - CHANCE_BITS)) as u16, rest_bits)
}

/// Writes or reads one frame.
pub struct Coder<'a> {
    arithmetic: Arithmetic<'a>,
    chances: &'a mut Chances,
    memory_left: usize,
    /// The ids that go at the end of the frame, unless each goes in its place. A reader has the first id of each one's bucket.
    pub deferred: Option<Vec<u64>>,
}

impl<'a> Coder<'a> {
    /// The bytes of a value that `code` describes. If it would not come back the same there are none, which no reader accepts.
    pub fn write<T: PartialEq>(
        chances: &'a mut Chances,
        value: &T,
        code: impl FnOnce(&mut Self) -> Result<T, WireError>,
    ) -> Vec<u8> {
        let mut coder =
            Self { arithmetic: Arithmetic::writer(), chances, memory_left: FRAME_MEMORY, deferred: None };
        let is_same = code(&mut coder).map(|read| read == *value);
        debug_assert!(matches!(is_same, Ok(true)), "it does not fit its stream: {is_same:?}");
        if matches!(is_same, Ok(true)) { coder.arithmetic.finish() } else { Vec::new() }
    }

    /// What `code` finds in exactly these bytes.
    pub fn read<T>(
        chances: &'a mut Chances,
        bytes: &'a [u8],
        code: impl FnOnce(&mut Self) -> Result<T, WireError>,
    ) -> Result<T, WireError> {
        chances.prefetch(bytes.len());
        let mut coder = Self {
            arithmetic: Arithmetic::reader(bytes),
            chances,
            memory_left: FRAME_MEMORY,
            deferred: None,
        };
        let value = code(&mut coder)?;
        (coder.arithmetic.surplus() == 0).then_some(value).ok_or(WireError("a frame has the wrong length"))
    }

    /// What `code` finds if that takes no more than this much memory, and how much it takes.
    pub fn within<T>(
        &mut self,
        memory: usize,
        code: impl FnOnce(&mut Self) -> Result<T, WireError>,
    ) -> Result<(T, usize), WireError> {
        let memory = memory.min(self.memory_left);
        self.memory_left = memory;
        Ok((code(self)?, memory - self.memory_left))
    }

    /// Allows for one more item of a list. Every loop calls it, so that a reader stops where the bytes do.
    #[inline]
    pub fn spend(&mut self, memory: usize) -> Result<(), WireError> {
        self.memory_left = self.memory_left.checked_sub(memory).ok_or(WireError("a frame is too large"))?;
        if self.arithmetic.surplus() < 0 { Err(WireError("a frame is cut short")) } else { Ok(()) }
    }

    /// As the first decision, it keeps the first byte from being 0. That takes 0.006 bits.
    pub fn avoid_zero(&mut self) -> Result<(), WireError> {
        if self.arithmetic.decide(257, false) { Err(OUT_OF_RANGE) } else { Ok(()) }
    }

    #[inline]
    pub fn flag(&mut self, context: Context, yes: bool) -> bool {
        self.chances.of(context)[0].decide(&mut self.arithmetic, yes)
    }

    /// A number of up to 4 bits, whose values have no order.
    #[inline]
    pub fn symbol(&mut self, context: Context, bits: u32, symbol: u8) -> u8 {
        let chances = self.chances.of(context);
        let path = (0..bits).rev().fold(1_u8, |path, bit| {
            let yes = chances[usize::from(path)].decide(&mut self.arithmetic, symbol >> bit & 1 == 1);
            path << 1 | u8::from(yes)
        });
        path - (1 << bits)
    }

    /// The lowest bits of a number, which nothing predicts.
    #[expect(clippy::cast_possible_truncation, reason = "only the low bits are wanted")]
    #[inline]
    pub fn bits(&mut self, mut count: u32, bits: u128) -> u128 {
        let mut read = 0;
        while count > 0 {
            let some = count.min(CHANCE_BITS);
            count -= some;
            read = read << some | u128::from(self.arithmetic.even(some, (bits >> count) as u64));
        }
        read
    }

    /// A number that is expected to have `width` binary digits. How many it has is told by steps from there.
    pub fn unsigned(&mut self, context: Context, width: u32, number: u128) -> u128 {
        let (expected, wanted) = (width.min(u128::BITS), digits(number));
        let (chances, arithmetic) = (self.chances.of(context), &mut self.arithmetic);
        let mut width = expected;
        if width > 0 && chances[0].decide(arithmetic, wanted < width) {
            width -= 1;
            while width > 0 && chances[(expected - width).min(3) as usize].decide(arithmetic, wanted < width)
            {
                width -= 1;
            }
        } else {
            while width < u128::BITS
                && chances[4 + (width - expected).min(7) as usize].decide(arithmetic, wanted > width)
            {
                width += 1;
            }
        }
        let Some(rest) = width.checked_sub(2) else { return width.into() };
        let place = 12 + width.saturating_sub(expected.max(2)).min(3) as usize;
        let second = chances[place].decide(arithmetic, number >> rest & 1 == 1);
        (2 | u128::from(second)) << rest | self.bits(rest, number)
    }

    /// The same with a sign. It takes all parts of the context but the last.
    pub fn signed(&mut self, context: Context, width: u32, number: i128) -> i128 {
        let chances = self.chances.of(context);
        if chances[0].decide(&mut self.arithmetic, number == 0) {
            0
        } else if chances[1].decide(&mut self.arithmetic, number < 0) {
            !self.unsigned(context.part(1), width, (!number).cast_unsigned()).cast_signed()
        } else {
            let above_one = number.wrapping_sub(1).cast_unsigned();
            self.unsigned(context.part(2), width, above_one).cast_signed().wrapping_add(1)
        }
    }

    /// A number that is near an earlier one, which it then replaces.
    pub fn after(&mut self, context: Context, last: &mut u64, number: u64) -> Result<u64, WireError> {
        let change = self.signed(context, 0, i128::from(number) - i128::from(*last));
        *last = change.wrapping_add((*last).into()).try_into().map_err(|_| OUT_OF_RANGE)?;
        Ok(*last)
    }

    /// The length of a list.
    pub fn count(&mut self, context: Context, count: usize) -> Result<usize, WireError> {
        self.unsigned(context, 0, count as u128).try_into().map_err(|_| OUT_OF_RANGE)
    }

    /// A list whose items `code` describes. A reader's items are `None`.
    pub fn list<T, U>(
        &mut self,
        context: Context,
        items: &[T],
        mut code: impl FnMut(&mut Self, Option<&T>) -> Result<U, WireError>,
    ) -> Result<Vec<U>, WireError> {
        (0..self.count(context, items.len())?)
            .map(|at| self.spend(size_of::<U>()).and_then(|()| code(self, items.get(at))))
            .collect()
    }

    /// Some of the numbers below `range`, in order. Any such set of the same size takes about as many bits.
    pub fn subset(&mut self, context: Context, range: u64, members: &[u32]) -> Result<Vec<u32>, WireError> {
        let count = if range == 0 { 0 } else { self.count(context, members.len())? };
        let mut absent = range.min(1 << u32::BITS).checked_sub(count as u64).ok_or(OUT_OF_RANGE)?;
        let (mut read, mut next, mut stride) = (Vec::new(), 0, (0, 0));
        for at in 0..count {
            self.spend(size_of::<u32>())?;
            let member = members.get(at).map_or(0, |&member| u64::from(member));
            if count - at < LONG_LIST || at.is_multiple_of(LONG_LIST / 4) {
                stride = stride_for(absent, (count - at) as u64);
            }
            let gap = self.gap(absent, stride, member.saturating_sub(next))?;
            read.push((next + gap).try_into().map_err(|_| OUT_OF_RANGE)?);
            (next, absent) = (next + gap + 1, absent - gap);
        }
        Ok(read)
    }

    /// How many numbers are absent before the next that is present. It is geometric, and told in whole strides and a rest.
    #[expect(clippy::cast_possible_truncation, reason = "a rest is below 2^32")]
    #[inline]
    fn gap(&mut self, absent: u64, (chance, rest_bits): (u16, u32), gap: u64) -> Result<u64, WireError> {
        let mut strides = 0;
        while strides < absent >> rest_bits && self.arithmetic.decide(chance, gap >> rest_bits > strides) {
            self.spend(0)?;
            strides += 1;
        }
        let gap = strides << rest_bits | self.bits(rest_bits, gap.into()) as u64;
        if gap <= absent { Ok(gap) } else { Err(OUT_OF_RANGE) }
    }

    /// Bytes that are much like earlier ones, which they then replace.
    pub fn text(&mut self, last: &mut Vec<u8>, text: &[u8]) -> Result<(), WireError> {
        let (mut at, mut was_same) = (0, true);
        *last = self.list(Topic::Text.given([0, 0]), text, |coder, byte| {
            let (byte, earlier) = (byte.copied().unwrap_or(0), last.get(at).copied().unwrap_or(0));
            let place = u32::try_from(at).map_or(u32::MAX, |at| at.min(31));
            at += 1;
            was_same = coder.flag(Topic::Text.given([1 + u32::from(was_same), place]), byte == earlier);
            if was_same {
                return Ok(earlier);
            }
            let high = coder.symbol(Topic::Text.given([3, 0]), 4, byte >> 4);
            Ok(high << 4 | coder.symbol(Topic::Text.given([4, high.into()]), 4, byte & 15))
        })?;
        Ok(())
    }
}
