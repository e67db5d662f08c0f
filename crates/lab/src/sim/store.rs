//! The database under the product's store: a log of records that can stall and can go backward.

use std::ops::RangeInclusive;

use safezone_protocol::Recollection;
use safezone_protocol::store::Stored;
use safezone_simnet::Node;
use safezone_store::{LocalCopy, MemoryLog, Retention};

use super::agenda::Detail;
use super::replica::ReplicaTimer;
use super::world::{Event, Input, Outside};
use super::{generations, invariants};

/// Each way between a coordinator and the store, an fsync included.
pub const LATENCY_MS: RangeInclusive<u64> = 1..=15;
/// How often a coordinator asks a store that does not answer.
pub const RETRY_MS: RangeInclusive<u64> = 20..=20;

/// A transaction on its way.
#[derive(Debug)]
pub struct Append {
    pub coordinator: usize,
    /// Which of the coordinator's requests it serves.
    pub serial: u64,
    pub append: safezone_store::Append,
    /// What the coordinator's own file said as it started.
    pub remembered: Recollection,
    /// When the store drops it, if it has not been able to carry it out.
    pub expires_ms: u64,
}

pub struct Store {
    /// The log after each transaction, and what it adds up to.
    chain: Vec<(MemoryLog, LocalCopy)>,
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
    pub fn new(seed: Stored) -> Self {
        let chain = vec![(MemoryLog::default(), LocalCopy::new(seed, Retention::NONE))];
        Self { chain, writers: Vec::new(), stalls: 0, resumes_ms: 0, elections: 0 }
    }

    /// What a coordinator goes by until it has read the store.
    pub fn seed(&self) -> &Stored {
        &self.chain[0].1.stored
    }

    pub fn head(&self) -> &LocalCopy {
        &self.chain[self.chain.len() - 1].1
    }

    fn log(&self) -> &MemoryLog {
        &self.chain[self.chain.len() - 1].0
    }

    /// Each coordinator that has led, and from when.
    pub fn leaders(&self) -> Vec<(u64, usize)> {
        self.writers.chunk_by(|a, b| a.1 == b.1).map(|term| term[0]).collect()
    }

    /// Forgets some transactions. Changes of rules, rows and fleet stay, as the oracle must know what is in force.
    pub fn roll_back(&mut self, transactions: usize) {
        let versions = |copy: &LocalCopy| {
            (copy.stored.rules.version, copy.stored.fleet.version, copy.stored.tables.version)
        };
        let oldest = self.chain.partition_point(|(_, copy)| versions(copy) != versions(self.head()));
        self.chain.truncate(self.chain.len().saturating_sub(transactions).max(oldest + 1));
        self.elections += 1;
    }
}

impl Outside<'_> {
    fn is_store_stalled(&self) -> bool {
        self.store.stalls > 0 || self.agenda.now_ms < self.store.resumes_ms
    }

    /// The log, if a coordinator can read it now.
    pub fn read_store(&self, coordinator: usize) -> Option<&MemoryLog> {
        let is_reachable = self.network.joins(Node::Coordinator(coordinator), Node::Store);
        (!self.is_store_stalled() && is_reachable).then(|| self.store.log())
    }

    /// Deletes the records that a coordinator's copy has let go of, if it can reach the store.
    pub fn sweep_store(&mut self, coordinator: usize, copy: &LocalCopy) {
        if self.read_store(coordinator).is_some()
            && let Some((log, _)) = self.store.chain.last_mut()
        {
            log.sweep(copy);
        }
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
        if self.store.head().stamp == append.append.expected {
            let (mut log, mut next) = (self.store.log().clone(), self.store.head().clone());
            log.append(&append.append);
            log.feed(&mut next);
            self.tell_of(node, &next);
            generations::assert_transaction(self.store.head(), &next, append.remembered, &self.record);
            invariants::assert_transaction(self.store.head(), &next);
            self.listener.note_generation(self.agenda.now_ms, next.stored.generation().began);
            self.store.writers.push((self.agenda.now_ms, append.coordinator));
            self.store.chain.push((log, next));
            for coordinator in 0..self.plan.coordinators {
                let news_ms = self.store_news_ms();
                self.wake(Node::Coordinator(coordinator), news_ms, Input::Replica(ReplicaTimer::Follow));
            }
        }
        let head = self.read_store(append.coordinator).cloned();
        let news_ms = self.store_news_ms();
        self.wake(node, news_ms, Input::Replica(ReplicaTimer::Appended(serial, head)));
    }

    fn tell_of(&mut self, node: Node, next: &LocalCopy) {
        let (head, Stored { term, fleet, .. }) = (self.store.head(), &next.stored);
        self.reached.see_commit(&head.stored, &next.stored, self.plan.coordinators);
        if *term != head.stored.term {
            self.agenda.tell(Detail::Story, node, format_args!("claims term {term}"));
        }
        for published in next.history.held_after(head.stored.epoch) {
            let change = &*published.change();
            self.reached.see_change(change, &next.stored);
            let status = safezone_store::render::change(change, fleet);
            let start_ms = self.agenda.start_ms;
            let finding = change.status.decision().map_or(String::new(), |decision| {
                let seconds = (decision.cut.tick.end_ms() as f64 - start_ms as f64) / 1000.0;
                let side = if decision.across { "across" } else { "not across" };
                format!(", {side} at {seconds:.1} ({:.5})", decision.value.unwrap_or(f64::NAN))
            });
            let reason = status.reason.map_or(String::new(), |reason| format!(": {reason}"));
            let incident = change
                .incident
                .map_or(String::new(), |it| format!(" [incident {} is {:?}]", it.id, it.phase));
            let (rule, state, epoch) = (change.alert(), status.status, change.epoch);
            self.agenda.tell(
                Detail::Story,
                node,
                format_args!("{epoch} {rule} {state}{finding}{reason}{incident}"),
            );
        }
    }
}
