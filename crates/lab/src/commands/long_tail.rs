//! `safezone-lab long-tail`.

use std::fs::File;
use std::io::{self, IsTerminal};
use std::os::fd::AsFd;

use anyhow::{Result, ensure};
use safezone_lab::scenario::LongTail;

/// Write uneven traffic of many customers, for `backtest --cells - --step 1s`.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    traffic: LongTail,
}

pub fn run(args: Args) -> Result<()> {
    ensure!(!io::stdout().is_terminal(), "the cells are binary; send them to a file or a pipe");
    // Standard output would look for the ends of lines.
    Ok(args.traffic.write_cells(File::from(io::stdout().as_fd().try_clone_to_owned()?))?)
}
