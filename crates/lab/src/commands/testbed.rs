//! `safezone-lab testbed`

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use safezone_lab::scenario::Options;
use safezone_lab::testbed::{self, Assignment, Pair, Plan, Story};

use crate::runtime;

/// Run one benchmark over many machines, and merge their records into one verdict
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    Plan(Box<PlanArgs>),
    Host(HostArgs),
    Report(ReportArgs),
}

/// Place the nodes, issue their credentials, and print when the crossings will come
#[derive(clap::Args)]
struct PlanArgs {
    /// The directory to make, which every host needs a copy of
    dir: PathBuf,
    /// The hosts for the sites and their load
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOSTS")]
    hosts: Vec<String>,
    /// The coordinators' hosts; several need `etcd` on their PATH
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOSTS")]
    coordinators: Vec<String>,
    /// The longest round trip between two of those hosts, which the plan's rules get as `coordinators_apart`
    #[arg(long, default_value = "10ms", value_parser = humantime::parse_duration, value_name = "DURATION")]
    coordinators_apart: Duration,
    /// The hosts whose clients watch. They must stay healthy
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOSTS")]
    observers: Vec<String>,
    /// How many sites there are [default: four on each host]
    #[arg(long, value_name = "N")]
    sites: Option<usize>,
    /// Makes a site of the first host a pair with the second, and has a member lost so many seconds after the start. The
    /// fault is wipe-a, wipe-b, pause-a or pause-b. Give it once for each pair
    #[arg(long = "pair", value_name = "HOST,HOST,FAULT,SECOND")]
    pairs: Vec<Pair>,
    /// A built-in scenario, or a file that every host has
    #[arg(long, default_value = "testbed")]
    scenario: String,
    /// Records a second, at a site of mean size
    #[arg(long, default_value_t = 150_000.0)]
    rate: f64,
    /// The busiest site's rate, over the mean
    #[arg(long, default_value_t = 4.0)]
    busiest: f64,
    /// How long the story takes [default: the scenario's]
    #[arg(long, value_parser = humantime::parse_duration)]
    duration: Option<Duration>,
    /// How long the load runs before the story [default: the longest window]
    #[arg(long, value_parser = humantime::parse_duration)]
    fill: Option<Duration>,
    /// How many customers there are, if the scenario has any [default: the scenario's]
    #[arg(long, value_name = "N")]
    customers: Option<usize>,
    #[command(flatten)]
    settings: safezone_backtest::RuleSettings,
    /// The first of the ports, one for each lone site and four for each pair and each coordinator
    #[arg(long, default_value_t = 9000)]
    first_port: u16,
    /// Decides everything that is random
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

/// Play this host's part. After a crash, run the same command again
#[derive(clap::Args)]
struct HostArgs {
    /// The plan's directory
    plan: PathBuf,
    /// This host's name in the plan
    #[arg(long)]
    name: String,
    /// Where the nodes keep their data
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Where the host's record and the nodes' logs go
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// When the load begins: the same on every host, and late enough for all to be up
    #[arg(long, value_name = "UNIX_SECONDS")]
    start: u32,
}

/// Check the promises against all hosts' records. Exits with 1 if one broke
#[derive(clap::Args)]
struct ReportArgs {
    /// The hosts' output directories, or one that holds them
    #[arg(required = true)]
    dirs: Vec<PathBuf>,
    /// What was done to which hosts, and when
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
    /// End with the report as one line of JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    match args.step {
        Step::Plan(args) => plan(*args),
        Step::Host(HostArgs { plan, name, data, out, start }) => {
            let start_unix_ms = u64::from(start) * 1000;
            let assignment = Assignment { binary: super::product()?, plan, name, data, out, start_unix_ms };
            runtime::block_on_until_signal(testbed::host(assignment))?.context("interrupted")
        }
        Step::Report(args) => {
            let report = testbed::gather(&args.dirs, args.faults.as_deref())?.judge();
            report.print(args.json)?;
            report.ensure_kept()
        }
    }
}

fn plan(args: PlanArgs) -> anyhow::Result<()> {
    let options = Options {
        seed: args.seed,
        sites: args.sites.or(Some(4 * args.hosts.len())),
        rate: Some(args.rate),
        busiest: Some(args.busiest),
        duration: args.duration,
        fill: args.fill,
        customers: args.customers,
        settings: args.settings,
        ..Options::default()
    };
    let story = Story { scenario: args.scenario, options };
    let traffic = story.traffic()?;
    let sites = Plan::place(&traffic, &args.hosts)?;
    let PlanArgs { coordinators, observers, first_port, .. } = args;
    let outages_of = |site| traffic.outages_of(site).into_iter().map(move |ticks| (site, ticks));
    let outages = (0..sites.len()).flat_map(outages_of).collect();
    let mut plan = Plan { story, coordinators, observers, sites, outages, pairs: [].into(), first_port };
    args.pairs.into_iter().try_for_each(|pair| plan.add_pair(&traffic, pair))?;
    plan.write(&traffic, args.coordinators_apart, &args.dir)?;
    print!("{}", plan.describe(&traffic));
    Ok(())
}
