//! The changes to the tracker that come from the sites: their links and their reports.

use super::{Addressee, SiteTracker};
use crate::message::{Report, ToSite};
use crate::sites::blindness::Reported;
use crate::sites::progress::{Floors, Presence};
use crate::sites::{Arrival, MAX_LEAD_MS, is_timely, lag_ms};
use crate::{CoordinatorId, Now, SiteId};

/// What the leader is to do with a report.
#[derive(Clone, Debug)]
pub(crate) struct Accepted {
    /// Whether its samples may go into cuts.
    pub samples: bool,
    pub floors: Floors,
    /// To send back.
    pub ack: Option<ToSite>,
    /// Whether the site should be brought up to date now, without waiting for it to be overdue.
    pub wants_probe: bool,
}

impl SiteTracker {
    pub fn handle_link_up(&mut self, now: Now, site: SiteId) {
        if let Some(progress) = self.get_mut(site) {
            progress.route.heard(now, None);
            progress.probed_ms = None;
        }
    }

    /// Whether a report comes from the process that speaks for its site.
    pub fn admit(&mut self, now: Now, site: SiteId, report: &Report, arrival: Arrival) -> bool {
        let Some(progress) = self.get_mut(site) else { return false };
        let stored = progress.mark();
        let is_admitted = progress.identity.admit(now, report, arrival, &mut progress.log);
        if progress.mark() != stored {
            (self.has_changed, self.has_urgent_marks) = (true, true);
        }
        is_admitted
    }

    /// Takes a report that has been admitted. None if it is to be ignored.
    pub fn handle_report(
        &mut self,
        now: Now,
        site: SiteId,
        via: Option<CoordinatorId>,
        report: &Report,
    ) -> Option<Accepted> {
        let (rules, timely) = (&self.rules, is_timely(now, report));
        let progress = self.sites.get_mut(site.index())?.as_mut()?;
        let (incarnation, lag_ms) = (report.process.incarnation, lag_ms(now, report));
        (progress.lag_ms, progress.was_late) = (Some(lag_ms), !timely);
        let same_rules = report.rules_digest == rules.digest();
        let standing = report.standing.as_ref().filter(|_| same_rules && self.term == Some(report.term));
        let last_rule =
            report.caveats.last().map(|it| it.0).max(report.uncounted.no_keys.last().map(|it| it.0));
        let is_impossible = standing.is_some_and(|standing| standing.version > self.newest_version)
            || (same_rules && last_rule >= Some(rules.rules().len()));
        if is_impossible || lag_ms < -MAX_LEAD_MS || (!timely && progress.incarnation != Some(incarnation)) {
            return None;
        }
        progress.follow_process(incarnation);
        progress.spoke_ms = now.steady_ms;
        // A site also sends routine reports through standbys, to test those links. That is no reason to reroute.
        if via.is_none() || report.standing.as_ref().is_none_or(|sent| sent.complete || sent.wants_ack) {
            progress.route.heard(now, via);
        }
        progress.input = Some(report.input);
        // The sums in a late report still go into cuts, so what they leave uncounted must be known too.
        if same_rules && (timely || report.through >= progress.reported.through) {
            self.has_changed |= progress.reported.uncounted != report.uncounted;
            progress.reported = Reported { uncounted: report.uncounted.clone(), through: report.through };
        }
        if progress.log.check(report) {
            progress.probed_ms = None; // The last probe did not say what the log needs.
            (self.has_changed, self.has_urgent_marks) = (true, true);
        }

        let (floors, in_step) = match standing {
            Some(standing) => progress.take_standing(report, standing, timely),
            // A site that follows no plan of this leader's is heard only so that it can be given one.
            None => {
                let known = progress.rules_digest.replace(report.rules_digest);
                if !same_rules && known != progress.rules_digest {
                    progress.probed_ms = None; // The last probe did not carry the rules.
                }
                (Floors::Ignore, progress.heard_ms.is_none())
            }
        };
        // A site that does not follow this plan has no floors that could have been missed, unless it follows a later
        // leader's. It must then go on repeating the report until that leader has it.
        let ack = report.standing.as_ref().filter(|sent| sent.wants_ack && self.term >= Some(report.term));
        let ack = ack.filter(|sent| standing.is_none() || sent.number <= progress.number);
        let ack = ack.map(|sent| ToSite::Ack { incarnation, number: sent.number });
        if timely {
            self.attend(now, site, report, in_step);
        }
        let samples = same_rules && self.get(site)?.heard_ms.is_some();
        let wants_probe =
            timely && self.term.is_some() && self.is_unsettled(now, site) && self.spare_probes(now) > 0;
        Some(Accepted { samples, floors, ack, wants_probe })
    }

    /// Renews the lease of a site that is in step, and moves an absent one towards presence.
    fn attend(&mut self, now: Now, site: SiteId, report: &Report, in_step: bool) {
        let (lease_ms, is_claimed) = (self.rules.lease_ms(), self.term.is_some());
        let same_rules = report.rules_digest == self.rules.digest();
        let Some(progress) = self.get_mut(site) else { return };
        let was_present = progress.presence == Presence::Present;
        if progress.presence == Presence::Absent {
            (progress.presence, progress.probed_ms) = (Presence::Joining, None);
            (progress.heard_ms, progress.lease_end_ms) = (Some(now.steady_ms), now.steady_ms + lease_ms);
        }
        if !in_step {
            return;
        }
        progress.renew_lease(now, lease_ms);
        progress.through = progress.through.max(report.through);
        if is_claimed && progress.version >= progress.owed_version.max(1) {
            progress.presence = Presence::Present;
        }
        let has_arrived = !was_present && progress.presence == Presence::Present;
        let has_new_caveats = same_rules && progress.caveats != report.caveats;
        if has_new_caveats {
            progress.caveats.clone_from(&report.caveats);
        }
        self.has_changed |= has_arrived || has_new_caveats;
    }

    fn is_unsettled(&self, now: Now, site: SiteId) -> bool {
        let Some(progress) = self.get(site).filter(|progress| progress.may_be_probed(now)) else {
            return false;
        };
        let Addressee { needs_rules, repair, .. } = self.addressee(site);
        progress.owes_confirmation(now)
            || progress.presence == Presence::Joining
            || needs_rules
            || repair.is_some()
    }
}
