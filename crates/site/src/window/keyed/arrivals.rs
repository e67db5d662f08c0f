//! Whether a keyed rule's window holds records with a key, and records without one.

use std::ops::Range;

use safezone_protocol::{NoKeys, Tick};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::window) struct Arrivals {
    /// The first tick whose window holds no record with a key.
    keys_until: Tick,
    /// The latest stretch of ticks whose windows hold a record without one.
    keyless: Range<Tick>,
}

impl Arrivals {
    /// A record with a key has come, which is in the window before `expiry`. There need not have been room for it.
    pub fn note_key(&mut self, expiry: Tick) {
        self.keys_until = self.keys_until.max(expiry);
    }

    /// A record without a key has come, which would be in the window at these ticks.
    pub fn note_keyless(&mut self, ticks: Range<Tick>) {
        let start = if ticks.start <= self.keyless.end { self.keyless.start } else { ticks.start };
        self.keyless = start..ticks.end.max(self.keyless.end);
    }

    /// Takes in what came later.
    pub fn append(&mut self, newer: &Self) {
        self.note_key(newer.keys_until);
        self.note_keyless(newer.keyless.clone());
    }

    /// `None` if the window at `tick` holds a record with a key.
    pub fn no_keys(&self, tick: Tick) -> Option<NoKeys> {
        let keyless_since = self.keyless.contains(&tick).then_some(self.keyless.start);
        (tick >= self.keys_until).then_some(NoKeys { since: self.keys_until, keyless_since })
    }
}
