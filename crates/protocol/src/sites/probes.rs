//! How many probes the leader may send.
//!
//! Each costs up to four messages on every route, since a late answer's clock looks wrong. When most answers come late, a queue that all sites share is the likely
//! cause, and asking them all again would keep it full for good. So probes slow down as TCP does, until answers come in time.

use std::collections::VecDeque;

use super::MAX_LAG_MS;
use crate::Now;
use crate::timing::{CUT_DEADLINE_MS, PATIENCE_MS};

/// No more probes than this are sent within one wait for an answer…
const MAX_PROBES: usize = 1_000;

/// …and this many always may be.
pub(super) const LEAST_PROBES: usize = 32;

/// Each wait with no sign of a queue allows so many more. Sites that return cause cuts too, so haste fills the queue again.
const MORE_PROBES: usize = 8;

#[derive(Clone, Debug)]
pub(super) struct Probes {
    /// When the last [`MAX_PROBES`] were sent, oldest first.
    sent_ms: VecDeque<u64>,
    allowed: usize,
    /// How many more reports have come late than in time since `counted_ms`, on the steady clock.
    excess_late: i64,
    counted_ms: u64,
    /// Since when most have been late.
    congested_ms: Option<u64>,
}

impl Default for Probes {
    fn default() -> Self {
        Self {
            sent_ms: VecDeque::new(),
            allowed: MAX_PROBES,
            excess_late: 0,
            counted_ms: 0,
            congested_ms: None,
        }
    }
}

impl Probes {
    pub fn note_sent(&mut self, now: Now) {
        self.sent_ms.push_back(now.steady_ms);
        self.sent_ms.drain(..self.sent_ms.len().saturating_sub(MAX_PROBES));
    }

    /// Once probes are slowed, a report counts as late if it took long enough to cause one.
    fn late_ms(&self) -> i64 {
        if self.are_slowed() { PATIENCE_MS.cast_signed() } else { MAX_LAG_MS }
    }

    pub fn note_report(&mut self, lag_ms: i64) {
        self.excess_late += if lag_ms > self.late_ms() { 1 } else { -1 };
    }

    /// Call it often. Lateness counts only if it `is_widespread` among the sites, since a few slow ones are no reason to
    /// ask the others less. It must also have lasted, as it does not after a mere pause.
    pub fn adjust(&mut self, now: Now, is_widespread: impl FnOnce(i64) -> bool) {
        if now.steady_ms < self.counted_ms + PATIENCE_MS {
            return;
        }
        let is_congested = std::mem::take(&mut self.excess_late) > 0 && is_widespread(self.late_ms());
        self.counted_ms = now.steady_ms;
        self.congested_ms = self.congested_ms.or(Some(now.steady_ms)).filter(|_| is_congested);
        self.allowed = match self.congested_ms {
            Some(since_ms) if self.are_slowed() || now.steady_ms >= since_ms + CUT_DEADLINE_MS => {
                LEAST_PROBES
            }
            _ => (self.allowed + MORE_PROBES).min(MAX_PROBES),
        };
    }

    pub fn are_slowed(&self) -> bool {
        self.allowed < MAX_PROBES
    }

    /// How many may be sent now.
    pub fn spare(&self, now: Now) -> usize {
        self.allowed.saturating_sub(self.under_way(now))
    }

    /// How many have been sent within one wait for an answer.
    pub fn under_way(&self, now: Now) -> usize {
        self.sent_ms.len() - self.sent_ms.partition_point(|sent_ms| sent_ms + PATIENCE_MS <= now.steady_ms)
    }
}
