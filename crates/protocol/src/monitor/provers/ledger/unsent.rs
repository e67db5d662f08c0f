//! Sending one step's directions. When they are about many keys, that takes several steps of the leader, so each site's
//! directives are worked out only as they are sent.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use super::feed::Feed;
use super::{Book, LedgerMonitor, LedgerProver};
use crate::message::ledger::{Bucket, Direction, LEAST_PIECE, Mode};
use crate::workers::Cost;
use crate::{Now, SiteId, Tick};

/// A reply that no round waits for goes with the site's next report, if it has no more statements than this. A larger one
/// would hold up the update in that report.
const MOST_RIDING: usize = 512;

/// Some sites are to state some buckets in one mode.
#[derive(Clone, Debug)]
pub(super) struct ModeWish {
    pub buckets: Vec<Bucket>,
    pub mode: Mode,
    /// It does not apply to these, which are in order.
    pub except: Arc<[Bucket]>,
}

/// What one site is about to be sent.
#[derive(Clone, Debug, Default)]
pub(super) struct Draft {
    /// All sites share them. Each has the places of the buckets that this site has yet to be sent, which are in order.
    wishes: Vec<(Arc<ModeWish>, Range<usize>)>,
    pub names: Vec<Bucket>,
    /// See [`Direction::may_wait`].
    pub may_wait: bool,
}

/// The directions that have yet to be written.
#[derive(Clone, Debug, Default)]
pub(super) struct Unsent {
    pub directions: BTreeMap<SiteId, Draft>,
    /// Whether the round waits for them, and for their replies.
    pub is_awaited: bool,
    /// Whether some of the same step have been written.
    pub has_begun: bool,
}

impl Unsent {
    pub fn add(&mut self, sites: Vec<SiteId>, mut wish: ModeWish) {
        wish.buckets.sort_unstable();
        let (all, wish) = (0..wish.buckets.len(), Arc::new(wish));
        for site in sites {
            self.directions.entry(site).or_default().wishes.push((wish.clone(), all.clone()));
        }
    }

    pub fn holds_up_round(&self) -> bool {
        self.is_awaited && !self.directions.is_empty()
    }
}

impl Draft {
    fn len(&self) -> usize {
        self.wishes.iter().map(|(_, places)| places.len()).sum()
    }

    /// Keeps about its `most` lowest buckets, and gives the others.
    fn split_off(&mut self, most: usize) -> Option<Self> {
        if self.len() + self.names.len() <= 2 * most {
            return None;
        }
        self.names.sort_unstable();
        let up_to = |last: Bucket, buckets: &[Bucket]| buckets.partition_point(|it| *it <= last);
        let count = |last| {
            let wished = self.wishes.iter().map(|(wish, places)| &wish.buckets[places.clone()]);
            wished.chain([&self.names[..]]).map(|buckets| up_to(last, buckets)).sum::<usize>()
        };
        // The lowest bucket up to which there are more than that, bit by bit.
        let last = (0..Bucket::BITS).rev().fold(Bucket::MAX, |last, bit| {
            let lower = last & !(1 << bit);
            if count(lower) > most { lower } else { last }
        });
        let split = |(wish, places): &mut (Arc<ModeWish>, Range<usize>)| {
            let middle = places.start + up_to(last, &wish.buckets[places.clone()]);
            (wish.clone(), middle..std::mem::replace(&mut places.end, middle))
        };
        let (wishes, names) = (self.wishes.iter_mut().map(split).collect(), up_to(last, &self.names));
        Some(Self { wishes, names: self.names.split_off(names), may_wait: self.may_wait })
    }

    /// It leaves out the directives that the site follows already.
    fn into_direction(self, book: &Book, site: SiteId, tick: Tick) -> Direction {
        let (mut directives, mut names) = (Vec::with_capacity(self.len()), self.names);
        for (wish, places) in self.wishes {
            let ModeWish { buckets, mode, except } = &*wish;
            let needed =
                book.unfollowed(&buckets[places], site, *mode).filter(|it| except.binary_search(it).is_err());
            directives.extend(needed.map(|bucket| (bucket, *mode)));
        }
        // Of two directives for one bucket, the one that asks for more counts.
        directives.sort_by_key(|(bucket, mode)| (*bucket, Reverse(*mode)));
        directives.dedup_by_key(|(bucket, _)| *bucket);
        names.sort_unstable();
        names.dedup();
        Direction { tick, directives, names, may_wait: self.may_wait }
    }
}

/// With `awaited_ms`, the round waits for the reply.
fn direct(feed: &mut Feed, direction: Direction, awaited_ms: Option<u64>, is_urgent: bool) {
    if let Some(now_ms) = awaited_ms.filter(|_| is_urgent) {
        feed.grant.expect(direction.directives.len());
        feed.grant.expect_names(now_ms, direction.names.len());
    }
    feed.direct(direction, awaited_ms);
}

impl LedgerProver {
    /// Those of some sites that go by directives, and do not state all of these buckets in this mode yet.
    pub(super) fn sites_to_direct(
        &self,
        mut sites: Vec<SiteId>,
        buckets: &[Bucket],
        mode: Mode,
    ) -> Vec<SiteId> {
        sites.retain(|site| self.panel.is_selective(*site));
        if mode == Mode::Push {
            let pushing = self.book.pushers_of_all(&sites, buckets);
            sites.retain(|site| !pushing.contains(site.index()));
        } else {
            sites.retain(|site| !buckets.iter().all(|bucket| self.book.follows(*bucket, *site, mode)));
        }
        sites
    }

    /// Has the round wait for a site to speak of its tick.
    pub(super) fn hear_from(&mut self, now: Now, site: SiteId) {
        if let Some(feed) = self.feeds.get_mut(&site).filter(|feed| feed.terms().from <= self.tick) {
            let direction = Direction { tick: self.tick, ..Direction::default() };
            direct(feed, direction, Some(now.steady_ms), !self.cadence.is_slow);
            self.orders.post_request(site, self.tick);
        }
    }
}

impl LedgerMonitor {
    /// The sites that it has yet to write directions to, each with what that costs.
    pub fn unwritten_sites(&self) -> Vec<(SiteId, Cost)> {
        let cost = |draft: &Draft| Cost { all: draft.len().min(self.prover.changes_per_step), piece: 0 };
        self.prover.unsent.directions.iter().map(|(site, draft)| (*site, cost(draft))).collect()
    }

    /// Writes as many directions as one step has time for.
    pub fn send_some(&mut self, now: Now) {
        let is_urgent = self.is_urgent();
        let goes_on =
            self.prover.unsent.holds_up_round() && std::mem::replace(&mut self.prover.unsent.has_begun, true);
        let tick = &if goes_on { self.prover.tick_for_rest_of_step(now) } else { self.prover.tick };
        let LedgerProver { unsent, feeds, book, orders, crew, changes_per_step, .. } = &mut self.prover;
        let (mut batch, mut work) = (BTreeMap::new(), 0);
        // A direction is written whole, and the other workers may as well write as many meanwhile.
        while work < crew.directives
            && let Some((site, draft)) = unsent.directions.pop_first()
        {
            work += draft.len().min(*changes_per_step);
            batch.insert(site, draft);
        }
        // A reply is one frame, and neither end does anything else while it works on one.
        for (site, draft) in &mut batch {
            draft.may_wait |= !unsent.is_awaited && draft.len() <= MOST_RIDING;
            let rest = draft.split_off(LEAST_PIECE.max(*changes_per_step));
            unsent.directions.extend(rest.map(|rest| (*site, rest)));
        }
        let feeds = feeds.some_mut(&Vec::from_iter(batch.keys().copied()));
        let feeds = feeds.into_iter().filter(|(_, feed)| feed.terms().from <= *tick);
        let batch = Vec::from_iter(feeds.filter_map(|(site, feed)| Some((site, feed, batch.remove(&site)?))));
        for (site, _, draft) in &batch {
            if draft.may_wait { orders.post_upkeep(*site) } else { orders.post_request(*site, *tick) }
        }
        let awaited_ms = unsent.is_awaited.then_some(now.steady_ms);
        crew.workers.for_statements(work).map(batch, |(site, feed, draft)| {
            let awaited_ms = awaited_ms.filter(|_| !draft.may_wait);
            direct(feed, draft.into_direction(book, site, *tick), awaited_ms, is_urgent);
        });
    }
}
