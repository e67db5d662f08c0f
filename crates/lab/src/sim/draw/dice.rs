//! The random choices that every part of a plan is drawn with.

use std::ops::Range;

use rand::distr::uniform::SampleUniform;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, index};
use rand::{Rng, SeedableRng};

pub struct Dice(SmallRng);

impl Dice {
    pub fn new(seed: u64) -> Self {
        // The run itself is seeded with the plain seed.
        Self(SmallRng::seed_from_u64(!seed))
    }

    /// Dice for one part of a plan, so that leaving that part out does not change the others' rolls.
    pub fn fork(&mut self) -> Self {
        Self(SmallRng::from_rng(&mut self.0))
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        self.any(choices).expect("there is a choice").clone()
    }

    pub fn any<'a, T>(&mut self, choices: &'a [T]) -> Option<&'a T> {
        choices.choose(&mut self.0)
    }

    pub fn one_in(&mut self, times: u32) -> bool {
        self.0.random_ratio(1, times)
    }

    pub fn within<T: SampleUniform + PartialOrd>(&mut self, range: Range<T>) -> T {
        self.0.random_range(range)
    }

    /// A length of time whose order of magnitude is as likely to be small as large.
    pub fn span(&mut self, least_ms: u64, most_ms: u64) -> u64 {
        self.0.random_range((least_ms as f64).ln()..=(most_ms as f64).ln()).exp() as u64
    }

    /// One, a few, half or all of the numbers below `all`.
    pub fn some_of(&mut self, all: usize) -> Vec<usize> {
        let count = self.pick(&[1, all.div_ceil(8), all.div_ceil(2), all]);
        index::sample(&mut self.0, all, count).into_vec()
    }
}
