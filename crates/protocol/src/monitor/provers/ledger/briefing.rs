//! Telling a site's new process what the other sites have been asked, before a round finds out that it does not know.
//!
//! A key that fires, or that every site pushes, is open as soon as one site of the round says nothing of it. So a site that
//! has restarted would open them all, and its round would take one more step.

use std::collections::BTreeSet;

use super::steps::MANY_OPEN;
use super::{LedgerProver, Phase};
use crate::message::ledger::{Bucket, Direction, Mode};
use crate::{Now, SiteId, Tick};

#[derive(Clone, Debug, Default)]
pub(super) struct Briefing {
    /// The sites that have begun anew, and have yet to be told.
    pub sites: BTreeSet<SiteId>,
    /// What they are asked to push. Finding that takes a tally of each pushed key, so all sites of a round get the same.
    buckets: Vec<Bucket>,
    /// The round's tick when those were found, and how many rounds had closed.
    found_at: Option<(Tick, u64)>,
}

impl LedgerProver {
    /// Directs one of those sites. While it is missing, no round waits for its reply.
    pub(super) fn brief_next_site(&mut self, now: Now) {
        let is_due = |site: &_| self.feeds.get(site).is_none_or(|feed| feed.terms().from <= self.tick);
        let Some(site) = self.briefing.sites.extract_if(.., is_due).next() else { return };
        let round = (self.tick, self.rounds);
        if self.briefing.found_at.replace(round) != Some(round) {
            self.briefing.buckets = self.buckets_that_need_every_site();
        }
        let buckets = &self.briefing.buckets;
        let Some(feed) = self.feeds.get_mut(&site) else { return };
        if buckets.len() > MANY_OPEN && !feed.terms().pushes_all {
            feed.grant.expect(if self.cadence.is_slow { 0 } else { buckets.len() });
            let directives = buckets.iter().map(|bucket| (*bucket, Mode::Push)).collect();
            let is_awaited = feed.is_present && !matches!(self.phase, Phase::Closed);
            let direction = Direction { tick: self.tick, directives, ..Direction::default() };
            feed.direct(direction, is_awaited.then_some(now.steady_ms));
            self.orders.post_request(site, self.tick);
        }
    }

    /// In order. There are none if one step has no time for them all. The round then asks for them in pieces.
    fn buckets_that_need_every_site(&self) -> Vec<Bucket> {
        if self.pushed.len().max(self.notable.len()) > self.changes_per_step {
            return Vec::new();
        }
        let is_needed = |bucket: &Bucket| {
            !self.is_on_roster(*bucket) && (self.notable.contains(bucket) || self.tally(*bucket).is_exact())
        };
        self.pushed.union(&self.notable).copied().filter(is_needed).collect()
    }
}
