//! One site's traffic, as sums or as records.

use std::iter::repeat_n;
use std::sync::Arc;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use safezone_protocol::TICK_MS;
use safezone_rules::Batch;

use super::demand::Demand;
use super::facet::Facet;
use super::noise::{normal, rng_for};
use super::{STEP_TICKS, Traffic};
use crate::oracle::Rows;

/// Below this mean, rounding at random varies a count enough, and a normal error could make it negative.
const LEAST_NORMAL_COUNT: f64 = 9.0;

/// One site's traffic. Ask for ticks in rising order; any may be skipped, and the last asked for again.
///
/// A tick's traffic depends only on the plan, the site and the tick, and its pane holds exactly the sums
/// of its batch. So a record of a run need not keep the records.
#[derive(Debug)]
pub struct SiteTraffic {
    traffic: Arc<Traffic>,
    site: usize,
    demand: Demand,
    rng: SmallRng,
    next_tick: u64,
    /// Each kind's part of the records, in this step.
    parts: Vec<f64>,
    /// How many records there are in the last tick that was drawn, in all and of each kind.
    records: u32,
    counts: Vec<u32>,
    /// What rounding has left over, in all and of each kind. Carrying it on keeps low rates on the story.
    owed_records: f64,
    owed: Vec<f64>,
}

impl SiteTraffic {
    pub(super) fn new(traffic: Arc<Traffic>, site: usize) -> Self {
        let (mut rng, kinds) = (rng_for(traffic.stage.seed, "counts", site), traffic.stage.kinds.len());
        Self {
            demand: Demand::new(&traffic.stage, site),
            site,
            next_tick: 0,
            parts: Vec::new(),
            records: 0,
            counts: vec![0; kinds],
            owed_records: rng.random(),
            owed: (0..kinds).map(|_| rng.random::<f64>() - 0.5).collect(),
            rng,
            traffic,
        }
    }

    /// Overwrites `pane` with the sums over one tick, in the order of the rules' `pane_keys`.
    pub fn pane(&mut self, tick: u64, pane: &mut [i128]) {
        pane.fill(0);
        self.add_to(tick, pane);
    }

    /// Adds those sums to `pane`.
    pub fn add_to(&mut self, tick: u64, pane: &mut [i128]) {
        self.draw_through(tick);
        for (kind, count) in
            self.traffic.stage.kinds.iter().zip(&self.counts).filter(|(_, count)| **count > 0)
        {
            kind.sums.iter().for_each(|(index, amount)| pane[*index] += i128::from(*count) * amount);
        }
    }

    /// How many records there were in the tick that was last asked for.
    pub fn records(&self) -> usize {
        self.records as usize
    }

    /// The records of one tick. Some have the category "other", which has no name in the configuration.
    pub fn batch(&mut self, tick: u64) -> Batch {
        let mut batch = self.unfinished_batch(tick);
        if let Some(bystanders) = self.traffic.bystanders() {
            let records = batch.records - self.traffic.judged_of(batch.records);
            bystanders.fill(&self.traffic.stage, self.site, tick, records, &mut batch);
        }
        batch
    }

    /// The [judged part](Traffic::judged_part) of those, which takes no drawing of the bystanders.
    pub fn judged_batch(&mut self, tick: u64) -> Batch {
        let batch = self.unfinished_batch(tick);
        self.traffic.judged_part(batch)
    }

    /// The bystanders' records have no customer and no status yet.
    fn unfinished_batch(&mut self, tick: u64) -> Batch {
        self.draw_through(tick);
        let (stage, records, mut rng) = (&self.traffic.stage, self.records as usize, self.rng.clone());
        let mut columns = vec![Vec::new(); self.traffic.rules.fields().len()];
        for facet in &stage.facets {
            let mut kinds: Vec<usize> = Vec::with_capacity(records);
            facet.kinds().for_each(|kind| kinds.extend(repeat_n(kind, self.counts[kind] as usize)));
            kinds.shuffle(&mut rng);
            for (nth, field) in facet.fields.iter().enumerate() {
                columns[*field] = kinds.iter().map(|kind| stage.kinds[*kind].values[nth]).collect();
            }
        }
        let mut batch = Batch { records, columns, ..Batch::default() };
        if let Some(customers) = &self.traffic.customers {
            customers.fill(stage, self.site, tick, self.traffic.judged_of(records), &mut batch);
        }
        batch
    }

    /// The sums of those records under each keyed rule. A key's number is its place in [`Traffic::keys`].
    pub fn rows(&mut self, tick: u64) -> Vec<Rows> {
        self.rows_like(tick, 1)
    }

    /// The same for so many ticks like this one. It takes a look at every customer, however few they are.
    pub fn rows_like(&mut self, tick: u64, ticks: usize) -> Vec<Rows> {
        self.draw_through(tick);
        let records = ticks * self.traffic.judged_of(self.records());
        let customers = self.traffic.customers.as_ref();
        customers
            .map_or_else(Vec::new, |customers| customers.rows(&self.traffic.stage, self.site, tick, records))
    }

    fn draw_through(&mut self, tick: u64) {
        assert!(tick + 1 >= self.next_tick, "a site's traffic cannot go back to tick {tick}");
        while self.next_tick <= tick {
            self.draw();
            self.next_tick += 1;
        }
    }

    fn draw(&mut self) {
        let stage = &self.traffic.stage;
        if self.next_tick.is_multiple_of(STEP_TICKS) {
            self.demand.step(stage);
            self.parts.clear();
            self.parts.extend(self.demand.parts(stage));
        }
        let (counting, rng) = (stage.script.noise.counting, &mut self.rng);
        let expected = self.demand.size * self.traffic.rate * TICK_MS as f64 / 1000.0;
        self.owed_records += vary(expected, counting, rng);
        self.records = self.owed_records as u32;
        self.owed_records -= f64::from(self.records);

        for kinds in stage.facets.iter().map(Facet::kinds) {
            let means = self.parts[kinds.clone()].iter().map(|part| part * f64::from(self.records));
            let (weights, counts) = (&mut self.owed[kinds.clone()], &mut self.counts[kinds]);
            if counting == 0.0 {
                weights.iter_mut().zip(means).for_each(|(owed, mean)| *owed += mean);
                pay_evenly(self.records, weights, counts);
            } else {
                weights.iter_mut().zip(means).for_each(|(weight, mean)| *weight = vary(mean, counting, rng));
                apportion(self.records, weights, rng.random(), counts);
            }
        }
    }
}

fn vary(mean: f64, counting: f64, rng: &mut SmallRng) -> f64 {
    if mean < LEAST_NORMAL_COUNT { mean } else { mean + counting * mean.sqrt() * normal(rng) }
}

/// Shares records out in proportion to `weights`. `rounding`, from 0 to 1, decides who gets the odd ones.
fn apportion(records: u32, weights: &[f64], rounding: f64, counts: &mut [u32]) {
    let scale = f64::from(records) / weights.iter().sum::<f64>();
    let (mut reached, mut given) = (rounding, 0);
    for (weight, count) in weights.iter().zip(&mut *counts) {
        reached += weight * scale;
        *count = (reached as u32).clamp(given, records) - given;
        given += *count;
    }
    counts[0] += records - given;
}

/// Shares records out to the kinds that are owed most, so that none is ever more than a record or so off.
fn pay_evenly(records: u32, owed: &mut [f64], counts: &mut [u32]) {
    let mut left = records;
    for (owed, count) in owed.iter_mut().zip(&mut *counts) {
        *count = (*owed as u32).min(left);
        *owed -= f64::from(*count);
        left -= *count;
    }
    for _ in 0..left {
        let most = largest(owed);
        let kind = owed.iter().position(|owed| *owed == most).unwrap_or(0);
        owed[kind] -= 1.0;
        counts[kind] += 1;
    }
}

/// Eight are compared at a time, which the processor does at once.
fn largest(numbers: &[f64]) -> f64 {
    let larger = |a: f64, b: &f64| if *b > a { *b } else { a };
    let (eights, rest) = numbers.as_chunks::<8>();
    let lanes = eights
        .iter()
        .fold([f64::MIN; 8], |lanes, eight| std::array::from_fn(|at| larger(lanes[at], &eight[at])));
    lanes.iter().chain(rest).fold(f64::MIN, larger)
}
