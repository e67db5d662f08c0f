//! The store: one compare-and-swap, as the daemon's writer uses it.

use std::collections::BTreeMap;

use safezone_protocol::store::{Commit, Reply, Request, Stored};
use safezone_protocol::{Change, CoordinatorId, Group, Term};

/// The store's content, or a coordinator's copy of it.
#[derive(Clone, Debug)]
pub struct Content {
    /// The term and the time of the last write. A copy never moves back in this order.
    pub stamp: (Term, u64),
    pub stored: Stored,
    /// Each alert's last change.
    pub changes: BTreeMap<Group, Change>,
}

impl Content {
    pub fn catch_up(&mut self, head: &Self) -> bool {
        let is_behind = self.stamp < head.stamp;
        if is_behind {
            self.clone_from(head);
        }
        is_behind
    }

    /// Carries out a request of the coordinator that has `copy`.
    pub fn carry_out(
        &mut self,
        (id, copy): (CoordinatorId, &mut Self),
        request: Request,
        now_ms: u64,
    ) -> Option<Reply> {
        copy.catch_up(self);
        let is_claim = matches!(request, Request::Claim { .. });
        let commit = match request {
            Request::Abandon => return None,
            Request::Claim { expected, term } => {
                let is_open = copy.stored.term <= expected && copy.stored.term < term;
                is_open.then(|| Commit { term, ..Commit::default() })
            }
            Request::Commit(commit) => Some(commit).filter(|commit| {
                (copy.stored.term, copy.stored.leader, copy.stamp) == (commit.term, Some(id), self.stamp)
            }),
        };
        let Some(commit) = commit else { return Some(Reply::Refused(copy.stored.clone())) };
        (copy.stamp, copy.stored.term, copy.stored.leader) = ((commit.term, now_ms), commit.term, Some(id));
        copy.stored.lineage = commit.lineage.unwrap_or_else(|| copy.stored.lineage.clone());
        copy.stored.marks = commit.marks.unwrap_or_else(|| copy.stored.marks.clone());
        copy.stored.rules = commit.rules.unwrap_or_else(|| copy.stored.rules.clone());
        copy.stored.update_alerts(commit.alerts);
        for change in commit.changes {
            copy.stored.epoch = change.epoch;
            copy.changes.insert(change.group.clone(), change);
        }
        self.clone_from(copy);
        Some(if is_claim { Reply::Claimed(copy.stored.clone()) } else { Reply::Committed })
    }
}
