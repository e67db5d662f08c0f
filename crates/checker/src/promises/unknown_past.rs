//! When an alert may be UNCERTAIN because nobody knows what it was doing.

use std::ops::Range;

use safezone_coordinator::json::ReasonCode;
use safezone_protocol::{TICK_MS, Tick};

use super::blind::Unwatched;
use super::ranges::{self, Ranges};
use super::served::wait_goes_on;
use super::timeline::Timeline;
use super::timing::Due;
use super::unseen::Lean;
use super::{Alert, Case, DEADLINE_TICKS, FaultKind, FaultSpan};

/// The ticks at which an alert said that its past is unknown, and had cause to.
pub fn ticks(case: &Case, timeline: &Timeline, alert: &Alert) -> Ranges {
    let says_so =
        alert.changes().into_iter().filter(|it| it.status.reason_code == Some(ReasonCode::UnknownPast));
    let said = ranges::merged(says_so.map(|seen| {
        let held_ms = alert.held_ms(seen, case.record);
        Tick::at(held_ms.start).0.saturating_sub(case.grace_ticks())..Tick::at(held_ms.end).0 + 1
    }));
    let causes = case.faults.iter().filter(|fault| !said.is_empty() && fault.kind.is_outside_model());
    let allowed = ranges::merged(causes.map(|fault| match fault.kind {
        FaultKind::StoreRolledBack => after_a_restore(case, timeline, alert, fault),
        _ => after_an_outage(case, timeline, alert, fault),
    }));
    let generations =
        generations(case).filter(|_| !said.is_empty()).map(|it| it..settled(case, timeline, alert, it));
    let allowed = ranges::merged(allowed.into_iter().chain(generations));
    ranges::shared_by(2, said.into_iter().chain(allowed))
}

/// The first tick of each generation that followed a restore.
fn generations(case: &Case) -> impl Iterator<Item = u64> {
    case.record.hearing.iter().flat_map(|it| &it.generations).map(|(ms, _)| Tick::at(*ms).0 - 1)
}

/// The ticks at which no alert of a rule need be SAFE, since a restore may have lost one that had yet to recover.
///
/// That is until every site has been in a cut, and then for `keep_firing_for`. Under `recover_at`, a key that some site has no
/// room for may stay so for good.
pub fn of_every_alert(case: &Case) -> Ranges {
    let (rule, grace_ticks) = (case.oracle.rule, case.grace_ticks());
    let until = |first: u64| {
        if rule.recover_at.is_some() && !Unwatched::of(case).any.is_empty() {
            return u64::MAX;
        }
        let length = rule.keep_firing_for_ms.div_ceil(TICK_MS) + 2 * grace_ticks;
        let faults = case
            .faults
            .iter()
            .filter(|it| it.kind.interrupts() || matches!(it.kind, FaultKind::CoordinatorLost(_)));
        let until = |fault: &FaultSpan| match fault.kind {
            FaultKind::CoordinatorLost(_) => Tick::at(fault.from_ms).0 + DEADLINE_TICKS,
            _ => Tick::at(fault.until_ms).0,
        };
        let edits = case.record.configs.iter().map(|it| Tick::at(it.asked_ms).0..Tick::at(it.settled_ms).0);
        let delays = ranges::merged(faults.map(|it| Tick::at(it.from_ms).0..until(it) + 1).chain(edits));
        delays
            .iter()
            .fold(first + length, |end, it| if it.start <= end { end.max(it.end + length) } else { end })
    };
    let may_have_gone_on = rule.keep_firing_for_ms > 0 || rule.recover_at.is_some();
    generations(case).filter(|_| may_have_gone_on).map(|first| first..until(first)).collect()
}

/// The ticks at which a key may be UNCERTAIN because it was across when it found room, and nobody knows since when.
pub fn after_finding_room(case: &Case, timeline: &Timeline, alert: &Alert) -> Ranges {
    let by_edit = case.definition.has_new_bounds().then_some(case.judged_ticks().start);
    let found = alert.unwatched.iter().map(|ticks| ticks.end).chain(by_edit);
    let found = found.filter(|tick| case.oracle.rule.for_ms > 0 && *tick < timeline.whole.ticks.end);
    found.map(|tick| tick..last_wait(case, timeline, alert, tick).end).collect()
}

/// Nobody judged the ticks of an outage. An alert that is across after it is unknown until it is back or its `for` is over.
fn after_an_outage(case: &Case, timeline: &Timeline, alert: &Alert, outage: &FaultSpan) -> Range<u64> {
    let first = Tick::at(outage.from_ms).0;
    let wait = last_wait(case, timeline, alert, first.saturating_sub(1));
    // Sites return one by one, so the first finding may be a partial one.
    let end = Tick::at(outage.until_ms).0.min(case.judged_ticks().end);
    let may_be_found_across = |tick| timeline.values.may_see_in_part(alert, tick, Lean::Across);
    let was_across = case.oracle.rule.for_ms > 0
        && (wait.end > first || (end..end + DEADLINE_TICKS).any(may_be_found_across));
    if was_across { first..settled(case, timeline, alert, first).max(wait.end) } else { 0..0 }
}

/// A store that has gone backward may have forgotten any alert's firing, or its recovery.
fn after_a_restore(case: &Case, timeline: &Timeline, alert: &Alert, restore: &FaultSpan) -> Range<u64> {
    let first = Tick::at(restore.from_ms).0;
    first..settled(case, timeline, alert, first)
}

/// The deadline by which an alert has been seen across for its `for`, or back for its `keep_firing_for`, since a tick.
fn settled(case: &Case, timeline: &Timeline, alert: &Alert, since: u64) -> u64 {
    let faults = case.faults.iter().filter(|fault| fault.kind.interrupts());
    let breaks = ranges::merged(faults.map(|it| Tick::at(it.from_ms).0..Tick::at(it.until_ms).0 + 1));
    let first_deadline = |due: Due| {
        let runs = ranges::without(timeline.whole.runs(alert.key, |side| due.follows_from(side)), &breaks);
        runs.into_iter().find_map(|run| {
            Some(run.start.max(since) + due.wait_ticks(case) + case.grace_ticks())
                .filter(|tick| *tick <= run.end)
        })
    };
    [Due::Firing, Due::Safe].into_iter().filter_map(first_deadline).min().unwrap_or(timeline.whole.ticks.end)
}

/// An alert is in doubt from a tick until it is seen to be back or its `for` is over. This runs from the end of the last
/// fault that may put that off, until it must have happened.
///
/// A fault counts only if it comes while the doubt may last, and may break the wait or hide that the value was back.
fn last_wait(case: &Case, timeline: &Timeline, alert: &Alert, from: u64) -> Range<u64> {
    let (wait_ticks, grace_ticks) = (case.oracle.rule.for_ms / TICK_MS, case.grace_ticks());
    let across = timeline.whole.runs(alert.key, |side| side.across != Some(false));
    // A dip between two looks ends neither the wait nor the doubt.
    let mut seems_across = across.clone();
    seems_across.dedup_by(|next, run| {
        let is_unseen = next.start - run.end < case.longest_look_ticks()
            && !(run.end..next.start).any(|tick| case.had_to_be_judged(tick));
        run.end = if is_unseen { next.end } else { run.end };
        is_unseen
    });
    let end_of = |since: u64, seen_by: u64| {
        let run = seems_across.iter().rfind(|run| run.start < seen_by);
        run.map_or(0, |run| run.end.min(since + wait_ticks) + grace_ticks)
    };
    let mut wait = from..end_of(from, from);
    for fault in case.faults.iter().filter(|fault| fault.kind.interrupts()) {
        let (since, until) = (wait.start, Tick::at(fault.until_ms).0.min(case.judged_ticks().end));
        let is_outlasted = || {
            let run = across.iter().find(|run| run.start <= since && until < run.end);
            since + grace_ticks <= Tick::at(fault.from_ms).0
                && run.is_some_and(|run| wait_goes_on(case, timeline, alert, fault, run))
        };
        let due_ms = Tick(wait.end.max(since + grace_ticks)).end_ms();
        if since < until && fault.touches(Tick(since).end_ms(), due_ms) && !is_outlasted() {
            wait = until..end_of(until, until + DEADLINE_TICKS);
        }
    }
    wait
}
