//! `safezone coordinator`.

/// Run a coordinator: alone with its own store, or as one of several replicas on etcd
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    options: safezone_coordinator::Options,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let _logging = safezone_net::init_logging();
    safezone_coordinator::run(&args.options)
}
