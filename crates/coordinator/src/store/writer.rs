//! Turns the protocol's claims and commits into records.

use safezone_protocol::store::{Commit, Reply, Request, Stored};
use safezone_protocol::{CoordinatorId, Epoch, Term};

use super::Store;
use super::record::{Packed, Record, Stamp};

/// Under etcd's default limit of 1.5 MiB for a request.
const RECORD_BYTES_MAX: usize = 1 << 20;

/// One coordinator's way of writing to the store.
pub struct Writer {
    store: Store,
    author: CoordinatorId,
    incarnation: u64,
    records_tried: u64,
}

impl Writer {
    pub fn new(store: Store, author: CoordinatorId) -> Self {
        Self { store, author, incarnation: rand::random(), records_tried: 0 }
    }

    /// Tries until there is an outcome. If the future is dropped, the request may still take effect, but
    /// only before any later one does.
    pub async fn carry_out(&mut self, request: &Request) -> Option<Reply> {
        match request {
            &Request::Claim { expected, term, only_if_idle } => {
                Some(self.claim(expected, term, only_if_idle).await)
            }
            Request::Commit(commit) => Some(self.commit(commit).await),
            Request::Abandon => None,
        }
    }

    async fn claim(&mut self, expected: Term, term: Term, only_if_idle: bool) -> Reply {
        let (seen, mut lost_back_to) = (self.store.copy.stamp(), None);
        loop {
            let (known, stored) = self.look();
            if self.owns(known, term) {
                return Reply::Claimed(stored);
            }
            if known.term > expected || known.term >= term || (only_if_idle && known > seen) {
                return Reply::Refused(stored);
            }
            // A claim restates all that is in force. That seeds an empty store, mends one that went
            // backward, and brings every copy to agree with the new leader's.
            let Stored { rules, fleet, marks, alerts, epoch, .. } = stored;
            let restated = Commit {
                term,
                changes: Vec::new(),
                rules: Some(rules),
                fleet: Some(fleet),
                marks: Some(marks),
                alerts: alerts.iter().map(|(id, state)| (id.clone(), Some(*state))).collect(),
            };
            let stamp = self.next_stamp(term);
            let record = Record::new(stamp, epoch, &restated).pack();
            let head = self.append(lost_back_to.unwrap_or(known), stamp, record).await.err();
            lost_back_to = head.filter(|&head| head <= known);
        }
    }

    async fn commit(&mut self, commit: &Commit) -> Reply {
        loop {
            let (known, stored) = self.look();
            if !self.owns(known, commit.term) {
                return Reply::Refused(stored);
            }
            let stamp = self.next_stamp(commit.term);
            let (record, whole) = pack_what_fits(stamp, stored.epoch, commit);
            match self.append(known, stamp, record).await {
                Ok(()) if whole => return Reply::Committed,
                Ok(()) => {}
                // The store has lost commits of this term. Only a new claim mends that.
                Err(head) if head < known => return Reply::Refused(self.store.stored()),
                // Another's claim got in first, or a request of ours that had been given up.
                Err(_) => {}
            }
        }
    }

    fn look(&self) -> (Stamp, Stored) {
        let copy = self.store.copy();
        (copy.stamp, copy.stored.clone())
    }

    fn owns(&self, head: Stamp, term: Term) -> bool {
        head.term == term && head.incarnation == self.incarnation
    }

    fn next_stamp(&mut self, term: Term) -> Stamp {
        self.records_tried += 1;
        Stamp { term, number: self.records_tried, author: self.author, incarnation: self.incarnation }
    }

    /// Appends a record after `expected`, or gives the head that stood in the way.
    async fn append(&self, expected: Stamp, stamp: Stamp, record: Packed) -> Result<(), Stamp> {
        let head = self.store.backend.append(expected, stamp, record.clone()).await;
        if head == stamp {
            self.store.copy.take_in(vec![record]).expect("a coordinator can read what it wrote");
            return Ok(());
        }
        self.store.catch_up(head).await;
        Err(head)
    }
}

/// A record of the changes after `previous`, and whether it has them all.
///
/// The backlog of a long outage can be too large for one. Then it goes in pieces, each of them a commit that
/// the leader could have made by itself: all of the rules, fleet and marks, and the oldest changes.
fn pack_what_fits(stamp: Stamp, previous: Epoch, commit: &Commit) -> (Packed, bool) {
    let mut piece = commit.clone();
    piece.changes.retain(|change| change.epoch > previous);
    let all = piece.changes.len();
    loop {
        let record = Record::new(stamp, previous, &piece).pack();
        let changes = piece.changes.len();
        if record.0.len() <= RECORD_BYTES_MAX || changes <= 1 {
            return (record, changes == all);
        }
        piece.changes.truncate((changes / record.0.len().div_ceil(RECORD_BYTES_MAX)).max(1));
    }
}
