//! Gives incidents their ids. The kernel cannot, since a change gets its epoch only as it is sent to the store.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use safezone_rules::RuleSet;

use super::storms::Storms;
use crate::store::{Commit, Fleet, OfGroup};
use crate::{Change, Incident, Status};

/// The live incidents that got their ids in this term, as they opened, by their rules and the digests of their groups.
#[derive(Clone, Debug, Default)]
pub(super) struct Numbering(BTreeMap<String, (HashMap<u128, Incident, FixedState>, Storms)>);

impl Numbering {
    /// Fills in the ids, opening values and storms that a commit lacks. Its changes have their epochs.
    pub fn number(&mut self, commit: &mut Commit, rules: &RuleSet, fleet: &Fleet) {
        for changes in commit.changes.chunk_by_mut(|a, b| a.rule == b.rule) {
            let (known, storms) = self.0.entry(changes[0].rule.clone()).or_default();
            let rule = rules.rules().iter().find(|rule| rule.name == changes[0].rule);
            let lacking = changes.iter_mut().filter(|it| it.incident.is_some_and(Incident::is_incomplete));
            // With the digests at hand, the processor looks several up at once.
            let lacking = Vec::from_iter(lacking.map(|change| (change.group.digest(), change)));
            std::hint::black_box(lacking.iter().filter(|(group, _)| known.contains_key(group)).count());
            for (group, change) in lacking {
                let Some(incident) = change.incident else { continue };
                let found = change.status.decision();
                let (last, earlier) = (known.get(&group), recall(known.get(&group), incident));
                let same = earlier.filter(|it| it.is_shadow == incident.is_shadow);
                let ended = last.filter(|_| same.is_none() || !incident.is_live());
                ended.and_then(|it| it.storm).into_iter().for_each(|storm| storms.note_end(storm));
                let incident = same.unwrap_or_else(|| {
                    let pages = rule.zip(found).filter(|_| incident.is_live() && !incident.is_shadow);
                    let storm = pages.and_then(|(rule, found)| {
                        storms.forget_ended(|other| other != group && known.contains_key(&other));
                        let paged_ms = if incident.awaits_storm {
                            found.cut.tick.end_ms()
                        } else {
                            incident.started_at_unix_ms
                        };
                        storms.take(group, paged_ms, (rule, found, fleet))
                    });
                    // One that leaves the shadow keeps the id and the value that it opened with.
                    let opened = earlier.or(Some(incident).filter(|it| it.is_numbered()));
                    let (id, value) =
                        opened.map_or((change.epoch, found.and_then(|it| it.value)), |it| (it.id, it.value));
                    Incident { id, value, storm, awaits_storm: false, ..incident }
                });
                change.incident = Some(incident);
                _ = if incident.is_live() { known.insert(group, incident) } else { known.remove(&group) };
            }
        }
        let mut changes =
            commit.changes.iter().filter(|it| it.incident.is_some_and(Incident::is_live)).peekable();
        for (alert, state) in &mut commit.alerts {
            // In a storm, the states are in the order of the changes.
            let own = changes.next_if(|it| Arc::ptr_eq(&it.group.0, &alert.group.0) && it.rule == alert.rule);
            let incident = state.as_mut().and_then(|state| state.incident.as_mut());
            if let Some(incident) = incident.filter(|it| it.is_incomplete()) {
                let known = || self.0.get(&alert.rule)?.0.get(&alert.group.digest());
                let own = recall(own.and_then(|it| it.incident.as_ref()), *incident);
                *incident = own.or_else(|| recall(known(), *incident)).unwrap_or(*incident);
            }
        }
    }

    /// Whether a change only ends an incident of a removed rule whose opening was dropped with that rule's other changes.
    pub fn ends_what_never_opened(&self, change: &Change) -> bool {
        let known = || self.0.get(&change.rule)?.0.get(&change.group.digest());
        change.status == Status::RULE_REMOVED
            && change.incident.is_some_and(|it| !it.is_numbered() && recall(known(), it).is_none())
    }

    /// Forgets the incidents of the rules that have been removed.
    pub fn keep_only(&mut self, rules: &RuleSet) {
        self.0.retain(|name, _| rules.rules().iter().any(|rule| rule.name == *name));
    }
}

fn recall(known: Option<&Incident>, incident: Incident) -> Option<Incident> {
    let known = known.filter(|it| it.started_at_unix_ms == incident.started_at_unix_ms)?;
    Some(Incident { phase: incident.phase, ..*known })
}
