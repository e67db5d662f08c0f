//! When sites should simply push every key: while keys are few, and so many rounds need orders that those cost more.

use crate::monitor::ledger::LedgerMonitor;

/// A site with up to this many sums pushes them all in about the bytes that an order and its reply take.
const FEW_SUMS: usize = 1_000;

/// Pushing begins once this part of the latest rounds has needed orders. The last one weighs this much.
const RESTLESS: f32 = 0.3;
const LAST_WEIGHT: f32 = 0.1;

/// Floors are tried again after this many rounds.
const PUSHED_ROUNDS: u32 = 200;

#[derive(Clone, Copy, Debug)]
pub(super) enum Unrest {
    /// With the part of the latest rounds that needed orders.
    Floors(f32),
    /// For this many more rounds.
    Pushing(u32),
}

impl Default for Unrest {
    fn default() -> Self {
        Self::Floors(0.0)
    }
}

impl Unrest {
    /// Whether sites are to push every key from now on, if that changes.
    pub fn note_round(&mut self, monitor: &LedgerMonitor, had_orders: bool) -> Option<bool> {
        let prover = monitor.prover();
        let keys = prover.panel().sites().iter().filter_map(|site| prover.feed(*site)?.keys()).max();
        let sums = keys.unwrap_or(usize::MAX).saturating_mul(monitor.rule().condition.dims());
        let change;
        (*self, change) = match *self {
            Self::Floors(part) => match part + LAST_WEIGHT * (f32::from(had_orders) - part) {
                RESTLESS.. if sums <= FEW_SUMS => (Self::Pushing(PUSHED_ROUNDS), Some(true)),
                part => (Self::Floors(part), None),
            },
            Self::Pushing(rounds @ 1..) if sums <= 2 * FEW_SUMS => (Self::Pushing(rounds - 1), None),
            Self::Pushing(_) => (Self::default(), Some(false)),
        };
        change
    }
}
