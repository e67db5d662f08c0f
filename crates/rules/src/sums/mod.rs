//! The sums of a pane: which they are, and how they are computed from a batch.

mod accumulate;
mod graph;
mod headroom;
mod mask;

use std::collections::BTreeMap;
use std::ops::Range;

pub(crate) use self::graph::Graph;
use self::graph::key_of;
pub use self::graph::{Arithmetic, Node, NodeId, Term, Test};

/// One walk over a batch, which yields one sum, or one for each bin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tally {
    /// How many records pass the test.
    Count(Test),
    /// The total of a term over the records that pass.
    Total(Test, Term),
    /// For each value of the term below this many bins, how many records that pass have it.
    Histogram(Test, Term, usize),
}

impl Tally {
    /// The total of `term` over the records that pass `test`, in its cheapest form.
    pub(crate) fn total(graph: &mut Graph, test: Test, term: Term) -> Self {
        match graph.as_indicator(term) {
            Some(inner) => Self::Count(graph.and(test, inner)),
            None => Self::Total(test, term),
        }
    }

    fn sums(self) -> usize {
        match self {
            Self::Count(_) | Self::Total(..) => 1,
            Self::Histogram(.., bins) => bins,
        }
    }

    fn inputs(self) -> impl Iterator<Item = NodeId> {
        let (test, term) = match self {
            Self::Count(test) => (test, None),
            Self::Total(test, term) | Self::Histogram(test, term, _) => (test, Some(term.id())),
        };
        std::iter::once(test.id()).chain(term)
    }

    fn key(self, graph: &Graph, bin: usize) -> u64 {
        let kind = match self {
            Self::Count(_) => "count",
            Self::Total(..) => "total",
            Self::Histogram(..) => "histogram",
        };
        key_of(kind, self.inputs().map(|id| i128::from(graph.key(id))).chain([bin as i128]))
    }
}

/// Every distinct sum that a rule set needs.
#[derive(Debug, Default)]
pub(crate) struct Plan {
    pub graph: Graph,
    /// Each tally, and where its sums start in a pane.
    pub tallies: BTreeMap<Tally, usize>,
    keys: Vec<u64>,
    /// The nodes that some tally needs, each after its inputs.
    steps: Vec<NodeId>,
}

impl Plan {
    /// Where a tally's sums lie in a pane. Rules that ask for the same tally get the same place.
    pub fn place(&mut self, tally: Tally) -> Range<usize> {
        let start = *self.tallies.entry(tally).or_insert(self.keys.len());
        if start == self.keys.len() {
            self.keys.extend((0..tally.sums()).map(|bin| tally.key(&self.graph, bin)));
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

    /// How many passes over a batch's columns the sums at these places take.
    pub fn passes(&self, pane_indexes: &[usize]) -> usize {
        let tallies: Vec<_> = self.tallies.iter().filter(|(_, start)| pane_indexes.contains(start)).collect();
        tallies.len() + self.graph.needed_by(tallies.iter().flat_map(|(tally, _)| tally.inputs())).len()
    }
}
