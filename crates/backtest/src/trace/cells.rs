//! Sums for many keys, as a stream of little-endian int32 rows `[step, site, key, n, Σx]` that leaves out empty cells.

use std::io::Read;
use std::ops::Range;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, anyhow, ensure};
use foldhash::HashMap;
use rayon::prelude::*;
use safezone_rules::{GroupKey, RuleSet};

use super::{ArrayRule, MAX_TICKS, Rows, Shape, Statistic, Step, Trace};

const MAX_KEYS: u32 = 10_000_000;
const ROW_BYTES: usize = size_of::<[i32; 5]>();
const READ_BYTES: u64 = (ROW_BYTES as u64) << 14;

/// A stream being read. Its length is known only one step ahead.
pub struct Cells {
    rules: Arc<RuleSet>,
    shape: Shape,
    step: Step,
    keys: Vec<GroupKey>,
    numbers: HashMap<i32, u32>,
    incoming: Mutex<Receiver<Result<Run>>>,
    next: Option<Run>,
    /// The steps that end in the ticks that were last read, each with that tick and every site's cells.
    block: Vec<(u64, Vec<Vec<Cell>>)>,
}

#[derive(Clone, Copy)]
struct Row {
    step: i32,
    site: i32,
    key: i32,
    sums: [i32; 2],
}

/// All rows of one step.
struct Run {
    step: u64,
    bytes: Vec<u8>,
}

struct Cell {
    key: i32,
    /// None until a new key has been given one.
    number: Option<u32>,
    sums: [i32; 2],
}

impl Cells {
    /// Compiles the rule, and reads the first step.
    pub fn open(input: impl Read + Send + 'static, sites: u16, rule: &ArrayRule) -> Result<Self> {
        ensure!(
            rule.statistic == Statistic::Mean,
            "cells hold the sums [n, Σx], so --statistic must be mean"
        );
        let rules = rule.compile(2, Some(MAX_KEYS.into()))?;
        let (sender, receiver) = sync_channel(1);
        std::thread::spawn(move || read_runs(input, sites, &sender).map_err(|error| sender.send(Err(error))));
        let mut cells = Self {
            shape: Shape { sites: sites.into(), fill_ticks: rules.rules()[0].window_ticks, ticks: 0 },
            rules: Arc::new(rules),
            step: rule.step,
            keys: Vec::new(),
            numbers: HashMap::default(),
            incoming: Mutex::new(receiver),
            next: None,
            block: Vec::new(),
        };
        cells.look_ahead()?;
        Ok(cells)
    }

    fn look_ahead(&mut self) -> Result<()> {
        let incoming = self.incoming.get_mut().map_err(|_| anyhow!("the reader failed"))?;
        self.next = incoming.recv().ok().transpose()?;
        let Shape { ticks, fill_ticks, .. } = &mut self.shape;
        match &self.next {
            Some(run) => *ticks = (run.step + 1).saturating_mul(self.step.ticks()),
            None => ensure!(
                ticks > fill_ticks,
                "the cells span {ticks} ticks, and the first {fill_ticks} only fill the window"
            ),
        }
        ensure!(*ticks <= MAX_TICKS, "{ticks} ticks are too many to replay");
        Ok(())
    }

    fn number(&mut self, run: &Run) -> Result<Vec<Vec<Cell>>> {
        let rows = run.bytes.as_chunks().0;
        let start =
            |site| rows.partition_point(|row| usize::try_from(Row::of(row).site).is_ok_and(|it| it < site));
        let cell = |Row { key, sums, .. }| Cell { key, number: self.numbers.get(&key).copied(), sums };
        let of_site = |site| {
            let cells = Vec::from_iter(rows[start(site)..start(site + 1)].iter().map(Row::of).map(cell));
            let new = Vec::from_iter((0..cells.len()).filter(|&at| cells[at].number.is_none()));
            (cells, new)
        };
        let (mut sites, new): (Vec<_>, Vec<_>) = (0..self.shape.sites).into_par_iter().map(of_site).unzip();
        for (cells, new) in sites.iter_mut().zip(new) {
            for at in new {
                let (Cell { key, number, .. }, next) = (&mut cells[at], u32::try_from(self.keys.len())?);
                if *number.insert(*self.numbers.entry(*key).or_insert(next)) == next {
                    ensure!(next < MAX_KEYS, "by step {} the cells have more than {MAX_KEYS} keys", run.step);
                    self.keys.push(GroupKey::new([key.to_string()]));
                }
            }
        }
        Ok(sites)
    }
}

impl Trace for Cells {
    fn rules(&self) -> &Arc<RuleSet> {
        &self.rules
    }

    fn shape(&self) -> Shape {
        self.shape
    }

    fn read(&mut self, ticks: Range<u64>, _panes: &mut [i128]) -> Result<()> {
        self.block.clear();
        while let Some(run) = self.next.take_if(|_| self.shape.ticks <= ticks.end) {
            let sites = self.number(&run)?;
            self.block.push((self.shape.ticks - 1, sites));
            self.look_ahead()?;
        }
        Ok(())
    }

    fn keys(&self, _rule: usize) -> &[GroupKey] {
        &self.keys
    }

    fn read_groups(&self, tick: u64, site: usize, _rule: usize) -> Result<Rows> {
        let cells =
            self.block.iter().find(|(last, _)| *last == tick).map_or(&[][..], |(_, sites)| &sites[site]);
        Ok(Rows {
            keys: cells.iter().map(|cell| cell.number.expect("every key of a block has a number")).collect(),
            sums: cells.iter().flat_map(|cell| cell.sums.map(i128::from)).collect(),
        })
    }
}

impl Row {
    fn of(bytes: &[u8; ROW_BYTES]) -> Self {
        let [step, site, key, count, sum] =
            std::array::from_fn(|at| i32::from_le_bytes(bytes.as_chunks().0[at]));
        Self { step, site, key, sums: [count, sum] }
    }

    fn check(self, before: Self, sites: u16) -> Result<()> {
        let Self { step, site, sums: [count, _], .. } = self;
        ensure!((0..sites.into()).contains(&site), "it is of site {site}, and --sites is {sites}");
        ensure!(
            step >= 0 && count >= 0,
            "its step is {step} and its count {count}, and neither may be negative"
        );
        ensure!(
            (step, site) >= (before.step, before.site),
            "it is out of order; sort the rows by step, and then by site"
        );
        Ok(())
    }
}

/// Checks each row, and sends them on a step at a time.
fn read_runs(mut input: impl Read, sites: u16, runs: &SyncSender<Result<Run>>) -> Result<()> {
    let (mut bytes, mut chunk, mut count) = (Vec::new(), Vec::new(), 0u64);
    let mut before = Row::of(&[0; ROW_BYTES]);
    let send = |step: i32, bytes: &mut Vec<u8>| -> Result<()> {
        let run =
            Run { step: step.try_into()?, bytes: std::mem::replace(bytes, Vec::with_capacity(bytes.len())) };
        ensure!(run.bytes.is_empty() || runs.send(Ok(run)).is_ok(), "the replay has ended");
        Ok(())
    };
    while input.by_ref().take(READ_BYTES).read_to_end(&mut chunk).context("cannot read the cells")? > 0 {
        let (rows, rest) = chunk.as_chunks();
        for encoded in rows {
            let row = Row::of(encoded);
            row.check(before, sites).with_context(|| format!("row {count} of the cells is wrong"))?;
            if row.step != before.step {
                send(before.step, &mut bytes)?;
            }
            bytes.extend_from_slice(encoded);
            (before, count) = (row, count + 1);
        }
        ensure!(rest.is_empty(), "the cells stop inside row {count}; a row is five little-endian int32");
        chunk.clear();
    }
    send(before.step, &mut bytes)
}

#[cfg(test)]
mod tests {
    use std::io::Cursor;
    use std::time::Duration;

    use safezone_zones::Limit;

    use super::*;
    use crate::{Options, Outcome, Protocol, RuleSettings, State};

    fn replay(rows: &[[i32; 5]], cut_bytes: usize) -> Result<Outcome> {
        replay_on(3, rows, cut_bytes)
    }

    fn replay_on(sites: u16, rows: &[[i32; 5]], cut_bytes: usize) -> Result<Outcome> {
        let settings = RuleSettings { window: Some(Duration::from_secs(10)), ..RuleSettings::default() };
        let (statistic, limit, lease) = (Statistic::Mean, Limit::Above(0.05), Duration::from_secs(10));
        let rule =
            ArrayRule { has_table: false, statistic, limit, settings, lease, step: Step::of_ticks(10) };
        let mut bytes = Vec::from_iter(rows.as_flattened().iter().flat_map(|it| it.to_le_bytes()));
        bytes.truncate(bytes.len() - cut_bytes);
        let options = Options { protocols: vec![Protocol::Floors, Protocol::Push], ..Options::default() };
        crate::replay(&mut Cells::open(Cursor::new(bytes), sites, &rule)?, &options, |_| {})
    }

    #[test]
    fn a_key_fires_by_its_total_and_recovers_during_steps_that_have_no_cells() {
        let step = |step| {
            let errors = if step >= 20 { 900 } else { 0 };
            [[step, 0, 7, 10, 10], [step, 2, 7, 1000, 0], [step, 2, 2_000_000_000, 1000, errors]]
        };
        let rows = Vec::from_iter((0..25).flat_map(step).chain([[49, 1, 7, 1, 0]]));
        for report in replay(&rows, 0).unwrap().reports {
            let groups =
                report.changes.iter().filter_map(|it| Some((it.group.get("key")?.as_str(), it.status)));
            assert_eq!(Vec::from_iter(groups), [("2000000000", State::Firing), ("2000000000", State::Safe)]);
            assert_eq!((report.sites, report.seconds, report.broken_promises), (3, 40.0, Vec::new()));
        }
    }

    #[test]
    fn a_healthy_key_that_was_put_to_every_site_keeps_only_a_few_lenders() {
        let step = |step| (0..20).map(move |site| [step, site, 7, 1000, if site == 0 { 60 } else { 0 }]);
        let outcome = replay_on(20, &Vec::from_iter((0..40).flat_map(step)), 0).unwrap();
        assert_eq!(outcome.reports[0].rounds.rules["mean"].last.statements, 8 + 1);
    }

    #[test]
    fn bad_cells_are_refused_with_their_row() {
        for (second, cut_bytes, reason) in [
            ([20, 3, 0, 1, 0], 0, "row 1 of the cells is wrong: it is of site 3, and --sites is 3"),
            ([5, 0, 0, 1, 0], 0, "row 1 of the cells is wrong: it is out of order"),
            ([20, 0, 0, -1, 0], 0, "neither may be negative"),
            ([20, 0, 0, 1, 0], 4, "the cells stop inside row 1"),
            ([6, 0, 0, 1, 0], 0, "the first 100 only fill the window"),
        ] {
            let error = format!("{:#}", replay(&[[5, 1, 0, 1, 0], second], cut_bytes).unwrap_err());
            assert!(error.contains(reason), "{error}");
        }
    }
}
