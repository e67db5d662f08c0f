//! The stored states of all alerts.

use std::ops::Deref;

use rpds::RedBlackTreeMapSync;
use safezone_rules::Rule;

use super::{AlertState, Wait};
use crate::{AlertId, Tick};

/// Each alert's state, in the order of their ids.
///
/// Many readers hold the states as of some commit while the next is taken in. Clones share all that they have in common,
/// so a commit costs in proportion to what it changes, however many alerts there are.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Alerts {
    states: RedBlackTreeMapSync<AlertId, AlertState>,
    /// How many of them are waiting out `for`, by their rule, the start of their wait, and their fingerprint.
    waits: RedBlackTreeMapSync<(String, Tick, u64), usize>,
}

impl Alerts {
    /// Sets an alert's state, or removes it.
    pub fn set(&mut self, id: AlertId, state: Option<AlertState>) {
        let wait_of = |state: &AlertState| Some((state.pending_since()?, state.fingerprint));
        let old = if self.waits.is_empty() { None } else { self.states.get(&id).and_then(wait_of) };
        let new = state.as_ref().and_then(wait_of);
        for (wait, step) in [(old, -1), (new, 1)].into_iter().filter(|_| old != new) {
            let Some(key) = wait.map(|(since, fingerprint)| (id.rule.clone(), since, fingerprint)) else {
                continue;
            };
            match self.waits.get(&key).unwrap_or(&0).saturating_add_signed(step) {
                0 => _ = self.waits.remove_mut(&key),
                count => self.waits.insert_mut(key, count),
            }
        }
        match state {
            Some(state) => self.states.insert_mut(id, state),
            None => _ = self.states.remove_mut(&id),
        }
    }

    /// The ticks since which alerts of a rule are waiting out its `for`, in order, each with their number. It leaves out
    /// the waits that an edit has ended.
    pub fn waits_under<'a>(&'a self, rule: &'a Rule) -> impl Iterator<Item = (Tick, usize)> {
        let own = self
            .waits
            .range((rule.name.clone(), Tick(0), 0)..)
            .take_while(|((name, ..), _)| *name == rule.name);
        own.filter_map(|(&(_, since, fingerprint), count)| {
            let stored = AlertState {
                fingerprint,
                opening: Some(Wait { since, seen: since }),
                ..AlertState::default()
            };
            Some((stored.under(rule).pending_since()?, *count))
        })
    }

    /// Those of a rule and of its groups.
    pub fn of_rule<'a>(&'a self, rule: &'a str) -> impl Iterator<Item = (&'a AlertId, &'a AlertState)> {
        self.states.range(AlertId::of_rule(rule)..).take_while(move |(id, _)| id.rule == rule)
    }

    /// How many alerts have a state.
    pub fn len(&self) -> usize {
        self.states.size()
    }

    /// Whether no alert has a state.
    pub fn is_empty(&self) -> bool {
        self.states.is_empty()
    }
}

impl Deref for Alerts {
    type Target = RedBlackTreeMapSync<AlertId, AlertState>;

    fn deref(&self) -> &Self::Target {
        &self.states
    }
}

impl FromIterator<(AlertId, AlertState)> for Alerts {
    fn from_iter<I: IntoIterator<Item = (AlertId, AlertState)>>(states: I) -> Self {
        let mut alerts = Self::default();
        states.into_iter().for_each(|(id, state)| alerts.set(id, Some(state)));
        alerts
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Group;

    #[test]
    fn waits_are_counted_until_they_end_or_an_edit_ends_them() {
        let parse = |limit| {
            safezone_rules::RuleSet::parse(&format!(
                "rule = [{{ name = 'r', value = 'count()', above = {limit}, for = '1m' }}]"
            ))
        };
        let [rule, edited] = [1, 2].map(|limit| parse(limit).unwrap().rules()[0].clone());
        let id = |key: &str| AlertId { rule: "r".into(), group: Group([("k".into(), key.into())].into()) };
        let calm = AlertState::default().under(&rule);
        let since =
            |tick| AlertState { opening: Some(Wait { since: Tick(tick), seen: Tick(9) }), ..calm.clone() };
        let mut alerts = Alerts::from_iter(
            [("a", 5), ("b", 3), ("c", 5), ("d", 5)].map(|(key, tick)| (id(key), since(tick))),
        );
        assert_eq!(Vec::from_iter(alerts.waits_under(&rule)), [(Tick(3), 1), (Tick(5), 3)]);
        alerts.set(id("a"), None);
        alerts.set(id("b"), Some(calm));
        assert_eq!(Vec::from_iter(alerts.waits_under(&rule)), [(Tick(5), 2)]);
        assert_eq!(alerts.waits_under(&edited).count(), 0);
    }
}
