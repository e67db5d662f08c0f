//! When a batch counts.
//!
//! It enters on arrival, so that a sealed tick never changes, and it leaves by its own time. A backlog thus fills the dip
//! that its absence made, and is no surge afterwards.

use safezone_protocol::{TICK_MS, Tick};

use super::Lookback;

/// A batch that is younger than this is dated by its arrival. Times in whole seconds, and the wait for a batch to fill,
/// make most steady input that old.
pub const FRESH_TICKS: u64 = 2_000 / TICK_MS;

/// The same for a named source's batch, whose time is exact. A window reads high by this much as a backlog leaves it.
const EXACT_FRESH_TICKS: u64 = 500 / TICK_MS;

/// The two ticks of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// The tick of its arrival. No earlier tick has it.
    pub tick: Tick,
    /// Its place in a window, which is no later.
    pub dated: Tick,
}

impl Stamp {
    /// That of a batch which came at `tick`, and may have an earlier date.
    pub fn new(tick: Tick, dated: Option<Tick>) -> Self {
        Self { tick, dated: dated.map_or(tick, |dated| dated.min(tick)) }
    }

    /// That of a batch that gets this `tick`, `now`, and may have a time of its `own`.
    ///
    /// Ticks in a log never go back, so they run ahead of the present after a quick reboot or a fast clock. The batches of that
    /// time share a tick, and keep their distance by their dates.
    pub fn at(tick: Tick, now: Tick, own: Option<Tick>) -> Self {
        Self::unless_fresh(FRESH_TICKS, tick, now, own)
    }

    /// The same for a batch whose source has said when its interval ended.
    pub fn of_interval(tick: Tick, now: Tick, end: Option<Tick>) -> Self {
        Self::unless_fresh(EXACT_FRESH_TICKS, tick, now, end)
    }

    fn unless_fresh(fresh_ticks: u64, tick: Tick, now: Tick, own: Option<Tick>) -> Self {
        Self::new(
            tick,
            Some(own.map_or(now, |own| own.min(now))).filter(|own| tick.since(*own) >= fresh_ticks),
        )
    }

    /// Its date, unless that is its arrival.
    pub fn backdated(self) -> Option<Tick> {
        (self.dated < self.tick).then_some(self.dated)
    }

    /// How many ticks old it was when it came.
    pub fn age_ticks(self) -> u64 {
        self.tick.since(self.dated)
    }

    /// Whether it counts in a lookback once `tick` has ended.
    pub fn counts_in(self, lookback: Lookback, tick: Tick) -> bool {
        self.tick <= tick && lookback.ticks_at(tick.0).contains(&self.dated.0)
    }
}
