//! The purse, which bounds the traffic whatever the data do. docs/protocol.md has the argument.
//!
//! Amounts are messages for each site.

use crate::budget::Schedule;
use crate::{Now, TICK_MS};

/// The most that can be saved up.
const DEPTH: f64 = 12.5;

/// What each beat adds. Pacing costs 1, so even a paced fleet saves a little.
const INCOME_PER_BEAT: f64 = 1.05;

/// Something to spend on. Each must leave enough for the steps back to safety, at 2 a step.
#[derive(Clone, Copy, Debug)]
pub(super) enum Expense {
    /// Pacing one rule leaves enough to pace them all.
    Pacing,
    /// Having no rule paced leaves enough for a beat at which every floor breaks, and then to pace them all.
    Floors,
    /// A resync or an extra cut leaves enough to pace a rule, and to release it again soon.
    Cut,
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

    /// Only what a fault or an operator forces can overdraw the purse, and that debt is forgiven.
    pub fn spend(&mut self, amount: f64) {
        self.balance = (self.balance - amount).max(0.0);
    }

    pub fn affords(&self, amount: f64, expense: Expense) -> bool {
        let left = match expense {
            Expense::Pacing => 2.0,
            Expense::Floors => 4.0,
            Expense::Cut => 6.0,
        };
        self.balance - amount >= left
    }
}
