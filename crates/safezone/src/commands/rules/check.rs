//! `safezone rules check`.

use std::io::Write;
use std::path::PathBuf;

use crate::print;

/// Check a file, and explain each rule: its sums, its kind of zone and its cost at a site
#[derive(clap::Args)]
pub struct Args {
    /// The configuration
    file: PathBuf,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let rules = super::read(&args.file)?;
    if args.json {
        return print::json(&rules.explain());
    }
    let mut out = std::io::stdout().lock();
    for explanation in rules.explain() {
        writeln!(out, "{explanation}\n")?;
    }
    let (count, sums) = (rules.rules().len(), rules.pane_keys().len());
    write!(out, "{} is valid. Rules: {count}. Distinct sums at each site: {sums}", args.file.display())?;
    let keyed = rules.rules().iter().filter(|rule| rule.is_keyed());
    match keyed.map(|rule| rule.condition.dims()).sum() {
        0 => Ok(writeln!(out, ".")?),
        for_each_key => Ok(writeln!(out, ", and up to {for_each_key} for each key.")?),
    }
}
