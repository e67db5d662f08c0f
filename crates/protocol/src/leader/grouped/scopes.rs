//! What clients have been told of a keyed rule's calm keys, and when they must be told again.

use std::collections::BTreeMap;

use safezone_rules::Rule;

use super::finding_on;
use crate::monitor::ledger::LedgerMonitor;
use crate::monitor::{Calm, Scope};
use crate::status::Verdict;
use crate::{AlertId, Crowding, Group, KeySet, ScopeStatus, SiteId, Status};

/// A key's calm change is kept, with its record, until its scope is restated. That is due after this many.
const CALM_CHANGES_MAX: usize = 1_000;

#[derive(Clone, Debug)]
struct Shown {
    calm: Calm,
    /// While it is crowded, the name of its list in the read lease, and the keys on that.
    unwatched: Option<(SiteId, KeySet)>,
}

/// The scopes of one keyed rule.
#[derive(Clone, Debug, Default)]
pub(super) struct Scopes {
    shown: BTreeMap<Group, Shown>,
    /// The keys' calm changes since the rule's own last change.
    calm_changes: usize,
    /// Whether that change no longer says what holds for every key that goes by it.
    is_outdated: bool,
}

impl Scopes {
    pub fn is_outdated(&self) -> bool {
        self.is_outdated || self.calm_changes >= CALM_CHANGES_MAX
    }

    /// Whether it is more than due: some key that goes by it would get a wrong status.
    pub fn is_wrong(&self) -> bool {
        self.is_outdated
    }

    /// The kernel says no more of a key once it is SAFE. So if its scope is in doubt, it must go by that at once.
    pub fn note_changes(&mut self, rule: &Rule, changes: &[(AlertId, Verdict)]) {
        for (id, verdict) in changes.iter().filter(|(_, verdict)| verdict.is_calm()) {
            self.calm_changes += 1;
            if !self.is_outdated && matches!(verdict.status, Status::Safe(_)) {
                self.is_outdated =
                    self.shown.get(&id.group.split(rule).1).is_some_and(|it| !it.calm.is_safe());
            }
        }
    }

    /// Looks at every scope again. The lists of unwatched keys are long, and change only if a monitor `has_judged`.
    pub fn refresh(&mut self, parts: &[(&LedgerMonitor, &Scope)], has_judged: bool) {
        if !self.shown.keys().eq(parts.iter().map(|(monitor, _)| monitor.names().labels())) {
            let stays =
                |(monitor, _): &(&LedgerMonitor, _)| self.shown.remove_entry(monitor.names().labels());
            (self.shown, self.is_outdated) = (parts.iter().filter_map(stays).collect(), true);
        }
        for (monitor, scope) in parts.iter().filter(|(monitor, _)| !monitor.is_interrupted()) {
            let labels = monitor.names().labels();
            let old = self.shown.get_mut(labels);
            let Some(calm) = monitor.calm(scope, old.as_ref().map(|old| &old.calm)) else { continue };
            let unwatched = calm.crowding.as_ref().and_then(|_| scope.name()).map(|name| {
                let known = old.as_ref().and_then(|old| old.unwatched.as_ref()).filter(|_| !has_judged);
                let keys = known.map(|(_, keys)| keys.clone()).or_else(|| monitor.unwatched_keys());
                (name, keys.unwrap_or(KeySet::ALL))
            });
            self.is_outdated |=
                old.as_ref().is_none_or(|old| !old.calm.is_like(&calm) || old.unwatched != unwatched);
            match old {
                Some(old) => *old = Shown { calm, unwatched },
                None => _ = self.shown.insert(labels.clone(), Shown { calm, unwatched }),
            }
        }
    }

    /// The keys of a scope that were not watched when it was last looked at.
    pub fn unwatched(&self, labels: &Group) -> Option<&KeySet> {
        Some(&self.shown.get(labels)?.unwatched.as_ref()?.1)
    }

    /// The statuses for a change of the rule itself.
    pub fn state(&mut self, parts: &[(&LedgerMonitor, &Scope)]) -> Vec<ScopeStatus> {
        (self.calm_changes, self.is_outdated) = (0, false);
        let state = |(monitor, scope): &(&LedgerMonitor, &Scope)| {
            let (labels, Shown { calm, unwatched }) = self.shown.get_key_value(monitor.names().labels())?;
            let crowding = calm.crowding.clone().zip(unwatched.as_ref());
            Some(ScopeStatus {
                labels: labels.clone(),
                status: Status::of(calm.doubt.clone(), &scope.missing, calm.cut.as_ref().map(finding_on))?,
                crowding: crowding.map(|(reason, (list, _))| Crowding { reason, list: *list }),
            })
        };
        parts.iter().filter_map(state).collect()
    }
}
