//! Keys that have limits of their own.
//!
//! Each change of the limits makes an **edition**, which comes into force as a round opens. A site says which edition its
//! statements are under. Its floors count for a key only if that key's limit has not changed since, so a site that is behind
//! can cost traffic and time, and never a wrong status.
//!
//! A stream begins with a digest of the limits. A site that has the same goes on at once, so a failover sends none. Any
//! other asks for all, and states nothing until it has them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use safezone_rules::Rule;
use safezone_zones::KeyZones;

use super::listing::{Lister, Listing, MAX_DOUBTED};
use super::proof::{Proof, Tally};
use super::{LedgerMonitor, LedgerProver};
use crate::message::ledger::own_limits::OwnLimits;
use crate::message::ledger::{Bucket, KeyId, LimitsWriter, StreamId};
use crate::{Now, SiteId, Tick};

#[derive(Clone, Debug)]
pub(super) struct Editions {
    pub own: OwnLimits,
    /// There is none until the first has been worked out, or if the rule lists no limits.
    in_force: Option<Arc<Listing>>,
    /// Those that come into force at the next round, in order.
    next: Vec<Arc<Listing>>,
    /// See [`Lister::behind_since`].
    behind_since: Option<Tick>,
    /// Whether the round waits for the limits of its tick to be worked out. No site is late meanwhile.
    pub hold_up_round: bool,
    /// The last editions, each with the buckets that it changed.
    recent: VecDeque<(u64, Vec<Bucket>)>,
    /// The buckets in which some site of the round may have floors under other limits.
    doubted: BTreeSet<Bucket>,
    lacking: Option<Lacking>,
}

/// The streams that wait for all of an edition.
#[derive(Clone, Debug)]
struct Lacking {
    /// That one, and those that have come into force since.
    editions: Vec<Arc<Listing>>,
    /// Each with when it asked, on the steady clock.
    streams: BTreeMap<SiteId, StreamId>,
}

impl Editions {
    pub fn new(rule: &Rule) -> Self {
        let (in_force, next, hold_up_round, recent, doubted, lacking) = Default::default();
        let (own, behind_since) = (OwnLimits::new(&rule.condition), rule.lists_limits().then_some(Tick(0)));
        Self { own, in_force, next, behind_since, hold_up_round, recent, doubted, lacking }
    }

    /// The edition that a new stream begins under, and what tells its site whether it has that already.
    pub fn opening(&self) -> Option<(u64, Arc<[u8]>)> {
        let edition = self.in_force.as_ref()?.edition;
        Some((edition, LimitsWriter::default().finish(edition, Some(self.own.digest())).into()))
    }

    /// A site has not, and is to be sent all of them.
    pub fn note_lack(&mut self, site: SiteId, stream: StreamId) {
        let Some(listing) = &self.in_force else { return };
        let first = || Lacking { editions: vec![listing.clone()], streams: BTreeMap::new() };
        self.lacking.get_or_insert_with(first).streams.insert(site, stream);
    }

    fn advance(&mut self, listing: Arc<Listing>) {
        match &listing.buckets {
            Some(buckets) => self.recent.push_back((listing.edition, buckets.clone())),
            None => self.recent.clear(),
        }
        while self.recent.iter().map(|(_, buckets)| buckets.len()).sum::<usize>() > MAX_DOUBTED {
            self.recent.pop_front();
        }
        self.lacking.iter_mut().for_each(|lacking| lacking.editions.push(listing.clone()));
        (self.own, self.in_force) = (listing.own.clone(), Some(listing));
    }

    /// The buckets in which statements under an edition may be under other limits than those in force. `None` if any may be.
    pub fn changed_since(&self, edition: u64) -> Option<BTreeSet<Bucket>> {
        let later = self.recent.iter().filter(|(it, _)| *it > edition).flat_map(|(_, buckets)| buckets);
        (edition >= self.oldest()).then(|| later.copied().collect())
    }

    /// Whether statements under an edition are under the limits in force.
    pub fn is_in_force(&self, edition: u64) -> bool {
        self.in_force.as_ref().is_none_or(|it| edition >= it.edition)
    }

    /// Whether a key has the limit in force at a tick after the round's, too.
    pub fn hold_at(&self, id: KeyId, tick: Tick) -> bool {
        self.behind_since.is_none_or(|since| tick < since)
            && self.next.iter().all(|it| it.own.get(id) == self.own.get(id))
    }

    /// The oldest edition whose statements still count.
    fn oldest(&self) -> u64 {
        let in_force = self.in_force.as_ref().map_or(0, |it| it.edition);
        self.recent.front().map_or(in_force, |(edition, _)| edition - 1)
    }
}

impl LedgerMonitor {
    /// The edition that some site waits for all of, while that has yet to be worked out.
    pub fn lacking_edition(&self) -> Option<&Arc<Listing>> {
        self.prover.limits.lacking.as_ref()?.editions.first().filter(|it| it.whole.get().is_none())
    }

    /// Call it at each step, so that it misses no edition.
    pub fn follow_lister(&mut self, now: Now, lister: &Lister) {
        let prover = &mut self.prover;
        let Editions { in_force, next, behind_since, .. } = &mut prover.limits;
        *behind_since = lister.behind_since();
        match (lister.latest(), next.last().or(in_force.as_ref())) {
            (Some(latest), None) => prover.begin_limits(latest),
            (Some(latest), Some(known)) if latest.edition > known.edition => next.push(latest.clone()),
            _ => {}
        }
        prover.send_lacking_limits(now);
        if prover.limits.hold_up_round && !prover.lacks_limits() {
            // Edits in a row must not put the round off for good, so it is of no tick that a later edit bears on.
            let latest = lister.behind_since().unwrap_or(now.tick()).min(now.tick()) - 1;
            prover.open_round(now, prover.cadence.judged_at(latest).max(prover.tick));
            prover.release_sites(now);
        }
    }
}

impl LedgerProver {
    fn lacks_limits(&self) -> bool {
        self.limits.behind_since.is_some_and(|since| since <= self.tick)
    }

    /// Sites state nothing until they have had this.
    fn begin_limits(&mut self, first: &Arc<Listing>) {
        (self.limits.own, self.limits.in_force) = (first.own.clone(), Some(first.clone()));
        for (site, feed) in self.feeds.iter_mut() {
            feed.open_limits(self.limits.opening());
            self.orders.post_upkeep(*site);
        }
    }

    /// A site is not late while the leader works out what it lacks.
    fn send_lacking_limits(&mut self, now: Now) {
        let Some(Lacking { editions, streams }) = &self.limits.lacking else { return };
        let whole = editions[0].whole.get();
        for (site, stream) in streams {
            let Some(feed) = self.feeds.get_mut(site).filter(|feed| feed.id() == *stream) else { continue };
            let Some(whole) = whole else {
                feed.excuse.extend(now);
                continue;
            };
            feed.write_limits(whole);
            editions[1..].iter().for_each(|later| feed.write_limits(&later.change));
            self.orders.post_upkeep(*site);
        }
        if whole.is_some() {
            self.limits.lacking = None;
        }
    }

    /// A round has just opened. If the limits have changed, it waits until the sites have restated the keys concerned.
    pub(super) fn switch_limits(&mut self, now: Now) {
        let is_held_up = self.lacks_limits();
        // A round that has waited may be that of a restart, which needs every site's answer.
        let has_waited = std::mem::replace(&mut self.limits.hold_up_round, is_held_up) && self.rounds > 0;
        if is_held_up || (self.limits.next.is_empty() && !has_waited) {
            return;
        }
        for listing in std::mem::take(&mut self.limits.next) {
            match &listing.buckets {
                Some(buckets) => buckets.iter().for_each(|bucket| self.book.change(*bucket)),
                None => self.book.change_all(),
            }
            self.feeds.values_mut().for_each(|feed| feed.write_limits(&listing.change));
            self.limits.advance(listing);
        }
        let mut present = Vec::new();
        for (site, feed) in self.feeds.iter_mut() {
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
        match tally.proof(&self.rule.condition, zones, &self.limits.own) {
            Proof::Calm if !self.recovery.clears(tally) => Proof::Open,
            proof => proof,
        }
    }

    /// The zones that a key's floors are in.
    pub fn zones_of(&self, id: KeyId) -> Option<&KeyZones> {
        self.limits.own.zones_of(id, self.zones.as_ref()?)
    }
}
