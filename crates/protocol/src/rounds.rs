//! The ticks at which a keyed rule is judged, and how far back a site can be asked for its groups.

use safezone_rules::Rule;

use crate::timing::Schedule;
use crate::{TICK_MS, Tick};

/// Bounds the tables of groups that a site keeps. A `for` of a minute takes this many heartbeats of a 10 s lease.
const MAX_BACKLOG: u64 = 7;

/// A site can seal its groups at any multiple of this many ticks.
const PANE_TICKS: u64 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Rounds {
    /// The rule is judged at every multiple of this.
    pub interval: u64,
    /// For how many rounds a calm group may go unproved before it must be cut. It cannot fire in that time, as its
    /// `for` is longer. It is 0 unless the rule is judged at heartbeats.
    pub backlog: u64,
}

impl Rounds {
    pub fn of(rule: &Rule, lease_ms: u64, schedule: Schedule) -> Self {
        if rule.for_ms < lease_ms {
            return Self { interval: schedule.beat_ticks, backlog: 0 };
        }
        let backlog = rule.for_ms.div_ceil(schedule.heartbeat_ticks * TICK_MS).min(MAX_BACKLOG);
        Self { interval: schedule.heartbeat_ticks, backlog }
    }

    /// The latest judged tick that is not after `tick`.
    pub fn at(self, tick: Tick) -> Tick {
        tick - tick.0 % self.interval
    }
}

impl Schedule {
    /// Whether a site's sealed tick holds a keyed rule's groups: at beats, and where a wait that began at one ends.
    pub fn seals_groups_at(self, rule: &Rule, tick: Tick) -> bool {
        // A schedule does not hold the lease, which is less than this.
        if rule.for_ms >= (self.heartbeat_ticks + self.beat_ticks + 10) * TICK_MS {
            return tick.0.is_multiple_of(self.heartbeat_ticks);
        }
        let step = if self.beat_ticks.is_multiple_of(PANE_TICKS) { PANE_TICKS } else { self.beat_ticks };
        let ends_wait = |ms: u64| {
            ms.div_ceil(TICK_MS).next_multiple_of(step) % self.beat_ticks == tick.0 % self.beat_ticks
        };
        [0, rule.for_ms, rule.keep_firing_for_ms].into_iter().any(ends_wait)
    }

    /// The first tick from `from` on that holds them. A wait that began under another beat may end at any tick.
    pub(crate) fn next_groups_at(self, rule: &Rule, from: Tick) -> Tick {
        (from.0..)
            .map(Tick)
            .find(|tick| self.seals_groups_at(rule, *tick))
            .expect("every heartbeat holds them")
    }
}
