//! Reading runs, which stay runs in memory. Each function gives `None` if the columns do not fit together.

use safezone_protocol::store::{AlertState, OfGroup, OwnState, Run, StateRow};
use safezone_protocol::{AlertId, Epoch, Group, Incident, Tick};

use super::{bits_of, value_of};
use crate::record::published::{FirstChange, OwnChange, Published};
use crate::record::schema;

/// What is left of the columns that changes and states both have.
struct Rest<'a> {
    text: &'a str,
    lengths: &'a [u64],
    incident_steps: &'a [i64],
    start_steps: &'a [i64],
    opening_values: &'a [u64],
}

fn next<T: Copy>(column: &mut &[T]) -> Option<T> {
    column.split_off_first().copied()
}

/// The bytes of the next list of sums, and of the details that follow it.
fn next_sums<'a>(column: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (count, mut rest) = postcard::take_from_bytes::<usize>(column).ok()?;
    for _ in 0..count {
        rest = postcard::take_from_bytes::<i128>(rest).ok()?.1;
    }
    rest = postcard::take_from_bytes::<&[u8]>(rest).ok()?.1;
    column.split_off(..column.len() - rest.len())
}

fn group_like(first: &Group, values: &[&str]) -> Group {
    Group(first.0.iter().zip(values).map(|((name, _), value)| (name.clone(), (*value).to_owned())).collect())
}

impl<'a> Rest<'a> {
    fn of(columns: &'a schema::Columns) -> Self {
        let schema::Columns { text, lengths, incident_steps, start_steps, opening_values, .. } = columns;
        Self { text, lengths, incident_steps, start_steps, opening_values }
    }

    /// Adds the next row's value for each label of `first`.
    fn values(&mut self, first: &Group, values: &mut Vec<&'a str>) -> Option<()> {
        for _ in first.0.iter() {
            let (value, rest) =
                self.text.split_at_checked(usize::try_from(next(&mut self.lengths)?).ok()?)?;
            self.text = rest;
            values.push(value);
        }
        Some(())
    }

    /// Turns one row's incident into the next row's, whose change has `value`.
    fn advance(&mut self, incident: &mut Option<Incident>, value: Option<f64>) -> Option<()> {
        if let Some(it) = incident {
            it.id = Epoch(it.id.0.wrapping_add_signed(next(&mut self.incident_steps)?));
            it.started_at_unix_ms = it.started_at_unix_ms.wrapping_add_signed(next(&mut self.start_steps)?);
            it.value = value_of(next(&mut self.opening_values)? ^ bits_of(value));
        }
        Some(())
    }
}

/// Adds `first`, and the changes that follow it.
pub fn read_changes(
    first: FirstChange,
    columns: &schema::Columns,
    changes: &mut Vec<Published>,
) -> Option<()> {
    let (mut rest, mut values, mut sums) = (Rest::of(columns), &columns.values[..], &columns.sums[..]);
    let (like, rows) = (&first.change, usize::try_from(columns.rows).ok()?);
    let mut run = Run::new(first.clone(), like.group.clone(), rows);
    let (mut incident, mut labels) = (like.incident, Vec::new());
    for row in 1..=rows {
        labels.clear();
        rest.values(&like.group, &mut labels)?;
        let (value, sums) = match like.status.decision() {
            Some(_) => (value_of(next(&mut values)?), next_sums(&mut sums)?),
            None => (None, &[][..]),
        };
        rest.advance(&mut incident, value)?;
        let own = OwnChange { incident, value, sums: sums.into() };
        if run.is_full() {
            let previous = Epoch(like.epoch.0 + row as u64 - 1);
            let group = group_like(&like.group, &labels);
            let change = own.beside(like, Epoch(previous.0 + 1), group.clone());
            let next = Run::new(FirstChange { change, previous, ..first.clone() }, group, rows - row);
            changes.extend(std::mem::replace(&mut run, next).into_rows().map(Published));
        } else {
            run.push(&labels, None, own);
        }
    }
    changes.extend(run.into_rows().map(Published));
    Some(())
}

/// Adds a state, and those that follow it. `changes` are the record's.
pub fn read_states<'a>(
    (first, state): (AlertId, Option<AlertState>),
    columns: &'a schema::Columns,
    changes: &'a [Published],
    states: &mut Vec<StateRow>,
) -> Option<()> {
    let (mut rest, mut changed_steps, mut movers) =
        (Rest::of(columns), &columns.changed_steps[..], &columns.movers[..]);
    let (mut number, mut changes_passed) = (|| u32::try_from(next(&mut movers)?).ok(), 0usize);
    let (mut incident, mut changed) = state.as_ref().map(|it| (it.incident, it.changed)).unwrap_or_default();
    let (rows, mut labels) = (columns.change_steps.len(), Vec::new());
    let mut run = Run::new((first.clone(), state.clone()), first.group.clone(), rows);
    states.reserve(1 + rows);
    for (row, &step) in (1..).zip(&columns.change_steps) {
        changes_passed = changes_passed.checked_add(usize::try_from(step).ok()?)?;
        let change = if step > 0 { Some(changes.get(changes_passed - 1)?) } else { None };
        labels.clear();
        match change {
            Some(change) => labels.extend(change.labels().map(|(_, value)| value)),
            None => rest.values(&first.group, &mut labels)?,
        }
        (labels.len() == first.group.0.len()).then_some(())?;
        let mut own = OwnState::default();
        if state.is_some() {
            rest.advance(&mut incident, change.and_then(Published::value))?;
            changed = Tick(changed.0.wrapping_add_signed(next(&mut changed_steps)?));
            // An earlier release has stored the sites that it blamed, each with its part.
            (0..number()?).try_for_each(|_| number().and(number()).map(drop))?;
            own = OwnState { incident, changed };
        }
        if run.is_full() {
            let group = group_like(&first.group, &labels);
            let id = AlertId { rule: first.rule.clone(), group: group.clone() };
            let next = Run::new((id, state.as_ref().map(|like| own.beside(like))), group, rows - row);
            states.extend(std::mem::replace(&mut run, next).into_rows().map(StateRow));
        } else {
            run.push(&labels, change.map(Published::digest), own);
        }
    }
    states.extend(run.into_rows().map(StateRow));
    Some(())
}
