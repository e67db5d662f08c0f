//! The part of a step that concerns keyed rules' streams: the policy's advice, the room on the line, and the orders.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::Leader;
use super::rules::{Keyed, Monitored, RunningRule};
use crate::advice::LedgerSituation;
use crate::message::ledger::LedgerReport;
use crate::message::{Report, RuleIndex};
use crate::monitor::ledger::Posting;
use crate::timing::PROMISE_MS;
use crate::{Now, SiteId};

/// No more than this is kept of a site that has yet to be believed.
const EARLY_BYTES: usize = 1 << 20;

impl Leader {
    /// A keyed rule's sections name their stream and their offsets themselves, so they can be taken from any report.
    pub(super) fn take_streams(&mut self, now: Now, site: SiteId, report: &mut Report) {
        let is_alike = |it: &Report| {
            (it.process.incarnation, it.rules_digest) == (report.process.incarnation, self.rules.set.digest())
        };
        if let Some(mut early) = self.early_streams.remove(&site).filter(is_alike) {
            self.take_streams(now, site, &mut early);
        }
        let (mut sections, shared) =
            (std::mem::take(&mut report.ledgers), LazyCell::new(|| Arc::new(report.clone())));
        if self.sites.has_sent_too_much(now, site) {
            sections.iter_mut().for_each(|(_, section)| section.chunk.drop_bytes());
        }
        self.deliver(now, site, || shared.clone(), &mut sections, |_| true);
        if let Some(out) = &mut self.lending.out {
            out.mail.push((now, site, shared.clone(), sections));
        }
    }

    /// Gives a report to some of the keyed rules at hand, each with its sections.
    pub(super) fn deliver(
        &mut self,
        now: Now,
        site: SiteId,
        report: impl Fn() -> Arc<Report>,
        sections: &mut Vec<(RuleIndex, LedgerReport)>,
        is_for: fn(&RunningRule) -> bool,
    ) {
        for (index, running) in self.running.iter_mut().enumerate().filter(|(_, it)| is_for(it)) {
            let monitored = running.monitored_at(site, &self.scopes);
            let Some(Keyed { monitor, .. }) = monitored.and_then(Monitored::keyed_mut) else {
                continue;
            };
            let own = sections.extract_if(.., |(rule, _)| *rule == index).map(|(_, section)| section);
            let is_urgent = monitor.is_urgent();
            monitor.receive(now, site, &report(), own, |bytes| self.line.afford_copy(now, bytes, is_urgent));
        }
    }

    /// A site's first answer to a new leader has the start of every stream, and a busy site's may be too old to be believed.
    /// It is then read with the first report that is, as if it had been overtaken. Of several, that with most bytes is kept.
    pub(super) fn keep_early_streams(&mut self, site: SiteId, report: Report) {
        let bytes = |it: &Report| it.ledgers.iter().map(|(_, it)| it.chunk.bytes.len()).sum::<usize>();
        let is_larger =
            (self.early_streams.get(&site).map_or(0, bytes) + 1..=EARLY_BYTES).contains(&bytes(&report));
        if is_larger && self.sites.is_inherited(site) {
            self.early_streams.insert(site, report);
        }
    }

    /// These sites' reports have just been decoded, to so many statements.
    pub(super) fn note_decoded(&mut self, now: Now, decoded: BTreeMap<SiteId, usize>) {
        for (site, statements) in decoded {
            self.sites.charge_statements(now, site, statements, self.bounds.statements_per_second);
            for running in self.running.iter_mut().filter(|_| self.sites.has_sent_too_much(now, site)) {
                let keyed = running.monitored_at(site, &self.scopes).and_then(Monitored::keyed_mut);
                keyed.into_iter().for_each(|it| it.monitor.drop_unread(site));
            }
            // Whether a site on probation may come back hangs on what it has sent.
            if self.sites.is_on_probation(now, site) && !self.owes_updates(site) {
                self.sites.hold_back(now, site, false);
            }
        }
    }

    /// Whether a rule that cannot wait has many bytes under way to a site or from it.
    pub(super) fn has_urgent_bytes_with(&self, now: Now, site: SiteId) -> bool {
        let mut keyed = self.monitored_at(site).filter_map(Monitored::keyed);
        keyed.any(|it| !it.monitor.cadence().is_slow && it.monitor.is_busy_with(site, now.steady_ms))
    }

    /// Whether no rule is to wait for a site's large parts. Probation does not count while the site sends as fast as the
    /// leader lets it. With many rules on a busy leader, it might otherwise never be found to have caught up.
    pub(super) fn is_distrusted(&self, now: Now, site: SiteId) -> bool {
        let was_trusted = self.lending.out.as_ref().is_some_and(|out| out.trusted.contains(&site));
        if !self.sites.is_on_probation(now, site) || was_trusted {
            return false;
        }
        let monitors = || self.monitored_at(site).filter_map(Monitored::keyed).map(|it| &it.monitor);
        let mut waits =
            monitors().filter_map(|it| it.kept_waiting_ms(site)).chain(self.line.shut_out_ms(site));
        let lately_ms = now.steady_ms.saturating_sub(PROMISE_MS);
        !waits.any(|ms| ms > lately_ms) || monitors().any(|it| it.is_stuck_with(site, lately_ms))
    }

    /// Whether a site has yet to start some stream, to send bytes that it is known to have, or to answer.
    pub(super) fn owes_updates(&self, site: SiteId) -> bool {
        self.monitored_at(site).filter_map(Monitored::keyed).any(|it| it.monitor.lacks_updates(site))
            || self.lending.out.as_ref().is_some_and(|out| out.owing.contains(&site))
    }

    /// Keyed rules follow the adviser, if there is one in place of the policy.
    pub(super) fn advise_streams(&mut self, now: Now) {
        let Some(adviser) = &self.adviser else { return };
        for monitored in self.running.iter_mut().flat_map(|running| &mut running.monitored) {
            let sites = &self.scopes[monitored.scope].present;
            let Some(Keyed { monitor, .. }) = monitored.keyed_mut().filter(|it| !it.monitor.is_interrupted())
            else {
                continue;
            };
            let open = monitor.prover().turn().map_or(&[][..], |(open, _)| open);
            let buckets = &|| monitor.prover().book().buckets().collect();
            monitor.follow(now, adviser.advise_ledger(LedgerSituation { sites, open, buckets }));
            monitor.send_some(now);
        }
    }

    /// Shares out the line, and drafts the orders that ask for something. Gives the sites that need an order which does not.
    pub(super) fn post_streams(&mut self, now: Now) -> BTreeSet<SiteId> {
        let hashes = self.hash_backlogs(now);
        let monitored = self.running.iter_mut().flat_map(|running| &mut running.monitored);
        let mut monitors =
            Vec::from_iter(monitored.filter_map(Monitored::keyed_mut).map(|it| &mut it.monitor));
        // A slow rule can wait.
        monitors.sort_by_key(|monitor| monitor.cadence().is_slow);
        let (mut backlogs, mut owners) = (Vec::new(), Vec::new());
        for (nth, monitor) in monitors.iter_mut().enumerate() {
            self.line.note_delivered(now, monitor.take_delivered());
            backlogs.extend(monitor.backlogs().into_iter().filter(|it| self.sites.is_attending(it.site)));
            owners.resize(backlogs.len(), nth);
        }
        backlogs.extend(hashes.0.iter().chain(self.lending.out.iter().flat_map(|out| &out.backlogs)));
        let mut grants = self.line.share(now, &backlogs, self.fleet.sites.len());
        let hash_grants = grants.split_off(owners.len());
        for ((backlog, owner), bytes) in
            backlogs.iter().zip(owners).zip(grants).filter(|(_, bytes)| *bytes > 0)
        {
            monitors[owner].widen(now, backlog.site, bytes);
        }
        let mut upkeep = BTreeSet::new();
        let postings = Vec::from_iter(monitors.into_iter().map(|monitor| monitor.take_postings()));
        for (site, posting) in
            postings.into_iter().chain(self.post_hashes(now, hashes, hash_grants)).flatten()
        {
            match posting {
                Posting::Upkeep => _ = upkeep.insert(site),
                Posting::Request(Reverse(tick)) => self.orders.draft_keyed(site, Some(tick)),
                Posting::Start => self.orders.draft_keyed(site, None),
            }
        }
        upkeep
    }
}
