//! Gives incidents their ids. The kernel cannot, since a change gets its epoch only as it is sent to the store.

use std::collections::BTreeMap;

use safezone_rules::RuleSet;

use crate::store::Commit;
use crate::{AlertId, Epoch};

/// The ids of the live incidents that got theirs in this term, by their alerts and starts.
#[derive(Clone, Debug, Default)]
pub(super) struct Numbering(BTreeMap<AlertId, (u64, Epoch)>);

impl Numbering {
    /// Fills in the ids that a commit lacks. Its changes have their epochs.
    pub fn number(&mut self, commit: &mut Commit) {
        for change in &mut commit.changes {
            let Some(mut incident) = change.incident.filter(|it| !it.is_numbered()) else { continue };
            let (alert, start) = (change.alert(), incident.started_at_unix_ms);
            incident.id = self.id_of(&alert, start).unwrap_or(change.epoch);
            change.incident = Some(incident);
            if incident.is_live() {
                self.0.insert(alert, (start, incident.id));
            } else {
                self.0.remove(&alert);
            }
        }
        for (alert, state) in &mut commit.alerts {
            let incident = state.as_mut().and_then(|state| state.incident.as_mut());
            if let Some(incident) = incident.filter(|it| !it.is_numbered()) {
                incident.id = self.id_of(alert, incident.started_at_unix_ms).unwrap_or_default();
            }
        }
    }

    /// Forgets the incidents of the rules that have been removed.
    pub fn keep_only(&mut self, rules: &RuleSet) {
        self.0.retain(|alert, _| rules.rules().iter().any(|rule| rule.name == alert.rule));
    }

    fn id_of(&self, alert: &AlertId, start: u64) -> Option<Epoch> {
        self.0.get(alert).filter(|(known, _)| *known == start).map(|(_, id)| *id)
    }
}
