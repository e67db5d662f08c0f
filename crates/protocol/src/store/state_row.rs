//! One alert's state, or its removal, as a record and a copy of the store hold it.

use std::fmt;

use super::run::RUN_ROWS_MAX;
use super::{AlertState, OfGroup, Row, Run};
use crate::{AlertId, Incident, Tick};

/// An alert with its state, or with none.
#[derive(Clone)]
pub struct StateRow(pub Row<(AlertId, Option<AlertState>), OwnState>);

/// What the states of one run do not have in common.
#[derive(Debug, Default)]
pub struct OwnState {
    /// See [`AlertState::incident`].
    pub incident: Option<Incident>,
    /// See [`AlertState::changed`].
    pub changed: Tick,
}

impl OwnState {
    fn of(state: &AlertState) -> Self {
        Self { incident: state.incident, changed: state.changed }
    }

    /// The state that is otherwise like `first`.
    pub fn beside(&self, first: &AlertState) -> AlertState {
        AlertState { incident: self.incident, changed: self.changed, ..first.clone() }
    }
}

impl StateRow {
    /// One that shares nothing with others.
    pub fn new(id: AlertId, state: Option<AlertState>) -> Self {
        let group = id.group.clone();
        Self(Row::alone((id, state), group))
    }

    /// Rows for alerts with their groups' digests and their states. Those that follow one another and are alike share a run.
    pub(super) fn in_runs(updates: &[(&AlertId, u128, Option<&AlertState>)]) -> Vec<Self> {
        let (mut rows, mut rest, mut values) = (Vec::with_capacity(updates.len()), updates, Vec::new());
        while let Some(&(first, _, like)) = rest.split_off_first() {
            let is_alike = |(id, _, state): &&(&AlertId, _, _)| Self::are_alike((first, like), (id, *state));
            let more = rest.iter().take(RUN_ROWS_MAX - 1).take_while(is_alike).count();
            let mut run = Run::new((first.clone(), like.cloned()), first.group.clone(), more);
            for (id, digest, state) in rest.split_off(..more).unwrap_or_default() {
                values.splice(.., id.group.labels().map(|(_, value)| value));
                run.push(&values, Some(*digest), state.map(OwnState::of).unwrap_or_default());
            }
            rows.extend(run.into_rows().map(Self));
        }
        rows
    }

    /// Whether two alerts and their states differ only in the values of their labels, and in their [`OwnState`].
    pub fn are_alike(a: (&AlertId, Option<&AlertState>), b: (&AlertId, Option<&AlertState>)) -> bool {
        let blank = |it: &AlertState| AlertState { incident: None, changed: Tick::default(), ..it.clone() };
        a.0.rule == b.0.rule && a.0.group.has_names_of(&b.0.group) && a.1.map(blank) == b.1.map(blank)
    }

    /// The name of its rule.
    pub fn rule(&self) -> &str {
        &self.0.first().0.rule
    }

    /// The alert.
    pub fn id(&self) -> AlertId {
        let first = &self.0.first().0;
        if self.0.nth() == 0 {
            first.clone()
        } else {
            AlertId { rule: first.rule.clone(), group: self.to_group() }
        }
    }

    /// Its state, unless this removes that.
    pub fn state(&self) -> Option<AlertState> {
        let first = self.like()?;
        Some(self.0.own().map_or_else(|| first.clone(), |own| own.beside(first)))
    }

    /// The incident in that.
    pub fn incident(&self) -> Option<Incident> {
        self.0.own().map_or(self.like()?.incident, |own| own.incident)
    }

    /// A state that differs from its own at most in its [`OwnState`].
    pub(super) fn like(&self) -> Option<&AlertState> {
        self.0.first().1.as_ref()
    }
}

impl OfGroup for StateRow {
    fn digest(&self) -> u128 {
        self.0.digest()
    }

    fn labels(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.labels()
    }
}

impl PartialEq for StateRow {
    fn eq(&self, other: &Self) -> bool {
        self.0.is(&other.0) || (self.id(), self.state()) == (other.id(), other.state())
    }
}

impl Eq for StateRow {}

impl fmt::Debug for StateRow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        (self.id(), self.state()).fmt(f)
    }
}
