//! Numbers as strings of bits, from the lowest bit of each byte up.
//!
//! A number is written in an [exponential-Golomb code](https://en.wikipedia.org/wiki/Exponential-Golomb_coding) whose
//! order is the `width` that it is expected to have. First comes the count of its binary digits beyond that width, as
//! so many zeros and a one. Then come its digits, less the first if the count implies it. With a width of 0, the
//! number 0 takes one bit.

use super::WireError;

/// A count of this many digits or more is written as this many zeros and then a byte, so that a surprise costs little.
const ESCAPE: u32 = 5;

const CUT_SHORT: WireError = WireError("it is cut short");
const TOO_LARGE: WireError = WireError("a number is too large");

/// How many binary digits a number has.
pub fn digits(number: u128) -> u32 {
    u128::BITS - number.leading_zeros()
}

/// Moves the sign to the lowest bit, so that numbers near 0 have few digits.
pub fn zigzag(number: i128) -> u128 {
    ((number << 1) ^ (number >> 127)).cast_unsigned()
}

/// Undoes [`zigzag`].
pub fn unzigzag(number: u128) -> i128 {
    ((number >> 1) ^ (number & 1).wrapping_neg()).cast_signed()
}

/// The width to expect of a number that is too large for a Rice code of this width.
fn wider(width: u32) -> u32 {
    (width + 3).min(u128::BITS)
}

/// Appends bits. The rest of the last byte is zeros.
pub struct BitWriter<'a> {
    bytes: &'a mut Vec<u8>,
    /// The bits of the last byte that are not yet used.
    free: u32,
}

impl<'a> BitWriter<'a> {
    pub fn new(bytes: &'a mut Vec<u8>) -> Self {
        Self { bytes, free: 0 }
    }

    /// Writes the lowest `count` bits.
    pub fn bits(&mut self, mut bits: u128, mut count: u32) {
        while count > 0 {
            if self.free == 0 {
                self.bytes.push(0);
                self.free = 8;
            }
            let (taken, last) = (count.min(self.free), self.bytes.len() - 1);
            self.bytes[last] |= (bits.to_le_bytes()[0] & (u8::MAX >> (8 - taken))) << (8 - self.free);
            (bits, count, self.free) = (bits >> taken, count - taken, self.free - taken);
        }
    }

    pub fn golomb(&mut self, number: u128, width: u32) {
        let excess = digits(number).saturating_sub(width);
        if excess < ESCAPE {
            self.bits(1 << excess, excess + 1);
        } else {
            self.bits(u128::from(excess) << ESCAPE, ESCAPE + 8);
        }
        self.bits(number, width + excess.saturating_sub(1));
    }

    /// A [Rice code](https://en.wikipedia.org/wiki/Golomb_coding), which is shorter for noise of a known width. A number
    /// that is far wider goes on as any other.
    pub fn rice(&mut self, number: u128, width: u32) {
        let strides: u32 = number.unbounded_shr(width).min(ESCAPE.into()).to_le_bytes()[0].into();
        self.bits(1 << strides, ESCAPE.min(strides + 1));
        if strides < ESCAPE { self.bits(number, width) } else { self.golomb(number, wider(width)) }
    }

    /// Skips to the next whole byte, for the caller to append to.
    pub fn align(&mut self) -> &mut Vec<u8> {
        self.free = 0;
        self.bytes
    }
}

/// Reads what a [`BitWriter`] wrote.
pub struct BitReader<'a> {
    bytes: &'a [u8],
    /// What is left of the byte before `bytes`, and how many bits that is.
    pending: u8,
    left: u32,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, pending: 0, left: 0 }
    }

    /// Reads up to 128 bits.
    pub fn bits(&mut self, count: u32) -> Result<u128, WireError> {
        let (mut bits, mut read) = (0, 0);
        while read < count {
            if self.left == 0 {
                (self.pending, self.left) = (*self.bytes.split_off_first().ok_or(CUT_SHORT)?, 8);
            }
            let taken = (count - read).min(self.left);
            bits |= u128::from(self.pending & (u8::MAX >> (8 - taken))) << read;
            (self.pending, self.left, read) =
                (self.pending.unbounded_shr(taken), self.left - taken, read + taken);
        }
        Ok(bits)
    }

    /// How many zeros come before a one, up to [`ESCAPE`].
    fn zeros(&mut self) -> Result<u32, WireError> {
        let mut zeros = 0;
        while zeros < ESCAPE && self.bits(1)? == 0 {
            zeros += 1;
        }
        Ok(zeros)
    }

    pub fn rice(&mut self, width: u32) -> Result<u128, WireError> {
        match self.zeros()? {
            ESCAPE => self.golomb(wider(width)),
            strides if width + digits(strides.into()) > u128::BITS => Err(TOO_LARGE),
            strides => Ok(u128::from(strides).unbounded_shl(width) | self.bits(width)?),
        }
    }

    pub fn golomb(&mut self, width: u32) -> Result<u128, WireError> {
        let mut excess = self.zeros()?;
        if excess == ESCAPE {
            excess = self.bits(8)?.to_le_bytes()[0].into();
        }
        match width + excess {
            _ if excess == 0 => self.bits(width),
            digits @ ..=u128::BITS => Ok(1 << (digits - 1) | self.bits(digits - 1)?),
            _ => Err(TOO_LARGE),
        }
    }

    /// Skips to the next whole byte, for the caller to take bytes from.
    pub fn align(&mut self) -> Result<&mut &'a [u8], WireError> {
        self.left = 0;
        if self.pending == 0 { Ok(&mut self.bytes) } else { Err(WireError("its padding is not zeros")) }
    }

    pub fn bits_left(&self) -> usize {
        self.bytes.len().saturating_mul(8).saturating_add(self.left as usize)
    }
}
