//! A pair's in-sync set, to and from its message.

use prost::Message;
use safezone_protocol::pair::{Disk, InSyncSet, MemberId};
use safezone_protocol::{Epoch, SiteId, Tick};

#[derive(Clone, PartialEq, Message)]
pub struct StoredSet {
    #[prost(uint32, tag = "1")]
    site: u32,
    #[prost(uint64, tag = "2")]
    generation: u64,
    #[prost(uint64, tag = "3")]
    tenure: u64,
    #[prost(bool, tag = "4")]
    is_b_active: bool,
    #[prost(fixed64, tag = "5")]
    active_disk: u64,
    #[prost(fixed64, optional, tag = "6")]
    standby_disk: Option<u64>,
    #[prost(uint64, optional, tag = "7")]
    lost_through: Option<u64>,
}

impl From<(&SiteId, &InSyncSet)> for StoredSet {
    fn from((site, set): (&SiteId, &InSyncSet)) -> Self {
        Self {
            site: site.0,
            generation: set.generation.0,
            tenure: set.tenure.0,
            is_b_active: set.active.member == MemberId::B,
            active_disk: set.active.id,
            standby_disk: set.standby.map(|disk| disk.id),
            lost_through: set.lost_through.map(|tick| tick.0),
        }
    }
}

impl From<StoredSet> for (SiteId, InSyncSet) {
    fn from(stored: StoredSet) -> Self {
        let active = if stored.is_b_active { MemberId::B } else { MemberId::A };
        let set = InSyncSet {
            generation: Epoch(stored.generation),
            tenure: Epoch(stored.tenure),
            active: Disk { member: active, id: stored.active_disk },
            standby: stored.standby_disk.map(|id| Disk { member: active.other(), id }),
            lost_through: stored.lost_through.map(Tick),
        };
        (SiteId(stored.site), set)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_set_comes_back_as_it_was_stored() {
        let [a, b] = [MemberId::A, MemberId::B].map(|member| Disk { member, id: 7 + member as u64 });
        let both = InSyncSet {
            generation: Epoch(9),
            tenure: Epoch(5),
            active: b,
            standby: Some(a),
            lost_through: Some(Tick(3)),
        };
        for set in [InSyncSet::first(a), both] {
            let bytes = StoredSet::from((&SiteId(4), &set)).encode_to_vec();
            assert_eq!(<(SiteId, InSyncSet)>::from(StoredSet::decode(&bytes[..]).unwrap()), (SiteId(4), set));
        }
    }
}
