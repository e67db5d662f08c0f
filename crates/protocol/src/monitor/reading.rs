//! From one key's sums and the gaps of their cut to what the incident machine is told.

use std::cell::LazyCell;

use safezone_rules::Rule;
use safezone_zones::{Finding, Undefined};

use super::alert::{CHIEF_PART, HOLDING_PART, Level, Sides};
use super::evidence::excess_under;
use super::presumed::{Absences, Absent, Filling, Lack};
use super::stand_ins::{KeyId, StandIn};
use crate::message::Goal;
use crate::store::{AlertState, Blame, Recovery};
use crate::{Cut, GapKind, Phase, Reason, SiteId, Tick};

/// One key at one round.
pub(super) struct Reading<'a> {
    pub absences: &'a Absences<'a>,
    pub state: &'a AlertState,
    pub key: KeyId,
    pub sums: &'a [i128],
    /// What those say of the rule's limit.
    pub finding: Finding,
    /// A key that no site has heard of is not across, whatever its sums are.
    pub is_known: bool,
    /// The sites that had no room for it.
    pub crowded: &'a [SiteId],
    /// Since when it has been across without records that one of those is known to have had.
    pub turned_away_since: Option<Tick>,
    /// Those that its cut leaves out for maintenance.
    pub excused: &'a [SiteId],
    pub is_whole: bool,
    /// The sites that have not been heard since the store lost the past.
    pub unheard: &'a [SiteId],
    /// An edit that some site has followed. The failing site may be lacking with it.
    pub store_lacks: Option<&'a Reason>,
    /// Its last cut, if this leader has had one.
    pub last: Option<&'a Cut>,
    /// Whether the seen value was back there.
    pub was_back: bool,
    /// The most that a total has been while it was enough without the sites whose shares are unknown.
    pub sufficed: Option<f64>,
}

/// Where sums lie. A rule without groups has no level while it has no value.
fn level(rule: &Rule, sums: &[i128], finding: Finding, has_incident: bool) -> Option<Level> {
    let keeps_firing = || matches!(Goal::limit_for(rule, true).judge(sums), Finding::Across(_));
    match finding {
        Finding::Across(_) => Some(Level::Across),
        Finding::Safe(_) if rule.recover_at.is_some() && keeps_firing() => Some(Level::Between),
        Finding::Safe(_) => Some(Level::Back),
        Finding::Undefined(_) if !rule.is_grouped() => None,
        // A group that has its records and loses its value has not been seen to be back. All of its requests may be failing.
        Finding::Undefined(why) if has_incident && why != Undefined::TooFewRecords => Some(Level::Between),
        Finding::Undefined(_) => Some(Level::Back),
    }
}

impl Reading<'_> {
    pub fn seen(&self) -> Option<Level> {
        match self.level(self.sums) {
            Some(Level::Between | Level::Across) if self.has_no_site() => None,
            Some(_) if !self.is_known => Some(Level::Back),
            seen => seen,
        }
    }

    pub fn sides(&self) -> Sides {
        let (state, seen) = (self.state, self.seen());
        let must_recover = state.incident.is_some() || state.unknown.is_some();
        let may_open =
            self.phase() != Some(Phase::Open) && (seen == Some(Level::Across) || state.opening.is_some());
        let mut sides = Sides::exact(seen);
        if may_open && !(self.is_whole && state.holders.is_empty()) {
            sides.opens = self.opens();
        }
        if must_recover && !self.is_whole {
            let awaits_sites = !self.rule().resolve_on_partial || self.unheard_in_it().next().is_some();
            sides.is_presumed_back = !(self.has_no_site() || (awaits_sites && state.incident.is_some()))
                && self.is_over(GapKind::Unseen);
        }
        // Input that never counted may hold an incident, and may neither delay nor end one.
        if state.incident.is_some() && self.store_lacks.is_some() {
            sides.is_hidden = sides.is_presumed_back;
        } else if state.incident.is_some() && sides.is_presumed_back {
            sides.is_hidden = self.is_hidden_by_a_refusal();
        }
        sides
    }

    /// Whether its incident may be going on in records that a site has turned away.
    pub fn is_hidden_by_a_refusal(&self) -> bool {
        !self.absences.fires_on_silence && self.refusal().is_some() && !self.is_over(GapKind::Refused)
    }

    /// The refused input or the lost edit to name, if that is all that keeps an incident from ending.
    pub fn refusal(&self) -> Option<Reason> {
        let reason = |absent: &Absent<'_>| {
            let Lack::Gaps(gaps) = &absent.lack else { return None };
            let cause = gaps.causes().find(|cause| cause.kind() == GapKind::Refused)?;
            Some((self.blame_of(absent.site), Reason::of_gap(absent.site, cause)))
        };
        let worst = || self.absences.sites.iter().rev().filter_map(reason).max_by_key(|(part, _)| *part);
        self.store_lacks.cloned().or_else(|| Some(worst()?.1))
    }

    pub fn rule(&self) -> &Rule {
        self.absences.rule
    }

    pub fn phase(&self) -> Option<Phase> {
        self.state.incident.map(|incident| incident.phase)
    }

    pub fn level(&self, sums: &[i128]) -> Option<Level> {
        let finding = if sums == self.sums { self.finding } else { self.rule().condition.judge(sums) };
        level(self.rule(), sums, finding, self.state.incident.is_some())
    }

    fn blame_of(&self, site: SiteId) -> u32 {
        self.state.movers.iter().find(|mover| mover.site == site).map_or(0, |mover| mover.part)
    }

    pub fn has_no_site(&self) -> bool {
        self.absences.at_hand().all(|site| self.crowded.contains(&site))
    }

    /// The tick at which its incident opened. Stand-ins do not age after that, so a failing site that goes dark holds it.
    pub fn start(&self) -> Tick {
        self.state.incident.map_or(self.absences.tick, |it| Tick::at(it.started_at_unix_ms) - 1)
    }

    /// The unheard sites that an unknown incident may have spread to: those that were last heard after it had opened.
    pub fn unheard_in_it(&self) -> impl Iterator<Item = SiteId> {
        let unheard = if self.phase() == Some(Phase::Unknown) { self.unheard } else { &[] };
        unheard.iter().copied().filter(|site| !self.absences.get(*site).is_some_and(|it| self.had_left(it)))
    }

    /// Whether a site is missing, and no leader has heard it since its incident opened.
    pub fn had_left(&self, absent: &Absent<'_>) -> bool {
        absent.had_left_by(self.start())
    }

    /// Whether the presumed value without the holders is across, if that can be told.
    pub fn opens(&self) -> Option<bool> {
        let holders = &self.state.holders[..];
        // A key that only its holders knew of is silent everywhere else, and that is no new failure.
        let is_held = self.phase() == Some(Phase::Held) && !holders.is_empty();
        // The last sums of the only sites that know of a key keep its wait going, even if they are all 0.
        let knows = |it: &Absent<'_>| {
            self.is_forgotten()
                && self.absences.stand_in(it, self.key, self.as_at_start(GapKind::Unseen)).is_some()
        };
        let is_presumed = !is_held
            && (self.absences.sites.iter().any(knows)
                || (self.has_no_site() && self.absences.sites.iter().all(|it| self.has_stand_in(it))))
            && self.elsewhere(&[]).is_some_and(|sums| self.level(&sums) == Some(Level::Across));
        if !is_presumed
            && ((self.absences.fires_on_silence && (!self.is_known || is_held))
                || (!self.is_known && self.has_no_site()))
        {
            return (!self.has_lost_sight()).then_some(false).filter(|_| !self.has_no_site());
        }
        // An unknown share may be all that it lacks. A wait that has begun was not put off by it.
        if self.state.opening.is_none()
            && (self.awaits_room() || (self.lacks_a_share() && !self.has_halved()))
        {
            return Some(false);
        }
        let holders = if is_held { holders } else { &[] };
        let sums = self.elsewhere(holders)?;
        let opens = self.level(&sums) == Some(Level::Across)
            && self
                .absences
                .as_if_steady(self.sums)
                .is_none_or(|sums| self.level(&sums) == Some(Level::Across))
            && !self.absences.is_too_young(self.sums)
            && !self.absences.do_floors_cover(self.key, &sums, holders);
        (opens || !self.has_lost_sight()).then_some(opens)
    }

    fn lacks_a_share(&self) -> bool {
        self.absences.fires_on_silence && self.absences.unknown_shares(self.key).next().is_some()
    }

    /// What [`Self::sufficed`] is after this round. A key is looked at only near its limit, where chance may halve it.
    pub fn sufficient(&self) -> Option<f64> {
        (!self.rule().is_keyed() && self.lacks_a_share()).then_some(())?;
        let now = self.finding.value().filter(|_| self.seen() == Some(Level::Back)).map(f64::abs);
        now.into_iter().chain(self.sufficed).reduce(f64::max)
    }

    /// No absence explains such a fall.
    fn has_halved(&self) -> bool {
        let presumed = || self.rule().condition.estimate(&self.elsewhere(&[])?);
        self.sufficed.is_some_and(|most| presumed().is_some_and(|now| now.abs() <= most / 2.0))
    }

    /// Whether a site has gone missing during the wait of `for`, and left nothing to go by. One without which the value
    /// has been across explains no dip.
    fn has_lost_sight(&self) -> bool {
        let Some(since) = self.state.pending_since() else { return false };
        let is_lost = |it: &Absent<'_>| {
            matches!(it.lack, Lack::Missing(left) if left > since)
                && !self.has_stand_in(it)
                && self.last.is_none_or(|cut| self.was_back || cut.covers(it.site))
        };
        self.absences.sites.iter().any(is_lost)
    }

    /// The presumed sums without some sites, as a calm alert would have them.
    pub fn elsewhere(&self, except: &[SiteId]) -> Option<Vec<i128>> {
        let filling = Filling { except, ..self.as_if_calm() };
        Some(self.absences.presume(self.key, &self.absences.without(self.key, self.sums, except)?, filling))
    }

    pub fn as_if_calm(&self) -> Filling<'static> {
        Filling {
            aged_at: self.absences.tick,
            movers: &[],
            up_to: GapKind::Unseen,
            holds: false,
            except: &[],
        }
    }

    pub fn as_at_start(&self, up_to: GapKind) -> Filling<'_> {
        Filling { aged_at: self.start(), movers: &self.state.movers, up_to, holds: true, except: &[] }
    }

    fn has_stand_in(&self, absent: &Absent<'_>) -> bool {
        let has_all_keys = |it: &StandIn| !it.word.may_lack_keys && it.counts_at(self.rule(), self.start());
        (self.absences.fires_on_silence && absent.stand_in.is_some_and(has_all_keys))
            || self.absences.stand_in(absent, self.key, self.as_at_start(GapKind::Refused)).is_some()
    }

    /// Whether the value is back with these gaps filled, and no site at fault is hidden in one.
    pub fn is_over(&self, up_to: GapKind) -> bool {
        let is_back = || {
            let presumed = self.absences.presume(self.key, self.sums, self.as_at_start(up_to));
            self.level(&presumed) == Some(Level::Back)
                && self.level(&self.absences.with_next_batches(self.key, presumed)) == Some(Level::Back)
        };
        (self.is_forgotten() || is_back()) && self.suspects(up_to).is_empty()
    }

    /// Whether records that cannot be seen could take the value across. They only add to a total that is already enough.
    pub fn may_more_records_fail(&self) -> bool {
        let fails_with_more = |nth: usize| {
            let mut sums = self.sums.to_vec();
            sums[nth] = sums[nth].saturating_add(i64::MAX.into());
            self.level(&sums) > Some(Level::Back)
        };
        !self.absences.fires_on_silence
            || self.has_too_few_records()
            || (0..self.sums.len()).any(fails_with_more)
    }

    /// The sites that have gone missing during its incident, and may be at fault for all that is known. Either it has no sums
    /// of theirs, or its key is only forgotten or short of records, which a few records of theirs would undo. They get a lease
    /// to bring those. After that, only the [blamed sites](Self::blamed_sites) hold such a key.
    pub fn unknown_sites(&self) -> impl Iterator<Item = SiteId> {
        let may_fail = LazyCell::new(|| self.may_more_records_fail() && !self.has_mended_in_sight());
        let presumed = || self.absences.presume(self.key, self.sums, self.as_at_start(GapKind::Unseen));
        let is_short =
            LazyCell::new(move || self.has_too_few_records() && self.lacks_only_records(&presumed()));
        // A site on maintenance holds a page only by the records that it is known to have.
        let needs_records =
            move |site: SiteId| self.is_forgotten() || (!self.excused.contains(&site) && *is_short);
        let has_left =
            |it: &&Absent<'_>| self.state.incident.is_some() && it.is_missing() && !self.had_left(it);
        let is_unknown = move |it: &&Absent<'_>| match it.stand_in {
            Some(last) => {
                self.absences.tick < last.since + self.absences.lease_ticks && needs_records(it.site)
            }
            None => self.is_forgotten() || *may_fail,
        };
        self.absences.sites.iter().filter(has_left).filter(is_unknown).map(|it| it.site)
    }

    /// The absent sites that hold its incident whatever the presumed value is.
    pub fn suspects(&self, up_to: GapKind) -> Vec<SiteId> {
        // To have no value is no sign of health while refused records might have given it one.
        let lacks_value =
            up_to == GapKind::Refused && self.state.incident.is_some() && self.finding.value().is_none();
        let refusing = self.absences.sites.iter().filter(|it| lacks_value && it.kind() == GapKind::Refused);
        let may_owe = self.state.incident.is_some() && !self.is_forgotten();
        let debtors = may_owe.then(|| self.absences.debtors(self.key, self.sums, self.as_at_start(up_to)));
        self.blamed_sites(up_to)
            .into_iter()
            .chain(debtors.unwrap_or_default())
            .chain(self.unknown_sites())
            .chain(refusing.map(|it| it.site))
            .collect()
    }

    /// Those that had a part in it, and whose last sums may say too little of that.
    fn blamed_sites(&self, up_to: GapKind) -> Vec<SiteId> {
        let (state, start) = (self.state, self.start());
        let counts = |it: &&Absent<'_>| it.kind() == GapKind::Unseen || up_to == GapKind::Refused;
        let hiding = self
            .absences
            .sites
            .iter()
            .filter(counts)
            .filter(|it| state.incident.is_some() && it.may_hide(start));
        // A held incident from a store that names no holders may be waiting for any site.
        let names_nobody = self.phase() == Some(Phase::Held)
            && state.holders.is_empty()
            && state.movers.is_empty()
            && state.presumed == Recovery::NotBegun;
        let was_in_it = |it: &Absent<'_>| {
            let may_be_unnamed = if let Lack::Missing(left) = it.lack {
                left >= start && !self.had_left(it)
            } else {
                state.movers.is_empty()
            };
            names_nobody || may_be_unnamed || self.blame_of(it.site) > 0
        };
        if self.is_forgotten() || !self.may_more_records_fail() {
            // Absence cannot bring such a value back, but it can take away all the sites that know of a key.
            let may_know = |it: &&Absent<'_>| {
                let word = it.stand_in.map(|stand_in| &stand_in.word);
                word.is_some_and(|word| word.sums.get(self.key).is_some())
                    || self.blame_of(it.site) > 0
                    || (word.is_none_or(|word| word.may_lack_keys || word.tick < start) && was_in_it(it))
            };
            let remembers = |it: &&Absent<'_>| !(self.had_left(it) && self.absences.has_forgotten(it));
            return hiding
                .filter(|_| !self.is_known)
                .filter(may_know)
                .filter(remembers)
                .map(|it| it.site)
                .collect();
        }
        let crowded = || self.crowded.iter().copied().filter(|_| state.incident.is_some());
        // What a site last counted says little of the records that it still refuses.
        let is_refusing = |it: &Absent<'_>| matches!(&it.lack, Lack::Gaps(gaps) if gaps.is_growing());
        let is_outdated =
            |it: &Absent<'_>| is_refusing(it) || it.stand_in.is_some_and(|it| it.word.may_be_outdated);
        let unheard =
            hiding.clone().filter(|it| was_in_it(it) && (is_outdated(it) || !self.has_stand_in(it)));
        let unheard = Vec::from_iter(unheard.map(|it| it.site).chain(crowded()));
        // A page parts from its status only for an excused site's sums, or for the lack of them.
        let movers = hiding.map(|it| it.site).filter(|site| !self.excused.contains(site));
        let movers = Vec::from_iter(movers.filter(|site| self.blame_of(*site) > 0));
        // A key's few records may have moved to any site since the movers were found.
        let sees_nothing = self.has_too_few_records()
            && state.presumed == Recovery::NotBegun
            && (self.was_back || self.last.is_none_or(|cut| unheard.iter().any(|site| cut.covers(*site))));
        let may_be_failing =
            state.movers.is_empty() || sees_nothing || self.part_of(&unheard) >= HOLDING_PART;
        if may_be_failing && !unheard.is_empty() {
            unheard
        } else if self.part_of(&movers) >= CHIEF_PART {
            movers
        } else {
            // A site turns a key away only if it has records of it.
            crowded().collect()
        }
    }

    pub fn has_too_few_records(&self) -> bool {
        self.finding == Finding::Undefined(Undefined::TooFewRecords)
    }

    /// Whether it has too few records, although these sums of it are failing.
    pub fn lacks_only_records(&self, sums: &[i128]) -> bool {
        self.has_too_few_records()
            && excess_under(&self.rule().condition)(sums).is_some_and(|excess| excess > 0.0)
    }

    /// Some sites' part of the move. If they are most of a full list of movers, the unnamed ones are taken to be with them.
    fn part_of(&self, sites: &[SiteId]) -> u32 {
        let parts = || sites.iter().map(|site| self.blame_of(*site)).filter(|part| *part > 0);
        let has_unnamed = self.state.movers.len() >= Blame::NAMED && 2 * parts().count() > Blame::NAMED;
        let unnamed = Blame::WHOLE.saturating_sub(self.state.movers.iter().map(|mover| mover.part).sum());
        parts().sum::<u32>() + if has_unnamed { unnamed } else { 0 }
    }

    /// Whether it is back only because no site at hand knows of it.
    pub fn is_forgotten(&self) -> bool {
        !self.is_known && self.absences.fires_on_silence
    }
}
