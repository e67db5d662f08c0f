//! `safezone-lab sim --seeds`

use std::fs;
use std::ops::Range;
use std::path::Path;
use std::sync::Mutex;
use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};
use rayon::prelude::*;
use safezone_lab::promises::Broken;
use safezone_lab::sim::{Policy, Saved};

use super::Generator;
use super::summary::{Summary, describe};
use super::workers::{Crash, Job, Workers};

/// A seed that takes longer is taken to hang. The largest take well under a minute.
pub const PATIENCE: Duration = Duration::from_secs(900);

/// Runs the seeds on all cores, names each that fails as it does, and ends with a summary.
pub fn run(
    seeds: Range<u64>,
    generator: &Generator,
    folder: Option<&Path>,
    mark: Option<&str>,
) -> anyhow::Result<()> {
    generator.like.iter().try_for_each(|path| Saved::load(path).map(drop))?;
    folder.map(fs::create_dir_all).transpose()?;
    let style = ProgressStyle::with_template("{bar:40} {pos}/{len} seeds, {eta} left")?;
    let progress = ProgressBar::new(seeds.end.saturating_sub(seeds.start)).with_style(style);
    let (workers, summary) = (Workers::default(), Mutex::new(Summary::default()));
    seeds.par_bridge().try_for_each(|seed| {
        let answer = workers.run(&Job::Seed(seed, generator.clone()), PATIENCE)?;
        let complaint = match &answer {
            Ok(run) => run.verdict.worst().map(|broken| describe(broken, run.start_ms)),
            Err(Crash { place, message }) => Some(format!("{place}: {message}")),
        };
        complaint.inspect(|complaint| progress.suspend(|| println!("seed {seed}: {complaint}")));
        if let (Some(folder), Ok(run)) = (folder, &answer) {
            keep(folder, generator, seed, &run.verdict.broken, mark)?;
        }
        summary.lock().expect("no holder panics").add(seed, answer);
        progress.inc(1);
        anyhow::Ok(())
    })?;
    progress.finish_and_clear();
    let summary = summary.into_inner()?;
    println!("{summary}\n{}", summary.coverage);
    if generator.like.is_empty() {
        summary.coverage.check(&generator.plans())?;
    }
    summary.judge(generator.policy == Policy::Shipped)
}

/// Leaves the folder with the plan of this seed if it failed, and without if it passed.
fn keep(
    folder: &Path,
    generator: &Generator,
    seed: u64,
    broken: &[Broken],
    mark: Option<&str>,
) -> anyhow::Result<()> {
    let path = folder.join(format!("{}.toml", generator.name(seed)));
    if broken.is_empty() {
        if path.exists() {
            fs::remove_file(path)?;
        }
        return Ok(());
    }
    let mut saved = Saved { timings: 1, ..Saved::new(format!("Seed {seed}."), generator.draw(seed)?) };
    mark.inspect(|reason| saved.mark(broken, reason));
    saved.save(&path)
}
