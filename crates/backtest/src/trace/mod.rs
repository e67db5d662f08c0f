//! Where a replay's data come from: each site's sums over each tick.

mod log_file;
mod logs;
mod npy;

use std::ops::Range;
use std::sync::Arc;

use safezone_protocol::Tick;
use safezone_rules::RuleSet;

pub use self::log_file::Layout;
pub use self::logs::Logs;
pub use self::npy::{Npy, Statistic};

/// The size of a trace.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// How many sites there are.
    pub sites: usize,
    /// The first ticks only fill the window. At least 1.
    pub fill_ticks: u64,
    /// All ticks, those included.
    pub ticks: u64,
}

/// A stream of panes.
pub trait Trace: Send {
    /// The rules that the panes are made for.
    fn rules(&self) -> &Arc<RuleSet>;

    /// Its size.
    fn shape(&self) -> Shape;

    /// Overwrites `panes` with these ticks of the first site, then of the second, and so on.
    /// Ticks are read once each, in order.
    fn read(&mut self, ticks: Range<u64>, panes: &mut [i128]) -> anyhow::Result<()>;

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
