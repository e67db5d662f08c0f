//! Guesses at input that no status counts, and that may neither open nor end a page.
//!
//! That is the input of a site which has only just left on maintenance. For a total, it is also what a site has turned away, or
//! could not be sent while it was down.

use std::collections::BTreeSet;
use std::ops::Range;

use safezone_protocol::{TICK_MS, Tick};

use super::super::absences::Lack;
use super::super::sides::Side;
use super::super::{Alert, DEADLINE_MS, FaultKind, FaultSpan, ranges};
use super::{Choices, Guesses, Lean, PATIENCE_TICKS, Recall, STORED_TICKS, added};

impl Guesses<'_> {
    /// Whether a site may have left on maintenance in the two minutes before a tick, and may not be back yet.
    pub fn may_be_excused(&self, site: usize, tick: u64) -> bool {
        let (case, at_ms) = (self.case, tick * TICK_MS);
        let (grace_ms, is_moving) =
            (case.grace_ticks() * TICK_MS, |it: &FaultKind| *it == FaultKind::Moving(site));
        let (from_ms, until_ms) = (at_ms.saturating_sub(grace_ms), at_ms + grace_ms);
        case.record
            .maintenance
            .iter()
            .any(|it| it.site == site && it.asked_ms <= until_ms && from_ms < it.until_ms)
            && case.has_fault(from_ms.saturating_sub(PATIENCE_TICKS * TICK_MS), until_ms, is_moving)
            && case.has_fault(from_ms, until_ms, |it| is_moving(it) || *it == FaultKind::NotInFleet(site))
    }

    /// Whether there may be such input at a tick, and the value leans this way under some fair guess at it.
    pub fn allow_uncounted(&self, alert: &Alert, tick: u64, lean: Lean) -> bool {
        let (case, rule) = (self.case, self.case.oracle.rule);
        let is_total = lean == Lean::NotAcross && !rule.condition.statistic.is_per_record();
        // The ledger does not say at which sites records lacked their keys.
        let reach_ticks = rule.span_ticks() + case.news_ticks();
        let keyless =
            if is_total { case.oracle.keyless_ticks(&case.scope.others) } else { Default::default() };
        let keyless = ranges::merged(keyless.into_iter().map(|it| it..it + 2 * reach_ticks));
        let keyless =
            keyless.iter().find(|it| it.contains(&tick)).map(|it| it.start.saturating_sub(reach_ticks)..tick);
        let untaken = |site| match is_total {
            true => ranges::merged(self.untaken(site, tick).into_iter().chain(keyless.clone())),
            false => Vec::new(),
        };
        let has_some = |site: &usize| self.may_be_excused(*site, tick) || !untaken(*site).is_empty();
        let recent = tick.saturating_sub(PATIENCE_TICKS + case.news_ticks())..tick + 1;
        let mut sites = BTreeSet::from_iter(self.absences().sites(recent).filter(has_some));
        if keyless.is_some() {
            sites.extend(&BTreeSet::from_iter(0..case.record.sites) - &self.outsiders(tick));
        }
        if sites.is_empty() {
            return false;
        }
        sites.extend(self.absences().sites(tick..tick + 1));
        let choices = |&site: &usize| {
            let own = self.history(Some(site), alert)?;
            let is_absent = self.absences().at(site, tick).next().is_some();
            let mut all = if is_absent {
                self.choices(alert, site, tick, Recall::LOOSE, lean)?
            } else {
                vec![own.at(tick)]
            };
            let spells = untaken(site);
            let shortest = rule.windows.iter().map(|window| window.ticks).min()?;
            let part = 2.0 * spells.iter().map(|it| it.end - it.start).sum::<u64>() as f64 / shortest as f64;
            for then in spells.iter().flat_map(|it| it.start.saturating_sub(STORED_TICKS)..it.end) {
                let (now, past) = (own.at(tick), own.at(then));
                let filled = added(&now, &past, part).into_iter().zip(now.into_iter().zip(past));
                all.push(filled.map(|(sum, (now, past))| sum.clamp(now.min(past), now.max(past))).collect());
            }
            all.dedup();
            Some(Choices { plain: all[..1].to_vec(), all })
        };
        let search = || {
            let rest = self.sums_without(&(&sites | &self.outsiders(tick)), alert, tick)?;
            let choices = sites.iter().map(choices).collect::<Option<Vec<_>>>()?;
            Some(self.can_lean(case.oracle.rule_at(alert.key, tick)?, rest, &choices, lean))
        };
        search().unwrap_or(true)
    }

    /// The spells in which a site may have taken no records, and that a total at a tick may still lack. Each begins
    /// when the site may last have been heard.
    fn untaken(&self, site: usize, tick: u64) -> Vec<Range<u64>> {
        let (case, absences) = (self.case, self.absences());
        let reach_ticks = case.news_ticks();
        let is_down = |it: &&FaultSpan| {
            matches!(it.kind, FaultKind::Unreachable(of) | FaultKind::Impaired(of) if of == site)
                && it.touches(tick.saturating_sub(reach_ticks) * TICK_MS, tick * TICK_MS)
        };
        let down =
            case.faults.iter().filter(is_down).map(|it| Tick::at(it.from_ms).0..Tick::at(it.until_ms).0);
        let refusals = absences.at(site, tick).filter(|it| matches!(it.lack, Lack::Refused(_)));
        let spells = down.filter(|it| it.end <= tick + case.grace_ticks()).chain(refusals.map(|it| {
            // A site that is still turning records away may lack all that it had.
            it.began.saturating_sub(case.oracle.rule.span_ticks())..tick.max(it.began)
        }));
        ranges::merged(spells.map(|it| it.start.saturating_sub(case.news_ticks())..it.end))
    }

    /// Whether one site is restarting on maintenance throughout some ticks, the leader must have its last sums, and with
    /// those the value leans this way at none.
    pub fn forbid_for_maintenance(&self, alert: &Alert, ticks: Range<u64>, lean: Lean) -> bool {
        let (case, absences) = (self.case, self.absences());
        let forbids = |fault: &FaultSpan| {
            let FaultKind::Unreachable(site) = fault.kind else { return None };
            let (left, until_ms) = (Tick::at(fault.from_ms).0, ticks.end * TICK_MS + DEADLINE_MS);
            let mut leaves = case.record.maintenance.iter().filter(|it| it.site == site);
            let before = left.saturating_sub(case.oracle.rule.span_ticks() + case.news_ticks());
            let is_other = |kind: &FaultKind| {
                kind.interrupts() && ![FaultKind::Unreachable(site), FaultKind::Moving(site)].contains(kind)
            };
            (leaves.any(|it| it.stored_ms + DEADLINE_MS < fault.from_ms && until_ms < it.until_ms)
                && fault.covers(ticks.end * TICK_MS, until_ms)
                && ticks.end < left + PATIENCE_TICKS
                && absences.since(site, left) == left
                && case.judged_ticks().start + case.news_ticks() <= left
                && absences.sites(left..ticks.end).eq([site])
                && absences.refusals().all(|it| !ranges::overlap(it, &(before..ticks.end)))
                && !case.has_fault(before * TICK_MS, until_ms, is_other)
                && case.scope.is_fixed())
            .then_some(())?;
            let own = self.history(Some(site), alert)?;
            let heard =
                self.oldest_heard(alert, site, left, Recall::LOOSE).saturating_sub(STORED_TICKS)..left + 3;
            ticks.clone().try_fold(true, |forbids, tick| {
                let rest = self.sums_without(&(&self.outsiders(tick) | &[site].into()), alert, tick)?;
                let (rule, least) = (
                    case.oracle.rule_at(alert.key, tick)?,
                    self.shrinkage(alert, site, heard.clone(), tick)?,
                );
                let fits = |then| {
                    [least, 1.0].iter().any(|it| lean.fits(Side::of(rule, &added(&rest, &own.at(then), *it))))
                };
                Some(forbids && !heard.clone().any(fits))
            })
        };
        // A leader has no sums of most calm keys, and may have only a floor under one that fires.
        !alert.is_key
            && !case.record.maintenance.is_empty()
            && case.faults.iter().any(|it| forbids(it) == Some(true))
    }
}
