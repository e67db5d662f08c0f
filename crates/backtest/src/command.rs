//! The flags of `backtest` that both programs have, and what they do.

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
use safezone_rules::{Rule, RuleSet};
use safezone_simnet::Loss;
use safezone_zones::Limit;

use crate::table_files::TableFiles;
use crate::trace::{ArrayRule, Cells, Layout, Logs, Npy, Statistic, Step, Trace};
use crate::{Options, Protocol, RoundTrips, RuleSettings, Work, plot, replay, text};

const DEFAULT_LEASE: Duration = Duration::from_secs(10);
/// Sites wait for the coordinator at every tick, so more threads than this mostly idle unless the sites have keys.
const DEFAULT_THREADS: usize = 16;

/// Replay traffic in simulated time: when would the rules have fired, and at what cost?
///
/// It runs the product's own site and coordinator logic, and checks every answer against the true value.
#[derive(clap::Args)]
#[command(group(ArgGroup::new("input").required(true)), group(ArgGroup::new("limit")))]
pub struct Replay {
    /// A .npy array of integers shaped (steps, sites, dims) or (steps, sites, keys, 2), or - for standard input
    #[arg(long, value_name = "FILE", group = "input", requires = "statistic", requires = "limit")]
    panes: Option<PathBuf>,
    /// For many keys: rows of little-endian int32 [step, site, key, n, Σx] in that order, or - for standard input
    #[arg(long, value_name = "FILE", group = "input", requires_all = ["statistic", "limit", "sites"])]
    cells: Option<PathBuf>,
    /// How many sites the cells or the scenario have
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..), conflicts_with_all = ["panes", "records"])]
    pub sites: Option<u16>,
    /// What the array's sums are for
    #[arg(long, conflicts_with_all = ["records"])]
    statistic: Option<Statistic>,
    /// Fire above this value
    #[arg(long, value_name = "X", group = "limit", requires = "statistic", allow_hyphen_values = true)]
    above: Option<f64>,
    /// Fire below this value
    #[arg(long, value_name = "X", group = "limit", requires = "statistic", allow_hyphen_values = true)]
    below: Option<f64>,

    /// Recorded request logs: one file for each site, which may be compressed with gzip
    #[arg(long, value_name = "LOG", num_args = 1.., group = "input", requires = "config")]
    records: Vec<PathBuf>,
    #[command(flatten)]
    layout: Layout,
    /// The fields and rules to try on the records
    #[arg(long, value_name = "FILE", conflicts_with_all = ["panes", "cells"])]
    pub config: Option<PathBuf>,

    /// The tables that the rules read.
    #[command(flatten)]
    tables: TableFiles,

    /// What to change in every rule.
    #[command(flatten)]
    pub settings: RuleSettings,
    /// The time that each row of the array covers. Its sums arrive in the last tick of it [default: 100ms]
    #[arg(long, value_name = "DURATION", conflicts_with = "records")]
    pub step: Option<Step>,

    /// The protocol to run
    #[arg(long, value_name = "NAME", default_value_t)]
    protocol: Protocol,
    // Off by default, since it replays the traffic once for each protocol. It shows what the others would cost on the
    // same traffic: in a hover, 7.35 messages per site per second for `classic` on entropy, and 0.667 for `push`. The
    // flag itself has no gain that was measured. Turn it on to judge whether the method pays on your traffic. See
    // journal/baseline.md.
    /// Run every protocol on the same traffic
    #[arg(long, conflicts_with = "protocol")]
    pub compare: bool,
    /// How long a site may be silent [default: the configuration's, or 10s]
    #[arg(long, value_parser = humantime::parse_duration, conflicts_with = "records")]
    pub lease: Option<Duration>,
    /// The range that each site's round trip is drawn from
    #[arg(long, default_value = "20ms..200ms", value_parser = parse_round_trips)]
    rtt: RangeInclusive<u64>,
    /// How many coordinators there are [default: 1, or 3 with --coordinators-apart]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..))]
    coordinators: Option<u8>,
    /// The round trip between any two coordinators, such as 70ms. It sets `coordinators_apart` too [default: they are side by side]
    #[arg(long, value_name = "DURATION", value_parser = parse_round_trip)]
    coordinators_apart: Option<u64>,
    /// The part of the packets that is lost, each way, on every path, such as 1%
    #[arg(long, value_name = "PERCENT", default_value_t)]
    loss: Loss,
    /// Seeds the round trips, the losses, and the traffic if it is generated
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub seed: u64,
    /// How many threads to use [default: one for each core; up to 16 for one replay with no keys]
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroUsize>,
    /// Draw the value, the limit, the status and the traffic over time
    #[arg(long, value_name = "FILE.svg")]
    plot: Option<PathBuf>,
    /// Also say, on standard error, how much real time the coordinators took
    #[arg(long)]
    timing: bool,
    /// Also say there, at each tick, what each keyed rule's round waits for
    #[arg(long)]
    trace_rounds: bool,
    /// Have the leader's work take this many times as long as on one core here, and not no time. Runs then differ
    #[arg(long, value_name = "N", default_value_t = 0)]
    work_factor: u32,
    /// How many cores share that work
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=8), requires = "work_factor")]
    leader_cores: u32,
    /// Print one line of JSON for each protocol
    #[arg(long)]
    json: bool,
    /// See [`Options::tape`].
    #[arg(skip)]
    pub tape: Option<PathBuf>,
}

impl Replay {
    /// Replays the array or the logs that the flags name, and prints what happened.
    pub fn run(&self) -> Result<()> {
        self.run_on(self.trace()?.as_mut())
    }

    /// The same for any other traffic.
    pub fn run_on(&self, trace: &mut dyn Trace) -> Result<()> {
        let has_keys = trace.rules().rules().iter().any(Rule::is_keyed);
        let threads = if has_keys { cores() } else { cores().min(DEFAULT_THREADS) };
        let options = Options {
            protocols: if self.compare { Protocol::ALL.into() } else { vec![self.protocol] },
            round_trips: RoundTrips::Between(self.rtt.clone()),
            seed: self.seed,
            tables: self.tables.read_all(trace.rules(), Path::new(""), "give --table NAME=FILE.csv")?,
            coordinators: self.coordinators.unwrap_or(if self.coordinators_apart.is_some() { 3 } else { 1 }),
            coordinators_apart_ms: self.coordinators_apart.unwrap_or(0),
            threads: self.threads.map_or(threads, usize::from),
            work_factor: self.work_factor,
            leader_cores: self.leader_cores,
            traces_rounds: self.trace_rounds,
            tape: self.tape.clone(),
            ..Options::default()
        }
        .losing(self.loss);
        let progress = ProgressBar::new(trace.shape().ticks);
        let outcome = replay(trace, &options, |ticks| progress.inc(ticks));
        progress.finish_and_clear();
        let mut outcome = outcome?;
        trace.warnings().iter().for_each(|warning| eprintln!("warning: {warning}"));
        for report in outcome.reports.iter().filter(|_| self.timing) {
            let Work { total, longest, long } = report.work;
            let (protocol, cores) = (report.protocol, total.as_secs_f64() / report.seconds);
            eprintln!(
                "{protocol}: the coordinators took {cores:.3} cores. The longest step took {longest:.1?}, and {long} took over {:?}.",
                Work::LONG
            );
            if self.work_factor > 0 && protocol == Protocol::Floors {
                eprintln!("{protocol}: in simulated time, {}.", report.load);
            }
            report.rounds.rules.iter().for_each(|(rule, service)| eprintln!("{protocol}: {rule} {service}."));
        }
        if let Some(path) = &self.plot {
            std::fs::write(path, plot::svg(&outcome))
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        outcome.add_early_changes(trace, &options)?;
        if self.json {
            for report in &outcome.reports {
                writeln!(io::stdout(), "{}", serde_json::to_string(report)?)?;
            }
        } else {
            writeln!(io::stdout(), "{}", text::describe(&outcome))?;
        }
        let broken: usize = outcome.reports.iter().map(|report| report.broken_promises.len()).sum();
        ensure!(broken == 0, "the replay has broken {broken} promises, which the report lists");
        Ok(())
    }

    fn trace(&self) -> Result<Box<dyn Trace>> {
        let read = |path: &PathBuf| std::fs::read_to_string(path).with_context(|| cannot_read(path));
        let config = self.config.as_ref().map(read).transpose()?;
        let limit = self.above.map(Limit::Above).or(self.below.map(Limit::Below));
        if let (Some(path), Some(statistic), Some(limit)) =
            (self.panes.as_ref().or(self.cells.as_ref()), self.statistic, limit)
        {
            let input: Box<dyn Read + Send> = if path == Path::new("-") {
                Box::new(io::stdin())
            } else {
                Box::new(File::open(path).with_context(|| cannot_read(path))?)
            };
            let (lease, step) = (self.lease.unwrap_or(DEFAULT_LEASE), self.step.unwrap_or(Step::TICK));
            let rule = ArrayRule {
                statistic,
                limit,
                settings: self.settings,
                lease,
                step,
                has_table: !self.tables.tables.is_empty(),
            };
            Ok(match self.sites {
                Some(sites) => Box::new(Cells::open(input, sites, &rule)?),
                None => Box::new(Npy::open(input, &rule)?),
            })
        } else {
            let rules = RuleSet::parse(&self.settings.apply(&config.context("--records needs --config")?)?)?;
            Ok(Box::new(Logs::open(Arc::new(rules), &self.records, &self.layout)?))
        }
    }
}

/// How many threads the machine can run at once.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn cannot_read(path: &Path) -> String {
    format!("cannot read {}", path.display())
}

fn parse_round_trips(text: &str) -> Result<RangeInclusive<u64>> {
    parse_range(text, parse_round_trip)
}

fn parse_round_trip(text: &str) -> Result<u64> {
    let round_trip_ms = humantime::parse_duration(text)?.as_millis().try_into()?;
    ensure!(round_trip_ms <= 60_000, "a round trip is at most a minute");
    Ok(round_trip_ms)
}

/// `A..B`, both included, or just `A`.
pub fn parse_range(text: &str, parse: impl Fn(&str) -> Result<u64>) -> Result<RangeInclusive<u64>> {
    let (low, high) = text.split_once("..").unwrap_or((text, text));
    let range = parse(low)?..=parse(high)?;
    ensure!(!range.is_empty(), "the lower end comes first");
    Ok(range)
}

#[cfg(test)]
mod tests {
    use clap::{Args, FromArgMatches};

    use super::*;

    fn run(cells: impl Iterator<Item = [u64; 5]>, flags: &str) -> Result<()> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(
            &file,
            Vec::from_iter(cells.flatten().flat_map(|it| i32::try_from(it).unwrap().to_le_bytes())),
        )?;
        let flags = format!(
            "backtest --cells {} --statistic mean --above 0.2 --window 4s --step 1s {flags}",
            file.path().display()
        );
        let matches =
            Replay::augment_args(clap::Command::new("backtest")).try_get_matches_from(flags.split(' '))?;
        Replay::from_arg_matches(&matches)?.run()
    }

    #[test]
    fn a_replay_that_breaks_a_promise_is_an_error() {
        let cells = || (0..40).map(|step| [step, 0, 7, 100, 0]);
        run(cells(), "--sites 1").unwrap();
        assert!(run(cells(), "--sites 1 --rtt 2s..3s").unwrap_err().to_string().contains("has broken"));
    }

    /// A key's traffic and errors change every few steps, and often lie near the limit.
    fn restless_cell(step: u64, site: u64, key: u64) -> [u64; 5] {
        let mix = |x: u64| x.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let dice = |time: u64, salt: u64| {
            let x = mix(key * 1_000_003 + time * 1_009 + salt + 1);
            mix(x ^ (x >> 31)) >> 40
        };
        let pick = |from: &[u64], nth: u64| from[usize::try_from(nth).unwrap() % from.len()];
        let spell = (step + key) / pick(&[3, 11, 41, 151], key);
        let percent =
            pick(&[0, 0, 2, 30, 300, 3_000], dice(spell, 20)) * pick(&[0, 1, 1, 5], dice(spell, site));
        let permille = pick(&[1, 10, 19, 20, 21, 50], dice(spell, 21))
            * pick(&[10, 10, 10, 3, 20], dice(spell, site + 60));
        let records = (percent + dice(step, site + 40) % 100) / 100;
        [step, site, key, records, (records * permille + dice(step, site + 80) % 1_000) / 1_000]
    }

    #[test]
    fn restless_keys_recover_in_time_under_the_shortest_lease() {
        let cells = (0..120 * 12 * 700).map(|nth| restless_cell(nth / (12 * 700), nth / 700 % 12, nth % 700));
        let flags = "--sites 12 --recover-at 0.18 --lease 1s --for 1s --keep-firing-for 10s --seed 1";
        run(cells.filter(|cell| cell[3] > 0), flags).unwrap();
    }
}
