//! `safezone demo`

use crate::runtime;

/// Play a crossing, a recovery and a lost site on real processes, in about a minute
#[derive(clap::Args)]
pub struct Args {}

pub fn run(_: Args) -> anyhow::Result<()> {
    let binary = std::env::current_exe()?;
    runtime::block_on_until_signal(safezone_local::demo::run(&binary)).map(drop)
}
