//! The site's time: the wall clock, but slow to believe a large step.
//!
//! Following a wrong step forward would empty the window and seal ticks that lie in the future. So through a
//! large step the site keeps time by the steady clock, and follows only if the step is not soon taken back.

use safezone_protocol::Now;

use crate::ledger::horizon::offset_ms;

/// Steps up to this are followed at once. Taking one back costs no more than a lease.
const SMALL_STEP_MS: u64 = 10_000;
/// How long a larger step must last.
const DOUBT_MS: u64 = 60_000;

#[derive(Debug)]
pub struct Clock {
    /// How far the site's time is ahead of the steady clock.
    offset_ms: i64,
    /// Since when, on the steady clock, the wall clock has been far from it.
    doubted_since_ms: Option<u64>,
}

impl Clock {
    pub fn new(offset_ms: i64) -> Self {
        Self { offset_ms, doubted_since_ms: None }
    }

    /// The site's time, given the machine's.
    pub fn read(&mut self, machine: Now) -> Now {
        if offset_ms(machine).abs_diff(self.offset_ms) <= SMALL_STEP_MS {
            *self = Self::new(offset_ms(machine));
        } else if self.doubted_since_ms.is_none() {
            let step_ms = offset_ms(machine) - self.offset_ms;
            tracing::warn!(step_ms, "the clock has stepped; keeping the old time unless that lasts a minute");
            self.doubted_since_ms = Some(machine.steady_ms);
        }
        Now { unix_ms: machine.steady_ms.saturating_add_signed(self.offset_ms), ..machine }
    }

    /// Whether a step has lasted so long that the site must follow it, with a new `Clock`.
    pub fn must_follow(&mut self, machine: Now) -> bool {
        self.read(machine);
        self.doubted_since_ms.is_some_and(|since_ms| machine.steady_ms >= since_ms + DOUBT_MS)
    }
}
