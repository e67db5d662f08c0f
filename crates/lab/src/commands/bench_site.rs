//! `safezone-lab bench-site`

use std::io::Write;

use anyhow::Context;
use safezone_lab::bench::{self, SitePlan};

use crate::{print, runtime};

/// Measure what one real site costs under a steady load, and how fast it acknowledges and restarts
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    plan: SitePlan,
    /// End with the report as one line of JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let run = bench::run_site(super::product()?, &args.plan);
    let report = runtime::block_on_until_signal(run)?.context("interrupted")?;
    writeln!(std::io::stdout(), "{report}")?;
    if args.json { print::json(&report) } else { Ok(()) }
}
