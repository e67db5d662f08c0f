//! The requests and errors of up to millions of customers, as `backtest --cells` reads them.
//!
//! A twenty-fifth of the sites have half of the requests, and the customers' sizes follow Zipf's law. Most small customers
//! live at a few sites, errors come in bursts, and some customers are always near the limit of 5% or over it.

use std::io::{self, Write};
use std::ops::Range;

use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Binomial, Exp1, Poisson};
use rayon::prelude::*;

use super::noise::{normal, rng_for};

const REGIONS: usize = 8;
/// A customer's traffic at a site is at most this many times its usual share there.
const MAX_SWELL: f64 = 4.0;
/// Levels wander, and forget their past in about this many seconds.
const MEMORY_S: f64 = 300.0;
/// An event takes the last so many seconds.
const EVENT_S: u32 = 200;

/// The size of the traffic, and what happens in it.
#[derive(Clone, Debug, clap::Args)]
pub struct LongTail {
    /// How many sites there are
    #[arg(long, default_value_t = 800, value_parser = clap::value_parser!(u16).range(1..))]
    pub sites: u16,
    /// How many customers there are
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u32).range(1..1 << 30))]
    pub keys: u32,
    /// Requests for each site and second, on average
    #[arg(long, default_value_t = 150_000)]
    pub rate: u32,
    /// How many steps of one second to write
    #[arg(long, default_value_t = 900)]
    pub seconds: u32,
    /// Seeds all that is drawn
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The part of the customers that fail in the last 200 s
    #[arg(long, value_name = "PART", default_value_t = 0.0)]
    pub failing_keys: f64,
    /// The part of the sites that fail half of their requests in the last 200 s
    #[arg(long, value_name = "PART", default_value_t = 0.0)]
    pub failing_sites: f64,
    /// How many made-up keys fail once each in the last 200 s
    #[arg(long, value_name = "KEYS", default_value_t = 0, value_parser = clap::value_parser!(u32).range(..1 << 30))]
    pub scan: u32,
    /// Write only every Nth customer and made-up key, for a quick estimate
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pub sample: u32,
}

struct Customer {
    rng: SmallRng,
    usual_errors: f64,
    lives: Range<u32>,
    incident: Range<u32>,
    incident_errors: f64,
    /// Of its traffic and of its errors, in standard deviations.
    levels: [f64; 2],
    burst_until: u32,
}

/// A customer in one second.
#[derive(Clone, Copy)]
struct Moment {
    swell: f32,
    errors: f32,
}

/// Customers that share their sites, largest first. Each has the requests a second of itself and all before it.
#[derive(Clone, Default)]
struct Crowd {
    keys: Vec<u32>,
    running_rates: Vec<f64>,
}

struct Fleet {
    shares: Vec<f64>,
    everywhere: Crowd,
    regions: Vec<Crowd>,
    sites: Vec<Crowd>,
}

impl LongTail {
    /// Streams the rows `[step, site, key, requests, errors]`.
    pub fn write_cells(&self, mut out: impl Write + Send) -> io::Result<()> {
        let fleet = self.fleet();
        let keys = (0..self.keys).into_par_iter().step_by(self.sample as usize);
        let mut customers: Vec<_> = keys.map(|key| self.customer(key)).collect();
        let mut ready = Vec::new();
        let mut write = |sites: &[Vec<u8>]| sites.iter().try_for_each(|bytes| out.write_all(bytes));
        for second in 0..self.seconds {
            let draw = || {
                let moments: Vec<_> = customers.par_iter_mut().map(|it| it.step(second)).collect();
                (0..self.sites)
                    .into_par_iter()
                    .with_max_len(1)
                    .map(|site| self.rows(&fleet, &moments, second, site))
                    .collect()
            };
            let (written, next) = rayon::join(|| write(&ready), draw);
            written?;
            ready = next;
        }
        write(&ready)?;
        out.flush()
    }

    fn event(&self) -> Range<u32> {
        self.seconds.saturating_sub(EVENT_S)..self.seconds
    }

    fn fleet(&self) -> Fleet {
        let (shares, mut rng) = (site_shares(self.sites.into()), rng_for(self.seed, "homes", 0));
        let by_size = WeightedIndex::new(&shares).expect("there is a site");
        let crowds = |count| vec![Crowd::default(); count];
        let mut fleet = Fleet {
            everywhere: Crowd::default(),
            regions: crowds(REGIONS),
            sites: crowds(shares.len()),
            shares,
        };
        let harmonic: f64 = (1..=self.keys).map(|rank| 1.0 / f64::from(rank)).sum();
        for key in (0..self.keys).step_by(self.sample as usize) {
            let rate = f64::from(self.rate) * f64::from(self.sites) / harmonic / f64::from(key + 1);
            if rng.random_bool(0.15 + 0.85 * 3000.0 / (3000.0 + f64::from(key))) {
                fleet.everywhere.push(key, rate);
            } else if rng.random_bool(0.4) {
                fleet.regions[rng.sample(&by_size) % REGIONS].push(key, rate);
            } else {
                let homes = rng.random_range(1..=8);
                (0..homes).for_each(|_| fleet.sites[rng.sample(&by_size)].push(key, rate / f64::from(homes)));
            }
        }
        fleet
    }

    /// In ten minutes a tenth of the customers come or go, and one in 200 has an incident.
    fn customer(&self, key: u32) -> Customer {
        let mut rng = rng_for(self.seed, "customer", key as usize);
        let usual_errors = match rng.random_range(0..100) {
            0 => rng.random_range(0.15..0.9),
            1 | 2 => rng.random_range(0.04..0.06),
            _ => (0.001 * (1.5 * normal(&mut rng)).exp()).min(0.03),
        };
        let (turns, falls) = (rng.random_range(0..6_000), rng.random_range(0..120_000));
        let own_incident = falls..falls + rng.random_range(30..300);
        Customer {
            usual_errors,
            lives: if turns < self.seconds && rng.random() { turns..u32::MAX } else { 0..turns },
            incident: if rng.random::<f64>() < self.failing_keys { self.event() } else { own_incident },
            incident_errors: rng.random_range(0.1..0.8),
            levels: [normal(&mut rng), normal(&mut rng)],
            burst_until: 0,
            rng,
        }
    }

    fn rows(&self, fleet: &Fleet, moments: &[Moment], second: u32, site: u16) -> Vec<u8> {
        let (index, is_event) = (usize::from(site), self.event().contains(&second));
        let mut rng = rng_for(self.seed, "requests", second as usize * fleet.shares.len() + index);
        let (share, region) = (fleet.shares[index], index % REGIONS);
        let regions_share: f64 = fleet.shares.iter().skip(region).step_by(REGIONS).sum();
        // How much a customer likes a site, and whether the path between the two is bad for these ten seconds.
        let fixed = |key: u32, spell: u32| {
            let pair = u64::from(spell) << 48 | u64::from(site) << 32 | u64::from(key);
            SmallRng::seed_from_u64(pair ^ self.seed.reverse_bits()).random::<f64>()
        };
        let moment = |key: u32| moments[(key / self.sample) as usize];
        let swell = |key: u32| f64::from(moment(key).swell) * 2.0 * fixed(key, 0);
        let mut cells = Vec::new();
        let crowds = [
            (&fleet.everywhere, share),
            (&fleet.regions[region], share / regions_share),
            (&fleet.sites[index], 1.0),
        ];
        crowds.into_iter().for_each(|(crowd, part)| crowd.draw(part, swell, &mut rng, &mut cells));
        cells.sort();

        let is_sick = (index + (second / EVENT_S) as usize * 131) % 480 == 40;
        let is_failing =
            is_event && rng_for(self.seed, "failing", index).random::<f64>() < self.failing_sites;
        let sites_errors = 0.15 * f64::from(is_sick) + 0.5 * f64::from(is_failing);
        let mut bytes = Vec::with_capacity(cells.len() * size_of::<[u32; 5]>());
        let mut put = |key, requests, errors| {
            bytes.extend([second, site.into(), key, requests, errors].map(u32::to_le_bytes).as_flattened())
        };
        for same in cells.chunk_by(|a, b| a.0 == b.0) {
            let (key, requests) = (same[0].0, same.iter().map(|it| it.1).sum::<u32>());
            let paths_errors = 0.3 * f64::from(fixed(key, 1 + second / 10) < 0.001);
            let chance = (f64::from(moment(key).errors) + sites_errors + paths_errors).min(1.0);
            put(
                key,
                requests,
                rng.sample(Binomial::new(requests.into(), chance).expect("it is a chance")) as u32,
            );
        }
        if is_event {
            let before: f64 =
                f64::from(second - self.event().start) + fleet.shares[..index].iter().sum::<f64>();
            let [first, end] =
                [before, before + share].map(|at| (at * f64::from(self.scan) / f64::from(EVENT_S)) as u32);
            (first..end)
                .filter(|key| key.is_multiple_of(self.sample))
                .for_each(|key| put(self.keys + key, 1, 1));
        }
        bytes
    }
}

impl Customer {
    fn step(&mut self, second: u32) -> Moment {
        let keep = 1.0 - 1.0 / MEMORY_S;
        self.levels =
            self.levels.map(|level| keep * level + (1.0 - keep * keep).sqrt() * normal(&mut self.rng));
        let is_healthy = self.usual_errors <= 0.03;
        if is_healthy && self.rng.random_ratio(1, 500) {
            self.burst_until = second + self.rng.random_range(1..20);
        }
        let burst = if second < self.burst_until { 10.0 } else { 1.0 };
        let usual = self.usual_errors * (self.levels[1] * if is_healthy { 0.3 } else { 0.15 }).exp();
        Moment {
            swell: (f64::from(self.lives.contains(&second))
                * (0.3 * self.levels[0]).exp().min(MAX_SWELL / 2.0)) as f32,
            errors: (usual * burst + self.incident_errors * f64::from(self.incident.contains(&second)))
                as f32,
        }
    }
}

impl Crowd {
    fn push(&mut self, key: u32, rate: f64) {
        self.keys.push(key);
        self.running_rates.push(self.running_rates.last().unwrap_or(&0.0) + rate);
    }

    /// Adds one second's requests at a site that has this `part` of them. Large customers are drawn one by one.
    /// Among the rest it leaps from request to request, so that the silent cost nothing.
    fn draw(&self, part: f64, swell: impl Fn(u32) -> f64, rng: &mut SmallRng, cells: &mut Vec<(u32, u32)>) {
        let (mut at, mut passed) = (0, 0.0);
        while let Some(&end) =
            self.running_rates.get(at).filter(|&end| (end - passed) * part * MAX_SWELL > 1.0)
        {
            let requests =
                Poisson::new((end - passed) * part * swell(self.keys[at])).map_or(0.0, |it| rng.sample(it));
            cells.extend((requests > 0.0).then_some((self.keys[at], requests as u32)));
            (at, passed) = (at + 1, end);
        }
        loop {
            passed += rng.sample::<f64, _>(Exp1) / (part * MAX_SWELL);
            let rest = &self.running_rates[at..];
            let reach = (0..).map(|bit| 1 << bit).find(|&it| rest.get(it).is_none_or(|&end| end > passed));
            at += rest[..reach.unwrap_or(0).min(rest.len())].partition_point(|&end| end <= passed);
            let Some(&key) = self.keys.get(at) else { return };
            cells.extend((rng.random::<f64>() * MAX_SWELL < swell(key)).then_some((key, 1)));
        }
    }
}

/// A power law, as steep as it takes for the largest twenty-fifth of the sites to have half of the requests.
fn site_shares(sites: usize) -> Vec<f64> {
    let shares = |hundredths: i32| {
        let sizes = (0..sites).map(|rank| (rank as f64 + 8.0).powf(f64::from(-hundredths) / 100.0));
        let total: f64 = sizes.clone().sum();
        Vec::from_iter(sizes.map(|size| size / total))
    };
    let is_steep = |shares: &Vec<f64>| shares[..sites.div_ceil(25)].iter().sum::<f64>() >= 0.5;
    (0..).map(shares).find(is_steep).expect("the largest site's share tends to 1")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cells_are_in_order_and_as_uneven_as_described() {
        let (failing_keys, failing_sites) = (0.0, 0.0);
        let traffic = LongTail {
            sites: 100,
            keys: 100_000,
            rate: 2000,
            seconds: 3,
            seed: 1,
            failing_keys,
            failing_sites,
            scan: 20_000,
            sample: 1,
        };
        let mut bytes = Vec::new();
        traffic.write_cells(&mut bytes).unwrap();
        let values = Vec::from_iter(bytes.as_chunks().0.iter().map(|it| u32::from_le_bytes(*it)));
        let rows: &[[u32; 5]] = values.as_chunks().0;
        assert!(rows.is_sorted_by(|a, b| a[..3] < b[..3]));

        let requests =
            |of: fn(&&[u32; 5]) -> bool| f64::from(rows.iter().filter(of).map(|row| row[3]).sum::<u32>());
        assert!((0.9..1.15).contains(&(requests(|_| true) / 600_000.0)));
        assert!((0.45..0.55).contains(&(requests(|row| row[1] < 4) / requests(|_| true))));
        assert!((0.33..0.43).contains(&(requests(|row| row[2] >= 1000) / requests(|_| true))));
        assert!((299.0..=300.0).contains(&requests(|row| row[2] >= 100_000)));
    }
}
