//! What a host's time went on, in a line of JSON for each second. scripts/where-the-time-goes.py reads it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use safezone_net::Client;
use serde::Serialize;

use crate::bench::meter::total;
use crate::clock;

const SCRAPE_PATIENCE: Duration = Duration::from_millis(500);

#[derive(Default, Serialize)]
struct Line {
    at_ms: u64,
    /// The first line of `/proc/stat`: user, nice, system, idle, iowait, irq, softirq and steal, in hundredths of a second.
    host: Vec<u64>,
    /// Each process's user and system time so far, in the same unit. `load` is the test bed itself.
    processes: BTreeMap<String, Vec<u64>>,
    /// By site, how many microseconds each batch since the last line has waited for its acknowledgement.
    acks_us: BTreeMap<usize, Vec<u128>>,
    /// By site, the syncs of its log so far, and their seconds in all.
    syncs: BTreeMap<usize, (u64, f64)>,
}

pub struct Timesheet {
    file: File,
    next: Line,
}

impl Timesheet {
    pub fn open(dir: &Path, host: &str) -> anyhow::Result<Self> {
        let path = dir.join(format!("{host}.times"));
        let file = File::options().create(true).append(true).open(&path);
        Ok(Self {
            file: file.with_context(|| format!("cannot open {}", path.display()))?,
            next: Line::default(),
        })
    }

    pub fn note_ack(&mut self, site: usize, latency: Duration) {
        self.next.acks_us.entry(site).or_default().push(latency.as_micros());
    }

    pub fn note_syncs(&mut self, site: usize, syncs: (u64, f64)) {
        self.next.syncs.insert(site, syncs);
    }

    pub fn write_line(&mut self, processes: impl Iterator<Item = (String, u32)>) -> anyhow::Result<()> {
        let numbers = |text: &str, skip, take| {
            text.split_whitespace().skip(skip).take(take).filter_map(|it| it.parse().ok()).collect()
        };
        let of_process = |(name, pid)| {
            let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
            Some((name, numbers(stat.rsplit_once(')')?.1, 11, 2)))
        };
        let line = Line {
            at_ms: clock::unix_ms(),
            host: numbers(&fs::read_to_string("/proc/stat").unwrap_or_default(), 1, 8),
            processes: processes
                .chain([("load".into(), std::process::id())])
                .filter_map(of_process)
                .collect(),
            ..std::mem::take(&mut self.next)
        };
        let text = serde_json::to_string(&line)? + "\n";
        self.file.write_all(text.as_bytes()).context("cannot append to this host's times")
    }
}

/// How many times a site has synced its log, and for how many seconds in all.
pub async fn syncs_of(site: &Client) -> Option<(u64, f64)> {
    let answer = site.send(site.get("/metrics").timeout(SCRAPE_PATIENCE)).await.ok()?;
    let text = answer.text().await.ok()?;
    let seconds = text.lines().find_map(|line| line.strip_prefix("safezone_site_sync_seconds_sum "))?;
    Some((total(&text, "safezone_site_sync_seconds_count"), seconds.parse().ok()?))
}
