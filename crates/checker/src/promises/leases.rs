//! Promise 4: while a site is unreachable past its lease, no replica answers anything but UNCERTAIN.

use safezone_coordinator::json::State;

use super::{Case, Channel, FaultKind, FaultSpan, Promise, Verdict};

/// A site's last message may be on the wire for 100 ms, and clocks may differ by as much.
pub const SLACK_MS: u64 = 200;

pub fn check(case: &Case, verdict: &mut Verdict) {
    let lease_ms = case.oracle.lease_ms + SLACK_MS;
    for fault in &case.faults {
        let Some((site, until_ms)) = missing_until(case, fault) else { continue };
        let in_doubt = |from_ms, until_ms| {
            let is_membership = |kind: &FaultKind| matches!(kind, FaultKind::NotInFleet(s) | FaultKind::Moving(s) if *s == site);
            case.faults.iter().any(|other| is_membership(&other.kind) && other.touches(from_ms, until_ms))
        };
        // A stream may be replaying history, so only an answer to a question speaks of the present.
        let wrong = case.own_sightings().find(|seen| {
            matches!(seen.channel, Channel::Poll { asked_ms } if asked_ms > fault.from_ms + lease_ms)
                && seen.at_ms < until_ms
                && seen.status.status != State::Uncertain
                && !in_doubt(fault.from_ms, seen.at_ms)
        });
        if let Some(seen) = wrong {
            let (status, after_ms) = (&seen.status, seen.at_ms - fault.from_ms);
            let evidence =
                format!("{} was {} {after_ms} ms into {:?}", status.rule, status.status, fault.kind);
            verdict.report(Promise::UncertainPastLease, seen.at_ms, evidence);
        }
    }
}

/// The site whose input a fault keeps from the coordinators, and until when.
fn missing_until(case: &Case, fault: &FaultSpan) -> Option<(usize, u64)> {
    match &fault.kind {
        FaultKind::Unreachable(site) => Some((*site, fault.until_ms)),
        FaultKind::InputLost { site, ticks, noticeable: true } => {
            let last = case.oracle.rows(*site, ticks).last()?.tick;
            Some((*site, (last + case.oracle.rule.span_ticks()).end_ms() - SLACK_MS))
        }
        _ => None,
    }
}
