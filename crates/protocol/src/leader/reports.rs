//! Taking in a site's report.

use super::Leader;
use super::gathering::Part;
use crate::message::{Floor, Report, Sample, Standing};
use crate::outbox::Outbox;
use crate::sites::Floors;
use crate::{CoordinatorId, LogId, Now, SiteId};

/// What one sum in a floor costs on the wire, as a part of what a whole message does, and discounted
/// because messages matter more than bytes.
const WASTE_PER_SUM: f64 = 0.005;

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
        if let Some(standing) = report.standing.filter(|_| accepted.floors != Floors::Ignore) {
            self.take_floors(site, standing, accepted.floors);
        }
        if accepted.samples {
            self.take_samples(site, report.log, report.samples);
        }
        let via = self.sites.addressee(site).via;
        accepted.ack.into_iter().for_each(|ack| outbox.send(site, via, ack));
        if accepted.wants_probe {
            outbox.send(site, via, self.probe(now, site));
        }
    }

    fn take_floors(&mut self, site: SiteId, standing: Standing, floors: Floors) {
        let per_site = 1.0 / f64::from(self.sites.len());
        if floors == Floors::Replace {
            let proofs = self.watches.iter_mut().filter_map(|watch| watch.proof_mut());
            proofs.for_each(|proof| proof.forget(site));
        }
        // What is said again after a fault is not the data's doing, and the purse does not pay for it.
        let messages =
            if standing.complete { 0.0 } else { per_site * if standing.wants_ack { 2.0 } else { 1.0 } };
        self.purse.spend(messages);
        for floor in standing.floors {
            let waste = if standing.wants_ack { messages } else { 0.0 };
            let waste = waste + per_site * WASTE_PER_SUM * floor.base.len() as f64;
            self.take_floor(site, floor, waste);
        }
    }

    fn take_floor(&mut self, site: SiteId, floor: Floor, waste: f64) {
        let Some(watch) = self.watches.get_mut(floor.rule) else { return };
        watch.habits.waste += waste;
        if let Some(proof) = watch.proof_mut() {
            proof.accept(site, floor);
        }
    }

    fn take_samples(&mut self, site: SiteId, log: LogId, samples: Vec<Sample>) {
        for sample in samples {
            let Some(watch) = self.watches.get_mut(sample.rule) else { continue };
            let fits = sample.sums.len() == watch.rule.condition.dims();
            if let Some(gathering) = watch.gatherings.iter_mut().find(|cut| fits && cut.tick == sample.tick) {
                gathering.settle(site, Some(Part { log, sample }));
            }
        }
    }
}
