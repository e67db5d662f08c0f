//! Which statuses outlast their term, and whether a copy has the same ones as its leader.
//!
//! A new leader does not restate a key whose status is what its own copy says. So every other copy must say the same. One
//! does if it has taken in just the records that the leader's had. Any other reads the store afresh before it answers.

use std::sync::Arc;

use safezone_protocol::{Epoch, Term, View};

use crate::record::{Record, Stamp};

/// What shows a new leader that the store has lost no change. If it had, a client might have seen a key at a later epoch
/// than the one that the leader would inherit.
#[derive(Clone, Debug, Default)]
pub struct Continuity {
    /// The last read lease that this coordinator has held.
    pub lease: Option<Arc<View>>,
    /// Since when the store has had no election or restart, as of its last answer to a write. Only those lose records.
    pub stable_since_unix_ms: u64,
}

impl Continuity {
    /// Whether a copy that has reached `epoch` has all that `term` has served.
    pub(crate) fn holds_for(&self, term: Term, epoch: Epoch) -> bool {
        let lease = self.lease.as_ref().filter(|lease| lease.was_granted_after(self.stable_since_unix_ms));
        lease.is_some_and(|lease| lease.term == term && lease.epoch <= epoch)
    }
}

/// How a copy stands toward the leader's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Standing {
    /// It is taking in its first records, which are all that the store holds.
    #[default]
    Loading,
    InStep,
    /// It may have taken in a record that the store has since lost.
    Astray,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Succession {
    /// The last term that restates every key. A change from before that lapses at its rule's next change.
    pub restated_in: Term,
    standing: Standing,
}

impl Succession {
    /// Takes in a record. `last` is the copy's last before it.
    pub fn apply(&mut self, last: Stamp, record: &Record) {
        self.restated_in = record.restated_in;
        // A leader's records follow one another, so copies can part only where another's begin.
        let leader = |stamp: Stamp| (stamp.term, stamp.incarnation);
        if self.standing == Standing::Loading || leader(record.stamp) == leader(last) {
            return;
        }
        if record.restated_in > last.term {
            self.standing = Standing::InStep;
        } else if record.follows != Some(last) {
            self.standing = Standing::Astray;
        }
    }

    /// The copy has reached the store's head.
    pub fn end_loading(&mut self) {
        if self.standing == Standing::Loading {
            self.standing = Standing::InStep;
        }
    }

    pub fn is_astray(&self) -> bool {
        self.standing == Standing::Astray
    }
}
