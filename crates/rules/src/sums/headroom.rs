//! How large a field may be before a sum could overflow.
//!
//! A window over the whole fleet is taken to hold at most 2⁴⁵ records: 3.5 billion at each of 10,000 sites.
//! With every term within 2⁸¹, a sum stays within 2¹²⁶, and even the difference of two fits in an `i128`.

use super::graph::{Arithmetic, Graph, Node, NodeId};
use super::{Plan, Tally};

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

    /// Whether these tallies are exact for records whose fields are within the given magnitudes.
    pub fn is_exact(&self, tallies: &[Tally], field: impl Fn(usize) -> u64) -> bool {
        let steps = self.needed_by(tallies.iter().flat_map(|tally| tally.inputs()));
        let magnitudes = self.magnitudes(&steps, field);
        let ceilings = self.ceilings(tallies.iter());
        steps.iter().all(|&id| magnitudes[id] <= ceilings[id])
    }

    /// The most that each node may reach.
    fn ceilings<'a>(&self, tallies: impl Iterator<Item = &'a Tally>) -> Vec<u128> {
        let mut ceilings = vec![MAX_STEP; self.nodes.len()];
        for tally in tallies {
            if let Tally::Total(_, term) = tally {
                ceilings[term.id()] = MAX_TERM.unsigned_abs();
            }
        }
        ceilings
    }
}

impl Plan {
    /// The largest magnitude at which every term that reads `field` is exact, were all its fields that large.
    pub fn max_magnitude(&self, field: usize) -> i64 {
        let readers = self.readers_of(field);
        let steps = self.graph.needed_by(readers.iter().copied());
        let ceilings = self.graph.ceilings(self.tallies.keys());
        let fits = |magnitude: i64| {
            let magnitudes = self.graph.magnitudes(&steps, |_| magnitude.unsigned_abs());
            readers.iter().all(|&id| magnitudes[id] <= ceilings[id])
        };
        (0..63).rev().fold(0, |found, bit| if fits(found | 1 << bit) { found | 1 << bit } else { found })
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
