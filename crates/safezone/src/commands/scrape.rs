//! `safezone scrape`

use safezone_connectors::scrape::{self, ScrapeArgs};

use crate::runtime;

/// Send the increases of a Prometheus exporter's counters to a site, as records
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    scrape: ScrapeArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let _logging = safezone_net::init_logging();
    runtime::block_on(scrape::run(&args.scrape))
}
