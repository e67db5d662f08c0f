//! Predicting how a rule's sums change from one message to the next.
//!
//! A busy moment adds to all of a site's sums, and a sum that has been rising goes on doing so. It takes only the four basic
//! operations, which IEEE 754 defines to the bit, so both ends of a link always agree.

/// A fit keeps this part of its past at each message.
const KEPT: f64 = 31.0 / 32.0;

/// What the earlier sums of one list have shown.
#[derive(Clone, Copy, Debug, Default)]
pub struct Clues {
    /// Their sizes in the last message, and by how much those have grown.
    size: f64,
    growth: f64,
    /// The part of the last one's change that neither that growth nor its trend foretold.
    surprise: f64,
}

/// What one sum's earlier changes have shown.
#[derive(Clone, Copy, Debug, Default)]
pub struct Trend {
    /// The part of its last change that was not the growth of all.
    own: f64,
    by_own: Fit,
    by_surprise: Fit,
}

impl Trend {
    /// The likely change of a sum that was `last`.
    #[expect(clippy::cast_possible_truncation, reason = "it saturates, and need not be exact")]
    pub fn predict(&self, clues: Clues, last: i128) -> i128 {
        (clues.growth_of(last) + self.going_on() + self.by_surprise.weight() * clues.surprise) as i128
    }

    /// Notes the real change, also as a clue to the next sum's.
    pub fn learn(&mut self, clues: &mut Clues, last: i128, change: i128) {
        let own = change as f64 - clues.growth_of(last);
        let surprise = own - self.going_on();
        self.by_own.learn(std::mem::replace(&mut self.own, own), own);
        self.by_surprise.learn(std::mem::replace(&mut clues.surprise, surprise), surprise);
        clues.size += last.unsigned_abs() as f64;
        clues.growth += change as f64 * last.signum() as f64;
    }

    fn going_on(&self) -> f64 {
        self.by_own.weight().clamp(0.0, 1.0) * self.own
    }
}

impl Clues {
    fn growth_of(self, sum: i128) -> f64 {
        // A few records say nothing of a sum that is far larger.
        sum as f64 * self.growth / (self.size + (sum as f64).abs() / 1_024.0 + 1.0)
    }
}

/// A least-squares fit of a number to one clue.
#[derive(Clone, Copy, Debug, Default)]
struct Fit {
    products: f64,
    squares: f64,
}

impl Fit {
    fn weight(self) -> f64 {
        self.products / (self.squares + 1.0)
    }

    fn learn(&mut self, clue: f64, number: f64) {
        *self = Self {
            products: KEPT * self.products + clue * number,
            squares: KEPT * self.squares + clue * clue,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sum_that_moves_with_the_one_before_or_at_a_steady_pace_is_soon_foretold() {
        let (mut trends, mut sums) = ([Trend::default(); 3], [10_000_000_i128, 30_000_000, 20_000_000]);
        for nth in 0..100 {
            let jolt = (nth * 7_919 % 2_001 - 1_000) * 10;
            let mut clues = Clues::default();
            for (at, change) in [jolt, 3 * jolt, 2 * jolt + 5_000].into_iter().enumerate() {
                let error = change - trends[at].predict(clues, sums[at]);
                assert!(at == 0 || nth < 20 || error.abs() < 1_000, "sum {at} of message {nth}: {error}");
                trends[at].learn(&mut clues, sums[at], change);
                sums[at] += change;
            }
        }
    }
}
