//! What does not fit into one commit. The rules take turns, and each alert's changes stay in order.
//!
//! Storing the changes of a million keys takes seconds. In one commit they would outlast the read lease, and hold up every
//! other alert.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::fast::FixedState;
use hashbrown::hash_map::Entry::Occupied;
use hashbrown::{HashMap, HashSet, HashTable};

use crate::store::{AlertState, Commit};
use crate::{AlertId, Change, Cut, Group};

/// About what a change and a state take if each is stored whole, besides the texts that name them.
const CHANGE_BYTES: usize = 64;
const STATE_BYTES: usize = 48;

/// The same for a site's inputs in a cut. A record holds a quarter of a commit's room, which is enough since changes that share
/// a cut go into columns. Inputs do not, and take 16 bytes.
const INPUT_BYTES: usize = 4 * 16;

/// While a rule has no more new changes than this, those that are not calm go ahead of the ones that wait.
const OVERTAKING_MAX: usize = 1_000;

type StateUpdate = (AlertId, Option<AlertState>);

/// A change, a state, or both of one alert. The next leader must find both or neither.
#[derive(Clone, Debug)]
struct Entry {
    /// That of its alert.
    hash: u64,
    /// Those of its change's cut, unless the change before it has the same.
    cut_bytes: usize,
    /// These are large, and a queue that grows moves all of its entries.
    change: Option<Box<Change>>,
    state: Option<Box<StateUpdate>>,
}

/// What one rule has waiting.
#[derive(Clone, Debug, Default)]
struct Queue {
    entries: VecDeque<Entry>,
    /// How many of them have each hash.
    waiting: HashMap<u64, u32, FixedState>,
    bytes: usize,
    /// So many of the first entries must be stored before the rule's statuses are right.
    owed: usize,
}

#[derive(Clone, Debug, Default)]
pub(super) struct UnpublishedChanges {
    queues: BTreeMap<String, Queue>,
    changes: usize,
}

impl UnpublishedChanges {
    /// How many changes wait.
    pub fn change_count(&self) -> usize {
        self.changes
    }

    /// Whether the store will still lack some of this rule's changes after the last commit that was made.
    pub fn holds_back(&self, rule: &str) -> bool {
        self.queues.get(rule).is_some_and(|queue| queue.owed > 0)
    }

    /// Whether a change or a state of this alert may be waiting.
    pub fn may_have(&self, id: &AlertId) -> bool {
        self.queues
            .get(&id.rule)
            .is_some_and(|queue| queue.waiting.contains_key(&hash_of(&id.rule, &id.group)))
    }

    /// Whether any change or state of this rule waits.
    pub fn has_any_of(&self, rule: &str) -> bool {
        self.queues.contains_key(rule)
    }

    /// The earliest version of the rules under which a change that waits was decided.
    pub fn oldest_version(&self) -> Option<u64> {
        let owing = self.queues.values().filter(|queue| queue.owed > 0);
        owing.filter_map(Queue::oldest_version).min()
    }

    /// Forgets the changes of all other rules than those of a version, but for the ends of incidents. Their states are still stored.
    pub fn keep_changes_of(&mut self, rules: &BTreeSet<&str>, version: u64) {
        for (_, queue) in self.queues.iter_mut().filter(|(rule, _)| !rules.contains(rule.as_str())) {
            let mut entries = Vec::from(std::mem::take(queue).entries);
            for entry in &mut entries {
                self.changes -=
                    usize::from(entry.change.take_if(|it| !it.outlast_its_rule(version)).is_some());
            }
            entries.retain(|entry| entry.change.is_some() || entry.state.is_some());
            let changes = entries.iter().filter(|entry| entry.change.is_some()).count();
            queue.extend(entries, changes);
        }
    }

    /// About the most changes that fit into so many bytes.
    pub fn changes_in(room: usize) -> usize {
        room / CHANGE_BYTES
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
        let mut by_rule = BTreeMap::from_iter(rules.iter().map(|rule| (*rule, (Vec::new(), Vec::new()))));
        for changes in commit.changes.chunk_by(|a, b| a.rule == b.rule) {
            if let Some((entries, _)) = by_rule.get_mut(changes[0].rule.as_str()) {
                *entries = Vec::with_capacity(entries.capacity() + changes.len());
            }
        }
        by_rule.values_mut().for_each(|(entries, states)| states.reserve(entries.capacity()));
        for change in commit.changes.extract_if(.., |it| rules.contains(it.rule.as_str())) {
            by_rule
                .get_mut(change.rule.as_str())
                .expect("it has each of the rules")
                .0
                .push(Entry::of(change));
        }
        for state in commit.alerts.extract_if(.., |(id, _)| rules.contains(id.rule.as_str())) {
            by_rule.get_mut(state.0.rule.as_str()).expect("it has each of the rules").1.push(Box::new(state));
        }
        for (rule, (mut entries, states)) in by_rule {
            group_by_cut(&mut entries);
            let changes = entries.len();
            let mut last = HashTable::with_capacity(changes);
            for (index, entry) in entries.iter().enumerate() {
                last.entry(
                    entry.hash,
                    |it: &usize| entries[*it].group() == entry.group(),
                    |it| entries[*it].hash,
                )
                .insert(index);
            }
            for state in states {
                let hash = hash_of(rule, &state.0.group);
                let found = last.entry(
                    hash,
                    |it| entries[*it].group() == Some(&state.0.group),
                    |it| entries[*it].hash,
                );
                let index = *found.or_insert(entries.len()).get();
                match entries.get_mut(index) {
                    Some(entry) => entry.state = Some(state),
                    None => entries.push(Entry { hash, cut_bytes: 0, change: None, state: Some(state) }),
                }
            }
            self.changes += changes;
            self.queues.entry(rule.to_owned()).or_default().extend(entries, changes);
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
            if let Occupied(mut count) = queue.waiting.entry(entry.hash) {
                *count.get_mut() -= 1;
                if *count.get() == 0 {
                    count.remove();
                }
            }
            self.changes -= usize::from(entry.change.is_some());
            commit.changes.extend(entry.change.map(|it| *it));
            commit.alerts.extend(entry.state.map(|it| *it));
        }
        if queue.entries.is_empty() {
            self.queues.remove(rule);
        }
    }
}

impl Queue {
    fn oldest_version(&self) -> Option<u64> {
        self.entries.iter().find_map(|entry| Some(entry.change.as_ref()?.rules_version))
    }

    /// Adds entries, so many of which are changes.
    fn extend(&mut self, entries: Vec<Entry>, changes: usize) {
        let may_overtake = (1..=OVERTAKING_MAX).contains(&changes) && self.entries.len() > OVERTAKING_MAX;
        let (version, mut ahead) = (may_overtake.then(|| self.oldest_version()), 0);
        let is_urgent = |change: &Change| {
            version.is_some_and(|oldest| oldest.is_none_or(|it| it == change.rules_version))
                && !change.group.is_empty()
                && !change.is_calm()
        };
        self.bytes += entries.iter().map(Entry::bytes).sum::<usize>();
        self.waiting.reserve(entries.len());
        let is_only_one =
            |entry: &Entry| *self.waiting.entry(entry.hash).and_modify(|it| *it += 1).or_insert(1) == 1;
        let are_first = Vec::from_iter(entries.iter().map(is_only_one));
        if self.entries.is_empty() {
            self.entries = entries.into();
        } else {
            self.entries.reserve(entries.len());
            for (entry, is_first) in entries.into_iter().zip(are_first) {
                if is_first && entry.change.as_deref().is_some_and(is_urgent) {
                    self.entries.insert(ahead, entry);
                    ahead += 1;
                } else {
                    self.entries.push_back(entry);
                }
            }
        }
        if changes > 0 {
            self.owed = self.entries.len();
        }
    }
}

impl Entry {
    fn of(change: Change) -> Self {
        Self {
            hash: hash_of(&change.rule, &change.group),
            cut_bytes: 0,
            change: Some(Box::new(change)),
            state: None,
        }
    }

    fn group(&self) -> Option<&Group> {
        self.change.as_ref().map(|change| &change.group).or(self.state.as_deref().map(|(id, _)| &id.group))
    }

    fn cut(&self) -> Option<&Arc<Cut>> {
        cut_of(self.change.as_deref()?)
    }

    fn bytes(&self) -> usize {
        self.cut_bytes
            + self.change.as_deref().map_or(0, bytes_of_change)
            + self.state.as_deref().map_or(0, bytes_of_state)
    }
}

/// A record has each cut that its changes name. So keys that were last cut at many ticks are put in the order of those, the latest
/// first. No change passes one of the same alert, of the rule itself, or under other rules.
fn group_by_cut(changes: &mut [Entry]) {
    let tick = |entry: &Entry| Reverse(entry.cut().map(|cut| cut.tick));
    if !changes.is_sorted_by_key(tick) {
        let mut seen = HashSet::with_hasher(FixedState::default());
        let may_swap = |last: &Entry, next: &Entry| {
            let version =
                |it: &Entry| it.change.as_ref().filter(|it| !it.group.is_empty()).map(|it| it.rules_version);
            seen.insert(last.hash);
            let may = version(last).is_some() && version(last) == version(next) && !seen.contains(&next.hash);
            if !may {
                seen = HashSet::with_hasher(FixedState::default());
            }
            may
        };
        changes.chunk_by_mut(may_swap).for_each(|run| run.sort_by_key(tick));
    }
    let mut last = None;
    for entry in changes {
        let Some((cut, bytes)) = entry.cut().map(|cut| (Arc::as_ptr(cut), bytes_of_cut(cut))) else {
            continue;
        };
        entry.cut_bytes = if last.replace(cut).is_some_and(|last| last != cut) { bytes } else { 0 };
    }
}

fn cut_of(change: &Change) -> Option<&Arc<Cut>> {
    Some(&change.status.decision()?.cut)
}

fn hash_of(rule: &str, group: &Group) -> u64 {
    FixedState::default().hash_one((rule, group))
}

/// The rule and the bytes of each change and state. Each of a rule's cuts but the first counts once.
fn sizes(commit: &Commit) -> impl Iterator<Item = (&str, usize)> {
    let mut cuts = BTreeMap::<&str, BTreeSet<_>>::new();
    let changes = commit.changes.iter().map(move |change| {
        let known = cuts.entry(&change.rule).or_default();
        let new = cut_of(change).filter(|cut| known.insert(Arc::as_ptr(cut)) && known.len() > 1);
        (change.rule.as_str(), bytes_of_change(change) + new.map_or(0, |cut| bytes_of_cut(cut)))
    });
    changes.chain(commit.alerts.iter().map(|update| (update.0.rule.as_str(), bytes_of_state(update))))
}

fn bytes_of_change(change: &Change) -> usize {
    CHANGE_BYTES + bytes_of_names(&change.rule, &change.group)
}

fn bytes_of_cut(cut: &Cut) -> usize {
    INPUT_BYTES * cut.inputs.len()
}

fn bytes_of_state((id, _): &StateUpdate) -> usize {
    STATE_BYTES + bytes_of_names(&id.rule, &id.group)
}

fn bytes_of_names(rule: &str, group: &Group) -> usize {
    rule.len() + group.0.iter().map(|(name, value)| name.len() + value.len()).sum::<usize>()
}
