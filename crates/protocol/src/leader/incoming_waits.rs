//! How the waits of a rule's incoming version are stored, so that a new leader can make the switch on time.
//!
//! They go under a name that no rule can have, and with no incident, so nothing serves or pages them.

use crate::store::{AlertState, Alerts, StateRow};
use crate::{AlertId, Incident};

const SUFFIX: &str = " (incoming)";

/// The stored form of an update of an incoming version's alert. One that would have fired is stored with no wait.
pub(super) fn to_store((id, state): &(AlertId, Option<AlertState>)) -> (AlertId, Option<AlertState>) {
    let stored = |state: &AlertState| AlertState {
        opening: state.opening.filter(|_| state.incident.is_none()),
        fingerprint: state.fingerprint,
        changed: state.changed,
        gap: state.gap,
        ..AlertState::default()
    };
    let state = state.as_ref().filter(|it| it.opening.is_some() || it.incident.is_some());
    (AlertId { rule: format!("{}{SUFFIX}", id.rule), group: id.group.clone() }, state.map(stored))
}

/// The states of one rule's incoming version, from those in the store.
pub(super) fn recall<'a>(
    stored: &'a Alerts,
    rule: &'a str,
) -> impl Iterator<Item = (AlertId, AlertState)> + 'a {
    stored.of_rule(&format!("{rule}{SUFFIX}")).filter_map(move |row| {
        let state = row.state()?;
        let incident = state.opening.is_none().then(|| Incident::opening_at(state.changed));
        Some((AlertId { rule: rule.into(), ..row.id() }, AlertState { incident, ..state }))
    })
}

/// The rule whose incoming version a stored state is of, if it is of one.
pub(super) fn rule_of(row: &StateRow) -> Option<&str> {
    row.rule().strip_suffix(SUFFIX)
}
