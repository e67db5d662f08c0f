//! Reports that wait to be decoded. That is most of a rule's work, so it is done in the rule's lane, a slice at a time.

use std::collections::VecDeque;
use std::sync::Arc;

use super::LedgerMonitor;
use super::feed::Feed;
use crate::message::Report;
use crate::message::ledger::LedgerReport;
use crate::{Now, SiteId};

/// Beyond this many bytes, each new report has old ones read at once. The links then stop reading.
const MOST_BYTES: usize = 64 << 20;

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
            return self.take_report(now, site, report, section.iter(), affords);
        }
        feed.in_inbox += 1;
        let (inbox, arrival) =
            (&mut self.prover.inbox, Arrival { at: now, site, report: report.clone(), section });
        inbox.bytes += arrival.bytes();
        inbox.arrivals.push_back(arrival);
        while self.unread_bytes() + self.prover.inbox.arrivals.len() * size_of::<Report>() > MOST_BYTES {
            self.read_next();
        }
    }

    pub fn unread_bytes(&self) -> usize {
        self.prover.inbox.bytes
    }

    /// Reads as many reports as one step has time for. Statements take far more room than their bytes, so it reads
    /// none while the book is behind.
    pub fn read_some(&mut self, now: Now) {
        if let Some(left_ms) = self.prover.inbox.left_ms {
            for feed in self.prover.feeds.values_mut().filter(|feed| feed.in_inbox > 0) {
                feed.excuse.extend(left_ms..now.steady_ms);
            }
        }
        let mut work = 0;
        while work < self.prover.changes_per_step
            && !self.prover.is_out_of_time
            && let Some(more) = self.read_next()
        {
            work += more;
        }
        self.prover.inbox.left_ms = self.prover.inbox.has_any().then_some(now.steady_ms);
    }

    /// Gives the work that it was, in statements.
    fn read_next(&mut self) -> Option<usize> {
        let arrival = self.prover.inbox.arrivals.pop_front()?;
        self.prover.inbox.bytes -= arrival.bytes();
        let Arrival { at, site, ref report, ref section } = arrival;
        let Some(feed) = self.prover.feeds.get_mut(&site) else { return Some(0) };
        feed.in_inbox -= 1;
        // The start of a stream costs by what the book has of the last, unless it goes on from there.
        let (before, start) = (feed.queued_changes(), feed.lacks_start());
        self.take_report(at, site, report, section.iter(), |_| false);
        let queued = self.prover.feeds.get(&site).map_or(0, Feed::queued_changes);
        let is_resumed = self.prover.feeds.get(&site).is_some_and(|feed| feed.recorder().is_resumed());
        let start = usize::from(start && !is_resumed);
        Some(queued.saturating_sub(before).max(arrival.bytes()) + start * self.prover.book.held_by(site))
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
