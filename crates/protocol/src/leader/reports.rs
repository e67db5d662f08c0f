//! Taking in a site's report.

use std::sync::Arc;

use super::Leader;
use crate::message::Report;
use crate::monitor::Part;
use crate::outbox::Outbox;
use crate::sites::Floors;
use crate::{CoordinatorId, Now, SiteId};

impl Leader {
    pub(crate) fn handle_report(
        &mut self,
        now: Now,
        site: SiteId,
        via: Option<CoordinatorId>,
        report: Report,
        outbox: &mut Outbox,
    ) {
        let Some(accepted) = self.sites.handle_report(now, site, via, &report) else { return };
        if accepted.timely {
            self.witness(report.term);
        }
        if accepted.samples || accepted.floors != Floors::Ignore {
            self.take_samples(site, report, accepted.floors);
        }
        let via = self.sites.addressee(site).via;
        accepted.ack.into_iter().for_each(|ack| outbox.send(site, via, ack));
        if accepted.wants_probe {
            outbox.send(site, via, self.probe(now, site));
        }
    }

    fn take_samples(&mut self, site: SiteId, report: Report, floors: Floors) {
        // What is said again after a fault is not the data's doing, and the budget does not pay for it.
        let was_news = floors == Floors::Add && report.standing.is_some_and(|standing| standing.wants_ack);
        self.policy.spend(usize::from(floors == Floors::Add) + usize::from(was_news));
        for running in self.running.iter_mut().filter(|_| floors == Floors::Replace) {
            if let Some(place) = running.place_of(site, &self.scopes) {
                running.watched[place].monitor.forget(site);
            }
        }
        for sample in report.samples {
            let Some(running) = self.running.get_mut(sample.rule) else { continue };
            let Some(place) = running.place_of(site, &self.scopes) else { continue };
            let watched = &mut running.watched[place];
            watched.tuner.note_sample(
                was_news && sample.promise.as_ref().is_some_and(|it| it.broke),
                &self.scopes[watched.scope],
            );
            watched.monitor.take(
                site,
                Part { log: report.log, sample: Arc::new(sample) },
                floors != Floors::Ignore,
            );
        }
    }
}
