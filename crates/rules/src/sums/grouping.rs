//! The keyed rules that have the same keys, and are summed together.

use super::keyed::{Counted, Work};
use super::{MergedRecipe, NodeId, Tally, Test};
use crate::{Batch, FieldKind, KeyRef, Rule};

/// Keyed rules with the same fields in their `by` and the same `max_key_bytes`.
///
/// A batch gives them one row for each key, in which every distinct sum of theirs comes once.
#[derive(Debug)]
pub struct Grouping {
    by: Vec<(usize, FieldKind)>,
    max_key_bytes: usize,
    members: Vec<Member>,
    /// One for each member.
    counted: Vec<Counted>,
    pub(super) merged: MergedRecipe,
    /// Their sums, end to end, are a row.
    tallies: Vec<Tally>,
    /// The nodes that are needed, each after its inputs.
    steps: Vec<NodeId>,
}

/// Where one rule finds its sums in the rows of its [`Grouping`].
#[derive(Debug)]
pub struct Member {
    /// The rule's index in its set.
    pub rule: usize,
    /// The place of the number of records that count for the rule. Where that is zero, the key is not the rule's.
    pub records: usize,
    /// The place of each of its sums.
    pub sums: Vec<usize>,
}

impl Grouping {
    /// Sorts the keyed ones among some rules into groupings.
    pub(crate) fn all_of(rules: &[Rule]) -> impl Iterator<Item = Self> {
        let keys = |index: usize| (&rules[index].recipe.by, rules[index].key_limits.max_key_bytes);
        let mut left = Vec::from_iter((0..rules.len()).filter(|&index| rules[index].is_keyed()));
        std::iter::from_fn(move || {
            let first = keys(*left.first()?);
            Some(Self::of(rules, &Vec::from_iter(left.extract_if(.., |index| keys(*index) == first))))
        })
    }

    fn of(rules: &[Rule], indexes: &[usize]) -> Self {
        let (mut merged, mut members, mut counted) = (MergedRecipe::default(), Vec::new(), Vec::new());
        for &rule in indexes {
            let recipe = &rules[rule].recipe;
            let places = merged.graph.import(&recipe.graph, &recipe.steps);
            let [keyed, all] = [recipe.counted, recipe.counted_if_keyed].map(|test| Test(places[test.id()]));
            let records = if rules[rule].counts_lines() {
                Tally::Lines(keyed, merged.graph.indicator(keyed))
            } else {
                Tally::Count(keyed)
            };
            let records = merged.place_tally(records).start;
            let sums = recipe.tallies.iter().flat_map(|tally| merged.place_tally(tally.moved(&places)));
            members.push(Member { rule, records, sums: sums.collect() });
            counted.push(Counted { keyed, all });
        }
        let mut tallies = Vec::from_iter(merged.tallies.keys().copied());
        tallies.sort_by_key(|tally| merged.tallies[tally]);
        let inputs = tallies.iter().flat_map(|tally| tally.inputs());
        let steps = merged.graph.needed_by(inputs.chain(counted.iter().map(|it| it.all.id())));
        let first = &rules[indexes[0]];
        let (by, max_key_bytes) = (first.recipe.by.clone(), first.key_limits.max_key_bytes);
        Self { by, max_key_bytes, members, counted, merged, tallies, steps }
    }

    /// Its rules, in the set's order.
    pub fn members(&self) -> &[Member] {
        &self.members
    }

    /// How many sums a row has.
    pub fn width(&self) -> usize {
        self.merged.keys().len()
    }

    /// The `max_key_bytes` of its rules.
    pub fn max_key_bytes(&self) -> usize {
        self.max_key_bytes
    }

    /// As [`Rule::accumulate_groups`] for all of its rules at once. It has an answer for each member.
    pub fn accumulate(&self, batch: &Batch, visit: impl FnMut(KeyRef, &[i128])) -> Vec<bool> {
        let Self { by, counted, merged, tallies, steps, .. } = self;
        Work { graph: &merged.graph, steps, by, tallies, counted }.accumulate(batch, visit)
    }
}
