//! One alert's state, or its removal, as a record and a copy of the store hold it.

use std::fmt;

use super::{AlertState, Blame, OfGroup, Row};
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
    /// See [`AlertState::movers`].
    pub movers: Box<[Blame]>,
}

impl OwnState {
    /// The state that is otherwise like `first`.
    pub fn beside(&self, first: &AlertState) -> AlertState {
        AlertState {
            incident: self.incident,
            changed: self.changed,
            movers: self.movers.to_vec(),
            ..first.clone()
        }
    }
}

impl StateRow {
    /// One that shares nothing with others.
    pub fn new(id: AlertId, state: Option<AlertState>) -> Self {
        let group = id.group.clone();
        Self(Row::alone((id, state), group))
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

    /// A state that differs from that at most in its [`OwnState`].
    pub(super) fn like(&self) -> Option<&AlertState> {
        self.0.first().1.as_ref()
    }
}

impl OfGroup for StateRow {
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
