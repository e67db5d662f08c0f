//! Differences, in about as many bits as they have.
//!
//! A difference is much as large as the last one in its place. So its width is sent as a change of width, which takes
//! one bit if there is none, and then its digits, less the leading one.

use super::WireError;

const CUT_SHORT: WireError = WireError("its numbers are cut short");

/// A place in a message, and the last number that was sent there.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Last {
    value: i128,
    width: u32,
}

/// Appends bits to a buffer, the highest of each byte first.
pub(super) struct Writer<'a> {
    bytes: &'a mut Vec<u8>,
    unused: u32,
}

impl<'a> Writer<'a> {
    pub fn new(bytes: &'a mut Vec<u8>) -> Self {
        Self { bytes, unused: 0 }
    }

    pub fn number(&mut self, value: i128, last: &mut Last) {
        let difference = zigzag(value.wrapping_sub(last.value));
        let width = u128::BITS - difference.leading_zeros();
        // Elias's gamma code: as many zeros as there are digits after the leading one.
        let change = zigzag(i128::from(width) - i128::from(last.width)) + 1;
        self.bits(change, 2 * change.ilog2() + 1);
        self.bits(difference, width.saturating_sub(1));
        *last = Last { value, width };
    }

    fn bits(&mut self, value: u128, mut count: u32) {
        while count > 0 {
            if self.unused == 0 {
                self.bytes.push(0);
                self.unused = u8::BITS;
            }
            let taken = count.min(self.unused);
            (count, self.unused) = (count - taken, self.unused - taken);
            let piece = (value >> count) as u8 & u8::MAX >> (u8::BITS - taken);
            *self.bytes.last_mut().expect("one was pushed") |= piece << self.unused;
        }
    }
}

/// Reads what a [`Writer`] wrote.
pub(super) struct Reader<'a> {
    bytes: &'a [u8],
    position: usize,
}

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, position: 0 }
    }

    pub fn number(&mut self, last: &mut Last) -> Result<i128, WireError> {
        let mut zeros = 0;
        while zeros <= u8::BITS && self.bits(1)? == 0 {
            zeros += 1;
        }
        let change = unzigzag((1 << zeros | self.bits(zeros)?) - 1);
        let width = u32::try_from(i128::from(last.width) + change).ok().filter(|width| *width <= u128::BITS);
        let width = width.ok_or(WireError("a number is too wide"))?;
        let difference = if width == 0 { 0 } else { 1 << (width - 1) | self.bits(width - 1)? };
        *last = Last { value: last.value.wrapping_add(unzigzag(difference)), width };
        Ok(last.value)
    }

    pub fn is_at_end(&self) -> bool {
        self.position.div_ceil(8) == self.bytes.len()
    }

    fn bits(&mut self, mut count: u32) -> Result<u128, WireError> {
        let mut value = 0;
        while count > 0 {
            let (byte, used) =
                (self.bytes.get(self.position / 8).ok_or(CUT_SHORT)?, self.position as u32 % 8);
            let taken = count.min(u8::BITS - used);
            value = value << taken | u128::from(byte << used >> (u8::BITS - taken));
            (count, self.position) = (count - taken, self.position + taken as usize);
        }
        Ok(value)
    }
}

/// Moves the sign to the lowest bit.
fn zigzag(value: i128) -> u128 {
    (value << 1 ^ value >> 127).cast_unsigned()
}

fn unzigzag(value: u128) -> i128 {
    (value >> 1 ^ (value & 1).wrapping_neg()).cast_signed()
}
