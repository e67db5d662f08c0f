//! Which absent sites hold an incident, and what they have to do with its value once they are at hand again.

use std::collections::BTreeSet;

use safezone_zones::Statistic;

use super::alert::{ACQUITTED_PART, HOLDING_PART, Hold, Level, Role, Sides};
use super::evidence::{excess_under, weighed_excess_under};
use super::presumed::{Absent, Filling};
use super::reading::Reading;
use crate::store::Blame;
use crate::timing::PROMISE_MS;
use crate::{GapKind, Phase, SiteId, TICK_MS};

impl Reading<'_> {
    /// What the gaps mean for its incident, given its sides.
    pub fn hold(&self, sides: Sides) -> Hold {
        let (state, is_back) = (self.state, sides.seen == Some(Level::Back));
        let Some(phase) = self.phase() else { return Hold::default() };
        let is_seen_well = || {
            !self.has_too_few_records()
                || excess_under(&self.rule().condition)(self.sums).is_some_and(|excess| excess <= 0.0)
        };
        let has_deserted = |site: &SiteId| {
            is_back && self.absences.get(*site).is_some_and(|it| !self.had_left(it)) && is_seen_well()
        };
        let mut hold = Hold {
            deserters: state.movers.iter().map(|it| it.site).filter(has_deserted).collect(),
            is_near_limit: phase == Phase::Held && self.is_near_limit(),
            ..Hold::default()
        };
        if is_back || phase == Phase::Held {
            let named = state.holders.iter().copied().chain(state.movers.iter().map(|it| it.site));
            hold.complete = named.filter(|site| self.is_complete(*site)).collect();
            hold.complete.sort_unstable();
        }
        if self.unheard_in_it().next().is_some() {
            hold.holders = Some(self.unheard_in_it().collect());
        } else if phase == Phase::Held {
            hold.role = if is_back { Role::None } else { self.role_of_holders() };
            // Another site that has a part in the same failure may have left since.
            let rest = Vec::from_iter(state.holders.iter().copied().filter(|site| !self.is_complete(*site)));
            let lacks_holders = || {
                (rest.is_empty() && sides.waits_for_sites())
                    || !self.is_over_without(&rest)
                    || self.unknown_sites().any(|site| rest.binary_search(&site).is_err())
                    || (self.absences.sites.iter().any(|it| rest.binary_search(&it.site).is_err())
                        && self.awaits_records())
            };
            // With no site at hand, one that has failed anew would be among them.
            if is_back
                && state.opening.is_none()
                && (rest.is_empty() || !self.has_no_site())
                && lacks_holders()
            {
                self.find_holders(&mut hold);
            }
        } else if is_back && sides.waits_for_sites() {
            self.find_holders(&mut hold);
        } else if phase == Phase::Open && !is_back {
            hold.left_failing = self.left_failing();
            let acquitted = state.movers.iter().filter(|it| it.part == ACQUITTED_PART).map(|it| it.site);
            hold.relapsed = acquitted.filter(|site| self.is_seen_failing(*site)).collect();
        }
        hold
    }

    fn is_near_limit(&self) -> bool {
        let (limit, part) =
            (self.rule().condition.limit.threshold(), f64::from(HOLDING_PART) / f64::from(Blame::WHOLE));
        self.finding.value().is_some_and(|value| (value - limit).abs() <= part * limit.abs())
    }

    fn is_complete(&self, site: SiteId) -> bool {
        self.absences.get(site).is_none() && !self.crowded.contains(&site)
    }

    /// Whether all the sites at fault are named, at hand and well. That can be told only of a value that lies between the
    /// sites' own. A total or a variance may be across although no site is so by itself.
    pub fn has_mended_in_sight(&self) -> bool {
        let (condition, movers) = (&self.rule().condition, &self.state.movers);
        matches!(
            condition.statistic,
            Statistic::Mean { .. } | Statistic::Ratio { .. } | Statistic::Quantile { .. }
        ) && self.finding.value().is_some()
            && (1..Blame::NAMED).contains(&movers.len())
            && movers.iter().all(|it| {
                self.absences.is_at_hand(it.site)
                    && self.is_complete(it.site)
                    && !self.is_seen_failing(it.site)
            })
    }

    fn is_over_without(&self, sites: &[SiteId]) -> bool {
        self.is_forgotten()
            || self.elsewhere(sites).is_some_and(|sums| self.level(&sums) <= Some(Level::Back))
    }

    /// Whether any site that returns may bring the records that its failure lacks. A site may have been acquitted for that lack.
    fn awaits_records(&self) -> bool {
        let has_left = |it: &Blame| it.part == ACQUITTED_PART && self.absences.get(it.site).is_some();
        self.lacks_only_records(self.sums)
            || (self.has_too_few_records() && self.state.movers.iter().any(has_left))
    }

    /// Finds the fewest absent sites without which the presumed value is back.
    fn find_holders(&self, hold: &mut Hold) {
        let (moves, suspects) = (self.moves(), self.suspects(GapKind::Refused));
        let chief = moves.iter().take_while(|(_, moved)| *moved >= moves[0].1 / 10.0).count();
        let may_be_hidden = self.may_more_records_fail();
        let others = self.absences.sites.iter().map(|it| it.site).filter(|_| may_be_hidden);
        let tries = [(chief, Vec::new()), (moves.len(), Vec::new()), (moves.len(), others.collect())];
        hold.failing =
            moves[..chief].iter().take_while(|(site, moved)| self.was_failing(*site, *moved)).count();
        let first = if self.awaits_records() || self.has_no_site() { tries.len() - 1 } else { 0 };
        hold.holders = tries.into_iter().skip(first).find_map(|(count, others)| {
            let mut holders = Vec::from_iter(moves[..count].iter().map(|(site, _)| *site));
            let mut sorted = BTreeSet::from_iter(holders.iter().copied());
            holders.extend(suspects.iter().chain(&others).filter(|site| sorted.insert(**site)));
            self.is_over_without(&Vec::from_iter(sorted)).then_some(holders)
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
        let excess = excess_under(&self.rule().condition);
        // A group with too few records is back, whatever their value.
        let seen = excess(self.sums).map_or(0.0, |excess| excess.min(0.0));
        let filling = self.as_at_start(GapKind::Refused);
        let moved = |absent: &Absent<'_>| {
            let stand_in = self.absences.stand_in(absent, self.key, filling);
            let stand_in = stand_in.or_else(|| self.absences.stretched(absent, self.key, filling))?;
            let moved = excess(&super::add_up(stand_in.len(), [self.sums, &stand_in]))? - seen;
            (moved > 0.0).then_some((absent.site, moved))
        };
        let mut moves = Vec::from_iter(self.absences.sites.iter().filter_map(moved));
        moves.sort_by(|a, b| b.1.total_cmp(&a.1));
        moves
    }

    /// The missing sites that were across by themselves, and make a holding part of the presumed excess.
    fn left_failing(&self) -> Vec<SiteId> {
        let if_failing = |absent: &Absent<'_>| {
            let own = self.absences.stand_in(absent, self.key, self.as_at_start(GapKind::Unseen))?;
            let excess = weighed_excess_under(&self.rule().condition);
            let with = excess(&super::add_up(own.len(), [self.sums, &own]))?;
            let part = (1.0 - excess(self.sums)? / with) * f64::from(Blame::WHOLE);
            (excess(&own)? > 0.0 && with > 0.0 && part >= f64::from(HOLDING_PART)).then_some(absent.site)
        };
        let sites = self.absences.sites.iter().filter(|_| !self.absences.fires_on_silence);
        sites.filter(|it| it.is_missing()).filter_map(if_failing).collect()
    }

    fn role_of_holders(&self) -> Role {
        let holders = &self.state.holders[..];
        let filling = Filling { except: holders, ..self.as_if_calm() };
        let with_theirs = self.absences.presume(self.key, self.sums, filling);
        let is_theirs = self.level(&with_theirs) > Some(Level::Back)
            && (self.absences.fires_on_silence || self.is_over_without(holders));
        let awaits_any = holders.is_empty() && !(self.absences.sites.is_empty() && self.crowded.is_empty());
        // If it resumed on a crossing that another absence explains, it would swallow that failure once it is certain.
        let is_explained =
            self.seen() == Some(Level::Across) && self.level(&with_theirs) == Some(Level::Back);
        // An incident that names no holders may have waited for any site that returns.
        let returned = self.returned();
        let awaited = if holders.is_empty() && self.last.is_some() { &returned[..] } else { holders };
        let fails_elsewhere = || {
            let except = Vec::from_iter(BTreeSet::from_iter(returned.iter().chain(holders).copied()));
            !self.absences.fires_on_silence
                && self.elsewhere(&except).is_some_and(|sums| self.level(&sums) == Some(Level::Across))
        };
        if awaited.iter().any(|site| self.is_seen_failing(*site)) && !fails_elsewhere() {
            Role::Fails
        } else if (!awaits_any && !is_explained && holders.iter().all(|site| self.is_complete(*site)))
            || (is_theirs && self.absences.fires_on_silence)
        {
            Role::Over
        } else if is_theirs {
            Role::Tips
        } else {
            Role::None
        }
    }

    /// The sites at hand that its last cut lacked. A new leader has no such cut, but a stored wait shows a failure from before.
    fn returned(&self) -> Vec<SiteId> {
        let was_pending = self
            .state
            .pending_since()
            .is_some_and(|since| since <= self.absences.tick - PROMISE_MS / TICK_MS);
        self.absences
            .at_hand()
            .filter(|site| self.last.map_or(!was_pending, |cut| !cut.covers(*site)))
            .collect()
    }

    /// Whether the value would not be back if every site were like this one.
    pub fn is_seen_failing(&self, site: SiteId) -> bool {
        if !self.absences.is_at_hand(site) {
            // One that no longer counts will never return, so a site that has taken its place answers for it.
            return self.is_complete(site)
                && !self.excused.contains(&site)
                && self.returned().into_iter().any(|it| self.is_seen_failing(it));
        }
        let missing = self.absences.sites.iter().filter(|it| it.is_missing());
        let sites = (self.absences.at_hand().count() + missing.count()) as i128;
        let fails = |part: &[i128]| {
            self.level(&Vec::from_iter(part.iter().map(|sum| sum.saturating_mul(sites)))) > Some(Level::Back)
        };
        !self.crowded.contains(&site)
            && (self.absences.fires_on_silence || self.absences.part(site, self.key).is_some_and(fails))
    }
}
