//! Panes from recorded request logs: one file for each site, decoded by the site's own decoder.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use safezone_ingest::{Decoder, Encoding, Format, Limits};
use safezone_protocol::{TICK_MS, Tick};
use safezone_rules::RuleSet;

use super::log_file::{Layout, LogFile};
use super::{Shape, Trace};

/// Longer than this, a span more likely comes from one wrong time than from real logs.
const MAX_DAYS: u64 = 7;
const DAY_TICKS: u64 = 86_400_000 / TICK_MS;

/// Logs being read. Their earliest record is in tick 0.
pub struct Logs {
    rules: Arc<RuleSet>,
    decoder: Decoder,
    shape: Shape,
    first: Tick,
    logs: Vec<LogFile>,
}

impl Logs {
    /// Reads each file once to find its span.
    pub fn open(rules: Arc<RuleSet>, paths: &[PathBuf], layout: &Layout) -> Result<Self> {
        let time_field = layout.time_field.clone().or_else(|| Some(rules.freshness()?.time_field.clone()));
        let layout = &Layout { time_field, ..layout.clone() };
        let spans: Vec<_> =
            paths.par_iter().map(|path| LogFile::open(path, layout)?.span()).collect::<Result<_>>()?;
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
            logs: paths.iter().map(|path| LogFile::open(path, layout)).collect::<Result<_>>()?,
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
                    let mut decoded = decoded.with_context(|| format!("in {}", log.path.display()))?;
                    log.settle(&mut decoded, &self.rules);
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
        self.logs.iter().flat_map(LogFile::warnings).collect()
    }
}
