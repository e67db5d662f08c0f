//! Panes from a NumPy array of little-endian int64, shaped (ticks, sites, dims), read as a stream.

use std::io::{self, Read};
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, sync_channel};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use npyz::{NpyHeader, Order};
use rayon::prelude::*;
use safezone_rules::RuleSet;
use safezone_zones::Limit;

use super::{Shape, Trace};

const WINDOW_TICKS: u64 = 6_000;
const CORRELATION_DIMS: u64 = 6;
/// How far the reader runs ahead, so that whatever writes the pipe need not wait for the replay.
const READ_AHEAD_BYTES: usize = 64 << 20;
/// A header that claims more for one tick, or more ticks, is taken to be damaged.
const MAX_TICK_VALUES: u64 = 1 << 27;
const MAX_TICKS: u64 = 1 << 27;

/// What the array's sums are for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Statistic {
    /// The sums are counts per category.
    Entropy,
    /// The sums are [n, Σx, Σy, Σxx, Σyy, Σxy].
    Correlation,
}

/// An array being read.
pub struct Npy {
    rules: Arc<RuleSet>,
    shape: Shape,
    /// How many of a site's sums, from the first, are counts.
    counts: usize,
    ticks: Receiver<io::Result<Vec<u8>>>,
}

impl Npy {
    /// Reads the header, and makes the one rule that the array is replayed under.
    pub fn open(
        mut input: impl Read + Send + 'static,
        statistic: Statistic,
        limit: Limit,
        lease: Duration,
    ) -> Result<Self> {
        ensure!(limit.threshold().is_finite(), "the limit must be a finite number");
        let [ticks, sites, dims] = read_shape(&mut input)?;
        match statistic {
            Statistic::Entropy => {
                ensure!(dims >= 2, "entropy needs at least 2 categories, and the array has {dims}")
            }
            Statistic::Correlation => ensure!(
                dims == CORRELATION_DIMS,
                "correlation needs the 6 sums [n, Σx, Σy, Σxx, Σyy, Σxy], and the array has {dims}"
            ),
        }
        let rules = RuleSet::parse(&config(statistic, dims, limit, lease))
            .context("cannot make a rule of these options")?;
        let tick_bytes = (sites * dims) as usize * size_of::<i64>();
        let (sender, receiver) = sync_channel((READ_AHEAD_BYTES / tick_bytes).min(WINDOW_TICKS as usize));
        std::thread::spawn(move || {
            (0..ticks).try_for_each(|_| {
                let mut bytes = vec![0; tick_bytes];
                sender.send(input.read_exact(&mut bytes).map(|()| bytes))
            })
        });
        Ok(Self {
            rules: Arc::new(rules),
            shape: Shape { sites: sites as usize, fill_ticks: WINDOW_TICKS, ticks },
            counts: if statistic == Statistic::Entropy { dims as usize } else { 1 },
            ticks: receiver,
        })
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
        let all = self.shape.ticks;
        let receive = |tick| {
            Ok((
                tick,
                self.ticks.recv()?.with_context(|| format!("the array stops in tick {tick} of {all}"))?,
            ))
        };
        let ticks: Vec<_> = ticks.map(receive).collect::<Result<_>>()?;
        let (indexes, counts) = (&self.rules.rules()[0].pane_indexes, self.counts);
        let pane_len = self.rules.pane_keys().len();
        panes.par_chunks_mut(pane_len * ticks.len()).enumerate().try_for_each(|(site, panes)| {
            for ((tick, bytes), pane) in ticks.iter().zip(panes.chunks_mut(pane_len)) {
                let row = &bytes.as_chunks().0[site * indexes.len()..];
                for (dim, (&index, &bytes)) in indexes.iter().zip(row).enumerate() {
                    let sum = i64::from_le_bytes(bytes);
                    ensure!(
                        sum >= 0 || dim >= counts,
                        "the count at [{tick}, {site}, {dim}] is negative: {sum}"
                    );
                    pane[index] = sum.into();
                }
            }
            Ok(())
        })
    }
}

fn read_shape(input: &mut impl Read) -> Result<[u64; 3]> {
    let header =
        NpyHeader::from_reader(input).context("this is not a .npy array; write it with numpy.save")?;
    let dtype = header.dtype().descr();
    ensure!(dtype == "'<i8'", "the array holds {dtype}; convert it with astype('<i8')");
    ensure!(
        header.order() == Order::C,
        "the array is in Fortran order; convert it with numpy.ascontiguousarray"
    );
    let &[ticks, sites, dims] = header.shape() else {
        bail!("the array is shaped {:?}, and must be (ticks, sites, dims)", header.shape());
    };
    ensure!(sites > 0, "the array has no sites");
    ensure!(
        ticks > WINDOW_TICKS,
        "the array has {ticks} ticks, and the first {WINDOW_TICKS} only fill the window"
    );
    ensure!(
        ticks <= MAX_TICKS && sites.saturating_mul(dims) <= MAX_TICK_VALUES,
        "{ticks} ticks of {sites} sites with {dims} sums each is too much to replay"
    );
    Ok([ticks, sites, dims])
}

fn config(statistic: Statistic, dims: u64, limit: Limit, lease: Duration) -> String {
    let (name, arguments, fields) = match statistic {
        Statistic::Entropy => {
            // The last category is "other".
            let values: Vec<_> = (1..dims).map(|value| value.to_string()).collect();
            ("entropy", "kind", format!("kind = {{ type = \"category\", values = {values:?} }}"))
        }
        Statistic::Correlation => {
            ("correlation", "x, y", "x = { type = \"number\" }\ny = { type = \"number\" }".into())
        }
    };
    let limit = match limit {
        Limit::Above(limit) => format!("above = {limit:?}"),
        Limit::Below(limit) => format!("below = {limit:?}"),
    };
    format!(
        "window = \"10m\"\nlease = \"{}ms\"\n[fields]\n{fields}\n\
         [[rule]]\nname = \"{name}\"\nvalue = \"{name}({arguments})\"\n{limit}\n",
        lease.as_millis()
    )
}
