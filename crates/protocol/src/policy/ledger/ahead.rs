//! Asking for the keys that are about to open, in an order that every site gets anyway.
//!
//! That order and its reply cost the same two messages for one key as for a hundred. With the 3 s deadline, most keys that
//! need it are small ones whose debts have crept past the slack, and each would otherwise take a round of its own.

use super::release::FEW_PUSHED;
use crate::message::ledger::Bucket;
use crate::monitor::ledger::LedgerProver;

/// The round waits for these directives too, so one step has no more.
const MOST_AHEAD: usize = 256;

/// The buckets to add to a round's last step, in order.
///
/// There are none unless most sites have promised to speak at the next tick, since a site that pushes cannot be silent.
/// And there are none among many keys, of which some open in every round whatever is foreseen.
pub(super) fn brittle_buckets(prover: &LedgerProver, open: &[Bucket]) -> Vec<Bucket> {
    let (sites, brittle) = (prover.panel().sites(), prover.brittle());
    let speaking = || sites.iter().filter(|site| prover.speaks_next(**site)).count();
    let is_worth = !open.is_empty()
        && open.len() + brittle.len() + prover.pushed().len() <= FEW_PUSHED
        && 2 * speaking() > sites.len();
    if is_worth { brittle.iter().copied().take(MOST_AHEAD).collect() } else { Vec::new() }
}
