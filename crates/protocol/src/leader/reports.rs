//! Taking in a site's report.

use std::sync::Arc;

use super::Leader;
use super::rules::{Kind, Monitored};
use crate::message::Report;
use crate::message::keyed::KeyedReport;
use crate::monitor::plain::Part;
use crate::outbox::Outbox;
use crate::sites::{Addressee, Arrival, Floors, Screen};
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
        let owes_updates = self.sites.is_on_probation(now, site)
            && self.monitored_at(site).any(|it| {
                it.keyed().is_some_and(|it| it.monitor.lacks_updates(site))
                    || it.ledgered().is_some_and(|it| it.monitor.lacks_updates(site))
            });
        self.sites.hold_back(now, site, owes_updates);
        self.sites.renumber(&mut report);
        let Addressee { via: old_via, has_unknown_rules: had_unknown_rules, .. } = self.sites.addressee(site);
        let Some(accepted) = self.sites.handle_report(now, site, arrival, &report) else { return };
        if !had_unknown_rules && self.sites.addressee(site).has_unknown_rules {
            self.transfers.forget_orders(site);
        }
        let is_detour = self.sites.addressee(site).via.is_some_and(|via| Some(via) != old_via);
        let has_lost_order = is_detour && self.transfers.handle_detour(now, site, self.schedule.distance);
        if let Some(restore) = self.witnesses.handle_named(site, report.witnessed, &self.sites) {
            self.note_restore(now, restore);
        }
        // A keyed rule has a budget of its own.
        let is_only_keyed =
            report.samples.is_empty() && !(report.keyed.is_empty() && report.ledgers.is_empty());
        self.take_keyed(now, site, &mut report);
        self.take_streams(now, site, &mut report);
        if (accepted.samples || accepted.floors != Floors::Ignore)
            && !(is_only_keyed && accepted.floors == Floors::Add)
        {
            self.take_samples(site, report, accepted.floors);
        }
        let via = self.sites.addressee(site).via;
        accepted.ack.into_iter().for_each(|ack| outbox.send(site, via, ack));
        if accepted.wants_probe || has_lost_order {
            let probe = self.probe(now, site);
            self.send(now, site, probe, outbox);
        }
        if is_detour && self.transfers.has_urgent_parts_of(site) {
            self.probe_quiet_sites(now, outbox);
        }
    }

    /// A keyed rule's sections name their session and number themselves, so they can be taken from any report.
    fn take_keyed(&mut self, now: Now, site: SiteId, report: &mut Report) {
        self.transfers.follow_process(site, report.process.incarnation);
        let mut sections = std::mem::take(&mut report.keyed);
        for (index, running) in self.running.iter_mut().enumerate().filter(|(_, it)| it.rule.is_keyed()) {
            let Some(monitored) = running.monitored_at(site, &self.scopes) else { continue };
            let source = monitored.source(site);
            let Kind::Keyed(keyed) = &mut monitored.kind else { continue };
            let is_own =
                |(rule, section): &mut (_, KeyedReport)| (*rule, section.session) == (index, source.session);
            let mut section =
                sections.extract_if(.., is_own).next().map(|(_, section)| section).unwrap_or_default();
            for piece in &section.pieces {
                let whole = self.transfers.take(now, source, piece, self.bounds.report_bytes);
                if let Some(whole) =
                    whole.filter(|whole| Screen::is_well_formed_section(whole, report.through))
                {
                    section.updates.extend(whole.updates);
                    section.answer = whole.answer.or(section.answer);
                }
            }
            // A site that says it has no such part announces nothing. The number may be an earlier process's.
            section.pieces.retain(|piece| piece.length > 0);
            let afford = &mut |items| self.effort.afford(now, (site, index), items);
            keyed.monitor.take_section(site, report, section, afford);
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
                Part { log: report.log, sample: Arc::new(sample) },
                floors != Floors::Ignore,
            );
        }
    }
}
