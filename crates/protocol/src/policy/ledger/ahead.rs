//! Asking for the keys that are about to open, in an order that a site gets anyway.
//!
//! That order and its reply cost the same two messages for one key as for a hundred. With the 3 s deadline, most keys that
//! need it are small ones whose debts have crept past the slack, and each would otherwise take a round of its own.

use crate::SiteId;
use crate::advice::LedgerAdvice;
use crate::message::ledger::{Bucket, Mode};
use crate::monitor::ledger::LedgerProver;

/// A key goes to the largest site in so many. If it is still brittle once those push it, it goes to the next of these.
const ONE_SITE_IN: [usize; 3] = [super::URGENT_GROWTH, 4, 1];

/// The round waits for these directives too, so one step has no more than it takes to ask every site for so many keys.
const MOST_AHEAD: usize = 256;

/// What to add to a step for the open buckets that goes to the first `reached` of the sites, which are largest first.
///
/// There is nothing unless most sites have promised to speak at the next tick, since a site that pushes cannot be silent.
pub(super) fn advice(prover: &LedgerProver, sites: &[SiteId], reached: usize) -> Vec<LedgerAdvice> {
    let speaking = || sites.iter().filter(|site| prover.speaks_next(**site)).count();
    if prover.brittle().is_empty() || 2 * speaking() <= sites.len() {
        return Vec::new();
    }
    let tiers = ONE_SITE_IN.into_iter().map(|one_in| &sites[..sites.len().div_ceil(one_in)]);
    let mut tiers = Vec::from_iter(tiers.filter(|it| it.len() <= reached).map(|it| (it, Vec::new())));
    let mut directives = 0;
    for &bucket in prover.brittle().iter().take(MOST_AHEAD * ONE_SITE_IN[0]) {
        // The order of the sites changes a little from round to round, so a few of a tier may never have been asked.
        let pushes = prover.book().pushers(bucket);
        let can_help = |tier: &[SiteId]| {
            let unasked = tier.iter().filter(|site| prover.panel().is_selective(**site) && !pushes(**site));
            tier.len() == sites.len() || 4 * unasked.count() > tier.len()
        };
        if let Some((tier, buckets)) = tiers.iter_mut().find(|(tier, _)| can_help(tier)) {
            directives += tier.len();
            if directives > MOST_AHEAD * sites.len() {
                break;
            }
            buckets.push(bucket);
        }
    }
    let direct = |(tier, buckets): (&[SiteId], Vec<Bucket>)| {
        let mut sites = tier.to_vec();
        sites.sort_unstable();
        LedgerAdvice::Direct { sites, buckets, mode: Mode::Push }
    };
    tiers.into_iter().filter(|(_, buckets)| !buckets.is_empty()).map(direct).collect()
}
