//! `safezone tail`

use safezone_connectors::tail::{self, TailArgs};

use crate::runtime;

/// Send an access log to a site, each line once, across rotation and restarts
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    tail: TailArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let _logging = safezone_net::init_logging();
    runtime::block_on(tail::run(&args.tail))
}
