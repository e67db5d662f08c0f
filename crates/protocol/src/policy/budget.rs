//! The message budget, which bounds the traffic whatever the data do. docs/internals/protocol.md has the argument.
//!
//! It is two token buckets, and every message is paid from both. Amounts are messages for each site.

use super::token_bucket::TokenBucket;
use crate::timing::Schedule;
use crate::{Now, TICK_MS};

/// Bounds a burst. It refills quickly, so that a few costly beats do not keep a rule pushing for minutes.
const BURST: TokenBucket = TokenBucket::full(10.5);
const BURST_INCOME_PER_BEAT: f64 = 1.35;

/// Bounds the average. Pushing costs 1 a beat, so even a fleet that pushes saves a little.
const AVERAGE: TokenBucket = TokenBucket::full(17.0);
const AVERAGE_INCOME_PER_BEAT: f64 = 1.012;

/// A grant brings the average's bucket up to this, which is enough to stop pushing…
const GRANT: f64 = 7.0;

/// …and is made at most this often.
const GRANT_EVERY_MS: u64 = 600_000;

/// Something to spend on. Each must leave enough for the steps back to pushing, at 2 a step.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Expense {
    /// Pushing one rule leaves enough to push them all.
    Pushing,
    /// Having no rule pushed leaves enough for a beat at which every floor breaks, and then to push them all.
    Floors,
    /// A poll or a cut leaves a little more, so that it does not force pushing by itself.
    Poll,
    /// What only saves bytes or time, or may well be wasted, leaves enough for a few polls.
    Optional,
}

#[derive(Clone, Debug)]
pub(super) struct MessageBudget {
    burst: TokenBucket,
    average: TokenBucket,
    filled_ms: u64,
    /// When the next grant may be made.
    grant_due_ms: u64,
}

impl MessageBudget {
    pub fn full(now: Now) -> Self {
        Self { burst: BURST, average: AVERAGE, filled_ms: now.steady_ms, grant_due_ms: 0 }
    }

    pub fn refill(&mut self, now: Now, schedule: Schedule) {
        let elapsed_ms = now.steady_ms.saturating_sub(std::mem::replace(&mut self.filled_ms, now.steady_ms));
        let beats = elapsed_ms as f64 / (schedule.beat_ticks * TICK_MS) as f64;
        self.burst.earn(beats * BURST_INCOME_PER_BEAT);
        self.average.earn(beats * AVERAGE_INCOME_PER_BEAT);
    }

    /// Most of the rules that are pushed have long been calm. Pushing saves so little that an empty bucket
    /// would take ten minutes to pay for the order that ends it, so now and then it is given enough.
    pub fn grant(&mut self, now: Now) {
        if self.average.balance() < GRANT && now.steady_ms >= self.grant_due_ms {
            self.average.raise_to(GRANT);
            self.grant_due_ms = now.steady_ms + GRANT_EVERY_MS;
        }
    }

    /// Only what a fault or an operator forces can overdraw the budget, and that debt is forgiven.
    pub fn spend(&mut self, amount: f64) {
        for bucket in [&mut self.burst, &mut self.average] {
            bucket.spend(amount);
            bucket.forgive_debt();
        }
    }

    pub fn affords(&self, amount: f64, expense: Expense) -> bool {
        let (burst, average) = match expense {
            Expense::Pushing => (2.0, 2.0),
            Expense::Floors => (4.0, 4.0),
            Expense::Poll => (4.5, 7.0),
            Expense::Optional => (4.5, 9.0),
        };
        self.burst.balance() - amount >= burst && self.average.balance() - amount >= average
    }
}
