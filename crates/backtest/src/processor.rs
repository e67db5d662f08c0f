//! Charging a coordinator's work to simulated time.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use safezone_protocol::Now;
use safezone_protocol::coordinator::STEP_MS;

/// The one core that a coordinator's protocol runs on.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Processor {
    /// On the simulated steady clock.
    busy_until: Duration,
    next_step_ms: u64,
}

impl Processor {
    /// The processor time of this thread, which other work on the machine does not add to.
    pub fn time() -> Duration {
        clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
    }

    /// This thread has worked for the coordinator since its time was `began`.
    pub fn charge(&mut self, now: Now, began: Duration, factor: u32) {
        let start = self.busy_until.max(Duration::from_millis(now.steady_ms));
        self.busy_until = start + (Self::time() - began) * factor;
    }

    /// Whether its work lasts beyond this millisecond.
    pub fn is_busy(self, now: Now) -> bool {
        self.busy_until >= Duration::from_millis(now.steady_ms + 1)
    }

    /// Whether a step is due.
    pub fn take_step(&mut self, now: Now, has_work_left: bool) -> bool {
        let is_due = has_work_left || now.steady_ms >= self.next_step_ms;
        if is_due {
            self.next_step_ms = now.steady_ms + STEP_MS;
        }
        is_due
    }
}
