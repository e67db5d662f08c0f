//! Exact decimal numbers, and the rounding of a field's text to its `decimals`.

use std::fmt;

/// The number `units × 10^-decimals`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Decimal {
    /// The count of `10^-decimals`. Never `i64::MIN`.
    pub units: i64,
    /// How many decimal places there are.
    pub decimals: u8,
}

/// Why a text gave no [`Decimal`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NumberError {
    /// It is not a decimal number.
    Malformed,
    /// Its units do not fit in 64 bits.
    TooLarge,
}

impl Decimal {
    /// The most decimal places: with more, not even 1 would fit.
    pub const MAX_DECIMALS: u8 = 18;

    /// Rounds a text such as `-12.5e3` to `decimals` places, half to even. No floating point is involved,
    /// so `2.675` is a tie, as written.
    #[inline]
    pub fn round(text: &[u8], decimals: u8) -> Result<Self, NumberError> {
        match Self::plain(text, decimals) {
            Some(units) => Ok(Self { units, decimals }),
            None => Digits::split(text)?.round(decimals),
        }
    }

    /// The usual case in one pass: a short number with no sign, no exponent and nothing to round off.
    #[inline]
    fn plain(text: &[u8], decimals: u8) -> Option<i64> {
        let (mut units, mut places) = (0, None);
        for (at, &byte) in text.iter().enumerate() {
            match byte {
                b'0'..=b'9' if at < Self::MAX_DECIMALS.into() => units = units * 10 + i64::from(byte - b'0'),
                b'.' if at > 0 && places.is_none() => places = Some(text.len() - at - 1),
                _ => return None,
            }
        }
        let missing = usize::from(decimals).checked_sub(places.unwrap_or(0)).filter(|_| !text.is_empty())?;
        (0..missing).try_fold(units, |units: i64, _| units.checked_mul(10))
    }

    /// The number that a text spells, if it can be held with nothing rounded off.
    pub(crate) fn exact(text: &str) -> Option<Self> {
        let digits = Digits::split(text.as_bytes()).ok()?;
        let decimals =
            u8::try_from((i64::try_from(digits.fraction.len()).ok()? - digits.exponent).max(0)).ok()?;
        digits.round(decimals).ok().filter(|_| decimals <= Self::MAX_DECIMALS)
    }
}

impl fmt::Display for Decimal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let places = usize::from(self.decimals);
        let digits = format!("{:0width$}", self.units.unsigned_abs(), width = places + 1);
        let (whole, fraction) = digits.split_at(digits.len() - places);
        let sign = if self.units < 0 { "-" } else { "" };
        write!(f, "{sign}{whole}{}{fraction}", if places > 0 { "." } else { "" })
    }
}

/// The parts of `[sign] whole [. fraction] [e exponent]`.
struct Digits<'a> {
    negative: bool,
    whole: &'a [u8],
    fraction: &'a [u8],
    exponent: i64,
}

impl<'a> Digits<'a> {
    /// Larger than any text's length, so a clamped exponent rounds as the true one does.
    const MAX_EXPONENT: i64 = 1 << 48;

    fn split(text: &'a [u8]) -> Result<Self, NumberError> {
        let (negative, rest) = take_sign(text);
        let (whole, rest) = take_digits(rest);
        let (fraction, rest) = rest.strip_prefix(b".").map_or((&[][..], rest), take_digits);
        let exponent = match rest {
            _ if whole.is_empty() && fraction.is_empty() => return Err(NumberError::Malformed),
            [] => 0,
            [b'e' | b'E', exponent @ ..] => Self::exponent(exponent)?,
            _ => return Err(NumberError::Malformed),
        };
        Ok(Self { negative, whole, fraction, exponent })
    }

    fn exponent(text: &[u8]) -> Result<i64, NumberError> {
        let (negative, digits) = take_sign(text);
        if digits.is_empty() || !digits.iter().all(u8::is_ascii_digit) {
            return Err(NumberError::Malformed);
        }
        let size = digits.iter().fold(0, |size, d| (size * 10 + i64::from(d - b'0')).min(Self::MAX_EXPONENT));
        Ok(if negative { -size } else { size })
    }

    #[expect(
        clippy::cast_possible_truncation,
        clippy::cast_sign_loss,
        clippy::cast_possible_wrap,
        reason = "each is the length of a text, or is clamped to one"
    )]
    fn round(&self, decimals: u8) -> Result<Decimal, NumberError> {
        let written = (self.whole.len() + self.fraction.len()) as i64;
        // How many digits lie before the point once it has moved. It may be beyond either end.
        let kept = self.whole.len() as i64 + self.exponent + i64::from(decimals);
        let mut digits = self.whole.iter().chain(self.fraction).map(|digit| i64::from(digit - b'0'));
        let append = |units: i64, digit| units.checked_mul(10)?.checked_add(digit);

        let mut units = Some(0);
        for digit in digits.by_ref().take(kept.clamp(0, written) as usize) {
            units = units.and_then(|units| append(units, digit));
        }
        // Nineteen zeros overflow anything but zero, so more of them change nothing.
        for _ in 0..(kept - written).min(19) {
            units = units.and_then(|units| append(units, 0));
        }
        let units = units.ok_or(NumberError::TooLarge)?;
        let up = match digits.next().filter(|_| kept >= 0) {
            Some(5) => units % 2 == 1 || digits.any(|digit| digit != 0),
            Some(digit) => digit > 5,
            None => false,
        };
        let units = units.checked_add(i64::from(up)).ok_or(NumberError::TooLarge)?;
        Ok(Decimal { units: if self.negative { -units } else { units }, decimals })
    }
}

fn take_sign(text: &[u8]) -> (bool, &[u8]) {
    match text {
        [b'-', rest @ ..] => (true, rest),
        [b'+', rest @ ..] => (false, rest),
        _ => (false, text),
    }
}

fn take_digits(text: &[u8]) -> (&[u8], &[u8]) {
    text.split_at(text.iter().take_while(|byte| byte.is_ascii_digit()).count())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn round(text: &str, decimals: u8) -> Result<i64, NumberError> {
        Decimal::round(text.as_bytes(), decimals).map(|number| number.units)
    }

    #[test]
    fn a_tie_goes_to_the_even_neighbour_as_the_text_has_it() {
        for (text, decimals, units) in [
            ("0.5", 0, 0),
            ("1.5", 0, 2),
            ("-2.5", 0, -2),
            ("2.675", 2, 268),
            ("2.5000000000000000000000001", 0, 3),
            ("25e-1", 0, 2),
            ("6e-1", 0, 1),
            ("6e-2", 0, 0),
            (".5E+1", 1, 50),
            ("0e999999999999999999999", 0, 0),
            ("9007199254740993", 0, 9_007_199_254_740_993),
        ] {
            assert_eq!(round(text, decimals), Ok(units), "{text}");
        }
    }

    #[test]
    fn what_is_no_number_or_too_large_is_refused() {
        for text in ["", "-", ".", "1e", "1.2.3", "0x10", "NaN", "inf", "1 ", "1,5"] {
            assert_eq!(round(text, 0), Err(NumberError::Malformed), "{text}");
        }
        for text in ["1e19", "-9223372036854775808", "9223372036854775807.5", "1e999999999999999999999"] {
            assert_eq!(round(text, 0), Err(NumberError::TooLarge), "{text}");
        }
    }

    proptest! {
        #[test]
        fn rounding_agrees_with_integer_division(
            units in -99_999i64..99_999, places in 0u8..7, exponent in -6i32..6, decimals in 0u8..5,
        ) {
            let text = format!("{}e{exponent}", Decimal { units, decimals: places }).replace("e0", "");
            let shift = exponent + i32::from(decimals) - i32::from(places);
            let numerator = units * 10i64.pow(shift.max(0).unsigned_abs());
            let denominator = 10i64.pow(shift.min(0).unsigned_abs());
            let (floor, rest) = (numerator.div_euclid(denominator), numerator.rem_euclid(denominator));
            let up = 2 * rest > denominator || (2 * rest == denominator && floor % 2 != 0);
            prop_assert_eq!(round(&text, decimals), Ok(floor + i64::from(up)));
        }
    }
}
