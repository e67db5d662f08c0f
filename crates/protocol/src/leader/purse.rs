//! The purse, which bounds the traffic whatever the data do. docs/protocol.md has the argument.
//!
//! Amounts are messages for each site.

use crate::timing::Schedule;
use crate::{Now, TICK_MS};

/// Bounds a burst. It refills quickly, so that a few costly beats do not keep a rule paced for minutes.
const BURST: Pocket = Pocket::full(10.5, 1.35);

/// Bounds the average. Pacing costs 1 a beat, so even a paced fleet saves a little.
const AVERAGE: Pocket = Pocket::full(22.0, 1.05);

/// Something to spend on. Each must leave enough for the steps back to safety, at 2 a step.
#[derive(Clone, Copy, Debug)]
pub(super) enum Expense {
    /// Pacing one rule leaves enough to pace them all.
    Pacing,
    /// Having no rule paced leaves enough for a beat at which every floor breaks, and then to pace them all.
    Floors,
    /// A resync or an extra cut leaves a little more, so that it does not force pacing by itself.
    Cut,
}

#[derive(Debug)]
struct Pocket {
    balance: f64,
    depth: f64,
    income_per_beat: f64,
}

impl Pocket {
    const fn full(depth: f64, income_per_beat: f64) -> Self {
        Self { balance: depth, depth, income_per_beat }
    }
}

/// Every message is paid from both pockets.
#[derive(Debug)]
pub(super) struct Purse {
    pockets: [Pocket; 2],
    filled_ms: u64,
}

impl Purse {
    pub fn full(now: Now) -> Self {
        Self { pockets: [BURST, AVERAGE], filled_ms: now.steady_ms }
    }

    pub fn refill(&mut self, now: Now, schedule: Schedule) {
        let elapsed_ms = now.steady_ms.saturating_sub(std::mem::replace(&mut self.filled_ms, now.steady_ms));
        let beats = elapsed_ms as f64 / (schedule.beat_ticks * TICK_MS) as f64;
        for pocket in &mut self.pockets {
            pocket.balance = (pocket.balance + beats * pocket.income_per_beat).min(pocket.depth);
        }
    }

    /// Only what a fault or an operator forces can overdraw the purse, and that debt is forgiven.
    pub fn spend(&mut self, amount: f64) {
        for pocket in &mut self.pockets {
            pocket.balance = (pocket.balance - amount).max(0.0);
        }
    }

    pub fn affords(&self, amount: f64, expense: Expense) -> bool {
        let left = match expense {
            Expense::Pacing => 2.0,
            Expense::Floors => 4.0,
            Expense::Cut => 5.0,
        };
        self.pockets.iter().all(|pocket| pocket.balance - amount >= left)
    }
}
