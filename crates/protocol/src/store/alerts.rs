//! The stored states of all alerts.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::fast::FixedState;
use hashbrown::HashSet;
use rpds::RedBlackTreeMapSync;
use safezone_rules::Rule;

use super::{AlertState, GroupMap, OfGroup, Row, StateRow, Wait};
use crate::{AlertId, Group, Tick};

/// Rows lie in the order of their changes, so whoever goes through many has this many fetched at once.
const FETCHED_AHEAD: usize = 64;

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
    states: GroupMap<StateRow>,
    waits: Waits,
}

/// How many alerts are waiting out `for`, by the start of their wait and their fingerprint.
type Waits = BTreeMap<(Tick, u64), usize>;

impl Alerts {
    /// An alert's state.
    pub fn get(&self, id: &AlertId) -> Option<AlertState> {
        self.of_group(&id.rule, &id.group)
    }

    /// The same, by the parts of its id.
    pub fn of_group(&self, rule: &str, group: &impl OfGroup) -> Option<AlertState> {
        self.rules.get(rule)?.states.get(group)?.state()
    }

    /// The rows of a rule's groups that have these digests. See [`GroupMap::get_all`].
    pub fn rows_of(&self, rule: &str, digests: &[u128]) -> Vec<Option<&StateRow>> {
        self.rules.get(rule).map_or_else(|| vec![None; digests.len()], |it| it.states.get_all(digests))
    }

    /// Those of any alerts, in turn. They are looked up some at a time, ahead of their use.
    pub fn rows_for<'a>(
        &self,
        ids: impl Iterator<Item = &'a AlertId>,
    ) -> impl Iterator<Item = Option<&StateRow>> {
        let mut ids = ids.peekable();
        let some = move || {
            let rule = &ids.peek().copied()?.rule;
            let of_rule = std::iter::from_fn(|| ids.next_if(|id| id.rule == *rule)).take(FETCHED_AHEAD);
            let rows = self.rows_of(rule, &Vec::from_iter(of_rule.map(|id| id.group.digest())));
            fetch(rows.iter().flatten().copied());
            Some(rows)
        };
        std::iter::from_fn(some).flatten()
    }

    /// Whether an alert has a state.
    pub fn contains_key(&self, id: &AlertId) -> bool {
        self.get(id).is_some()
    }

    /// Sets an alert's state, or removes it.
    pub fn set(&mut self, id: AlertId, state: Option<AlertState>) {
        self.set_rows(&[StateRow::new(id, state)]);
    }

    /// The same for any number of rows in turn, which it keeps as they are.
    pub fn set_rows(&mut self, rows: &[StateRow]) {
        self.apply(rows, |row| row.like().is_none());
    }

    /// Removes the states of these rows' alerts.
    pub fn remove_rows(&mut self, rows: &[StateRow]) {
        if !self.is_empty() {
            self.apply(rows, |_| true);
        }
    }

    fn apply(&mut self, rows: &[StateRow], is_removal: fn(&StateRow) -> bool) {
        let mut by_rule = BTreeMap::<&str, Vec<StateRow>>::new();
        for rows in rows.chunk_by(|a, b| a.rule() == b.rule()) {
            by_rule.entry(rows[0].rule()).or_default().extend_from_slice(rows);
        }
        for (name, rows) in by_rule {
            let mut rule = self.rules.get(name).cloned().unwrap_or_default();
            self.rules.remove_mut(name);
            let OfRule { states, waits } = Arc::make_mut(&mut rule);
            states.apply(rows, is_removal, |row, step| count_wait(waits, row, step));
            if !states.is_empty() {
                self.rules.insert_mut(name.to_owned(), rule);
            }
        }
    }

    /// Sets or removes states in turn, and drops the updates that change nothing.
    pub fn update(&mut self, updates: &mut Vec<(AlertId, Option<AlertState>)>) {
        let mut are_news = Vec::with_capacity(updates.len());
        for updates in updates.chunk_by(|(a, _), (b, _)| a.rule == b.rule) {
            let digests = Vec::from_iter(updates.iter().map(|(id, _)| id.group.digest()));
            let mut changed = HashSet::with_capacity_and_hasher(digests.len(), FixedState::default());
            let (olds, mut news) = (self.rows_of(&updates[0].0.rule, &digests), Vec::new());
            for (((id, state), digest), old) in updates.iter().zip(digests).zip(olds) {
                let is_news = old.and_then(StateRow::state) != *state || changed.contains(&digest);
                if is_news {
                    changed.insert(digest);
                    news.push((id, digest, state.as_ref()));
                }
                are_news.push(is_news);
            }
            self.set_rows(&StateRow::in_runs(&news));
        }
        let mut are_news = are_news.into_iter();
        updates.retain(|_| are_news.next() == Some(true));
    }

    /// Removes an alert's state. Says whether it had one.
    pub fn remove(&mut self, rule: &str, group: &impl OfGroup) -> bool {
        let Some(own) = self.rules.get_mut(rule).map(Arc::make_mut) else { return false };
        let Some(old) = own.states.remove(group) else { return false };
        count_wait(&mut own.waits, &old, -1);
        if own.states.is_empty() {
            self.rules.remove_mut(rule);
        }
        true
    }

    /// The ticks since which alerts of a rule are waiting out its `for`, in order, each with their number. It leaves out
    /// the waits that an edit has ended. If keys have limits of their own, only the leader can tell those without going through
    /// every key, so they count until it has stored their end.
    pub fn waits_under<'a>(&'a self, rule: &'a Rule) -> impl Iterator<Item = (Tick, usize)> {
        let own = self.rules.get(&rule.name).into_iter().flat_map(|it| &it.waits);
        own.filter_map(|(&(since, fingerprint), count)| {
            let stored = AlertState {
                fingerprint,
                opening: Some(Wait { since, seen: since }),
                ..AlertState::default()
            };
            (rule.has_own_limits() || stored.under(rule).opening.is_some()).then_some((since, *count))
        })
    }

    /// All of them.
    pub fn rows(&self) -> impl Iterator<Item = &StateRow> {
        self.rules.values().flat_map(|rule| rule.states.iter())
    }

    /// The same, each put together.
    pub fn iter(&self) -> impl Iterator<Item = (AlertId, AlertState)> {
        self.rows().filter_map(|row| Some((row.id(), row.state()?)))
    }

    /// The alerts that have a state.
    pub fn keys(&self) -> impl Iterator<Item = AlertId> {
        self.rows().map(StateRow::id)
    }

    /// Those from the place of `first` on, whether or not that has a state.
    pub fn from(&self, first: AlertId) -> impl Iterator<Item = &StateRow> {
        let (rules, start) = (self.rules.range(first.rule.clone()..), Group::default());
        let mut rows = rules.flat_map(move |(name, it)| {
            it.states.from(if *name == first.rule { &first.group } else { &start })
        });
        let some =
            move || Some(Vec::from_iter(rows.by_ref().take(FETCHED_AHEAD))).filter(|it| !it.is_empty());
        std::iter::from_fn(some).inspect(|rows| fetch(rows.iter().copied())).flatten()
    }

    /// Those of a rule and of its groups.
    pub fn of_rule(&self, rule: &str) -> impl Iterator<Item = &StateRow> + use<'_> {
        self.rules.get(rule).into_iter().flat_map(|it| it.states.iter())
    }

    /// Whether each of these groups of a rule has a state, if it `counts`.
    pub fn cover<V: OfGroup + Clone>(
        &self,
        rule: &str,
        groups: &GroupMap<V>,
        counts: impl Fn(&V) -> bool,
    ) -> bool {
        self.rules.get(rule).map(|it| it.states.clone()).unwrap_or_default().covers(groups, counts)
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

fn fetch<'a>(rows: impl Iterator<Item = &'a StateRow> + Clone) {
    Row::fetch(rows.map(|row| &row.0), |own| own.changed.0 ^ u64::from(own.incident.is_some()));
}

fn count_wait(waits: &mut Waits, row: &StateRow, step: isize) {
    let Some(key) = row.like().and_then(|it| Some((it.pending_since()?, it.fingerprint))) else { return };
    match waits.get(&key).unwrap_or(&0).saturating_add_signed(step) {
        0 => waits.remove(&key),
        count => waits.insert(key, count),
    };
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

    #[test]
    fn a_batch_of_updates_does_what_they_would_in_turn_and_keeps_those_that_are_news() {
        let id = |nth: u64| AlertId {
            rule: if nth < 400 { "a" } else { "b" }.into(),
            group: Group([("k".into(), (nth % 400).to_string())].into()),
        };
        let state = |nth: u64| {
            (!nth.is_multiple_of(7)).then(|| AlertState {
                changed: Tick(nth),
                gap: nth / 3,
                ..AlertState::default()
            })
        };
        let alike = |nth| Some(AlertState { changed: Tick(nth), ..AlertState::default() });
        let (mut alerts, mut model) = (Alerts::default(), BTreeMap::new());
        for (mut updates, news) in [
            (Vec::from_iter((0..700).map(|nth| (id(nth), state(nth)))), 600),
            (Vec::from_iter((0..700).map(|nth| (id(nth), alike(nth)))), 698),
            (
                vec![(id(1), None), (id(2), alike(2)), (id(1), alike(1)), (id(3), None), (id(999), state(0))],
                4,
            ),
        ] {
            model.extend(updates.clone());
            model.retain(|_, state| state.is_some());
            alerts.update(&mut updates);
            assert_eq!(BTreeMap::from_iter(alerts.iter().map(|(id, state)| (id, Some(state)))), model);
            assert_eq!((updates.len(), alerts.len()), (news, model.len()));
        }
    }
}
