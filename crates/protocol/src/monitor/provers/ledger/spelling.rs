//! Asking sites for the ids that their frames have withheld, and that the book cannot supply.
//!
//! When a rule starts the book is empty, and each id is in the first updates of many sites. So sites are asked in turn, and
//! what the first have spelt spares the others.

use super::feed::Brought;
use super::{LedgerMonitor, LedgerProver};
use crate::timing::PATIENCE_MS;
use crate::{Now, SiteId};

/// No other site is asked while this many ids for each site of the fleet are on their way, from at least this many sites.
const IDS_PER_SITE: usize = 128;
const LEAST_SITES: usize = 4;

/// Under a long `for`, a site waits for its turn no longer than this. Otherwise it does not wait.
const TURN_MS: u64 = 3 * PATIENCE_MS;

/// A frame takes about this many bytes for each id that it withholds.
const BYTES_PER_ID: usize = 2;

/// Once a try has given so many statements, the frames that have waited behind them are left to the next step's reading.
const FEW_STATEMENTS: usize = 256;

impl LedgerProver {
    /// The sites whose frames lack ids, and have not been asked for them, each with since when and the bytes.
    /// The largest come first.
    fn unasked_for_ids(&self) -> Vec<(SiteId, (u64, usize))> {
        let unasked = self
            .feeds
            .restless(self.tick)
            .filter(|(_, feed)| feed.lacks_ids_since().is_some() && feed.asked_ids().is_none());
        let mut sites =
            Vec::from_iter(unasked.filter_map(|(site, feed)| Some((*site, feed.lacks_ids_since()?))));
        sites.sort_by_cached_key(|(site, _)| std::cmp::Reverse(self.feeds[site].size()));
        sites
    }
}

impl LedgerMonitor {
    /// Tries those frames again whose turn has come, and asks for what they still lack.
    pub(super) fn ask_for_ids(&mut self, now: Now) {
        let waiting = self.prover.unasked_for_ids();
        if waiting.is_empty() {
            return;
        }
        let present = self.prover.feeds.values().filter(|feed| feed.is_present);
        let mut asked = Vec::from_iter(present.filter_map(|feed| feed.asked_ids()));
        let most = IDS_PER_SITE * self.prover.feeds.len();
        let (mut work, mut overdue) = (0, Vec::new());
        for (site, (since_ms, bytes)) in waiting {
            self.prover.feeds.entry(site).and_modify(|feed| feed.excuse.extend(now));
            let is_full = asked.len() >= LEAST_SITES && asked.iter().sum::<usize>() >= most;
            let may_wait = self.prover.cadence.is_slow && now.steady_ms < since_ms + TURN_MS;
            if !may_wait && work < self.prover.crew.statements {
                overdue.push(site);
            } else if may_wait
                && !is_full
                && work < self.prover.crew.statements.min(self.prover.changes_per_step)
            {
                asked.extend(self.try_again(now, vec![site], 0));
            } else {
                continue;
            }
            work += bytes / BYTES_PER_ID;
        }
        self.try_again(now, overdue, work);
    }

    /// Does that for some sites at once, whose frames have about so many ids. Gives how many each is then asked for.
    fn try_again(&mut self, now: Now, mut sites: Vec<SiteId>, ids: usize) -> Vec<usize> {
        let LedgerProver { feeds, book, crew, .. } = &mut self.prover;
        sites.sort_unstable();
        let tried = crew.workers.for_statements(ids).map(feeds.some_mut(&sites), |(site, feed)| {
            let mut brought = Brought::default();
            let read = feed.read_frames(now, |bucket| book.only_id(bucket), FEW_STATEMENTS, &mut brought);
            feed.ask_for_ids(|bucket| book.only_id(bucket));
            (site, read.ok().map(|()| brought))
        });
        let mut asked = Vec::new();
        for (site, brought) in tried {
            self.take_brought(now, site, brought);
            if let Some(ids) = self.prover.feeds[&site].asked_ids() {
                asked.push(ids);
                self.prover.orders.post_request(site, self.prover.tick);
            }
        }
        asked
    }
}
