//! The list of incidents. One that is live is part of its alert's state, and one that has ended is kept here.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;

use safezone_protocol::store::Stored;
use safezone_protocol::{AlertId, Epoch, Incident, SiteId};

use crate::ended::Ended;
use crate::record::{Record, Stamp};
use crate::{GroupFilter, Retention, json, render};

/// The incidents that one record ended. It stays in the store for as long as they are listed.
#[derive(Debug)]
struct Batch {
    stamp: Stamp,
    record_bytes: usize,
    incidents: Vec<Ended>,
}

/// The incidents that ended last. They have the history's bounds to themselves, so no other change displaces them.
#[derive(Clone, Debug, Default)]
pub(crate) struct EndedIncidents {
    /// Oldest first.
    batches: VecDeque<Arc<Batch>>,
    count: usize,
    record_bytes: usize,
}

impl EndedIncidents {
    pub fn take_in(&mut self, record: &mut Record, retention: Retention) {
        let mut incidents = std::mem::take(&mut record.ended_incidents);
        incidents.extend(record.changes.iter().filter_map(|(change, _)| Ended::by(change)));
        if incidents.is_empty() {
            return;
        }
        self.count += incidents.len();
        self.record_bytes += record.bytes;
        while (self.count > retention.changes || self.record_bytes > retention.bytes)
            && let Some(oldest) = self.batches.pop_front()
        {
            self.count -= oldest.incidents.len();
            self.record_bytes -= oldest.record_bytes;
        }
        self.batches.push_back(Arc::new(Batch {
            stamp: record.stamp,
            record_bytes: record.bytes,
            incidents,
        }));
    }

    /// The records that hold them.
    pub fn needed(&self) -> impl Iterator<Item = Stamp> {
        self.batches.iter().map(|batch| batch.stamp)
    }
}

/// Which incidents to list.
#[derive(Clone, Copy, Debug)]
pub struct IncidentQuery<'a> {
    /// Only those of the rule with this name.
    pub rule: Option<&'a str>,
    /// Only those that are open, or those that have ended.
    pub state: Option<json::IncidentState>,
    /// Only those of these groups.
    pub groups: Option<&'a GroupFilter>,
    /// Only those with a lower id.
    pub before: Option<Epoch>,
    /// The most to give.
    pub limit: usize,
}

/// All incidents as of one record. It needs no lock on the copy that it came from.
pub struct Incidents {
    pub(crate) stored: Stored,
    pub(crate) ended: EndedIncidents,
}

struct Row<'a> {
    alert: &'a AlertId,
    incident: &'a Incident,
    holders: &'a [SiteId],
    ended_at_unix_ms: Option<u64>,
}

impl Incidents {
    /// One page of them, newest first.
    pub fn list(&self, query: IncidentQuery<'_>) -> json::Incidents {
        let is_wanted = |Row { alert, incident, .. }: &Row<'_>| {
            incident.is_numbered()
                && query.state.is_none_or(|state| state == render::incident_state(**incident))
                && query.rule.is_none_or(|rule| rule == alert.rule)
                && query
                    .groups
                    .is_none_or(|it| it.takes(&alert.group, query.rule.is_none().then_some(&alert.rule)))
        };
        let mut rows =
            Vec::from_iter(self.rows().filter(is_wanted).map(|row| (Reverse(row.incident.id), row)));
        // A change can end an incident one record before its state follows. The sort is stable, so that end is kept.
        rows.sort_by_key(|(id, _)| *id);
        rows.dedup_by_key(|(id, _)| *id);
        let total = rows.len();
        rows.retain(|(Reverse(id), _)| query.before.is_none_or(|before| *id < before));
        let incidents = Vec::from_iter(rows.iter().take(query.limit).map(|(_, row)| json::ListedIncident {
            rule: row.alert.rule.clone(),
            group: render::group(&row.alert.group),
            incident: render::incident(*row.incident, row.holders, row.ended_at_unix_ms, &self.stored.fleet),
        }));
        let last = incidents.last().filter(|_| rows.len() > query.limit);
        json::Incidents { next: last.map(|last| last.incident.id), incidents, total }
    }

    fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        let ended = self.ended.batches.iter().flat_map(|batch| &batch.incidents);
        let ended = ended.map(|Ended { alert, incident, at_unix_ms }| Row {
            alert,
            incident,
            holders: &[],
            ended_at_unix_ms: Some(*at_unix_ms),
        });
        ended.chain(self.stored.alerts.iter().filter_map(|(alert, state)| {
            Some(Row {
                alert,
                incident: state.incident.as_ref()?,
                holders: &state.holders,
                ended_at_unix_ms: None,
            })
        }))
    }
}
