//! The list of incidents. One that is live is part of its alert's state, and one that has ended is kept here.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;

use safezone_protocol::store::{OfGroup, StateRow, Stored};
use safezone_protocol::{Epoch, Group, Incident, Phase, SiteId};

use crate::ended::Ended;
use crate::record::{Record, Stamp};
use crate::{GroupFilter, Published, Retention, json, render};

/// The incidents that one record ended. It stays in the store for as long as they are listed.
#[derive(Debug)]
struct Batch {
    stamp: Stamp,
    record_bytes: usize,
    incidents: Vec<Ended>,
    /// The changes that ended others.
    changes: Vec<Published>,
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
        let incidents = std::mem::take(&mut record.ended_incidents);
        let ends_one = |change: &&Published| change.like().incident.is_some_and(|it| !it.is_live());
        let changes = Vec::from_iter(record.changes.iter().filter(ends_one).cloned());
        if incidents.is_empty() && changes.is_empty() {
            return;
        }
        self.count += incidents.len() + changes.len();
        self.record_bytes += record.bytes;
        while (self.count > retention.changes || self.record_bytes > retention.bytes)
            && let Some(oldest) = self.batches.pop_front()
        {
            self.count -= oldest.incidents.len() + oldest.changes.len();
            self.record_bytes -= oldest.record_bytes;
        }
        self.batches.push_back(Arc::new(Batch {
            stamp: record.stamp,
            record_bytes: record.bytes,
            incidents,
            changes,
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
    /// Only those that were open at some time from the first of these, in Unix ms, to the second.
    pub during: (u64, u64),
    /// Only those that are held for this site, or with `*` for any.
    pub waiting_for: Option<&'a str>,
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

/// Where an incident is kept.
enum Row<'a> {
    Ended(&'a Ended),
    EndedBy(&'a Published),
    Live(&'a StateRow),
}

impl Row<'_> {
    fn incident(&self) -> Option<Incident> {
        match self {
            Self::Ended(ended) => Some(ended.incident),
            Self::EndedBy(change) => change.incident(),
            Self::Live(row) => row.incident(),
        }
    }

    fn rule(&self) -> &str {
        match self {
            Self::Ended(ended) => &ended.alert.rule,
            Self::EndedBy(change) => change.rule(),
            Self::Live(row) => row.rule(),
        }
    }

    fn ended_at_unix_ms(&self) -> Option<u64> {
        match self {
            Self::Ended(ended) => Some(ended.at_unix_ms),
            Self::EndedBy(change) => Some(change.like().at_unix_ms),
            Self::Live(_) => None,
        }
    }

    fn waiting_for(&self) -> Vec<SiteId> {
        let state = if let Self::Live(row) = self { row.state() } else { None };
        state.map(|it| it.waiting_for().to_vec()).unwrap_or_default()
    }

    fn group(&self) -> Group {
        match self {
            Self::Ended(ended) => ended.alert.group.clone(),
            Self::EndedBy(change) => change.to_group(),
            Self::Live(row) => row.to_group(),
        }
    }
}

impl Incidents {
    /// One page of them, newest first.
    pub fn list(&self, query: IncidentQuery<'_>) -> json::Incidents {
        let is_wanted = |(incident, row): &(Incident, Row<'_>)| {
            let is_held_for = |name: &str| {
                let is_it = |site| name == "*" || render::name(site, &self.stored.fleet) == name;
                incident.phase == Phase::Held && row.waiting_for().into_iter().any(is_it)
            };
            incident.is_numbered()
                && incident.started_at_unix_ms <= query.during.1
                && row.ended_at_unix_ms().is_none_or(|end_ms| end_ms >= query.during.0)
                && query.waiting_for.is_none_or(is_held_for)
                && query.state.is_none_or(|state| state == render::incident_state(*incident))
                && query.rule.is_none_or(|rule| rule == row.rule())
                && query
                    .groups
                    .is_none_or(|it| it.takes(&row.group(), query.rule.is_none().then(|| row.rule())))
        };
        let wanted = self.rows().filter_map(|row| Some((row.incident()?, row))).filter(is_wanted);
        let mut rows = Vec::from_iter(wanted.map(|(incident, row)| (Reverse(incident.id), row)));
        // A change can end an incident one record before its state follows. The sort is stable, so that end is kept.
        rows.sort_by_key(|(id, _)| *id);
        rows.dedup_by_key(|(id, _)| *id);
        let total = rows.len();
        rows.retain(|(Reverse(id), _)| query.before.is_none_or(|before| *id < before));
        let incidents = Vec::from_iter(rows.iter().take(query.limit).filter_map(|(_, row)| self.render(row)));
        let last = incidents.last().filter(|_| rows.len() > query.limit);
        json::Incidents { next: last.map(|last| last.incident.id), incidents, total }
    }

    fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        let batches = self.ended.batches.iter();
        let ended = batches
            .flat_map(|it| it.incidents.iter().map(Row::Ended).chain(it.changes.iter().map(Row::EndedBy)));
        ended.chain(self.stored.alerts.rows().map(Row::Live))
    }

    fn render(&self, row: &Row<'_>) -> Option<json::ListedIncident> {
        let (holders, ended_at_unix_ms) = (row.waiting_for(), row.ended_at_unix_ms());
        Some(json::ListedIncident {
            rule: row.rule().to_owned(),
            group: render::group(&row.group()),
            limit: None,
            incident: render::incident(row.incident()?, &holders, ended_at_unix_ms, &self.stored.fleet),
        })
    }
}
