//! When an alert may be UNCERTAIN because nobody knows what it was doing.

use std::ops::Range;

use safezone_coordinator::json::ReasonCode;
use safezone_protocol::Tick;

use super::blind::last_wait;
use super::ranges::{self, Ranges};
use super::timeline::Timeline;
use super::timing::Due;
use super::{Alert, Case, FaultKind, FaultSpan};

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
    ranges::shared_by(2, said.into_iter().chain(allowed))
}

/// Nobody judged the ticks of an outage. An alert that is across after it is unknown until it is back or its `for` is over.
fn after_an_outage(case: &Case, timeline: &Timeline, alert: &Alert, outage: &FaultSpan) -> Range<u64> {
    let first = Tick::at(outage.from_ms).0;
    let wait = last_wait(case, timeline, alert, first.saturating_sub(1));
    let was_across = case.oracle.rule.for_ms > 0 && wait.end > first;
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
