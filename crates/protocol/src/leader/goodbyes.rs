//! No rule waits for a site that has said goodbye.
//!
//! Such a site stays present until some rule needs it, so a calm fleet gets through a quick restart without a cut.

use std::collections::BTreeSet;

use super::Leader;
use crate::Now;

impl Leader {
    /// Call it before the rules are judged. Once a rule waits for a site that has stopped, all such sites go together,
    /// so that a round is done again only once.
    ///
    /// A site's last sums may be what takes a rule across. So it stays while a rule with the 3 s deadline has yet to
    /// finish with a tick that it spoke of, and needs nothing more of it.
    pub(super) fn lose_stopped_sites(&mut self, now: Now) {
        let mut stopped = self.sites.take_goodbyes(now);
        if stopped.is_empty() {
            return;
        }
        let (heard_ms, mut needed) = (self.heard_through(now).steady_ms, BTreeSet::new());
        for monitored in self.monitored() {
            let (monitor, members) = (monitored.monitor(), &self.scopes[monitored.scope].members);
            let overdue = monitor.awaited().filter(|(_, since_ms)| *since_ms < heard_ms);
            let owing = BTreeSet::from_iter(overdue.map(|(site, _)| site));
            if !monitor.cadence().is_slow {
                stopped.retain(|(site, through)| {
                    owing.contains(site)
                        || members.binary_search(site).is_err()
                        || monitor.has_finished_with(*through)
                });
            }
            needed.extend(owing);
        }
        if stopped.iter().any(|(site, _)| needed.contains(site)) {
            stopped.into_iter().for_each(|(site, _)| self.sites.lose(now, site));
        }
    }
}
