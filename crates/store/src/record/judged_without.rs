//! The sites that each monitor has been judged without, to and from their messages.

use std::collections::BTreeMap;
use std::sync::Arc;

use prost::Message;
use safezone_protocol::SiteId;
use safezone_protocol::store::{JudgedWithout, Lack};

/// A record has room for so many sites in all lists together. A monitor whose list is left out goes by its first finding.
const SITES_MAX: usize = 50_000;

/// Most monitors lack the same sites, so they share one list.
#[derive(Clone, PartialEq, Message)]
pub struct StoredList {
    /// For each monitor's digest, its fingerprint.
    #[prost(btree_map = "fixed64, fixed32", tag = "1")]
    monitors: BTreeMap<u64, u32>,
    #[prost(uint32, repeated, tag = "2")]
    with_holes: Vec<u32>,
    #[prost(uint32, repeated, tag = "3")]
    with_growing_holes: Vec<u32>,
    #[prost(uint32, repeated, tag = "4")]
    missing: Vec<u32>,
}

pub fn to_lists(all: &BTreeMap<u64, Arc<JudgedWithout>>) -> Vec<StoredList> {
    let mut by_sites = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (digest, it) in all {
        by_sites.entry((it.sites.len(), &it.sites)).or_default().insert(*digest, it.fingerprint);
    }
    let mut room = SITES_MAX;
    let lists = by_sites.into_iter().map_while(|((count, sites), monitors)| {
        room = room.checked_sub(count)?;
        let [with_holes, with_growing_holes, missing] = [Lack::Hole, Lack::GrowingHole, Lack::All]
            .map(|lack| sites.iter().filter(|(_, it)| **it == lack).map(|(site, _)| site.0).collect());
        Some(StoredList { monitors, with_holes, with_growing_holes, missing })
    });
    lists.collect()
}

pub fn from_lists(lists: Vec<StoredList>) -> BTreeMap<u64, Arc<JudgedWithout>> {
    let of_list = |StoredList { monitors, with_holes, with_growing_holes, missing }| {
        let each = [(with_holes, Lack::Hole), (with_growing_holes, Lack::GrowingHole), (missing, Lack::All)];
        let sites = BTreeMap::from_iter(
            each.into_iter().flat_map(|(sites, lack)| sites.into_iter().map(move |it| (SiteId(it), lack))),
        );
        let of_monitor = move |(digest, fingerprint)| {
            (digest, Arc::new(JudgedWithout { fingerprint, sites: sites.clone() }))
        };
        monitors.into_iter().map(of_monitor)
    };
    lists.into_iter().flat_map(of_list).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn monitors_share_a_list_and_only_the_longest_lists_are_left_out() {
        let lacks = [Lack::Hole, Lack::GrowingHole, Lack::All];
        let without = |(digest, count)| {
            let sites = (0..count).map(SiteId).zip(lacks.into_iter().cycle()).collect();
            (digest, Arc::new(JudgedWithout { fingerprint: count, sites }))
        };
        let mut all = BTreeMap::from([(1, 30_001), (2, 30_000), (3, 4), (4, 30_000)].map(without));
        let lists = to_lists(&all);
        all.remove(&1);
        assert_eq!((lists.len(), from_lists(lists)), (2, all));
    }
}
