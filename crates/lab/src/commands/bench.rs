//! `safezone-lab bench`

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use safezone_lab::bench::{self, Faults, Plan};
use safezone_lab::cluster::Spec;
use safezone_lab::load::Format;
use safezone_lab::scenario::{Options, Scenario};

use crate::runtime;

/// The round trips of a run that needs a network, and names none.
const REGIONS_MS: [u64; 4] = [20, 80, 140, 200];

/// Run a scenario on real processes under load, and check every promise against an oracle
///
/// Exits with 1 if a promise broke. The scenarios `failover` and `failover-hover` imply
/// `--coordinators 3 --faults failovers`.
#[derive(clap::Args)]
pub struct Args {
    /// A built-in scenario, such as kestrel, or a file
    scenario: String,
    /// How many sites to start
    #[arg(long, value_name = "N", default_value_t = 40)]
    sites: usize,
    /// Records a second, at a site of mean size
    #[arg(long, value_name = "RECORDS_PER_SITE_PER_S", default_value_t = 1000.0)]
    rate: f64,
    /// How long the story takes, such as 90s [default: the scenario's]
    #[arg(long, value_parser = humantime::parse_duration)]
    duration: Option<Duration>,
    /// How long the load runs before the story. Give the window's length to begin with it full
    #[arg(long, value_parser = humantime::parse_duration, default_value = "5s")]
    fill: Duration,
    /// How many customers there are, if the scenario has any [default: the scenario's]
    #[arg(long, value_name = "N")]
    customers: Option<usize>,
    /// How many of them fail at once, if the scenario has a storm [default: the scenario's]
    #[arg(long, value_name = "N")]
    storm: Option<usize>,
    /// Run this many copies of each rule that is grouped by customer, each with sums of its own
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    copies: Option<u16>,
    #[command(flatten)]
    settings: safezone_backtest::RuleSettings,
    /// The busiest site's rate, over the mean [default: the scenario's]
    #[arg(long)]
    busiest: Option<f64>,
    // Off by default, since real traffic has that chance. At 1,000 records a second, chance keeps a hovering value on
    // one side of its limit for many minutes. How many more crossings this flag alone gives was not measured. Turn it
    // on to measure delays in a hover at a low rate. See "Enough crossings" in journal/prometheus-rival.md.
    /// Leave the chance out of each tick's counts, so that a hover hovers at a low rate too
    #[arg(long)]
    exact_counts: bool,
    /// How batches are written
    #[arg(long, value_enum, default_value_t)]
    format: Format,
    /// How many coordinators to start; several need `etcd` on the PATH [default: 1, or 3 with faults]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..))]
    coordinators: Option<u8>,
    // Off by default, except in the scenarios named `failover…`, so that a run measures a healthy fleet and needs no
    // etcd. It holds real processes to the promises while they fail, which is a gain that was not measured. Turn it
    // on after a change to failovers, links or recovery. journal/real-process-harness.md says how the faults are
    // made.
    /// The kinds of fault to inflict, in turn
    #[arg(long, value_enum, value_delimiter = ',')]
    faults: Vec<Faults>,
    /// Each region's round trip, such as 20ms,200ms [default: none, or 20 to 200 ms with faults]
    #[arg(long, value_parser = humantime::parse_duration, value_delimiter = ',')]
    rtt: Vec<Duration>,
    // Off by default. It gives a comparison on the same traffic, such as 327 wire bytes per site per second against
    // 7,507 at 800 sites. It is off because it needs Prometheus, which took 13.5 cores and 14,081 MiB in that run,
    // and cannot be combined with faults. Turn it on to repeat that comparison. See journal/prometheus-rival.md.
    /// Let Prometheus watch the same sites with the same rules, and compare; needs `prometheus` on the PATH
    #[arg(long, conflicts_with_all = ["faults", "rtt"])]
    prometheus: bool,
    /// Decides everything that is random
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Keep the nodes' data and logs, and the clients' record, in this new directory
    #[arg(long)]
    dir: Option<PathBuf>,
    /// End with the report as one line of JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let evidence = runtime::block_on_until_signal(bench::run(args.plan()?))?.context("interrupted")?;
    if let Some(dir) = &args.dir {
        evidence.save(&dir.join("record.json"))?;
    }
    let report = evidence.judge();
    report.print(args.json)?;
    report.ensure_kept()
}

impl Args {
    fn plan(&self) -> anyhow::Result<Plan> {
        let traffic = Scenario::load(&self.scenario)?.plan(&Options {
            seed: self.seed,
            sites: Some(self.sites),
            rate: Some(self.rate),
            duration: self.duration,
            fill: Some(self.fill),
            customers: self.customers,
            storm: self.storm,
            copies: self.copies,
            settings: self.settings,
            busiest: self.busiest,
            exact_counts: self.exact_counts,
            ..Options::default()
        })?;
        let mut faults = self.faults.clone();
        if faults.is_empty() && self.scenario.starts_with("failover") {
            faults.push(Faults::Failovers);
        }
        let mut spec = Spec::new(super::product()?, traffic.rules().source(), self.sites);
        let has_upheavals = bench::has_upheavals(&traffic);
        let has_faults = has_upheavals || !faults.is_empty();
        spec.coordinators = self.coordinators.map_or(if has_faults { 3 } else { 1 }, usize::from);
        spec.round_trips.clone_from(&self.rtt);
        if spec.round_trips.is_empty() && has_faults {
            spec.round_trips = REGIONS_MS.map(Duration::from_millis).into();
        }
        ensure!(
            spec.coordinators >= 3 || !(has_upheavals || faults.contains(&Faults::Failovers)),
            "failovers need --coordinators 3"
        );
        if let Some(dir) = &self.dir {
            let is_new = !dir.read_dir().is_ok_and(|mut entries| entries.next().is_some());
            ensure!(
                is_new,
                "{} is not empty, and the oracle cannot know what older logs hold",
                dir.display()
            );
            spec.dir = Some(dir.clone());
        }
        Ok(Plan { spec, traffic, format: self.format, faults, seed: self.seed, prometheus: self.prometheus })
    }
}
