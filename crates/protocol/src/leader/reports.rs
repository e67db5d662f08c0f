//! Taking in a site's report.

use std::sync::Arc;

use super::Leader;
use super::rules::Monitored;
use crate::message::Report;
use crate::monitor::plain::Part;
use crate::outputs::outbox::Outbox;
use crate::sites::{Arrival, Floors};
use crate::{Now, SiteId};

impl Leader {
    pub(crate) fn handle_report(
        &mut self,
        now: Now,
        site: SiteId,
        arrival: Arrival,
        mut report: Report,
        outbox: &mut Outbox,
    ) {
        let owes_updates = self.is_distrusted(now, site) && self.owes_updates(site);
        self.sites.hold_back(now, site, owes_updates);
        self.sites.renumber(&mut report);
        let old_via = self.sites.via(site);
        let arrived = self.heard_through(now);
        let Some(accepted) = self.sites.handle_report(arrived, site, arrival, &report) else {
            return self.keep_early_streams(site, report);
        };
        self.forget_set_of_lone_site(now, site);
        let is_detour = self.sites.via(site).is_some_and(|via| Some(via) != old_via);
        let is_urgent_detour = is_detour && self.has_urgent_bytes_with(now, site);
        if self.witnesses.handle_named(site, report.witnessed) {
            self.heed_lone_witness(now);
        }
        // A keyed rule has a budget of its own.
        let is_only_keyed =
            report.samples.is_empty() && !(report.ledgers.is_empty() && report.hashes.is_empty());
        self.take_hashes(now, site, &mut report);
        self.take_streams(now, site, &mut report);
        if (accepted.samples || accepted.floors != Floors::Ignore)
            && !(is_only_keyed && accepted.floors == Floors::Add)
        {
            self.take_samples(site, report, accepted.floors);
        }
        let via = self.sites.via(site);
        accepted.ack.into_iter().for_each(|ack| outbox.send(site, via, ack));
        if accepted.wants_probe || is_urgent_detour {
            let probe = self.probe(now, site);
            self.send(site, probe, outbox);
        }
        if is_urgent_detour {
            self.probe_quiet_sites(now, outbox);
        }
    }

    fn take_samples(&mut self, site: SiteId, report: Report, floors: Floors) {
        // What is said again after a fault is not the data's doing, and the budget does not pay for it.
        let was_news = floors == Floors::Add && report.standing.is_some_and(|standing| standing.wants_ack);
        self.policy.spend(usize::from(floors == Floors::Add) + usize::from(was_news));
        for running in self.running.iter_mut().filter(|_| floors == Floors::Replace) {
            if let Some((plain, _)) = running.monitored_at(site, &self.scopes).and_then(Monitored::plain_mut)
            {
                plain.monitor.forget(site);
            }
        }
        let hides_loss = self.sites.addressee(site).repair.is_some();
        for sample in report.samples {
            let monitored = self
                .running
                .get_mut(sample.rule)
                .and_then(|running| running.monitored_at(site, &self.scopes));
            let Some((plain, scope)) = monitored.and_then(Monitored::plain_mut) else { continue };
            plain.tuner.note_sample(
                was_news && sample.promise.as_ref().is_some_and(|it| it.broke),
                &self.scopes[scope],
            );
            plain.monitor.take_part(
                site,
                Part { log: report.log, incarnation: report.process.incarnation, sample: Arc::new(sample) },
                floors != Floors::Ignore,
                hides_loss,
            );
        }
    }
}
