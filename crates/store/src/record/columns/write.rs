//! Gathering runs. A row joins one only if reading its columns would give it back exactly.

use prost::Message;
use prost::encoding::encoded_len_varint;
use safezone_protocol::store::{AlertState, StateRow};
use safezone_protocol::{AlertId, Change, Decision, Group, Incident, Status};

use super::{bits_of, value_in};
use crate::record::{convert, details, schema};

/// Columns, and about their size.
#[derive(Default)]
struct Rows {
    columns: schema::Columns,
    bytes: usize,
}

impl Rows {
    fn push_number(&mut self, column: fn(&mut schema::Columns) -> &mut Vec<u64>, number: u64) {
        column(&mut self.columns).push(number);
        self.bytes += encoded_len_varint(number);
    }

    fn push_step(&mut self, column: fn(&mut schema::Columns) -> &mut Vec<i64>, from: u64, to: u64) {
        let step = to.wrapping_sub(from).cast_signed();
        column(&mut self.columns).push(step);
        self.bytes += encoded_len_varint(step.unsigned_abs() << 1);
    }

    fn push_group(&mut self, group: &Group) {
        for (_, value) in group.0.iter() {
            self.columns.text += value;
            self.bytes += value.len();
            self.push_number(|it| &mut it.lengths, value.len() as u64);
        }
    }

    fn push_incident(&mut self, last: Option<Incident>, next: Option<Incident>, value: Option<f64>) {
        let Some((last, next)) = last.zip(next) else { return };
        self.push_step(|it| &mut it.incident_steps, last.id.0, next.id.0);
        self.push_step(|it| &mut it.start_steps, last.started_at_unix_ms, next.started_at_unix_ms);
        self.push_number(|it| &mut it.opening_values, bits_of(next.value) ^ bits_of(value));
    }

    fn take(&mut self) -> Option<Box<schema::Columns>> {
        (self.columns.rows > 0).then(|| Box::new(std::mem::take(&mut self.columns)))
    }
}

/// The changes that follow the last one that a record has whole.
#[derive(Default)]
pub struct ChangeRun<'a> {
    last: Option<&'a Change>,
    rows: Rows,
}

impl<'a> ChangeRun<'a> {
    /// The size of this run and of all before it.
    pub fn bytes(&self) -> usize {
        self.rows.bytes
    }

    /// Adds a change if it is like the last. If not, it is the first of the next run.
    pub fn extend(&mut self, change: &'a Change) -> anyhow::Result<bool> {
        let Some(last) = self.last.replace(change).filter(|last| are_changes_alike(last, change)) else {
            return Ok(false);
        };
        let rows = &mut self.rows;
        rows.columns.rows += 1;
        rows.push_group(&change.group);
        rows.push_incident(last.incident, change.incident, value_in(change));
        if let Some(found @ Decision { value, sums, .. }) = change.status.decision() {
            let before = rows.columns.sums.len();
            rows.columns.values.push(bits_of(*value));
            postcard::to_io(sums, &mut rows.columns.sums)?;
            details::of(found)?.encode_length_delimited(&mut rows.columns.sums)?;
            rows.bytes += size_of::<u64>() + rows.columns.sums.len() - before;
        }
        Ok(true)
    }

    /// Ends the run.
    pub fn take(&mut self) -> Option<Box<schema::Columns>> {
        self.rows.take()
    }
}

/// A list of alerts' states.
#[derive(Default)]
pub struct AlertRuns<'a> {
    alerts: Vec<schema::Alert>,
    last: Option<(&'a AlertId, Option<&'a AlertState>)>,
    /// How many of the record's changes the last run has stepped over.
    changes_passed: usize,
    rows: Rows,
}

impl<'a> AlertRuns<'a> {
    pub fn bytes(&self) -> usize {
        self.rows.bytes
    }

    /// Adds a state, or its removal. `change` is the record's last, with the number that it then has.
    pub fn push(&mut self, id: &'a AlertId, state: Option<&'a AlertState>, change: Option<(usize, &Change)>) {
        let is_alike = |(last_id, last): &(&AlertId, Option<&AlertState>)| {
            StateRow::are_alike((last_id, *last), (id, state))
                && are_incidents_alike(last.and_then(|it| it.incident), state.and_then(|it| it.incident))
        };
        let Some((_, last)) = self.last.replace((id, state)).filter(is_alike) else {
            self.end_run();
            let alert = convert::alert(id, state);
            self.rows.bytes += alert.encoded_len();
            return self.alerts.push(alert);
        };
        let rows = &mut self.rows;
        rows.columns.rows += 1;
        let own = change
            .filter(|(count, it)| *count > self.changes_passed && it.group == id.group && it.rule == id.rule);
        let step = own.map_or(0, |(count, _)| count - std::mem::replace(&mut self.changes_passed, count));
        rows.push_number(|it| &mut it.change_steps, step as u64);
        if own.is_none() {
            rows.push_group(&id.group);
        }
        let Some((last, state)) = last.zip(state) else { return };
        rows.push_incident(last.incident, state.incident, own.and_then(|(_, change)| value_in(change)));
        rows.push_step(|it| &mut it.changed_steps, last.changed.0, state.changed.0);
        rows.push_number(|it| &mut it.movers, 0);
    }

    pub fn finish(mut self) -> Vec<schema::Alert> {
        self.end_run();
        self.alerts
    }

    fn end_run(&mut self) {
        self.changes_passed = 0;
        if let Some(first) = self.alerts.last_mut() {
            first.run = self.rows.take();
        }
    }
}

fn are_incidents_alike(a: Option<Incident>, b: Option<Incident>) -> bool {
    let blank = |it| Incident { id: Default::default(), started_at_unix_ms: 0, value: None, ..it };
    a.map(blank) == b.map(blank)
}

/// Here and below every field is named, so that a new one cannot be left out of both the comparison and the columns.
fn are_changes_alike(last: &Change, next: &Change) -> bool {
    let Change { epoch, rule, group, rules_version, at_unix_ms, status, incident, holders, scopes } = last;
    (epoch.0 + 1, *rules_version, *at_unix_ms) == (next.epoch.0, next.rules_version, next.at_unix_ms)
        && (rule, holders) == (&next.rule, &next.holders)
        && scopes.is_empty()
        && next.scopes.is_empty()
        && group.has_names_of(&next.group)
        && are_incidents_alike(*incident, next.incident)
        && are_statuses_alike(status, &next.status)
}

fn are_statuses_alike(a: &Status, b: &Status) -> bool {
    let is_same_kind = match (a, b) {
        (Status::Safe(_), Status::Safe(_)) | (Status::Firing(_), Status::Firing(_)) => true,
        (
            Status::Uncertain { reason, missing, partial: _ },
            Status::Uncertain { reason: why, missing: sites, .. },
        ) => (reason, missing) == (why, sites),
        _ => false,
    };
    is_same_kind
        && match (a.decision(), b.decision()) {
            (Some(a), Some(b)) => are_decisions_alike(a, b),
            (a, b) => a.is_none() && b.is_none(),
        }
}

fn are_decisions_alike(a: &Decision, b: &Decision) -> bool {
    let Decision {
        cut,
        across,
        unseen,
        value: _,
        sums: _,
        compares_sites: _,
        movers: _,
        other_movers: _,
        regions: _,
        moved_since: _,
        earlier_sums: _,
        limit: _,
    } = a;
    (cut, across, unseen) == (&b.cut, &b.across, &b.unseen)
}
