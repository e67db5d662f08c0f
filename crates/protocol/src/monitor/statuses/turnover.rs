//! At which ticks a wait may start while sites come and go.
//!
//! A wait starts at a tick at which the alert had the sites that it has now. But a site is missed only after the tick of
//! the cut that waited for it, so in a rolling restart no tick is such a one. Changes in a row therefore put a wait off once.

use crate::timing::CUT_DEADLINE_MS;
use crate::timing::cadence::Cadence;
use crate::{TICK_MS, Tick};

/// The last few rounds in a row whose sites changed after their ticks.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Turnover {
    first: Tick,
    last: Tick,
    /// When the sites last changed.
    changed: Tick,
}

impl Turnover {
    /// Whether a round at `tick` may start a wait, if its sites last `changed` at that tick.
    pub fn lets_wait_start(&mut self, tick: Tick, changed: Tick, cadence: Cadence) -> bool {
        if tick >= changed {
            return true;
        }
        if std::mem::replace(&mut self.changed, changed) != changed && tick > self.last {
            let goes_on = tick.since(self.last) <= 2 * (cadence.interval + CUT_DEADLINE_MS / TICK_MS);
            (self.first, self.last) = (if goes_on { self.first } else { tick }, tick);
        }
        self.first < self.last.min(tick)
    }
}
