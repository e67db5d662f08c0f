//! The memory that one rule's sets take, and how much of it counts against each key.

use std::sync::Arc;

use safezone_protocol::Dictionary;
use safezone_rules::GroupKey;

/// What a key takes beside its text and its entries.
const KEY_BYTES: usize = 128;

/// What a rule's sets may take.
#[derive(Clone, Copy, Debug)]
pub(super) struct Room {
    pub bytes: usize,
    pub key_bytes: usize,
}

/// The keys that have sets.
///
/// A rule with a table and no default watches only the keys that the leader names. Any other is *spare*: it has a set only so
/// that its values are there if it gets a row. Spare keys never count against a watched one, and stop at half of the room.
#[derive(Clone, Debug, Default)]
pub(super) struct Tenants {
    named: Arc<[GroupKey]>,
    /// The same keys, if any other is spare.
    watched: Option<Dictionary>,
    /// By a key's id.
    is_spare: Vec<bool>,
    /// Of the watched keys, and of the spare ones.
    bytes: [usize; 2],
    keys: [usize; 2],
}

impl Tenants {
    /// Sorts the keys anew, if the names are news. Each of the `sets` has a key's id and text, and its own bytes.
    pub fn name<'a>(
        &mut self,
        named: Arc<[GroupKey]>,
        watches_no_others: bool,
        sets: impl Iterator<Item = (usize, &'a [u8], usize)>,
    ) {
        let is_same = Arc::ptr_eq(&self.named, &named) || !watches_no_others;
        if is_same && self.watched.is_some() == watches_no_others {
            self.named = named;
            return;
        }
        let mut watched = watches_no_others.then(Dictionary::default);
        watched.iter_mut().for_each(|all| named.iter().for_each(|key| _ = all.intern(key.as_bytes())));
        *self = Self { named, watched, ..Self::default() };
        for (id, key, bytes) in sets {
            self.enter(id, key);
            self.resize(id, 0, bytes);
        }
    }

    pub fn named(&self) -> &Arc<[GroupKey]> {
        &self.named
    }

    pub fn is_spare(&self, id: usize) -> bool {
        self.is_spare[id]
    }

    /// A key gets an empty set.
    pub fn enter(&mut self, id: usize, key: &[u8]) {
        self.is_spare.resize(self.is_spare.len().max(id + 1), false);
        self.is_spare[id] = self.would_be_spare(key);
        self.keys[usize::from(self.is_spare[id])] += 1;
        self.resize(id, 0, KEY_BYTES + key.len());
    }

    /// It loses a set of so many bytes.
    pub fn leave(&mut self, id: usize, key: &[u8], bytes: usize) {
        self.keys[usize::from(self.is_spare[id])] -= 1;
        self.resize(id, KEY_BYTES + key.len() + bytes, 0);
    }

    #[inline]
    pub fn resize(&mut self, id: usize, old_bytes: usize, new_bytes: usize) {
        let bytes = &mut self.bytes[usize::from(self.is_spare[id])];
        *bytes = *bytes + new_bytes - old_bytes;
    }

    /// How much of the room is taken, as far as this key is concerned.
    pub fn taken_for(&self, key: &[u8]) -> usize {
        if self.would_be_spare(key) { 2 * self.bytes() } else { self.bytes[0] }
    }

    /// The size from which a watched key's set may not grow, and that for a spare key's.
    pub fn most_bytes(&self, room: Room) -> [usize; 2] {
        let half = room.bytes / 2;
        [
            if self.bytes[0] > room.bytes { half / self.keys[0].max(1) } else { usize::MAX },
            if self.bytes() > half { 0 } else { usize::MAX },
        ]
    }

    pub fn bytes(&self) -> usize {
        self.bytes.iter().sum()
    }

    fn would_be_spare(&self, key: &[u8]) -> bool {
        self.watched.as_ref().is_some_and(|watched| watched.find(key).is_none())
    }
}
