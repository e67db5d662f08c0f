//! Reports that wait to be decoded. That is most of a rule's work, so it is done a slice at a time, for many sites at once.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use super::feed::feeds_of;
use super::{LedgerMonitor, LedgerProver};
use crate::message::Report;
use crate::message::ledger::LedgerReport;
use crate::monitor::Prover;
use crate::workers::Crew;
use crate::{Now, SiteId};

/// Beyond this many bytes, each new report has old ones read at once. The links then stop reading.
const MOST_BYTES: usize = 64 << 20;

/// More reports than this are read in the order that they have, since sorting them at each step would slow the reading.
const MOST_SORTED: usize = 8_192;

/// In looking for other sites' reports, a batch passes over this many for each site at most. So many take as long as a statement.
const PASSED_PER_SITE: usize = 2;
const PASSED_FOR_A_STATEMENT: usize = 16;

#[derive(Clone, Debug)]
struct Arrival {
    at: Now,
    site: SiteId,
    report: Arc<Report>,
    section: Option<LedgerReport>,
}

impl Arrival {
    fn bytes(&self) -> usize {
        self.section.as_ref().map_or(0, |it| it.chunk.bytes.len())
    }
}

/// The oldest first.
#[derive(Clone, Debug, Default)]
pub(super) struct Inbox {
    arrivals: VecDeque<Arrival>,
    bytes: usize,
    /// When the last step was, on the steady clock, if it left some.
    left_ms: Option<u64>,
}

impl LedgerMonitor {
    /// Takes in any report of a site's, with its sections for this rule. One that adds to the stream waits for
    /// [`Self::read_some`] if it `may_wait`, and so do all behind it. Until then the site's silence proves nothing.
    /// `affords` says whether the line can carry so many bytes a second time.
    pub fn receive(
        &mut self,
        now: Now,
        (site, may_wait): (SiteId, bool),
        report: &Arc<Report>,
        mut sections: impl Iterator<Item = LedgerReport>,
        affords: impl FnOnce(u64) -> bool,
    ) {
        let Some(feed) = self.prover.feeds.get_mut(&site) else { return };
        let section = sections.find(|section| section.stream == feed.id());
        let adds =
            |it: &LedgerReport| !it.chunk.bytes.is_empty() && it.chunk.offset <= feed.stream().received();
        if feed.in_inbox == 0 && !(may_wait && section.as_ref().is_some_and(adds)) {
            feed.take(now, report, section.as_ref(), (site, &mut self.prover.book), affords);
            return self.read_frames(now, site);
        }
        feed.in_inbox += 1;
        let (inbox, arrival) =
            (&mut self.prover.inbox, Arrival { at: now, site, report: report.clone(), section });
        inbox.bytes += arrival.bytes();
        inbox.arrivals.push_back(arrival);
        while self.unread_bytes() + self.prover.inbox.arrivals.len() * size_of::<Report>() > MOST_BYTES {
            self.read_batch(self.prover.crew.statements);
        }
    }

    pub fn unread_bytes(&self) -> usize {
        self.prover.inbox.bytes
    }

    /// Whether an earlier step has left work on the round undone, or over `bytes` are unread.
    pub fn has_backlog(&self, bytes: usize) -> bool {
        self.prover.is_out_of_time || self.prover.unsent.holds_up_round() || self.unread_bytes() > bytes
    }

    /// Reads as many reports as one step has time for. Statements take far more room than their bytes, so it reads
    /// none while the book is behind, nor while it `yields` to other rules.
    pub fn read_some(&mut self, now: Now, yields: bool) {
        if let Some(left_ms) = self.prover.inbox.left_ms {
            for feed in self.prover.feeds.values_mut().filter(|feed| feed.in_inbox > 0) {
                feed.excuse.extend(left_ms..now.steady_ms);
            }
        }
        let mut left = if yields { 0 } else { self.prover.crew.statements };
        if !yields && self.unread_bytes() > left && self.prover.inbox.arrivals.len() <= MOST_SORTED {
            // Each step of a late round would otherwise wait until all the next tick's updates have been read.
            let awaited = BTreeSet::from_iter(self.prover.awaited().map(|(site, _)| site));
            self.prover.inbox.arrivals.make_contiguous().sort_by_cached_key(|it| !awaited.contains(&it.site));
        }
        while left > 0 && !self.prover.is_out_of_time && self.prover.inbox.has_any() {
            left = left.saturating_sub(self.read_batch(left));
        }
        self.prover.inbox.left_ms = self.prover.inbox.has_any().then_some(now.steady_ms);
    }

    /// Reads the oldest report of each of some sites, until that has been about `most` statements of work. Gives how many.
    fn read_batch(&mut self, most: usize) -> usize {
        let LedgerProver { inbox, feeds, book, crew, changes_per_step, .. } = &mut self.prover;
        let (mut batch, mut later, mut work) = (BTreeMap::new(), Vec::new(), 0);
        // A frame is read whole, and the other workers may as well read as many meanwhile.
        let mut excess = 0;
        while work - excess < most
            && let Some(arrival) = inbox.arrivals.pop_front()
        {
            let Arrival { at, site, ref report, ref section } = arrival;
            if batch.contains_key(&site) {
                later.push(arrival);
                if later.len() > PASSED_PER_SITE * feeds.len() {
                    break;
                }
                continue;
            }
            inbox.bytes -= arrival.bytes();
            let Some(feed) = feeds.get_mut(&site) else { continue };
            feed.in_inbox -= 1;
            feed.take(at, report, section.as_ref().filter(|it| it.stream == feed.id()), (site, book), |_| {
                false
            });
            // The start of a stream costs by what the book has of the last, unless it goes on from there.
            let is_new = feed.lacks_start() && !feed.recorder().is_resumed();
            let statements = feed.unread_statements().max(arrival.bytes());
            work += statements + usize::from(is_new) * book.held_by(site);
            excess += statements.saturating_sub(*changes_per_step);
            batch.insert(site, at);
        }
        work += later.len() / PASSED_FOR_A_STATEMENT;
        later.into_iter().rev().for_each(|arrival| inbox.arrivals.push_front(arrival));
        let mut jobs = feeds_of(feeds, &Vec::from_iter(batch.keys().copied()));
        jobs.sort_by_cached_key(|(.., feed)| Reverse(feed.unread_statements()));
        let read = crew.workers.for_statements(work).map(jobs, |(site, feed)| {
            let at = batch[&site];
            (site, at, feed.read_frames(at, |bucket| book.only_id(bucket)).ok())
        });
        read.into_iter().for_each(|(site, at, brought)| self.take_brought(at, site, brought));
        work
    }

    /// Says what it has to work with in this step.
    pub fn equip(&mut self, crew: Crew) {
        (self.prover.crew, self.prover.book.workers) = (crew, crew.workers);
    }
}

impl Inbox {
    pub fn has_any(&self) -> bool {
        !self.arrivals.is_empty()
    }

    /// Drops the reports of a site that has left the rule.
    pub fn forget(&mut self, site: SiteId) {
        self.arrivals.retain(|it| it.site != site);
        self.left_ms = self.left_ms.filter(|_| self.has_any());
        self.bytes = self.arrivals.iter().map(Arrival::bytes).sum();
    }
}
