//! The two stories that were played on the test bed with 1% loss, and what they measured there at fc11f08.

use std::time::Duration;

use anyhow::Result;
use indicatif::ProgressBar;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use safezone_backtest::{Failover, Options, RoundTrips, RuleSettings, Stop, percentile};
use safezone_protocol::Tick;
use safezone_protocol::timing::{MAX_ELECTION_TIMEOUT_MS, PROMISE_MS};
use safezone_simnet::{Congestion, Links, Loss};

use super::figures::{Played, lasting_crossings, row, ticks_of};
use super::{Calibration, play};
use crate::scenario::{self, Story};

const REGIONS_MS: [u64; 4] = [20, 60, 120, 200];
const LOSS: Loss = Loss::percent(1);
const LINE_KBIT_S: u64 = 500_000;
/// A leader was timed at 54 ns for each byte of the sites' first keyed streams. This is that rate, for one core.
const READING_KBIT_S: u64 = 8_000_000 / 54;
/// Linux's timers were measured to fire 24 ms later than their 200 ms.
const RTO_MIN_MS: u64 = 224;
/// The leader is stopped up to this long before or after a crossing, as by `bench`, and for this long.
const FAILOVER_WITHIN_MS: u64 = 1500;
const FAILOVER_MS: u64 = 4700;

/// Where the coordinators were, and how far apart. The real figures below are given in this order.
const PLACES: [(&str, u64); 2] = [("70 ms apart", 70), ("side by side", 0)];

/// A row's name, its real figure for each of [`PLACES`], and how it is taken from a replay.
type Figure = (&'static str, [f64; 2], fn(&Played) -> f64);

impl Calibration {
    pub(super) fn calm_again(&self, progress: &ProgressBar) -> Result<Vec<String>> {
        // The test bed's `--window` sets that of every rule, the customers' too.
        let settings = RuleSettings { window: Some(Duration::from_secs(60)), ..RuleSettings::default() };
        let options = scenario::Options { settings, ..Default::default() };
        let played = self.play_on_test_bed("testbed-calm-again", 10_000.0, &options, progress)?;
        Ok(rows(&played, &[("Calm after four crossings, packets", [2.98, 0.32], |it| it.packets("calm"))]))
    }

    pub(super) fn failovers(&self, progress: &ProgressBar) -> Result<Vec<String>> {
        let options = scenario::Options::default();
        let played = self.play_on_test_bed("testbed-customer-failovers", 5_000.0, &options, progress)?;
        let figures: [Figure; 5] = [
            ("Calm, messages", [0.195, 0.168], |it| it.messages("calm")),
            ("A crossing every 14 s, messages", [2.15, 0.81], |it| it.messages("crossings")),
            ("Median alert, s", [0.76, 0.75], |it| seconds(&it.delays_ms("crossings"), 50)),
            ("Failovers of 8 that missed the 3 s", [6.0, 2.0], |it| {
                it.delays_ms("faults").iter().filter(|ms| **ms > PROMISE_MS).count() as f64
            }),
            ("Worst alert in a failover, s", [8.1, 14.3], |it| seconds(&it.delays_ms("faults"), 100)),
        ];
        Ok(rows(&played, &figures))
    }

    /// The replays for each of [`PLACES`].
    fn play_on_test_bed(
        &self,
        name: &str,
        rate: f64,
        options: &scenario::Options,
        progress: &ProgressBar,
    ) -> Result<[Vec<Played>; 2]> {
        let mut played = [Vec::new(), Vec::new()];
        for seed in self.seeds.clone() {
            let traffic = self.traffic(name, seed, rate, options.clone())?;
            let (crossings, faults) = (lasting_crossings(&traffic), ticks_of(&traffic, "faults"));
            let struck: Vec<_> =
                crossings.iter().map(|it| it.tick).filter(|tick| faults.contains(tick)).collect();
            let mut rng = SmallRng::seed_from_u64(seed);
            let places = || (0..PLACES.len()).cycle().take(PLACES.len() * self.timings);
            let ways: Vec<_> =
                places().map(|place| self.test_bed(PLACES[place].1, &struck, &mut rng)).collect();
            let reports = play(Story::new(traffic.clone()).from_an_empty_window(), &ways, progress)?;
            for (place, report) in places().zip(reports) {
                played[place].push(Played { traffic: traffic.clone(), crossings: crossings.clone(), report });
            }
        }
        Ok(played)
    }

    /// The test bed's network, with a failover around each of these ticks.
    fn test_bed(&self, apart_ms: u64, struck: &[u64], rng: &mut SmallRng) -> Options {
        // As in `bench --faults failovers`, every other one takes the store's leader too.
        let kinds = [(Stop::Kill, false), (Stop::Pause, true), (Stop::Pause, false), (Stop::Kill, true)];
        let failover = |(tick, (stop, takes_store)): (&u64, (Stop, bool))| {
            let at_ms =
                Tick(*tick).end_ms() + rng.random_range(0..=2 * FAILOVER_WITHIN_MS) - FAILOVER_WITHIN_MS;
            let timeout_ms = rng.random_range(MAX_ELECTION_TIMEOUT_MS..2 * MAX_ELECTION_TIMEOUT_MS);
            Failover {
                at_ms,
                stop,
                until_ms: at_ms + FAILOVER_MS,
                store_timeout_ms: takes_store.then_some(timeout_ms),
            }
        };
        let failovers = struck.iter().zip(kinds.into_iter().cycle()).map(failover).collect();
        // A smaller fleet keeps each site's share.
        let [line_kbit_s, reading_kbit_s] = [LINE_KBIT_S, READING_KBIT_S * self.reading_cores]
            .map(|whole| Some((whole * self.sites as u64 / 800) as u32));
        Options {
            round_trips: RoundTrips::Regions(REGIONS_MS.into()),
            seed: rng.random(),
            coordinators: 3,
            coordinators_apart_ms: apart_ms,
            // Packets were lost between regions, and not within one.
            peer_loss: if apart_ms > 0 { LOSS } else { Loss::NONE },
            links: Links {
                site_loss: LOSS,
                line_kbit_s,
                intake_kbit_s: line_kbit_s,
                reading_kbit_s,
                congestion: Congestion::Bbr,
                rto_min_ms: RTO_MIN_MS,
            },
            failovers,
            threads: self.threads,
            ..Options::default()
        }
    }
}

fn rows(played: &[Vec<Played>; 2], figures: &[Figure]) -> Vec<String> {
    let of_figure = |&(what, real, take): &Figure| {
        let places = PLACES.into_iter().zip(real).zip(played);
        places.map(move |(((place, _), real), runs)| {
            row(&format!("{what}: {place}"), real, runs.iter().map(take))
        })
    };
    figures.iter().flat_map(of_figure).collect()
}

fn seconds(delays_ms: &[u64], percent: usize) -> f64 {
    percentile(delays_ms, percent).map_or(f64::NAN, |ms| ms as f64 / 1e3)
}
