//! Flags, numbers, sorted lists and text, each in about as many bits as it is surprising.
//!
//! Every method takes a value and returns one. A writer returns what it was given, and a reader ignores that and returns
//! what was written. So one function describes both directions, and they cannot drift apart.

use super::arithmetic::{Arithmetic, CHANCE_BITS, Reader, Way, Writer};
use super::chances::{Chance, Chances, Context, FOR_NUMBER, FOR_SIGN, FOR_SIGNED, Topic};
use crate::wire::WireError;
use crate::wire::bits::digits;

/// No frame or request may take more memory than this once it is decoded.
const FRAME_MEMORY: usize = 1 << 30;

/// A list of this many items spends a few bits to spare time on each.
pub const LONG_LIST: usize = 256;

pub const OUT_OF_RANGE: WireError = WireError("a number is out of range");

/// The chance of one more stride in a gap between the numbers that are present, and the bits of its rest.
#[expect(clippy::cast_possible_truncation, reason = "a chance is below 1")]
#[inline]
fn stride_for(absent: u64, present: u64) -> (u16, u32) {
    const ONE: u64 = 1 << 32;
    let (mut chance, mut rest_bits) = (absent * ONE / (absent + present), 0);
    while chance > ONE / 4 * 3 {
        (chance, rest_bits) = (chance * chance / ONE, rest_bits + 1);
    }
    ((chance >> (32 - CHANCE_BITS)) as u16, rest_bits)
}

#[expect(clippy::cast_possible_truncation, reason = "only the low bits are wanted")]
#[inline(always)]
fn even(arithmetic: &mut Arithmetic<impl Way>, mut count: u32, bits: u128) -> u128 {
    let mut read = 0;
    while count > 0 {
        let some = count.min(CHANCE_BITS);
        count -= some;
        read = read << some | u128::from(arithmetic.even(some, (bits >> count) as u64));
    }
    read
}

/// How many digits a number has is told by steps from the `width` that is expected.
#[inline(always)]
fn unsigned(
    arithmetic: &mut Arithmetic<impl Way>,
    chances: &mut [Chance; FOR_NUMBER],
    width: u32,
    number: u128,
) -> u128 {
    let (expected, wanted) = (width.min(u128::BITS), digits(number));
    let mut width = expected;
    if width > 0 && chances[0].decide(arithmetic, wanted < width) {
        width -= 1;
        while width > 0 && chances[(expected - width).min(3) as usize].decide(arithmetic, wanted < width) {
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
    let second = chances[place].toss(arithmetic, number >> rest & 1 == 1);
    (2 | u128::from(second)) << rest | even(arithmetic, rest, number)
}

/// A sign, and how far the number is beyond 1 or -1. No processor can foresee the sign, so nothing branches on it.
#[inline(never)]
fn nonzero(
    arithmetic: &mut Arithmetic<impl Way>,
    chances: &mut [Chance; FOR_SIGNED],
    width: u32,
    number: i128,
) -> i128 {
    let is_below = chances[1].toss(arithmetic, number < 0);
    let (by_sign, _) = chances[FOR_SIGN..].as_chunks_mut();
    let beyond = number.unsigned_abs().wrapping_sub(1);
    let beyond = unsigned(arithmetic, &mut by_sign[usize::from(!is_below)], width, beyond).cast_signed();
    (beyond ^ -i128::from(is_below)).wrapping_add((!is_below).into())
}

/// Writes or reads one frame.
pub struct Coder<'a, W> {
    arithmetic: Arithmetic<W>,
    chances: &'a mut Chances,
    memory_left: usize,
    /// The ids that go at the end of the frame, unless each goes in its place. A reader has the first id of each one's bucket.
    pub deferred: Option<Vec<u64>>,
}

impl<'a> Coder<'a, Writer> {
    /// The bytes of a value that `code` describes. If it would not come back the same there are none, which no reader accepts.
    pub fn write<T: PartialEq>(
        chances: &'a mut Chances,
        value: &T,
        code: impl FnOnce(&mut Self) -> Result<T, WireError>,
    ) -> Vec<u8> {
        chances.prefetch();
        let mut coder =
            Self { arithmetic: Arithmetic::writer(), chances, memory_left: FRAME_MEMORY, deferred: None };
        let is_same = code(&mut coder).map(|read| read == *value);
        debug_assert!(matches!(is_same, Ok(true)), "it does not fit its stream: {is_same:?}");
        if matches!(is_same, Ok(true)) { coder.arithmetic.finish() } else { Vec::new() }
    }
}

impl<'a> Coder<'a, Reader<'a>> {
    /// What `code` finds in exactly these bytes.
    pub fn read<T>(
        chances: &'a mut Chances,
        bytes: &'a [u8],
        code: impl FnOnce(&mut Self) -> Result<T, WireError>,
    ) -> Result<T, WireError> {
        chances.prefetch();
        let mut coder = Self {
            arithmetic: Arithmetic::reader(bytes),
            chances,
            memory_left: FRAME_MEMORY,
            deferred: None,
        };
        let value = code(&mut coder)?;
        (coder.arithmetic.surplus() == 0).then_some(value).ok_or(WireError("a frame has the wrong length"))
    }
}

impl<W: Way> Coder<'_, W> {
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

    /// What a writer has to write. A reader would ignore it, and so does not work it out.
    #[inline(always)]
    pub fn written<T>(&mut self, value: impl FnOnce() -> Option<T>) -> Option<T> {
        if W::WRITES { value() } else { None }
    }

    /// How many bytes a reader has yet to read.
    pub fn bytes_left(&self) -> usize {
        self.arithmetic.surplus().try_into().unwrap_or(0)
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

    #[inline(always)]
    pub fn flag(&mut self, context: Context, yes: bool) -> bool {
        self.chances.of::<1>(context)[0].decide(&mut self.arithmetic, yes)
    }

    /// One of `N` values that have no order. `N` is a power of 2, up to 16.
    #[inline(always)]
    pub fn symbol<const N: usize>(&mut self, context: Context, symbol: u8) -> u8 {
        let (chances, mut path) = (self.chances.of::<N>(context), 1_u8);
        for bit in (0..N.ilog2()).rev() {
            let yes = chances[usize::from(path)].decide(&mut self.arithmetic, symbol >> bit & 1 == 1);
            path = path << 1 | u8::from(yes);
        }
        path - (1 << N.ilog2())
    }

    /// The lowest bits of a number, which nothing predicts.
    #[inline]
    pub fn bits(&mut self, count: u32, bits: u128) -> u128 {
        even(&mut self.arithmetic, count, bits)
    }

    /// A number that is expected to have `width` binary digits.
    pub fn unsigned(&mut self, context: Context, width: u32, number: u128) -> u128 {
        unsigned(&mut self.arithmetic, self.chances.of(context), width, number)
    }

    /// The same with a sign.
    #[inline(always)]
    pub fn signed(&mut self, context: Context, width: u32, number: i128) -> i128 {
        let chances = self.chances.of::<FOR_SIGNED>(context);
        if chances[0].decide(&mut self.arithmetic, number == 0) {
            return 0;
        }
        nonzero(&mut self.arithmetic, chances, width, number)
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
        let mut read = Vec::with_capacity(members.len());
        self.members(context, range, members.iter().copied(), |member| read.push(member))?;
        Ok(read)
    }

    /// The same, but it gives each to `take` as soon as it is known.
    #[inline(always)]
    pub fn members(
        &mut self,
        context: Context,
        range: u64,
        mut members: impl ExactSizeIterator<Item = u32>,
        mut take: impl FnMut(u32),
    ) -> Result<(), WireError> {
        let count = if range == 0 { 0 } else { self.count(context, members.len())? };
        let mut absent = range.min(1 << u32::BITS).checked_sub(count as u64).ok_or(OUT_OF_RANGE)?;
        let (mut next, mut stride) = (0, (0, 0));
        for at in 0..count {
            self.spend(size_of::<u32>())?;
            let member = self.written(|| members.next()).map_or(0, u64::from);
            if count - at < LONG_LIST || at.is_multiple_of(LONG_LIST / 4) {
                stride = stride_for(absent, (count - at) as u64);
            }
            let gap = self.gap(absent, stride, member.saturating_sub(next))?;
            take((next + gap).try_into().map_err(|_| OUT_OF_RANGE)?);
            (next, absent) = (next + gap + 1, absent - gap);
        }
        Ok(())
    }

    /// How many numbers are absent before the next that is present. It is geometric, and told in whole strides and a rest.
    #[expect(clippy::cast_possible_truncation, reason = "a rest is below 2^32")]
    #[inline(always)]
    fn gap(&mut self, absent: u64, (chance, rest_bits): (u16, u32), gap: u64) -> Result<u64, WireError> {
        let mut strides = 0;
        while strides < absent >> rest_bits && self.arithmetic.decide(chance, gap >> rest_bits > strides) {
            self.spend(0)?;
            strides += 1;
        }
        let gap = strides << rest_bits | even(&mut self.arithmetic, rest_bits, gap.into()) as u64;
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
            let high = coder.symbol::<16>(Topic::Text.given([3, 0]), byte >> 4);
            Ok(high << 4 | coder.symbol::<16>(Topic::Text.given([4, high.into()]), byte & 15))
        })?;
        Ok(())
    }
}
