//! The most recent changes.

use std::collections::VecDeque;

use safezone_protocol::Epoch;

use crate::Published;
use crate::record::Record;
use crate::unpaged::Unpaged;

/// How much history to keep. What is still in force is kept whatever its age.
#[derive(Clone, Copy, Debug)]
pub struct Retention {
    /// The most changes.
    pub changes: usize,
    /// The most bytes of changes and cuts, before compression.
    pub bytes: usize,
    /// The most changes and bytes that are kept besides, until the pager has saved them. None if nothing is paged.
    pub unpaged: Option<(usize, usize)>,
}

impl Retention {
    /// Only what is in force, and the changes of the last record that had any.
    pub const NONE: Self = Self { changes: 0, bytes: 0, unpaged: None };

    /// Every change.
    pub const ALL: Self = Self { changes: usize::MAX, bytes: usize::MAX, unpaged: None };
}

/// Some change after the cursor is no longer held.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gone;

/// The changes that clients can still read in order.
#[derive(Clone, Debug, Default)]
pub struct History {
    /// In the order of their epochs.
    changes: VecDeque<Published>,
    bytes: usize,
    /// The last epoch, whether or not its change is held.
    epoch: Epoch,
    /// The older changes that the pager has yet to save.
    pub unpaged: Unpaged,
}

impl History {
    /// The last epoch, whether or not its change is held.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The change with this epoch, if it is held.
    pub fn change(&self, epoch: Epoch) -> Option<&Published> {
        self.changes.get(self.changes.binary_search_by_key(&epoch, |held| held.epoch()).ok()?)
    }

    /// All the changes that are held.
    pub fn newest_first(&self) -> impl Iterator<Item = &Published> {
        self.changes.iter().rev()
    }

    /// The changes after `cursor` that are still held, oldest first.
    pub fn held_after(&self, cursor: Epoch) -> impl Iterator<Item = &Published> {
        self.changes.range(self.changes.partition_point(|held| held.epoch() <= cursor)..)
    }

    /// The first `limit` changes after `cursor`, with none left out.
    pub fn after(&self, mut cursor: Epoch, limit: usize) -> Result<Vec<Published>, Gone> {
        let mut found = Vec::new();
        for change in self.held_after(cursor).take(limit) {
            if !change.follows(cursor) {
                return Err(Gone);
            }
            cursor = change.epoch();
            found.push(change.clone());
        }
        if found.len() < limit && cursor < self.epoch { Err(Gone) } else { Ok(found) }
    }

    /// Whether the store had a change after `cursor` that is not held. Unlike [`Gone`], that is not so if it has only gone backward.
    pub fn lacks_any_after(&self, cursor: Epoch) -> bool {
        self.held_after(cursor).next().map_or(self.epoch, Published::previous) > cursor
    }

    /// Takes a record's changes, and gives them back as they are published. None of them takes the epoch back.
    pub(crate) fn push(&mut self, record: &mut Record) -> impl Iterator<Item = &Published> {
        let (previous, held) = (record.previous, self.changes.len());
        if previous > self.epoch {
            // Some records have been deleted, which they are only once they are paged. Among those before them, an
            // incident may have its beginning and lack its end.
            self.unpaged.release(previous);
        }
        self.epoch = self.epoch.max(previous);
        for published in record.changes.drain(..) {
            if published.epoch() > self.epoch {
                (self.epoch, self.bytes) = (published.epoch(), self.bytes + published.bytes());
                self.changes.push_back(published);
            }
        }
        self.changes.range(held..)
    }

    /// Forgets the oldest changes, but none after `spared`: no client has had the chance to read those.
    pub(crate) fn trim(&mut self, retention: Retention, spared: Epoch) {
        while (self.changes.len() > retention.changes || self.bytes > retention.bytes)
            && let Some(oldest) = self.changes.pop_front_if(|oldest| oldest.epoch() <= spared)
        {
            self.bytes -= oldest.bytes();
            if let Some(room) = retention.unpaged {
                self.unpaged.push(oldest, room);
            }
        }
    }
}
