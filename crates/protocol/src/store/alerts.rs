//! The stored states of all alerts.

use std::ops::Deref;

use rpds::RedBlackTreeMapSync;

use super::AlertState;
use crate::AlertId;

/// Each alert's state, in the order of their ids.
///
/// Many readers hold the states as of some commit while the next is taken in. Clones share all that they have in common,
/// so a commit costs in proportion to what it changes, however many alerts there are.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Alerts(RedBlackTreeMapSync<AlertId, AlertState>);

impl Alerts {
    /// Sets an alert's state, or removes it.
    pub fn set(&mut self, id: AlertId, state: Option<AlertState>) {
        match state {
            Some(state) => self.0.insert_mut(id, state),
            None => _ = self.0.remove_mut(&id),
        }
    }

    /// Those of a rule and of its groups.
    pub fn of_rule<'a>(&'a self, rule: &'a str) -> impl Iterator<Item = (&'a AlertId, &'a AlertState)> {
        self.0.range(AlertId::of_rule(rule)..).take_while(move |(id, _)| id.rule == rule)
    }

    /// How many alerts have a state.
    pub fn len(&self) -> usize {
        self.0.size()
    }

    /// Whether no alert has a state.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Deref for Alerts {
    type Target = RedBlackTreeMapSync<AlertId, AlertState>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl FromIterator<(AlertId, AlertState)> for Alerts {
    fn from_iter<I: IntoIterator<Item = (AlertId, AlertState)>>(states: I) -> Self {
        Self(states.into_iter().collect())
    }
}
