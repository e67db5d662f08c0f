//! `safezone local`

use std::path::PathBuf;
use std::time::Duration;

use safezone_local::cluster::{Cluster, Node, Spec};

use crate::{files, runtime};

/// Run a whole cluster on this machine, each node as its own process
///
/// Once all are ready, DIR/cluster.json lists them. A process that dies is not restarted: run its `argv`.
#[derive(clap::Args)]
pub struct Args {
    /// The fields and rules
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Where the nodes keep their data and logs
    #[arg(long)]
    dir: PathBuf,
    /// How many sites to start
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    sites: u16,
    /// Run each site as a pair of processes
    #[arg(long)]
    pairs: bool,
    /// How many coordinators to start; several need `etcd` on the PATH
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    coordinators: u8,
    /// An Alertmanager to send alerts to; may be repeated
    #[arg(long, value_name = "URL")]
    alertmanager: Vec<String>,
    /// A receiver of pages; may be repeated
    #[arg(long, value_name = "URL")]
    webhook: Vec<String>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let config = files::read(&args.config)?;
    let mut spec = Spec::new(std::env::current_exe()?, &config, args.sites.into());
    spec.dir = Some(args.dir);
    spec.pairs = args.pairs;
    spec.coordinators = args.coordinators.into();
    for (flag, urls) in [("--alertmanager", args.alertmanager), ("--webhook", args.webhook)] {
        spec.coordinator_flags.extend(urls.into_iter().flat_map(|url| [flag.into(), url]));
    }
    runtime::block_on(async {
        let stop = safezone_net::shutdown_signal();
        let mut cluster = Cluster::lay_out(spec)?;
        let outcome = stop.run_until_cancelled(supervise(&mut cluster, &config)).await;
        cluster.stop().await;
        outcome.unwrap_or(Ok(()))
    })
}

async fn supervise(cluster: &mut Cluster, config: &str) -> anyhow::Result<()> {
    cluster.launch().await?;
    if cluster
        .get(Node::Coordinator(0), "/v1/config")
        .await
        .is_some_and(|running| running["source"] != config)
    {
        eprintln!("This directory has other rules from an earlier run. `safezone rules apply` changes them.");
    }
    let manifest = cluster.write_manifest()?;
    eprintln!("Ready. Ctrl-C stops every node.");
    eprintln!("  dashboard   {}/", cluster.url(Node::Coordinator(0)));
    eprintln!("  records     {}/v1/records", cluster.url(Node::Site(0)));
    eprintln!("  all nodes   {}", manifest.display());
    loop {
        for (node, status) in cluster.reap() {
            eprintln!(
                "{} ended with {status}; see {}",
                cluster[node].entry.name,
                cluster[node].log.display()
            );
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
