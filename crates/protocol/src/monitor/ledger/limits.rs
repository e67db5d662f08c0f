//! Keys that have limits of their own. docs/internals/ledger.md explains how sites come to know them.
//!
//! Each change of the limits makes an **edition**, which comes into force as a round opens. A site says which edition its
//! statements are under. Its floors count for a key only if that key's limit has not changed since, so a site that is behind
//! can cost traffic and time, and never a wrong status.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use safezone_rules::GroupKey;
use safezone_rules::table::{Limits, OwnLimit};
use safezone_zones::KeyZones;

use super::LedgerProver;
use super::proof::{Proof, Tally};
use crate::message::ledger::{Bucket, Hashing, KeyId, LimitsChange};
use crate::own_limits::OwnLimits;
use crate::{Now, SiteId};

/// While a site is behind by no more than this many keys, all sites push those. Beyond that, the round goes without it.
const MAX_DOUBTED: usize = 2_000;

#[derive(Clone, Debug)]
pub(super) struct Editions {
    pub own: OwnLimits,
    in_force: Limits,
    /// Those of the next round.
    next: Option<Limits>,
    edition: u64,
    /// The last editions, each with the buckets that it changed.
    recent: VecDeque<(u64, Vec<Bucket>)>,
    /// The buckets in which some site of the round may have floors under other limits.
    doubted: BTreeSet<Bucket>,
    /// All of this edition, once a site has needed that.
    whole: Option<Arc<[u8]>>,
}

impl Editions {
    pub fn new(limits: &Limits, hashing: Hashing) -> Self {
        let mut own = OwnLimits::new(&limits.rule().condition);
        limits.listed().for_each(|(key, limit)| own.set(hashing.id(key.as_bytes()), Some(limit)));
        let (next, edition, recent, doubted, whole) = Default::default();
        Self { own, in_force: limits.clone(), next, edition, recent, doubted, whole }
    }

    pub fn follow(&mut self, limits: &Limits) {
        self.next = Some(limits.clone());
    }

    /// The edition that a new stream begins under, and what tells its site whether it has that already.
    pub fn opening(&self) -> Option<(u64, Vec<u8>)> {
        let change = LimitsChange { edition: self.edition, base: Some(self.own.digest()), keys: Vec::new() };
        self.in_force.rule().lists_limits().then(|| (self.edition, change.encode()))
    }

    /// For a site that has not.
    pub fn whole(&mut self) -> Arc<[u8]> {
        let encode = || {
            let mut keys =
                Vec::from_iter(self.in_force.listed().map(|(key, own)| with_number(key, Some(own))));
            keys.sort_unstable_by(|a, b| a.0.cmp(&b.0));
            LimitsChange { edition: self.edition, base: None, keys }.encode().into()
        };
        self.whole.get_or_insert_with(encode).clone()
    }

    /// Brings the next limits into force. If they differ, it gives the change for the sites, and the buckets that it touches.
    fn advance(&mut self, hashing: Hashing) -> Option<(Vec<u8>, Vec<Bucket>)> {
        let old = std::mem::replace(&mut self.in_force, self.next.take()?);
        let changed = Some(self.in_force.changed_since(&old)).filter(|it| !it.is_empty())?;
        let (base, mut buckets) = (Some(self.own.digest()), Vec::new());
        for (key, own) in &changed {
            let id = hashing.id(key.as_bytes());
            self.own.set(id, *own);
            buckets.push(hashing.bucket(id));
        }
        (self.edition, self.whole) = (self.edition + 1, None);
        self.recent.push_back((self.edition, buckets.clone()));
        while self.recent.iter().map(|(_, buckets)| buckets.len()).sum::<usize>() > MAX_DOUBTED {
            self.recent.pop_front();
        }
        let keys = changed.into_iter().map(|(key, own)| with_number(key, own)).collect();
        Some((LimitsChange { edition: self.edition, base, keys }.encode(), buckets))
    }

    /// The oldest edition whose statements still count.
    fn oldest(&self) -> u64 {
        self.recent.front().map_or(self.edition, |(edition, _)| edition - 1)
    }
}

fn with_number(key: GroupKey, own: Option<OwnLimit>) -> (GroupKey, Option<f64>) {
    (key, own.map(|own| own.limit.threshold()))
}

impl LedgerProver {
    /// A round has just opened. If the limits have changed, it waits until the sites have restated the keys concerned.
    pub(super) fn switch_limits(&mut self, now: Now) {
        let Some((change, buckets)) = self.limits.advance(self.hashing) else { return };
        buckets.into_iter().for_each(|bucket| self.book.change(bucket));
        let mut present = Vec::new();
        for (site, feed) in &mut self.feeds {
            feed.write_limits(&change);
            feed.oldest_edition = self.limits.oldest();
            present.extend(feed.is_present.then_some(*site));
        }
        for site in present {
            self.orders.post_upkeep(site);
            self.hear_from(now, site);
        }
    }

    /// Finds the buckets in which the panel's floors cannot be relied on.
    pub(super) fn doubt_old_floors(&mut self) {
        let Editions { recent, doubted, .. } = &mut self.limits;
        if recent.is_empty() && doubted.is_empty() {
            return;
        }
        let edition = |site: &SiteId| Some(self.feeds.get(site)?.stated.as_ref()?.edition);
        let oldest = self.panel.sites().iter().filter_map(edition).min().unwrap_or(u64::MAX);
        let later = recent.iter().filter(|(edition, _)| *edition > oldest).flat_map(|(_, buckets)| buckets);
        let before = std::mem::replace(doubted, later.copied().collect());
        before.symmetric_difference(doubted).for_each(|bucket| self.book.change(*bucket));
    }

    /// What the statements about a bucket prove, each key under its own limit.
    pub fn proof_of(&self, bucket: Bucket, tally: &Tally) -> Proof {
        let zones = self.zones.as_ref().filter(|_| !self.limits.doubted.contains(&bucket));
        tally.proof(&self.rule.condition, zones, &self.limits.own)
    }

    /// The zones that a key's floors are in.
    pub fn zones_of(&self, id: KeyId) -> Option<&KeyZones> {
        self.limits.own.zones_of(id, self.zones.as_ref()?)
    }
}
