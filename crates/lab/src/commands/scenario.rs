//! `safezone-lab scenario`

use std::io::{self, IsTerminal};
use std::time::Duration;

use safezone_lab::scenario::{Options, Scenario, write_npy};

/// List the scenarios, or write one's per-tick sums to standard output as a NumPy array
#[derive(clap::Args)]
pub struct Args {
    /// A scenario's name or file. End a name with `-correlation` for that statistic
    scenario: Option<String>,
    /// Write the configuration, with its limits placed, instead of the sums
    #[arg(long, requires = "scenario")]
    config: bool,
    /// Decides everything that is random
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many sites there are
    #[arg(long)]
    sites: Option<usize>,
    /// Records a second, at a site of mean size
    #[arg(long)]
    rate: Option<f64>,
    /// How long the story takes, after one window has filled
    #[arg(long, value_parser = humantime::parse_duration)]
    duration: Option<Duration>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let Args { scenario: Some(name), config, seed, sites, rate, duration } = args else {
        for name in Scenario::names() {
            println!("{name:<20} {}", Scenario::load(name)?.about());
        }
        return Ok(());
    };
    anyhow::ensure!(
        config || !io::stdout().is_terminal(),
        "the sums are binary: pipe them, or add `> FILE.npy`"
    );
    let traffic =
        Scenario::load(&name)?.plan(&Options { seed, sites, rate, duration, ..Options::default() })?;
    if config {
        print!("{}", traffic.rules().source());
        return Ok(());
    }
    Ok(write_npy(&traffic, io::stdout().lock())?)
}
