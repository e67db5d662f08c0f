//! `safezone demo`

use crate::runtime;

/// Play a failing customer and a lost site on real processes, in about two minutes
#[derive(clap::Args)]
pub struct Args {
    // Off by default, so that the demo ends by itself and leaves nothing running. Turn it on to look at the dashboard
    // afterwards. That gain was not measured. No journal entry covers the flag; journal/demo.md is about the demo.
    /// Leave the fleet and its dashboard running afterwards, until Ctrl-C
    #[arg(long)]
    keep: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let binary = std::env::current_exe()?;
    runtime::block_on_until_signal(safezone_local::demo::run(&binary, args.keep)).map(drop)
}
