//! Guesses at input that no status counts, and that may neither open nor end a page.
//!
//! That is the input of a site which has only just left on maintenance. For a low total, or one that is compared with its past,
//! it is also what a site has turned away, or could not be sent while it restarted.

use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use safezone_protocol::{TICK_MS, Tick};

use super::super::sides::Side;
use super::super::{Alert, DEADLINE_MS, FaultKind, FaultSpan, ranges};
use super::{Choices, Guesses, Lean, PATIENCE_TICKS, Recall, STORED_TICKS, Untaken, added};
use crate::oracle::History;

impl Guesses<'_> {
    /// The sites that may have only just left on maintenance at a tick.
    pub fn excused(&self, tick: u64) -> impl Iterator<Item = usize> {
        let sites = self.case.record.maintenance.iter().map(|it| it.site);
        sites.filter(move |site| self.may_be_excused(*site, tick))
    }

    /// Whether some site has only just left on maintenance, and the value may be across with its true records.
    pub fn is_across_with_excused(&self, alert: &Alert, tick: u64) -> bool {
        let excused = BTreeSet::from_iter(self.excused(tick));
        !excused.is_empty()
            && self
                .sums_without(&(&self.outsiders(tick) - &excused), alert, tick)
                .is_none_or(|sums| Lean::Across.fits(Side::of_key(self.case.oracle, alert.key, tick, &sums)))
    }

    /// Whether a site may have left on maintenance in the two minutes before a tick, and may not be back yet.
    fn may_be_excused(&self, site: usize, tick: u64) -> bool {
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
        let is_filled = lean == Lean::NotAcross && self.falls_with_fewer_records(alert, tick);
        let untaken = |site| self.untaken(site, tick).filter(|_| is_filled);
        let mut sites = BTreeSet::from_iter(self.excused(tick));
        sites.extend((0..case.record.sites).filter(|site| untaken(*site).next().is_some()));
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
            // A site learns of a gap only after it has begun, and one that still takes nothing may lack all that it had.
            let lacked =
                ranges::merged(untaken(site).map(|it| match tick < it.ticks.end + case.news_ticks() {
                    true => 0..tick,
                    false => it.ticks.start.saturating_sub(case.news_ticks())..it.ticks.end,
                }));
            let shortest = rule.windows.iter().map(|window| window.ticks).min()?;
            let part = 2.0 * lacked.iter().map(|it| it.end - it.start).sum::<u64>() as f64 / shortest as f64;
            for &Untaken { ref ticks, noticed_at, .. } in untaken(site) {
                // A guess at a gap that goes on runs out as an absent site's sums do.
                let overdue_ticks =
                    if tick < ticks.end { tick.saturating_sub(noticed_at + PATIENCE_TICKS) } else { 0 };
                let part = part.min(self.part_left_after(overdue_ticks));
                let heard = ticks.start.saturating_sub(STORED_TICKS + case.news_ticks())..noticed_at;
                // A window with an offset meets the gap that much later.
                let before = rule
                    .windows
                    .iter()
                    .map(|it| heard.start + it.offset_ticks..tick.min(heard.end + it.offset_ticks));
                for then in ranges::merged(before).into_iter().flatten() {
                    let (now, past) = (own.at(tick), own.at(then));
                    let filled = added(&now, &past, part).into_iter().zip(now.into_iter().zip(past));
                    all.push(
                        filled.map(|(sum, (now, past))| sum.clamp(now.min(past), now.max(past))).collect(),
                    );
                }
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

    /// Whether some site is turning records away at a tick, or lately has, and the value may not be across with those.
    pub fn allow_untaken(&self, alert: &Alert, tick: u64) -> bool {
        self.absences().refusals().any(|it| it.contains(&tick))
            && self.allow_uncounted(alert, tick, Lean::NotAcross)
    }

    /// Whether an alert is of a total that is across with no records, or that is compared with its past.
    fn falls_with_fewer_records(&self, alert: &Alert, tick: u64) -> bool {
        let (oracle, windows) = (self.case.oracle, &self.case.oracle.rule.windows);
        let is_low = |all: Rc<History>| {
            Side::of_key(oracle, alert.key, tick, &vec![0; all.at(tick).len()]).across != Some(false)
        };
        !oracle.rule.condition.statistic.is_per_record()
            && (windows.iter().any(|it| it.offset_ticks != windows[0].offset_ticks)
                || self.history(None, alert).is_some_and(is_low))
    }

    /// The spells whose records a site did not take, and that a page may still wait for at a tick.
    fn untaken(&self, site: usize, tick: u64) -> impl Iterator<Item = &Untaken> {
        let case = self.case;
        let by_site = self.untaken.get_or_init(|| Untaken::by_site(case));
        by_site[site]
            .iter()
            .filter(move |it| it.ticks.start <= tick + case.grace_ticks() && tick < it.lapses_at)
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
