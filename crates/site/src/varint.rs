//! Integers in as few bytes as they need (LEB128), for panes in memory and frames on disk.
//!
//! Readers take what they read off the front of the slice, and give `None` if it ends too soon.

#[inline]
pub fn put(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value.to_le_bytes()[0] | 0x80);
        value >>= 7;
    }
    out.push(value.to_le_bytes()[0]);
}

#[inline]
pub fn take(bytes: &mut &[u8]) -> Option<u64> {
    take_wide(bytes)?.try_into().ok()
}

/// Zigzag coded, so that small negative values are short too.
#[inline]
#[expect(clippy::cast_possible_truncation, reason = "the loop leaves no more than 64 bits")]
pub fn put_signed(out: &mut Vec<u8>, value: i128) {
    let mut rest = ((value << 1) ^ (value >> 127)).cast_unsigned();
    while rest > u128::from(u64::MAX) {
        out.push(rest.to_le_bytes()[0] | 0x80);
        rest >>= 7;
    }
    put(out, rest as u64);
}

#[inline]
pub fn take_signed(bytes: &mut &[u8]) -> Option<i128> {
    let zigzag = take_wide(bytes)?;
    Some((zigzag >> 1).cast_signed() ^ -(zigzag & 1).cast_signed())
}

#[inline]
fn take_wide(bytes: &mut &[u8]) -> Option<u128> {
    // Most sums over one tick fit in three bytes, and 128-bit shifts are slow.
    match **bytes {
        [low @ ..0x80, ref rest @ ..] => {
            *bytes = rest;
            Some(low.into())
        }
        [low, high @ ..0x80, ref rest @ ..] => {
            *bytes = rest;
            Some((u32::from(low & 0x7f) | u32::from(high) << 7).into())
        }
        [low, middle, high @ ..0x80, ref rest @ ..] => {
            *bytes = rest;
            Some((u32::from(low & 0x7f) | u32::from(middle & 0x7f) << 7 | u32::from(high) << 14).into())
        }
        _ => take_long(bytes),
    }
}

fn take_long(bytes: &mut &[u8]) -> Option<u128> {
    let mut value = 0;
    for shift in (0..u128::BITS).step_by(7) {
        let byte = *bytes.split_off_first()?;
        value |= u128::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

/// Bytes, with their length first.
#[inline]
pub fn put_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    put(out, bytes.len() as u64);
    out.extend_from_slice(bytes);
}

#[inline]
pub fn take_bytes<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take(bytes)?.try_into().ok()?;
    bytes.split_off(..length)
}
