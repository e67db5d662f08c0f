//! From one key's sums and the gaps of their cut to what the incident machine is told.

use safezone_rules::Rule;
use safezone_zones::{Condition, Finding, Limit, Undefined};

use super::alert::{CHIEF_PART, HOLDING_PART, Hold, Level, Sides};
use super::presumed::{Absences, Absent, Filling, Lack};
use super::stand_ins::KeyId;
use crate::message::Goal;
use crate::store::{AlertState, Blame, Recovery};
use crate::timing::PROMISE_MS;
use crate::{Cut, GapKind, Phase, Reason, SiteId, TICK_MS, Tick};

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
    pub is_whole: bool,
    /// The sites that have not been heard since the store lost the past.
    pub unheard: &'a [SiteId],
    /// An edit that some site has followed. The failing site may be lacking with it.
    pub store_lacks: Option<&'a Reason>,
    /// Its last cut, if this leader has had one.
    pub last: Option<&'a Cut>,
    /// Whether the seen value was back there.
    pub was_back: bool,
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

/// How far the value of some sums lies beyond the limit, however few their records are.
fn excess_under(rule: &Rule) -> impl Fn(&[i128]) -> Option<f64> {
    let condition = Condition { min_records: 0, ..rule.condition.clone() };
    let sign = if matches!(condition.limit, Limit::Above(_)) { 1.0 } else { -1.0 };
    move |sums| Some(sign * (condition.estimate(sums)? - condition.limit.threshold()))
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
        } else if state.incident.is_some()
            && !self.absences.fires_on_silence
            && sides.is_presumed_back
            && self.refusal().is_some()
        {
            sides.is_hidden = !self.is_over(GapKind::Refused);
        }
        sides
    }

    /// What the gaps mean for its incident, given its sides.
    pub fn hold(&self, sides: Sides) -> Hold {
        let (state, is_back) = (self.state, sides.seen == Some(Level::Back));
        let Some(phase) = self.phase() else { return Hold::default() };
        let mut hold = Hold::default();
        if is_back || phase == Phase::Held {
            let named = state.holders.iter().copied().chain(state.movers.iter().map(|it| it.site));
            hold.complete = named.filter(|site| self.is_complete(*site)).collect();
        }
        if self.unheard_in_it().next().is_some() {
            hold.holders = Some(self.unheard_in_it().collect());
        } else if phase == Phase::Held {
            hold.has_returned = !is_back && self.has_returned();
            hold.is_resumed = !is_back && self.is_resumed();
            // Another site that has a part in the same failure may have left since.
            let rest = Vec::from_iter(state.holders.iter().copied().filter(|site| !self.is_complete(*site)));
            let lacks_holders =
                || (rest.is_empty() && !sides.is_presumed_back) || !self.is_over_without(&rest);
            if is_back && state.opening.is_none() && lacks_holders() {
                self.find_holders(&mut hold);
            }
        } else if is_back && (!sides.is_presumed_back || sides.is_hidden) {
            self.find_holders(&mut hold);
        } else if phase == Phase::Open && !is_back {
            hold.left_failing = self.left_failing();
        }
        hold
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

    fn rule(&self) -> &Rule {
        self.absences.rule
    }

    fn phase(&self) -> Option<Phase> {
        self.state.incident.map(|incident| incident.phase)
    }

    fn level(&self, sums: &[i128]) -> Option<Level> {
        let finding = if sums == self.sums { self.finding } else { self.rule().condition.judge(sums) };
        level(self.rule(), sums, finding, self.state.incident.is_some())
    }

    fn blame_of(&self, site: SiteId) -> u32 {
        self.state.movers.iter().find(|mover| mover.site == site).map_or(0, |mover| mover.part)
    }

    fn has_no_site(&self) -> bool {
        self.absences.at_hand().all(|site| self.crowded.contains(&site))
    }

    fn is_complete(&self, site: SiteId) -> bool {
        self.absences.get(site).is_none() && !self.crowded.contains(&site)
    }

    /// The tick at which its incident opened. Stand-ins do not age after that, so a failing site that goes dark holds it.
    fn start(&self) -> Tick {
        self.state.incident.map_or(self.absences.tick, |it| Tick::at(it.started_at_unix_ms) - 1)
    }

    /// The unheard sites that an unknown incident may have spread to: those that were last heard after it had opened.
    fn unheard_in_it(&self) -> impl Iterator<Item = SiteId> {
        let unheard = if self.phase() == Some(Phase::Unknown) { self.unheard } else { &[] };
        unheard.iter().copied().filter(|site| !self.absences.get(*site).is_some_and(|it| self.had_left(it)))
    }

    /// Whether a site is missing, and no leader has heard it since its incident opened. Marks are stored with every cut.
    fn had_left(&self, absent: &Absent<'_>) -> bool {
        absent.is_missing() && absent.departure.is_none_or(|it| it.heard < self.start())
    }

    /// Whether the presumed value without the holders is across, if that can be told.
    fn opens(&self) -> Option<bool> {
        let holders = &self.state.holders[..];
        // A key that only its holders knew of is silent everywhere else, and that is no new failure.
        let is_held = self.phase() == Some(Phase::Held) && !holders.is_empty();
        // With no site at hand nobody knows of a key, and yet their last sums keep its wait going.
        let is_presumed = self.has_no_site()
            && !is_held
            && self.absences.sites.iter().all(|it| self.has_stand_in(it))
            && self.elsewhere(&[]).is_some_and(|sums| self.level(&sums) == Some(Level::Across));
        if !is_presumed
            && ((self.absences.fires_on_silence && (!self.is_known || is_held))
                || (!self.is_known && self.has_no_site()))
        {
            return (!self.has_lost_sight()).then_some(false).filter(|_| !self.has_no_site());
        }
        // An unknown share of a total may be all that it lacks. A wait that has begun was not put off by it.
        if self.state.opening.is_none() && self.lacks_a_share() {
            return Some(false);
        }
        let holders = if is_held { holders } else { &[] };
        let sums = self.elsewhere(holders)?;
        let opens = self.level(&sums) == Some(Level::Across)
            && !self.absences.do_floors_cover(self.key, &sums, holders);
        (opens || !self.has_lost_sight()).then_some(opens)
    }

    fn lacks_a_share(&self) -> bool {
        self.absences.fires_on_silence && self.absences.has_unknown_share(self.key)
    }

    /// Whether a site has gone missing during the wait of `for`, and left nothing to go by.
    fn has_lost_sight(&self) -> bool {
        let Some(since) = self.state.pending_since() else { return false };
        let is_lost = |it: &Absent<'_>| {
            matches!(it.lack, Lack::Missing(left) if left > since) && !self.has_stand_in(it)
        };
        self.absences.sites.iter().any(is_lost)
    }

    /// The presumed sums without some sites, as a calm alert would have them.
    fn elsewhere(&self, except: &[SiteId]) -> Option<Vec<i128>> {
        let filling = Filling { aged_at: self.absences.tick, up_to: GapKind::Unseen, holds: false, except };
        Some(self.absences.presume(self.key, &self.absences.without(self.key, self.sums, except)?, filling))
    }

    fn as_at_start(&self, up_to: GapKind) -> Filling<'static> {
        Filling { aged_at: self.start(), up_to, holds: true, except: &[] }
    }

    fn has_stand_in(&self, absent: &Absent<'_>) -> bool {
        self.absences.stand_in(absent, self.key, self.as_at_start(GapKind::Refused)).is_some()
    }

    /// Whether the value is back with these gaps filled, and no site at fault is hidden in one.
    fn is_over(&self, up_to: GapKind) -> bool {
        let presumed = || self.absences.presume(self.key, self.sums, self.as_at_start(up_to));
        (self.is_forgotten() || self.level(&presumed()) == Some(Level::Back))
            && self.suspects(up_to).is_empty()
    }

    /// The absent sites that hold its incident whatever the presumed value is.
    fn suspects(&self, up_to: GapKind) -> Vec<SiteId> {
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
        if self.absences.fires_on_silence {
            // Absence cannot bring such a value back, but it can take away all the sites that know of a key.
            let may_know = |it: &&Absent<'_>| {
                let word = it.stand_in.map(|stand_in| &stand_in.word);
                word.is_some_and(|word| word.sums.get(self.key).is_some())
                    || self.blame_of(it.site) > 0
                    || (word.is_none_or(|word| word.may_lack_keys) && was_in_it(it))
            };
            return hiding.filter(|_| !self.is_known).filter(may_know).map(|it| it.site).collect();
        }
        let crowded = || self.crowded.iter().copied().filter(|_| state.incident.is_some());
        let unheard = hiding.clone().filter(|it| !self.has_stand_in(it) && was_in_it(it));
        let unheard = Vec::from_iter(unheard.map(|it| it.site).chain(crowded()));
        // What a site last counted says little of the records that it still refuses.
        let refusing = hiding.clone().filter(|it| matches!(&it.lack, Lack::Gaps(gaps) if gaps.is_growing()));
        let refusing = Vec::from_iter(refusing.map(|it| it.site));
        let movers = Vec::from_iter(hiding.map(|it| it.site).filter(|site| self.blame_of(*site) > 0));
        // A key's few records may have moved to any site since the movers were found.
        let sees_nothing = self.finding == Finding::Undefined(Undefined::TooFewRecords)
            && state.presumed == Recovery::NotBegun
            && (self.was_back || self.last.is_none_or(|cut| unheard.iter().any(|site| cut.covers(*site))));
        let may_be_failing =
            state.movers.is_empty() || sees_nothing || self.part_of(&unheard) >= HOLDING_PART;
        if may_be_failing && !unheard.is_empty() {
            unheard
        } else if self.part_of(&movers) >= CHIEF_PART || self.part_of(&refusing) >= HOLDING_PART {
            movers
        } else {
            // A site turns a key away only if it has records of it.
            crowded().collect()
        }
    }

    /// Some sites' part of the move. If they are most of a full list of movers, the unnamed ones are taken to be with them.
    fn part_of(&self, sites: &[SiteId]) -> u32 {
        let parts = || sites.iter().map(|site| self.blame_of(*site)).filter(|part| *part > 0);
        let has_unnamed = self.state.movers.len() >= Blame::NAMED && 2 * parts().count() > Blame::NAMED;
        let unnamed = Blame::WHOLE.saturating_sub(self.state.movers.iter().map(|mover| mover.part).sum());
        parts().sum::<u32>() + if has_unnamed { unnamed } else { 0 }
    }

    fn is_over_without(&self, sites: &[SiteId]) -> bool {
        self.is_forgotten()
            || self.elsewhere(sites).is_some_and(|sums| self.level(&sums) <= Some(Level::Back))
    }

    /// Whether it is back only because no site at hand knows of it.
    fn is_forgotten(&self) -> bool {
        !self.is_known && self.absences.fires_on_silence
    }

    /// Finds the fewest absent sites without which the presumed value is back.
    fn find_holders(&self, hold: &mut Hold) {
        let (moves, suspects) = (self.moves(), self.suspects(GapKind::Refused));
        let chief = moves.iter().take_while(|(_, moved)| *moved >= moves[0].1 / 10.0).count();
        let others = self.absences.sites.iter().map(|it| it.site).filter(|_| !self.absences.fires_on_silence);
        let tries = [(chief, Vec::new()), (moves.len(), Vec::new()), (moves.len(), others.collect())];
        hold.failing =
            moves[..chief].iter().take_while(|(site, moved)| self.was_failing(*site, *moved)).count();
        hold.holders = tries.into_iter().find_map(|(count, others)| {
            let mut holders = Vec::from_iter(moves[..count].iter().map(|(site, _)| *site));
            for site in suspects.iter().chain(&others) {
                holders.extend((!holders.contains(site)).then_some(*site));
            }
            self.is_over_without(&holders).then_some(holders)
        });
    }

    /// Whether a holder does more than tip a total that is only just back. One that had left before the incident opened has
    /// no part in that, unless it is across by itself.
    fn was_failing(&self, site: SiteId, moved: f64) -> bool {
        let condition = &self.rule().condition;
        let is_bystander = self.absences.get(site).is_some_and(|it| self.had_left(it));
        let part = if is_bystander { 1.0 } else { f64::from(HOLDING_PART) / f64::from(Blame::WHOLE) };
        condition.statistic.is_per_record() || moved > part * condition.limit.threshold().abs()
    }

    /// The sites whose stand-ins take the seen value toward the limit, and how far, the furthest first.
    fn moves(&self) -> Vec<(SiteId, f64)> {
        if self.absences.sites.is_empty() {
            return Vec::new();
        }
        let excess = excess_under(self.rule());
        // A group with too few records is back, whatever their value.
        let seen = excess(self.sums).map_or(0.0, |excess| excess.min(0.0));
        let moved = |absent: &Absent<'_>| {
            let stand_in = self.absences.stand_in(absent, self.key, self.as_at_start(GapKind::Refused))?;
            let moved = excess(&super::add_up(stand_in.len(), [self.sums, &stand_in]))? - seen;
            (moved > 0.0).then_some((absent.site, moved))
        };
        let mut moves = Vec::from_iter(self.absences.sites.iter().filter_map(moved));
        moves.sort_by(|a, b| b.1.total_cmp(&a.1));
        moves
    }

    /// The sites that have gone missing during its incident, were across by themselves, and made a holding part of the excess.
    fn left_failing(&self) -> Vec<SiteId> {
        let has_left = |it: &&Absent<'_>| matches!(it.lack, Lack::Missing(left) if left >= self.start());
        let if_failing = |absent: &Absent<'_>| {
            let own = self.absences.stand_in(absent, self.key, self.as_at_start(GapKind::Unseen))?;
            let excess = excess_under(self.rule());
            let with = excess(&super::add_up(own.len(), [self.sums, &own]))?;
            let part = (1.0 - excess(self.sums)? / with) * f64::from(Blame::WHOLE);
            (excess(&own)? > 0.0 && with > 0.0 && part >= f64::from(HOLDING_PART)).then_some(absent.site)
        };
        let sites = self.absences.sites.iter().filter(|_| !self.absences.fires_on_silence);
        sites.filter(has_left).filter_map(if_failing).collect()
    }

    fn has_returned(&self) -> bool {
        let last = self.last;
        let AlertState { holders, opening, .. } = self.state;
        let is_new = |site: &SiteId| last.map_or(self.is_complete(*site), |cut| !cut.covers(*site));
        let was_pending = opening.is_some_and(|wait| {
            wait.since <= last.map_or(self.absences.tick - PROMISE_MS / TICK_MS, |cut| cut.tick)
        });
        let mut awaited = self
            .absences
            .at_hand()
            .filter(|site| holders.binary_search(site).is_ok() || (holders.is_empty() && last.is_some()));
        // One that no longer counts will never return, so a site that has taken its place answers for it.
        let has_gone = |site: &SiteId| {
            self.is_complete(*site)
                && !self.absences.is_at_hand(*site)
                && self.absences.at_hand().any(|it| is_new(&it))
        };
        !was_pending
            && (awaited.any(|site| is_new(&site) && !self.crowded.contains(&site))
                || holders.iter().any(has_gone))
    }

    /// Whether the seen value, which is not back, is the held incident going on.
    fn is_resumed(&self) -> bool {
        let holders = &self.state.holders;
        let has_no_gaps = self.absences.sites.is_empty() && self.crowded.is_empty();
        let is_theirs = || {
            let filling = Filling {
                aged_at: self.absences.tick,
                up_to: GapKind::Unseen,
                holds: false,
                except: holders,
            };
            self.level(&self.absences.presume(self.key, self.sums, filling)) > Some(Level::Back)
                && (self.absences.fires_on_silence || self.is_over_without(holders))
        };
        has_no_gaps || holders.iter().any(|site| self.is_complete(*site)) || is_theirs()
    }
}
