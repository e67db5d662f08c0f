//! Rule 4: an explanation ends once the sites that lack nothing have doubled their value, or halved it under `below`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use safezone_protocol::Tick;
use safezone_zones::Limit;

use super::super::{Alert, DEADLINE_TICKS, Sight, ranges};
use super::{Departure, Held, Look, Run, Site, Values};
use crate::oracle::Truth;

/// A leader's estimate of a value may differ from the oracle's by this share.
const ROUNDING: f64 = 1e-9;

impl Values<'_> {
    /// The sites of which a finding surely lacks something, and those of which it may.
    pub(super) fn lacking(&self, look: &Look) -> [BTreeSet<usize>; 2] {
        let lacks = |held: &Held| !matches!(held, Held::Sight(sight, _) if sight.is_complete());
        // A site may go on naming a hole that has left the rule's windows.
        let first = look.tick.saturating_sub(self.case.oracle.rule.span_ticks()) + 1;
        let lacks_now = |held: &Held| match held {
            Held::Sight(Sight::AtHand(holes), _) => holes.iter().any(|hole| hole.ticks.end > first),
            _ => true,
        };
        let sites = || self.sites(look.run).in_doubt(look).map(|site| (site, site.held(look)));
        // One that speaks for itself again counts among those that lack nothing.
        let is_lacking = |site: &Site, held: &Held| lacks_now(held) && !self.is_back(site, *held, look).may;
        let surely =
            sites().filter(|(site, all)| all.iter().all(|it| is_lacking(site, it))).map(|it| it.0.number);
        let perhaps = sites().filter(|(_, all)| all.iter().any(lacks)).map(|it| it.0.number);
        [surely.collect(), perhaps.collect()]
    }

    /// The first of some ticks at which that may have happened. Any earlier one may have been the first to be cut.
    pub(super) fn may_worsen_at(
        &self,
        alert: &Alert,
        departure: &Departure,
        mut ticks: Range<u64>,
    ) -> Option<u64> {
        let mut best_by_sites = BTreeMap::new();
        ticks.find(|&tick| {
            let has_worsened = |mut apart: BTreeSet<usize>| {
                apart.insert(departure.site);
                let (limit, now) = self.value_without(&apart, alert, tick)?;
                let best: &mut f64 = best_by_sites.entry(apart).or_insert(now);
                *best = if limit.at(now).is_across(*best) { now } else { *best };
                Some(has_grown(limit, *best, now, 2.0 - ROUNDING))
            };
            self.lacking(&self.look(Run::Page, tick)).map(has_worsened).contains(&Some(true))
        })
    }

    /// The first by which a leader must have found it. It measures afresh whenever anything else happens.
    pub(super) fn must_worsen_by(
        &self,
        alert: &Alert,
        departure: &Departure,
        mut ticks: Range<u64>,
    ) -> Option<u64> {
        let (case, mut steady) = (self.case, None);
        // The tick since which nothing has happened, and the worst value that a leader can have noted as that began.
        let (mut since, mut onset) = (ticks.start, None);
        ticks.find(|&tick| {
            let away = self.steadily_away(alert, tick).filter(|away| away.contains(&departure.site));
            if away.is_none() || away != steady {
                (steady, since, onset) = (away.clone(), tick, None);
            }
            let mut has_worsened = || {
                let away = away
                    .as_ref()
                    .filter(|away| case.had_to_be_found_without(tick, |it| away.contains(&it)))?;
                let (limit, now) = self.value_without(away, alert, tick)?;
                let noted = since.saturating_sub(case.grace_ticks())..=tick + DEADLINE_TICKS;
                let worse = |worst: f64, tick| {
                    let (_, value) = self.value_without(away, alert, tick)?;
                    Some(if limit.at(worst).is_across(value) { value } else { worst })
                };
                onset = onset.or_else(|| noted.into_iter().try_fold(now, worse));
                Some(has_grown(limit, onset?, now, 2.0 + ROUNDING))
            };
            has_worsened() == Some(true)
        })
    }

    /// The sites that any finding of a tick has missed, if it has all of every other, and no takeover or edit is near.
    fn steadily_away(&self, alert: &Alert, tick: u64) -> Option<BTreeSet<usize>> {
        let (case, look) = (self.case, self.look(Run::Page, tick));
        let span_ms = Tick(tick).end_ms().min(look.made_ms.start)..look.made_ms.end;
        let mut edits = case.record.configs.iter().map(|it| it.asked_ms..it.settled_ms);
        let sites = Vec::from_iter(self.sites(Run::Page).in_doubt(&look));
        let is_steady = sites.iter().all(|site| site.is_missed(&look))
            && self.losses_of_words(tick, span_ms.end).next().is_none()
            && !edits.any(|ms| ranges::overlap(&ms, &span_ms))
            && !ranges::holds(&alert.unwatched, tick)
            // A leader has only the counts of a distinct rule's sites, from which it cannot take some away.
            && !case.oracle.rule.is_distinct();
        is_steady.then(|| sites.into_iter().map(|site| site.number).collect())
    }

    /// An alert's limit at a tick, and its true value without some sites.
    fn value_without(&self, sites: &BTreeSet<usize>, alert: &Alert, tick: u64) -> Option<(Limit, f64)> {
        let condition = &self.case.oracle.rule_at(alert.key, tick)?.condition;
        Some((condition.limit, Truth::at(condition, &self.sums_without(sites, alert, tick)?).value?))
    }
}

/// Whether a value is worse by a factor than both an earlier one and the limit.
fn has_grown(limit: Limit, then: f64, now: f64, factor: f64) -> bool {
    match limit {
        Limit::Above(limit) => then.max(limit) > 0.0 && now > factor * then.max(limit),
        Limit::Below(limit) => then.min(limit) > 0.0 && factor * now < then.min(limit),
    }
}
