//! Keys that have limits of their own. The kernel judges each by a rule of its own, which differs only in that.

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_rules::table::Limits;
use safezone_rules::{GroupKey, Rule};

use super::prover::Slot;
use crate::Tick;
use crate::timing::cadence::Cadence;

/// The rule of each key that is watched, or in the round at hand.
#[derive(Clone, Debug)]
pub(super) struct KeyRules {
    pub limits: Limits,
    /// Those that are not the monitor's.
    by_slot: BTreeMap<Slot, Arc<Rule>>,
    /// Keys with the same limit share one.
    tiers: BTreeMap<(u64, Option<u64>), Arc<Rule>>,
    /// The limits at the judged ticks that may yet be looked at, the oldest first, each with the last tick that it held at.
    earlier: Vec<(Tick, Limits)>,
    /// For the keys whose limits differ from any of those, the last such tick.
    differed_through: BTreeMap<Slot, Tick>,
}

impl KeyRules {
    pub fn new(limits: Limits) -> Self {
        let (by_slot, tiers, earlier, differed_through) = Default::default();
        Self { limits, by_slot, tiers, earlier, differed_through }
    }

    /// The table was edited once this tick had `ended`.
    pub fn follow(&mut self, limits: Limits, ended: Tick, cadence: Cadence) {
        let old = std::mem::replace(&mut self.limits, limits);
        match self.earlier.last_mut() {
            Some((last, _)) if cadence.judged_at(*last) >= cadence.judged_at(ended) => *last = ended,
            _ => self.earlier.push((ended, old)),
        }
    }

    /// Goes on from those of the same keys before an edit of the rules or the fleet.
    pub fn succeed(&mut self, old: &Self) {
        self.earlier.clone_from(&old.earlier);
    }

    /// No tick before this one is looked at any more.
    pub fn forget_before(&mut self, tick: Tick) {
        self.earlier.retain(|(last, _)| tick <= *last);
    }

    /// Whether a key has had its limit since a tick, so that a wait may start there.
    pub fn has_had_limit_since(&self, slot: Slot, tick: Tick) -> bool {
        self.differed_through.get(&slot).is_none_or(|last| *last <= tick)
    }

    pub fn of(&self, slot: Slot) -> &Arc<Rule> {
        self.by_slot.get(&slot).unwrap_or(self.limits.rule())
    }

    /// A slot stands for this key. It must be told so before the key is watched.
    pub fn note(&mut self, slot: Slot, key: Option<&GroupKey>) {
        let limit_in = |limits: &Limits| Some(limits.of(key?).unwrap_or(limits.rule().default_limit()).limit);
        match self.earlier.iter().rfind(|(_, old)| limit_in(old) != limit_in(&self.limits)) {
            Some((last, _)) => self.differed_through.insert(slot, *last),
            None => self.differed_through.remove(&slot),
        };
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
        self.differed_through.retain(|slot, _| is_watched(*slot));
        if self.tiers.len() > 2 * self.by_slot.len() + 100 {
            self.tiers.clear();
        }
    }
}
