//! The most recent changes.

use std::collections::VecDeque;

use safezone_protocol::Epoch;

use crate::Published;
use crate::record::{Record, Stamp};

/// How much history to keep. What is still in force is kept whatever its age.
#[derive(Clone, Copy, Debug)]
pub struct Retention {
    /// The most changes.
    pub changes: usize,
    /// Changes that were decided within this long of the last are kept beyond that number. A storm is stored faster than
    /// any client reads it.
    pub recent_ms: u64,
    /// The most bytes of changes and cuts, before compression.
    pub bytes: usize,
    /// Whether a pager reads the changes. None is then forgotten until it has.
    pub is_paged: bool,
}

impl Retention {
    /// Only what is in force, and the changes of the last record that had any.
    pub const NONE: Self = Self { changes: 0, recent_ms: 0, bytes: 0, is_paged: false };

    /// Every change.
    pub const ALL: Self = Self { changes: usize::MAX, recent_ms: 0, bytes: usize::MAX, is_paged: false };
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
    /// The last change that the pager has read, and the later ones that are too old to be among `changes`.
    read: Epoch,
    pub(crate) unread: VecDeque<Published>,
    /// The records that it makes its pages from.
    pub(crate) paged_records: Vec<Stamp>,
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

    /// The changes after `cursor` that are held or that the pager has yet to read, oldest first.
    pub(crate) fn kept_after(&self, cursor: Epoch) -> impl Iterator<Item = &Published> {
        self.unread
            .range(self.unread.partition_point(|it| it.epoch() <= cursor)..)
            .chain(self.held_after(cursor))
    }

    /// Whether the store had a change after `cursor` that is not among those. Unlike [`Gone`], that is not so if it has only gone backward.
    pub fn lacks_any_after(&self, cursor: Epoch) -> bool {
        self.kept_after(cursor).next().map_or(self.epoch, Published::previous) > cursor
    }

    /// The pager has read the changes up to `epoch`, and needs these `records` of them to stay in the store.
    pub fn keep_for_pages(&mut self, epoch: Epoch, records: Vec<Stamp>) {
        (self.read, self.paged_records) = (epoch, records);
        self.unread.drain(..self.unread.partition_point(|it| it.epoch() <= epoch));
    }

    /// Takes a record's changes, and gives them back as they are published. None of them takes the epoch back.
    pub(crate) fn push(&mut self, record: &mut Record) -> impl Iterator<Item = &Published> {
        let (previous, held) = (record.previous, self.changes.len());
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
        let last_ms = self.changes.back().map_or(0, |last| last.like().at_unix_ms);
        let is_old = |it: &Published| last_ms.abs_diff(it.like().at_unix_ms) >= retention.recent_ms;
        while ((self.changes.len() > retention.changes && self.changes.front().is_some_and(is_old))
            || self.bytes > retention.bytes)
            && let Some(oldest) = self.changes.pop_front_if(|oldest| oldest.epoch() <= spared)
        {
            self.bytes -= oldest.bytes();
            self.unread.extend((retention.is_paged && oldest.epoch() > self.read).then_some(oldest));
        }
    }
}
