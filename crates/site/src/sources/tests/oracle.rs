//! Random faults of shippers and of their site, against a record of every tick that each source has delivered.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

/// Each source's records in a tick. No choice of them comes near a fifth of the whole.
const RATES: [u64; 5] = [1, 1, 1, 2, 2];
const WINDOW_TICKS: u64 = 600;

fn place(tick: Tick) -> usize {
    tick.since(START).try_into().unwrap()
}

struct Shipper {
    process: u32,
    /// It has sent, or lost, all up to this tick.
    sent: Tick,
    stopped_until: Tick,
    /// By the ticks since the start: whether the site has acknowledged that tick.
    delivered: Vec<bool>,
}

impl Shipper {
    fn last_delivered(&self) -> Tick {
        START + self.delivered.len().saturating_sub(1) as u64
    }

    /// Each second it sends what it has, in up to five batches of 2 s.
    fn speak(&mut self, rig: &mut Rig, nth: usize) {
        for _ in 0..5 {
            let to = (self.sent + 20).min(rig.tick);
            if to > self.sent {
                let ([from_age, to_age], clock) =
                    ([self.sent, to].map(|it| rig.tick.since(it) * TICK_MS), rig.now().steady_ms);
                let query = format!(
                    "source=s{nth}&shipper={}&every_ms=1000&from_age_ms={from_age}&to_age_ms={to_age}&clock_ms={}",
                    self.process,
                    clock + u64::from(self.process) * 9_999
                );
                rig.request(&query, Some(rig.lines(RATES[nth] * to.since(self.sent))));
                self.delivered.resize(place(self.sent) + 1, false);
                self.delivered.resize(place(to) + 1, true);
                self.sent = to;
            }
        }
    }
}

/// The seconds of the site's whole input that the window lacks, and whether a rule may be SAFE.
fn truth(shippers: &[Shipper], tick: Tick, tolerance: f64) -> (f64, bool) {
    let share_of = |lacks: &dyn Fn(&Shipper) -> bool| {
        let lacking = shippers.iter().zip(RATES).filter(|(it, _)| lacks(it)).map(|(_, rate)| rate);
        lacking.sum::<u64>() as f64 / RATES.iter().sum::<u64>() as f64
    };
    let behind = |it: &Shipper| tick.since(it.last_delivered());
    let at = |past: u64| {
        let is_lacking =
            |it: &Shipper| it.delivered.get(place(tick - past)).map_or(behind(it) > 22, |it| !it);
        Some(share_of(&is_lacking)).filter(|share| *share > tolerance).unwrap_or(0.0)
    };
    ((0..WINDOW_TICKS).map(at).sum::<f64>() / 10.0, share_of(&|it| behind(it) > 30) <= tolerance)
}

fn run(seed: u64) {
    let mut rng = StdRng::seed_from_u64(seed);
    let tolerance = if seed.is_multiple_of(2) { 0.0 } else { 0.2 };
    let mut rig = Rig::new(&format!("source_tolerance = {tolerance}\n{COUNT}"));
    let new = |_| Shipper { process: 0, sent: START, stopped_until: START, delivered: Vec::new() };
    let mut shippers = Vec::from_iter(RATES.map(new));
    // Until a source has spoken to a site that was killed, the site knows only to within a few seconds how far it came.
    let mut unsure = [false; RATES.len()];
    while rig.tick < START + 4_000 {
        let is_warm = rig.tick > START + 700;
        for (nth, shipper) in shippers.iter_mut().enumerate() {
            if rig.tick < shipper.stopped_until || !(rig.tick.0 + nth as u64).is_multiple_of(10) {
                continue;
            }
            shipper.speak(&mut rig, nth);
            unsure[nth] = false;
            if is_warm && shipper.sent == rig.tick && rng.random_range(0..30) == 0 {
                shipper.stopped_until = rig.tick + rng.random_range(40..500);
                // It is paused, or restarts with its state, or restarts with none.
                let fault = rng.random_range(0..3);
                shipper.process += u32::from(fault > 0);
                shipper.sent = if fault == 2 { shipper.stopped_until - 10 } else { shipper.sent };
            }
        }
        rig.step();
        if is_warm && !unsure.contains(&true) {
            let (lacks, is_safe) = truth(&shippers, rig.tick - 1, tolerance);
            assert_eq!(rig.is_safe(), is_safe, "seed {seed} at {}: {:?}", rig.tick.since(START), rig.gaps);
            let error = (rig.lacks() - lacks).abs();
            assert!(
                error <= 0.3 + 0.04 * lacks,
                "seed {seed} at {}: {} is not {lacks}",
                rig.tick.since(START),
                rig.lacks()
            );
            assert_eq!(rig.names().len(), RATES.len(), "seed {seed}: {:?}", rig.names());
        }
        // A kill comes once the last change has been saved, since what it loses otherwise is only known to be short.
        let is_saved = rig.sources.saving.saved == rig.sources.saving.news;
        let are_steady = shippers
            .iter()
            .all(|it| it.stopped_until <= rig.tick && rig.tick.since(it.last_delivered()) <= 10);
        match rng.random_range(0..400) {
            0 if is_warm => rig.tick = rig.tick + rng.random_range(1..400),
            1..=4 if is_warm && is_saved && are_steady => {
                rig.restart(rng.random_range(1..400));
                unsure = [true; RATES.len()];
            }
            _ => {}
        }
    }
}

#[test]
fn gaps_lack_exactly_what_the_sources_have_not_delivered() {
    let seeds = std::env::var("SEEDS").map_or(40, |it| it.parse().unwrap());
    (0..seeds).for_each(run);
}
