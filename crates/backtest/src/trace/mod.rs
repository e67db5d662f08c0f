//! Where a replay's data come from: each site's sums over each tick.

mod array_rule;
mod cells;
mod log_file;
mod logs;
mod npy;

use std::ops::Range;
use std::sync::Arc;

pub use safezone_checker::oracle::Rows;
use safezone_protocol::{TICK_MS, Tick};
use safezone_rules::{GroupKey, RuleSet};
use safezone_site::window::Pane;

pub use self::array_rule::{ArrayRule, Statistic};
pub use self::cells::Cells;
pub use self::log_file::Layout;
pub use self::logs::Logs;
pub use self::npy::Npy;

/// An input that claims more is taken to be damaged.
const MAX_TICKS: u64 = 1 << 27;

/// The size of a trace.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// How many sites there are.
    pub sites: usize,
    /// The first ticks only fill the window. At least 1.
    pub fill_ticks: u64,
    /// All ticks, those included. A stream may raise it with each read, and stays ahead of the reads until it ends.
    pub ticks: u64,
}

/// How often input arrives. All of a step's input comes in its last tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Step(u64);

impl Step {
    /// Input arrives in every tick.
    pub const TICK: Self = Self(1);

    /// A step of this many ticks, and at least one.
    pub fn of_ticks(ticks: u64) -> Self {
        Self(ticks.max(1))
    }

    /// Its length.
    pub fn ticks(self) -> u64 {
        self.0
    }

    /// Whether this tick is the last of its step.
    pub fn ends_with(self, tick: u64) -> bool {
        (tick + 1).is_multiple_of(self.0)
    }
}

impl std::str::FromStr for Step {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (nanos, tick_nanos) =
            (humantime::parse_duration(text)?.as_nanos(), u128::from(TICK_MS) * 1_000_000);
        anyhow::ensure!(
            nanos > 0 && nanos.is_multiple_of(tick_nanos),
            "a step is a whole number of {TICK_MS} ms ticks"
        );
        Ok(Self((nanos / tick_nanos).try_into()?))
    }
}

/// A stream of panes.
pub trait Trace: Send + Sync {
    /// The rules that the panes are made for.
    fn rules(&self) -> &Arc<RuleSet>;

    /// Its size.
    fn shape(&self) -> Shape;

    /// The same input afresh, of which only so many ticks fill the window. `None` if it can be read only once.
    fn again(&self, _fill_ticks: u64) -> anyhow::Result<Option<Box<dyn Trace>>> {
        Ok(None)
    }

    /// Overwrites `panes` with these ticks of the first site, then of the second, and so on.
    /// Ticks are read once each, in order.
    fn read(&mut self, ticks: Range<u64>, panes: &mut [i128]) -> anyhow::Result<()>;

    /// The keys that the keyed rule with this index has had so far. New ones are added at the end.
    fn keys(&self, _rule: usize) -> &[GroupKey] {
        &[]
    }

    /// One site's sums for a keyed rule over one of the ticks that were last read, by their places in [`Self::keys`].
    /// A key may have several rows.
    fn read_groups(&self, _tick: u64, _site: usize, rule: usize) -> anyhow::Result<Rows> {
        anyhow::bail!(
            "`{}` is grouped by a field, and this input has no keys",
            self.rules().rules()[rule].name
        )
    }

    /// One site's batch, if any, in one of the ticks that were last read, as a site would hand it to its window. Unlike
    /// the sums, it shows the records that lack a field or are late. `None` if the trace has only sums.
    fn batch(&self, _tick: u64, _site: usize) -> Option<Option<&Pane>> {
        None
    }

    /// The sites that no coordinator can reach after this tick, in order.
    fn down(&self, _tick: u64) -> Vec<u32> {
        Vec::new()
    }

    /// The real tick that tick 0 stands for, if the trace was recorded.
    fn origin(&self) -> Option<Tick> {
        None
    }

    /// What was wrong with the input that has been read, but did not stop the replay.
    fn warnings(&self) -> Vec<String> {
        Vec::new()
    }
}
