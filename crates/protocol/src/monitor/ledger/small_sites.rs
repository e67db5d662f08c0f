//! Under a rule that fires on silence, a site pushes all its keys if the leader can afford that. Only then can its sums
//! stand in for it while it is missing.
//!
//! Its first update says how many it has, and its stream then begins again. So that it need not state everything twice for each
//! leader, the store lists those sites.

use super::{Feed, LedgerMonitor, LedgerProver, credit};
use crate::monitor::LastSums;
use crate::{Now, SiteId};

/// Such keys may take one in so many of the [statements](crate::Bounds::statements). That is about what 1,000 sites with
/// [few keys](crate::Bounds::few_keys) push.
const ONE_IN: usize = 32;

/// Each key that changes is judged again at every round, so no site may push more than so many times few keys.
const MOST_TIMES: usize = 32;

/// The most keys that a small site has, in a fleet whose sites have so many `keys`.
pub(super) fn most_keys(statements: usize, few_keys: usize, keys: Vec<usize>) -> usize {
    credit::level(statements / ONE_IN, 0, keys).clamp(few_keys, few_keys.saturating_mul(MOST_TIMES))
}

impl LedgerProver {
    pub(super) fn is_too_small_for_witnesses(&self, site: SiteId) -> bool {
        let has_few = |feed: &Feed| {
            let most = self.orders.small_site_keys.saturating_mul(1 + usize::from(feed.terms().pushes_all));
            feed.keys().map_or(feed.terms().pushes_all, |keys| keys <= most)
        };
        self.needs_witnesses() && self.feeds.get(&site).is_some_and(has_few)
    }

    pub(super) fn needs_witnesses(&self) -> bool {
        self.zones.as_ref().is_some_and(|zones| zones.needs_witness())
    }
}

impl LedgerMonitor {
    pub fn note_small_sites(&self, now: Now, all: &mut LastSums) {
        let small = self.prover.feeds.keys().filter(|site| self.prover.is_too_small_for_witnesses(**site));
        all.note_small_sites(self.digest_of_sums(), now, small.copied().collect());
    }

    /// Call it before the first order.
    pub fn recall_small_sites(&mut self, now: Now, all: &LastSums) {
        let small = all.small_sites(self.digest_of_sums(), now).filter(|_| self.prover.needs_witnesses());
        for site in small.into_iter().flatten() {
            let (dims, opening) = (self.prover.dims(), self.prover.limits.opening());
            if let Some(feed) = self.prover.feeds.get_mut(site) {
                feed.begin_with_every_key(dims);
                feed.open_limits(opening);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::most_keys;

    #[test]
    fn large_sites_share_the_room_that_the_others_leave() {
        let most = |keys: Vec<usize>| most_keys(32_000_000, 1_000, keys);
        assert_eq!(most(vec![100_000; 3]), 32_000);
        assert_eq!(most([vec![500; 790], vec![20_000; 10]].concat()), 32_000);
        assert_eq!(most(vec![100_000; 100]), 8_192);
        assert_eq!(most(vec![100_000; 4_000]), 1_000);
    }
}
