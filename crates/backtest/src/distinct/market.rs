//! Long-tailed customers on uneven sites, a few of which hover at their limits or are attacked.

use std::fmt::Write;
use std::ops::Range;

use anyhow::anyhow;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use safezone_protocol::TICK_MS;
use safezone_rules::table::{Table, Tables};

use super::{HashPush, RivalBytes, Visit, Visits};
use crate::trace::{Shape, Trace};
use crate::{Options, Report};

/// A customer's limit is this many times its usual count, unless that is under the least limit.
const HEADROOM: f64 = 3.0;

/// Of the customers that have such a limit, one in so many hovers at it, and as many are attacked.
const TROUBLED_ONE_IN: usize = 66;

/// A storm begins so long after the count does, and up to a beat later by the seed.
const STORM_TICKS: u64 = 100;

/// This part of the clients use a second site.
const ROAMING: f64 = 0.1;

/// The largest of 800 sites then has 11% of the traffic, and the smallest 0.02%.
const SITE_OFFSET: f64 = 0.85;

/// Each client comes once, since one that comes again costs no protocol a byte.
#[derive(Clone, Debug, clap::Parser)]
pub struct Market {
    /// How many sites there are
    #[arg(long, default_value_t = 800)]
    pub sites: u32,
    /// How many customers there are. Each has clients in proportion to 1 / its rank
    #[arg(long, default_value_t = 100_000)]
    pub customers: u32,
    /// How many clients come each second, over all sites
    #[arg(long, default_value_t = 500_000)]
    pub rate: u32,
    /// The window, in seconds
    #[arg(long, default_value_t = 60)]
    pub window: u64,
    /// For how many seconds bytes are counted, once the window is full
    #[arg(long, default_value_t = 60)]
    pub seconds: u64,
    /// The least limit
    #[arg(long, default_value_t = 10_000.0)]
    pub limit: f64,
    /// How many of the smallest customers are attacked together, 10 s after the count begins. Each gets a fifth more than its limit
    #[arg(long, default_value_t = 0)]
    pub storm: u32,
    /// Over how many ticks those clients come
    #[arg(long, default_value_t = 100)]
    pub storm_ticks: u64,
    /// Seeds the visits
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

/// One of so many, with a chance in proportion to about 1 / (its number + `offset`).
#[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "it is under `count`")]
fn ranked(rng: &mut SmallRng, count: u32, offset: f64) -> u32 {
    ((offset * ((1.0 + f64::from(count) / offset).powf(rng.random()) - 1.0)) as u32).min(count - 1)
}

impl Market {
    /// Replays it through the product. With that report come the bytes of [`HashPush`].
    pub fn replay(&self, threads: usize) -> anyhow::Result<(Report, RivalBytes)> {
        let (fill_ticks, ticks) =
            (self.window * 1000 / TICK_MS, (self.window + self.seconds) * 1000 / TICK_MS);
        let shape = Shape { sites: self.sites as usize, fill_ticks, ticks };
        let limits =
            (0..self.customers).map(|customer| (customer, (HEADROOM * self.usual(customer)).round()));
        let limits = Vec::from_iter(limits.take_while(|(_, limit)| *limit > self.limit));
        // Each has its further clients in a tick, and the ticks at which they come.
        let troubles = |first: usize, times_limit: f64, from: u64| {
            let extra = move |&(customer, limit): &(u32, f64)| {
                (customer, (times_limit * limit - self.usual(customer)) / fill_ticks as f64, from..ticks)
            };
            limits.iter().skip(first).step_by(TROUBLED_ONE_IN).map(extra)
        };
        let (hovering, attacked) = (troubles(16, 1.0, 0), troubles(49, 3.0, fill_ticks));
        let begins = fill_ticks + STORM_TICKS + self.seed % 15;
        let storm = (self.customers - self.storm..self.customers).map(|customer| {
            (customer, 1.2 * self.limit / self.storm_ticks as f64, begins..begins + self.storm_ticks)
        });
        let (troubles, mut rng) =
            (Vec::from_iter(hovering.chain(attacked).chain(storm)), SmallRng::seed_from_u64(self.seed));

        let settings = format!(
            "window = '{}s'\nmax_groups = {}\ntable = 'limits'\nabove = {{ column = 'most', default = {} }}",
            self.window, self.customers, self.limit
        );
        let mut trace = Visits::new(&settings, shape, |tick| self.visits(&mut rng, &troubles, tick))?;
        let mut csv = "customer,most\n".to_owned();
        limits.iter().try_for_each(|(customer, limit)| writeln!(csv, "customer-{customer},{limit}"))?;
        let table = Table::from_csv(csv.as_bytes(), &trace.rules().readers_of("limits"));
        let tables =
            table.and_then(|it| Tables::default().with("limits", Some(it))).map_err(|why| anyhow!(why))?;
        trace.rival = Some(HashPush::new(trace.rules(), &tables, shape));
        let report = crate::replay(&mut trace, &Options { tables, threads, ..Options::default() }, drop)?
            .reports
            .remove(0);
        Ok((report, trace.rival.as_ref().map(HashPush::bytes).unwrap_or_default()))
    }

    /// How many clients a customer has in a window.
    fn usual(&self, customer: u32) -> f64 {
        let part = (1.0 / f64::from(customer + 1)).ln_1p() / f64::from(self.customers).ln_1p();
        part * f64::from(self.rate) * self.window as f64
    }

    #[expect(
        clippy::cast_possible_truncation,
        clippy::cast_sign_loss,
        reason = "they are counts of one tick"
    )]
    fn visits(&self, rng: &mut SmallRng, troubles: &[(u32, f64, Range<u64>)], tick: u64) -> Vec<Visit> {
        let usual = 0..u64::from(self.rate) * TICK_MS / 1000;
        let mut customers = Vec::from_iter(usual.map(|_| ranked(rng, self.customers, 1.0)));
        for &(customer, extra, _) in troubles.iter().filter(|(.., ticks)| ticks.contains(&tick)) {
            customers.extend(std::iter::repeat_n(customer, (extra + rng.random::<f64>()) as usize));
        }
        let mut visits = Vec::new();
        for customer in customers {
            let client = rng.random_range(0..1 << 60);
            for _ in 0..1 + usize::from(rng.random_bool(ROAMING)) {
                visits.push(Visit { site: ranked(rng, self.sites, SITE_OFFSET) as usize, customer, client });
            }
        }
        visits
    }
}
