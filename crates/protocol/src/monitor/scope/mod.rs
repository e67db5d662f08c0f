//! A set of sites that alerts are about, and which of them are here.

mod latecomers;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use safezone_rules::Rule;

use crate::message::RuleIndex;
use crate::message::renumbering::Renumbering;
use crate::sites::{Blindness, Departure, Doubts, SiteTracker};
use crate::store::Fleet;
use crate::timing::{CUT_DEADLINE_MS, MAX_ROUND_TRIP_MS, PROMISE_MS};
use crate::{Caveat, Cut, Gap, Gaps, Inputs, Now, Reason, SiteId, TICK_MS, Tick};

/// Sites dial again within half a second of each other, and are present two round trips later.
const RETURN_MS: u64 = 500 + 2 * MAX_ROUND_TRIP_MS;

/// If most sites were missing, the fault was probably at the leader's end, and each returns when its TCP next tries. This
/// leaves the time for a cut and a page within 3 s of a site's return.
const NEXT_RETURN_MS: u64 = 1_200;

/// However many sites return, they hold off a partial finding for no longer than this.
const LONGEST_HEALING_MS: u64 = 10_000;

/// A spell in which the sites that are missing are expected to follow one that has returned.
#[derive(Clone, Debug)]
struct Healing {
    /// On the steady clock.
    ms: Range<u64>,
    /// The fewest sites that a return has left missing in it.
    fewest_missing: usize,
}

/// The whole fleet, or the sites that a rule's `sites` and `by` select. All lists are sorted.
#[derive(Clone, Debug)]
pub(crate) struct Scope {
    /// Its place among the leader's scopes. Rules over the same sites share one.
    pub id: usize,
    pub fleet: Arc<Fleet>,
    /// Each member is present, missing or excluded.
    pub members: Vec<SiteId>,
    pub present: Vec<SiteId>,
    pub missing: Vec<SiteId>,
    /// The members that are away with an operator's leave.
    pub excluded: Vec<SiteId>,
    /// Every member that is missing or excluded has been so since this tick, at the latest.
    pub away_since: Tick,
    /// The same for each one that is missing.
    missing_since: Vec<Tick>,
    /// And for each one that is excluded.
    excluded_since: BTreeMap<SiteId, Tick>,
    departures: Vec<Option<Departure>>,
    /// How each member last left, if it was on maintenance by then.
    excused_departures: BTreeMap<SiteId, Departure>,
    /// Whether the leader goes by a clock that no other node has confirmed.
    pub is_time_presumed: bool,
    /// The last tick at which each member may have been excluded.
    last_excluded: BTreeMap<SiteId, Tick>,
    /// When each member last returned after it was missing, or else last started.
    last_returned: BTreeMap<SiteId, Tick>,
    /// The members that are on maintenance, whether or not they are away.
    on_maintenance: Vec<SiteId>,
    /// Whether it has no site at hand, and some other site of the fleet is present.
    pub are_others_heard: bool,
    /// The sites that have lately returned while others are away.
    came_back: BTreeMap<SiteId, latecomers::PastAbsence>,
    /// The last spell in which sites were expected back.
    healing: Option<Healing>,
    doubts: Doubts,
    blindness: Blindness,
}

impl Scope {
    pub fn new(id: usize, fleet: Arc<Fleet>, members: Vec<SiteId>) -> Self {
        let (present, missing, excluded, away_since, last_excluded, doubts, blindness) = Default::default();
        Self {
            id,
            fleet,
            members,
            present,
            missing,
            excluded,
            away_since,
            missing_since: Vec::new(),
            excluded_since: BTreeMap::new(),
            departures: Vec::new(),
            excused_departures: BTreeMap::new(),
            last_excluded,
            on_maintenance: Vec::new(),
            are_others_heard: false,
            last_returned: BTreeMap::new(),
            is_time_presumed: false,
            came_back: BTreeMap::new(),
            healing: None,
            doubts,
            blindness,
        }
    }

    /// Goes on from the scope of the same sites before an edit.
    pub fn go_on_from(&mut self, old: &Self, places: &Renumbering) {
        *self = Self { id: self.id, fleet: self.fleet.clone(), ..old.clone() };
        self.blindness.renumber(places);
    }

    /// Looks at the sites again. True if any has come or gone.
    pub fn refresh(&mut self, now: Now, sites: &SiteTracker) -> bool {
        self.note_latecomers(now, sites);
        // A maintenance that may be over excuses nobody.
        let latest_ms = now.unix_ms.saturating_add(sites.time_lag_ms);
        let has_leave = |site: &SiteId| self.fleet.sites[site.index()].maintenance_at(latest_ms).is_some();
        let (present, away): (Vec<SiteId>, Vec<SiteId>) =
            self.members.iter().partition(|site| sites.is_present(**site));
        let (excluded, missing): (Vec<SiteId>, Vec<SiteId>) = away.iter().copied().partition(has_leave);
        let excused = excluded.iter().map(|site| self.fleet.sites[site.index()].excused_since);
        // A wrong clock may have dated a leave well in the future.
        let excused = excused.filter(|since| *since <= now.tick() + PROMISE_MS / TICK_MS);
        self.away_since =
            away.iter().map(|site| sites.away_since(*site)).chain(excused).max().unwrap_or_default();
        self.missing_since = missing.iter().map(|site| sites.away_since(*site)).collect();
        self.excluded_since = excluded.iter().map(|site| (*site, sites.away_since(*site))).collect();
        let may_others_follow = self.may_others_follow(sites);
        self.departures = missing.iter().map(|site| sites.departure(*site)).collect();
        for &site in &excluded {
            let since = self.fleet.sites[site.index()].excused_since;
            // One that is on its way back when it is excused has not been given up.
            let known = self.excused_departures.get(&site).map(|it| it.missed);
            // Nor has one that a new leader was still expecting, whose absence is dated from the takeover.
            let was_expected = self.present.binary_search(&site).is_ok() && sites.is_inherited(site);
            // A departure is dated by the last tick that had ended, and a leave by the one in which it began.
            // So those two do not say which came first, but a site that was never seen missing was excused first.
            let was_present = self.present.binary_search(&site).is_ok();
            let is_awaited = |it: &Departure| {
                it.missed > since
                    || (was_present && it.missed + 1 >= since)
                    || known == Some(it.missed)
                    || sites.is_attending(site)
                    || was_expected
            };
            match sites.departure(site).filter(is_awaited) {
                Some(departure) => self.excused_departures.insert(site, departure),
                None => self.excused_departures.remove(&site),
            };
        }
        self.doubts = sites.doubts(now, present.iter().chain(&missing).copied());
        sites.update_blindness(now, &mut self.blindness, &present);
        self.last_excluded.extend(self.excluded.iter().chain(&excluded).map(|site| (*site, now.tick() - 1)));
        for &site in &present {
            let (boot, was_missing) = (sites.boot_tick(site), self.missing.binary_search(&site).is_ok());
            let has_restarted = now.tick().since(boot) <= PROMISE_MS / TICK_MS;
            if has_restarted || was_missing {
                self.last_returned
                    .insert(site, if has_restarted { boot.min(now.tick()) } else { now.tick() });
            }
        }
        self.on_maintenance = self.members.iter().copied().filter(has_leave).collect();
        self.are_others_heard = present.is_empty() && sites.members().any(|site| sites.is_present(site));
        let has_changed = present != self.present;
        if self.missing.iter().any(|site| sites.is_present(*site)) && !missing.is_empty() {
            self.note_return(now, missing.len(), may_others_follow);
        } else if missing.is_empty() {
            // All have returned, so the next fault gets a spell of its own.
            self.healing.take_if(|spell| spell.ms.end <= now.steady_ms);
        }
        (self.present, self.missing, self.excluded) = (present, missing, excluded);
        self.admit_latecomers(now);
        has_changed
    }

    /// The leader has woken, or a site has returned while most were missing. The others get the time to answer.
    ///
    /// Spells are 3 s apart, so sites that keep coming and going cannot hold off a partial finding.
    pub fn expect_returns(&mut self, now: Now) {
        if self.healing.as_ref().is_none_or(|spell| now.steady_ms >= spell.ms.end + PROMISE_MS) {
            let ms = now.steady_ms..now.steady_ms + RETURN_MS;
            self.healing = Some(Healing { ms, fewest_missing: usize::MAX });
        }
    }

    /// Whether a site that is still missing may have the same fault as one that has just returned. It does not if that one was
    /// heard after it had been missed.
    fn may_others_follow(&self, sites: &SiteTracker) -> bool {
        let departures = |has_returned: bool| {
            let all = self.missing.iter().zip(&self.departures);
            all.filter(move |(site, _)| sites.is_present(**site) == has_returned).map(|(_, it)| *it)
        };
        // One that is cut off only one way is still heard.
        let heard = departures(true)
            .map(|it| it.map(|it| it.heard.min(it.missed - CUT_DEADLINE_MS / TICK_MS)))
            .min()
            .flatten();
        departures(false).any(|it| it.is_none_or(|it| heard <= Some(it.missed)))
    }

    /// A site has returned, and leaves so many `missing`. A spell goes on for as long as ever fewer are.
    /// See `sites_that_return_over_a_second_apart_do_not_page_by_themselves`.
    fn note_return(&mut self, now: Now, missing: usize, may_others_follow: bool) {
        // While most sites are at hand, their finding is as good as it was before the return, and must not wait. On a lossy
        // network some site is always returning.
        // See `a_fleet_outlives_the_links_that_heavy_loss_ends_and_its_lateness_is_counted`.
        if self.missing.len() > self.present.len() && may_others_follow {
            self.expect_returns(now);
        }
        if let Some(Healing { ms, fewest_missing }) = &mut self.healing
            && now.steady_ms < ms.end
            && missing < *fewest_missing
        {
            *fewest_missing = missing;
            ms.end = (now.steady_ms + NEXT_RETURN_MS).min(ms.start + LONGEST_HEALING_MS);
        }
    }

    /// Whether the sites that are missing have yet to have the time to answer. The first few to return after a fault in the
    /// network may well be across by themselves. See `the_first_sites_to_return_do_not_page_by_themselves`.
    pub fn is_healing(&self, now: Now) -> bool {
        !self.missing.is_empty() && self.healing.as_ref().is_some_and(|spell| now.steady_ms < spell.ms.end)
    }

    /// Goes on expecting the sites that `old` did before an edit.
    pub fn keep_healing(&mut self, old: &Self) {
        self.healing.clone_from(&old.healing);
    }

    /// The last tick at which a member that is present did not count, as it was away for maintenance.
    pub fn returned(&self) -> Tick {
        let of_present =
            self.last_excluded.iter().filter(|(site, _)| self.present.binary_search(site).is_ok());
        of_present.map(|(_, tick)| *tick).max().unwrap_or_default()
    }

    /// The last tick at which a site returned.
    pub fn last_return(&self) -> Tick {
        self.last_returned.values().copied().max().unwrap_or_default()
    }

    /// The sites that returned after `tick`, or under a second before it, each with when it did.
    pub fn returning(&self, tick: Tick) -> Vec<(SiteId, Tick)> {
        let recent = self.last_returned.iter().filter(|(_, returned)| tick < **returned + 1_000 / TICK_MS);
        recent.map(|(site, returned)| (*site, *returned)).collect()
    }

    /// The members that were excluded so lately that a new monitor could look back to then.
    pub fn lately_excluded(&self, now: Now) -> impl Iterator<Item = SiteId> {
        let since = now.tick() - PROMISE_MS / TICK_MS;
        self.last_excluded.iter().filter(move |(_, tick)| **tick >= since).map(|(site, _)| *site)
    }

    /// Goes on from what [`Self::lately_excluded`] gave before an edit or a takeover.
    pub fn note_excluded(&mut self, now: Now, sites: impl Iterator<Item = SiteId>) {
        self.last_excluded.extend(sites.map(|site| (site, now.tick() - 1)));
    }

    /// The site by which the read lease names it. The next leader may know of a change of labels that the lease does not,
    /// so it is one that the last such change left alone if there is any.
    pub fn name(&self) -> Option<SiteId> {
        self.members.iter().copied().min_by_key(|site| self.fleet.former.contains_key(site))
    }

    /// Whether it has no site to wait for: it has none at all, or all are away for maintenance.
    pub fn has_no_site(&self) -> bool {
        self.present.is_empty() && self.missing.is_empty()
    }

    /// Whether anybody vouches for the tick of a cut. A lone coordinator that has heard no site may be days ahead, and a cut
    /// that it named would then seem newer than all that follow.
    pub fn can_date(&self, cut: &Cut) -> bool {
        !(self.is_time_presumed && cut.inputs.is_empty())
    }

    /// Why no cut at `tick` could give a rule the status SAFE or FIRING.
    pub fn doubt(&self, index: RuleIndex, rule: &Rule, tick: Tick) -> Option<Reason> {
        let why = if self.members.is_empty() { Reason::NoSites } else { Reason::Maintenance };
        let behind =
            self.doubts.ahead.filter(|_| self.may_differ_in_lost_edit(rule)).map(Reason::StoreBehind);
        self.has_no_site()
            .then_some(why)
            .or(behind)
            .or_else(|| self.doubts.reason(index, rule.reach_ticks(), tick))
    }

    /// Why a rule cannot be SAFE, although its findings can be whole and can fire.
    pub fn blindness(&self, index: RuleIndex) -> Option<Reason> {
        self.doubts.refusal(index).or(self.blindness.keyless_site(index).map(Reason::NoKeys))
    }

    /// See [`Doubts::missing_past`].
    pub fn missing_past(&self, rule: &Rule, tick: Tick) -> Option<Reason> {
        self.doubts.missing_past(rule, tick)
    }

    /// See [`Doubts::lack_some_past`].
    pub fn lacks_some_past(&self, rule: &Rule, tick: Tick) -> bool {
        self.doubts.lack_some_past(rule, tick)
    }

    /// All that its sites show to be wrong for a rule.
    pub fn reasons(&self, index: RuleIndex, rule: &Rule) -> impl Iterator<Item = Reason> {
        self.doubts.reasons(index).chain(self.reported_blind_spot(index, rule))
    }

    /// A site that has followed an edit which the store lacks.
    pub fn site_ahead(&self) -> Option<SiteId> {
        self.doubts.ahead
    }

    /// Whether a rule's sites, or the table that gives its limits, may differ in an edit that the store lacks.
    fn may_differ_in_lost_edit(&self, rule: &Rule) -> bool {
        let Doubts { may_lack_rows, fleet_loss, .. } = self.doubts;
        (may_lack_rows && rule.has_own_limits()) || fleet_loss.touches(rule, !self.excluded.is_empty())
    }

    /// Whether a rule's crossings are unconfirmed for that reason. One site's word is not enough, or a single site could keep
    /// every rule from paging.
    pub fn rests_on_lost_edit(&self, rule: &Rule) -> bool {
        self.doubts.is_loss_believed && self.may_differ_in_lost_edit(rule)
    }

    /// The tick since which a site has been missing, at the latest, if it is.
    pub fn missing_since(&self, site: SiteId) -> Option<Tick> {
        self.missing.binary_search(&site).ok().map(|nth| self.missing_since[nth])
    }

    /// The same, or since when it has been excluded, unless it left on maintenance after `long_ago` and may only be restarting.
    pub fn gone_since(&self, site: SiteId, long_ago: Tick) -> Option<Tick> {
        let is_gone = self.excused_departure(site).is_none_or(|it| it.missed <= long_ago);
        self.missing_since(site).or(self.excluded_since.get(&site).copied().filter(|_| is_gone))
    }

    /// When a site left, if it is missing and any leader has heard it.
    pub fn departure(&self, site: SiteId) -> Option<Departure> {
        self.departures[self.missing.binary_search(&site).ok()?]
    }

    /// When an excluded site left, if it was on maintenance by then. To excuse one that is missing already is to give it up.
    pub fn excused_departure(&self, site: SiteId) -> Option<Departure> {
        self.excused_departures.get(&site).copied().filter(|_| self.excluded.binary_search(&site).is_ok())
    }

    pub fn is_on_maintenance(&self, site: SiteId) -> bool {
        self.on_maintenance.binary_search(&site).is_ok()
    }

    /// See [`Doubts::may_be_of_an_old_copy`].
    pub fn may_be_of_an_old_copy(&self, inputs: &Inputs, tick: Tick) -> bool {
        self.doubts.may_be_of_an_old_copy(inputs, tick)
    }

    /// See [`Doubts::last_losses`].
    pub fn last_loss(&self, site: SiteId) -> Option<Tick> {
        self.doubts.last_losses.get(&site).copied()
    }

    /// See [`Doubts::lost_through`].
    pub fn lost_through(&self, site: SiteId) -> Option<Tick> {
        self.doubts.lost_through(site)
    }

    /// The present sites whose sums for a rule have gaps at `tick`.
    pub fn gaps(&self, index: RuleIndex, rule: &Rule, tick: Tick) -> BTreeMap<SiteId, Gaps> {
        let mut gaps = self.doubts.gaps(index, rule, tick);
        if self.blindness.keyless_site(index).is_some() {
            let gap = Gap { is_growing: true, ..Gap::up_to(Caveat::AbsentField(String::new()), tick) };
            for site in &self.present {
                gaps.entry(*site).or_default().add(gap.clone());
            }
        }
        gaps
    }

    /// What the sites that are present say that a rule cannot see, whatever has become of the others. It decides no status.
    pub fn reported_blind_spot(&self, index: RuleIndex, rule: &Rule) -> Option<Reason> {
        // A site that is missing may be the one with the keys.
        let keyless = self.blindness.keyless_site(index).filter(|_| self.missing.is_empty());
        let crowded =
            self.crowded_site(index, rule).map(|site| Reason::Incomplete(site, Caveat::TooManyGroups));
        self.doubts.absent_field(index).or(keyless.map(Reason::NoKeys)).or(crowded)
    }

    /// See [`Blindness::awaits_reports`].
    pub fn may_turn_blind(&self) -> bool {
        self.blindness.awaits_reports()
    }

    /// Whether some site has a rule's records without a key, and none is known to have a key.
    pub fn may_lack_keys(&self, index: RuleIndex) -> bool {
        self.blindness.is_confirmed(index).is_some()
    }

    /// See [`Blindness::confirm`].
    pub fn confirm_keyless(&mut self, index: RuleIndex) {
        self.blindness.confirm(index);
    }

    /// A rule that an edit leaves alone keeps its statuses, so it must stay as blind as it was.
    pub fn keep_blindness(&mut self, index: RuleIndex, old: &Self, old_index: RuleIndex) {
        self.blindness.keep(index, &old.blindness, old_index);
    }

    /// The last leader found that records reach this site for a rule, and that none has a key.
    pub fn assume_keyless(&mut self, now: Now, index: RuleIndex, site: SiteId) {
        self.blindness.assume(now, index, site);
    }

    /// A site that has no room for some of a rule's keys. The others are still watched.
    pub fn crowded_site(&self, index: RuleIndex, rule: &Rule) -> Option<SiteId> {
        // Only its stream says whether a full site lacks any of those.
        self.doubts.crowded_site(index).filter(|_| !rule.watches_only_listed())
    }

    /// Whether some site is still filling a rule's window from its log.
    pub fn is_filling(&self, index: RuleIndex) -> bool {
        self.doubts.is_filling(index)
    }

    /// Whether some site keeps dropping out.
    pub fn is_flapping(&self) -> bool {
        self.doubts.flapping.is_some()
    }
}

#[cfg(test)]
impl Scope {
    /// Has these members be missing, these be away on maintenance since before they left, and the others be present.
    pub(super) fn set_away(
        &mut self,
        missing: impl Iterator<Item = (SiteId, Departure)>,
        excused: impl Iterator<Item = (SiteId, Departure)>,
    ) {
        (self.missing, self.departures) = missing.map(|(site, it)| (site, Some(it))).unzip();
        self.missing_since = self.departures.iter().flatten().map(|it| it.missed).collect();
        self.excused_departures = excused.collect();
        self.excluded = self.excused_departures.keys().copied().collect();
        self.on_maintenance.clone_from(&self.excluded);
        let is_present = |site: &SiteId| !self.missing.contains(site) && !self.excluded.contains(site);
        self.present = self.members.iter().copied().filter(is_present).collect();
    }
}
