//! A leader's view of the alerts' states: those that it found in the store, and what it has made of them since.

use std::collections::BTreeMap;

use itertools::{EitherOrBoth, Itertools};

use super::{AlertState, Alerts};
use crate::AlertId;

/// It shares the stored states with the copy of the store, so a takeover copies none.
#[derive(Clone, Debug, Default)]
pub(crate) struct States {
    stored: Alerts,
    /// `None` stands for a stored state that has been removed.
    changed: BTreeMap<AlertId, Option<AlertState>>,
}

impl States {
    pub fn over(stored: Alerts) -> Self {
        Self { stored, changed: BTreeMap::new() }
    }

    pub fn get(&self, id: &AlertId) -> Option<&AlertState> {
        self.changed.get(id).map_or_else(|| self.stored.get(id), Option::as_ref)
    }

    /// Sets an alert's state, or removes it. True if that changes it.
    pub fn set(&mut self, id: &AlertId, state: Option<&AlertState>) -> bool {
        let stored = self.stored.get(id);
        let before = if state == stored {
            self.changed.remove(id)
        } else {
            self.changed.insert(id.clone(), state.cloned())
        };
        before.as_ref().map_or(stored, Option::as_ref) != state
    }

    /// In the order of their ids.
    pub fn iter(&self) -> impl Iterator<Item = (&AlertId, &AlertState)> {
        self.from(AlertId::of_rule(""))
    }

    /// Those from `first` on.
    pub fn from(&self, first: AlertId) -> impl Iterator<Item = (&AlertId, &AlertState)> {
        let (stored, changed) = (first.clone().., first..);
        let both = self.stored.range(stored).merge_join_by(self.changed.range(changed), |a, b| a.0.cmp(b.0));
        both.filter_map(|entry| match entry {
            EitherOrBoth::Left(stored) => Some(stored),
            EitherOrBoth::Right((id, state)) | EitherOrBoth::Both(_, (id, state)) => {
                Some((id, state.as_ref()?))
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Tick;

    #[test]
    fn changes_hide_the_stored_states_and_say_whether_they_are_news() {
        let (id, state) = (AlertId::of_rule, |tick| AlertState::ended_at(Tick(tick)));
        let mut states = States::over(["a", "c", "d"].map(|rule| (id(rule), state(1))).into_iter().collect());
        let edits = [
            ("a", Some(1)),
            ("b", Some(2)),
            ("b", Some(2)),
            ("c", None),
            ("d", Some(3)),
            ("d", Some(1)),
            ("e", None),
        ];
        let news = edits.map(|(rule, tick)| states.set(&id(rule), tick.map(state).as_ref()));
        assert_eq!(news, [false, true, false, true, true, true, false]);
        let listed = Vec::from_iter(states.iter().map(|(id, state)| (id.rule.as_str(), state.changed.0)));
        assert_eq!(listed, [("a", 1), ("b", 2), ("d", 1)]);
        assert_eq!((states.get(&id("c")), states.from(id("b")).count()), (None, 2));
    }
}
