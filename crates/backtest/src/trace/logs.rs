//! Panes from recorded request logs: one file for each site, decoded by the site's own decoder.

use std::collections::HashMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use safezone_ingest::Decoder;
use safezone_protocol::{TICK_MS, Tick};
use safezone_rules::{GroupKey, RuleSet};
use safezone_site::window::Pane;

use super::log_file::{Layout, LogFile};
use super::{Rows, Shape, Trace};

/// Longer than this, a span more likely comes from one wrong time than from real logs.
const MAX_DAYS: u64 = 7;
const DAY_TICKS: u64 = 86_400_000 / TICK_MS;

/// Logs being read. Their earliest record is in tick 0.
pub struct Logs {
    rules: Arc<RuleSet>,
    shape: Shape,
    first: Tick,
    paths: Vec<PathBuf>,
    layout: Layout,
    logs: Vec<LogFile>,
    /// One for each rule.
    keys: Vec<Keys>,
    /// The keyed sums of the ticks that were last read, by tick, site and rule.
    rows: HashMap<(u64, usize, usize), Rows>,
    /// All the sums of those ticks that have records, by tick and site.
    panes: HashMap<(u64, usize), Pane>,
}

/// Numbers keys in the order in which they are met.
#[derive(Clone, Default)]
struct Keys {
    keys: Vec<GroupKey>,
    numbers: HashMap<GroupKey, usize>,
}

impl Keys {
    fn number(&mut self, key: GroupKey) -> usize {
        *self.numbers.entry(key.clone()).or_insert_with(|| {
            self.keys.push(key);
            self.keys.len() - 1
        })
    }
}

impl Logs {
    /// Reads each file once to find its span.
    pub fn open(rules: Arc<RuleSet>, paths: &[PathBuf], layout: &Layout) -> Result<Self> {
        let decoder = Arc::new(Decoder::replaying(&rules, layout.time_field(&rules)));
        let logs: Vec<_> = paths
            .par_iter()
            .map(|path| LogFile::open(path, layout, &rules, &decoder))
            .collect::<Result<_>>()?;
        let span = logs.iter().filter_map(LogFile::span).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
        let (first, last) = span.context("the logs are empty")?;
        let fill_ticks =
            rules.rules().iter().map(|rule| rule.span_ticks()).max().context("there are no rules")?;
        let date = |tick: Tick| jiff::Timestamp::from_millisecond((tick.0 * TICK_MS).cast_signed());
        let ticks = last.0 - first.0 + 1;
        let [span_s, window_s] = [ticks, fill_ticks].map(|ticks| ticks * TICK_MS / 1_000);
        ensure!(
            ticks > fill_ticks,
            "the logs span {span_s} s, and the first {window_s} s only fill the window"
        );
        ensure!(
            ticks <= MAX_DAYS * DAY_TICKS,
            "the logs span {} days, from {} to {}; replay at most {MAX_DAYS} at a time, or take out a line that is dated wrongly",
            ticks / DAY_TICKS,
            date(first)?,
            date(last)?
        );
        Ok(Self {
            shape: Shape { sites: paths.len(), fill_ticks, ticks },
            first,
            keys: vec![Keys::default(); rules.rules().len()],
            rows: HashMap::new(),
            panes: HashMap::new(),
            paths: paths.into(),
            layout: layout.clone(),
            logs,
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

    fn again(&self, fill_ticks: u64) -> Result<Option<Box<dyn Trace>>> {
        let logs = Self::open(self.rules.clone(), &self.paths, &self.layout)?;
        Ok(Some(Box::new(Self { shape: Shape { fill_ticks, ..logs.shape }, ..logs })))
    }

    fn read(&mut self, ticks: Range<u64>, panes: &mut [i128]) -> Result<()> {
        let pane_len = self.rules.pane_keys().len();
        let read = |log: &mut LogFile| {
            let (mut panes, mut rows) = (vec![0; pane_len * ticks.clone().count()], Vec::new());
            let mut batches = Vec::new();
            for (nth, tick) in ticks.clone().enumerate() {
                for batch in log.batches_of(self.first + tick)? {
                    self.rules.accumulate(&batch, &mut panes[nth * pane_len..][..pane_len]);
                    for (index, rule) in self.rules.rules().iter().enumerate() {
                        rule.accumulate_groups(&batch, |key, sums| {
                            rows.push((tick, index, key.to_key(), sums.to_vec()))
                        });
                    }
                    batches.push((tick, Pane::of(&self.rules, &batch)));
                }
            }
            Ok((panes, rows, batches))
        };
        let sites: Vec<_> = self.logs.par_iter_mut().map(read).collect::<Result<_>>()?;
        self.rows.clear();
        self.panes.clear();
        for (site, (own, rows, batches)) in sites.into_iter().enumerate() {
            for (tick, pane) in batches {
                self.panes.entry((tick, site)).and_modify(|known| known.add(&pane)).or_insert(pane);
            }
            panes[site * own.len()..][..own.len()].copy_from_slice(&own);
            for (tick, rule, key, sums) in rows {
                let number = self.keys[rule].number(key);
                self.rows.entry((tick, site, rule)).or_default().push(number.try_into()?, &sums);
            }
        }
        Ok(())
    }

    fn keys(&self, rule: usize) -> &[GroupKey] {
        &self.keys[rule].keys
    }

    fn read_groups(&self, tick: u64, site: usize, rule: usize) -> Result<Rows> {
        Ok(self.rows.get(&(tick, site, rule)).cloned().unwrap_or_default())
    }

    fn batch(&self, tick: u64, site: usize) -> Option<Option<&Pane>> {
        Some(self.panes.get(&(tick, site)))
    }

    fn origin(&self) -> Option<Tick> {
        Some(self.first)
    }

    fn warnings(&self) -> Vec<String> {
        self.logs.iter().flat_map(LogFile::warnings).collect()
    }
}
