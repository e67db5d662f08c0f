//! Every traffic and delay target, measured in one go.

mod rows;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Result, ensure};
use rayon::prelude::*;

use self::rows::{Case, Measure, Row, Target};
use super::report::percentile;
use super::text::seconds;
use super::trace::{Story, Trace};
use super::{Options, Protocol, Report, replay};
use crate::scenario::{self, Scenario};

/// Standbys' traffic counts too.
const COORDINATORS: u8 = 3;
const ROUND_TRIP_MS: RangeInclusive<u64> = 20..=200;
/// A replay with more sums than this in one tick needs gigabytes…
const HEAVY_TICK_SUMS: usize = 100_000;
/// …so it gets this many threads, and fewer run at once.
const HEAVY_THREADS: usize = 6;

/// Which part of the suite to run, and at what size.
#[derive(Clone, Debug)]
pub struct Suite {
    /// The rows' names. None means all.
    pub rows: Vec<String>,
    /// Each scenario is played once with each.
    pub seeds: RangeInclusive<u64>,
    /// Replaces the scenarios' 800 sites, but not the large fleet.
    pub sites: Option<usize>,
    /// Replaces the scenarios' 20 minutes.
    pub duration: Option<Duration>,
    /// Runs every rival on every scenario, not just where a target names it.
    pub compare: bool,
    /// How many threads to use in all.
    pub threads: usize,
}

#[derive(Debug)]
struct Run {
    case: Case,
    seed: u64,
    reports: Vec<Report>,
}

impl Run {
    fn report(&self, protocol: Protocol) -> Option<&Report> {
        self.reports.iter().find(|report| report.protocol == protocol)
    }

    fn shipped(&self) -> &Report {
        self.report(Protocol::default()).expect("every run has the shipped protocol")
    }
}

struct Job {
    case: Case,
    seed: u64,
    protocols: Vec<Protocol>,
    story: Story,
}

impl Suite {
    /// Plays every scenario of the chosen rows. `progress` is told how many runs are done, and of how many.
    pub fn run(&self, progress: impl Fn(usize, usize) + Sync) -> Result<Results> {
        let rows = self.chosen_rows()?;
        let jobs = self.jobs(&rows)?;
        let (all, runs) = (jobs.len(), Mutex::new(Vec::new()));
        let done = |run| {
            let mut runs = runs.lock().expect("no thread panics with the lock");
            runs.push(run);
            progress(runs.len(), all);
        };
        let tick_sums = |job: &Job| job.story.shape().sites * job.story.rules().pane_keys().len();
        let (heavy, light) = jobs.into_iter().partition(|job| tick_sums(job) > HEAVY_TICK_SUMS);
        self.play(light, 1, &done)?;
        self.play(heavy, HEAVY_THREADS.min(self.threads), &done)?;
        let mut runs = runs.into_inner()?;
        runs.sort_by_key(|run| (run.case.clone(), run.seed));
        Ok(Results { rows, runs })
    }

    fn chosen_rows(&self) -> Result<Vec<Row>> {
        let mut rows = rows::all();
        let names: Vec<_> = rows.iter().map(|row| row.name.clone()).collect();
        for name in &self.rows {
            ensure!(names.contains(name), "the suite has no row `{name}`; it has {}", names.join(", "));
        }
        rows.retain(|row| self.rows.is_empty() || self.rows.contains(&row.name));
        Ok(rows)
    }

    /// Rows that share a case share its runs.
    fn jobs(&self, rows: &[Row]) -> Result<Vec<Job>> {
        let mut cases = BTreeMap::<&Case, Vec<Protocol>>::new();
        for row in rows {
            let needed = |&protocol: &Protocol| {
                self.compare
                    || protocol == Protocol::default()
                    || row.targets.contains(&Target::Below(protocol))
            };
            for case in &row.cases {
                let known = cases.entry(case).or_default();
                *known = Protocol::ALL.into_iter().filter(|it| needed(it) || known.contains(it)).collect();
            }
        }
        let jobs: Vec<_> =
            cases.iter().flat_map(|case| self.seeds.clone().map(move |seed| (case, seed))).collect();
        let job = |((&case, protocols), seed): ((&&Case, &Vec<Protocol>), u64)| {
            let (sites, lease) = (case.sites.or(self.sites), Some(Duration::from_secs(case.lease_s)));
            let options =
                scenario::Options { seed, sites, lease, duration: self.duration, ..Default::default() };
            let story = Story::new(Scenario::load(&case.scenario)?.plan(&options)?);
            Ok(Job { case: case.clone(), seed, protocols: protocols.clone(), story })
        };
        jobs.into_par_iter().map(job).collect()
    }

    fn play(&self, jobs: Vec<Job>, threads: usize, done: &(impl Fn(Run) + Sync)) -> Result<()> {
        let jobs = Mutex::new(jobs);
        let next = || jobs.lock().expect("no thread panics with the lock").pop();
        let work = || {
            while let Some(Job { case, seed, protocols, mut story }) = next() {
                let options = Options {
                    protocols,
                    round_trip_ms: ROUND_TRIP_MS,
                    seed,
                    coordinators: COORDINATORS,
                    threads,
                };
                done(Run { case, seed, reports: replay(&mut story, &options, |_| {})?.reports });
            }
            Ok(())
        };
        std::thread::scope(|scope| {
            let workers: Vec<_> = (0..self.threads / threads).map(|_| scope.spawn(work)).collect();
            workers.into_iter().try_for_each(|worker| worker.join().expect("a replay does not panic"))
        })
    }
}

/// What the suite measured.
#[derive(Debug)]
pub struct Results {
    rows: Vec<Row>,
    runs: Vec<Run>,
}

impl Results {
    /// Whether every target was met, with no promise broken.
    pub fn passed(&self) -> bool {
        self.measures().iter().all(|(_, measure)| measure.met)
    }

    /// Two Markdown tables: each scenario over all seeds, then each target against its worst run.
    pub fn describe(&self) -> String {
        let mut lines = vec![
            "| Scenario | Sites | Lease | Protocol | Messages | Worst 10 s | Wire bytes | Alerts | Median delay | p99 |".into(),
            "|---|--:|--:|---|--:|--:|--:|--:|--:|--:|".to_owned(),
        ];
        for runs in self.runs.chunk_by(|a, b| a.case == b.case) {
            lines.extend(Protocol::ALL.into_iter().filter_map(|protocol| summary(runs, protocol)));
        }
        lines.push("\n| Row | Target | Measured, at worst | |\n|---|---|---|---|".into());
        for (row, Measure { target, measured, met }) in self.measures() {
            lines.push(format!(
                "| {row} | {target} | {measured} | {} |",
                if met { "pass" } else { "**miss**" }
            ));
        }
        lines.join("\n")
    }

    fn measures(&self) -> Vec<(&str, Measure)> {
        let mut measures = Vec::new();
        for row in &self.rows {
            let runs: Vec<_> = self.runs.iter().filter(|run| row.cases.contains(&run.case)).collect();
            measures.extend(row.targets.iter().map(|target| (row.name.as_str(), target.measure(&runs))));
        }
        measures.push(("every run", self.promises()));
        measures
    }

    fn promises(&self) -> Measure {
        let broken =
            self.runs.iter().flat_map(|run| run.shipped().broken_promises.iter().map(move |why| (run, why)));
        let broken: Vec<_> = broken.collect();
        let first =
            broken.first().map(|(run, why)| format!(" ({}, seed {}: {why})", run.case.scenario, run.seed));
        let measured = format!("{} in {} runs{}", broken.len(), self.runs.len(), first.unwrap_or_default());
        Measure { target: "no promise broken".into(), measured, met: broken.is_empty() }
    }
}

/// One protocol on one case: means over the seeds, but the worst of the worst 10 s.
fn summary(runs: &[Run], protocol: Protocol) -> Option<String> {
    let reports: Vec<_> = runs.iter().map(|run| run.report(protocol)).collect::<Option<_>>()?;
    let mean =
        |figure: fn(&Report) -> f64| reports.iter().map(|it| figure(it)).sum::<f64>() / reports.len() as f64;
    let delays_ms: Vec<_> = reports.iter().flat_map(|report| report.alert_delays_ms.clone()).collect();
    let Case { scenario, lease_s, .. } = &runs[0].case;
    Some(format!(
        "| {scenario} | {} | {lease_s} s | {protocol} | {:.3} | {:.2} | {:.1} | {} | {} | {} |",
        reports[0].sites,
        mean(Report::message_rate),
        reports.iter().map(|report| report.worst_10s_rate()).fold(0.0, f64::max),
        mean(Report::byte_rate),
        delays_ms.len(),
        seconds(percentile(&delays_ms, 50)),
        seconds(percentile(&delays_ms, 99)),
    ))
}
