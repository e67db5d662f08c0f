//! Rule 9: a rule is unconfirmed just while unseen sites have kept one of its crossings from paging for a lease.

use std::collections::BTreeSet;
use std::ops::Range;

use safezone_coordinator::json::Phase;
use safezone_protocol::{TICK_MS, Tick};

use super::super::ranges::{self, Ranges};
use super::super::timing::Due;
use super::super::unseen::Lean;
use super::super::{Case, FaultKind, Promise, Verdict};
use super::Incidents;

/// A ticket that stays is judged this often.
const EVERY_TICKS: u64 = 10;

/// What one rule's alerts have given of its ticket.
pub struct Unconfirmed<'a> {
    /// Whether it had the ticket at each poll.
    polls: &'a [(u64, bool)],
    /// The ticks at which it had, and that no alert has yet been found to give it at.
    unexplained: BTreeSet<u64>,
    /// When an alert must have given it.
    owed: Vec<(Range<u64>, String)>,
}

impl<'a> Unconfirmed<'a> {
    pub fn of(case: &Case<'a>) -> Self {
        let told = case.record.hearing.as_ref().and_then(|it| it.unconfirmed.get(&case.oracle.rule.name));
        let (polls, judged) = (told.map_or(&[][..], Vec::as_slice), case.judged_ticks());
        let mut ticks = Vec::from_iter(polls.iter().filter(|(_, has)| *has).map(|(ms, _)| Tick::at(*ms).0));
        ticks.dedup_by(|next, last| *next < *last + EVERY_TICKS);
        // An edit or a restore may have come during the wait that led to it.
        let wait_ms = case.oracle.rule.for_ms + case.news_ticks() * TICK_MS;
        let is_judged = |tick: &u64| {
            (judged.start + case.grace_ticks()..judged.end).contains(tick)
                && !case.has_restore((tick * TICK_MS).saturating_sub(wait_ms), tick * TICK_MS)
        };
        Self { polls, unexplained: ticks.into_iter().filter(is_judged).collect(), owed: Vec::new() }
    }

    pub fn add(&mut self, incidents: &Incidents) {
        if !self.polls.is_empty() {
            self.unexplained.retain(|tick| !incidents.may_be_unconfirmed(*tick));
            self.owed.extend(
                incidents.must_be_unconfirmed().into_iter().map(|it| (it, incidents.alert.name.clone())),
            );
        }
    }

    pub fn check(self, case: &Case, verdict: &mut Verdict) {
        let name = &case.oracle.rule.name;
        if let Some((first, last)) = self.unexplained.first().zip(self.unexplained.last()) {
            let evidence =
                format!("{name} was unconfirmed at tick {first}, and no crossing had waited for a lease");
            verdict.wrong(Promise::Unconfirmed, first * TICK_MS..last * TICK_MS, evidence);
        }
        let lacking = |(ticks, alert): &(Range<u64>, String)| {
            let mut lacking =
                self.polls.iter().filter(|(ms, has)| !has && ticks.contains(&(Tick::at(*ms).0 - 1)));
            let first_ms = lacking.next()?.0;
            Some((first_ms..lacking.next_back().map_or(first_ms, |it| it.0), alert.clone()))
        };
        if let Some((when_ms, alert)) =
            self.owed.iter().filter_map(lacking).max_by_key(|(ms, _)| ms.end - ms.start)
        {
            let evidence =
                format!("{alert} has been across for a lease with no page, and its rule has no ticket");
            if when_ms.end - when_ms.start >= case.oracle.lease_ms && !case.record.has_bad_advice {
                verdict.wrong(Promise::Unconfirmed, when_ms, evidence);
            } else if case.has_fault(when_ms.start, when_ms.end, |kind| *kind == FaultKind::Lossy) {
                verdict.late_in_loss(Promise::Unconfirmed, when_ms, evidence);
            } else {
                verdict.late(Promise::Unconfirmed, when_ms, evidence);
            }
        }
        verdict.counts.tickets_checked += u64::from(!self.owed.is_empty());
    }
}

impl Incidents<'_> {
    /// Whether the last finding before a tick may have left it unconfirmed.
    fn may_be_unconfirmed(&self, now: u64) -> bool {
        let (case, open) = (self.case, self.spells(|it| it.phase == Phase::Open));
        let (rule, first) = (case.oracle.rule, case.judged_ticks().start);
        let waits = |tick: u64| {
            let look = self.look(tick);
            self.may_see(&look, Lean::Across)
                && !open.iter().any(|it| it.start <= tick && tick + case.grace_ticks() < it.end)
        };
        let is_found =
            |tick: &u64| case.had_to_be_found(*tick) && !self.values().may_have_nobody(&self.look(*tick));
        let Some(last) = (first..now.saturating_sub(case.grace_ticks())).rfind(is_found) else { return true };
        // Clients may not yet have heard of a later finding that has ended the wait.
        (last..=now).rev().filter(|tick| waits(*tick)).any(|cut| {
            // Its wait goes on while no site is at hand to show otherwise.
            let unseen = (cut + 1..=now).take_while(|tick| self.values().may_have_nobody(&self.look(*tick)));
            let unseen_ms = unseen.count() as u64 * TICK_MS;
            let wait_ms = (rule.for_ms + case.oracle.lease_ms).saturating_sub(unseen_ms);
            self.may_have_held((wait_ms, cut, first), waits)
        })
    }

    /// The ticks by whose ends the seen value had been across for `for` and a lease, with no page.
    fn must_be_unconfirmed(&self) -> Ranges {
        let case = self.case;
        let wait_ms = case.oracle.rule.for_ms + case.oracle.lease_ms + case.longest_look_ticks() * TICK_MS;
        let mut wait = self.wait(Due::Firing, wait_ms);
        wait.breaks = ranges::merged(wait.breaks.into_iter().chain(self.spells(|_| true)));
        let is_across = |tick| !self.may_see(&self.look(tick), Lean::NotAcross);
        // The ticket goes as the page opens, which clients may hear of a little later.
        let unpaged = wait.shown.iter().flat_map(|ticks| self.unpaged(ticks.clone()));
        let overdue = unpaged.filter_map(|ticks| self.overdue(&wait, ticks.start..ticks.end - 1, is_across));
        overdue
            .map(|it| it.ticks.start..it.ticks.end.saturating_sub(case.grace_ticks()))
            .filter(|it| !it.is_empty())
            .collect()
    }
}
