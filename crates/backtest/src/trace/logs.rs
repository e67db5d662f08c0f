//! Panes from recorded request logs: one file of NDJSON for each site, decoded by the site's own decoder.

use std::fs::File;
use std::io::{BufRead, BufReader, Split};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use safezone_ingest::{Decoder, Encoding, Format, Limits};
use safezone_protocol::{TICK_MS, Tick};
use safezone_rules::RuleSet;
use serde_json::Value;

use super::{Shape, Trace};

/// Lines go to the decoder in batches of about this size at most.
const BATCH_BYTES: usize = 1 << 20;
/// Longer than this, a span more likely comes from one wrong time than from real logs.
const MAX_DAYS: u64 = 7;
const DAY_TICKS: u64 = 86_400_000 / TICK_MS;

/// Logs being read. Their earliest record is in tick 0.
pub struct Logs {
    rules: Arc<RuleSet>,
    decoder: Decoder,
    shape: Shape,
    first: Tick,
    logs: Vec<Log>,
}

impl Logs {
    /// Reads each file once to find its span. A record's time is in `time_field`, as RFC 3339 or Unix seconds.
    pub fn open(rules: Arc<RuleSet>, paths: &[PathBuf], time_field: &str) -> Result<Self> {
        let spans: Vec<_> =
            paths.par_iter().map(|path| Log::open(path, time_field)?.span()).collect::<Result<_>>()?;
        let span = spans.into_iter().flatten().reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
        let (first, last) = span.context("the logs are empty")?;
        let fill_ticks =
            rules.rules().iter().map(|rule| rule.window_ticks).max().context("there are no rules")?;
        let ticks = last.0 - first.0 + 1;
        let [span_s, window_s] = [ticks, fill_ticks].map(|ticks| ticks * TICK_MS / 1_000);
        ensure!(
            ticks > fill_ticks,
            "the logs span {span_s} s, and the first {window_s} s only fill the window"
        );
        ensure!(
            ticks <= MAX_DAYS * DAY_TICKS,
            "the logs span {} days; replay at most {MAX_DAYS} at a time",
            ticks / DAY_TICKS
        );
        Ok(Self {
            decoder: Decoder::new(&rules, Limits::default()),
            shape: Shape { sites: paths.len(), fill_ticks, ticks },
            first,
            logs: paths.iter().map(|path| Log::open(path, time_field)).collect::<Result<_>>()?,
            rules,
        })
    }
}

impl Trace for Logs {
    fn rules(&self) -> &Arc<RuleSet> {
        &self.rules
    }

    fn shape(&self) -> Shape {
        self.shape
    }

    fn read(&mut self, ticks: Range<u64>, panes: &mut [i128]) -> Result<()> {
        let format = Format::of_records(Some("application/x-ndjson"))?;
        panes.fill(0);
        let panes = panes.par_chunks_mut(panes.len() / self.logs.len());
        self.logs.par_iter_mut().zip(panes).try_for_each(|(log, panes)| {
            for (tick, pane) in ticks.clone().zip(panes.chunks_mut(self.rules.pane_keys().len())) {
                while let Some(lines) = log.lines_through(self.first + tick)? {
                    let decoded = self.decoder.decode(format, Encoding::of(None)?, &lines);
                    let decoded = decoded.with_context(|| format!("in {}", log.path.display()))?;
                    log.skipped += decoded.flaws.rejected;
                    self.rules.accumulate(&decoded.batch, pane);
                }
            }
            Ok(())
        })
    }

    fn origin(&self) -> Option<Tick> {
        Some(self.first)
    }

    fn warnings(&self) -> Vec<String> {
        let warn = |log: &Log| {
            format!("{}: {} lines were malformed or had no time", log.path.display(), log.skipped)
        };
        self.logs.iter().filter(|log| log.skipped > 0).map(warn).collect()
    }
}

/// One site's file. A record that is older than the one before it counts with that one, as it would at a site.
struct Log {
    path: PathBuf,
    time_field: String,
    lines: Split<BufReader<File>>,
    /// A line that was read before its tick came.
    early: Option<(Tick, Vec<u8>)>,
    skipped: usize,
}

impl Log {
    fn open(path: &Path, time_field: &str) -> Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(file.metadata()?.is_file(), "{} is read twice, so it must be a plain file", path.display());
        let lines = BufReader::new(file).split(b'\n');
        Ok(Self { path: path.into(), time_field: time_field.into(), lines, early: None, skipped: 0 })
    }

    fn next(&mut self) -> Result<Option<(Tick, Vec<u8>)>> {
        if let Some(early) = self.early.take() {
            return Ok(Some(early));
        }
        for line in &mut self.lines {
            let line = line.with_context(|| format!("cannot read {}", self.path.display()))?;
            match tick_of(&line, &self.time_field) {
                Some(tick) => return Ok(Some((tick, line))),
                None => self.skipped += usize::from(!line.trim_ascii().is_empty()),
            }
        }
        Ok(None)
    }

    /// The first record's tick and the latest. A file of which nothing can be read must not pass for a quiet site.
    fn span(mut self) -> Result<Option<(Tick, Tick)>> {
        let mut span: Option<(Tick, Tick)> = None;
        while let Some((tick, _)) = self.next()? {
            span = Some(span.map_or((tick, tick), |(first, last)| (first, last.max(tick))));
        }
        ensure!(
            span.is_some() || self.skipped == 0,
            "no line of {} is JSON with a time in `{}`; decompress it, or name the field with --time-field",
            self.path.display(),
            self.time_field
        );
        Ok(span)
    }

    /// A batch of the lines that are due by a tick, while there are any.
    fn lines_through(&mut self, tick: Tick) -> Result<Option<Vec<u8>>> {
        let mut batch = Vec::new();
        while let Some((due, line)) = self.next()? {
            if due > tick || batch.len() >= BATCH_BYTES {
                self.early = Some((due, line));
                break;
            }
            batch.extend(line);
            batch.push(b'\n');
        }
        Ok((!batch.is_empty()).then_some(batch))
    }
}

/// nginx quotes its numbers, so a string may be either form.
fn tick_of(line: &[u8], time_field: &str) -> Option<Tick> {
    let record: Value = serde_json::from_slice(line).ok()?;
    let time = record.get(time_field)?;
    let unix_ms = match time.as_f64().or_else(|| time.as_str()?.parse().ok()) {
        Some(seconds) => (seconds * 1e3).round() as i64,
        None => time.as_str()?.parse::<jiff::Timestamp>().ok()?.as_millisecond(),
    };
    jiff::Timestamp::from_millisecond(unix_ms).ok()?;
    unix_ms.try_into().ok().map(Tick::at)
}
