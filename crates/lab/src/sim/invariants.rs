//! What must hold inside the product after every step, whatever clients see. A breach stops the run.

use std::collections::BTreeMap;

use safezone_coordinator::json::RuleStatus;
use safezone_protocol::store::Request;
use safezone_protocol::{AlertId, Change, Epoch, Incident, Phase, Tick};
use safezone_store::{LocalCopy, render};

use crate::promises::SLACK_MS;

/// Checks a transaction that took the store from `old` to `new`.
pub fn assert_transaction(old: &LocalCopy, new: &LocalCopy) {
    let mut incidents = BTreeMap::<AlertId, Option<Incident>>::new();
    for published in new.history.held_after(old.stored.epoch) {
        let change = &*published.change();
        let before = incidents.insert(change.alert(), change.incident);
        let stored = || old.stored.alerts.get(&change.alert())?.incident;
        assert_incident_goes_on(before.unwrap_or_else(stored), change);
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

/// An incident is numbered by the change that opens it, and keeps its start.
fn assert_incident_goes_on(before: Option<Incident>, change: &Change) {
    let (Some(now), alert) = (change.incident, change.alert()) else { return };
    assert!(now.is_numbered() && now.id <= change.epoch, "{alert} has an incident that no change opened");
    assert!(
        now.id < change.epoch || now.phase == Phase::Open,
        "an incident of {alert} began as {:?}",
        now.phase
    );
    if let Some(before) = before.filter(|before| before.id == now.id) {
        assert_eq!(
            before.started_at_unix_ms, now.started_at_unix_ms,
            "an incident of {alert} has a new start"
        );
        assert!(before.is_live() || !now.is_live(), "an incident of {alert} went on after its end");
    }
}
