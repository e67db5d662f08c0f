//! What a table keeps.

use std::collections::{BTreeMap, BTreeSet};

use safezone_protocol::timing::Schedule;
use safezone_rules::{KeyLimits, Rule, RuleSet};

use crate::window::Lookback;

/// Groups are read only at beats, which are multiples of this. A pane for every tick would list most keys five times.
pub(super) const PANE_TICKS: u64 = 5;

/// All that a table's content depends on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Shape {
    pub sum_keys: Vec<u64>,
    /// One for each sum.
    pub lookbacks: Vec<Lookback>,
    pub limits: KeyLimits,
    /// Its sums are exact at the multiples of this.
    pub pane_ticks: u64,
}

impl Shape {
    pub fn of(rules: &RuleSet, rule: &Rule) -> Self {
        let lengths = rule.windows.iter().flat_map(|lookback| [lookback.ticks, lookback.offset_ticks]);
        let mut lengths = lengths
            .chain([rule.key_limits.forget_after_ticks, Schedule::for_lease(rules.lease_ms()).beat_ticks]);
        let pane_ticks = if lengths.all(|ticks| ticks.is_multiple_of(PANE_TICKS)) { PANE_TICKS } else { 1 };
        Self {
            sum_keys: rule.sum_keys().into(),
            lookbacks: rule.windows.clone(),
            limits: rule.key_limits,
            pane_ticks,
        }
    }

    /// Whether tables of the same records keep the same keys for just as long in both shapes.
    pub fn can_join(&self, other: &Self) -> bool {
        let lookbacks = |it: &Self| BTreeSet::from_iter(it.lookbacks.iter().copied());
        (self.limits, self.pane_ticks) == (other.limits, other.pane_ticks)
            && lookbacks(self) == lookbacks(other)
    }

    /// The first of some shapes that [can join](Self::can_join), followed by the sums that only the others have.
    pub fn union<'a>(mut shapes: impl Iterator<Item = &'a Self>) -> Option<Self> {
        let mut union = shapes.next()?.clone();
        let mut known = BTreeSet::from_iter(union.sums());
        for (key, lookback) in shapes.flat_map(Self::sums).filter(|sum| known.insert(*sum)) {
            union.sum_keys.push(key);
            union.lookbacks.push(lookback);
        }
        Some(union)
    }

    /// For each sum of another shape, its place in this one.
    pub fn places_of(&self, other: &Self) -> Vec<Option<usize>> {
        if self == other {
            return (0..self.sum_keys.len()).map(Some).collect();
        }
        let places = BTreeMap::from_iter(self.sums().zip(0..));
        other.sums().map(|sum| places.get(&sum).copied()).collect()
    }

    fn sums(&self) -> impl Iterator<Item = (u64, Lookback)> {
        self.sum_keys.iter().copied().zip(self.lookbacks.iter().copied())
    }
}
