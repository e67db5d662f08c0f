//! What is not known about the past.

use safezone_protocol::{Caveat, Gap, Tick};
use safezone_rules::{Rule, RuleSet};
use serde::{Deserialize, Serialize};

/// Gaps in acknowledged input, each a cause and its last tick. None has a known beginning.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct UnseenGaps(Vec<(Caveat, Tick)>);

impl UnseenGaps {
    /// Records that something is not known about `through`, and perhaps about earlier ticks.
    pub fn note(&mut self, cause: Caveat, through: Tick) {
        match self.0.iter_mut().find(|(known, _)| *known == cause) {
            Some((_, tick)) => *tick = through.max(*tick),
            None => self.0.push((cause, through)),
        }
    }

    /// Forgets a cause, unless it concerns a later tick than this.
    pub fn forget(&mut self, cause: &Caveat, through: Tick) {
        self.0.retain(|(known, tick)| known != cause || *tick > through);
    }

    /// Takes in some more.
    pub fn merge(&mut self, Self(more): Self) {
        more.into_iter().for_each(|(cause, through)| self.note(cause, through));
    }

    /// Each gap.
    pub fn into_gaps(self) -> impl Iterator<Item = Gap> {
        self.0.into_iter().map(|(cause, through)| Gap::up_to(cause, through))
    }

    /// Whether any of them waits for a fill.
    pub fn is_filling(&self) -> bool {
        self.0.iter().any(|(cause, _)| *cause == Caveat::Filling)
    }

    /// The same, if the fill that they wait for never comes.
    #[must_use]
    pub fn unfilled(&self) -> Self {
        let mut gaps = Self::default();
        for (cause, through) in &self.0 {
            gaps.note(if *cause == Caveat::Filling { Caveat::ShortLog } else { cause.clone() }, *through);
        }
        gaps
    }

    /// Those that concern a rule of `set`.
    pub fn of(&self, set: &RuleSet, rule: &Rule) -> Self {
        self.of_fields(|name| rule.fields.iter().any(|&field| set.fields()[field].name == name))
    }

    /// Those that are about no field, or about one that `is_read`.
    pub(super) fn of_fields(&self, is_read: impl Fn(&str) -> bool) -> Self {
        Self(self.0.iter().filter(|(cause, _)| cause.field().is_none_or(&is_read)).cloned().collect())
    }

    /// The last tick that any of them concerns.
    pub fn last_tick(&self) -> Option<Tick> {
        self.0.iter().map(|(_, through)| *through).max()
    }

    /// The one that ends last among those that are about a field. Sums leave out all of its ticks, since the records
    /// whose field is known would be a skewed sample.
    pub fn last_of_a_field(&self) -> Option<&(Caveat, Tick)> {
        self.0.iter().filter(|(cause, _)| cause.field().is_some()).max_by_key(|(_, through)| *through)
    }

    /// The one that will last longest in a rule's window at `tick`, if any is in it.
    pub fn within(&self, rule: &Rule, tick: Tick) -> Option<&Caveat> {
        let (cause, through) = self.0.iter().max_by_key(|(_, through)| *through)?;
        (through.0 >= rule.span_at(tick.0).start).then_some(cause)
    }
}
