//! What does not fit into one commit. The rules take turns, and each one's changes stay in order.
//!
//! Storing the changes of 26,000 keys takes seconds. In one commit they would outlast the read lease, and hold up every
//! other rule's alerts. See `a_mass_change_of_one_rule_holds_up_neither_the_status_nor_the_alert_of_another`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::store::{AlertState, Commit};
use crate::{AlertId, Change, Group};

/// About what a change and a state take if each is stored whole, besides the texts that name them.
const CHANGE_BYTES: usize = 64;
const STATE_BYTES: usize = 48;

type StateUpdate = (AlertId, Option<AlertState>);

/// A change, a state, or both of one alert. The next leader must find both or neither.
#[derive(Clone, Debug)]
struct Entry {
    change: Option<Change>,
    state: Option<StateUpdate>,
}

/// What one rule has waiting.
#[derive(Clone, Debug, Default)]
struct Queue {
    entries: VecDeque<Entry>,
    bytes: usize,
    /// So many of the first entries must be stored before the rule's statuses are right.
    owed: usize,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Backlog {
    queues: BTreeMap<String, Queue>,
    changes: usize,
}

impl Backlog {
    /// How many changes wait.
    pub fn change_count(&self) -> usize {
        self.changes
    }

    /// Whether the store will still lack some of this rule's changes after the last commit that was made.
    pub fn holds_back(&self, rule: &str) -> bool {
        self.queues.get(rule).is_some_and(|queue| queue.owed > 0)
    }

    /// The changes that wait.
    pub fn changes(&self) -> impl Iterator<Item = &Change> {
        self.queues.values().flat_map(|queue| &queue.entries).filter_map(|entry| entry.change.as_ref())
    }

    /// Whether nothing waits, and nothing of this commit would have to.
    pub fn lets_through(&self, commit: &Commit, room: usize) -> bool {
        self.queues.is_empty() && sizes(commit).map(|(_, bytes)| bytes).sum::<usize>() <= room
    }

    /// Brings a commit's changes and states to about `room` bytes: keeps what is too much, and adds what has waited.
    /// A rule that needs less than an equal share leaves the rest to the others.
    pub fn fit(&mut self, commit: &mut Commit, mut room: usize) {
        let mut needs: BTreeMap<&str, usize> =
            self.queues.iter().map(|(rule, queue)| (rule.as_str(), queue.bytes)).collect();
        for (rule, bytes) in sizes(commit) {
            *needs.entry(rule).or_default() += bytes;
        }
        let mut needs = Vec::from_iter(needs);
        needs.sort_by_key(|(_, bytes)| *bytes);
        let mut turns = Vec::new();
        for (index, &(rule, bytes)) in needs.iter().enumerate() {
            let share = bytes.min(room / (needs.len() - index));
            room -= share;
            if share < bytes || self.queues.contains_key(rule) {
                turns.push((rule.to_owned(), share));
            }
        }
        if !turns.is_empty() {
            self.keep(commit, &turns.iter().map(|(rule, _)| rule.as_str()).collect());
            turns.into_iter().for_each(|(rule, share)| self.give(commit, &rule, share));
        }
    }

    /// Queues all that the commit has of these rules. As in the store's own records, an alert's last state goes with its last
    /// change, and the states of alerts that have no change come last.
    fn keep(&mut self, commit: &mut Commit, rules: &BTreeSet<&str>) {
        let mut states = BTreeMap::new();
        states.extend(commit.alerts.extract_if(.., |(id, _)| rules.contains(id.rule.as_str())));
        let changes = Vec::from_iter(commit.changes.extract_if(.., |it| rules.contains(it.rule.as_str())));
        self.changes += changes.len();
        let mut changed = BTreeSet::new();
        changed.extend(changes.iter().filter_map(|change| rules.get(change.rule.as_str()).copied()));
        let with_state =
            |change: Change| Entry { state: states.remove_entry(&change.alert()), change: Some(change) };
        let changes = Vec::from_iter(changes.into_iter().rev().map(with_state));
        let alone = states.into_iter().map(|state| Entry { change: None, state: Some(state) });
        for entry in changes.into_iter().rev().chain(alone) {
            let queue = self.queues.entry(entry.rule().to_owned()).or_default();
            if changed.contains(entry.rule()) {
                queue.owed = queue.entries.len() + 1;
            }
            queue.bytes += entry.bytes();
            queue.entries.push_back(entry);
        }
    }

    /// Moves a rule's oldest entries into the commit, and at least one.
    fn give(&mut self, commit: &mut Commit, rule: &str, share: usize) {
        let Some(queue) = self.queues.get_mut(rule) else { return };
        let leaves = queue.bytes.saturating_sub(share.max(1));
        while queue.bytes > leaves
            && let Some(entry) = queue.entries.pop_front()
        {
            (queue.bytes, queue.owed) = (queue.bytes - entry.bytes(), queue.owed.saturating_sub(1));
            self.changes -= usize::from(entry.change.is_some());
            commit.changes.extend(entry.change);
            commit.alerts.extend(entry.state);
        }
        if queue.entries.is_empty() {
            self.queues.remove(rule);
        }
    }
}

impl Entry {
    fn rule(&self) -> &str {
        let of_change = self.change.as_ref().map(|change| &change.rule);
        of_change.or(self.state.as_ref().map(|(id, _)| &id.rule)).map_or("", String::as_str)
    }

    fn bytes(&self) -> usize {
        self.change.as_ref().map_or(0, bytes_of_change) + self.state.as_ref().map_or(0, bytes_of_state)
    }
}

/// The rule and the bytes of each change and state.
fn sizes(commit: &Commit) -> impl Iterator<Item = (&str, usize)> {
    let changes = commit.changes.iter().map(|change| (change.rule.as_str(), bytes_of_change(change)));
    changes.chain(commit.alerts.iter().map(|update| (update.0.rule.as_str(), bytes_of_state(update))))
}

fn bytes_of_change(change: &Change) -> usize {
    CHANGE_BYTES + bytes_of_names(&change.rule, &change.group)
}

fn bytes_of_state((id, _): &StateUpdate) -> usize {
    STATE_BYTES + bytes_of_names(&id.rule, &id.group)
}

fn bytes_of_names(rule: &str, group: &Group) -> usize {
    rule.len() + group.0.iter().map(|(name, value)| name.len() + value.len()).sum::<usize>()
}
