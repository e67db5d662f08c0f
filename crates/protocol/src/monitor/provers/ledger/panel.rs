//! The sites that a round goes by.

use fixedbitset::FixedBitSet;

use crate::SiteId;
use crate::message::Share;

/// The sites whose statements hold at the round's tick.
#[derive(Clone, Debug, Default)]
pub(crate) struct Panel {
    /// In order.
    sites: Vec<SiteId>,
    /// Each one's share, by its index.
    shares: Vec<Option<Share>>,
    /// Those that do not push every key, and how many they are.
    selective: (FixedBitSet, usize),
    /// Their shares, added up.
    selective_share: u64,
    /// No site has had a larger one.
    largest_share: u64,
}

/// How one site's statements count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SiteRole {
    pub share: Share,
    pub pushes_all: bool,
}

impl SiteRole {
    /// The share that its floors may use up.
    pub fn share_for_floors(self) -> u64 {
        if self.pushes_all { 0 } else { self.share.0.into() }
    }
}

impl Panel {
    /// Gives a site a role, or takes it off.
    pub(super) fn set(&mut self, site: SiteId, role: Option<SiteRole>) {
        let (old, place) = (self.role_of(site), self.sites.partition_point(|other| *other < site));
        self.sites.splice(place..place + usize::from(old.is_some()), role.map(|_| site));
        self.shares.resize(self.shares.len().max(site.index() + 1), None);
        self.shares[site.index()] = role.map(|role| role.share);
        let is_selective = role.is_some_and(|role| !role.pushes_all);
        self.selective.1 =
            self.selective.1 + usize::from(is_selective) - usize::from(self.is_selective(site));
        self.selective.0.grow(site.index() + 1);
        self.selective.0.set(site.index(), is_selective);
        self.selective_share += role.map_or(0, SiteRole::share_for_floors);
        self.selective_share -= old.map_or(0, SiteRole::share_for_floors);
        self.largest_share = self.largest_share.max(role.map_or(0, SiteRole::share_for_floors));
    }

    /// The most that the floors of so many sites may use up.
    pub(super) fn most_share_of(&self, sites: usize) -> u64 {
        self.largest_share * sites as u64
    }

    pub fn sites(&self) -> &[SiteId] {
        &self.sites
    }

    pub fn has(&self, site: SiteId) -> bool {
        self.share_of(site).is_some()
    }

    pub fn share_of(&self, site: SiteId) -> Option<Share> {
        *self.shares.get(site.index())?
    }

    /// Whether a site is on it, and goes by directives.
    pub fn is_selective(&self, site: SiteId) -> bool {
        self.selective.0.contains(site.index())
    }

    pub(super) fn role_of(&self, site: SiteId) -> Option<SiteRole> {
        Some(SiteRole { share: self.share_of(site)?, pushes_all: !self.is_selective(site) })
    }

    /// The sites that go by directives, how many they are, and their shares added up.
    pub(super) fn selective(&self) -> (&FixedBitSet, usize, u64) {
        (&self.selective.0, self.selective.1, self.selective_share)
    }

    /// The sites whose roles are not the same in another.
    pub(super) fn differences<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = SiteId> {
        let own = self.sites.iter().filter(|site| self.role_of(**site) != other.role_of(**site));
        own.chain(other.sites.iter().filter(|site| !self.has(**site))).copied()
    }
}
