//! Taking in a site's report.

use super::Leader;
use super::gathering::Part;
use super::seat::{Presence, Speaker};
use crate::coordinator::Post;
use crate::message::{Floor, Report, Sample, Standing, ToSite};
use crate::planted::Bug;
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
        post: &mut Post,
    ) {
        let Some(timely) = self.vet(now, site, &report) else { return };
        let seat = &mut self.roll[site];
        seat.route.heard(now, via);
        let same_rules = report.rules_digest == self.rules.set.digest();
        let standing = report.standing.take();
        let ack = standing.as_ref().filter(|standing| standing.wants_ack).map(|standing| standing.number);
        let standing = standing.filter(|_| self.claimed && same_rules && report.term == self.term);
        let follows = standing.is_some();

        // A site that follows no plan of this leader's is heard only so that it can be given one.
        let in_step = match standing {
            Some(standing) => self.take_standing(site, &report, standing, timely),
            None => {
                if seat.rules_digest.replace(report.rules_digest) != Some(report.rules_digest) && !same_rules
                {
                    seat.probed_ms = None; // the last probe did not carry the rules
                }
                seat.heard_ms.is_none()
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
            let seat = &self.roll[site];
            if let Some(number) = ack.filter(|number| !follows || *number <= seat.number) {
                post.send(
                    site,
                    seat.route.via,
                    ToSite::Ack { incarnation: report.process.incarnation, number },
                );
            }
            if timely {
                self.catch_up(now, site, post);
            }
        }
    }

    /// Checks who is speaking, and its log. None if the report is to be ignored; else whether it is timely.
    fn vet(&mut self, now: Now, site: SiteId, report: &Report) -> Option<bool> {
        let seat = self.roll.get_mut(site)?;
        let timely = seat.is_timely(now, report);
        let speaker = seat.identify(report, timely);
        if speaker == Speaker::Ignored {
            return None;
        }
        if timely && seat.check_log(report) {
            self.outbox.save_marks_now();
            self.roll_changed = true;
        }
        if speaker == Speaker::Duplicate {
            self.roll.duplicate = Some((site, now.steady_ms + 2 * self.rules.set.lease_ms()));
            self.roll_changed = true;
        }
        Some(timely)
    }

    /// Takes a site's floors, if none has been missed. True if the leader now holds all that the site promises.
    fn take_standing(&mut self, site: SiteId, report: &Report, standing: Standing, timely: bool) -> bool {
        let per_site = 1.0 / f64::from(self.roll.len());
        let seat = &mut self.roll[site];
        if standing.number <= seat.number {
            return false;
        }
        if !standing.complete && standing.number != seat.number + 1 && !Bug::LostFloor.is_planted() {
            seat.next_due = Some(report.through - self.schedule.beat_ticks); // overdue, so it is probed
            return false;
        }
        let in_step =
            standing.version >= seat.highest_version.max(1) || Bug::OldReferenceTrusted.is_planted();
        seat.number = standing.number;
        if !Bug::OldReferenceTrusted.is_planted() || standing.version == 0 || standing.version > seat.version
        {
            seat.version = standing.version;
        }
        seat.highest_version = seat.highest_version.max(standing.version);
        seat.rules_digest = Some(report.rules_digest);
        if timely {
            seat.next_due = Some(standing.next_due);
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
        let seat = &mut self.roll[site];
        let before = seat.presence;
        if before == Presence::Absent {
            (seat.presence, seat.heard_ms, seat.probed_ms) = (Presence::Joining, Some(now.steady_ms), None);
        }
        if !in_step {
            return;
        }
        seat.renew_lease(now);
        seat.input = Some(report.input);
        seat.through = seat.through.max(report.through);
        if seat.version == self.orders.version && self.claimed {
            seat.presence = Presence::Present;
        }
        if seat.caveats != report.caveats
            || (seat.presence == Presence::Present) != (before == Presence::Present)
        {
            seat.caveats.clone_from(&report.caveats);
            self.roll_changed = true;
        }
    }

    fn take_samples(&mut self, site: SiteId, log: LogId, samples: Vec<Sample>) {
        if self.roll[site].heard_ms.is_none() {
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

    /// Brings a site that has just appeared up to date, without waiting for the roll call.
    fn catch_up(&mut self, now: Now, site: SiteId, post: &mut Post) {
        let seat = &self.roll[site];
        let behind = seat.version < self.orders.version && now.steady_ms >= seat.confirm_by_ms;
        let other_rules = seat.rules_digest != Some(self.rules.set.digest());
        let log_is_unsettled =
            seat.rolled_back.is_some() || seat.untold_loss(self.rules.set.longest_window_ticks()).is_some();
        let unsettled = behind || other_rules || seat.presence == Presence::Joining || log_is_unsettled;
        if unsettled && seat.may_be_probed(now) {
            post.send(site, seat.route.via, self.probe(now, site));
        }
    }
}
