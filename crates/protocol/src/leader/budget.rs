//! How much work on statements each keyed rule may do in one step. What one has no use for goes to the others.

use super::shares::{Offer, put_off_later, share_out};
use crate::monitor::ledger::LedgerMonitor;
use crate::workers::{Cost, Crew};
use crate::{SiteId, Workers};

/// A rule with the 3 s deadline gets this many times the time of one with a long `for`.
const URGENT_WEIGHT: usize = 4;

/// However many rules are busy, each may deal with this many statements in a step.
pub(super) const LEAST_PART: usize = 4_096;

/// That of one step. It holds for decoding, again for the book, and again for writing directives.
#[derive(Clone, Copy, Debug)]
pub(super) struct Budget {
    pub workers: Workers,
    pub lanes: usize,
    /// The statements for each lane.
    pub each: usize,
    /// Whether rules with a long `for` do only what is little.
    pub slow_yield: bool,
    /// It differs from step to step.
    pub turn: usize,
}

impl Budget {
    pub fn all(self) -> usize {
        self.each.saturating_mul(self.lanes)
    }

    fn weight(self, monitor: &LedgerMonitor) -> usize {
        if monitor.cadence().is_slow { usize::from(!self.slow_yield) } else { URGENT_WEIGHT }
    }

    /// What each has to work with.
    pub fn crews(self, monitors: &[&mut LedgerMonitor]) -> Vec<Crew> {
        let busy: usize =
            monitors.iter().filter(|it| it.has_backlog(LEAST_PART)).map(|it| self.weight(it)).sum();
        let behind: usize = monitors.iter().filter(|it| it.is_book_behind()).map(|it| self.weight(it)).sum();
        let writing = self.share(monitors, self.each, |it| {
            if self.weight(it) == 0 { Vec::new() } else { it.unwritten_sites() }
        });
        let crew = |(monitor, writing): (&&mut LedgerMonitor, Offer)| {
            let (weight, among) =
                (self.weight(monitor), if monitor.is_book_behind() { behind } else { busy });
            let part = match monitor.has_work_left() {
                true => self.all().saturating_mul(weight) / among.max(weight).max(1),
                false => self.each,
            };
            let statements = part.max(self.each.min(LEAST_PART));
            Crew { workers: self.workers, statements, directives: statements.max(writing.statements()) }
        };
        monitors.iter().zip(writing).map(crew).collect()
    }

    /// Has them read their reports, and gives how many statements each did.
    pub fn read(self, monitors: &mut [&mut LedgerMonitor]) -> Vec<usize> {
        let mut read = vec![0; monitors.len()];
        // What a frame has is only known once it has been read.
        while let left = self.each.saturating_sub(read.iter().sum::<usize>() / self.lanes)
            && left > self.each / 2
        {
            let offers = self.share(monitors, left, |it| {
                if self.weight(it) == 0 && it.unread_bytes() > LEAST_PART {
                    Vec::new()
                } else {
                    it.unread_sites()
                }
            });
            let workers = self.workers.for_statements(offers.iter().map(Offer::statements).sum());
            let busy = monitors.iter_mut().zip(&mut read).zip(offers).filter(|(_, it)| !it.jobs.is_empty());
            let mut readings =
                workers.map(busy.collect(), |((it, read), offer)| (it.begin_reading(offer.jobs), it, read));
            if readings.is_empty() {
                break;
            }
            workers.run(readings.iter_mut().flat_map(|(reading, it, _)| it.reading_jobs(reading)).collect());
            workers.map(readings, |(reading, it, read)| *read += it.end_reading(reading));
        }
        read
    }

    fn share(
        self,
        monitors: &[&mut LedgerMonitor],
        each: usize,
        jobs: impl Fn(&LedgerMonitor) -> Vec<(SiteId, Cost)>,
    ) -> Vec<Offer> {
        let mut offers = Vec::from_iter(
            monitors.iter().map(|it| Offer { weight: self.weight(it).max(1), jobs: jobs(it) }),
        );
        let mut slow = Vec::from_iter((0..monitors.len()).filter(|nth| monitors[*nth].cadence().is_slow));
        slow.sort_by_key(|nth| monitors[*nth].precedence());
        put_off_later(&mut offers, &slow, self.lanes, each, LEAST_PART);
        share_out(&mut offers, self.lanes, each, self.turn);
        offers
    }
}
