//! The connections from one coordinator to another.
//!
//! One TCP connection carries only 250 kB/s over 70 ms with 1% loss, and each lost packet holds up all behind it. So what
//! grows with the fleet is spread over several, and kept off the one for heartbeats.

use serde::{Deserialize, Serialize};

use crate::SiteId;

/// One of those connections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lane(pub u8);

impl Lane {
    /// It carries the heartbeats.
    pub const MAIN: Self = Self(0);

    /// The mirror has up to this many others, and so have the sites' relayed messages.
    const EACH: usize = 16;

    /// A fleet of this size needs only one for the mirror, and none for relaying.
    const FEW_SITES: usize = 25;

    /// All but the main one.
    pub fn others() -> impl Iterator<Item = Self> {
        (0..2 * Self::EACH).map(Self::other)
    }

    /// The one on which a site's streams are mirrored.
    pub(crate) fn mirroring(site: SiteId) -> Self {
        Self::other(site.index() / Self::FEW_SITES % Self::EACH)
    }

    /// The one on which messages to a site and from it are relayed.
    pub(crate) fn relaying(site: SiteId) -> Self {
        let nth = site.index().checked_sub(Self::FEW_SITES);
        nth.map_or(Self::MAIN, |nth| Self::other(Self::EACH + nth / Self::FEW_SITES % Self::EACH))
    }

    /// Those beside the main one that relay for a fleet with so many ids.
    pub(crate) fn relaying_for(ids: usize) -> impl Iterator<Item = Self> {
        (Self::EACH..2 * Self::EACH).take(ids.saturating_sub(1) / Self::FEW_SITES).map(Self::other)
    }

    /// Whether it carries nothing but what is relayed.
    pub fn only_relays(self) -> bool {
        usize::from(self.0) > Self::EACH
    }

    fn other(nth: usize) -> Self {
        Self(1 + u8::try_from(nth).expect("they are few"))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_fleet_keeps_open_just_the_lanes_that_relay_for_its_sites() {
        for ids in [0, 1, 25, 26, 50, 51, 425, 426, 10_000] {
            let used = (0..ids).map(|id| Lane::relaying(SiteId(id))).filter(|lane| lane.only_relays());
            assert_eq!(BTreeSet::from_iter(used), Lane::relaying_for(ids as usize).collect());
        }
    }
}
