//! `safezone-lab calibrate`

use std::io::{self, Write};
use std::num::NonZeroUsize;
use std::ops::RangeInclusive;

use anyhow::Result;
use indicatif::ProgressBar;
use safezone_backtest::command::{cores, parse_range};
use safezone_lab::calibration::{Calibration, Comparison};

/// Replay what was measured on real machines, and set the simulated figures beside the real ones
///
/// The real figures are those of commit fc11f08. Under a later protocol, the difference is a forecast of its gain.
#[derive(clap::Args)]
pub struct Args {
    /// What to compare [default: all]
    #[arg(value_enum)]
    comparisons: Vec<Comparison>,
    /// The seeds of the traffic, both ends included
    #[arg(long, value_name = "A..B", default_value = "1")]
    #[arg(value_parser = |text: &str| parse_range(text, |end| Ok(end.parse()?)))]
    seeds: RangeInclusive<u64>,
    /// How often each seed is played on each lossy network, with other losses and other instants of failover
    #[arg(long, value_name = "N", default_value = "1")]
    timings: NonZeroUsize,
    /// How many sites there are. The real runs had the default
    #[arg(long, value_name = "N", default_value_t = 800)]
    sites: usize,
    /// How many customers there are. The real runs had the default
    #[arg(long, value_name = "N", default_value_t = 10_000)]
    customers: usize,
    /// How many cores a coordinator has for what it reads. It had four, but shared them with etcd and a tunnel
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = clap::value_parser!(u64).range(1..=16))]
    reading_cores: u64,
}

pub fn run(Args { comparisons, seeds, timings, sites, customers, reading_cores }: Args) -> Result<()> {
    let calibration =
        Calibration { seeds, timings: timings.get(), sites, customers, reading_cores, threads: cores() };
    for comparison in
        Comparison::ALL.into_iter().filter(|it| comparisons.is_empty() || comparisons.contains(it))
    {
        let progress = ProgressBar::no_length();
        let table = calibration.compare(comparison, &progress);
        progress.finish_and_clear();
        writeln!(io::stdout(), "{}\n", table?)?;
    }
    Ok(())
}
