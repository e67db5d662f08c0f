//! What the leader shows of itself between changes.

use std::sync::Arc;

use super::Leader;
use super::watch::Watch;
use crate::outbox::Outbox;
use crate::publish::Snapshot;
use crate::sites::{Doubts, SiteTracker};
use crate::{Mode, Now, RuleView, SiteView, Term, Tick, View};

impl Leader {
    pub(crate) fn view(&self, now: Now) -> Option<Arc<View>> {
        self.publisher.view(now)
    }

    /// The standbys have fallen silent, and may have taken over. The store would say so, unless it has gone
    /// backward since. So the sites are asked too.
    pub(crate) fn seek_witness(&mut self) {
        self.publisher.seek_witness();
        self.orders.announce();
    }

    /// A site or a standby has just said which term it follows.
    pub(crate) fn witness(&mut self, term: Term) {
        self.publisher.witness(term);
    }

    pub(crate) fn sites(&self, now: Now) -> Vec<SiteView> {
        let records =
            |site| self.watches.iter().map(|watch| watch.records_of(site) as u64).max().unwrap_or(0);
        self.sites.views(now, records)
    }

    pub(super) fn publish(&mut self, now: Now, outbox: &mut Outbox) {
        if self.sites.take_urgent_marks() {
            self.publisher.save_marks_now();
        }
        let snapshot = || snapshot(&self.watches, &self.sites, &self.doubts, self.slept_through);
        self.publisher.step(now, outbox, || self.sites.marks(), snapshot);
    }
}

/// All that has been decided so far. None until every rule has a status in this term,
/// and none after a pause until every rule has been cut again.
fn snapshot(
    watches: &[Watch],
    sites: &SiteTracker,
    doubts: &Doubts,
    slept_through: Tick,
) -> Option<Snapshot> {
    if watches.iter().flat_map(|watch| &watch.gatherings).any(|cut| cut.tick <= slept_through) {
        return None;
    }
    let checked_through = sites.checked_through(sites.members()).unwrap_or_default();
    let rules = watches.iter().map(|watch| {
        Some(RuleView {
            name: watch.rule.name.clone(),
            missing: doubts.missing.clone(),
            excluded: Vec::new(),
            checked_through: watch
                .outcome
                .as_ref()
                .map_or(checked_through, |cut| cut.tick.max(checked_through)),
            reason: watch.said.as_ref()?.reason.clone(),
            exact: watch.exact(),
            estimate: watch.forecast.map(|forecast| forecast.seen),
            mode: if watch.proof().is_some() { Mode::Zone } else { Mode::Paced },
        })
    });
    let lease_end_ms = sites.lease_end_ms(sites.members());
    Some(Snapshot {
        missing: doubts.missing.clone(),
        rules: rules.collect::<Option<_>>()?,
        valid_until_ms: lease_end_ms.unwrap_or(u64::MAX),
    })
}
