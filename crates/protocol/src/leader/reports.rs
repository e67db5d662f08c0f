//! Taking in a site's report.

use super::Leader;
use super::gathering::Part;
use crate::message::{Floor, Report, Sample, Standing, ToSite};
use crate::outbox::Outbox;
use crate::planted::Bug;
use crate::sites::{Presence, Speaker};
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
        mut report: Report,
        outbox: &mut Outbox,
    ) {
        let Some(timely) = self.vet(now, site, &report) else { return };
        let progress = &mut self.sites[site];
        progress.route.heard(now, via);
        let same_rules = report.rules_digest == self.rules.set.digest();
        let standing = report.standing.take();
        let ack = standing.as_ref().filter(|standing| standing.wants_ack).map(|standing| standing.number);
        let standing = standing.filter(|_| self.claimed && same_rules && report.term == self.term);
        let follows = standing.is_some();

        // A site that follows no plan of this leader's is heard only so that it can be given one.
        let in_step = match standing {
            Some(standing) => self.take_standing(site, &report, standing, timely),
            None => {
                if progress.rules_digest.replace(report.rules_digest) != Some(report.rules_digest)
                    && !same_rules
                {
                    progress.probed_ms = None; // the last probe did not carry the rules
                }
                progress.heard_ms.is_none()
            }
        };
        if timely {
            self.witness(report.term);
            self.attend(now, site, &report, in_step);
        }
        if same_rules {
            self.take_samples(site, report.log, report.samples);
        }
        if self.claimed {
            // A site that does not follow this plan has no floors that could have been missed.
            let progress = &self.sites[site];
            if let Some(number) = ack.filter(|number| !follows || *number <= progress.number) {
                outbox.send(
                    site,
                    progress.route.via,
                    ToSite::Ack { incarnation: report.process.incarnation, number },
                );
            }
            if timely {
                self.catch_up(now, site, outbox);
            }
        }
    }

    /// Checks who is speaking, and its log. None if the report is to be ignored; else whether it is timely.
    fn vet(&mut self, now: Now, site: SiteId, report: &Report) -> Option<bool> {
        let progress = self.sites.get_mut(site)?;
        let timely = progress.is_timely(now, report);
        let speaker = progress.identify(report, timely);
        if speaker == Speaker::Ignored {
            return None;
        }
        if timely && progress.check_log(report) {
            self.publisher.save_marks_now();
            self.sites_changed = true;
        }
        if speaker == Speaker::Duplicate {
            self.sites.duplicate = Some((site, now.steady_ms + 2 * self.rules.set.lease_ms()));
            self.sites_changed = true;
        }
        Some(timely)
    }

    /// Takes a site's floors, if none has been missed. True if the leader now holds all that the site promises.
    fn take_standing(&mut self, site: SiteId, report: &Report, standing: Standing, timely: bool) -> bool {
        let per_site = 1.0 / f64::from(self.sites.len());
        let progress = &mut self.sites[site];
        if standing.number <= progress.number {
            return false;
        }
        if !standing.complete && standing.number != progress.number + 1 && !Bug::LostFloor.is_planted() {
            progress.next_due = Some(report.through - self.schedule.beat_ticks); // overdue, so it is probed
            return false;
        }
        let in_step =
            standing.version >= progress.highest_version.max(1) || Bug::OldReferenceTrusted.is_planted();
        progress.number = standing.number;
        if !Bug::OldReferenceTrusted.is_planted()
            || standing.version == 0
            || standing.version > progress.version
        {
            progress.version = standing.version;
        }
        progress.highest_version = progress.highest_version.max(standing.version);
        progress.rules_digest = Some(report.rules_digest);
        if timely {
            progress.next_due = Some(standing.next_due);
        }
        if standing.complete && in_step {
            self.watches
                .iter_mut()
                .filter_map(|watch| watch.proof_mut())
                .for_each(|proof| proof.forget(site));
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
        in_step
    }

    fn take_floor(&mut self, site: SiteId, floor: Floor, waste: f64) {
        let Some(watch) = self.watches.get_mut(floor.rule) else { return };
        watch.habits.waste += waste;
        if let Some(proof) = watch.proof_mut() {
            proof.accept(site, floor);
        }
    }

    /// Renews the lease of a site that is in step, and moves an absent one towards presence.
    fn attend(&mut self, now: Now, site: SiteId, report: &Report, in_step: bool) {
        let progress = &mut self.sites[site];
        let before = progress.presence;
        if before == Presence::Absent {
            (progress.presence, progress.heard_ms, progress.probed_ms) =
                (Presence::Joining, Some(now.steady_ms), None);
        }
        if !in_step {
            return;
        }
        progress.renew_lease(now);
        progress.input = Some(report.input);
        progress.through = progress.through.max(report.through);
        if progress.version == self.orders.version && self.claimed {
            progress.presence = Presence::Present;
        }
        if progress.caveats != report.caveats
            || (progress.presence == Presence::Present) != (before == Presence::Present)
        {
            progress.caveats.clone_from(&report.caveats);
            self.sites_changed = true;
        }
    }

    fn take_samples(&mut self, site: SiteId, log: LogId, samples: Vec<Sample>) {
        if self.sites[site].heard_ms.is_none() {
            return;
        }
        for sample in samples {
            let Some(watch) = self.watches.get_mut(sample.rule) else { continue };
            let fits = sample.sums.len() == watch.rule.condition.dims();
            if let Some(gathering) = watch.gatherings.iter_mut().find(|cut| fits && cut.tick == sample.tick) {
                gathering.settle(site, Some(Part { log, sample }));
            }
        }
    }

    /// Brings a site that has just appeared up to date, without waiting for the liveness check.
    fn catch_up(&mut self, now: Now, site: SiteId, outbox: &mut Outbox) {
        let progress = &self.sites[site];
        let behind = progress.version < self.orders.version && now.steady_ms >= progress.confirm_by_ms;
        let other_rules = progress.rules_digest != Some(self.rules.set.digest());
        let log_is_unsettled = progress.rolled_back.is_some()
            || progress.untold_loss(self.rules.set.longest_window_ticks()).is_some();
        let unsettled = behind || other_rules || progress.presence == Presence::Joining || log_is_unsettled;
        if unsettled && progress.may_be_probed(now) {
            outbox.send(site, progress.route.via, self.probe(now, site));
        }
    }
}
