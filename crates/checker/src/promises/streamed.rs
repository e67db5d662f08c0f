//! The incidents that clients were told of, for a run in which nobody listened to the pager.
//!
//! A status's deadline starts again whenever a site comes or goes, and only an incident's runs on. So without these, a rule
//! whose wait is longer than the time between two outages would owe nothing.

use std::collections::BTreeMap;

use safezone_coordinator::json::IncidentState;

use super::{Page, Record, Sighting};

impl Record {
    /// Has each incident judged as if it had paged and resolved when a client first held that change.
    pub fn take_changes_for_pages(&mut self) {
        let mut sightings: Vec<&Sighting> =
            self.sightings.iter().filter(|it| it.reached_a_client()).collect();
        sightings.sort_by_key(|seen| seen.at_ms);
        let (mut pages, mut held) = (Vec::new(), BTreeMap::new());
        for Sighting { at_ms, status, .. } in sightings {
            let (epoch, was_open) = held.entry((&status.rule, &status.group)).or_insert((0, None));
            if status.epoch <= *epoch {
                continue;
            }
            let open = status.incident.as_ref().filter(|it| it.state == IncidentState::Open).map(|it| it.id);
            let page = |id: u64, is_firing| Page {
                at_ms: *at_ms,
                epoch: status.epoch,
                rule: status.rule.clone(),
                group: status.group.clone(),
                labels: (status.group.clone().into_iter())
                    .chain([("alertname".into(), status.rule.clone()), ("incident".into(), id.to_string())])
                    .collect(),
                is_firing,
            };
            if open != *was_open {
                pages.extend(open.map(|id| page(id, true)));
                pages.extend(was_open.map(|id| page(id, false)));
            }
            (*epoch, *was_open) = (status.epoch, open);
        }
        (self.pages, self.pages_are_changes) = (Some(pages), true);
    }
}
