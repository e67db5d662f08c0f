//! The keys of one stream that the leader has had no room for.

use std::collections::BTreeMap;

use safezone_rules::GroupKey;

use crate::KeySet;
use crate::message::keyed::KeyNumber;

#[derive(Clone, Debug, Default)]
pub(super) struct Refused {
    /// Each key's hash, and whether the site states something of it that the default floor does not cover.
    keys: BTreeMap<KeyNumber, (u32, bool)>,
    /// Whether there were too many to keep track of. That lasts until the site starts a new stream.
    is_beyond_count: bool,
}

impl Refused {
    pub fn add(&mut self, number: KeyNumber, key: &GroupKey) {
        if self.keys.len() < KeySet::MAX_KEYS {
            self.keys.insert(number, (KeySet::hash(key.as_bytes()), false));
        } else {
            self.is_beyond_count = true;
        }
    }

    pub fn remove(&mut self, number: KeyNumber) {
        self.keys.remove(&number);
    }

    /// Notes whether the site now states a key's sums or a negative floor. To miss a lent floor costs nothing but bytes.
    pub fn set_missed(&mut self, number: KeyNumber, is_missed: bool) {
        self.keys.entry(number).and_modify(|key| key.1 = is_missed);
    }

    /// How many there are, if that is known.
    pub fn count(&self) -> Option<usize> {
        (!self.is_beyond_count).then_some(self.keys.len())
    }

    /// The keys that are not watched because they were refused, if there are any.
    pub fn unwatched(&self) -> Option<KeySet> {
        if self.is_beyond_count {
            return Some(KeySet::ALL);
        }
        let mut missed = self.keys.values().filter(|key| key.1).map(|key| key.0).peekable();
        missed.peek().is_some().then(|| KeySet::of(missed))
    }
}
