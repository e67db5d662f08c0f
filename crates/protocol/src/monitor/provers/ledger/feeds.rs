//! All feeds of one rule, and which of them a step has to look at.
//!
//! Most are *at rest* at any moment: the round does not wait for them, and they have nothing to enter or to spell. A feed
//! stays so until it is changed. So each way of borrowing one mutably stirs it, and a step goes only through those.

use std::collections::{BTreeMap, btree_map};
use std::ops::Deref;

use fixedbitset::FixedBitSet;
use itertools::Either;

use super::feed::Feed;
use crate::{SiteId, Tick};

#[derive(Clone, Debug, Default)]
pub(super) struct Feeds {
    all: BTreeMap<SiteId, Feed>,
    /// By site, those that may not be at rest.
    stirred: FixedBitSet,
    /// The tick of the round at which the others were found to be.
    tick: Tick,
}

impl Deref for Feeds {
    type Target = BTreeMap<SiteId, Feed>;

    fn deref(&self) -> &Self::Target {
        &self.all
    }
}

fn sites_in(set: &FixedBitSet) -> impl Iterator<Item = SiteId> {
    set.ones().map(|index| SiteId(u32::try_from(index).expect("it is a site's index")))
}

impl Feeds {
    /// Among these, in order, are all that are not at rest in the round of `tick`.
    pub fn restless(&self, tick: Tick) -> impl Iterator<Item = (&SiteId, &Feed)> {
        match tick == self.tick {
            true => Either::Left(sites_in(&self.stirred).filter_map(|site| self.all.get_key_value(&site))),
            false => Either::Right(self.all.iter()),
        }
    }

    /// Finds those that have come to rest in the round of `tick`.
    pub fn settle(&mut self, tick: Tick) {
        let restless = self.restless(tick).filter(|(_, feed)| !feed.is_at_rest(tick));
        (self.stirred, self.tick) = (restless.map(|(site, _)| site.index()).collect(), tick);
    }

    pub fn insert(&mut self, site: SiteId, feed: Feed) {
        self.entry(site).insert_entry(feed);
    }

    pub fn remove(&mut self, site: &SiteId) {
        self.all.remove(site);
    }

    pub fn entry(&mut self, site: SiteId) -> btree_map::Entry<'_, SiteId, Feed> {
        self.stirred.grow_and_insert(site.index());
        self.all.entry(site)
    }

    pub fn get_mut(&mut self, site: &SiteId) -> Option<&mut Feed> {
        self.all.get_mut(site).inspect(|_| self.stirred.grow_and_insert(site.index()))
    }

    /// Those of some sites, which are in order, for workers to take one each.
    pub fn some_mut(&mut self, sites: &[SiteId]) -> Vec<(SiteId, &mut Feed)> {
        let Some((first, last)) = sites.first().zip(sites.last()) else { return Vec::new() };
        self.stirred.extend(sites.iter().map(|site| site.index()));
        let mut wanted = sites.iter().peekable();
        let between = self.all.range_mut(first..=last).map(|(site, feed)| (*site, feed));
        let is_wanted = |(site, _): &(SiteId, _)| {
            while wanted.next_if(|it| *it < site).is_some() {}
            wanted.peek() == Some(&site)
        };
        between.filter(is_wanted).collect()
    }

    pub fn iter_mut(&mut self) -> btree_map::IterMut<'_, SiteId, Feed> {
        self.stirred.extend(self.all.keys().map(|site| site.index()));
        self.all.iter_mut()
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Feed> {
        self.iter_mut().map(|(_, feed)| feed)
    }

    pub fn into_inner(self) -> BTreeMap<SiteId, Feed> {
        self.all
    }
}
