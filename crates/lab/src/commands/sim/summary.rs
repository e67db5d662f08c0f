//! What a sweep keeps of its runs: counts, and a few seeds to replay.

use std::collections::{BTreeMap, BTreeSet};
use std::{fmt, mem};

use safezone_lab::promises::{Broken, LossRate, Promise, Severity, Verdict};
use safezone_lab::sim::Coverage;

use super::workers::{Crash, Run};

/// How many seeds are named for each way of failing.
const EXAMPLES: usize = 5;
const DELAYS: [&str; 4] = ["alerts", "alerts after a `for`", "recoveries", "partial findings"];

/// The sum of many runs. It is the same in whatever order they are added.
#[derive(Default)]
pub struct Summary {
    runs: u64,
    /// Seeds by the worst that each did.
    failed: BTreeMap<Severity, u64>,
    broken: BTreeMap<(Severity, Promise), Seeds>,
    crashes: BTreeMap<String, Seeds>,
    late_under_loss: Seeds,
    loss_rate: LossRate,
    delays: [Delays; DELAYS.len()],
    /// The verdicts' counts, without the lists that the fields above stand for.
    total: Verdict,
    pub coverage: Coverage,
}

impl Summary {
    pub fn add(&mut self, seed: u64, answer: Result<Run, Crash>) {
        self.runs += 1;
        let mut verdict = match answer {
            Ok(run) => {
                self.coverage.add(&run.reached);
                run.verdict
            }
            Err(crash) => return self.crashes.entry(crash.place).or_default().add(seed, 0),
        };
        if let Some(worst) = verdict.worst() {
            *self.failed.entry(worst.severity).or_default() += 1;
        }
        let mut longest = BTreeMap::new();
        for broken in mem::take(&mut verdict.broken) {
            let lasted_ms = longest.entry((broken.severity, broken.promise)).or_default();
            *lasted_ms = broken.lasted_ms.max(*lasted_ms);
        }
        longest.into_iter().for_each(|(way, ms)| self.broken.entry(way).or_default().add(seed, ms));
        if let Some(lasted_ms) = verdict.late_under_loss.iter().map(|late| late.lasted_ms).max() {
            self.late_under_loss.add(seed, lasted_ms);
        }
        self.loss_rate.add(&verdict);
        verdict.late_under_loss.clear();
        let lists = [
            &mut verdict.alert_delays_ms,
            &mut verdict.waited_delays_ms,
            &mut verdict.recovery_delays_ms,
            &mut verdict.partial_delays_ms,
        ];
        for (delays, list) in self.delays.iter_mut().zip(lists) {
            list.drain(..).for_each(|ms| delays.add(seed, ms));
        }
        self.total.add(verdict);
    }

    /// An error if the sweep failed. Under bad advice, lateness does not count.
    pub fn judge(&self, counts_lateness: bool) -> anyhow::Result<()> {
        let failed = self.failed.values().sum::<u64>() + self.crashed();
        anyhow::ensure!(
            failed == 0,
            "{failed} of {} seeds failed. Replay one with --seed, and cut it down with --shrink",
            self.runs
        );
        anyhow::ensure!(
            !counts_lateness || self.loss_rate.is_allowed(),
            "more changes were late under loss than docs/guarantees.md allows"
        );
        Ok(())
    }

    fn crashed(&self) -> u64 {
        self.crashes.values().map(|seeds| seeds.count).sum()
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [wrong, late] = [Severity::Wrong, Severity::Late].map(|it| self.failed.get(&it).unwrap_or(&0));
        writeln!(f, "{} seeds: {wrong} wrong, {late} only late, {} crashed", self.runs, self.crashed())?;
        for ((severity, promise), seeds) in &self.broken {
            writeln!(f, "  {severity:<5} {:<22} {seeds}", format!("{promise:?}"))?;
        }
        self.crashes.iter().try_for_each(|(place, seeds)| writeln!(f, "  {place} {seeds}"))?;
        let Verdict { cuts_checked, ticks_checked, counts, .. } = &self.total;
        if !self.loss_rate.is_empty() {
            writeln!(f, "{}", self.loss_rate)?;
        }
        if self.late_under_loss.count > 0 {
            writeln!(f, "  {}", self.late_under_loss)?;
        }
        for (what, delays) in DELAYS.iter().zip(&self.delays).filter(|(_, delays)| delays.count > 0) {
            let ([median, p99], (worst, seed)) = ([50, 99].map(|it| delays.percentile(it)), delays.worst);
            writeln!(
                f,
                "{} {what}: median {median} ms, p99 {p99} ms, worst {worst} ms (seed {seed})",
                delays.count
            )?;
        }
        writeln!(
            f,
            "{cuts_checked} cuts recomputed, {ticks_checked} ticks at which only one status was right"
        )?;
        write!(f, "{counts}")
    }
}

/// The seeds that failed in one way.
#[derive(Default)]
struct Seeds {
    count: u64,
    lowest: BTreeSet<u64>,
    /// How long it lasted at most, and in which seed.
    longest: (u64, u64),
}

impl Seeds {
    fn add(&mut self, seed: u64, lasted_ms: u64) {
        self.count += 1;
        self.longest = self.longest.max((lasted_ms, seed));
        self.lowest.insert(seed);
        if self.lowest.len() > EXAMPLES {
            self.lowest.pop_last();
        }
    }
}

impl fmt::Display for Seeds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let examples: Vec<String> = self.lowest.iter().map(u64::to_string).collect();
        write!(f, "in {} seeds, such as {}", self.count, examples.join(" "))?;
        match self.longest {
            (0, _) => Ok(()),
            (ms, seed) => write!(f, "; for up to {ms} ms (seed {seed})"),
        }
    }
}

/// How often each delay was seen.
#[derive(Default)]
struct Delays {
    count: u64,
    by_ms: BTreeMap<u64, u64>,
    /// The longest, and its seed.
    worst: (u64, u64),
}

impl Delays {
    fn add(&mut self, seed: u64, ms: u64) {
        self.count += 1;
        *self.by_ms.entry(ms).or_default() += 1;
        self.worst = self.worst.max((ms, seed));
    }

    fn percentile(&self, percent: u64) -> u64 {
        let mut so_far = 0;
        let reached = self.by_ms.iter().find(|(_, count)| {
            so_far += **count;
            so_far > self.count * percent / 100
        });
        reached.map_or(0, |(ms, _)| *ms)
    }
}

/// A broken promise in one line, with its time as the story tells it.
pub fn describe(broken: &Broken, start_ms: u64) -> String {
    let Broken { promise, severity, at_ms, lasted_ms, evidence } = broken;
    let seconds = (*at_ms as f64 - start_ms as f64) / 1000.0;
    format!("broke {promise:?} at {seconds:.3}, {severity} for {lasted_ms} ms: {evidence}")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run(ways: &[(Severity, Promise)], alert_ms: u64) -> Result<Run, Crash> {
        let broken =
            |&(severity, promise)| Broken { promise, severity, at_ms: 0, lasted_ms: 0, evidence: "".into() };
        let verdict = Verdict {
            broken: ways.iter().map(broken).collect(),
            alert_delays_ms: vec![alert_ms],
            ..Verdict::default()
        };
        Ok(Run { verdict, ..Run::default() })
    }

    #[test]
    fn wrong_and_late_are_counted_apart_and_a_seed_once_for_each_promise() {
        let (late, wrong) = ((Severity::Late, Promise::AlertInTime), (Severity::Wrong, Promise::TrueAtCut));
        let mut summary = Summary::default();
        summary.add(1, run(&[], 100));
        assert!(summary.judge(true).is_ok());
        summary.add(3, run(&[late, late, wrong], 900));
        summary.add(2, run(&[late], 300));
        let text = summary.to_string();
        assert!(text.starts_with("3 seeds: 1 wrong, 1 only late, 0 crashed"), "{text}");
        assert!(text.contains("late  AlertInTime            in 2 seeds, such as 2 3"), "{text}");
        assert!(text.contains("3 alerts: median 300 ms, p99 900 ms, worst 900 ms (seed 3)"), "{text}");
        assert!(summary.judge(true).is_err());
    }

    #[test]
    fn a_crash_fails_the_sweep() {
        let mut summary = Summary::default();
        summary.add(7, Err(Crash { place: "panicked at x.rs:1".into(), message: String::new() }));
        assert!(summary.to_string().contains("panicked at x.rs:1 in 1 seeds, such as 7"));
        assert!(summary.judge(false).is_err());
    }
}
