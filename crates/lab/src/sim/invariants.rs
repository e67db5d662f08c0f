//! What must hold inside the product after every step, whatever clients see. A breach stops the run.

use std::collections::BTreeMap;

use safezone_coordinator::json::RuleStatus;
use safezone_protocol::store::{Page, Request};
use safezone_protocol::{AlertId, Change, Epoch, Incident, Phase, Status, Tick};
use safezone_store::{LocalCopy, render};

use crate::promises::SLACK_MS;

/// Checks a transaction that took the store from `old` to `new`.
pub fn assert_transaction(old: &LocalCopy, new: &LocalCopy) {
    let mut incidents = BTreeMap::<AlertId, Option<Incident>>::new();
    for published in new.history.held_after(old.stored.epoch) {
        let change = &*published.change();
        let before = incidents.insert(change.alert(), change.incident);
        let stored = || old.stored.alerts.get(&change.alert())?.incident;
        let mut sites = old.stored.fleet.sites.iter().chain(&new.stored.fleet.sites);
        let has_leave = sites.any(|it| it.maintenance_at(change.at_unix_ms.saturating_sub(3_000)).is_some());
        let was_kept =
            || old.stored.alerts.get(&change.alert()).is_some_and(|it| matches!(it.page, Page::Kept { .. }));
        assert_incident_goes_on(before.unwrap_or_else(stored), change, has_leave || was_kept());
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
/// Only a site's maintenance may keep it held beyond that.
fn assert_incident_goes_on(before: Option<Incident>, change: &Change, may_be_kept: bool) {
    let (Some(now), alert) = (change.incident, change.alert()) else { return };
    let is_kept = now.phase == Phase::Held && may_be_kept;
    assert!(now.is_numbered() && now.id <= change.epoch, "{alert} has an incident that no change opened");
    assert!(
        now.id < change.epoch || now.phase == Phase::Open,
        "an incident of {alert} began as {:?}",
        now.phase
    );
    assert!(
        !now.is_live() || is_kept || !matches!(change.status, Status::Safe(_)),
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
