//! Keys that have limits of their own. The kernel judges each by a rule of its own, which differs only in that.

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_rules::table::Limits;
use safezone_rules::{GroupKey, Rule};

use super::prover::Slot;

/// The rule of each key that is watched, or in the round at hand.
#[derive(Clone, Debug)]
pub(super) struct KeyRules {
    pub limits: Limits,
    /// Those that are not the monitor's.
    by_slot: BTreeMap<Slot, Arc<Rule>>,
    /// Keys with the same limit share one.
    tiers: BTreeMap<(u64, Option<u64>), Arc<Rule>>,
}

impl KeyRules {
    pub fn new(limits: Limits) -> Self {
        Self { limits, by_slot: BTreeMap::new(), tiers: BTreeMap::new() }
    }

    pub fn of(&self, slot: Slot) -> &Arc<Rule> {
        self.by_slot.get(&slot).unwrap_or(self.limits.rule())
    }

    /// A slot stands for this key. It must be told so before the key is watched.
    pub fn note(&mut self, slot: Slot, key: Option<&GroupKey>) {
        match key.and_then(|key| self.limits.of(key)) {
            Some(own) => {
                let tier = self.tiers.entry(own.bits());
                self.by_slot
                    .insert(slot, tier.or_insert_with(|| Arc::new(self.limits.rule().judged_by(own))).clone())
            }
            None => self.by_slot.remove(&slot),
        };
    }

    /// Forgets the slots that fail a test.
    pub fn keep(&mut self, is_watched: impl Fn(Slot) -> bool) {
        self.by_slot.retain(|slot, _| is_watched(*slot));
        if self.tiers.len() > 2 * self.by_slot.len() + 100 {
            self.tiers.clear();
        }
    }
}
