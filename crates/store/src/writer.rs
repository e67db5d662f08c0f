//! Turns the protocol's claims and commits into records, and the store's answers into replies.
//!
//! Safety rests on one operation: append a record if the head is still the one that the writer knows.

use std::sync::Arc;

use safezone_protocol::store::{Reply, Request, Stored};
use safezone_protocol::{CoordinatorId, Epoch, Term};

use crate::json::Edit;
use crate::record::{Packed, Stamp};
use crate::{Base, CommitPlan, Continuity, LocalCopy, Retention, Unpacked};

/// Makes a record the head, if `expected` still is. It is harmless when repeated, and when it arrives long after it was
/// given up.
#[derive(Clone, Debug)]
pub struct Append {
    /// The head that it follows.
    pub expected: Stamp,
    /// The record's name.
    pub stamp: Stamp,
    /// The record.
    pub record: Packed,
}

/// What a request needs next.
#[derive(Debug)]
pub enum Step {
    /// Send this until the store answers, and tell [`Writing::handle_head`] what the head is then.
    Append(Append),
    /// The request is over.
    Reply(Reply),
}

/// One process, as the author of records.
#[derive(Clone, Debug)]
pub struct Writer {
    author: CoordinatorId,
    incarnation: u64,
    records_tried: u64,
    /// The last term that it tried to claim from a store that lacked a record.
    mended_in: Term,
    /// The last term that it claimed with no sign that the store had lost nothing.
    restated_in: Term,
    /// Its caller keeps this up to date. Otherwise every term restates every key.
    pub continuity: Continuity,
}

/// A request that has no reply yet.
#[derive(Debug)]
pub struct Writing {
    request: Arc<Request>,
    term: Term,
    plan: CommitPlan,
    progress: Progress,
}

#[derive(Debug)]
enum Progress {
    /// The next record follows the copy's last.
    Ready,
    /// A record is on its way. `known` was the copy's last then.
    Sent { known: Stamp, stamp: Stamp, is_last: bool },
    /// The store has gone back to before the copy's last record. `theirs` has what it has taken since.
    StoreBehind { head: Stamp, theirs: Option<Stored> },
    /// The store has all of it.
    Stored,
}

impl Writer {
    /// No two processes may have the same `incarnation`.
    pub fn new(author: CoordinatorId, incarnation: u64) -> Self {
        let (mended_in, restated_in, continuity) = Default::default();
        Self { author, incarnation, records_tried: 0, mended_in, restated_in, continuity }
    }

    /// The next step of a request. `edit` says who is behind the next change of rules or fleet.
    pub fn next(&mut self, writing: &mut Writing, mut base: Base, edit: Option<Edit>) -> Step {
        let (known, term) = (base.head, writing.term);
        base.restated_in = base.restated_in.max(self.restated_in);
        let leads = known.term == term && known.incarnation == self.incarnation;
        let stamp = Stamp {
            term,
            number: self.records_tried + 1,
            author: self.author,
            incarnation: self.incarnation,
        };
        let (expected, composed) = match (&*writing.request, &writing.progress) {
            (&Request::Claim { expected, .. }, _) if leads => {
                let is_new = base.stored.generation().began == Epoch::start_of(term);
                if is_new || !self.continuity.holds_for(expected, base.stored.epoch) {
                    (self.restated_in, base.stored.inherited) = (term, None);
                }
                return Step::Reply(Reply::Claimed(base.stored));
            }
            (&Request::Claim { expected, ref recall, .. }, progress)
                if known.term <= expected && known.term.max(base.stored.epoch.term()) < term =>
            {
                let mut follows = known;
                if let Progress::StoreBehind { head, theirs } = progress {
                    (follows, self.mended_in) = (*head, term);
                    theirs.iter().for_each(|theirs| base.stored.keep_later_edits(theirs));
                }
                // If this claim lands, the store lacked a term that the coordinators know of.
                let mended_in = if known.term < expected { term } else { self.mended_in.max(base.mended_in) };
                // Records that the store has lost may hold changes that are in force.
                if mended_in > base.restated_in {
                    base.restated_in = term;
                }
                (follows, base.claim(stamp, mended_in, recall).map(|record| (record, true)))
            }
            (Request::Commit(_), Progress::Stored) => return Step::Reply(Reply::Committed),
            (Request::Commit(commit), Progress::Ready) if leads => {
                (known, base.commit(stamp, commit, &writing.plan, edit))
            }
            // Another leads, or the store has lost commits of this term, which only a new claim mends.
            _ => return Step::Reply(Reply::Refused(base.stored)),
        };
        let (record, is_last) = composed.expect("a record is plain data");
        (self.records_tried, writing.progress) = (stamp.number, Progress::Sent { known, stamp, is_last });
        Step::Append(Append { expected, stamp, record })
    }
}

impl Writing {
    /// Begins a request, unless it asks for nothing.
    pub fn new(request: Arc<Request>) -> Option<Self> {
        let (term, plan) = match &*request {
            Request::Claim { term, .. } => (*term, CommitPlan::default()),
            Request::Commit(commit) => (commit.term, CommitPlan::new(commit)),
            Request::Abandon => return None,
        };
        Some(Self { request, term, plan, progress: Progress::Ready })
    }

    /// What its next record follows. With that, composing the record needs no lock on the copy.
    pub fn base(&self, copy: &LocalCopy) -> Base {
        let (mut stored, mut restated_in) = (copy.stored.clone(), copy.succession.restated_in);
        if matches!(*self.request, Request::Claim { .. }) {
            stored.lacks_shards = !copy.shards.are_all_stored(copy.mended_in);
            stored.inherited = copy.inheritance();
            if stored.inherited.is_none() {
                restated_in = self.term;
            }
        }
        Base {
            head: copy.stamp,
            stored,
            restated_in,
            mended_in: copy.mended_in,
            checkpoint: copy.next_checkpoint_part(self.term),
        }
    }

    /// Takes the store's head after the last append. Before the next step, the copy should reach that head.
    pub fn handle_head(&mut self, head: Stamp) {
        self.progress = match self.progress {
            Progress::Sent { stamp, is_last: true, .. } if head == stamp => Progress::Stored,
            Progress::Sent { known, .. } if head < known => Progress::StoreBehind { head, theirs: None },
            // There is more to write, or another's claim got in first, or a request of ours that had been given up.
            _ => Progress::Ready,
        };
    }

    /// If a claim has met a store that went backward and then took records which the copy lacks, the last one before
    /// those. They are due to [`Self::handle_unseen`] before the next step.
    pub fn unseen_after(&self, copy: &LocalCopy) -> Option<Stamp> {
        let (Request::Claim { .. }, Progress::StoreBehind { head, .. }) = (&*self.request, &self.progress)
        else {
            return None;
        };
        copy.last_toward(*head).filter(|seen| seen < head)
    }

    /// Takes those records, so that the claim undoes no edit in them. `stored` is the copy's content.
    pub fn handle_unseen(&mut self, stored: Stored, records: &[Packed]) -> anyhow::Result<()> {
        let records = Unpacked::new(records, &stored.rules.set)?;
        let mut scratch = LocalCopy::new(stored, Retention::NONE);
        scratch.take_in(records);
        if let Progress::StoreBehind { theirs, .. } = &mut self.progress {
            *theirs = Some(scratch.stored);
        }
        Ok(())
    }
}
