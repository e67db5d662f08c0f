//! A term begins from this coordinator's mirror of the ledgers, feeds those of the standbys, and ends as a mirror again.

use std::collections::BTreeMap;

use super::Leader;
use super::rules::{Keyed, Kind, Monitored};
use crate::message::mirror::{LedgerId, Mirroring};
use crate::mirror::{Feeder, SnapshotBytes};
use crate::monitor::ledger::LedgerCopy;
use crate::outputs::event::Resumptions;
use crate::outputs::outbox::Outbox;
use crate::timing::PROMISE_MS;
use crate::{CoordinatorId, Event, Now};

/// The streams are gone through this often.
const SCAN_MS: u64 = 40;

/// The bytes of snapshots for each standby at each scan. A leader with no backlog makes as many for each worker.
const SNAPSHOT_BYTES: usize = 512 << 10;

/// One that is behind still makes so many. It is the likeliest to be replaced, and a successor with no mirror is further behind.
const LEAST_SNAPSHOT_BYTES: usize = SNAPSHOT_BYTES / 4;

#[derive(Clone, Debug, Default)]
pub(super) struct Feeders {
    each: BTreeMap<CoordinatorId, Feeder>,
    /// When the next scan is due, on the steady clock.
    scan_ms: u64,
    /// When to log what has come of the copies that it adopted, on the steady clock.
    log_ms: Option<u64>,
}

impl Leader {
    /// Call it before the first step.
    pub fn adopt(&mut self, now: Now, mut copies: BTreeMap<LedgerId, LedgerCopy>) {
        for monitored in self.running.iter_mut().flat_map(|running| &mut running.monitored) {
            if let Some(Keyed { monitor, .. }) = monitored.keyed_mut()
                && let Some(copy) = copies.remove(&monitor.heading().id)
            {
                monitor.adopt(copy, |site| self.sites.last_log(site).unwrap_or_default());
                self.feeders.log_ms = Some(now.steady_ms + PROMISE_MS);
            }
        }
    }

    pub fn into_copies(self) -> BTreeMap<LedgerId, LedgerCopy> {
        let copy = |monitored: Monitored| match monitored.kind {
            Kind::Keyed(keyed) => Some((keyed.monitor.heading().id, keyed.monitor.into_copy())),
            Kind::Plain(_) => None,
        };
        self.running.into_iter().flat_map(|running| running.monitored).filter_map(copy).collect()
    }

    pub fn handle_mirror(&mut self, now: Now, standby: CoordinatorId, message: Mirroring) {
        if let Some(feeder) = self.feeders.each.get_mut(&standby) {
            feeder.handle(now, message);
        }
    }

    pub(super) fn feed_mirrors(&mut self, now: Now, outbox: &mut Outbox) {
        let (is_due, lanes) = (self.feeders.scan_ms <= now.steady_ms && self.is_whole(), self.bounds.lanes);
        let batch = SNAPSHOT_BYTES * lanes.max(1);
        let earned = match (self.is_behind(now), self.has_backlog()) {
            (true, _) => LEAST_SNAPSHOT_BYTES,
            (_, true) => SNAPSHOT_BYTES,
            _ => batch,
        };
        let snapshots = SnapshotBytes { earned, batch };
        let keyed = self.running.iter().flat_map(|running| &running.monitored).filter_map(Monitored::keyed);
        let provers = Vec::from_iter(keyed.clone().map(|it| it.monitor.prover()));
        let workers = self.workers.for_statements(provers.iter().map(|it| it.book().size()).sum());
        let ledgers =
            Vec::from_iter(keyed.filter(|_| is_due).map(|it| (it.monitor.heading(), it.monitor.prover())));
        let has_ledgers = !provers.is_empty() || !self.is_whole();
        for standby in outbox.peers().filter(|_| has_ledgers) {
            self.feeders.each.entry(standby).or_insert_with(|| Feeder::new(standby, self.term));
        }
        let mut feeders = Vec::from_iter(self.feeders.each.values_mut().filter(|_| has_ledgers));
        let sites = self.fleet.sites.len();
        workers.map(feeders.iter_mut().filter(|_| is_due).collect(), |feeder| {
            feeder.scan(now, &ledgers, sites, (workers, snapshots));
        });
        feeders.into_iter().for_each(|feeder| feeder.send(now, outbox));
        if self.feeders.log_ms.take_if(|ms| is_due && *ms <= now.steady_ms).is_some() {
            let mut counts = Resumptions::default();
            provers.iter().for_each(|prover| prover.count_resumptions(&mut counts));
            outbox.event(Event::Resumed(counts));
        }
        if is_due {
            self.feeders.scan_ms = now.steady_ms + SCAN_MS;
            let monitored = self.running.iter_mut().flat_map(|running| &mut running.monitored);
            workers.map(monitored.filter_map(Monitored::keyed_mut).collect(), |it| {
                it.monitor.trim_transcripts()
            });
        }
    }
}
