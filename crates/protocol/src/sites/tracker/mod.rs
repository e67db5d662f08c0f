//! The fleet as the leader sees it: who is present, who owes a report, and what stands in the way of a whole cut.

mod reports;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use safezone_rules::{Rule, RuleSet};

use super::progress::{Presence, SiteProgress};
use super::{Blindness, Doubts};
use crate::message::LogRepair;
use crate::store::{Fleet, HighWaterMark, Stored};
use crate::timing::{CUT_DEADLINE_MS, PATIENCE_MS, Schedule};
use crate::{Caveat, CoordinatorId, Now, SiteId, SiteView, TICK_MS, Term, Tick};

/// A lease is ended this much early, so that UNCERTAIN is stored by the time it would have ended.
const COMMIT_MS: u64 = 100;

/// A new leader waits only this long, for one question and its repetition, for a site that the last one did not hear
/// either. A whole deadline in each term would add up to more than 3 s.
/// See `a_leader_that_reaches_no_site_gives_way_to_a_standby_that_reaches_some`.
const SECOND_WAIT_MS: u64 = 2 * PATIENCE_MS;

/// A site that is lost this many times…
const FLAPS: usize = 3;

/// …within this long…
const FLAP_SPAN_MS: u64 = 180_000;

/// …is flapping until this long after it was last lost. Its returns are then proved by floors, to save a cut each.
const FLAPPING_MS: u64 = 45_000;

/// No more probes than this are sent within one wait for an answer. Each costs up to two messages on every route. When
/// thousands of sites are late at once, the leader or its network is overloaded, and asking them all again keeps it so.
const MAX_PROBES: usize = 1_000;

/// One candidate's or leader's record of every site.
#[derive(Clone, Debug)]
pub(crate) struct SiteTracker {
    /// By site id. A retired site has none.
    sites: Vec<Option<SiteProgress>>,
    rules: Arc<RuleSet>,
    /// The term that sites are to follow. A candidate has none.
    term: Option<Term>,
    /// The highest version of the plan that any site has been given.
    newest_version: u64,
    /// Until then, a loss is the leader's own doing.
    pardoned_until_ms: u64,
    /// When the last [`MAX_PROBES`] probes were sent, oldest first.
    probes_ms: VecDeque<u64>,
    has_changed: bool,
    has_urgent_marks: bool,
}

/// What an order for one site must take into account.
#[derive(Clone, Debug, Default)]
pub(crate) struct Addressee {
    /// The standby that relays for it.
    pub via: Option<CoordinatorId>,
    /// The version of the plan that it last confirmed.
    pub version: u64,
    /// Whether it is known to follow other rules.
    pub needs_rules: bool,
    pub repair: Option<LogRepair>,
}

/// Changes that come from the leader.
impl SiteTracker {
    /// Every site starts out present, but for those that the last leader found `missing`, which are sorted.
    pub fn new(now: Now, stored: &Stored, missing: &[SiteId]) -> Self {
        let start = |(site, member): (SiteId, &crate::store::Member)| {
            let presence =
                if missing.binary_search(&site).is_ok() { Presence::Absent } else { Presence::Present };
            let mark = stored.marks.get(&site).copied();
            // If others have a mark and this site has none, then no leader has ever heard it.
            let was_silent = mark.map_or(!stored.marks.is_empty(), |mark| mark.is_silent);
            let wait_ms = if was_silent { SECOND_WAIT_MS } else { CUT_DEADLINE_MS };
            // The last leader went without a silent site from a lease after it last heard it, or sooner.
            let lease_ended = mark
                .filter(|mark| mark.is_silent)
                .map(|mark| mark.tick + stored.rules.set.lease_ms() / TICK_MS);
            let away_since = lease_ended.map_or(now.tick(), |tick| tick.min(now.tick())) - 1;
            let mut progress = SiteProgress::new(presence, mark, now.steady_ms + wait_ms);
            progress.away_since = away_since;
            (!member.retired).then_some(progress)
        };
        Self {
            sites: SiteId::number(&stored.fleet.sites).map(start).collect(),
            rules: stored.rules.set.clone(),
            term: None,
            newest_version: 0,
            pardoned_until_ms: 0,
            probes_ms: VecDeque::new(),
            has_changed: true,
            has_urgent_marks: false,
        }
    }

    /// The claim is durable, so sites may now follow this term.
    ///
    /// A candidate may itself have been cut off, and no standby relays for it. So a site that has not answered is
    /// asked once more on every route before it is missed. The simulator's seed 76 shows it.
    pub fn set_claimed(&mut self, now: Now, term: Term) {
        self.term = Some(term);
        for progress in self.sites.iter_mut().flatten() {
            progress.expected_until_ms = progress.expected_until_ms.max(now.steady_ms + SECOND_WAIT_MS);
        }
    }

    pub fn set_fleet(&mut self, now: Now, fleet: &Fleet) {
        let newcomer = SiteProgress::new(Presence::Present, None, now.steady_ms + CUT_DEADLINE_MS);
        self.sites.resize(fleet.sites.len(), Some(newcomer));
        for (progress, member) in self.sites.iter_mut().zip(&fleet.sites) {
            progress.take_if(|_| member.retired);
        }
        self.has_changed = true;
    }

    /// The rules have changed, and every site is about to be told.
    pub fn set_rules(&mut self, now: Now, rules: &Arc<RuleSet>) {
        let is_new = rules.digest() != self.rules.digest();
        let place = |old: &Rule| rules.rules().iter().position(|new| new.fingerprint == old.fingerprint);
        let places: Vec<_> = self.rules.rules().iter().map(place).collect();
        for progress in self.sites.iter_mut().flatten().filter(|_| is_new) {
            (progress.version, progress.caveats) = (0, Vec::new());
            progress.reported.renumber(&places);
            // A site may have been silent for longer than a lease that is shorter than the one it knew. It gets the
            // time to answer. See `shortening_the_lease_loses_no_healthy_site`.
            let shortened_ms = progress.heard_ms.unwrap_or(0) + rules.lease_ms();
            let grace_ms = now.steady_ms + CUT_DEADLINE_MS;
            progress.lease_end_ms = progress.lease_end_ms.min(shortened_ms.max(grace_ms));
        }
        (self.rules, self.has_changed) = (rules.clone(), true);
    }

    /// A site must follow this version of the plan, and say so by `confirm_by_ms` on the steady clock. Call it for
    /// an absent site too: it cannot be present again until it has confirmed.
    pub fn require(&mut self, site: SiteId, version: u64, confirm_by_ms: u64) {
        self.newest_version = self.newest_version.max(version);
        if let Some(progress) = self.get_mut(site) {
            progress.owed_version = version;
            progress.confirm_by_ms = if progress.presence == Presence::Absent { 0 } else { confirm_by_ms };
        }
    }

    pub fn probe_sent(&mut self, now: Now, site: SiteId) {
        let is_claimed = self.term.is_some();
        if let Some(progress) = self.get_mut(site) {
            (progress.probed_ms, progress.was_late) = (Some(now.steady_ms), false);
            // No standby relays an answer to a candidate.
            if is_claimed {
                progress.identity.note_probe(now);
            }
        }
        self.probes_ms.push_back(now.steady_ms);
        self.probes_ms.drain(..self.probes_ms.len().saturating_sub(MAX_PROBES));
    }

    /// There is a new way to reach sites, so the absent need not wait their turn to be probed.
    pub fn probe_absent(&mut self) {
        let absent = self.sites.iter_mut().flatten().filter(|site| site.presence == Presence::Absent);
        absent.for_each(|progress| progress.probed_ms = None);
    }

    /// A site that has not answered an `earlier` tracker of the same coordinator gets no second deadline.
    pub fn keep_waiting(&mut self, earlier: &Self) {
        for site in earlier.present().filter(|site| !earlier.has_heard(*site)) {
            if let (Some(progress), Some(earlier)) = (self.get_mut(site), earlier.get(site)) {
                progress.expected_until_ms = earlier.expected_until_ms.min(progress.expected_until_ms);
            }
        }
    }

    /// The leader has been paused. Leases that end before it can have heard the sites again do not count as flaps.
    pub fn pardon(&mut self, now: Now) {
        self.pardoned_until_ms = now.steady_ms + CUT_DEADLINE_MS;
    }

    /// Makes missing the sites whose lease is about to end, and returns them.
    pub fn expire_leases(&mut self, now: Now) -> Vec<SiteId> {
        let has_ended = |progress: &SiteProgress| match progress.heard_ms {
            Some(_) => now.steady_ms + COMMIT_MS >= progress.lease_end_ms,
            None => now.steady_ms >= progress.expected_until_ms,
        };
        let ended = self.matching(|progress| progress.presence != Presence::Absent && has_ended(progress));
        let ended: Vec<SiteId> = ended.collect();
        ended.iter().for_each(|site| self.lose(now, *site));
        ended
    }

    /// Makes a site missing, because a cut has waited for it until the deadline.
    pub fn lose(&mut self, now: Now, site: SiteId) {
        let is_pardoned = now.steady_ms < self.pardoned_until_ms;
        let Some(progress) = self.get_mut(site) else { return };
        if progress.presence == Presence::Present && progress.heard_ms.is_some() && !is_pardoned {
            progress.losses_ms.push(now.steady_ms);
            progress.losses_ms.drain(..progress.losses_ms.len().saturating_sub(FLAPS));
        }
        if progress.presence == Presence::Present
            && (progress.heard_ms.is_some() || progress.away_since == Tick(0))
        {
            progress.away_since = now.tick() - 1;
        }
        (progress.presence, progress.probed_ms) = (Presence::Absent, None);
        self.has_changed = true;
    }

    /// Whether any site's presence, caveats, log or process has changed since this was last asked.
    pub fn take_changed(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    /// Whether the marks have news that should be stored at once.
    pub fn take_urgent_marks(&mut self) -> bool {
        std::mem::take(&mut self.has_urgent_marks)
    }
}

/// Questions. Those that take `sites` are about any subset of the fleet, and pass over retired sites.
impl SiteTracker {
    /// The sites that have not been retired.
    pub fn members(&self) -> impl Iterator<Item = SiteId> {
        self.matching(|_| true)
    }

    /// The sites that cuts and proofs cover.
    pub fn present(&self) -> impl Iterator<Item = SiteId> {
        self.matching(|progress| progress.presence == Presence::Present)
    }

    pub fn is_present(&self, site: SiteId) -> bool {
        self.get(site).is_some_and(|progress| progress.presence == Presence::Present)
    }

    /// The tick since which a site that is not present has been missing, at the latest.
    pub fn away_since(&self, site: SiteId) -> Tick {
        self.get(site).map(|progress| progress.away_since).unwrap_or_default()
    }

    /// Whether orders go to a site: it is present, or on its way back.
    pub fn is_attending(&self, site: SiteId) -> bool {
        self.get(site).is_some_and(|progress| progress.presence != Presence::Absent)
    }

    /// When a site last said anything, however late, on the steady clock.
    pub fn spoke_ms(&self, site: SiteId) -> u64 {
        self.get(site).map_or(0, |progress| progress.spoke_ms)
    }

    /// Whether a valid report of a site has come in this term or candidacy.
    pub fn has_heard(&self, site: SiteId) -> bool {
        self.get(site).is_some_and(|progress| progress.heard_ms.is_some())
    }

    /// The sites to probe now, on every route: those that owe a heartbeat or a confirmation, and those that are
    /// `late` for a cut, unless they have only just been probed.
    pub fn due_probes(&self, now: Now, late: impl IntoIterator<Item = SiteId>) -> Vec<SiteId> {
        let patience_ms = Schedule::set_by(&self.rules).heartbeat_ticks * TICK_MS;
        let overdue = self.matching(|progress| self.term.is_some() && progress.is_overdue(now, patience_ms));
        let may_be_probed = |site: &SiteId| self.get(*site).is_some_and(|site| site.may_be_probed(now));
        let mut due: Vec<SiteId> = overdue.chain(late).filter(may_be_probed).collect();
        due.sort_unstable();
        due.dedup();
        let spare = self.spare_probes(now);
        if due.len() > spare {
            // A site that is present may be holding up a cut, so it comes before those that are missing.
            due.sort_by_key(|site| {
                (!self.is_present(*site), self.get(*site).and_then(|site| site.probed_ms))
            });
            due.truncate(spare);
        }
        due
    }

    /// How many probes may be sent now.
    fn spare_probes(&self, now: Now) -> usize {
        let answered = self.probes_ms.partition_point(|sent_ms| sent_ms + PATIENCE_MS <= now.steady_ms);
        MAX_PROBES - (self.probes_ms.len() - answered)
    }

    pub fn addressee(&self, site: SiteId) -> Addressee {
        let Some(progress) = self.get(site) else { return Addressee::default() };
        let admits = !progress.caveats.is_empty();
        let reach_ticks = self.rules.rules().iter().map(Rule::reach_ticks).max().unwrap_or(0);
        let repair = progress.incarnation.and_then(|id| progress.log.repair(id, admits, reach_ticks));
        Addressee {
            via: progress.route.via,
            version: progress.version,
            needs_rules: progress.rules_digest.is_some_and(|digest| digest != self.rules.digest()),
            repair,
        }
    }

    /// When the first lease among the present `sites` ends, on the steady clock.
    pub fn lease_end_ms(&self, sites: impl IntoIterator<Item = SiteId>) -> Option<u64> {
        self.leased(sites).map(|progress| progress.lease_end_ms).min()
    }

    /// The tick through which all of the present `sites` have confirmed their checks.
    pub fn checked_through(&self, sites: impl IntoIterator<Item = SiteId>) -> Option<Tick> {
        self.leased(sites).map(|progress| progress.through).min()
    }

    pub fn doubts(&self, now: Now, sites: impl IntoIterator<Item = SiteId>) -> Doubts {
        let mut doubts = Doubts::default();
        for (site, progress) in sites.into_iter().filter_map(|site| Some((site, self.get(site)?))) {
            doubts.loss = doubts.loss.max(progress.log.lost_through().map(|tick| (tick, site)));
            doubts.duplicate = doubts
                .duplicate
                .or(progress.identity.has_duplicate(now, self.rules.lease_ms()).then_some(site));
            doubts.flapping = doubts.flapping.or(is_flapping(now, &progress.losses_ms).then_some(site));
            if progress.presence == Presence::Present {
                progress.caveats.iter().for_each(|(rule, caveat)| doubts.add_caveat(site, *rule, caveat));
            } else {
                doubts.missing.push(site);
            }
        }
        doubts
    }

    /// Brings `blindness` up to date with what the `present` sites have said.
    pub fn update_blindness(&self, now: Now, blindness: &mut Blindness, present: &[SiteId]) {
        blindness.update(now, present.iter().filter_map(|site| Some((*site, &self.get(*site)?.reported))));
    }

    pub fn marks(&self, now: Now) -> BTreeMap<SiteId, HighWaterMark> {
        let mark = |site| {
            let progress = self.get(site)?;
            // A process that is not believed yet does speak, and the next leader must have the time to believe it.
            let speaks = self.has_heard(site) || progress.identity.is_contested(now);
            Some((site, HighWaterMark { is_silent: !self.is_present(site) || !speaks, ..progress.mark()? }))
        };
        self.members().filter_map(mark).collect()
    }

    /// Every member, for the fleet view. `records` counts a site's window.
    pub fn views(&self, now: Now, records: impl Fn(SiteId) -> u64) -> Vec<SiteView> {
        let view = |site| {
            let progress = self.get(site)?;
            let mut caveats = progress.caveats.iter().map(|(_, caveat)| caveat);
            Some(SiteView {
                site,
                present: progress.presence == Presence::Present,
                duplicate: progress.identity.has_duplicate(now, self.rules.lease_ms()),
                fault: caveats.find(|it| matches!(it, Caveat::LostInput | Caveat::InputBlocked)).cloned(),
                is_mostly_late: progress.reported.uncounted.is_mostly_late,
                silent_ms: progress.heard_ms.map(|ms| now.steady_ms.saturating_sub(ms)),
                lag_ms: progress.lag_ms,
                input: progress.input,
                via: progress.route.via,
                log: progress.log.mark().map(|mark| mark.log),
                position: progress.log.mark().map_or(0, |mark| mark.position),
                records: records(site),
            })
        };
        self.members().filter_map(view).collect()
    }

    fn get(&self, site: SiteId) -> Option<&SiteProgress> {
        self.sites.get(site.index())?.as_ref()
    }

    fn get_mut(&mut self, site: SiteId) -> Option<&mut SiteProgress> {
        self.sites.get_mut(site.index())?.as_mut()
    }

    fn matching(&self, test: impl Fn(&SiteProgress) -> bool) -> impl Iterator<Item = SiteId> {
        SiteId::number(&self.sites)
            .filter_map(move |(site, progress)| test(progress.as_ref()?).then_some(site))
    }

    fn leased(&self, sites: impl IntoIterator<Item = SiteId>) -> impl Iterator<Item = &SiteProgress> {
        let holds_lease =
            |site: &&SiteProgress| site.presence == Presence::Present && site.heard_ms.is_some();
        sites.into_iter().filter_map(|site| self.get(site)).filter(holds_lease)
    }
}

fn is_flapping(now: Now, losses_ms: &[u64]) -> bool {
    matches!(*losses_ms, [first, .., last]
        if losses_ms.len() == FLAPS && last - first <= FLAP_SPAN_MS && now.steady_ms < last + FLAPPING_MS)
}
