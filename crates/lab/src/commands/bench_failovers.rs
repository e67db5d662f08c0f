//! `safezone-lab bench-failovers`

use std::io::Write;

use safezone_lab::sim::{self, Detail, Failovers};

use crate::print;

/// Measure simulated failovers around a crossing, and check every answer
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    failovers: Failovers,
    /// Tell the story of the first run instead
    #[arg(long)]
    story: bool,
    /// End with the report as one line of JSON
    #[arg(long)]
    json: bool,
}

pub fn run(Args { failovers, story, json }: Args) -> anyhow::Result<()> {
    if story {
        let (plan, crossing_ms) = failovers.plan(failovers.seed)?;
        let verdict = sim::replay(&plan, Detail::Story, Box::new(std::io::stdout())).verdict;
        let broken = [verdict.broken, verdict.late_under_loss].concat();
        return Ok(writeln!(std::io::stdout(), "The values crossed at {crossing_ms} ms.\n{broken:#?}")?);
    }
    let report = failovers.measure()?;
    writeln!(std::io::stdout(), "{report}")?;
    if json {
        print::json(&report)?;
    }
    anyhow::ensure!(report.wrong_seeds.is_empty(), "an answer was wrong. Add `--seed N --story` to see how");
    Ok(())
}
