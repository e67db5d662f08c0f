//! Turns that the rules gave, and that an incident did not take. A wait runs on while sites come and go, and ends wherever a
//! finding is due.

use std::ops::Range;

use safezone_coordinator::json::{Incident, Phase};
use safezone_protocol::{TICK_MS, Tick};

use super::super::ranges::{self, Ranges};
use super::super::sides::Side;
use super::super::timing::Due;
use super::super::unseen::{Lean, Look, Odds, Run, Standing};
use super::super::{DEADLINE_MS, DEADLINE_TICKS, FaultKind, Promise, SLACK_MS, Sight, Verdict};
use super::{Incidents, Span, live};

/// A wait that ends in a turn of an incident.
pub(super) struct Wait {
    ticks: u64,
    /// The ticks by whose ends a leader must have had a finding on the wait's side.
    pub shown: Ranges,
    /// Those at which it may have lapsed, whatever the value was.
    pub breaks: Ranges,
}

/// A wait that was over.
pub(super) struct Overdue {
    /// The tick since which every finding was on its side.
    began: u64,
    pub ticks: Range<u64>,
}

impl Incidents<'_> {
    pub(super) fn check_owed(&self, late_ms: &[Range<u64>], verdict: &mut Verdict) {
        let rule = self.case.oracle.rule;
        let mut report = |promise, overdue: Option<Overdue>, why: &str| {
            overdue.into_iter().for_each(|it| self.report(promise, it, why, late_ms, verdict));
        };
        let opening = self.wait(Due::Firing, rule.for_ms);
        for ticks in opening.shown.iter().flat_map(|it| self.unpaged(it.clone())) {
            // A page waits for its status, which has a filled value of its own.
            let status = |tick| self.values().look(Run::Status, tick);
            let is_across = |tick| {
                !self.may_fill_at(tick, Lean::NotAcross)
                    && !self.may_fill(&status(tick), Standing::Either, Lean::NotAcross)
            };
            let overdue = self.overdue(&opening, ticks, is_across);
            report(Promise::PageInTime, overdue, "both values have been across, and nobody was paged");
        }
        for span in &self.spans {
            let first_overdue =
                |wait: &Wait, is_in: &dyn Fn(&Incident) -> bool, holds: &dyn Fn(u64) -> bool| {
                    let spells = self.spells(|it| it.id == span.id && is_in(it));
                    let holds = |tick| span.opening.end <= tick && holds(tick);
                    let mut spells = spells.iter().flat_map(|ticks| ranges::within(&wait.shown, ticks));
                    spells.find_map(|ticks| self.overdue(wait, ticks, holds))
                };
            // While a site lacks something, only a cut shows the filled value, and that may take a lease more.
            let stuck = [0, self.case.oracle.lease_ms].into_iter().find_map(|more_ms| {
                let is_back = |tick| {
                    (more_ms > 0 || !self.values().may_lack(&self.look(tick)))
                        && self.must_count_as_back(span, tick)
                };
                first_overdue(&self.wait(Due::Safe, rule.keep_firing_for_ms + more_ms), &|_| true, &is_back)
            });
            let why = format!("both values have been back, and incident {} stayed open", span.id);
            report(Promise::PageResolves, stuck, &why);

            // The lease is counted at findings, and a takeover may start it again.
            let mut easing =
                self.wait(Due::Safe, self.easing_ms() + self.case.longest_look_ticks() * TICK_MS);
            easing.breaks = ranges::merged(easing.breaks.into_iter().chain(self.takeovers()));
            let is_eased = |tick| {
                let look = self.look(tick);
                !self.may_not_seem_back(span, &look) && self.may_count_as_back(span, &look).is_err()
            };
            let unheld = first_overdue(&easing, &|it| it.phase == Phase::Open, &is_eased);
            let why = format!("the seen value has been back, and incident {} was not held", span.id);
            report(Promise::HeldWhenBack, unheld, &why);

            // While the sites that it is held for are away, or the filled value is back, a crossing is another failure, which
            // must be across in both values.
            let is_across = |tick| {
                let (look, awaited) = (self.look(tick), self.awaited_at(tick));
                let may_be_a_new_failure = || {
                    self.may_fill(&look, Standing::Open(span.first_opening.clone()), Lean::Back)
                        || self.are_all_away(&awaited, &look).may
                };
                !(self.may_see(&look, Lean::NotAcross)
                    || may_be_a_new_failure() && self.may_be_theirs(&awaited, &look))
            };
            let swallowed = first_overdue(&opening, &|it| it.phase == Phase::Held, &is_across);
            let why = format!("it has failed anew, and incident {} stayed held", span.id);
            report(Promise::PageInTime, swallowed, &why);
        }
    }

    /// For how long the seen value is back before a page is held.
    pub(super) fn easing_ms(&self) -> u64 {
        self.case.oracle.lease_ms.max(self.case.oracle.rule.keep_firing_for_ms)
    }

    /// Whether some site that left during an incident still lacks something.
    pub(super) fn is_held_for_a_site(&self, span: &Span, look: &Look) -> Odds {
        self.any_site(look, Sight::is_unseen, |_, it| {
            Standing::Open(span.first_opening.clone()).has_seen_leave(it)
        })
    }

    /// What is left of some ticks without those at whose ends clients held a page.
    pub(super) fn unpaged(&self, ticks: Range<u64>) -> Ranges {
        let told =
            self.spells(|_| true).into_iter().map(|it| it.start..it.end.saturating_add(SLACK_MS / TICK_MS));
        // Until the next generation, a store that has gone backward may have any earlier incident, and no client need be told.
        let generations = || self.case.record.hearing.iter().flat_map(|it| &it.generations);
        let rollbacks = self.case.faults.iter().filter(|it| it.kind == FaultKind::StoreRolledBack);
        let restored = rollbacks
            .filter(|it| self.spans.first().is_some_and(|span| span.opening.start * TICK_MS < it.until_ms));
        let restored = restored.map(|it| {
            let next_change_ms =
                self.changes.iter().map(|seen| seen.at_ms).find(|ms| *ms > it.until_ms + DEADLINE_MS);
            let next_ms = generations().map(|(ms, _)| *ms).find(|ms| *ms >= it.from_ms).or(next_change_ms);
            Tick::at(it.from_ms).0 - 1..Tick::at(next_ms.unwrap_or(u64::MAX)).0
        });
        ranges::without(vec![ticks], &ranges::merged(told.chain(restored)))
    }

    /// The ticks at whose ends clients held an incident that passes a test.
    pub(super) fn spells(&self, test: impl Fn(&Incident) -> bool) -> Ranges {
        let (case, next) = (self.case, self.changes.iter().skip(1).map(|it| it.at_ms).chain([u64::MAX]));
        let spells = self.changes.iter().zip(next).filter(|(seen, _)| {
            live(seen).is_some_and(&test) && !case.definition.lost_its_alerts_since(&seen.status)
        });
        ranges::merged(spells.map(|(seen, until_ms)| {
            let rollbacks = case.faults.iter().filter(|it| it.kind == FaultKind::StoreRolledBack);
            let made_ms = seen.status.changed_at_unix_ms.min(seen.at_ms);
            let generations = case.record.hearing.iter().flat_map(|it| &it.generations);
            let restores_ms = (rollbacks.map(|it| it.until_ms).filter(|ms| *ms > made_ms))
                .chain(generations.filter(|(_, began)| *began > seen.status.epoch).map(|(ms, _)| *ms));
            let until_ms = restores_ms.map(|ms| ms - 1).fold(until_ms, u64::min);
            Tick::at(seen.at_ms - 1).0..Tick::at(until_ms - 1).0
        }))
    }

    /// The ticks around the beginning of each term.
    pub(super) fn takeovers(&self) -> impl Iterator<Item = Range<u64>> {
        let told_ms = self.case.record.hearing.iter().flat_map(|it| it.terms_ms.clone());
        told_ms
            .chain(self.case.takeovers().map(|seen| seen.at_ms))
            .map(|ms| Tick::at(ms).0..Tick::at(ms).0 + 1)
    }

    /// A wait for one side.
    pub(super) fn wait(&self, due: Due, wait_ms: u64) -> Wait {
        let (case, judged) = (self.case, self.case.judged_ticks());
        let shown = self.timeline.stretches.iter().flat_map(|(stretch, sides)| {
            let mut runs = sides.runs(self.alert.key, |side| due.follows_from(side));
            if due == Due::Firing
                && self.fires_on_an_empty_window()
                && self.values().may_have_nobody(&self.look(stretch.ticks.end - 1))
            {
                let empty = stretch
                    .ticks
                    .clone()
                    .filter(|tick| self.values().is_window_empty(&self.look(*tick)).must);
                runs.extend(ranges::merged(empty.map(|tick| tick..tick + 1)));
            }
            runs.into_iter().map(|run| run.start.max(judged.start) + stretch.deadline_ticks(case, 0)..run.end)
        });
        // A failover may take all of a short lease.
        let stops_findings = |kind: &FaultKind| {
            kind.is_outside_model()
                || matches!(kind, FaultKind::CoordinatorLost(_)) && case.oracle.lease_ms <= DEADLINE_MS
        };
        let faults = case.faults.iter().filter(|fault| stops_findings(&fault.kind));
        let outages = faults.map(|fault| match fault.kind {
            FaultKind::CoordinatorLost(_) => {
                Tick::at(fault.from_ms).0..Tick::at(fault.from_ms).0 + DEADLINE_TICKS
            }
            _ => Tick::at(fault.from_ms).0..Tick::at(fault.until_ms).0 + DEADLINE_TICKS,
        });
        let unjudged = [0..judged.start, judged.end..u64::MAX];
        let restores = case.restores_ms().map(|ms| Tick::at(ms.start).0..Tick::at(ms.end).0 + DEADLINE_TICKS);
        let breaks = ranges::merged(
            outages.chain(restores).chain(unjudged).chain(self.alert.unwatched.iter().cloned()),
        );
        Wait { ticks: wait_ms.div_ceil(TICK_MS), shown: ranges::merged(shown), breaks }
    }

    /// Whether it is across with no records, and needs no site to remember its key.
    fn fires_on_an_empty_window(&self) -> bool {
        let rule = self.case.oracle.rule;
        !self.alert.is_key && Side::of(rule, &vec![0; rule.windows.len()]).across == Some(true)
    }

    /// The last of some ticks at which a wait was over, if it must have gone on at every tick that `holds`.
    pub(super) fn overdue(
        &self,
        wait: &Wait,
        ticks: Range<u64>,
        holds: impl Fn(u64) -> bool,
    ) -> Option<Overdue> {
        let grace_ticks = self.case.grace_ticks();
        let lapses = |tick: &u64| ranges::holds(&wait.breaks, *tick) || !holds(*tick);
        let mut end = ticks.end;
        // The oldest tick is tried first: where a page came in time, the value had not crossed by then.
        while ticks.start < end {
            let shown = ranges::within(&wait.shown, &(0..end.saturating_sub(wait.ticks)));
            let first = (shown.last()?.end - 1).saturating_sub(grace_ticks);
            if let Some(lapse) = (first..end).find(lapses) {
                end = lapse;
                continue;
            }
            let began = (0..first).rfind(lapses).map_or(0, |lapse| lapse + 1);
            let seen = ranges::within(&shown, &(began + grace_ticks..end)).first()?.start;
            return Some(Overdue { began, ticks: (seen + wait.ticks).max(ticks.start)..end });
        }
        None
    }

    /// A page that is a lease late is missed, and one that is open a lease too long is stuck. Both are wrong.
    fn report(
        &self,
        promise: Promise,
        overdue: Overdue,
        why: &str,
        late_ms: &[Range<u64>],
        verdict: &mut Verdict,
    ) {
        let (case, Overdue { began, ticks }) = (self.case, overdue);
        let when_ms = Tick(ticks.start).end_ms()..Tick(ticks.end).end_ms();
        let evidence = format!("{}: since tick {began} {why}", self.alert.name);
        let is_lossy = case.has_fault(Tick(began).end_ms(), when_ms.start, |kind| *kind == FaultKind::Lossy);
        if when_ms.end - when_ms.start >= case.oracle.lease_ms && !case.record.has_bad_advice {
            verdict.wrong(promise, when_ms, evidence);
        } else if late_ms.iter().any(|late_ms| ranges::overlap(late_ms, &when_ms)) {
        } else if is_lossy {
            verdict.late_in_loss(promise, when_ms, evidence);
        } else {
            verdict.late(promise, when_ms, evidence);
        }
    }
}
