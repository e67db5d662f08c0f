//! Sums from a NumPy array of little-endian integers, read as a stream.
//!
//! It is shaped (steps, sites, dims), or (steps, sites, keys, dims) for a rule that is grouped by `key`.

use std::io::{self, Read};
use std::ops::Range;
use std::sync::mpsc::{Receiver, sync_channel};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, anyhow, bail, ensure};
use npyz::{NpyHeader, Order};
use rayon::prelude::*;
use safezone_rules::{GroupKey, RuleSet};

use super::{ArrayRule, MAX_TICKS, Rows, Shape, Statistic, Step, Trace};

/// How far the reader runs ahead, so that whatever writes the pipe need not wait for the replay.
const READ_AHEAD_BYTES: usize = 64 << 20;
const MAX_READ_AHEAD_STEPS: usize = 6_000;
/// A header that claims more for one step is taken to be damaged.
const MAX_STEP_VALUES: u64 = 1 << 28;

/// What an array's header says.
#[derive(Clone, Copy, Debug)]
struct Layout {
    steps: u64,
    sites: u64,
    keys: Option<u64>,
    dims: u64,
    value_bytes: usize,
}

/// An array being read.
pub struct Npy {
    rules: Arc<RuleSet>,
    shape: Shape,
    layout: Layout,
    step: Step,
    keys: Vec<GroupKey>,
    /// How many of a row's sums, from the first, are counts.
    counts: usize,
    incoming: Mutex<Receiver<io::Result<Vec<u8>>>>,
    /// The steps that end in the ticks that were last read, each with that tick.
    block: Vec<(u64, Vec<u8>)>,
}

impl Npy {
    /// Reads the header, and compiles the rule.
    #[expect(clippy::cast_possible_truncation, reason = "each size is at most MAX_STEP_VALUES")]
    pub fn open(mut input: impl Read + Send + 'static, rule: &ArrayRule) -> Result<Self> {
        let layout = Layout::read(&mut input)?;
        let Layout { steps, sites, keys, dims, value_bytes } = layout;
        ensure!(dims <= MAX_STEP_VALUES, "the array claims {dims} categories");
        let rules = rule.compile(dims, keys)?;
        let (ticks, fill_ticks) = (steps.saturating_mul(rule.step.ticks()), rules.rules()[0].window_ticks);
        ensure!(
            ticks > fill_ticks,
            "the array has {ticks} ticks, and the first {fill_ticks} only fill the window"
        );
        let step_values = sites.saturating_mul(dims).saturating_mul(keys.unwrap_or(1));
        ensure!(
            ticks <= MAX_TICKS && step_values <= MAX_STEP_VALUES,
            "{ticks} ticks, with {step_values} sums in each step, is too much to replay"
        );
        let step_bytes = step_values as usize * value_bytes;
        let (sender, receiver) = sync_channel((READ_AHEAD_BYTES / step_bytes).clamp(1, MAX_READ_AHEAD_STEPS));
        std::thread::spawn(move || {
            (0..steps).try_for_each(|_| {
                let mut bytes = vec![0; step_bytes];
                sender.send(input.read_exact(&mut bytes).map(|()| bytes))
            })
        });
        Ok(Self {
            rules: Arc::new(rules),
            shape: Shape { sites: sites as usize, fill_ticks, ticks },
            layout,
            step: rule.step,
            keys: (0..keys.unwrap_or(0)).map(|key| GroupKey::new([key.to_string()])).collect(),
            counts: if rule.statistic == Statistic::Entropy { dims as usize } else { 1 },
            incoming: Mutex::new(receiver),
            block: Vec::new(),
        })
    }

    /// Overwrites `sums` with a site's part of the step that ends with `tick`, or with nothing if none does.
    fn decode(&self, tick: u64, site: usize, sums: &mut Vec<i128>) -> Result<()> {
        sums.clear();
        let Some((_, bytes)) = self.block.iter().find(|(last, _)| *last == tick) else { return Ok(()) };
        let site_bytes = bytes.len() / self.shape.sites;
        let bytes = &bytes[site * site_bytes..][..site_bytes];
        match self.layout.value_bytes {
            4 => sums.extend(bytes.as_chunks().0.iter().map(|&bytes| i128::from(i32::from_le_bytes(bytes)))),
            _ => sums.extend(bytes.as_chunks().0.iter().map(|&bytes| i128::from(i64::from_le_bytes(bytes)))),
        }
        for (key, row) in sums.chunks(usize::try_from(self.layout.dims).unwrap_or(usize::MAX)).enumerate() {
            if let Some(dim) = row[..self.counts].iter().position(|count| *count < 0) {
                let key = self.layout.keys.map_or(String::new(), |_| format!("{key}, "));
                bail!(
                    "the count at [{}, {site}, {key}{dim}] is negative: {}",
                    tick / self.step.ticks(),
                    row[dim]
                );
            }
        }
        Ok(())
    }
}

impl Trace for Npy {
    fn rules(&self) -> &Arc<RuleSet> {
        &self.rules
    }

    fn shape(&self) -> Shape {
        self.shape
    }

    fn read(&mut self, ticks: Range<u64>, panes: &mut [i128]) -> Result<()> {
        let incoming = self.incoming.get_mut().map_err(|_| anyhow!("the reader failed"))?;
        self.block.clear();
        for tick in ticks.clone().filter(|tick| self.step.ends_with(*tick)) {
            let stops =
                || format!("the array stops in row {} of {}", tick / self.step.ticks(), self.layout.steps);
            self.block.push((tick, incoming.recv()?.with_context(stops)?));
        }
        if self.layout.keys.is_some() {
            return Ok(());
        }
        let (indexes, pane_len) = (&self.rules.rules()[0].pane_indexes, self.rules.pane_keys().len());
        let sites = panes.par_chunks_mut(panes.len() / self.shape.sites).enumerate();
        sites.try_for_each_init(Vec::new, |sums, (site, panes)| {
            panes.fill(0);
            for (tick, pane) in ticks.clone().zip(panes.chunks_mut(pane_len)) {
                self.decode(tick, site, sums)?;
                indexes.iter().zip(&*sums).for_each(|(&index, &sum)| pane[index] = sum);
            }
            Ok(())
        })
    }

    fn keys(&self, _rule: usize) -> &[GroupKey] {
        &self.keys
    }

    fn read_groups(&self, tick: u64, site: usize, _rule: usize) -> Result<Rows> {
        let mut table = Vec::new();
        self.decode(tick, site, &mut table)?;
        Ok(Rows::of_table(&table, self.layout.dims.try_into()?))
    }
}

impl Layout {
    fn read(input: &mut impl Read) -> Result<Self> {
        let header =
            NpyHeader::from_reader(input).context("this is not a .npy array; write it with numpy.save")?;
        let value_bytes = match header.dtype().descr().as_str() {
            "'<i4'" => 4,
            "'<i8'" => 8,
            dtype => bail!("the array holds {dtype}; convert it with astype('<i8')"),
        };
        ensure!(
            header.order() == Order::C,
            "the array is in Fortran order; convert it with numpy.ascontiguousarray"
        );
        let (steps, sites, keys, dims) = match *header.shape() {
            [steps, sites, dims] => (steps, sites, None, dims),
            [steps, sites, keys, dims] => (steps, sites, Some(keys), dims),
            ref shape => bail!(
                "the array is shaped {shape:?}, and must be (ticks, sites, dims) or (steps, sites, keys, 2)"
            ),
        };
        ensure!(sites > 0, "the array has no sites");
        ensure!(keys != Some(0), "the array has no keys");
        Ok(Self { steps, sites, keys, dims, value_bytes })
    }
}
