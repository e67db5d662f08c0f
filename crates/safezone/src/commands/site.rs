//! `safezone site`

/// Run a site: take records, log them, and watch this site's share of each rule
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    site: safezone_site::SiteArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let _logging = safezone_net::init_logging();
    safezone_site::run(&args.site)
}
