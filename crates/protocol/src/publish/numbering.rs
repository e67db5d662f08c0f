//! Gives incidents their ids. The kernel cannot, since a change gets its epoch only as it is sent to the store.

use std::collections::BTreeMap;

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use safezone_rules::RuleSet;

use crate::Incident;
use crate::store::{Commit, OfGroup};

/// The live incidents that got their ids in this term, as they opened, by their rules and the digests of their groups.
#[derive(Clone, Debug, Default)]
pub(super) struct Numbering(BTreeMap<String, HashMap<u128, Incident, FixedState>>);

impl Numbering {
    /// Fills in the ids and the opening values that a commit lacks. Its changes have their epochs.
    pub fn number(&mut self, commit: &mut Commit) {
        for changes in commit.changes.chunk_by_mut(|a, b| a.rule == b.rule) {
            let known = self.0.entry(changes[0].rule.clone()).or_default();
            for change in changes {
                let Some(incident) = change.incident.filter(|it| !it.is_numbered()) else { continue };
                let (group, value) =
                    (change.group.digest(), change.status.decision().and_then(|it| it.value));
                let incident = recall(known.get(&group), incident).unwrap_or(Incident {
                    id: change.epoch,
                    value,
                    ..incident
                });
                change.incident = Some(incident);
                _ = if incident.is_live() { known.insert(group, incident) } else { known.remove(&group) };
            }
        }
        for (alert, state) in &mut commit.alerts {
            let incident = state.as_mut().and_then(|state| state.incident.as_mut());
            if let Some(incident) = incident.filter(|it| !it.is_numbered()) {
                let known = self.0.get(&alert.rule).and_then(|known| known.get(&alert.group.digest()));
                *incident = recall(known, *incident).unwrap_or(*incident);
            }
        }
    }

    /// Forgets the incidents of the rules that have been removed.
    pub fn keep_only(&mut self, rules: &RuleSet) {
        self.0.retain(|name, _| rules.rules().iter().any(|rule| rule.name == *name));
    }
}

fn recall(known: Option<&Incident>, incident: Incident) -> Option<Incident> {
    let known = known.filter(|it| it.started_at_unix_ms == incident.started_at_unix_ms)?;
    Some(Incident { id: known.id, value: known.value, ..incident })
}
