//! The election's timers, and the clock that they run on.

use std::collections::BTreeMap;

use crate::Now;
use crate::timing::{CUT_DEADLINE_MS, Distance, LEADER_HEARTBEAT_MS, TAKEOVER_MS};

/// How many of the sites that a candidate or a leader is waiting for have answered it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Reach {
    None,
    Few,
    /// At least half.
    Most,
    All,
}

impl Reach {
    pub(super) const EVERY: [Self; 4] = [Self::None, Self::Few, Self::Most, Self::All];
}

/// Every timer. Each is either running or expired, and starts out expired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Timer {
    /// From the start of the process. The store may have forgotten a term of that very second, and a second later
    /// the clock gives a higher one.
    Startup,
    /// To the next round of pings.
    Ping,
    /// From the leader's last heartbeat, whether heard here or by a peer.
    Takeover,
    /// From the leader's last heartbeat or write, until a standby that hears no other may claim.
    StoreIdle(Reach),
    /// From a report that a site sent here because the leader had not acknowledged it.
    SiteRetry,
    /// From the start of a candidacy, which is given up if it has sent no claim by then.
    Candidacy,
    /// From the leader's last write to its next, while some standby does not hear it. It is shorter than `StoreIdle`
    /// for the same reach and longer than for a better one, so only a standby that would do better takes over.
    SignOfLife(Reach),
}

impl Timer {
    /// The table of timers: a fixed time, and a number of round trips between coordinators.
    pub const fn duration_ms(self, distance: Distance) -> u64 {
        let (fixed_ms, round_trips) = match self {
            Self::Startup => (1_000, 0),
            Self::Ping => (LEADER_HEARTBEAT_MS, 0),
            Self::Takeover => (TAKEOVER_MS, 1),
            Self::SiteRetry => (700, 0),
            Self::Candidacy => (CUT_DEADLINE_MS, 4),
            Self::SignOfLife(Reach::All) => (200, 0),
            Self::StoreIdle(Reach::All) => (TAKEOVER_MS, 4),
            Self::SignOfLife(Reach::Most) => (700, 4),
            Self::StoreIdle(Reach::Most) => (1_000, 7),
            Self::SignOfLife(Reach::Few | Reach::None) => (1_250, 7),
            Self::StoreIdle(Reach::Few | Reach::None) => (1_500, 10),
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
    deadlines_ms: BTreeMap<Timer, u64>,
}

impl Timers {
    pub fn new(now: Now) -> Self {
        Self { steady_ms: now.steady_ms, running_ms: 0, deadlines_ms: BTreeMap::new() }
    }

    /// Moves the clock on. A gap between two inputs counts for one heartbeat at most.
    pub fn advance(&mut self, now: Now) {
        self.running_ms += now.steady_ms.saturating_sub(self.steady_ms).min(LEADER_HEARTBEAT_MS);
        self.steady_ms = now.steady_ms;
    }

    /// Keeps a timer running for at least `duration_ms` from now.
    pub fn start(&mut self, timer: Timer, duration_ms: u64) {
        let deadline_ms = self.deadlines_ms.entry(timer).or_default();
        *deadline_ms = (*deadline_ms).max(self.running_ms + duration_ms);
    }

    pub fn is_running(&self, timer: Timer) -> bool {
        self.deadlines_ms.get(&timer).is_some_and(|deadline_ms| self.running_ms < *deadline_ms)
    }
}
