//! The purse, which bounds the traffic whatever the data do. docs/protocol.md has the argument.
//!
//! Amounts are messages for each site.

use crate::Now;
use crate::TICK_MS;
use crate::budget::Schedule;

/// The most that can be saved up.
const DEPTH: f64 = 11.0;

/// What each beat adds. Pacing costs 1, so even a paced fleet saves a little.
const INCOME_PER_BEAT: f64 = 1.05;

/// Kept back so that all rules can always be paced: one beat of reports and their acknowledgements, and one order.
const RESERVE: f64 = 3.0;

/// How much something matters. What matters less must leave more behind.
#[derive(Clone, Copy, Debug)]
pub(super) enum Need {
    /// The promise needs this rule's sums. The alternative is to pace every rule.
    Promise,
    /// It is expected to save messages later.
    Thrift,
    /// It only makes an answer come sooner.
    Haste,
}

#[derive(Debug)]
pub(super) struct Purse {
    balance: f64,
    filled_ms: u64,
}

impl Purse {
    pub fn full(now: Now) -> Self {
        Self { balance: DEPTH, filled_ms: now.steady_ms }
    }

    pub fn refill(&mut self, now: Now, schedule: Schedule) {
        let elapsed_ms = now.steady_ms.saturating_sub(std::mem::replace(&mut self.filled_ms, now.steady_ms));
        let beats = elapsed_ms as f64 / (schedule.beat_ticks * TICK_MS) as f64;
        self.balance = (self.balance + beats * INCOME_PER_BEAT).min(DEPTH);
    }

    /// Only what a fault forces can overdraw the purse by more than the reserve, and that debt is forgiven.
    pub fn spend(&mut self, amount: f64) {
        self.balance = (self.balance - amount).max(-RESERVE);
    }

    pub fn affords(&self, amount: f64, need: Need) -> bool {
        let left = match need {
            Need::Promise => RESERVE,
            Need::Thrift => RESERVE + 1.5,
            Need::Haste => RESERVE + 2.0,
        };
        self.balance - amount >= left
    }
}
