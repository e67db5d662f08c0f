//! On which terms each site streams to one monitor. Sites come and go without a change to those of any other.

use std::collections::BTreeMap;

use crate::{SiteId, Tick};

const WHOLE_SHARE: u64 = 1 << 32;

/// The leader keeps at least this part of the whole share, where it covers the sites that exceed theirs.
const LEAST_OWN_SHARE: u64 = WHOLE_SHARE / 8;

/// The terms of one site's stream.
#[derive(Clone, Copy, Debug)]
pub(super) struct Seat {
    pub session: u64,
    pub share: u32,
    /// The stream need not speak of any earlier tick.
    pub from: Tick,
}

#[derive(Clone, Debug)]
pub(super) struct Seats {
    /// That of the sites which the monitor began with, and how many those were.
    first: Seat,
    first_sites: usize,
    later: BTreeMap<SiteId, Seat>,
}

impl Seats {
    pub fn new(session: u64, sites: usize) -> Self {
        let first = Seat { session, share: share_among(sites), from: Tick(0) };
        Self { first, first_sites: sites, later: BTreeMap::new() }
    }

    pub fn of(&self, site: SiteId) -> Seat {
        self.later.get(&site).copied().unwrap_or(self.first)
    }

    /// Whether so many sites can be added to those that `stay`. The first sites' shares allow for twice as many.
    pub fn have_room(&self, stay: &[SiteId], added: usize) -> bool {
        let sites = stay.len() + added;
        let kept: u64 = stay.iter().map(|site| u64::from(self.of(*site).share)).sum();
        sites <= 2 * self.first_sites
            && kept + added as u64 * u64::from(share_among(sites)) + LEAST_OWN_SHARE <= WHOLE_SHARE
    }

    /// Seats a site that has become one of so many.
    pub fn add(&mut self, site: SiteId, sites: usize, session: u64, from: Tick) {
        self.later.insert(site, Seat { session, share: share_among(sites), from });
    }

    pub fn remove(&mut self, site: SiteId) {
        self.later.remove(&site);
    }
}

/// An equal part of half of the whole.
pub(super) fn share_among(sites: usize) -> u32 {
    u32::try_from(WHOLE_SHARE / 2 / sites.max(1) as u64).expect("half of the whole fits 32 bits")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fleet_can_double_one_site_at_a_time_before_any_share_changes() {
        for first in [1, 4, 800] {
            let (mut seats, mut members) =
                (Seats::new(1, first as usize), Vec::from_iter((0..first).map(SiteId)));
            for site in (first..2 * first).map(SiteId) {
                assert!(seats.have_room(&members, 1));
                members.push(site);
                seats.add(site, members.len(), 2, Tick(0));
            }
            assert!(!seats.have_room(&members, 1));
        }
    }
}
