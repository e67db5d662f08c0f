//! How large a field may be before a sum could overflow.
//!
//! A window over the whole fleet is taken to hold at most 2⁴⁵ records: 3.5 billion at each of 10,000 sites.
//! Weights could reach that in one batch, so each site bounds what they add: see [`MAX_EXCESS_WEIGHT`].
//! With every term within 2⁸¹, a sum stays within 2¹²⁶, and even the difference of two fits in an `i128`.

use std::ops::Range;

use super::graph::{Arithmetic, Graph, Node, NodeId};
use super::{MergedRecipe, Tally, Term};
use crate::{Batch, RuleSet};

/// The most that one record may add to one sum.
pub(super) const MAX_TERM: i128 = 1 << 81;

/// The most that a step on the way to a term, or a side of a comparison, may reach.
const MAX_STEP: u128 = 1 << 126;

impl Graph {
    /// For each node among `steps`, a bound on its magnitude, given a bound on each field's.
    pub(super) fn magnitudes(&self, steps: &[NodeId], field: impl Fn(usize) -> u64) -> Vec<u128> {
        let mut bounds = vec![0u128; self.nodes.len()];
        for &id in steps {
            bounds[id] = match self.nodes[id] {
                Node::Field(index) => field(index).into(),
                Node::Constant(value) => value.unsigned_abs(),
                Node::Arithmetic(operation, a, b) => match operation {
                    Arithmetic::Add | Arithmetic::Subtract => bounds[a].saturating_add(bounds[b]),
                    Arithmetic::Multiply => bounds[a].saturating_mul(bounds[b]),
                    Arithmetic::Min | Arithmetic::Max => bounds[a].max(bounds[b]),
                },
                Node::Bucket(_, ref edges) => edges.len() as u128,
                _ => 1,
            };
        }
        bounds
    }
}

/// The limits on the nodes of one rule.
pub(crate) struct Headroom<'a> {
    graph: &'a Graph,
    steps: Vec<NodeId>,
    /// The most that each node may reach.
    ceilings: Vec<u128>,
}

impl<'a> Headroom<'a> {
    /// For a rule that adds up the terms `summed`, and also computes the nodes `others`.
    pub fn new(graph: &'a Graph, summed: &[Term], others: impl Iterator<Item = NodeId>) -> Self {
        let mut ceilings = vec![MAX_STEP; graph.nodes.len()];
        summed.iter().for_each(|term| ceilings[term.id()] = MAX_TERM.unsigned_abs());
        Self { graph, steps: graph.needed_by(summed.iter().map(|term| term.id()).chain(others)), ceilings }
    }

    /// Whether every node is exact for records whose fields are within the given magnitudes.
    pub fn is_exact(&self, field: impl Fn(usize) -> u64) -> bool {
        self.fit(&self.steps, field)
    }

    /// The largest magnitude at which every term that reads `field` is exact, were all its fields that large.
    pub fn max_magnitude(&self, field: usize) -> i64 {
        let readers = self.readers_of(field);
        let fits = |magnitude: i64| self.fit(&readers, |_| magnitude.unsigned_abs());
        if fits(i64::MAX) {
            return i64::MAX;
        }
        (0..63).rev().fold(0, |found, bit| if fits(found | 1 << bit) { found | 1 << bit } else { found })
    }

    fn fit(&self, nodes: &[NodeId], field: impl Fn(usize) -> u64) -> bool {
        let magnitudes = self.graph.magnitudes(&self.steps, field);
        nodes.iter().all(|&id| magnitudes[id] <= self.ceilings[id])
    }

    /// The terms whose magnitude grows with a field's.
    fn readers_of(&self, field: usize) -> Vec<NodeId> {
        let mut reads = vec![false; self.graph.nodes.len()];
        for &id in &self.steps {
            reads[id] = match self.graph.nodes[id] {
                Node::Field(index) => index == field,
                Node::Arithmetic(_, a, b) => reads[a] || reads[b],
                _ => false,
            };
        }
        self.steps.iter().copied().filter(|&id| reads[id]).collect()
    }
}

/// The most [excess weight](RuleSet::excess_weight) that one site's window may hold. At 10,000 sites, that and the records
/// themselves still fit.
pub const MAX_EXCESS_WEIGHT: u64 = 1 << 31;

impl RuleSet {
    /// How much more a batch can add to some sum than its lines could without their weights, in records that add the most.
    /// It is 0 unless large numbers have large weights.
    pub fn excess_weight(&self, batch: &Batch) -> u64 {
        if batch.weights.is_empty() {
            return 0;
        }
        let recipes = self.groupings.iter().map(|grouping| &grouping.merged).chain([&self.merged]);
        recipes.map(|recipe| recipe.excess_weight(batch)).max().unwrap_or(0)
    }
}

impl MergedRecipe {
    fn excess_weight(&self, batch: &Batch) -> u64 {
        let terms = Vec::from_iter(self.tallies.keys().filter_map(|tally| match tally {
            Tally::Total(_, term) => Some(term.id()),
            Tally::Count(_) | Tally::Histogram(..) | Tally::Lines(..) => None,
        }));
        let (steps, filled) = (self.graph.needed_by(terms.iter().copied()), self.graph.fill(batch));
        let most_added = |records: Range<usize>| {
            let largest = |field| {
                let cells = filled.column(field).get(records.clone()).unwrap_or_default().iter();
                cells
                    .filter(|&&cell| cell != Batch::ABSENT)
                    .map(|cell| cell.unsigned_abs())
                    .max()
                    .unwrap_or(0)
            };
            let magnitudes = self.graph.magnitudes(&steps, largest);
            let term = terms.iter().map(|&id| magnitudes[id]).max().unwrap_or(0).min(MAX_TERM.unsigned_abs());
            term.saturating_mul(batch.weights[records].iter().map(|&weight| u128::from(weight)).sum())
        };
        let excess = |added: u128| {
            u64::try_from(added / MAX_TERM.unsigned_abs())
                .unwrap_or(u64::MAX)
                .saturating_sub(batch.records as u64)
        };
        // One bound for the whole batch settles nearly all of them.
        match excess(most_added(0..batch.records)) {
            0 => 0,
            _ => excess((0..batch.records).map(|at| most_added(at..at + 1)).fold(0, u128::saturating_add)),
        }
    }
}
