//! The last batch of each shipper that gives digests, as `tail` does, for longer than its key and its records are kept.
//!
//! So a shipper that was killed during a batch learns whether that was taken, however long it stayed down.

use std::collections::HashMap;
use std::io;
use std::path::Path;

use safezone_protocol::{LogId, Tick};
use serde::{Deserialize, Serialize};

use crate::keys::{Key, PackedKeys, Receipt};
use crate::log::frame;
use crate::state::State;

pub const FILE: &str = "shippers";
/// Beyond this many shippers, those whose keys have been forgotten are forgotten too.
const MAX_SHIPPERS: usize = 1 << 16;

#[derive(Debug, Default)]
pub struct Shippers {
    by_stream: HashMap<u128, LastBatch>,
    /// A shipper whose last batch is of this tick, or an earlier one, may be unknown.
    forgotten: Option<Tick>,
    /// The log and the position up to which the file has them all.
    saved: Option<(LogId, u64)>,
}

#[derive(Clone, Copy, Debug)]
pub struct LastBatch {
    pub key: Key,
    pub receipt: Receipt,
    pub digest: u64,
}

/// The file is one frame of this, in postcard's encoding.
#[derive(Serialize, Deserialize)]
struct Saved {
    log: LogId,
    position: u64,
    forgotten: Option<Tick>,
    batches: PackedKeys,
}

impl Shippers {
    /// Those that were saved in a data directory. The batches that the log still has must be noted next.
    pub fn load(data: &Path, state: &State) -> Self {
        let saved = frame::read_file::<Saved>(&data.join(FILE));
        let mut shippers = Self::default();
        if let Some(Saved { position, forgotten, batches, .. }) =
            saved.filter(|it| state.is_akin_to(&[it.log]))
        {
            batches.iter().for_each(|(key, receipt, digest)| shippers.note(key, receipt, digest));
            (shippers.forgotten, shippers.saved) = (forgotten, Some((state.log, position)));
        }
        let unsaved = state.removed.filter(|removed| !shippers.is_saved_through(state.log, removed.position));
        shippers.forgotten = shippers.forgotten.max(unsaved.map(|removed| removed.tick));
        shippers
    }

    pub fn is_saved_through(&self, log: LogId, position: u64) -> bool {
        self.saved.is_some_and(|saved| saved.0 == log && saved.1 >= position)
    }

    /// Saves them, as of the batch at this position.
    pub fn save(&mut self, data: &Path, log: LogId, position: u64) -> io::Result<()> {
        let mut batches = Vec::from_iter(self.by_stream.values());
        batches.sort_by_key(|last| last.receipt.position);
        let batches = batches.iter().map(|last| (last.key, last.receipt, Some(last.digest))).collect();
        frame::write_file(&data.join(FILE), &Saved { log, position, forgotten: self.forgotten, batches })?;
        self.saved = Some((log, position));
        Ok(())
    }

    pub fn note(&mut self, key: Key, receipt: Receipt, digest: Option<u64>) {
        if self.last_of(key).is_some_and(|last| last.receipt.position > receipt.position) {
            return;
        }
        match digest {
            Some(digest) => self.by_stream.insert(key.stream(), LastBatch { key, receipt, digest }),
            None => self.by_stream.remove(&key.stream()),
        };
    }

    /// The last batch in a key's stream.
    pub fn last_of(&self, key: Key) -> Option<&LastBatch> {
        self.by_stream.get(&key.stream())
    }

    pub fn forgotten(&self) -> Option<Tick> {
        self.forgotten
    }

    /// If there are too many, forgets those whose last batch is of this tick or an earlier one.
    pub fn trim_through(&mut self, tick: Tick) {
        if self.by_stream.len() > MAX_SHIPPERS {
            self.by_stream.retain(|_, last| last.receipt.tick > tick);
            self.forgotten = self.forgotten.max(Some(tick));
        }
    }
}
