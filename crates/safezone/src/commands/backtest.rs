//! `safezone backtest`

use std::fs::File;
use std::io::{self, Read, Write};
use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ArgGroup;
use indicatif::ProgressBar;
use safezone_lab::backtest::suite::{Run, Shard, Suite};
use safezone_lab::backtest::trace::{Logs, Npy, Statistic, Story, Trace};
use safezone_lab::backtest::{self, Protocol, plot, text};
use safezone_lab::scenario::{self, Scenario};
use safezone_rules::RuleSet;
use safezone_zones::Limit;
use serde::Serialize;

const DEFAULT_LEASE: Duration = Duration::from_secs(10);
/// Sites wait for the coordinator at every tick, so more threads than this mostly idle.
const DEFAULT_THREADS: usize = 8;

/// Replay traffic in simulated time: when would the rules have fired, and at what cost?
///
/// It runs the product's own site and coordinator logic, and checks every answer against the true value.
#[derive(clap::Args)]
#[command(group(ArgGroup::new("input").required(true)), group(ArgGroup::new("limit")))]
pub struct Args {
    /// A .npy array of int64 shaped (ticks, sites, dims), or - for standard input
    #[arg(long, value_name = "FILE", group = "input", requires = "statistic", requires = "limit")]
    panes: Option<PathBuf>,
    /// What the array's sums are for
    #[arg(long, conflicts_with_all = ["scenario", "records"])]
    statistic: Option<Statistic>,
    /// Fire above this value
    #[arg(long, value_name = "X", group = "limit", requires = "statistic", allow_hyphen_values = true)]
    above: Option<f64>,
    /// Fire below this value
    #[arg(long, value_name = "X", group = "limit", requires = "statistic", allow_hyphen_values = true)]
    below: Option<f64>,

    /// A built-in scenario, such as calm, slow-correlation or hover, or a scenario file
    #[arg(long, value_name = "NAME|FILE", group = "input")]
    scenario: Option<String>,
    /// How many sites the scenario has
    #[arg(long, value_name = "N", conflicts_with_all = ["panes", "records"])]
    sites: Option<usize>,
    /// How long the scenario's story takes
    #[arg(long, value_parser = humantime::parse_duration, conflicts_with_all = ["panes", "records"])]
    duration: Option<Duration>,

    /// Recorded request logs: one file of NDJSON for each site
    #[arg(long, value_name = "LOG", num_args = 1.., group = "input", requires = "config")]
    records: Vec<PathBuf>,
    /// The field of a record that holds its time, as RFC 3339 or Unix seconds
    #[arg(long, value_name = "NAME", default_value = "time")]
    time_field: String,
    /// The fields and rules to try on the records, or on the scenario instead of its own
    #[arg(long, value_name = "FILE", conflicts_with = "panes")]
    config: Option<PathBuf>,

    /// Measure the traffic and delay targets: all of them, or the named rows. Fails on a miss
    #[arg(long, value_name = "ROW", num_args = 0.., group = "input")]
    #[arg(conflicts_with_all = ["statistic", "config", "protocol", "lease", "rtt", "coordinators", "seed", "plot", "json"])]
    suite: Option<Vec<String>>,
    /// The seeds that the suite plays each scenario with, both ends included
    #[arg(long, value_name = "A..B", default_value = "1..5", conflicts_with_all = ["panes", "scenario", "records"])]
    #[arg(value_parser = |text: &str| parse_range(text, |end| Ok(end.parse()?)))]
    seeds: RangeInclusive<u64>,
    /// Play only part K of N of the suite, counted from 0, and print its runs for --merge
    #[arg(long, value_name = "K/N", value_parser = parse_shard, conflicts_with_all = ["panes", "scenario", "records"])]
    shard: Option<Shard>,
    /// Judge the runs that all shards printed, instead of playing the suite
    #[arg(long, value_name = "FILE", conflicts_with_all = ["panes", "scenario", "records", "shard"])]
    merge: Option<PathBuf>,

    /// The protocol to run
    #[arg(long, value_name = "NAME", default_value_t)]
    protocol: Protocol,
    /// Run every protocol on the same traffic
    #[arg(long, conflicts_with = "protocol")]
    compare: bool,
    /// How long a site may be silent [default: the configuration's, or 10s]
    #[arg(long, value_parser = humantime::parse_duration, conflicts_with = "records")]
    lease: Option<Duration>,
    /// The range that each site's round trip is drawn from
    #[arg(long, default_value = "20ms..200ms", value_parser = parse_round_trips)]
    rtt: RangeInclusive<u64>,
    /// How many coordinators there are
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    coordinators: u8,
    /// Seeds the round trips and the scenario
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// How many threads to use [default: one for each core; up to 8 for one replay]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Draw the value, the limit, the status and the traffic over time
    #[arg(long, value_name = "FILE.svg")]
    plot: Option<PathBuf>,
    /// Print one line of JSON for each protocol
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    match &args.suite {
        Some(rows) => run_suite(&args, rows),
        None => run_replay(&args),
    }
}

fn run_suite(args: &Args, rows: &[String]) -> Result<()> {
    let Args { sites, duration, compare, .. } = *args;
    let threads = args.threads.map_or_else(cores, usize::from);
    let suite = Suite { rows: rows.into(), seeds: args.seeds.clone(), sites, duration, compare, threads };
    let results = match (args.shard, &args.merge) {
        (Some(shard), _) => return print_json(&play(&suite, shard)?),
        (None, Some(path)) => suite.judge(read_runs(path)?)?,
        (None, None) => suite.judge(play(&suite, Shard::WHOLE)?)?,
    };
    writeln!(io::stdout(), "{}", results.describe())?;
    ensure!(results.passed(), "a target was missed");
    Ok(())
}

fn play(suite: &Suite, shard: Shard) -> Result<Vec<Run>> {
    let progress = ProgressBar::no_length();
    let runs = suite.play(shard, |done, all| {
        progress.set_length(all as u64);
        progress.set_position(done as u64);
    });
    progress.finish_and_clear();
    runs
}

fn read_runs(path: &Path) -> Result<Vec<Run>> {
    let text = std::fs::read_to_string(path).with_context(|| cannot_read(path))?;
    text.lines().map(serde_json::from_str).collect::<Result<_, _>>().with_context(|| cannot_read(path))
}

fn print_json(lines: &[impl Serialize]) -> Result<()> {
    lines.iter().try_for_each(|line| Ok(writeln!(io::stdout(), "{}", serde_json::to_string(line)?)?))
}

fn run_replay(args: &Args) -> Result<()> {
    let mut trace = args.trace()?;
    let options = backtest::Options {
        protocols: if args.compare { Protocol::ALL.into() } else { vec![args.protocol] },
        round_trip_ms: args.rtt.clone(),
        seed: args.seed,
        coordinators: args.coordinators,
        threads: args.threads.map_or_else(|| cores().min(DEFAULT_THREADS), usize::from),
    };
    let progress = ProgressBar::new(trace.shape().ticks);
    let outcome = backtest::replay(trace.as_mut(), &options, |ticks| progress.inc(ticks));
    progress.finish_and_clear();
    let outcome = outcome?;
    trace.warnings().iter().for_each(|warning| eprintln!("warning: {warning}"));
    if let Some(path) = &args.plot {
        std::fs::write(path, plot::svg(&outcome))
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    if args.json {
        return print_json(&outcome.reports);
    }
    Ok(writeln!(io::stdout(), "{}", text::describe(&outcome))?)
}

impl Args {
    fn trace(&self) -> Result<Box<dyn Trace>> {
        let read = |path: &PathBuf| std::fs::read_to_string(path).with_context(|| cannot_read(path));
        let config = self.config.as_ref().map(read).transpose()?;
        let limit = self.above.map(Limit::Above).or(self.below.map(Limit::Below));
        if let (Some(path), Some(statistic), Some(limit)) = (&self.panes, self.statistic, limit) {
            let input: Box<dyn Read + Send> = if path == Path::new("-") {
                Box::new(io::stdin())
            } else {
                Box::new(File::open(path).with_context(|| cannot_read(path))?)
            };
            Ok(Box::new(Npy::open(input, statistic, limit, self.lease.unwrap_or(DEFAULT_LEASE))?))
        } else if let Some(name) = &self.scenario {
            let Self { seed, sites, duration, lease, .. } = *self;
            let options = scenario::Options { seed, sites, duration, lease, config, ..Default::default() };
            Ok(Box::new(Story::new(Scenario::load(name)?.plan(&options)?)))
        } else {
            let rules = RuleSet::parse(&config.context("--records needs --config")?)?;
            Ok(Box::new(Logs::open(Arc::new(rules), &self.records, &self.time_field)?))
        }
    }
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn cannot_read(path: &Path) -> String {
    format!("cannot read {}", path.display())
}

fn parse_shard(text: &str) -> Result<Shard> {
    let (index, of) = text.split_once('/').context("write it as K/N, such as 0/8")?;
    let shard = Shard { index: index.parse()?, of: of.parse()? };
    ensure!(shard.index < shard.of.get(), "K counts from 0, so it is less than N");
    Ok(shard)
}

fn parse_round_trips(text: &str) -> Result<RangeInclusive<u64>> {
    let range = parse_range(text, |end| Ok(humantime::parse_duration(end)?.as_millis().try_into()?))?;
    ensure!(*range.end() <= 60_000, "a round trip is at most a minute");
    Ok(range)
}

/// `A..B`, both included, or just `A`.
fn parse_range(text: &str, parse: impl Fn(&str) -> Result<u64>) -> Result<RangeInclusive<u64>> {
    let (low, high) = text.split_once("..").unwrap_or((text, text));
    let range = parse(low)?..=parse(high)?;
    ensure!(!range.is_empty(), "the lower end comes first");
    Ok(range)
}
