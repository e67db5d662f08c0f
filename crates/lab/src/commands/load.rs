//! `safezone-lab load`

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Context;
use safezone_lab::cluster::{Manifest, Role};
use safezone_lab::load::{self, Format};
use safezone_lab::scenario::{Options, Scenario};
use safezone_net::ClientArgs;

use crate::{files, runtime};

/// Send a scenario's records to running sites
#[derive(clap::Args)]
pub struct Args {
    /// A built-in scenario, or a file
    #[arg(default_value = "kestrel")]
    scenario: String,
    /// The directory of a `safezone local`: load all its sites, with records for its rules
    #[arg(long, required_unless_present = "url", conflicts_with = "url")]
    dir: Option<PathBuf>,
    /// A site to load; may be repeated
    #[arg(long)]
    url: Vec<String>,
    /// The sites' configuration, if it is not the scenario's own
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Records a second, at a site of mean size
    #[arg(long, default_value_t = 1000.0)]
    rate: f64,
    /// How long the story takes, such as 90s [default: the scenario's]
    #[arg(long, value_parser = humantime::parse_duration)]
    duration: Option<Duration>,
    /// How batches are written
    #[arg(long, value_enum, default_value_t)]
    format: Format,
    /// Decides everything that is random
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// A file that holds a token for ingest
    #[arg(long, env = "SAFEZONE_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The certificate of the authority that signed the sites' own
    #[arg(long, env = "SAFEZONE_CA", value_name = "FILE")]
    ca: Option<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (mut urls, mut config) = (args.url, args.config);
    if let Some(dir) = args.dir {
        let manifest = files::read(&dir.join("cluster.json")).context("is `safezone local` ready there?")?;
        let processes = serde_json::from_str::<Manifest>(&manifest)?.processes.into_iter();
        urls = processes.filter(|entry| entry.role == Role::Site).map(|entry| entry.url).collect();
        config.get_or_insert(dir.join("safezone.toml"));
    }
    let scenario = Scenario::load(&args.scenario)?;
    let traffic = scenario.plan(&Options {
        seed: args.seed,
        sites: Some(urls.len()),
        rate: Some(args.rate),
        duration: args.duration,
        fill: Some(Duration::ZERO),
        exact_counts: scenario.steers(),
        config: config.as_deref().map(files::read).transpose()?,
        ..Options::default()
    })?;
    let client = |url| {
        ClientArgs { url, token: None, token_file: args.token_file.clone(), ca: args.ca.clone() }.client()
    };
    let sites = urls.into_iter().map(client).collect::<anyhow::Result<_>>()?;
    let began = Instant::now();
    let records = runtime::block_on(async {
        load::play(&traffic, sites, args.format, &safezone_net::shutdown_signal()).await
    })?;
    println!("{records} records acknowledged in {:.1} s", began.elapsed().as_secs_f64());
    Ok(())
}
