//! Under a rule that fires on silence, a site with [few keys](crate::Bounds::few_keys) pushes them all.
//!
//! Its first update says how many it has, and its stream then begins again. So that it need not state everything twice for each
//! leader, the store lists those sites.

use super::{Feed, LedgerMonitor, LedgerProver};
use crate::monitor::statuses::LastSums;
use crate::{Now, SiteId};

impl LedgerProver {
    pub(super) fn is_too_small_for_witnesses(&self, site: SiteId) -> bool {
        let has_few = |feed: &Feed| {
            let most = self.orders.few_keys.saturating_mul(1 + usize::from(feed.terms().pushes_all));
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
