//! A floor in two bytes.

use serde::{Deserialize, Serialize};

/// Floors add up exactly in units of 2^-32.
const UNITS: f64 = 4_294_967_296.0;

/// The largest floor, either way. It is 2^72, so that the floors of millions of sites add up without overflow.
const LARGEST: f64 = 4_722_366_482_869_645_213_696.0;

/// A number with eight significant bits: the upper half of an `f32`, known as bfloat16.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyFloor(pub(super) [u8; 2]);

impl KeyFloor {
    /// The default floor.
    pub const ZERO: Self = Self([0; 2]);

    /// The highest floor that is not above `value`. `None` if there is none.
    pub fn under(value: f64) -> Option<Self> {
        if value.is_nan() || value < -LARGEST {
            return None;
        }
        // The cast rounds, and cutting off the lower half moves toward zero. Either may leave it one step too high.
        #[expect(clippy::cast_possible_truncation, reason = "the next lines undo any rounding upward")]
        let [high, low, ..] = (value.min(LARGEST) as f32).to_be_bytes();
        let bits = u16::from_be_bytes([high, low]);
        let bits = match Self([high, low]).value() {
            near if near == 0.0 && value >= 0.0 => 0,
            near if near <= value => bits,
            near if near > 0.0 => bits - 1,
            _ => bits + 1,
        };
        Some(Self(bits.to_be_bytes()))
    }

    /// The number itself. One that came from a faulty site may be infinite or NaN.
    pub fn value(self) -> f64 {
        f32::from_be_bytes([self.0[0], self.0[1], 0, 0]).into()
    }

    /// Whether [`Self::under`] could have made it.
    pub fn is_valid(self) -> bool {
        self.value().abs() <= LARGEST
    }

    /// A valid floor in whole units, rounded down.
    #[expect(clippy::cast_possible_truncation, reason = "a valid floor fits")]
    pub(crate) fn units(self) -> i128 {
        (self.value() * UNITS).floor() as i128
    }

    /// A lower bound on a sum of [`Self::units`], as a number.
    pub(crate) fn total(units: i128) -> f64 {
        let total = units as f64 / UNITS;
        total - total.abs() * f64::EPSILON
    }
}

impl std::fmt::Debug for KeyFloor {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.value().fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_floor_is_never_above_its_value_and_within_a_percent_of_it(value in prop_oneof![any::<f64>(), -1e6..1e6]) {
            prop_assume!(value >= -LARGEST);
            let floor = KeyFloor::under(value).unwrap();
            prop_assert!(floor.is_valid() && floor.value() <= value && KeyFloor::total(floor.units()) <= value);
            prop_assert!(value > LARGEST || value - floor.value() <= value.abs() / 100.0 + 1e-30);
        }
    }
}
