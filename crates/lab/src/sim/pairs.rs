//! What the world knows of its pairs: which machine a fault or a batch goes to, and when a pair has an excuse.

use rand::seq::IndexedRandom;
use safezone_protocol::Tick;
use safezone_protocol::pair::{InSyncSet, MemberId};
use safezone_protocol::timing::MAX_ROUND_TRIP_MS;
use safezone_simnet::{Loss, Node};

use super::plan::{Disk, Fault, Plan, Target, id_of};
use super::site::{KEEPALIVE_MS, Pair};
use super::world::{Outside, World};
use crate::promises::{FaultKind, FaultSpan};

/// Over a longer round trip to the coordinators, a takeover that begins as a heartbeat is due may outlast the lease.
pub const NEAR_MS: u64 = 60;
/// A pair has both members in sync this long after the last fault, which is time for TCP to find that a connection is dead.
const HEALING_MS: u64 = KEEPALIVE_MS + 10_000;

impl Plan {
    /// The machines of a site.
    pub(super) fn hosts_of(&self, site: usize) -> impl Iterator<Item = usize> + use<> {
        [site].into_iter().chain(self.has_pairs.then_some(self.traffic.sites() + site))
    }

    /// Whether a machine only uses a site's name.
    pub(super) fn is_duplicate(&self, host: usize) -> bool {
        host >= self.traffic.sites() * if self.has_pairs { 2 } else { 1 }
    }

    /// Whether nothing goes wrong but with one member of a pair at a time. Then no site has any excuse.
    pub(super) fn hits_only_members(&self) -> bool {
        let is_near = *self.round_trip_ms.end() <= MAX_ROUND_TRIP_MS && self.regions == Default::default();
        let is_clear = self.links.site_loss == Loss::NONE && self.links.intake_kbit_s.is_none();
        is_near && is_clear && self.episodes.iter().all(|episode| episode.fault.pair().is_some())
    }
}

impl Fault {
    /// The pair of which it hits one member.
    pub(super) fn pair(&self) -> Option<usize> {
        let (Target::Active(site) | Target::Partner(site)) = self.target()? else { return None };
        Some(site)
    }
}

impl Outside<'_> {
    /// A pair goes on under a new log id, and is in doubt for a window. Only a restore and a lost disk together excuse that.
    pub(super) fn note_doubted_pair(&mut self, site: usize) {
        let loses_disk = |fault: &Fault| matches!(fault, Fault::Kill(_, disk) | Fault::PowerLoss(_, disk) if *disk != Disk::Intact);
        let mut faults = self.plan.episodes.iter().map(|episode| &episode.fault);
        let is_restored = faults.clone().any(|fault| matches!(fault, Fault::StoreRollback(_)));
        assert!(is_restored && faults.any(loses_disk), "site-{site} reports a loss for no reason");
        // No batch has this tick, so the checker still asks for every one.
        let kind = FaultKind::InputLost { site, ticks: Tick(0)..=Tick(0), noticeable: false };
        let from_ms = self.agenda.now_ms;
        self.record.faults.push(FaultSpan {
            from_ms,
            until_ms: from_ms + self.configs.longest_window_ms(),
            kind,
        });
    }
}

impl World<'_> {
    fn stored_set(&self, site: usize) -> Option<InSyncSet> {
        let stored = &self.outside.store.head().stored;
        stored.lineage.pairs.get(&id_of(&stored.fleet, site)?).copied()
    }

    fn is_in_fleet(&self, site: usize) -> bool {
        let fleet = &self.outside.store.head().stored.fleet;
        id_of(fleet, site).is_some_and(|id| !fleet.sites[id.index()].retired)
    }

    fn members(&self, site: usize) -> impl Iterator<Item = (usize, &Pair)> {
        self.outside.plan.hosts_of(site).filter_map(|host| Some((host, self.sites[host].pair.as_ref()?)))
    }

    /// The machine that has last become active, and its partner's. A lone site's is both.
    pub fn seats(&self, site: usize) -> (usize, usize) {
        let sets = self.members(site).filter_map(|(_, pair)| pair.saved().set).chain(self.stored_set(site));
        let is_b = sets.max_by_key(|set| set.generation).is_some_and(|set| set.active.member == MemberId::B);
        let other = self.outside.plan.hosts_of(site).last().unwrap_or(site);
        if is_b { (other, site) } else { (site, other) }
    }

    /// Whether a pair goes on, or else waits for its partner or for a change of its set.
    pub fn is_served(&self, site: usize) -> bool {
        let (active, partner) = self.seats(site);
        let Some(pair) = self.sites[active].pair.as_ref().filter(|_| self.is_in_fleet(site)) else {
            return true;
        };
        let has_partner = pair.is_level()
            && !self.stopped.contains(&Node::Site(partner))
            && self.outside.network.joins(Node::Site(active), Node::Site(partner));
        self.sites[active].is_linked() && (has_partner || !pair.needs_partner())
    }

    /// Whether both members and the store agree that both are in sync, and nothing is wrong with either.
    pub fn is_in_sync(&self, site: usize) -> bool {
        let set = self.stored_set(site).filter(|set| set.standby.is_some());
        let is_hit = |index: &usize| self.outside.plan.episodes[*index].fault.pair() == Some(site);
        let agrees = |(host, pair): (usize, &Pair)| {
            pair.saved().is_in_sync() && pair.saved().set == set && !self.stopped.contains(&Node::Site(host))
        };
        self.members(site).all(agrees)
            && self.members(site).any(|(_, pair)| pair.is_level())
            && !self.active.keys().any(is_hit)
    }

    /// The machine that takes a site's next batch. That may be a member which does not know that it has been replaced.
    pub fn way_in(&mut self, site: usize) -> Option<usize> {
        let is_open = |host: &usize| {
            let answers = |pair: &Pair| pair.tenure().is_some() && (pair.is_level() || !pair.needs_partner());
            !self.stopped.contains(&Node::Site(*host)) && self.sites[*host].pair.as_ref().is_none_or(answers)
        };
        match self.outside.plan.hosts_of(site).filter(is_open).collect::<Vec<_>>()[..] {
            [host] => Some(host),
            ref hosts => hosts.choose(&mut self.outside.agenda.rng).copied(),
        }
    }

    /// Whether every pair of the fleet is in sync. Panics if one is not, long after the last fault.
    pub fn have_pairs_healed(&self) -> bool {
        let mut pairs =
            (0..self.reach.len()).filter(|site| self.outside.plan.has_pairs && self.is_in_fleet(*site));
        let Some(site) = pairs.find(|site| !self.is_in_sync(*site)) else { return true };
        let due_ms = self.healed_ms.max(self.outside.record.from_ms) + HEALING_MS;
        assert!(self.outside.agenda.now_ms < due_ms, "the members of site-{site} are never in sync again");
        false
    }
}
