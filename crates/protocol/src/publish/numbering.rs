//! Gives incidents their ids. The kernel cannot, since a change gets its epoch only as it is sent to the store.

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use safezone_rules::RuleSet;

use crate::store::Commit;
use crate::{AlertId, Incident};

/// The live incidents that got their ids in this term, as they opened.
#[derive(Clone, Debug, Default)]
pub(super) struct Numbering(HashMap<AlertId, Incident, FixedState>);

impl Numbering {
    /// Fills in the ids and the opening values that a commit lacks. Its changes have their epochs.
    pub fn number(&mut self, commit: &mut Commit) {
        for change in &mut commit.changes {
            let Some(incident) = change.incident.filter(|it| !it.is_numbered()) else { continue };
            let (alert, value) = (change.alert(), change.status.decision().and_then(|it| it.value));
            let incident =
                self.recall(&alert, incident).unwrap_or(Incident { id: change.epoch, value, ..incident });
            change.incident = Some(incident);
            if incident.is_live() {
                self.0.insert(alert, incident);
            } else {
                self.0.remove(&alert);
            }
        }
        for (alert, state) in &mut commit.alerts {
            let incident = state.as_mut().and_then(|state| state.incident.as_mut());
            if let Some(incident) = incident.filter(|it| !it.is_numbered()) {
                *incident = self.recall(alert, *incident).unwrap_or(*incident);
            }
        }
    }

    /// Forgets the incidents of the rules that have been removed.
    pub fn keep_only(&mut self, rules: &RuleSet) {
        self.0.retain(|alert, _| rules.rules().iter().any(|rule| rule.name == alert.rule));
    }

    fn recall(&self, alert: &AlertId, incident: Incident) -> Option<Incident> {
        let known = self.0.get(alert).filter(|it| it.started_at_unix_ms == incident.started_at_unix_ms)?;
        Some(Incident { id: known.id, value: known.value, ..incident })
    }
}
