//! Predicts how the sums of plain rules change from one message to the next, so that only the errors are sent.
//!
//! A site's sums move together, since a busy moment adds to all of them. So each change is predicted from those that
//! come before it in the message, and from its own past, with weights that are learnt on the link.

use super::numbers::{Coder, Series, roughly, whole};

/// How many of the sums just before it a sum is predicted from. A correlation has six in all.
const NEIGHBOURS: usize = 5;
/// Besides those, its clues are the growth of all the sums before it, its last change and its usual change.
const CLUES: usize = NEIGHBOURS + 3;
/// For about how many messages a sum's usual change, the size of its errors and its fit are remembered.
const CHANGE_MEMORY: f32 = 8.0;
const ERROR_MEMORY: u16 = 32;
const FIT_MEMORY: f64 = 100.0;

/// One link's distinct sums, as both its ends know them.
#[derive(Debug)]
pub(super) struct PlainSums {
    sums: Vec<Sum>,
    has_begun: bool,
}

#[derive(Debug)]
struct Sum {
    value: i128,
    last_change: f32,
    usual_change: f32,
    fit: Fit,
    errors: Series,
}

impl PlainSums {
    pub fn new(count: usize) -> Self {
        let sum = |_| Sum {
            value: 0,
            last_change: 0.0,
            usual_change: 0.0,
            fit: Fit::new(),
            errors: Series::new(ERROR_MEMORY),
        };
        Self { sums: (0..count).map(sum).collect(), has_begun: false }
    }

    /// Carries `values`. A reader overwrites them.
    pub fn code(&mut self, coder: &mut impl Coder, values: &mut [i128]) {
        if !std::mem::replace(&mut self.has_begun, true) {
            for (sum, value) in self.sums.iter_mut().zip(values) {
                *value = coder.surprise(*value);
                sum.value = *value;
            }
            return;
        }
        let mut clues = [0.0; CLUES];
        let (mut total_change, mut total_size) = (0.0, 1.0);
        for (sum, value) in self.sums.iter_mut().zip(values) {
            let size = roughly(sum.value).abs();
            let growth = size * total_change / total_size;
            clues[NEIGHBOURS..].copy_from_slice(&[growth, sum.last_change, sum.usual_change]);
            let predicted = sum.value + whole(sum.fit.predict(&clues));
            *value = predicted + sum.errors.code(coder, *value - predicted);

            let change = roughly(*value - std::mem::replace(&mut sum.value, *value));
            sum.fit.learn(&clues, change);
            sum.last_change = change;
            sum.usual_change += (change - sum.usual_change) / CHANGE_MEMORY;
            clues[..NEIGHBOURS].rotate_right(1);
            clues[0] = change;
            (total_change, total_size) = (total_change + change, total_size + size);
        }
    }
}

/// A least-squares fit of a change to its clues, which slowly forgets.
#[derive(Debug)]
struct Fit {
    /// The recent sums of the products of two clues, and of each clue and the change.
    products: [[f64; CLUES]; CLUES],
    with_change: [f64; CLUES],
    weights: [f64; CLUES],
    seen: f64,
}

impl Fit {
    fn new() -> Self {
        Self { products: [[0.0; CLUES]; CLUES], with_change: [0.0; CLUES], weights: [0.0; CLUES], seen: 0.0 }
    }

    #[expect(clippy::cast_possible_truncation, reason = "a prediction need not be exact")]
    fn predict(&self, clues: &[f32; CLUES]) -> f32 {
        self.weights.iter().zip(clues).map(|(weight, &clue)| weight * f64::from(clue)).sum::<f64>() as f32
    }

    /// The weights take two steps of the Gauss-Seidel method towards the best ones.
    fn learn(&mut self, clues: &[f32; CLUES], change: f32) {
        let (clues, kept) = (clues.map(f64::from), 1.0 - 1.0 / FIT_MEMORY);
        self.seen += 1.0;
        for (row, &clue) in clues.iter().enumerate() {
            self.products[row]
                .iter_mut()
                .zip(clues)
                .for_each(|(sum, other)| *sum = *sum * kept + clue * other);
            self.with_change[row] = self.with_change[row] * kept + clue * f64::from(change);
        }
        // A few examples would be fitted too closely, so at first the weights are held near 0.
        let caution = 1.0 + (CLUES as f64 / 2.0 / self.seen).powi(2);
        for row in (0..CLUES).chain(0..CLUES) {
            let products = &self.products[row];
            self.weights[row] = 0.0;
            let explained: f64 =
                products.iter().zip(self.weights).map(|(product, weight)| product * weight).sum();
            self.weights[row] = (self.with_change[row] - explained) / (products[row] * caution + 1.0);
        }
    }
}
