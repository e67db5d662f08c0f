//! All that the leader knows of one site, and how a report changes it.

use std::sync::Arc;

use safezone_rules::{Rule, RuleSet};

use super::blindness::Reported;
use super::confirmations::{Confirmations, Floors};
use super::doubts::SiteGaps;
use super::former_rules::FormerRules;
use super::identity::Identity;
use super::integrity::LogIntegrity;
use super::lease::{Lease, Presence};
use super::{Arrival, MAX_LEAD_MS, is_timely, lag_ms};
use crate::message::route::Route;
use crate::message::{LogRepair, Report, ToSite};
use crate::store::HighWaterMark;
use crate::timing::PATIENCE_MS;
use crate::{Caveat, CoordinatorId, Edition, Gaps, InputHealth, Lineage, Now, Term, Tick};

/// An absent site that answers, but not in time, is asked again after this long. It has no way to tell that it is late.
const RECHECK_MS: u64 = 800;

/// What sites are to follow.
#[derive(Clone, Debug)]
pub(super) struct Expected {
    pub rules: Arc<RuleSet>,
    /// How far back the furthest of them looks.
    pub reach_ticks: u64,
    pub former: FormerRules,
    pub lineage: Arc<Lineage>,
    /// A candidate has none.
    pub term: Option<Term>,
    /// The highest version of the plan that any site has been given.
    pub newest_version: u64,
}

impl Expected {
    pub fn reach_of(rules: &RuleSet) -> u64 {
        rules.rules().iter().map(Rule::reach_ticks).max().unwrap_or(0)
    }

    /// Whether a site that follows this edition is ahead of the store.
    pub fn lacks(&self, edition: Edition) -> bool {
        self.lineage.lacks(edition) || self.is_from_before_a_switch(edition)
    }

    /// Whether an edition shows that the last edit has only put back what the store had lost, although it has planned a switch
    /// as for a new rule. The outgoing version is then one that the sites gave up long ago.
    pub fn is_from_before_a_switch(&self, edition: Edition) -> bool {
        self.lineage.has_made_again(edition) && self.rules.rules().iter().any(|rule| rule.is_incoming)
    }

    /// Whether a report under the rules with this digest can be understood.
    fn knows(&self, digest: u64) -> bool {
        digest == self.rules.digest() || self.former.renumbering_from(digest).is_some()
    }
}

/// What an order for one site must take into account.
#[derive(Clone, Debug, Default)]
pub(crate) struct Addressee {
    /// The standby that relays for it.
    pub via: Option<CoordinatorId>,
    /// The version of the plan that it last confirmed.
    pub version: u64,
    /// Whether it is known to follow other rules, and may be given these.
    pub needs_rules: bool,
    /// Whether those are not even former rules of this leader's.
    pub has_unknown_rules: bool,
    /// Whether it is known not to have followed an edit that the store lacks.
    pub replaces_edition: bool,
    /// See [`Order::misread_since`](crate::message::Order::misread_since).
    pub misread_since: Option<Box<crate::MisreadSince>>,
    pub repair: Option<LogRepair>,
}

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
    /// Whether the site's presence or gaps have changed.
    pub(super) is_news: bool,
}

/// A process has said that it is about to end.
#[derive(Clone, Copy, Debug)]
pub(super) struct Goodbye {
    pub incarnation: u64,
    /// Whether the monitors have had a step since it came, and so have seen the reports before it.
    pub is_seen: bool,
}

#[derive(Clone, Debug, Default)]
pub(super) struct SiteProgress {
    pub lease: Lease,
    pub identity: Identity,
    pub log: LogIntegrity,
    pub confirmed: Confirmations,
    pub route: Route,
    pub probed_ms: Option<u64>,
    /// When its link closed in what seems to be a rolling restart, unless it has been heard since.
    pub unlinked_ms: Option<u64>,
    /// What the believed process said as it stopped, unless another has linked since.
    pub goodbye: Option<Goodbye>,
    /// Whether it has spoken since it was last probed, and not in time.
    pub was_late: bool,
    /// Whether it is on probation and the leader lacks some of its keyed updates. It cannot become present meanwhile.
    pub is_held_back: bool,
    /// When the statements that it has had the leader decode will have been paid for, in microseconds of the steady clock.
    pub paid_us: u64,
    /// When it last said anything, however late.
    pub spoke_ms: u64,
    pub lag_ms: Option<i64>,
    /// The tick that it has confirmed its checks through.
    pub through: Tick,
    pub rules_digest: Option<u64>,
    /// Whether it has sent a report as a follower of this term.
    pub follows_term: bool,
    /// Since when it has owed this coordinator its sums, if that began in the term before. It counts until it follows this one.
    pub owed_since_ms: Option<u64>,
    edition: Option<Edition>,
    /// Its edition, if the store lacks that.
    pub lost_edition: Option<Edition>,
    /// When the edition that it came with was made, if that is just like the one in force and the store has never had it.
    pub alike_since: Tick,
    /// What its sums did not cover when it last spoke, for each rule that has gaps.
    pub gaps: SiteGaps,
    pub reported: Reported,
    pub input: Option<InputHealth>,
}

impl SiteProgress {
    pub fn new(lease: Lease, mark: Option<HighWaterMark>) -> Self {
        Self { lease, identity: Identity::new(mark), log: LogIntegrity::new(mark), ..Self::default() }
    }

    /// What the next leader must know of its log and its processes.
    pub fn mark(&self) -> Option<HighWaterMark> {
        Some(HighWaterMark { duplicate_through: self.identity.duplicate_through(), ..self.log.mark()? })
    }

    /// Takes a report of the process that is believed. None if it is to be ignored.
    pub fn handle_report(
        &mut self,
        now: Now,
        Arrival { via, .. }: Arrival,
        report: &Report,
        expected: &Expected,
    ) -> Option<Accepted> {
        let (rules, incarnation) = (&expected.rules, report.process.incarnation);
        let (timely, lag_ms) = (is_timely(now, report), lag_ms(now, report));
        (self.lag_ms, self.was_late) = (Some(lag_ms), !timely);
        let same_rules = expected.knows(report.rules_digest);
        let standing = report.standing.as_ref().filter(|_| same_rules && expected.term == Some(report.term));
        let last_rule = report.uncounted.no_keys.last().map(|it| it.0).max(report.gaps.last().map(|it| it.0));
        let is_impossible = standing.is_some_and(|standing| standing.version > expected.newest_version)
            || (same_rules && last_rule >= Some(rules.rules().len()))
            || lag_ms < -MAX_LEAD_MS;
        if is_impossible || (!timely && self.confirmed.incarnation != Some(incarnation)) {
            return None;
        }
        let young_before = self.young_since();
        self.edition = report.edition;
        self.follows_term |= expected.term == Some(report.term);
        self.lost_edition = report.edition.filter(|edition| expected.lacks(*edition));
        let alike = report.edition.filter(|it| self.lost_edition.is_none() && expected.lineage.began_as(*it));
        self.alike_since = alike.map_or(self.alike_since, |it| it.since.min(now.tick()));
        (self.spoke_ms, self.input, self.unlinked_ms) = (now.steady_ms, Some(report.input), None);
        // A site also sends routine reports through standbys, to test those links. That is no reason to reroute.
        if via.is_none() || report.standing.as_ref().is_none_or(|sent| sent.complete || sent.wants_ack) {
            self.route.heard(now, via);
        }
        let (mut is_news, known_through) = (self.young_since() != young_before, self.reported.through);
        if same_rules && (timely || report.through >= self.reported.through) {
            // A site says nothing of the keys of a rule that it is filling, or has yet to learn.
            let former = expected.former.renumbering_from(report.rules_digest);
            let unlearnt = former.into_iter().flat_map(|places| places.added(rules.rules().len()));
            let filling = report.gaps.iter().filter(|(_, gaps)| gaps.has(&Caveat::Filling));
            let uncounted = report.uncounted.and_unknown(filling.map(|(rule, _)| *rule).chain(unlearnt));
            is_news = self.reported.uncounted != uncounted;
            self.reported = Reported { uncounted, through: report.through };
        }
        let lacks_rules = !same_rules && self.rules_digest != Some(report.rules_digest);
        self.rules_digest = Some(report.rules_digest);
        if self.confirmed.follow_process(incarnation) | self.log.check(report) | lacks_rules {
            self.probed_ms = None; // The last probe did not bring what it needs.
        }

        // A site that follows no plan of this leader's is heard only so that it can be given one.
        let unplanned = (Floors::Ignore, self.lease.heard_ms.is_none());
        let (floors, in_step) = standing.map_or(unplanned, |standing| self.confirmed.take(standing, timely));
        // A site that does not follow this plan has no floors that could have been missed, unless it follows a later
        // leader's. It must then go on repeating the report until that leader has it.
        let ack = report.standing.as_ref().filter(|it| it.wants_ack && expected.term >= Some(report.term));
        let ack = ack.filter(|sent| standing.is_none() || sent.number <= self.confirmed.number);
        let ack = ack.map(|sent| ToSite::Ack { incarnation, number: sent.number });
        self.goodbye.take_if(|it| it.incarnation != incarnation);
        let is_goodbye = standing.is_some_and(|it| it.is_goodbye);
        if is_goodbye && timely && in_step {
            self.goodbye = Some(Goodbye { incarnation, is_seen: false });
        }
        if timely && !is_goodbye && self.lease.presence == Presence::Absent {
            self.lease.join(now, rules.lease_ms());
            self.probed_ms = None;
        }
        if timely && in_step && (self.lease.is_present() || !is_goodbye) {
            is_news |= self.attend(now, report, expected);
        }
        // The sums in a late report still go into cuts, so its gaps count too, unless a later report has overtaken it.
        let is_latest = match in_step {
            true => timely || report.through >= known_through,
            false => standing.is_some() && report.through > known_through,
        };
        if same_rules && (is_latest || self.disowns_more_rules(report)) {
            is_news |= !Gaps::are_alike(&self.gaps, &report.gaps);
            if *self.gaps != report.gaps {
                self.gaps = report.gaps.clone().into();
            }
        }
        let samples = same_rules && self.lease.heard_ms.is_some();
        let wants_probe = timely && expected.term.is_some() && self.is_unsettled(now, expected);
        Some(Accepted { samples, floors, ack, wants_probe, is_news })
    }

    /// Renews the lease of a site that is in step. True if that makes it present.
    fn attend(&mut self, now: Now, report: &Report, expected: &Expected) -> bool {
        self.lease.renew(now, lag_ms(now, report), expected.rules.lease_ms());
        self.through = self.through.max(report.through);
        let has_arrived = !self.lease.is_present() && self.confirmed.is_up_to_date() && !self.is_held_back;
        if has_arrived {
            self.lease.presence = Presence::Present;
        }
        has_arrived
    }

    /// A site that has followed a lost edit says that it is filling the rules which it defines otherwise. That must be
    /// known before any of its sums are judged.
    fn disowns_more_rules(&self, report: &Report) -> bool {
        let mut filling = report.gaps.iter().filter(|(_, gaps)| gaps.has(&Caveat::Filling));
        self.lost_edition.is_some()
            && filling.any(|(rule, _)| !Gaps::of_rule(&self.gaps, *rule).has(&Caveat::Filling))
    }

    /// Whether it has said that this is wrong with its input, and that it still stands in the way of SAFE.
    pub fn suffers_from(&self, cause: &Caveat) -> bool {
        let mut gaps = self.gaps.iter().flat_map(|(_, gaps)| gaps.iter());
        gaps.any(|gap| gap.cause == *cause && gap.forbids_safe())
    }

    /// The first tick that its input covers, if some rule looks further back.
    pub fn young_since(&self) -> Option<Tick> {
        self.input?.sources.young_since
    }

    /// The last tick of the input that the site itself says is lost.
    pub fn reported_loss(&self) -> Option<Tick> {
        let gaps = self.gaps.iter().flat_map(|(_, gaps)| gaps.iter());
        gaps.filter(|gap| gap.cause == Caveat::LostInput).map(|gap| gap.through).max()
    }

    pub fn addressee(&self, expected: &Expected) -> Addressee {
        let (rules, reach_ticks) = (&expected.rules, expected.reach_ticks);
        let repair = |incarnation| self.log.repair(incarnation, self.reported_loss(), reach_ticks);
        let replaces_edition = self.rules_digest.is_some() && self.lost_edition.is_none();
        Addressee {
            via: self.route.via,
            version: self.confirmed.version,
            needs_rules: self.rules_digest.is_some_and(|digest| digest != rules.digest()),
            has_unknown_rules: self.rules_digest.is_some_and(|digest| !expected.knows(digest)),
            replaces_edition,
            misread_since: self
                .edition
                .and_then(|edition| expected.lineage.misread_since(edition))
                .map(Box::new),
            repair: self.confirmed.incarnation.and_then(repair),
        }
    }

    /// Whether it has just spoken, and lacks something that a probe would bring.
    fn is_unsettled(&self, now: Now, expected: &Expected) -> bool {
        let Addressee { needs_rules, has_unknown_rules, replaces_edition, repair, .. } =
            self.addressee(expected);
        // A site that has yet to confirm the last order may find the edit in that.
        let needs_rules = needs_rules && (has_unknown_rules || self.confirmed.is_up_to_date());
        let needs_edition = replaces_edition
            && self.confirmed.is_up_to_date()
            && self.edition.is_some_and(|edition| Some(edition) != expected.lineage.current());
        let is_behind = self.confirmed.owes_version(now) || self.lease.presence == Presence::Joining;
        self.may_be_probed(now) && (is_behind || needs_rules || needs_edition || repair.is_some())
    }

    /// Whether it is time to ask it for a report.
    pub fn is_overdue(&self, now: Now, patience_for_absent_ms: u64) -> bool {
        let is_owed = self.confirmed.owes_heartbeat(now) || self.confirmed.owes_version(now);
        match self.lease.presence {
            _ if self.identity.is_contested(now) => true,
            Presence::Absent => {
                let patience_ms = if self.was_late { RECHECK_MS } else { patience_for_absent_ms };
                self.probed_ms.is_none_or(|ms| now.steady_ms >= ms + patience_ms)
            }
            // A site whose confirmation came too late to count believes that it is back.
            Presence::Joining => is_owed || self.was_late || self.is_held_back,
            Presence::Present => {
                is_owed || self.unlinked_ms.is_some_and(|ms| now.steady_ms < ms + 2 * PATIENCE_MS)
            }
        }
    }

    /// Whether its route has shown no sign of a fault, and a probe that is lost on it would leave the time for another.
    pub fn has_a_probe_to_spare(&self, now: Now) -> bool {
        let later = Now { steady_ms: now.steady_ms + 2 * PATIENCE_MS, ..now };
        (self.follows_term && self.lease.is_held() && !self.lease.is_ending(later))
            && (self.unlinked_ms.is_none() && !self.identity.is_contested(now))
            && self.probed_ms.is_none_or(|ms| ms < self.spoke_ms)
    }

    pub fn may_be_probed(&self, now: Now) -> bool {
        self.probed_ms.is_none_or(|ms| now.steady_ms >= ms + PATIENCE_MS)
    }
}
