//! Seeded randomness.

use std::hash::{DefaultHasher, Hash, Hasher};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;

/// A burst comes about once in this many steps…
const BURST_GAP_STEPS: u32 = 200;
/// …and is this many standard deviations high.
const BURST_HEIGHT: f64 = 5.0;

/// A generator for one purpose, so that no part's draws depend on how many another part made.
pub fn rng_for(seed: u64, purpose: &str, index: usize) -> SmallRng {
    let mut hasher = DefaultHasher::new();
    (seed, purpose, index).hash(&mut hasher);
    SmallRng::seed_from_u64(hasher.finish())
}

pub fn normal(rng: &mut SmallRng) -> f64 {
    rng.sample(StandardNormal)
}

/// Levels that wander around 0 and forget their past (Ornstein-Uhlenbeck), with a burst now and then.
#[derive(Clone, Debug)]
pub struct Wander {
    pub levels: Vec<f64>,
    deviation: f64,
    keep: f64,
    rng: SmallRng,
}

impl Wander {
    pub fn new(mut rng: SmallRng, count: usize, deviation: f64, memory_steps: f64) -> Self {
        let levels = (0..count).map(|_| deviation * normal(&mut rng)).collect();
        Self { levels, deviation, keep: (-1.0 / memory_steps).exp(), rng }
    }

    pub fn step(&mut self) {
        let kick = self.deviation * (1.0 - self.keep * self.keep).sqrt();
        for level in &mut self.levels {
            *level = self.keep * *level + kick * normal(&mut self.rng);
        }
        if self.rng.random_ratio(1, BURST_GAP_STEPS) && !self.levels.is_empty() {
            let hit = self.rng.random_range(0..self.levels.len());
            self.levels[hit] += BURST_HEIGHT * self.deviation;
        }
    }
}
