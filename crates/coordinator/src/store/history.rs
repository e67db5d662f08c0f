//! The records that are worth keeping, and the changes in them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::{Arc, OnceLock};

use anyhow::Context;
use bytes::Bytes;
use safezone_protocol::{Change, Epoch, Inputs};

use super::record::{Packed, Record, Stamp};
use crate::json::Config;

/// How much history to keep. What is still in force is kept whatever its age.
#[derive(Clone, Copy, Debug)]
pub struct Retention {
    /// The most changes.
    pub changes: usize,
    /// The most bytes of changes and cuts, before compression.
    pub bytes: usize,
}

/// A committed change.
#[derive(Debug)]
pub struct Published {
    /// The change. Its cut's inputs are left packed: see [`Self::inputs`].
    pub change: Arc<Change>,
    /// The change as a server-sent event, made once for all streams.
    pub event: OnceLock<Bytes>,
    /// The record that holds it.
    pub stamp: Stamp,
    previous: Epoch,
    inputs: Option<(Packed, usize)>,
}

impl Published {
    /// The inputs of the change's cut; none if it has no cut.
    pub fn inputs(&self) -> anyhow::Result<Vec<Inputs>> {
        let Some((packed, index)) = &self.inputs else { return Ok(Vec::new()) };
        packed.unpack()?.0.inputs(*index).context("a stored change names a cut that its record lacks")
    }

    /// Whether a client that has seen everything up to `cursor` misses nothing if this comes next.
    fn follows(&self, cursor: Epoch) -> bool {
        // A cursor in the gap between two changes is either a number that was skipped, or a change that
        // the store lost. The store's going backward always starts a new term, which tells them apart.
        let skipped = cursor.term() >= self.stamp.term || cursor.term().0 == 0;
        self.previous == cursor || (self.previous < cursor && skipped)
    }
}

/// Some change after the cursor is no longer held.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gone;

#[derive(Debug)]
struct Entry {
    bytes: usize,
    changes: Vec<Arc<Published>>,
    config: Option<Config>,
}

#[derive(Debug, Default)]
pub struct History {
    records: BTreeMap<Stamp, Entry>,
    changes: BTreeMap<Epoch, Arc<Published>>,
    /// The last epoch, whether or not its change is held.
    epoch: Epoch,
}

impl History {
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn holds(&self, stamp: Stamp) -> bool {
        self.records.contains_key(&stamp)
    }

    pub fn change(&self, epoch: Epoch) -> Option<Arc<Published>> {
        self.changes.get(&epoch).cloned()
    }

    pub fn newest_first(&self) -> impl Iterator<Item = &Arc<Published>> {
        self.changes.values().rev()
    }

    /// The changes after `cursor` that are still held, oldest first.
    pub fn held_after(&self, cursor: Epoch) -> impl Iterator<Item = &Arc<Published>> {
        self.changes.range((Bound::Excluded(cursor), Bound::Unbounded)).map(|(_, change)| change)
    }

    pub fn config(&self, version: u64) -> Option<&Config> {
        self.records.values().rev().filter_map(|entry| entry.config.as_ref()).find(|c| c.version == version)
    }

    /// The first `limit` changes after `cursor`, with none left out.
    pub fn after(&self, mut cursor: Epoch, limit: usize) -> Result<Vec<Arc<Published>>, Gone> {
        let mut found = Vec::new();
        for change in self.held_after(cursor).take(limit) {
            if !change.follows(cursor) {
                return Err(Gone);
            }
            cursor = change.change.epoch;
            found.push(change.clone());
        }
        if found.len() < limit && cursor < self.epoch { Err(Gone) } else { Ok(found) }
    }

    /// Adds a record, and gives its changes. None of them takes the epoch back.
    pub(super) fn push(&mut self, record: Record, packed: &Packed, bytes: usize) -> &[Arc<Published>] {
        let Record { stamp, mut previous, config, .. } = record;
        self.epoch = self.epoch.max(previous);
        let mut changes = Vec::new();
        for (change, index) in record.changes {
            let epoch = change.epoch;
            if epoch > self.epoch {
                let change = Arc::new(change);
                let inputs = index.map(|index| (packed.clone(), index));
                let published =
                    Arc::new(Published { change, event: OnceLock::new(), stamp, previous, inputs });
                self.changes.insert(epoch, published.clone());
                changes.push(published);
                self.epoch = epoch;
            }
            previous = epoch;
        }
        &self.records.entry(stamp).or_insert(Entry { bytes, changes, config }).changes
    }

    /// Keeps the records `in_force`, the newest changes, and the configurations that kept changes name.
    pub(super) fn trim(&mut self, retention: Retention, in_force: BTreeSet<Stamp>) {
        let mut kept = in_force;
        let (mut changes, mut bytes) = (0, 0);
        let mut versions = BTreeSet::new();
        for (stamp, entry) in self.records.iter().rev().filter(|(_, entry)| !entry.changes.is_empty()) {
            changes += entry.changes.len();
            bytes += entry.bytes;
            if (changes <= retention.changes && bytes <= retention.bytes) || kept.contains(stamp) {
                kept.insert(*stamp);
                versions.extend(entry.changes.iter().map(|published| published.change.rules_version));
            }
        }
        for (stamp, entry) in self.records.iter().rev() {
            if entry.config.as_ref().is_some_and(|config| versions.remove(&config.version)) {
                kept.insert(*stamp);
            }
        }
        for (_, entry) in self.records.extract_if(.., |stamp, _| !kept.contains(stamp)) {
            for published in entry.changes {
                self.changes.remove(&published.change.epoch);
            }
        }
    }
}
