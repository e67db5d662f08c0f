//! What rules add up, and how that is computed from a batch.
//!
//! Each rule has a `Recipe` of its own. Those of the rules that are not keyed become one `MergedRecipe`,
//! which computes every distinct sum once. Keyed rules with the same keys become a [`Grouping`] in the same way.

mod columns;
mod filled;
mod graph;
mod grouping;
mod headroom;
mod keyed;
mod mask;
mod meaning;
mod merged;
mod metrics;
mod recipe;
mod requirement;
mod split;

pub(crate) use self::graph::Graph;
use self::graph::key_of;
pub use self::graph::{Arithmetic, Node, NodeId, Term, Test};
pub use self::grouping::{Grouping, Member};
pub(crate) use self::headroom::Headroom;
pub use self::headroom::MAX_EXCESS_WEIGHT;
pub use self::meaning::{Derivation, KeyTranslation};
pub(crate) use self::merged::MergedRecipe;
pub(crate) use self::recipe::Recipe;
pub use self::requirement::Lacking;
pub(crate) use self::requirement::Requirement;
pub use self::split::{Split, SplitRows};
pub use crate::pattern::{Pattern, WholeRegex};

/// One walk over a batch, which yields one sum, or one for each bin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tally {
    /// How many records pass the test.
    Count(Test),
    /// The total of a term over the records that pass.
    Total(Test, Term),
    /// For each value of the term below this many bins, how many records that pass have it.
    Histogram(Test, Term, usize),
    /// A total to which each record adds once, whatever its weight.
    Lines(Test, Term),
}

impl Tally {
    /// The total of `term` over the records that pass `test`, in its cheapest form.
    pub(crate) fn total(graph: &mut Graph, test: Test, term: Term) -> Self {
        match graph.as_indicator(term) {
            Some(inner) => Self::Count(graph.and(test, inner)),
            None => Self::Total(test, term),
        }
    }

    /// How many sums it yields.
    pub fn sums(self) -> usize {
        match self {
            Self::Count(_) | Self::Total(..) | Self::Lines(..) => 1,
            Self::Histogram(.., bins) => bins,
        }
    }

    fn inputs(self) -> impl Iterator<Item = NodeId> {
        let (test, term) = match self {
            Self::Count(test) => (test, None),
            Self::Total(test, term) | Self::Lines(test, term) | Self::Histogram(test, term, _) => {
                (test, Some(term.id()))
            }
        };
        std::iter::once(test.id()).chain(term)
    }

    fn kind(self) -> &'static str {
        match self {
            Self::Count(_) => "count",
            Self::Total(..) | Self::Lines(..) => "total",
            Self::Histogram(..) => "histogram",
        }
    }

    fn keys(self, graph: &Graph) -> impl Iterator<Item = u64> {
        let inputs = move || self.inputs().map(|id| i128::from(graph.key(id)));
        (0..self.sums()).map(move |bin| key_of(self.kind(), inputs().chain([bin as i128])))
    }

    /// The same tally in another graph, given the place there of each node.
    fn moved(self, places: &[NodeId]) -> Self {
        let (test, term) = (|test: Test| Test(places[test.id()]), |term: Term| Term(places[term.id()]));
        match self {
            Self::Count(a) => Self::Count(test(a)),
            Self::Total(a, b) => Self::Total(test(a), term(b)),
            Self::Histogram(a, b, bins) => Self::Histogram(test(a), term(b), bins),
            Self::Lines(a, b) => Self::Lines(test(a), term(b)),
        }
    }
}
