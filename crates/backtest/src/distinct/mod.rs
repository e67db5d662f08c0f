//! Distinct counts in a replay: their truth, their rival, and made-up visitors to measure both on.

mod counts;
pub mod market;
mod rival;
#[cfg(test)]
mod tests;
mod visits;

use safezone_rules::Rule;

pub(crate) use self::counts::Counts;
pub use self::rival::{HashPush, RivalBytes};
pub use self::visits::{Visit, Visits};

/// The first tick whose window holds no record of this one.
fn expiry(rule: &Rule, tick: u64) -> u64 {
    tick.next_multiple_of(rule.windows[0].step_ticks) + rule.windows[0].ticks
}
