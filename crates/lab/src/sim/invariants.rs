//! What must hold inside the product after every step, whatever clients see. A breach stops the run.

use std::collections::BTreeMap;

use safezone_coordinator::json::RuleStatus;
use safezone_protocol::store::Request;
use safezone_protocol::{AlertId, Change, Epoch, Incident, Phase, SiteId, Status, Tick};
use safezone_store::{LocalCopy, render};

use crate::promises::{DEADLINE_MS, FaultKind, FaultSpan, Maintenance, Record, SLACK_MS};

/// Checks a transaction that took the store from `old` to `new`, by the `record` of the run so far.
pub fn assert_transaction(old: &LocalCopy, new: &LocalCopy, record: &Record) {
    let mut incidents = BTreeMap::<AlertId, Option<Incident>>::new();
    for published in new.history.held_after(old.stored.epoch) {
        let change = &*published.change();
        let before = incidents.insert(change.alert(), change.incident);
        let stored = || old.stored.alerts.get(&change.alert())?.incident;
        assert_incident_goes_on(before.unwrap_or_else(stored), change, |before| {
            let counted =
                Vec::from_iter(published.inputs().expect("a cut is readable").iter().map(|it| it.site));
            // An open incident is kept on the very cut that has the site back. A held one may have been with no change to say so.
            let lease_ms = if before.phase == Phase::Held { new.stored.rules.set.lease_ms() } else { 0 };
            let since_ms =
                (held_since_ms(new, change) - lease_ms - DEADLINE_MS).max(before.started_at_unix_ms + 1);
            let was_away =
                |site: &SiteId| was_excused(site.index(), since_ms, &record.maintenance, &record.faults);
            change.status.decision().is_some_and(|it| !it.cut.excluded.is_empty())
                || counted.iter().any(was_away)
        });
    }
}

/// Only the kernel makes statuses: what a replica serves is a stored change.
pub fn assert_is_stored(served: &RuleStatus, copy: &LocalCopy) {
    let gist = |it: &RuleStatus| (it.status, it.cut_tick, it.partial.map(|partial| partial.across));
    let stored =
        copy.change(Epoch(served.epoch)).map(|it| gist(&render::change(&it.change(), &copy.stored.fleet)));
    assert_eq!(stored, Some(gist(served)), "a replica made up a status of {}", served.rule);
}

/// No commit claims to have judged a tick that is still to come, which the next leader would then skip.
pub fn assert_request(request: &Request) {
    let Request::Commit(commit) = request else { return };
    let watermarks = commit.lineage.iter().flat_map(|lineage| lineage.watermarks.values());
    let newest = watermarks.max().filter(|tick| **tick > Tick::at(commit.at_unix_ms + SLACK_MS));
    assert_eq!(newest, None, "a watermark is ahead of its leader's clock");
}

/// An incident is numbered by the change that opens it, keeps its start, and is over when its alert is SAFE.
/// Only the maintenance of one of its own sites may keep it held beyond that.
fn assert_incident_goes_on(
    before: Option<Incident>,
    change: &Change,
    may_be_kept: impl Fn(Incident) -> bool,
) {
    let (Some(now), alert) = (change.incident, change.alert()) else { return };
    let is_kept = || now.phase == Phase::Held && before.is_some_and(may_be_kept);
    assert!(now.is_numbered() && now.id <= change.epoch, "{alert} has an incident that no change opened");
    assert!(
        now.id < change.epoch || now.phase == Phase::Open,
        "an incident of {alert} began as {:?}",
        now.phase
    );
    assert!(
        !now.is_live() || !matches!(change.status, Status::Safe(_)) || is_kept(),
        "{alert} is SAFE during an incident"
    );
    if let Some(before) = before.filter(|before| before.id == now.id) {
        assert_eq!(
            before.started_at_unix_ms, now.started_at_unix_ms,
            "an incident of {alert} has a new start"
        );
        assert!(before.is_live() || !now.is_live(), "an incident of {alert} went on after its end");
    }
}

/// Since when the incident of a change has been held without a break. That is its start if the history does not say.
fn held_since_ms(copy: &LocalCopy, change: &Change) -> u64 {
    let mut since_ms = change.at_unix_ms;
    let earlier = copy.history.newest_first().map(|it| it.change());
    for it in earlier.filter(|it| it.epoch <= change.epoch && it.alert() == change.alert()) {
        if it.incident.is_none_or(|it| it.phase != Phase::Held) {
            return since_ms;
        }
        since_ms = it.status.decision().map_or(it.at_unix_ms, |it| it.cut.tick.end_ms());
    }
    change.incident.map_or(since_ms, |it| it.started_at_unix_ms)
}

/// Whether a site may have been out of the leader's hearing during one of its leaves, at some time after `since_ms`.
fn was_excused(site: usize, since_ms: u64, leaves: &[Maintenance], faults: &[FaultSpan]) -> bool {
    let keeps_away = |kind: &FaultKind| match kind {
        FaultKind::RefusingLate(_) | FaultKind::Filling(_) => false,
        kind => kind.site() == Some(site),
    };
    leaves.iter().filter(|leave| leave.site == site).any(|leave| {
        let is_in_leave = |it: &FaultSpan| {
            it.from_ms.max(leave.asked_ms).max(since_ms)
                <= (it.until_ms.saturating_add(DEADLINE_MS)).min(leave.until_ms)
        };
        faults.iter().any(|it| keeps_away(&it.kind) && is_in_leave(it))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_site_that_was_away_on_leave_while_an_incident_was_held_keeps_that_under_safe() {
        let is_kept = |site, until_ms, away_ms: std::ops::Range<u64>| {
            let leave = Maintenance { site, asked_ms: 0, stored_ms: 0, until_ms };
            let kind = FaultKind::Unreachable(site);
            was_excused(
                0,
                10_000,
                &[leave],
                &[FaultSpan { from_ms: away_ms.start, until_ms: away_ms.end, kind }],
            )
        };
        assert!(is_kept(0, 20_000, 5000..15_000));
        assert!(!is_kept(1, 20_000, 5000..15_000), "the site is another rule's");
        assert!(!is_kept(0, 8000, 5000..15_000), "the leave was over before the incident was held");
        assert!(!is_kept(0, 20_000, 1000..5000), "the site was back before the incident was held");
        assert!(!is_kept(0, 20_000, 25_000..30_000), "the site never went away during its leave");
    }
}
