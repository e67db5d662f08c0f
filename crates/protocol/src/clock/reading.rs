//! What one node tells another of its clocks, and what the other can be sure of from that.

use super::{Clock, TOLERANCE_MS};
use crate::MachineTime;
use crate::message::{Purpose, Reading};
use crate::timing::MAX_ROUND_TRIP_MS;

/// The longest that a message takes within the timing model.
const ONE_WAY_MS: i64 = MAX_ROUND_TRIP_MS.cast_signed() / 2;

/// An exchange that takes longer than this was held up, and confirms nothing.
const SLOWEST_EXCHANGE_MS: i64 = 6 * ONE_WAY_MS;

/// A reading is echoed only this soon. Steady clocks drift apart, and one that reboots starts again.
const ECHO_MS: u64 = 2_000;

/// Larger numbers from another node are cut down to this, so that no sum of them overflows. It is 35,000 years.
const MAX_MS: i64 = 1 << 50;

/// The last reading that came on a link, to be echoed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct LastReading {
    their_steady_ms: u64,
    at_ms: u64,
}

/// How far another node's time is ahead of this machine's steady clock. No delay can make these bounds wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct OffsetBounds {
    /// The reading was sent before it arrived…
    lower_ms: i64,
    /// …and after the one that it echoes.
    upper_ms: Option<i64>,
}

impl Reading {
    pub(super) fn take(
        machine: MachineTime,
        clock: Clock,
        is_set: bool,
        purpose: Purpose,
        heard: Option<LastReading>,
    ) -> Self {
        let (steady_ms, offset_ms) = (machine.steady_ms, clock.offset_ms(machine));
        let echo_ms = heard.and_then(|heard| {
            let held_ms = steady_ms.checked_sub(heard.at_ms).filter(|ms| *ms < ECHO_MS)?;
            heard.their_steady_ms.checked_add(held_ms)
        });
        Self {
            steady_ms,
            offset_ms,
            wall_lead_ms: machine.wall_offset_ms() - offset_ms,
            echo_ms,
            is_set,
            purpose,
        }
    }

    pub(super) fn heard(self, machine: MachineTime) -> LastReading {
        LastReading { their_steady_ms: self.steady_ms, at_ms: machine.steady_ms }
    }

    /// The bounds on the sender's idea of the fleet's time, for a reading that arrives now.
    pub(super) fn bounds(self, machine: MachineTime) -> OffsetBounds {
        let sent_ms = self.offset_ms.saturating_add_unsigned(self.steady_ms).clamp(0, MAX_MS);
        // Each end rounds to a millisecond, so over a fast link the echo can seem to come from the future.
        let echo_ms = self.echo_ms.filter(|ms| *ms <= machine.steady_ms + 2);
        OffsetBounds {
            lower_ms: sent_ms - machine.steady_ms.cast_signed(),
            upper_ms: echo_ms.map(|ms| sent_ms - ms.min(machine.steady_ms).cast_signed()),
        }
    }

    /// The bounds on the sender's wall clock. Without an echo they assume the timing model.
    pub(super) fn wall_bounds(self, machine: MachineTime) -> OffsetBounds {
        let OffsetBounds { lower_ms, upper_ms } = self.bounds(machine);
        let lead_ms = self.wall_lead_ms.clamp(-MAX_MS, MAX_MS);
        let upper_ms = upper_ms.unwrap_or(lower_ms + ONE_WAY_MS);
        OffsetBounds { lower_ms: lower_ms + lead_ms, upper_ms: Some(upper_ms + lead_ms) }
    }
}

impl OffsetBounds {
    pub fn exact(offset_ms: i64) -> Self {
        Self { lower_ms: offset_ms, upper_ms: Some(offset_ms) }
    }

    /// Whether this is what a clock that agrees with `offset_ms` looks like over a sound network.
    pub fn agrees_with(self, offset_ms: i64) -> bool {
        (-TOLERANCE_MS - ONE_WAY_MS..=TOLERANCE_MS).contains(&(self.lower_ms - offset_ms))
    }

    /// The same, or else a slow network leaves no way to do better.
    pub fn confirms(self, offset_ms: i64) -> bool {
        let is_within = |upper_ms: i64| (self.lower_ms..=upper_ms).contains(&offset_ms);
        self.agrees_with(offset_ms) || (self.is_precise() && self.upper_ms.is_some_and(is_within))
    }

    /// Whether the two may be clocks that are each within the tolerance of one time.
    pub fn may_agree_with(self, other: Self) -> bool {
        let is_behind = |a: Self, b: Self| a.behind(b.lower_ms - 2 * TOLERANCE_MS).is_some();
        !is_behind(self, other) && !is_behind(other, self)
    }

    pub fn has_echo(self) -> bool {
        self.upper_ms.is_some()
    }

    /// Whether the exchange was quick enough to confirm a time.
    pub fn is_precise(self) -> bool {
        self.upper_ms.is_some_and(|ms| ms - self.lower_ms <= SLOWEST_EXCHANGE_MS)
    }

    /// The best estimate of a clock that is certainly ahead of `offset_ms`.
    pub fn ahead_of(self, offset_ms: i64) -> Option<i64> {
        (self.lower_ms > offset_ms).then(|| self.lower_ms + self.one_way_ms())
    }

    /// The best estimate of a clock that is certainly behind `offset_ms`.
    pub fn behind(self, offset_ms: i64) -> Option<i64> {
        self.upper_ms.filter(|ms| *ms < offset_ms).map(|ms| ms - self.one_way_ms())
    }

    fn one_way_ms(self) -> i64 {
        self.upper_ms.map_or(0, |upper_ms| ((upper_ms - self.lower_ms) / 2).min(ONE_WAY_MS))
    }
}
