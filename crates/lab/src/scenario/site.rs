//! One site's traffic, as sums or as records.

use std::iter::repeat_n;
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use safezone_protocol::TICK_MS;
use safezone_rules::Batch;

use super::demand::Demand;
use super::facet::stride;
use super::noise::{normal, rng_for};
use super::{STEP_TICKS, Traffic};

/// Below this mean, rounding at random varies a count enough, and a normal error could make it negative.
const LEAST_NORMAL_COUNT: f64 = 9.0;

/// One site's traffic. Ask for ticks in rising order; any may be skipped or asked for again.
///
/// A tick's traffic depends only on the plan, the site and the tick, and its pane holds exactly the sums
/// of its batch. So a record of a run need not keep the records.
#[derive(Debug)]
pub struct SiteTraffic {
    traffic: Arc<Traffic>,
    demand: Demand,
    seed: u64,
    /// Each kind's part of the records, in this step.
    parts: Vec<f64>,
    /// How many records of each kind there are, in the last tick that was drawn.
    counts: Vec<u32>,
    scratch: Vec<f64>,
}

impl SiteTraffic {
    pub(super) fn new(traffic: Arc<Traffic>, site: usize) -> Self {
        let (demand, seed) =
            (Demand::new(&traffic.stage, site), rng_for(traffic.stage.seed, "counts", site).random());
        Self { traffic, demand, seed, parts: Vec::new(), counts: Vec::new(), scratch: Vec::new() }
    }

    /// Overwrites `pane` with the sums over one tick, in the order of the rules' `pane_keys`.
    pub fn pane(&mut self, tick: u64, pane: &mut [i128]) {
        self.draw(tick);
        pane.fill(0);
        for (kind, count) in self.traffic.stage.kinds.iter().zip(&self.counts) {
            kind.sums.iter().for_each(|(index, amount)| pane[*index] += i128::from(*count) * amount);
        }
    }

    /// The records of one tick. Some have the category "other", which has no name in the configuration.
    pub fn batch(&mut self, tick: u64) -> Batch {
        let (records, mut rng) = self.draw(tick);
        let stage = &self.traffic.stage;
        let mut columns = vec![Vec::new(); self.traffic.rules.fields().len()];
        for facet in &stage.facets {
            let mut kinds: Vec<usize> = Vec::with_capacity(records);
            facet.kinds().for_each(|kind| kinds.extend(repeat_n(kind, self.counts[kind] as usize)));
            kinds.shuffle(&mut rng);
            for (nth, field) in facet.fields.iter().enumerate() {
                columns[*field] = kinds.iter().map(|kind| stage.kinds[*kind].values[nth]).collect();
            }
        }
        Batch { records, columns }
    }

    /// Fills in `counts`. Gives the number of records, and the tick's generator.
    fn draw(&mut self, tick: u64) -> (usize, SmallRng) {
        let stage = &self.traffic.stage;
        if self.demand.advance(stage, tick / STEP_TICKS) {
            self.parts.clear();
            self.parts.extend(self.demand.parts(stage));
        }
        let rng = SmallRng::seed_from_u64(self.seed.wrapping_add(tick));
        let turn = (tick + self.seed % 1_000_000) as f64;
        let mut dice = Dice { rng, counting: stage.script.noise.counting, turn };
        let expected = self.demand.size * self.traffic.rate * TICK_MS as f64 / 1000.0;
        let records = (dice.vary(expected) + dice.rounding(0)) as u32;

        self.counts.clear();
        for (index, facet) in stage.facets.iter().enumerate() {
            self.scratch.clear();
            self.scratch.extend(self.parts[facet.kinds()].iter().map(|part| dice.vary(part * expected)));
            apportion(records, &self.scratch, dice.rounding(index + 1), &mut self.counts);
        }
        (records as usize, dice.rng)
    }
}

/// The chance in one tick's counts.
struct Dice {
    rng: SmallRng,
    counting: f64,
    turn: f64,
}

impl Dice {
    fn vary(&mut self, mean: f64) -> f64 {
        if mean < LEAST_NORMAL_COUNT {
            return mean;
        }
        (mean + self.counting * mean.sqrt() * normal(&mut self.rng)).max(0.0)
    }

    /// What to add before rounding down. Without noise it covers 0 to 1 evenly over any run of ticks, so
    /// that rounding errors cancel even at a record or two a tick.
    fn rounding(&mut self, purpose: usize) -> f64 {
        if self.counting > 0.0 { self.rng.random() } else { (self.turn * stride(purpose)).fract() }
    }
}

/// Appends whole counts in proportion to `weights`, which add up to `records` exactly.
fn apportion(records: u32, weights: &[f64], rounding: f64, counts: &mut Vec<u32>) {
    let scale = f64::from(records) / weights.iter().sum::<f64>();
    let (mut reached, mut given) = (rounding, 0);
    for weight in &weights[..weights.len() - 1] {
        reached += weight * scale;
        let through = (reached as u32).min(records);
        counts.push(through - given);
        given = through;
    }
    counts.push(records - given);
}
