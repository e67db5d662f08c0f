//! `safezone-lab bench-tape`

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Context, Result};
use safezone_backtest::{Work, tape};
use safezone_coordinator::WORKERS;
use safezone_lab::bench::{cpu_ms, peak_rss_kib};

/// Two rounds of a rule with a long `for`.
const PERIOD_MS: u64 = 18_000;

/// Time the leader alone, on the daemon's threads, with a tape from `backtest --tape`
#[derive(clap::Args)]
pub struct Args {
    /// The tape
    file: PathBuf,
}

pub fn run(Args { file }: Args) -> Result<()> {
    let bytes = std::fs::read(&file).with_context(|| format!("cannot read {}", file.display()))?;
    let used_ms = || cpu_ms(std::process::id()).context("cannot read the processor time");
    let (mut until_ms, mut before_ms) = (0, used_ms()?);
    writeln!(
        io::stdout(),
        "until, s  cores  driver busy  longest step, ms  over {:?}  peak MiB",
        Work::LONG
    )?;
    tape::play(&bytes, WORKERS, PERIOD_MS, |Work { total, longest, long }| {
        until_ms += PERIOD_MS;
        let now_ms = used_ms()?;
        let cores = (now_ms - std::mem::replace(&mut before_ms, now_ms)) as f64 / PERIOD_MS as f64;
        let busy = total.as_secs_f64() * 1e3 / PERIOD_MS as f64;
        let peak_kib = peak_rss_kib(std::process::id()).context("cannot read the peak memory")?;
        let mib = (peak_kib - (bytes.len() as u64 >> 10)) >> 10;
        let (until, longest) = (until_ms / 1_000, longest.as_millis());
        Ok(writeln!(io::stdout(), "{until:8}  {cores:5.3}  {busy:11.3}  {longest:16}  {long:9}  {mib:8}")?)
    })
}
