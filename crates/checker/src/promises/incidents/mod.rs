//! One incident is one page: each page is judged against the ledger, whatever the statuses said.
//!
//! This file asks whether each page had cause to open and to resolve. [`owed`] asks whether one was lacking, or stayed.

mod blame;
mod owed;

use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use safezone_coordinator::json::State;
use safezone_protocol::{TICK_MS, Tick};

use self::blame::Blame;
use super::choices::choices;
use super::guesses::{Guesses, Lean, Recall};
use super::leases::site_numbers;
use super::sides::Side;
use super::timeline::Timeline;
use super::{Alert, Case, FaultKind, Page, Promise, SLACK_MS, Sighting, Verdict, pages, ranges};
use crate::oracle::History;

/// One incident, as on-call knew it.
struct Paged<'a> {
    id: &'a str,
    /// From its page until its resolution, or else `u64::MAX`.
    open_ms: Range<u64>,
    /// The ticks at whose cuts it may have opened.
    opening: Range<u64>,
    /// The tick of that cut, if clients were told. Otherwise the last of those.
    cut: u64,
}

/// Judges the pages of one alert.
pub struct Incidents<'a> {
    pub case: &'a Case<'a>,
    pub timeline: &'a Timeline<'a>,
    pub alert: &'a Alert<'a>,
    /// The ticks at which the alert need not be SAFE, so that its page need not resolve.
    pub blind: &'a [Range<u64>],
    /// The answers about its rule. A pager hears of a change no sooner than one of those could.
    pub polls: &'a [&'a Sighting],
    /// When its status has been found to be late. A page that is as late is not counted again.
    pub late_ms: &'a [Range<u64>],
}

impl Incidents<'_> {
    /// Checks its pages, which are in order.
    pub fn check(&self, pages: &[&Page], verdict: &mut Verdict) {
        let (case, paged) = (self.case, self.paged(pages));
        let judged = case.judged_ticks();
        let is_judged = |ticks: &Range<u64>| judged.start <= ticks.start && ticks.end <= judged.end;
        for (index, it) in paged.iter().enumerate() {
            let (earlier, until_ms) = (&paged[..index], it.open_ms.end.min(case.record.until_ms));
            let mut wrong = |promise, when_ms, why: &str| {
                verdict.wrong(promise, when_ms, format!("{}, incident {}: {why}", self.alert.name, it.id));
            };
            // A store that has forgotten an incident's end gives its id to the next failure, which is judged like any other.
            let had_its_id =
                |other: &Paged| other.id == it.id && !case.has_rollback(other.open_ms.end, it.open_ms.start);
            let is_revived = || {
                pages.iter().any(|page| {
                    page.at_ms == it.open_ms.start && pages::is_revived(case, self.alert, pages, page)
                })
            };
            if !case.definition.period_ms().contains(&it.open_ms.start) {
            } else if earlier.iter().any(had_its_id) {
                wrong(Promise::OnePage, it.open_ms.start..until_ms, "it paged again after it had resolved");
            } else if is_judged(&it.opening) && self.is_false(earlier.last(), it) && !is_revived() {
                wrong(
                    Promise::NoFalsePage,
                    it.open_ms.start..until_ms,
                    "it paged, and the value was not across",
                );
            } else if earlier.last().is_some_and(|last| self.repeats(last, it)) {
                wrong(Promise::OnePage, it.open_ms.start..until_ms, "it paged for a failure that had paged");
            }
            let is_replaced = paged.iter().any(|other| other.open_ms.contains(&it.open_ms.end));
            if it.open_ms.end < u64::MAX
                && !is_replaced
                && is_judged(&self.cuts_behind(it.open_ms.end))
                && self.resolved_early(it)
            {
                wrong(
                    Promise::IncidentLasts,
                    until_ms..until_ms,
                    "it resolved, and its failure was not over",
                );
            }
            verdict.counts.incidents_checked += u64::from(is_judged(&it.opening));
        }
        self.check_owed(&paged, verdict);
    }

    fn guesses(&self) -> &Guesses<'_> {
        &self.timeline.guesses
    }

    /// The incidents, in the order in which they paged.
    fn paged<'p>(&self, pages: &[&'p Page]) -> Vec<Paged<'p>> {
        let paged = |(page, open_ms): (&'p Page, Range<u64>)| {
            let change = self.alert.sightings.iter().find(|seen| seen.status.epoch == page.epoch);
            let cut = change.and_then(|seen| seen.status.cut_tick);
            let likely = self.cuts_behind(page.at_ms);
            let opening = cut.map_or(likely.start, |cut| cut.min(likely.start))..likely.end;
            Paged { id: page.incident(), open_ms, opening, cut: cut.unwrap_or(likely.end) }
        };
        Page::incidents(pages).into_iter().map(paged).collect()
    }

    /// When the change behind a page may have been stored, at the soonest.
    fn soonest_ms(&self, paged_ms: u64) -> u64 {
        let before = &self.polls[..self.polls.partition_point(|seen| seen.at_ms < paged_ms)];
        before.last().map_or(0, |seen| seen.at_ms)
    }

    /// The ticks on whose cuts a page that was in time may rest.
    fn cuts_behind(&self, paged_ms: u64) -> Range<u64> {
        let first = Tick::at(self.soonest_ms(paged_ms)).0.saturating_sub(self.case.grace_ticks());
        first..Tick::at(paged_ms + SLACK_MS).0
    }

    /// Whether it paged although the value was not across, even with the absent sites as they were last heard. A
    /// failure elsewhere is judged without those that the last incident waits for.
    fn is_false(&self, last: Option<&Paged>, it: &Paged) -> bool {
        let is_elsewhere = last.is_some_and(|last| it.open_ms.start <= last.open_ms.end);
        let recall = if is_elsewhere {
            Recall::LOOSE
        } else {
            Recall::Full { alarmed_since: u64::MAX, at_fault: &[] }
        };
        !it.opening.clone().rev().any(|tick| self.may_be(Lean::Across, tick, recall))
            || !is_elsewhere
                && self.guesses().forbid_for_maintenance(self.alert, it.opening.clone(), Lean::Across)
    }

    /// Whether it resolved before the value had been back for `keep_firing_for`, with the absent sites as they were
    /// last heard. Any that its opening cut had may be at fault, so no takeover or edit may lose their sums.
    fn resolved_early(&self, it: &Paged) -> bool {
        let (cuts, oracle) = (self.cuts_behind(it.open_ms.end), self.case.oracle);
        // An incident ends at once when its last site is retired or relabelled.
        let mut healths = self.case.health.iter().filter(|(ticks, _)| ranges::overlap(ticks, &cuts));
        if healths.any(|(_, health)| self.case.may_be_deserted(health)) {
            return false;
        }
        // A cut may wait for a silent site until its lease ends.
        let first = cuts.start.saturating_sub(oracle.lease_ms / TICK_MS).max(it.opening.end).min(cuts.start);
        let may_be_back = |ticks: Range<u64>, at_fault: &[usize]| {
            let recall = Recall::Full { alarmed_since: it.opening.end, at_fault };
            ticks.rev().any(|tick| self.may_be(Lean::Back, tick, recall))
        };
        let wait_starts = it.opening.start..cuts.end.saturating_sub(oracle.rule.keep_firing_for_ms / TICK_MS);
        let has_absence =
            self.guesses().absences().sites(cuts.clone()).next().is_some() && !self.ended_as_safe(it);
        let is_its_own = self.case.judged_ticks().start <= it.opening.start;
        // Records that were turned away hold a page, and start no wait again.
        let is_back = |tick| Lean::Back.fits(self.timeline.whole.at(self.alert.key, tick));
        let absences = self.guesses().absences();
        let was_there = |site: &usize| absences.sites(it.opening.clone()).all(|absent| absent != *site);
        let suspects = Vec::from_iter(absences.sites(first..cuts.end).filter(was_there));
        !may_be_back(first..cuts.end, &[])
            || self.guesses().forbid_for_maintenance(self.alert, first..cuts.end, Lean::Back)
            || is_its_own && !wait_starts.clone().rev().any(is_back) && !may_be_back(wait_starts, &[])
            || is_its_own && has_absence && !may_be_back(first..cuts.end, &suspects)
    }

    /// SAFE names a cut of every site, and is judged there.
    fn ended_as_safe(&self, it: &Paged) -> bool {
        let mut safe = self.alert.sightings.iter().filter(|seen| seen.status.status == State::Safe);
        safe.any(|seen| seen.status.incident.as_ref().is_some_and(|ended| ended.id.to_string() == it.id))
    }

    /// Whether a page took the place of the last, although nothing had eased and then failed anew.
    ///
    /// While an incident waits for absent sites, that is judged without them.
    fn repeats(&self, last: &Paged, it: &Paged) -> bool {
        let recall = Recall::loose(last.opening.end);
        let follows_from = |tick: u64| {
            let absent: Vec<usize> = self.guesses().absences().sites(tick..tick + 1).collect();
            let with_all = Recall::Full { alarmed_since: last.opening.end, at_fault: &absent };
            // With no site to wait for it must have resolved, which the pager may have read together with the next page.
            let may_have_resolved = it.opening.start <= tick;
            may_have_resolved && self.may_be(Lean::Back, tick, with_all)
                || self.holders_among(&absent, last).filter(|holders| !holders.is_empty()).any(|holders| {
                    let may_be =
                        |lean, tick| self.guesses().allow_without(&holders, self.alert, tick, recall, lean);
                    let is_counted = |site: &usize| !holders.contains(site);
                    let counted: Vec<usize> = absent.iter().copied().filter(is_counted).collect();
                    let eased = Recall::Full { alarmed_since: last.opening.end, at_fault: &counted };
                    self.guesses().allow_without(&holders, self.alert, tick, eased, Lean::Back)
                        && it.opening.clone().rev().any(|cut| tick < cut && may_be(Lean::Across, cut))
                })
        };
        let between = last.cut.min(it.opening.start)..it.opening.end;
        // Under an earlier rule it may have eased at any time that a site was absent.
        let earlier = between.start..self.case.judged_ticks().start.min(between.end);
        let may_have_eased = !earlier.is_empty()
            && self.case.record.faults.iter().any(|fault| {
                fault.kind.site().is_some()
                    && !matches!(fault.kind, FaultKind::Filling(_))
                    && fault.touches(earlier.start * TICK_MS, earlier.end * TICK_MS)
            });
        it.open_ms.start <= last.open_ms.end
            && !self.case.has_rollback(self.soonest_ms(last.open_ms.start), it.open_ms.start)
            && !may_have_eased
            && !self.ended_as_safe(last)
            && !between.rev().any(follows_from)
    }

    /// The ways to choose, of some absent sites, those that an incident waits for.
    fn holders_among(&self, absent: &[usize], it: &Paged) -> impl Iterator<Item = BTreeSet<usize>> {
        let changes = self.alert.sightings.chunk_by(|a, b| a.status.epoch == b.status.epoch);
        let shown = changes.filter_map(|change| change[0].status.incident.as_ref());
        let witnesses = shown.filter(|shown| shown.id.to_string() == it.id).map(|shown| {
            let awaited = BTreeSet::from_iter(site_numbers(&shown.waiting_for));
            move |site: &usize| awaited.contains(site)
        });
        choices(absent, witnesses).into_iter().rev().map(BTreeSet::from_iter)
    }

    /// Whether some fair guess at a tick leans one way. With no site absent, the truth is the only one.
    fn may_be(&self, lean: Lean, tick: u64, recall: Recall) -> bool {
        let is_true = lean.fits(self.timeline.whole.at(self.alert.key, tick));
        // A silent key is back once it is forgotten, or once the only sites that knew of it no longer count.
        let may_be_forgotten = || {
            lean == Lean::Back
                && Side::rests_on_memory(self.case.oracle.rule, &[])
                && (is_true || self.is_forgotten_as_last_heard(tick, recall.alarmed_since()))
        };
        match self.guesses().absences().sites(tick..tick + 1).next() {
            _ if ranges::holds(&self.alert.unwatched, tick) => true,
            None => is_true,
            Some(_) => may_be_forgotten() || self.guesses().allow(self.alert, tick, recall, lean),
        }
    }

    /// Whether every site has forgotten a silent key, if the absent ones have had no record of it since they were last heard.
    /// One that left before the incident had `opened` is not at fault, so it counts only if its sums must be known.
    /// The same goes for any site once the store has gone backward, and may have forgotten the incident.
    fn is_forgotten_as_last_heard(&self, tick: u64, opened: u64) -> bool {
        let (case, guesses) = (self.case, self.guesses());
        let first =
            (tick + case.grace_ticks()).saturating_sub(case.oracle.rule.key_limits.forget_after_ticks);
        let is_restored = case.has_rollback(opened * TICK_MS, tick * TICK_MS);
        let has_forgotten = |site: usize| {
            let left = guesses.absences().at(site, tick).next().map(|_| guesses.absences().since(site, tick));
            let last = left.map_or(tick, |left| left.saturating_sub(case.grace_ticks()).min(tick));
            let stored = last.saturating_sub(left.map_or(0, |left| guesses.age_in_store(left, tick)));
            let is_gone = guesses.absences().is_gone(site, &(tick..tick + case.grace_ticks()));
            let newest = if is_gone { last } else { tick };
            let is_silent = |own: Rc<History>| {
                let is_empty = |it| own.at(it).iter().all(|sum| *sum == 0);
                [stored, last, newest].into_iter().any(|last| (first.min(last)..=last).all(is_empty))
            };
            guesses.history(Some(site), self.alert).is_some_and(is_silent)
                || left.is_some_and(|left| {
                    (left < opened || is_restored) && guesses.may_lack_its_part(site, left, tick)
                })
        };
        let outsiders = guesses.outsiders(tick);
        let is_moving = |site| {
            case.has_fault(tick * TICK_MS, Tick(tick + case.grace_ticks()).end_ms(), |it| {
                *it == FaultKind::Moving(site)
            })
        };
        (0..case.record.sites)
            .filter(|site| !outsiders.contains(site) && !is_moving(*site))
            .all(has_forgotten)
    }
}
