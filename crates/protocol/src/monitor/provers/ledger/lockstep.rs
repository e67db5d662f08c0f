//! Rules with a long `for` take each step of a round together, so that one order and one reply serve them all.

use super::{LedgerMonitor, LedgerProver, Phase};
use crate::Now;

/// A rule waits for the others until this long after its round's tick, for each step up to its next.
const STEP_MS: u64 = 500;

/// How far a round has come. Of two, the later is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Stage {
    steps: u32,
    /// Whether it is about to take the next.
    is_ready: bool,
}

impl LedgerMonitor {
    /// On a busy leader the least goes first: the rule whose statuses end soonest, and among equals the one with the most keys
    /// near its limit, since that has the most steps ahead of it.
    pub fn precedence(&self) -> impl Ord + use<> {
        (self.validity().map(|it| it.until_unix_ms), std::cmp::Reverse(self.prover.pushed.len()))
    }
}

impl LedgerProver {
    /// `None` unless it has a round under way, and the time to wait for other rules.
    pub fn stage(&self) -> Option<Stage> {
        match &self.phase {
            Phase::Gathering(attempt) => Some(Stage { steps: attempt.steps, is_ready: false }),
            Phase::Directing(attempt, _) => Some(Stage { steps: attempt.steps, is_ready: true }),
            Phase::Closed => None,
        }
        .filter(|_| self.cadence.is_slow && self.rounds > 0)
    }

    /// Whether its round is still open this long after its tick.
    pub fn is_open_after(&self, now: Now, ms: u64) -> bool {
        !matches!(self.phase, Phase::Closed) && self.is_aged(now, ms)
    }

    /// Whether its round's tick ended this long ago.
    pub fn is_aged(&self, now: Now, ms: u64) -> bool {
        now.unix_ms >= self.tick.end_ms() + ms
    }

    /// Whether its next step waits for a rule that is at this stage.
    pub fn waits_for(&self, now: Now, other: Stage) -> bool {
        self.stage().is_some_and(|own| {
            own.is_ready
                && other < own
                && now.unix_ms < self.tick.end_ms() + STEP_MS * u64::from(own.steps + 1)
        })
    }

    /// Counts a step that may ask only some sites as taken. False if it has no such step left.
    pub(super) fn pass_step(&mut self) -> bool {
        let cheap_steps = self.cheap_steps();
        let Phase::Directing(attempt, _) = &mut self.phase else { return false };
        let may = attempt.steps < cheap_steps;
        attempt.steps += u32::from(may);
        may
    }
}
