//! A coordinator's end of the store that ships.

use std::collections::BTreeMap;

use safezone_protocol::store::{Reply, Request, Stored};
use safezone_protocol::{Change, Epoch, Group};
use safezone_store::{LocalCopy, MemoryLog, Retention, Writer};

/// A copy of the store.
#[derive(Clone, Debug)]
pub struct Content {
    copy: LocalCopy,
    /// Each alert's last change.
    pub changes: BTreeMap<Group, Change>,
}

impl Content {
    pub fn new(seed: Stored) -> Self {
        Self { copy: LocalCopy::new(seed, Retention::ALL), changes: BTreeMap::new() }
    }

    pub fn catch_up(&mut self, log: &MemoryLog) -> bool {
        let known = self.stored.epoch;
        let is_behind = log.head() > self.stamp && log.feed(&mut self.copy);
        self.note_changes_after(known);
        is_behind
    }

    /// Carries out a request of the coordinator that has this copy.
    pub fn carry_out(&mut self, log: &mut MemoryLog, writer: &mut Writer, request: Request) -> Option<Reply> {
        let known = self.stored.epoch;
        let reply = log.carry_out(writer, &mut self.copy, request.into());
        self.note_changes_after(known);
        reply
    }

    fn note_changes_after(&mut self, known: Epoch) {
        let news = self.copy.history.held_after(known).map(|it| it.change().into_owned());
        self.changes.extend(news.map(|change| (change.group.clone(), change)));
    }
}

impl std::ops::Deref for Content {
    type Target = LocalCopy;

    fn deref(&self) -> &LocalCopy {
        &self.copy
    }
}
