//! Sharing something among sites, so that none can take it all.

use std::collections::BTreeMap;

use crate::SiteId;

/// A site may take more only while it has less than is free. One site alone can therefore have half of the capacity, and
/// however many are greedy, as much as each of them has is left for the others.
///
/// Switches share their buffers among ports in this way. It is Choudhury and Hahne's dynamic threshold.
#[derive(Clone, Debug)]
pub(super) struct Quota {
    capacity: usize,
    total: usize,
    taken: BTreeMap<SiteId, usize>,
}

impl Quota {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, total: 0, taken: BTreeMap::new() }
    }

    /// How much more a site may take.
    pub fn left_for(&self, site: SiteId) -> usize {
        self.capacity.saturating_sub(self.total + self.taken.get(&site).copied().unwrap_or(0)).div_ceil(2)
    }

    /// Takes this much for a site, if it may.
    pub fn take(&mut self, site: SiteId, amount: usize) -> bool {
        let may = amount <= self.left_for(site);
        self.charge(site, if may { amount } else { 0 });
        may
    }

    /// Counts this much against a site, whether or not it may take it.
    pub fn charge(&mut self, site: SiteId, amount: usize) {
        self.total += amount;
        *self.taken.entry(site).or_default() += amount;
    }

    /// Gives back some of what a site has taken.
    pub fn give_back(&mut self, site: SiteId, amount: usize) {
        self.total -= amount;
        self.taken.entry(site).and_modify(|taken| *taken -= amount);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn greedy_sites_leave_room_for_the_next() {
        let mut quota = Quota::new(1_000);
        let mut greedy = |site| (0..).take_while(|_| quota.take(SiteId(site), 1)).count();
        assert_eq!([0, 1, 2].map(&mut greedy), [500, 250, 125]);
        quota.give_back(SiteId(0), 500);
        assert_eq!(quota.left_for(SiteId(3)), 313);
    }
}
