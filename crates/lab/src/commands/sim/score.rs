//! `safezone-lab sim --score`

use std::fs;
use std::sync::Mutex;

use rayon::prelude::*;
use safezone_lab::promises::Score;
use safezone_lab::sim::Saved;
use safezone_protocol::Tick;

use super::Args;
use super::sweep::PATIENCE;
use super::workers::{Crash, Job, Workers};

/// Scores some seeds or saved plans. It names the first fault of each kind in each run, and ends with the totals.
pub fn run(args: &Args) -> anyhow::Result<()> {
    let (workers, total) = (Workers::default(), Mutex::new(Score::default()));
    let score = |name: String, saved: Saved| {
        match workers.run(&Job::Score(saved.text()?), PATIENCE)? {
            Ok(run) => {
                for (mark, (alert, tick)) in &run.score.examples {
                    let seconds = Tick(*tick).end_ms().saturating_sub(run.start_ms) as f64 / 1000.0;
                    println!(
                        "{name}: {mark:?} {} times, first at {seconds}: {alert}",
                        run.score.counts[mark]
                    );
                }
                total.lock().expect("no holder panics").add(&run.score);
            }
            Err(Crash { place, message }) => println!("{name} is left out: {place}: {message}"),
        }
        anyhow::Ok(())
    };
    let files =
        args.saved.iter().map(|path| Saved::files(path)).collect::<anyhow::Result<Vec<_>>>()?.concat();
    files.par_iter().try_for_each(|path| {
        score(path.file_stem().unwrap_or_default().display().to_string(), Saved::load(path)?)
    })?;
    args.save.iter().try_for_each(fs::create_dir_all)?;
    args.seeds.clone().filter(|_| args.saved.is_empty()).par_bridge().try_for_each(|seed| {
        let (name, plan) = (args.generator.name(seed), args.generator.draw(seed)?);
        let saved = Saved { timings: 1, ..Saved::new(format!("Seed {seed}."), plan) };
        args.save.iter().try_for_each(|folder| saved.save(&folder.join(format!("{name}.toml"))))?;
        score(name, saved)
    })?;
    println!("{}", total.into_inner()?);
    Ok(())
}
