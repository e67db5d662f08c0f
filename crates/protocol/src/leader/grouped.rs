//! The status of a grouped rule itself, which follows from those of its groups.

mod scopes;

use std::sync::Arc;

use safezone_rules::Rule;

use self::scopes::Scopes;
use crate::monitor::ledger::LedgerMonitor;
use crate::monitor::{Scope, Summary};
use crate::status::{Gist, Verdict};
use crate::{AlertId, Cut, Decision, Group, KeySet, Reason, ScopeStatus, SiteId, Status, Unseen};

/// One scope of a grouped rule, and what its groups come to.
#[derive(Clone, Copy)]
pub(super) struct ScopePart<'a> {
    pub labels: &'a Group,
    pub scope: &'a Scope,
    pub summary: &'a Summary,
    pub keyed: Option<&'a LedgerMonitor>,
}

/// A rule's own status, with what it takes for that to be a change.
#[derive(Clone, Debug)]
struct Own {
    status: Status,
    gist: Gist,
    /// Whether it says nothing of the rule's side, since some keys are not watched.
    has_no_side: bool,
}

/// It is UNCERTAIN while any of its groups is, and otherwise FIRING while any is.
#[derive(Clone, Debug, Default)]
pub(super) struct GroupedRule {
    shown: Option<Own>,
    scopes: Scopes,
    /// Whether it has a change that must wait for a scope whose keys are half judged.
    is_held_up: bool,
}

impl GroupedRule {
    pub fn has_status(&self) -> bool {
        self.shown.is_some() && !self.is_held_up
    }

    /// The keys of one monitor that a replica must not take for calm. One that has found room in a step that is interrupted may
    /// have no status yet.
    pub fn unwatched_keys(&self, monitor: &LedgerMonitor) -> Option<KeySet> {
        let keys = monitor.unwatched_keys()?;
        let before = self.scopes.unwatched(monitor.names().labels()).filter(|_| monitor.is_interrupted());
        Some(before.map(|before| KeySet::union([before, &keys])).unwrap_or(keys))
    }

    /// Takes note of changes of the rule's groups.
    pub fn note_changes(&mut self, rule: &Rule, changes: &[(AlertId, Verdict)]) {
        if rule.is_keyed() {
            self.scopes.note_changes(rule, changes);
        }
    }

    /// The rule's own change, if its status or that of one of its scopes is new.
    pub fn publish(&mut self, parts: &[ScopePart<'_>], has_judged: bool) -> Option<Verdict> {
        let keyed = Vec::from_iter(parts.iter().filter_map(|part| Some((part.keyed?, part.scope))));
        self.scopes.refresh(&keyed, has_judged);
        let own = Own::of(parts);
        let is_news =
            own.as_ref().is_some_and(|own| self.shown.as_ref().is_none_or(|shown| own.replaces(shown)));
        let is_interrupted = keyed.iter().any(|(monitor, _)| monitor.is_interrupted());
        self.is_held_up = is_interrupted && (is_news || self.scopes.is_wrong());
        if is_interrupted || (!is_news && !self.scopes.is_outdated()) {
            return None;
        }
        self.shown = own.or(self.shown.take());
        let status = self.shown.as_ref()?.status.clone();
        let mut scopes = self.scopes.state(&keyed);
        if keyed.is_empty() && status.decision().is_some_and(|found| !found.across) {
            scopes.extend(parts.iter().filter_map(|ScopePart { labels, scope, summary, .. }| {
                let status =
                    Status::of(summary.reason.clone(), &scope.missing, summary.cut.as_ref().map(finding_on))?;
                Some(ScopeStatus { labels: Group::clone(labels), status, crowding: None })
            }));
        }
        Some(Verdict { scopes, ..status.into() })
    }
}

/// The finding, with no value, that nothing is across on a cut.
fn finding_on(cut: &Arc<Cut>) -> Decision {
    Decision { cut: cut.clone(), ..Decision::default() }
}

impl Own {
    fn replaces(&self, shown: &Self) -> bool {
        match self.status.decision() {
            Some(_) => (self.gist, self.has_no_side) != (shown.gist, shown.has_no_side),
            None if Some(self.gist) == Gist::of(Some(&Reason::NoTable), None) => self.gist != shown.gist,
            // After a change of rules or fleet, the partial finding stands until the cut that is on its way has come.
            None => !shown.gist.is_uncertain(),
        }
    }

    /// It names the latest cut that agrees with it, which is that of the groups that changed it, and has no value.
    fn of(parts: &[ScopePart<'_>]) -> Option<Self> {
        let parts = parts.iter().map(|part| (part.summary, part.scope));
        let fires = parts.clone().any(|(summary, _)| summary.firing && summary.reason.is_none());
        // Sites that are all away for maintenance keep it from being SAFE, and not from firing.
        let counts = |summary: &&Summary| !(fires && summary.reason == Some(Reason::Maintenance));
        let summaries = || parts.clone().map(|(summary, _)| summary).filter(counts);
        let across = summaries().any(|summary| summary.firing);
        // What a rule cannot see keeps it from being SAFE, and not from firing.
        let mut doubted = summaries().filter(|summary| !(fires && summary.is_whole));
        let lacks_a_value = !fires && summaries().any(|summary| summary.lacks_a_value);
        let reason = (doubted.find_map(|summary| summary.reason.as_ref()))
            .or(lacks_a_value.then_some(&Reason::OUT_OF_DOMAIN));
        let decisive = summaries().filter(|summary| summary.firing == across);
        let cuts = decisive.filter_map(|summary| summary.fires_on.as_ref().or(summary.cut.as_ref()));
        let cut = cuts.max_by_key(|cut| cut.tick);
        let gist = Gist::of(reason, cut.map(|_| across))?;
        // A key that is not watched may be across.
        let has_no_side = reason.is_some() && !across && summaries().any(|summary| summary.lacks_keys);
        let unseen = has_no_side.then_some(Unseen::UnwatchedKeys);
        let mut missing: Vec<SiteId> = parts.clone().flat_map(|(_, scope)| &scope.missing).copied().collect();
        missing.sort_unstable();
        let found = cut.map(|cut| Decision { across, unseen, ..finding_on(cut) });
        Some(Self { status: Status::of(reason.cloned(), &missing, found)?, gist, has_no_side })
    }
}
