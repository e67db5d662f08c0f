//! The store: a chain of states, extended by compare-and-swap, that can stall and can go backward.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use safezone_protocol::store::{Commit, Fleet, Rules, Stored};
use safezone_protocol::{Change, CoordinatorId, Term};
use safezone_simnet::Node;
use safezone_store::HeldChanges;

use super::agenda::Detail;
use super::replica::ReplicaTimer;
use super::world::{Event, Input, Outside};

/// Each way between a coordinator and the store, an fsync included.
pub const LATENCY_MS: RangeInclusive<u64> = 1..=15;
/// How often a coordinator asks a store that does not answer.
pub const RETRY_MS: RangeInclusive<u64> = 20..=20;

/// Orders the states: the term, and then the writer's count of its writes.
pub type Stamp = (Term, u64);

/// The store's content after some transaction.
#[derive(Clone, Debug)]
pub struct State {
    pub stamp: Stamp,
    pub stored: Stored,
    pub history: Vec<Arc<Change>>,
    /// The same changes, as the coordinator keeps them to answer from.
    pub held: Arc<HeldChanges>,
}

impl State {
    pub fn empty(rules: Rules, fleet: Fleet) -> Self {
        let stored = Stored::new(rules, Arc::new(fleet));
        Self { stamp: Stamp::default(), stored, history: Vec::new(), held: Arc::default() }
    }

    /// The state after a commit. An empty one in a new term is a claim.
    pub fn after(&self, commit: &Commit, author: CoordinatorId, number: u64) -> Self {
        let mut next = Self { stamp: (commit.term, number), ..self.clone() };
        let stored = &mut next.stored;
        (stored.term, stored.leader) = (commit.term, Some(author));
        stored.rules = commit.rules.clone().unwrap_or_else(|| stored.rules.clone());
        stored.fleet = commit.fleet.clone().unwrap_or_else(|| stored.fleet.clone());
        stored.lineage = commit.lineage.clone().unwrap_or_else(|| stored.lineage.clone());
        stored.marks = commit.marks.clone().unwrap_or_else(|| stored.marks.clone());
        stored.update_alerts(commit.alerts.iter().cloned());
        for change in commit.changes.iter().cloned().map(Arc::new) {
            stored.epoch = change.epoch;
            next.history.push(change);
        }
        if commit.rules.is_some() || !commit.changes.is_empty() {
            Arc::make_mut(&mut next.held).take_in(&self.stored, commit);
        }
        next
    }
}

/// A transaction on its way: make `next` the head, if `expected` still is.
#[derive(Debug)]
pub struct Append {
    pub coordinator: usize,
    /// Which of the coordinator's requests it serves.
    pub serial: u64,
    pub expected: Stamp,
    pub next: Arc<State>,
    /// When the store drops it, if it has not been able to carry it out.
    pub expires_ms: u64,
}

pub struct Store {
    chain: Vec<Arc<State>>,
    /// When each transaction took effect, and whose it was.
    writers: Vec<(u64, usize)>,
    /// How many episodes are stalling it.
    pub stalls: usize,
    /// When it answers again after the last of them.
    pub resumes_ms: u64,
    /// Counts its elections, as etcd's Raft term does. It has one after each stall, and when it goes backward.
    pub elections: u64,
}

impl Store {
    pub fn new(empty: State) -> Self {
        Self { chain: vec![Arc::new(empty)], writers: Vec::new(), stalls: 0, resumes_ms: 0, elections: 0 }
    }

    /// What a coordinator goes by until it has read the store.
    pub fn seed(&self) -> &Arc<State> {
        &self.chain[0]
    }

    pub fn head(&self) -> &Arc<State> {
        &self.chain[self.chain.len() - 1]
    }

    /// Whether a coordinator was the last to have written at some instant of a span.
    pub fn was_led_by(&self, coordinator: usize, when_ms: Range<u64>) -> bool {
        let first = self.writers.partition_point(|(ms, _)| *ms < when_ms.start).saturating_sub(1);
        let mut since = self.writers[first..].iter().take_while(|(ms, _)| *ms <= when_ms.end);
        since.any(|(_, writer)| *writer == coordinator)
    }

    /// Forgets some transactions. Changes of rules and fleet stay, as the oracle must know what is in force.
    pub fn roll_back(&mut self, transactions: usize) {
        let versions = |state: &State| (state.stored.rules.version, state.stored.fleet.version);
        let oldest = self.chain.partition_point(|state| versions(state) != versions(self.head()));
        self.chain.truncate(self.chain.len().saturating_sub(transactions).max(oldest + 1));
        self.elections += 1;
    }
}

impl Outside<'_> {
    fn is_store_stalled(&self) -> bool {
        self.store.stalls > 0 || self.agenda.now_ms < self.store.resumes_ms
    }

    /// The head, if a coordinator can read it now.
    pub fn read_store(&self, coordinator: usize) -> Option<&Arc<State>> {
        let is_reachable = self.network.joins(Node::Coordinator(coordinator), Node::Store);
        (!self.is_store_stalled() && is_reachable).then(|| self.store.head())
    }

    /// Carries out a transaction, even if its sender has since died or changed its mind.
    pub fn append(&mut self, append: Append) {
        let (node, serial) = (Node::Coordinator(append.coordinator), append.serial);
        if self.is_store_stalled() || !self.network.passes(node, Node::Store) {
            return match self.agenda.now_ms < append.expires_ms {
                true => self.agenda.after(RETRY_MS, Event::Append(append)),
                false => self.wake(node, RETRY_MS, Input::Replica(ReplicaTimer::Appended(serial, None))),
            };
        }
        if self.store.head().stamp == append.expected {
            self.tell_of(node, &append.next);
            self.store.writers.push((self.agenda.now_ms, append.coordinator));
            self.store.chain.push(append.next);
            for coordinator in 0..self.plan.coordinators {
                let news_ms = self.store_news_ms();
                self.wake(Node::Coordinator(coordinator), news_ms, Input::Replica(ReplicaTimer::Follow));
            }
        }
        let head = self.read_store(append.coordinator).cloned();
        let news_ms = self.store_news_ms();
        self.wake(node, news_ms, Input::Replica(ReplicaTimer::Appended(serial, head)));
    }

    fn tell_of(&mut self, node: Node, next: &State) {
        let (head, Stored { term, fleet, .. }) = (self.store.head(), &next.stored);
        self.reached.see_commit(&head.stored, &next.stored, self.plan.coordinators);
        if *term != head.stored.term {
            self.agenda.tell(Detail::Story, node, format_args!("claims term {term}"));
        }
        for change in next.history.iter().filter(|change| change.epoch > head.stored.epoch) {
            self.reached.see_change(change, &next.stored);
            let status = safezone_store::render::change(change, fleet);
            let start_ms = self.agenda.start_ms;
            let finding = change.status.decision().map_or(String::new(), |decision| {
                let seconds = (decision.cut.tick.end_ms() as f64 - start_ms as f64) / 1000.0;
                let side = if decision.across { "across" } else { "not across" };
                format!(", {side} at {seconds:.1} ({:.5})", decision.value.unwrap_or(f64::NAN))
            });
            let reason = status.reason.map_or(String::new(), |reason| format!(": {reason}"));
            let (rule, state, epoch) = (change.alert(), status.status, change.epoch);
            self.agenda.tell(Detail::Story, node, format_args!("{epoch} {rule} {state}{finding}{reason}"));
        }
    }
}
