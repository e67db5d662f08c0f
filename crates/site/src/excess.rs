//! What large weights have added to the window's sums, so that none can overflow.

use safezone_protocol::Tick;
use safezone_rules::sums::MAX_EXCESS_WEIGHT;
use serde::{Deserialize, Serialize};

/// The [excess weight](safezone_rules::RuleSet::excess_weight) of two stretches of time, which cover the longest window.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Excess {
    /// When the later stretch began.
    since: Tick,
    /// Each stretch's weight, and its last tick that had any.
    earlier: (u64, Tick),
    later: (u64, Tick),
}

impl Excess {
    pub fn move_ticks(&mut self, moved: impl Fn(Tick) -> Tick) {
        [self.since, self.earlier.1, self.later.1] = [self.since, self.earlier.1, self.later.1].map(moved);
    }

    /// The same with some more at `tick`, if a window of this length has room for it.
    pub fn with(mut self, weight: u64, tick: Tick, window_ticks: u64) -> Option<Self> {
        if tick.since(self.since) > window_ticks {
            self = Self { since: tick, earlier: self.later, later: (0, tick) };
        }
        self.later = (self.later.0.saturating_add(weight), tick);
        let earlier = if tick.since(self.earlier.1) > window_ticks { 0 } else { self.earlier.0 };
        (earlier.saturating_add(self.later.0) <= MAX_EXCESS_WEIGHT).then_some(self)
    }
}
