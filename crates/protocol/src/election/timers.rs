//! The election's timers, and the clock that they run on.

use crate::Now;
use crate::timing::{Distance, LEADER_HEARTBEAT_MS, TAKEOVER_MS};

/// Every timer. Each is either running or expired, and starts out expired.
#[derive(Clone, Copy, Debug)]
pub(super) enum Timer {
    /// From the start of the process. The store may have forgotten a term of that very second, and a second later
    /// the clock gives a higher one.
    Startup,
    /// To the next round of pings.
    Ping,
    /// From the leader's last heartbeat, whether heard here or by a peer.
    Takeover,
    /// From the leader's last heartbeat or write. When it expires, the leader is gone or does not reach every site.
    StoreIdle,
    /// The same. When it expires, the leader is gone: even an election in etcd would have let it write by then.
    StoreAbandoned,
    /// From a report that a site sent here because the leader had not acknowledged it.
    Appeal,
    /// From a candidacy that was withdrawn. Each costs every site two messages.
    Backoff,
    /// From the leader's last write to its next, while some standby does not hear it. Shorter than `StoreIdle`.
    SignOfLife,
    /// The same for a leader that has no standby and misses sites. It is between `StoreIdle` and `StoreAbandoned`,
    /// so that only a standby that does reach every site takes over.
    SlowSignOfLife,
}

impl Timer {
    const COUNT: usize = Self::SlowSignOfLife as usize + 1;

    /// The table of timers: a fixed time, and a number of round trips between coordinators.
    pub const fn duration_ms(self, distance: Distance) -> u64 {
        let (fixed_ms, round_trips) = match self {
            Self::Startup => (1_000, 0),
            Self::Ping => (LEADER_HEARTBEAT_MS, 0),
            Self::Takeover => (TAKEOVER_MS, 1),
            Self::StoreIdle => (TAKEOVER_MS, 4),
            Self::StoreAbandoned => (1_200, 8),
            Self::Appeal => (700, 0),
            Self::Backoff => (2_000, 0),
            Self::SignOfLife => (200, 0),
            Self::SlowSignOfLife => (700, 5),
        };
        fixed_ms + round_trips * distance.extra_ms()
    }
}

/// The timers' deadlines, on a clock that stands still while the process is paused.
///
/// A paused process hears nothing, so the leader's silence during a pause says nothing about the leader.
/// See `a_standby_that_wakes_or_returns_deposes_nobody`.
#[derive(Clone, Debug)]
pub(super) struct Timers {
    /// The steady clock at the last input.
    steady_ms: u64,
    /// The time for which the process has run.
    running_ms: u64,
    deadlines_ms: [u64; Timer::COUNT],
}

impl Timers {
    pub fn new(now: Now) -> Self {
        Self { steady_ms: now.steady_ms, running_ms: 0, deadlines_ms: [0; Timer::COUNT] }
    }

    /// Moves the clock on. A gap between two inputs counts for one heartbeat at most.
    pub fn advance(&mut self, now: Now) {
        self.running_ms += now.steady_ms.saturating_sub(self.steady_ms).min(LEADER_HEARTBEAT_MS);
        self.steady_ms = now.steady_ms;
    }

    /// Keeps a timer running for at least `duration_ms` from now.
    pub fn start(&mut self, timer: Timer, duration_ms: u64) {
        let deadline_ms = &mut self.deadlines_ms[timer as usize];
        *deadline_ms = (*deadline_ms).max(self.running_ms + duration_ms);
    }

    pub fn is_running(&self, timer: Timer) -> bool {
        self.running_ms < self.deadlines_ms[timer as usize]
    }
}
