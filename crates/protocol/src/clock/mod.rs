//! Fleet time: one clock for all nodes, which no single machine's wall clock can move.
//!
//! Each node runs the fleet's time off its own steady clock, so a step of its wall clock changes nothing. Nodes
//! exchange [`Reading`]s, as NTP does, when they start and when they seem to disagree. Sites and standbys follow the
//! leader, and the leader slews toward what most wall clocks say. docs/internals/time.md has the whole story.
//!
//! Everything here takes a reading of the *machine's* clocks. [`Clock::read`] turns that into the fleet's time.

mod coordinator;
mod reading;
mod site;
#[cfg(test)]
mod tests;

pub(crate) use self::coordinator::{CoordinatorClock, KnownFleet};
use self::reading::OffsetBounds;
pub use self::site::{ASK_AGAIN_MS, ASK_FOR_MS, SiteClock};
pub use crate::message::{Purpose, Reading};
use crate::timing::MAX_SKEW_MS;
use crate::{MachineTime, Now};

/// Two clocks that are no further apart than this agree.
const TOLERANCE_MS: i64 = MAX_SKEW_MS.cast_signed();

/// A clock that is set is left alone while it is this close to the one that it follows.
const DEADBAND_MS: i64 = 10;

/// One site's word is taken for a time that is at most this far ahead of a wall clock that may be right. A site that is
/// further ahead borrows the leader's time instead.
const BORROW_AHEAD_MS: i64 = 60_000;

/// A clock that is ahead runs this many microseconds slow in each millisecond, until it is right.
const CORRECTION_RATE: i64 = 100;

/// The fleet's time as a function of one machine's steady clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Clock {
    /// How far the fleet's time was ahead of the steady clock at `since_ms`.
    offset_us: i64,
    since_ms: u64,
    /// The offset that it is slewing to, by `rate` microseconds in each millisecond.
    target_us: i64,
    rate: i64,
}

impl Clock {
    /// A clock that is `offset_ms` ahead of the steady one.
    pub fn new(offset_ms: i64) -> Self {
        let offset_us = offset_ms.saturating_mul(1000);
        Self { offset_us, since_ms: 0, target_us: offset_us, rate: 0 }
    }

    /// A clock that starts from the machine's wall clock.
    pub fn from_wall(machine: MachineTime) -> Self {
        Self::new(machine.wall_offset_ms())
    }

    /// The fleet's time.
    pub fn read(self, machine: MachineTime) -> Now {
        let unix_ms = machine.steady_ms.saturating_add_signed(self.offset_ms(machine));
        Now { unix_ms, steady_ms: machine.steady_ms }
    }

    /// How far the fleet's time is ahead of the steady clock.
    pub fn offset_ms(self, machine: MachineTime) -> i64 {
        self.offset_us(machine).div_euclid(1000)
    }

    fn offset_us(self, machine: MachineTime) -> i64 {
        let most_us = machine.steady_ms.saturating_sub(self.since_ms).cast_signed().saturating_mul(self.rate);
        self.offset_us + (self.target_us - self.offset_us).clamp(-most_us, most_us)
    }

    fn slew(&mut self, machine: MachineTime, target_ms: i64, rate: i64) {
        let (offset_us, since_ms) = (self.offset_us(machine), machine.steady_ms);
        *self = Self { offset_us, since_ms, target_us: target_ms.saturating_mul(1000), rate };
    }

    /// Moves toward another clock, but only as far as it certainly differs, since a message may have been held up.
    ///
    /// A clock that `is_set` never goes back: it steps forward and slews backward. It slews by at most the
    /// tolerance for one reading, because the other may be a machine whose steady clock has stood still.
    fn follow(&mut self, machine: MachineTime, other: OffsetBounds, is_set: bool) {
        let offset_ms = self.offset_ms(machine);
        // A guess that is good enough is kept, as a sound wall clock is more exact than any exchange of readings.
        if !is_set && other.agrees_with(offset_ms) {
            return;
        }
        let deadband_ms = if is_set { DEADBAND_MS } else { 0 };
        if let Some(target_ms) = other.ahead_of(offset_ms + deadband_ms) {
            *self = Self::new(target_ms);
        } else if let Some(target_ms) = other.behind(offset_ms - deadband_ms) {
            if is_set {
                self.slew(machine, target_ms.max(offset_ms - TOLERANCE_MS), CORRECTION_RATE);
            } else {
                *self = Self::new(target_ms);
            }
        }
    }
}
