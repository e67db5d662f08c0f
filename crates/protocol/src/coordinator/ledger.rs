//! The statuses of one term, and their way into the store, one commit at a time.

use std::collections::BTreeMap;

use super::judge::Kind;
use crate::store::Commit;
use crate::{Change, Epoch, Now, Point, Reason, Status, Term};

/// What was last decided about a rule.
#[derive(Debug)]
pub(super) struct Standing {
    pub kind: Kind,
    pub reason: Option<Reason>,
    pub exact: Option<Point>,
}

#[derive(Debug)]
pub(super) struct Ledger {
    pub term: Term,
    /// By rule name. It starts empty, so a new term restates every status.
    pub standings: BTreeMap<String, Standing>,
    /// The last committed change of this term.
    pub committed: Option<Epoch>,
    decided: Epoch,
    /// The next commit, and when its first write was decided.
    queued: Option<(Commit, u64)>,
    /// The last epoch of the commit under way, and when its first write was decided.
    in_flight: Option<(Option<Epoch>, u64)>,
}

impl Ledger {
    pub fn new(term: Term) -> Self {
        let decided = Epoch::start_of(term);
        Self { term, standings: BTreeMap::new(), committed: None, decided, queued: None, in_flight: None }
    }

    /// The commit that goes out next.
    pub fn queue(&mut self, now: Now) -> &mut Commit {
        let term = self.term;
        &mut self.queued.get_or_insert_with(|| (Commit { term, ..Commit::default() }, now.steady_ms)).0
    }

    /// Notes a rule's standing, and queues a change if it is of a new kind.
    pub fn record(
        &mut self,
        now: Now,
        rule: &str,
        version: u64,
        standing: Standing,
        status: impl FnOnce() -> Status,
    ) {
        let kind = standing.kind;
        if self.standings.insert(rule.to_owned(), standing).is_some_and(|old| old.kind == kind) {
            return;
        }
        self.decided = Epoch(self.decided.0 + 1);
        let (epoch, rule) = (self.decided, rule.to_owned());
        let change =
            Change { epoch, rule, rules_version: version, at_unix_ms: now.unix_ms, status: status() };
        self.queue(now).changes.push(change);
    }

    pub fn poll_commit(&mut self) -> Option<Commit> {
        let (commit, since_ms) = self.queued.take_if(|_| self.in_flight.is_none())?;
        self.in_flight = Some((commit.changes.last().map(|change| change.epoch), since_ms));
        Some(commit)
    }

    pub fn handle_committed(&mut self) {
        self.committed = self.in_flight.take().and_then(|(epoch, _)| epoch).or(self.committed);
    }

    /// Since when the store has been behind what was decided.
    pub fn behind_since_ms(&self) -> Option<u64> {
        self.in_flight.map(|(_, since_ms)| since_ms).or(self.queued.as_ref().map(|(_, since_ms)| *since_ms))
    }
}
