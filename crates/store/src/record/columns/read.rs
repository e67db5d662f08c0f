//! Reading runs. Each function gives `None` if the columns do not fit together.

use safezone_protocol::store::{AlertState, Blame};
use safezone_protocol::{AlertId, Change, Epoch, Group, Incident, SiteId, Tick};

use super::{bits_of, value_in, value_of};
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

impl<'a> Rest<'a> {
    fn of(columns: &'a schema::Columns) -> Self {
        let schema::Columns { text, lengths, incident_steps, start_steps, opening_values, .. } = columns;
        Self { text, lengths, incident_steps, start_steps, opening_values }
    }

    fn group_like(&mut self, first: &Group) -> Option<Group> {
        let mut is_whole = true;
        let label = |(name, _): &(String, String)| {
            let value = self.value();
            is_whole &= value.is_some();
            (name.clone(), value.unwrap_or_default().to_owned())
        };
        let group = Group(first.0.iter().map(label).collect());
        is_whole.then_some(group)
    }

    fn value(&mut self) -> Option<&'a str> {
        let (value, rest) = self.text.split_at_checked(usize::try_from(next(&mut self.lengths)?).ok()?)?;
        self.text = rest;
        Some(value)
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

/// Gives `take` each change of the run that follows `first`.
pub fn changes_after(
    mut first: Change,
    columns: &schema::Columns,
    mut take: impl FnMut(Change),
) -> Option<()> {
    let (mut rest, mut values, mut sums) = (Rest::of(columns), &columns.values[..], &columns.sums[..]);
    first.status.decision_mut().into_iter().for_each(|found| found.sums = Vec::new());
    for row in 1..=columns.rows {
        let mut change = first.clone();
        (change.epoch, change.group) = (Epoch(first.epoch.0 + row), rest.group_like(&first.group)?);
        if let Some(found) = change.status.decision_mut() {
            found.value = value_of(next(&mut values)?);
            (found.sums, sums) = postcard::take_from_bytes(sums).ok()?;
        }
        rest.advance(&mut first.incident, value_in(&change))?;
        take(Change { incident: first.incident, ..change });
    }
    Some(())
}

/// Adds the run that follows the last of `alerts`. `change_at` gives the record's changes.
pub fn alerts_after<'a>(
    alerts: &mut Vec<(AlertId, Option<AlertState>)>,
    columns: &schema::Columns,
    change_at: impl Fn(usize) -> Option<&'a Change>,
) -> Option<()> {
    let (first, mut state) = alerts.last()?.clone();
    let (mut rest, mut changed_steps, mut movers) =
        (Rest::of(columns), &columns.changed_steps[..], &columns.movers[..]);
    let (mut number, mut changes_passed) = (|| u32::try_from(next(&mut movers)?).ok(), 0usize);
    alerts.reserve(columns.change_steps.len());
    for &step in &columns.change_steps {
        changes_passed = changes_passed.checked_add(usize::try_from(step).ok()?)?;
        let own = if step > 0 { Some(change_at(changes_passed - 1)?) } else { None };
        let group = own.map(|change| change.group.clone()).or_else(|| rest.group_like(&first.group))?;
        if let Some(state) = &mut state {
            rest.advance(&mut state.incident, own.and_then(value_in))?;
            state.changed = Tick(state.changed.0.wrapping_add_signed(next(&mut changed_steps)?));
            state.movers = (0..number()?)
                .map(|_| Some(Blame { site: SiteId(number()?), part: number()? }))
                .collect::<Option<_>>()?;
        }
        alerts.push((AlertId { rule: first.rule.clone(), group }, state.clone()));
    }
    Some(())
}
