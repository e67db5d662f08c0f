//! Every traffic and delay target, measured in one go.

mod results;
mod rows;

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use safezone_backtest::trace::Trace;
use safezone_backtest::{Options, Protocol, Report, RuleSettings, replay};
use serde::{Deserialize, Serialize};

pub use self::results::Results;
use self::rows::{APART_MS, Case, LOSS, Row};
use crate::scenario::{self, Scenario, Story};

/// Standbys' traffic counts too.
const COORDINATORS: u8 = 3;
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

/// One scenario, played with one seed. Its reports leave out the changes, which have been checked.
#[derive(Debug, Serialize, Deserialize)]
pub struct Run {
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

/// A run that is still to be played.
struct Job {
    case: Case,
    seed: u64,
    protocols: Vec<Protocol>,
}

/// One of `of` equal parts of the runs, counted from 0, for one machine to play.
#[derive(Clone, Copy, Debug)]
pub struct Shard {
    /// Which part.
    pub index: usize,
    /// How many parts there are.
    pub of: NonZeroUsize,
}

impl Shard {
    /// All the runs.
    pub const WHOLE: Self = Self { index: 0, of: NonZeroUsize::MIN };
}

impl Suite {
    /// Plays a shard of the chosen rows. `progress` is told how many runs are done, and of how many.
    pub fn play(&self, shard: Shard, progress: impl Fn(usize, usize) + Sync) -> Result<Vec<Run>> {
        let jobs: Vec<_> =
            self.jobs(&self.chosen_rows()?).into_iter().skip(shard.index).step_by(shard.of.get()).collect();
        let jobs: Vec<_> =
            jobs.into_par_iter().map(|job| Ok((self.story(&job)?, job))).collect::<Result<_>>()?;
        let (all, runs) = (jobs.len(), Mutex::new(Vec::new()));
        let done = |run| {
            let mut runs = runs.lock().expect("no thread panics with the lock");
            runs.push(run);
            progress(runs.len(), all);
        };
        let tick_sums = |story: &Story| story.shape().sites * story.rules().pane_keys().len();
        let (keyed, plain): (_, Vec<_>) = jobs.into_iter().partition(|(story, _)| !story.keys(0).is_empty());
        let (heavy, light) = plain.into_iter().partition(|(story, _)| tick_sums(story) > HEAVY_TICK_SUMS);
        self.work_through(light, self.threads, &done)?;
        self.work_through(heavy, self.threads / HEAVY_THREADS, &done)?;
        self.work_through(keyed, 1, &done)?;
        Ok(runs.into_inner()?)
    }

    /// Holds the runs of all shards against the chosen rows. None that they need may be missing.
    pub fn judge(&self, mut played: Vec<Run>) -> Result<Results> {
        let rows = self.chosen_rows()?;
        let find = |Job { case, seed, .. }| {
            let index = played.iter().position(|run| run.case == case && run.seed == seed);
            Ok(played.swap_remove(index.with_context(|| format!("no shard has seed {seed} of {case:?}"))?))
        };
        Ok(Results { runs: self.jobs(&rows).into_iter().map(find).collect::<Result<_>>()?, rows })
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

    /// Rows that share a case share its runs. Each case is played again on a lossy network.
    fn jobs(&self, rows: &[Row]) -> Vec<Job> {
        let mut cases = BTreeMap::<Case, Vec<Protocol>>::new();
        for row in rows {
            let needed = |&protocol: &Protocol| {
                self.compare
                    || protocol == Protocol::default()
                    || row.targets.iter().any(|target| target.rival() == Some(protocol))
            };
            for case in row.cases.iter().flat_map(|case| [case.clone(), case.lossy()]) {
                let known = cases.entry(case).or_default();
                *known = Protocol::ALL.into_iter().filter(|it| needed(it) || known.contains(it)).collect();
            }
        }
        let jobs = cases.into_iter().flat_map(|(case, protocols)| {
            self.seeds.clone().map(move |seed| Job { case: case.clone(), seed, protocols: protocols.clone() })
        });
        jobs.collect()
    }

    fn story(&self, &Job { ref case, seed, .. }: &Job) -> Result<Story> {
        let (sites, lease) = (case.sites.or(self.sites), Some(Duration::from_secs(case.lease_s)));
        let (wait, window) = (case.for_s.map(Duration::from_secs), case.window_s.map(Duration::from_secs));
        let settings = RuleSettings { wait, window, ..RuleSettings::default() };
        let options =
            scenario::Options { seed, sites, lease, settings, duration: self.duration, ..Default::default() };
        Ok(Story::new(Scenario::load(&case.scenario)?.plan(&options)?))
    }

    /// Plays at most `at_once` jobs at a time, which share the threads.
    fn work_through(
        &self,
        jobs: Vec<(Story, Job)>,
        at_once: usize,
        done: &(impl Fn(Run) + Sync),
    ) -> Result<()> {
        let workers = at_once.min(jobs.len()).max(1);
        let (threads, jobs) = (self.threads / workers, Mutex::new(jobs));
        let next = || jobs.lock().expect("no thread panics with the lock").pop();
        let work = || {
            while let Some((mut story, Job { case, seed, protocols })) = next() {
                let mut options =
                    Options { protocols, seed, coordinators: COORDINATORS, threads, ..Options::default() };
                if case.is_lossy {
                    options = Options { coordinators_apart_ms: APART_MS, ..options }.losing(LOSS);
                }
                let mut reports = replay(&mut story, &options, |_| {})?.reports;
                reports.iter_mut().for_each(|report| report.changes.clear());
                done(Run { case, seed, reports });
            }
            Ok(())
        };
        std::thread::scope(|scope| {
            let workers: Vec<_> = (0..workers).map(|_| scope.spawn(work)).collect();
            workers.into_iter().try_for_each(|worker| worker.join().expect("a replay does not panic"))
        })
    }
}
