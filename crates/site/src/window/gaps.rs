//! What is not known about the past.

use safezone_protocol::{Caveat, Tick};
use safezone_rules::{Rule, RuleSet};
use serde::{Deserialize, Serialize};

/// Caveats, each with the last tick that it concerns. One holds until that tick has left the window.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Gaps(Vec<(Caveat, Tick)>);

impl Gaps {
    /// Records that something is not known about `through`, and perhaps about earlier ticks.
    pub fn note(&mut self, caveat: Caveat, through: Tick) {
        match self.0.iter_mut().find(|(known, _)| *known == caveat) {
            Some((_, tick)) => *tick = through.max(*tick),
            None => self.0.push((caveat, through)),
        }
    }

    /// Takes in some more.
    pub fn merge(&mut self, Self(more): Self) {
        more.into_iter().for_each(|(caveat, through)| self.note(caveat, through));
    }

    /// Whether any of them waits for a fill.
    pub fn is_filling(&self) -> bool {
        self.0.iter().any(|(caveat, _)| *caveat == Caveat::Filling)
    }

    /// The same, if the fill that they wait for never comes.
    #[must_use]
    pub fn unfilled(&self) -> Self {
        let mut gaps = Self::default();
        for (caveat, through) in &self.0 {
            gaps.note(if *caveat == Caveat::Filling { Caveat::ShortLog } else { caveat.clone() }, *through);
        }
        gaps
    }

    /// The last tick of which whole records are missing, and not just a field.
    pub fn last_missing(&self) -> Option<Tick> {
        self.of_whole_records().last_tick()
    }

    /// Those that are not about just a field.
    pub fn of_whole_records(&self) -> Self {
        Self(self.0.iter().filter(|(caveat, _)| !matches!(caveat, Caveat::LacksField(_))).cloned().collect())
    }

    /// Those that concern a rule of `set`.
    pub fn of(&self, set: &RuleSet, rule: &Rule) -> Self {
        let concerns = |caveat: &Caveat| match caveat {
            Caveat::LacksField(name) => rule.fields.iter().any(|&field| set.fields()[field].name == *name),
            _ => true,
        };
        Self(self.0.iter().filter(|(caveat, _)| concerns(caveat)).cloned().collect())
    }

    /// The last tick that any of them concerns.
    pub fn last_tick(&self) -> Option<Tick> {
        self.0.iter().map(|(_, through)| *through).max()
    }

    /// Whether lost input may have held the last record of a key that a rule should still remember at `tick`.
    pub fn has_lost_keys(&self, rule: &Rule, tick: Tick) -> bool {
        let start = rule.span_at((tick - rule.key_limits.forget_after_ticks).0).start;
        self.0.iter().any(|(caveat, through)| *caveat == Caveat::LostInput && through.0 >= start)
    }

    /// The one that will last longest in a rule's window at `tick`, if any is in it.
    pub fn within(&self, rule: &Rule, tick: Tick) -> Option<&Caveat> {
        let (caveat, through) = self.0.iter().max_by_key(|(_, through)| *through)?;
        (through.0 >= rule.span_at(tick.0).start).then_some(caveat)
    }
}
