//! `safezone rules`.

mod apply;

use std::io::IsTerminal;
use std::path::Path;

use anyhow::{Context, anyhow};
use safezone_rules::RuleSet;

/// Work with rule files
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    Apply(apply::Args),
}

pub fn run(args: Args) -> anyhow::Result<()> {
    match args.action {
        Action::Apply(args) => apply::run(args),
    }
}

/// Reads a rule file. The error shows each mistake at its place.
fn read(file: &Path) -> anyhow::Result<RuleSet> {
    let name = file.display().to_string();
    let source = std::fs::read_to_string(file).with_context(|| format!("cannot read {name}"))?;
    RuleSet::parse(&source).map_err(|mistakes| {
        anyhow!("{name} cannot be used\n{}", mistakes.render(&name, std::io::stderr().is_terminal()))
    })
}
