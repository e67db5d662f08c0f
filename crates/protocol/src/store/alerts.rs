//! The stored states of all alerts.

use std::collections::BTreeMap;
use std::sync::Arc;

use rpds::RedBlackTreeMapSync;
use safezone_rules::Rule;

use super::{AlertState, GroupMap, OfGroup, Wait};
use crate::{AlertId, Group, Tick};

/// Each alert's state: by the names of the rules, and within a rule in the order of a [`GroupMap`].
///
/// Many readers hold the states as of some commit while the next is taken in. Clones share all that they have in common,
/// so a commit costs in proportion to what it changes, and a takeover copies nothing.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Alerts {
    rules: RedBlackTreeMapSync<String, Arc<OfRule>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct OfRule {
    states: GroupMap<Entry>,
    /// How many of them are waiting out `for`, by the start of their wait and their fingerprint.
    waits: BTreeMap<(Tick, u64), usize>,
}

type Entry = (AlertId, AlertState);

impl OfGroup for Entry {
    fn group(&self) -> &Group {
        &self.0.group
    }
}

fn parts(entry: &Arc<Entry>) -> (&AlertId, &AlertState) {
    (&entry.0, &entry.1)
}

impl Alerts {
    /// An alert's state.
    pub fn get(&self, id: &AlertId) -> Option<&AlertState> {
        self.of_group(&id.rule, &id.group)
    }

    /// The same, by the parts of its id.
    pub fn of_group(&self, rule: &str, group: &Group) -> Option<&AlertState> {
        Some(&self.rules.get(rule)?.states.get(group)?.1)
    }

    /// Whether an alert has a state.
    pub fn contains_key(&self, id: &AlertId) -> bool {
        self.get(id).is_some()
    }

    /// Sets an alert's state, or removes it.
    pub fn set(&mut self, id: AlertId, state: Option<AlertState>) {
        let Some(state) = state else { return self.remove(&id) };
        if let Some(rule) = self.rules.get_mut(&id.rule) {
            return Arc::make_mut(rule).insert(id, state);
        }
        let (name, mut rule) = (id.rule.clone(), OfRule::default());
        rule.insert(id, state);
        self.rules.insert_mut(name, Arc::new(rule));
    }

    /// The same, unless that would change nothing. Says whether it does.
    pub fn update(&mut self, id: &AlertId, state: Option<&AlertState>) -> bool {
        let is_news = self.get(id) != state;
        if is_news {
            self.set(id.clone(), state.cloned());
        }
        is_news
    }

    /// Removes an alert's state.
    pub fn remove(&mut self, id: &AlertId) {
        let Some(rule) = self.rules.get_mut(&id.rule).map(Arc::make_mut) else { return };
        if let Some(old) = rule.states.remove(&id.group) {
            rule.count_wait(&old.1, -1);
        }
        if rule.states.is_empty() {
            self.rules.remove_mut(&id.rule);
        }
    }

    /// The ticks since which alerts of a rule are waiting out its `for`, in order, each with their number. It leaves out
    /// the waits that an edit has ended.
    pub fn waits_under<'a>(&'a self, rule: &'a Rule) -> impl Iterator<Item = (Tick, usize)> {
        let own = self.rules.get(&rule.name).into_iter().flat_map(|it| &it.waits);
        own.filter_map(|(&(since, fingerprint), count)| {
            let stored = AlertState {
                fingerprint,
                opening: Some(Wait { since, seen: since }),
                ..AlertState::default()
            };
            Some((stored.under(rule).pending_since()?, *count))
        })
    }

    /// All of them.
    pub fn iter(&self) -> impl Iterator<Item = (&AlertId, &AlertState)> {
        self.rules.values().flat_map(|rule| rule.states.iter()).map(parts)
    }

    /// The alerts that have a state.
    pub fn keys(&self) -> impl Iterator<Item = &AlertId> {
        self.iter().map(|(id, _)| id)
    }

    /// Those from the place of `first` on, whether or not that has a state.
    pub fn from(&self, first: AlertId) -> impl Iterator<Item = (&AlertId, &AlertState)> {
        let (rules, start) = (self.rules.range(first.rule.clone()..), Group::default());
        rules
            .flat_map(move |(name, it)| {
                it.states.from(if *name == first.rule { &first.group } else { &start })
            })
            .map(parts)
    }

    /// Those of a rule and of its groups.
    pub fn of_rule(&self, rule: &str) -> impl Iterator<Item = (&AlertId, &AlertState)> + use<'_> {
        self.rules.get(rule).into_iter().flat_map(|it| it.states.iter()).map(parts)
    }

    /// How many alerts have a state.
    pub fn len(&self) -> usize {
        self.rules.values().map(|rule| rule.states.len()).sum()
    }

    /// Whether no alert has a state.
    pub fn is_empty(&self) -> bool {
        self.rules.is_empty()
    }
}

impl OfRule {
    fn insert(&mut self, id: AlertId, state: AlertState) {
        self.count_wait(&state, 1);
        if let Some(old) = self.states.insert(Arc::new((id, state))) {
            self.count_wait(&old.1, -1);
        }
    }

    fn count_wait(&mut self, state: &AlertState, step: isize) {
        let Some(key) = state.pending_since().map(|since| (since, state.fingerprint)) else { return };
        match self.waits.get(&key).unwrap_or(&0).saturating_add_signed(step) {
            0 => self.waits.remove(&key),
            count => self.waits.insert(key, count),
        };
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
