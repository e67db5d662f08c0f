//! `safezone-lab sim --shrink`

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Context;
use rayon::prelude::*;
use safezone_lab::promises::{Promise, Severity};
use safezone_lab::sim::{self, Plan, Saved};

use super::summary::describe;
use super::workers::{Crash, Job, Run, Workers};

/// The search ends after this long, and the trial of what it found ends within the minute.
const SEARCH: Duration = Duration::from_secs(48);
const IN_ALL: Duration = Duration::from_secs(58);
/// A plan that seldom fails is saved with up to this many timings.
const MOST_TIMINGS: u64 = 12;

/// The way of failing that is kept while all else is taken away.
#[derive(PartialEq)]
enum Symptom {
    Broke(Promise, Severity),
    Crashed(String),
}

impl Symptom {
    fn shows_in(&self, answer: &Result<Run, Crash>) -> bool {
        match answer {
            Ok(run) => run.verdict.broken.iter().any(|it| *self == Self::Broke(it.promise, it.severity)),
            Err(crash) => *self == Self::Crashed(crash.place.clone()),
        }
    }
}

/// Shrinks a failing plan, and saves it with enough timings to fail again under other dice.
pub fn run(mut saved: Saved, path: &Path, mark: Option<&str>) -> anyhow::Result<()> {
    let (workers, start) = (Workers::default(), Instant::now());
    let run_by = |plan: &Plan, limit: Duration| {
        let patience = limit.checked_sub(start.elapsed()).context("the time is up")?;
        workers.run(&Job::Plan(Saved::new(String::new(), plan.clone()).text()?), patience)
    };
    let symptom = match run_by(&saved.plan, SEARCH)? {
        Ok(run) => {
            let worst = run.verdict.worst().context("it breaks no promise. Try another --timing")?;
            println!("{}: {}", size(&saved.plan), describe(worst, run.start_ms));
            Symptom::Broke(worst.promise, worst.severity)
        }
        Err(Crash { place, message }) => {
            anyhow::ensure!(start.elapsed() < SEARCH, "one run of it takes too long to shrink it");
            println!("{}: {place}: {message}", size(&saved.plan));
            Symptom::Crashed(place)
        }
    };
    let fails = |plan: &Plan| run_by(plan, SEARCH).is_ok_and(|answer| symptom.shows_in(&answer));
    saved.plan = sim::shrink(&saved.plan, fails, || start.elapsed() < SEARCH);
    let is_cut_short = start.elapsed() >= SEARCH;

    let trial = |timing| {
        let answer = run_by(&saved.plan.with_timing(timing), IN_ALL).ok();
        answer.filter(|_| start.elapsed() < IN_ALL)
    };
    let trials: Vec<_> = (0..MOST_TIMINGS).into_par_iter().filter_map(trial).collect();
    let failed = trials.iter().filter(|answer| symptom.shows_in(answer)).count() as u64;
    // Enough that three of them can be expected to fail.
    saved.timings = (3 * trials.len() as u64).div_ceil(failed.max(1)).clamp(Saved::TIMINGS, MOST_TIMINGS);
    let replayed = usize::try_from(saved.timings)?;
    let runs = || trials.iter().take(replayed).flatten();
    if let Some((broken, start_ms)) = runs().find_map(|run| Some((run.verdict.worst()?, run.start_ms))) {
        println!("{}: {}", size(&saved.plan), describe(broken, start_ms));
    }
    let (broken, known): (Vec<_>, _) =
        (runs().flat_map(|run| &run.verdict.broken).collect(), saved.known_failure.take());
    if let Some(reason) = mark.or(known.as_ref().map(|known| known.reason.as_str())) {
        saved.mark(broken, reason);
    }
    saved.save(path)?;
    println!(
        "Saved {} after {:.0?}. It fails under {failed} of {} timings.{}",
        path.display(),
        start.elapsed(),
        trials.len(),
        if is_cut_short { " The time was up, so shrinking it again may take more away." } else { "" }
    );
    Ok(())
}

fn size(plan: &Plan) -> String {
    let (faults, rules, sites) = (plan.episodes.len(), plan.rules.rules().len(), plan.traffic.sites());
    format!("{faults} faults, {rules} rules, {sites} sites")
}
