//! What the leader shows of itself between changes.

use std::sync::Arc;

use super::Leader;
use super::rules::RunningRule;
use crate::monitor::{Method, Scope};
use crate::outbox::Outbox;
use crate::policy::Tuner;
use crate::publish::Snapshot;
use crate::sites::SiteTracker;
use crate::timing::Schedule;
use crate::{GroupView, Mode, Now, Point, RuleView, SiteId, SiteView, Term, Tick, View};

impl Leader {
    pub(crate) fn view(&self, now: Now) -> Option<Arc<View>> {
        self.publisher.view(now)
    }

    /// The standbys have fallen silent, and may have taken over. The store would say so, unless it has gone
    /// backward since. So the sites are asked too.
    pub(crate) fn seek_witness(&mut self) {
        self.publisher.seek_witness();
        self.orders.announce();
    }

    /// A site or a standby has just said which term it follows.
    pub(crate) fn witness(&mut self, term: Term) {
        self.publisher.witness(term);
    }

    pub(crate) fn sites(&self, now: Now) -> Vec<SiteView> {
        let records = |site| {
            let counts = self.monitored_at(site).map(|monitored| Tuner::records_of(&monitored.monitor, site));
            let exact = counts.max().and_then(|count| u64::try_from(count).ok());
            let rough = self.monitored_keys().filter_map(|keys| keys.records_at(site));
            rough.chain(exact).max().unwrap_or(0)
        };
        self.sites.views(now, records)
    }

    pub(crate) fn schedule(&self) -> Schedule {
        self.schedule
    }

    pub(crate) fn groups(&self, fingerprint: u64) -> Vec<GroupView> {
        let Some(running) = self.running.iter().find(|running| running.rule.fingerprint == fingerprint)
        else {
            return Vec::new();
        };
        let of_labels = running.monitored.iter().filter_map(|it| {
            let cut = it.monitor.cut().filter(|cut| !cut.void)?;
            let estimate = it.tuner.estimate();
            Some(GroupView { id: it.id.clone(), tick: cut.tick, sums: cut.total.clone(), estimate })
        });
        of_labels.chain(running.keyed.iter().flat_map(|keys| keys.groups())).collect()
    }

    pub(super) fn publish(&mut self, now: Now, outbox: &mut Outbox) {
        if self.sites.take_urgent_marks() {
            self.publisher.save_marks_now();
        }
        let snapshot = || snapshot(now, &self.running, &self.scopes, &self.sites);
        self.publisher.step(now, outbox, || self.sites.marks(), snapshot);
    }
}

/// All that has been decided so far, and until when it may be served: no longer than any site's lease, nor than any
/// rule's deadline after the last tick that is covered. None while no rule has a status, or one that has lacks all cover.
fn snapshot(now: Now, running: &[RunningRule], scopes: &[Scope], sites: &SiteTracker) -> Option<Snapshot> {
    let mut valid_until_ms = sites.lease_end_ms(sites.members()).unwrap_or(u64::MAX);
    // A replica serves only statuses of this term, so a monitor that has none yet need hold up no other. Otherwise a
    // site that is slow to answer a new leader would keep the alerts of other regions from every client.
    let plain =
        running.iter().flat_map(|running| &running.monitored).filter(|it| it.monitor.shown().is_some());
    let keyed = running.iter().flat_map(|running| &running.keyed).filter(|it| it.monitor.summary().is_some());
    let plain = plain.map(|monitored| monitored.monitor.valid_until_unix_ms());
    let mut limits = plain.chain(keyed.map(|keys| keys.valid_until_unix_ms())).peekable();
    if limits.peek().is_none() && !running.is_empty() {
        return None;
    }
    for until_unix_ms in limits {
        let left_ms = until_unix_ms?.saturating_sub(now.unix_ms);
        valid_until_ms = valid_until_ms.min(now.steady_ms + left_ms);
    }
    let checked = |scope: &Scope| sites.checked_through(scope.present.iter().copied()).unwrap_or_default();
    let checked: Vec<Tick> = scopes.iter().map(checked).collect();
    let rules = running.iter().filter_map(|running| rule_view(running, scopes, &checked)).collect();
    let missing = sites.members().filter(|site| !sites.is_present(*site)).collect();
    Some(Snapshot { missing, rules, valid_until_ms })
}

/// `checked` has, for each scope, the tick through which its sites have confirmed their checks.
fn rule_view(running: &RunningRule, scopes: &[Scope], checked: &[Tick]) -> Option<RuleView> {
    let lacks_status = running.monitored.iter().any(|monitored| monitored.monitor.shown().is_none())
        || running.keyed.iter().any(|keys| keys.monitor.summary().is_none());
    if lacks_status || running.own.as_ref().is_some_and(|own| !own.has_status()) {
        return None;
    }
    let all = || running.monitored.iter();
    let list = |of: fn(&Scope) -> &[SiteId]| {
        let mut sites: Vec<SiteId> = running.scopes().flat_map(|scope| of(&scopes[scope])).copied().collect();
        sites.sort_unstable();
        sites
    };
    let checked_through =
        all().map(|it| it.monitor.cut().map_or(Tick(0), |cut| cut.tick).max(checked[it.scope]));
    let keyed = || running.keyed.iter().map(|keys| &keys.monitor);
    let checked_through = checked_through.chain(keyed().filter_map(|monitor| monitor.covered_through()));
    let only = running.monitored.first().filter(|_| running.own.is_none());
    let cut = only.and_then(|only| only.monitor.cut()).filter(|cut| !cut.void);
    let has_floors = all().all(|monitored| matches!(monitored.monitor.method(), Method::Floors(_)))
        && keyed().all(|monitor| monitor.has_zone());
    Some(RuleView {
        name: running.rule.name.clone(),
        missing: list(|scope| &scope.missing),
        excluded: list(|scope| &scope.excluded),
        doubted: (running.keyed.iter())
            .filter(|keys| keys.monitor.summary().is_none_or(|summary| summary.reason.is_some()))
            .filter_map(|keys| scopes[keys.scope].members.first().copied())
            .collect(),
        checked_through: checked_through.min().unwrap_or_default(),
        reason: (all().find_map(|monitored| monitored.monitor.reason()))
            .or_else(|| keyed().find_map(|monitor| monitor.summary()?.reason.as_ref()))
            .cloned(),
        exact: cut.and_then(|cut| Some(Point { tick: cut.tick, value: cut.value.ok()? })),
        estimate: only.and_then(|only| only.tuner.estimate()),
        mode: if has_floors { Mode::Zone } else { Mode::Pushing },
    })
}
