//! `safezone rules test`.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use safezone_backtest::cases::{Cases, Outcome};

use crate::{files, print};

/// Run your own test cases: records in, and the status that each rule should then have
#[derive(clap::Args)]
pub struct Args {
    /// Files of cases, such as examples/cdn.test.toml
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let mut outcomes = Vec::new();
    for file in &args.files {
        outcomes.extend(run_file(file).with_context(|| format!("cannot run {}", file.display()))?);
    }
    if args.json {
        print::json(&outcomes)?;
    } else {
        outcomes.iter().try_for_each(|outcome| writeln!(std::io::stdout(), "{outcome}"))?;
    }
    let failed = outcomes.iter().filter(|outcome| !outcome.failures.is_empty()).count();
    ensure!(failed == 0, "{failed} of {} cases failed", outcomes.len());
    Ok(())
}

fn run_file(file: &Path) -> anyhow::Result<Vec<Outcome>> {
    let cases = Cases::parse(&files::read(file)?)?;
    let rules = super::read(&cases.rule_file(file))?;
    cases.run(&rules, &cases.tables(&rules, file)?)
}
