//! The smooth functions of one operand, and how far each can bend away from its tangent.

use crate::interval::Interval;

/// The part of the way to a pole, or to the end of its domain, that an operand may go.
const TOWARD_ZERO: f64 = 0.75;
/// How many times its size an operand may move away from 0, where the curvature fades.
const AWAY_FROM_ZERO: f64 = 8.0;
/// How many spreads the operand of a square may move.
const SQUARE_REACH: f64 = 0.5;
/// How far the operand of `exp` may move.
const EXP_REACH: f64 = 2.0;
/// Taylor's remainder is an integral, and is enclosed in this many pieces.
const PIECES: u32 = 8;

/// A function with two derivatives.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Smooth {
    Log,
    Exp,
    /// The exponent stands for its shortest decimal.
    Pow(f64),
}

impl Smooth {
    /// Encloses the function's derivative of this `order`, up to 2, over all of `x`.
    pub fn derivative(self, order: u8, x: Interval) -> Interval {
        match (self, order) {
            (Self::Exp, _) => x.exp(),
            (Self::Log, 0) => x.ln(),
            (Self::Log, _) => Self::Pow(-1.0).derivative(order - 1, x),
            (Self::Pow(exponent), _) => {
                let exact = Interval::around(exponent);
                let factor =
                    (0..order).fold(Interval::ONE, |factor, step| factor * (exact - f64::from(step)));
                factor
                    * match whole(exponent) {
                        Some(exponent) => x.powi(exponent - i64::from(order)),
                        None => (x.ln() * (exact - f64::from(order))).exp(),
                    }
            }
        }
    }

    /// How far an operand at `centre` may fall and rise. Any positive answer is sound.
    pub fn reach(self, centre: f64, spread: f64) -> [f64; 2] {
        let size = centre.abs();
        match self {
            Self::Exp => [EXP_REACH; 2],
            Self::Pow(2.0) => [SQUARE_REACH * spread; 2],
            Self::Pow(exponent) if exponent > 2.0 => {
                // A high power is steep: keep it from growing by more than a factor of e⁴.
                let part = (4.0 / exponent).min(TOWARD_ZERO);
                [part * if whole(exponent).is_some() { size.max(spread) } else { size }; 2]
            }
            Self::Pow(exponent) if centre < 0.0 => [AWAY_FROM_ZERO * size, toward_pole(exponent) * size],
            Self::Pow(exponent) => [toward_pole(exponent) * size, AWAY_FROM_ZERO * size],
            Self::Log => [TOWARD_ZERO * size, AWAY_FROM_ZERO * size],
        }
    }
}

fn toward_pole(exponent: f64) -> f64 {
    TOWARD_ZERO / (-exponent).max(1.0)
}

#[expect(clippy::cast_possible_truncation, reason = "the result is used only if it is exact")]
fn whole(exponent: f64) -> Option<i64> {
    (exponent.fract() == 0.0 && exponent.abs() < 1e15).then_some(exponent as i64)
}

/// The type of [`curvature`].
pub(crate) type Bound = fn(Smooth, Interval, f64) -> Interval;

/// Encloses `(g(c + δ) − g(c) − g′(c) δ) / δ²` for every δ between 0 and `reach`, of either sign.
///
/// By Taylor's theorem that is `∫ (1 − s) g″(c + sδ) ds` over `0 ≤ s ≤ 1`. The far end, where `g″` may be
/// much larger, has little weight, so pieces give a far tighter bound than `g″ / 2` over the whole range.
pub(crate) fn curvature(function: Smooth, centre: Interval, reach: f64) -> Interval {
    let piece = |index: u32| {
        let (start, end) = (f64::from(index) / f64::from(PIECES), f64::from(index + 1) / f64::from(PIECES));
        // Sixteenths and their products are exact.
        let weight = (end - start) * (1.0 - (start + end) / 2.0);
        function.derivative(2, centre.hull(centre + Interval::point(reach) * end)) * weight
    };
    (0..PIECES).map(piece).sum()
}
