//! `safezone-lab bench-pages`

use std::io::Write;

use anyhow::Context;
use safezone_lab::bench::{self, PagesPlan};

use crate::{print, runtime};

/// Measure how soon a webhook has every page of a storm
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    plan: PagesPlan,
    /// End with the report as one line of JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let report = runtime::block_on_until_signal(bench::run_pages(super::product()?, &args.plan))?;
    let report = report.context("interrupted")?;
    writeln!(std::io::stdout(), "{report}")?;
    if args.json { print::json(&report) } else { Ok(()) }
}
