//! What must hold inside the product after every step, whatever clients see. A breach stops the run.

use std::collections::BTreeMap;

use safezone_coordinator::json::RuleStatus;
use safezone_protocol::store::Request;
use safezone_protocol::{AlertId, Change, Epoch, Incident, Phase, SiteId, Status, Tick};
use safezone_store::{LocalCopy, render};

use crate::promises::{Maintenance, SLACK_MS};

/// Checks a transaction that took the store from `old` to `new`. `leaves` are those that the operator has asked for.
pub fn assert_transaction(old: &LocalCopy, new: &LocalCopy, leaves: &[Maintenance]) {
    let mut incidents = BTreeMap::<AlertId, Option<Incident>>::new();
    for published in new.history.held_after(old.stored.epoch) {
        let change = &*published.change();
        let before = incidents.insert(change.alert(), change.incident);
        let stored = || old.stored.alerts.get(&change.alert())?.incident;
        assert_incident_goes_on(before.unwrap_or_else(stored), change, |before| {
            let counted =
                Vec::from_iter(published.inputs().expect("a cut is readable").iter().map(|it| it.site));
            change.status.decision().is_some_and(|it| may_be_kept(before, &it.cut.excluded, &counted, leaves))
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

/// Whether a cut leaves out a site on maintenance, or else has one that was on leave during an incident which was held already.
fn may_be_kept(before: Incident, excluded: &[SiteId], counted: &[SiteId], leaves: &[Maintenance]) -> bool {
    let was_away = |leave: &Maintenance| {
        before.started_at_unix_ms < leave.until_ms && counted.contains(&SiteId(leave.site as u32))
    };
    !excluded.is_empty() || before.phase == Phase::Held && leaves.iter().any(was_away)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_leave_of_its_own_site_during_an_incident_keeps_that_under_safe() {
        let open = Incident::opening_at(Tick(100));
        let is_kept = |phase, site, until_ms| {
            let leave = Maintenance { site, asked_ms: 0, stored_ms: 0, until_ms };
            may_be_kept(Incident { phase, ..open }, &[], &[SiteId(0)], &[leave])
        };
        assert!(is_kept(Phase::Held, 0, 20_000));
        assert!(!is_kept(Phase::Held, 1, 20_000), "the site is another rule's");
        assert!(!is_kept(Phase::Held, 0, 5000), "the leave was over before the incident");
        assert!(!is_kept(Phase::Open, 0, 20_000), "the site is at hand, and has held nothing");
    }
}
