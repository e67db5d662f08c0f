//! The limits of single keys that a site saves, so that it can dispute a restored store's rows after a restart too.

use std::collections::BTreeMap;

use safezone_rules::Rule;
use serde::{Deserialize, Serialize};

use crate::message::ledger::{Hashing, KeyId};
use crate::own_limits::OwnLimits;

/// So many limits are saved, of all rules together. Every site writes them at each edit of a row, and each takes 17 bytes.
const MOST_SAVED: usize = 50_000;

/// The limits that a site last had from a leader whose store had every edit, by the fingerprints of their rules.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FollowedLimits(BTreeMap<u64, Saved>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Saved {
    hashing: Hashing,
    /// See [`OwnLimits::digest`].
    digest: u64,
    limits: Vec<(KeyId, f64)>,
}

impl FollowedLimits {
    /// What to save of these rules' limits, unless that is what it has. The rules with the fewest get the room first.
    pub(super) fn updated(&self, mut rules: Vec<(u64, Hashing, &OwnLimits)>) -> Option<Self> {
        rules.sort_by_key(|(.., own)| own.len());
        let mut total = 0;
        rules.retain(|(.., own)| {
            total += own.len();
            total <= MOST_SAVED
        });
        let is_saved = |(rule, hashing, own): &(u64, Hashing, &OwnLimits)| {
            self.0.get(rule).is_some_and(|it| (it.hashing, it.digest) == (*hashing, own.digest()))
        };
        let save = |(rule, hashing, own): (u64, Hashing, &OwnLimits)| {
            (rule, Saved { hashing, digest: own.digest(), limits: own.numbers().collect() })
        };
        let is_same = rules.len() == self.0.len() && rules.iter().all(is_saved);
        (!is_same).then(|| Self(rules.into_iter().map(save).collect()))
    }

    /// Those of one rule, if they were saved under the same ids.
    pub(super) fn of(&self, rule: &Rule, hashing: Hashing) -> Option<OwnLimits> {
        let saved = self.0.get(&rule.fingerprint).filter(|it| it.hashing == hashing)?;
        Some(OwnLimits::of_numbers(&rule.condition, saved.limits.iter().copied()))
    }
}
