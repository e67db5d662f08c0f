//! Where an edit has moved the rules that it left alone. Messages name a rule by its place in the file.

use std::collections::BTreeMap;

use safezone_rules::RuleSet;

use crate::message::{Report, RuleIndex};

/// For each rule of an older set, its index in a newer one, unless it was changed or removed.
#[derive(Clone, Debug, Default)]
pub(crate) struct Renumbering(Vec<Option<RuleIndex>>);

impl Renumbering {
    pub fn between(old: &RuleSet, new: &RuleSet) -> Self {
        let places: BTreeMap<_, _> = new.rules().iter().map(|rule| rule.fingerprint).zip(0..).collect();
        Self(old.rules().iter().map(|rule| places.get(&rule.fingerprint).copied()).collect())
    }

    pub fn of(&self, old: RuleIndex) -> Option<RuleIndex> {
        *self.0.get(old)?
    }

    /// Those of the newer set's `count` rules that the older set lacks.
    pub fn added(&self, count: usize) -> impl Iterator<Item = RuleIndex> {
        (0..count).filter(|index| !self.0.contains(&Some(*index)))
    }

    /// Goes on through a later edit.
    pub fn extend_by(&mut self, next: &Self) {
        self.0.iter_mut().for_each(|place| *place = place.and_then(|index| next.of(index)));
    }

    /// Renumbers what is held for each rule, and drops that of the rules which are gone. It comes out in order.
    pub fn apply<T, C>(&self, by_rule: &mut C)
    where
        C: Default + IntoIterator<Item = (RuleIndex, T)> + FromIterator<(RuleIndex, T)>,
    {
        let kept = std::mem::take(by_rule).into_iter().filter_map(|(old, it)| Some((self.of(old)?, it)));
        let mut kept = Vec::from_iter(kept);
        kept.sort_by_key(|(index, _)| *index);
        *by_rule = C::from_iter(kept);
    }

    /// Makes a report say of the newer rules what it says of the older.
    pub fn apply_to_report(&self, report: &mut Report) {
        self.apply(&mut report.gaps);
        self.apply(&mut report.uncounted.no_keys);
        self.apply(&mut report.ledgers);
        self.apply(&mut report.hashes);
        report.samples.retain_mut(|sample| self.of(sample.rule).map(|index| sample.rule = index).is_some());
    }
}
