//! The sums of a pane, which all rules that are not keyed share.

use std::collections::BTreeMap;
use std::ops::Range;

use super::columns::{Columns, Lane, Sink};
use super::filled::Filled;
use super::{Graph, NodeId, Recipe, Tally};
use crate::Batch;

/// Every distinct sum that a rule set's pane holds.
#[derive(Debug, Default)]
pub(crate) struct MergedRecipe {
    pub graph: Graph,
    /// Each tally, and where its sums start in a pane.
    pub tallies: BTreeMap<Tally, usize>,
    keys: Vec<u64>,
    /// The nodes that some tally needs, each after its inputs.
    steps: Vec<NodeId>,
}

impl MergedRecipe {
    /// Where each of a rule's sums lies in a pane. Rules that ask for the same tally get the same place.
    pub fn place(&mut self, recipe: &Recipe) -> Vec<usize> {
        let places = self.graph.import(&recipe.graph, &recipe.steps);
        recipe.tallies.iter().flat_map(|tally| self.place_tally(tally.moved(&places))).collect()
    }

    pub(super) fn place_tally(&mut self, tally: Tally) -> Range<usize> {
        let start = *self.tallies.entry(tally).or_insert(self.keys.len());
        if start == self.keys.len() {
            self.keys.extend(tally.keys(&self.graph));
        }
        start..start + tally.sums()
    }

    /// Settles the work for a batch, once every tally has its place.
    pub fn finish(&mut self) {
        self.steps = self.graph.needed_by(self.tallies.keys().flat_map(|tally| tally.inputs()));
    }

    pub fn keys(&self) -> &[u64] {
        &self.keys
    }

    pub fn accumulate(&self, batch: &Batch, pane: &mut [i128]) {
        assert_eq!(pane.len(), self.keys.len(), "the pane belongs to another rule set");
        let batch = &self.graph.fill(batch);
        let mut sink = Pane { tallies: &self.tallies, batch, bins: vec![0; pane.len()], sums: pane };
        self.graph.evaluate(&self.steps, batch, &mut sink);
        sink.sums.iter_mut().zip(sink.bins).for_each(|(sum, count)| *sum += i128::from(count));
    }
}

struct Pane<'a> {
    tallies: &'a BTreeMap<Tally, usize>,
    batch: &'a Filled<'a>,
    sums: &'a mut [i128],
    /// Histograms count here. It is laid out like the sums, but is cheaper to increment.
    bins: Vec<u64>,
}

impl Sink for Pane<'_> {
    fn take<L: Lane>(&mut self, columns: &Columns<L>, records: Range<usize>) {
        let weights = self.batch.weights(records);
        for (&tally, &start) in self.tallies {
            match tally {
                _ if !self.batch.adds_to(tally) => {}
                _ if weights.is_some() => columns.tally(tally, weights, |_, bin, amount| {
                    self.sums[start + bin] = self.sums[start + bin].wrapping_add(amount);
                }),
                Tally::Count(test) => self.sums[start] += i128::from(columns.mask(test).0.count_ones()),
                Tally::Total(test, term) | Tally::Lines(test, term) => {
                    let mut total = 0;
                    columns.mask(test).for_each(columns.values(term), |value| total += value.as_term());
                    self.sums[start] += total;
                }
                Tally::Histogram(test, term, count) => {
                    let bins = &mut self.bins[start..start + count];
                    let add = |value: L| bins[value.as_bin().min(count - 1)] += 1;
                    columns.mask(test).for_each(columns.values(term), add);
                }
            }
        }
    }
}
