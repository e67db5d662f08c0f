//! `safezone-lab bench-leader`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use safezone_lab::bench::leader;
use safezone_lab::cluster::Spec;
use safezone_lab::scenario::{Options, Scenario};

use crate::{print, runtime};

/// Measure real coordinators with thousands of stand-in sites on real connections, and print JSON
///
/// With several coordinators, their leader and etcd's are killed at each crossing. This process needs one
/// open file for each site and coordinator: see `ulimit -Hn`.
#[derive(clap::Args)]
pub struct Args {
    /// A built-in scenario, or a file
    #[arg(default_value = "failover")]
    scenario: String,
    /// How many sites to stand in for
    #[arg(long, value_name = "N", default_value_t = 10_000)]
    sites: usize,
    /// How many customers the scenario has, if it has any
    #[arg(long, value_name = "N")]
    customers: Option<usize>,
    /// Records a second, at a site of mean size [default: the scenario's]
    #[arg(long, value_name = "N")]
    rate: Option<f64>,
    /// How many coordinators to start; several need `etcd` on the PATH
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    coordinators: u8,
    /// How long the story takes
    #[arg(long, value_parser = humantime::parse_duration, default_value = "60s")]
    duration: Duration,
    /// The window, which is filled first
    #[arg(long, value_parser = humantime::parse_duration, default_value = "15s")]
    window: Duration,
    /// Keep the coordinators' data and logs in this new directory
    #[arg(long)]
    dir: Option<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let traffic = Scenario::load(&args.scenario)?.plan(&Options {
        sites: Some(args.sites),
        customers: args.customers,
        rate: args.rate,
        duration: Some(args.duration),
        window: Some(args.window),
        ..Options::default()
    })?;
    let mut spec = Spec::new(super::product()?, traffic.rules().source(), args.sites);
    spec.coordinators = args.coordinators.into();
    spec.dir = args.dir;
    let figures = runtime::block_on_until_signal(leader::run(spec, traffic))?.context("interrupted")?;
    print::json(&figures)?;
    figures.ensure_kept()
}
