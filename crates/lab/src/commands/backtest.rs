//! `safezone-lab backtest`

use std::io::{self, Write};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use safezone_backtest::command::{Replay, cores, parse_range};
use safezone_lab::scenario::{self, Scenario, Story};
use safezone_lab::suite::{Run, Shard, Suite};

use crate::{files, print};

/// All that `safezone backtest` does, and also scenarios and the suite of traffic targets
#[derive(clap::Args)]
pub struct Args {
    /// A built-in scenario, such as calm, slow-correlation or hover, or a scenario file
    #[arg(long, value_name = "NAME|FILE", group = "input", conflicts_with = "statistic")]
    scenario: Option<String>,
    /// How long the scenario's story takes
    #[arg(long, value_parser = humantime::parse_duration, conflicts_with_all = ["panes", "cells", "records"])]
    duration: Option<Duration>,

    /// How many customers the scenario has, if it has any
    #[arg(long, value_name = "N", requires = "scenario")]
    customers: Option<usize>,

    /// Measure the traffic and delay targets: all of them, or the named rows. Fails on a miss
    #[arg(long, value_name = "ROW", num_args = 0.., group = "input")]
    #[arg(conflicts_with_all = ["statistic", "config", "RuleSettings", "step", "protocol", "lease", "rtt", "coordinators", "coordinators_apart", "loss", "seed", "plot", "json"])]
    suite: Option<Vec<String>>,
    /// The seeds that the suite plays each scenario with, both ends included
    #[arg(long, value_name = "A..B", default_value = "1..5", conflicts_with_all = ["panes", "cells", "scenario", "records"])]
    #[arg(value_parser = |text: &str| parse_range(text, |end| Ok(end.parse()?)))]
    seeds: RangeInclusive<u64>,
    /// Play only part K of N of the suite, counted from 0, and print its runs for --merge
    #[arg(long, value_name = "K/N", value_parser = parse_shard, conflicts_with_all = ["panes", "cells", "scenario", "records"])]
    shard: Option<Shard>,
    /// Judge the runs that all shards printed, instead of playing the suite
    #[arg(long, value_name = "FILE", conflicts_with_all = ["panes", "cells", "scenario", "records", "shard"])]
    merge: Option<PathBuf>,

    /// Also write all that the coordinator is told to this file, for `bench-tape`
    #[arg(long, value_name = "FILE", conflicts_with_all = ["suite", "coordinators_apart"])]
    tape: Option<PathBuf>,

    #[command(flatten)]
    replay: Replay,
}

pub fn run(mut args: Args) -> Result<()> {
    args.replay.tape = args.tape.take();
    match (&args.suite, &args.scenario) {
        (Some(rows), _) => run_suite(&args, rows),
        (None, Some(name)) => run_scenario(&args, name),
        (None, None) => args.replay.run(),
    }
}

fn run_scenario(args: &Args, name: &str) -> Result<()> {
    let (&Args { duration, customers, .. }, &Replay { seed, lease, settings, step, .. }) =
        (args, &args.replay);
    let sites = args.replay.sites.map(usize::from);
    let config = args.replay.config.as_deref().map(files::read).transpose()?;
    let options =
        scenario::Options { seed, sites, duration, lease, config, settings, customers, ..Default::default() };
    args.replay.run_on(&mut Story::stepped(Scenario::load(name)?.plan(&options)?, step))
}

fn run_suite(args: &Args, rows: &[String]) -> Result<()> {
    let (sites, duration, compare) = (args.replay.sites.map(usize::from), args.duration, args.replay.compare);
    let threads = args.replay.threads.map_or_else(cores, usize::from);
    let suite = Suite { rows: rows.into(), seeds: args.seeds.clone(), sites, duration, compare, threads };
    let results = match (args.shard, &args.merge) {
        (Some(shard), _) => return play(&suite, shard)?.iter().try_for_each(print::json),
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
    let runs: Result<_, _> = files::read(path)?.lines().map(serde_json::from_str).collect();
    runs.with_context(|| format!("{} does not hold the runs of shards", path.display()))
}

fn parse_shard(text: &str) -> Result<Shard> {
    let (index, of) = text.split_once('/').context("write it as K/N, such as 0/8")?;
    let shard = Shard { index: index.parse()?, of: of.parse()? };
    ensure!(shard.index < shard.of.get(), "K counts from 0, so it is less than N");
    Ok(shard)
}
