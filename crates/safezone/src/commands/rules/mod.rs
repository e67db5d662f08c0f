//! `safezone rules`.

mod apply;
mod check;
mod test;

use std::io::IsTerminal;
use std::path::Path;

use anyhow::anyhow;
use safezone_rules::RuleSet;

/// Work with rule files
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    Check(check::Args),
    Test(test::Args),
    Apply(apply::Args),
}

pub fn run(args: Args) -> anyhow::Result<()> {
    match args.action {
        Action::Check(args) => check::run(args),
        Action::Test(args) => test::run(args),
        Action::Apply(args) => apply::run(args),
    }
}

/// Reads a rule file. The error shows each mistake at its place.
fn read(file: &Path) -> anyhow::Result<RuleSet> {
    let name = file.display().to_string();
    let source = crate::files::read(file)?;
    RuleSet::parse_new(&source).map_err(|mistakes| {
        anyhow!("{name} cannot be used\n{}", mistakes.render(&name, std::io::stderr().is_terminal()))
    })
}
