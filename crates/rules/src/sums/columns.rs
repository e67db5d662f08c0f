//! Computes a graph's nodes over a batch, a chunk at a time and column by column.

use std::collections::BTreeMap;
use std::ops::Range;

use super::Tally;
use super::filled::Filled;
use super::graph::{Arithmetic, Graph, Node, NodeId, Term, Test};
use super::headroom::MAX_TERM;
use super::mask::{CHUNK_RECORDS, Mask};
use crate::Batch;

/// Adds up the nodes' results.
pub(super) trait Sink {
    /// Takes the results for these records of the batch.
    fn take<L: Lane>(&mut self, columns: &Columns<L>, records: Range<usize>);
}

impl Graph {
    /// Computes the nodes `steps` for every record, and hands each chunk's results to `sink`.
    pub(super) fn evaluate(&self, steps: &[NodeId], batch: &Filled, sink: &mut impl Sink) {
        let passing_texts = self.passing_texts(steps, batch);
        let (mut narrow, mut wide) = (Columns::<i64>::default(), Columns::<i128>::default());
        for start in (0..batch.records()).step_by(CHUNK_RECORDS) {
            let records = start..batch.records().min(start + CHUNK_RECORDS);
            let chunk = Chunk { batch, records: records.clone(), passing_texts: &passing_texts };
            let magnitudes = self.magnitudes(steps, |field| chunk.magnitude(field));
            if magnitudes.iter().all(|&magnitude| magnitude < i64::MAX as u128) {
                sink.take(narrow.compute(self, steps, &chunk), records);
            } else {
                sink.take(wide.compute(self, steps, &chunk), records);
            }
        }
    }

    /// For each test of a string, whether each text in its field's dictionary passes. So a regular
    /// expression runs once for each distinct text of a batch, rather than once for each record.
    fn passing_texts(&self, steps: &[NodeId], batch: &Filled) -> BTreeMap<NodeId, Vec<bool>> {
        let of_node = |&id: &NodeId| match &self.nodes[id] {
            Node::Matches(field, pattern) => {
                Some((id, batch.texts(*field).map(|text| pattern.matches(text)).collect()))
            }
            _ => None,
        };
        steps.iter().filter_map(of_node).collect()
    }
}

struct Chunk<'a> {
    batch: &'a Filled<'a>,
    records: Range<usize>,
    passing_texts: &'a BTreeMap<NodeId, Vec<bool>>,
}

impl Chunk<'_> {
    fn column(&self, field: usize) -> &[i64] {
        &self.batch.column(field)[self.records.clone()]
    }

    /// At most twice a field's largest magnitude. OR is cheaper than a maximum, and ABSENT is the top bit alone.
    fn magnitude(&self, field: usize) -> u64 {
        self.column(field).iter().fold(0, |bits, value| bits | value.unsigned_abs()) & (u64::MAX >> 1)
    }
}

/// The integers that a chunk is computed in: `i64` where it provably suffices, which is nearly always.
pub(super) trait Lane: Copy + Default + Ord + From<i64> {
    fn nearest(value: i128) -> Self;
    fn plus(self, other: Self) -> Self;
    fn minus(self, other: Self) -> Self;
    fn times(self, other: Self) -> Self;
    fn as_term(self) -> i128;
    fn as_bin(self) -> usize;
}

impl Lane for i64 {
    #[expect(clippy::cast_possible_truncation, reason = "it is clamped")]
    fn nearest(value: i128) -> Self {
        value.clamp(Self::MIN.into(), Self::MAX.into()) as Self
    }

    fn plus(self, other: Self) -> Self {
        self + other
    }

    fn minus(self, other: Self) -> Self {
        self - other
    }

    fn times(self, other: Self) -> Self {
        self * other
    }

    fn as_term(self) -> i128 {
        self.into()
    }

    #[expect(
        clippy::cast_possible_truncation,
        clippy::cast_sign_loss,
        reason = "only the number of a bucket is used as an index"
    )]
    fn as_bin(self) -> usize {
        self as usize
    }
}

/// It saturates only for a record that is too large to count for the rule, and whose result is never used.
impl Lane for i128 {
    fn nearest(value: i128) -> Self {
        value
    }

    fn plus(self, other: Self) -> Self {
        self.saturating_add(other)
    }

    fn minus(self, other: Self) -> Self {
        self.saturating_sub(other)
    }

    fn times(self, other: Self) -> Self {
        self.saturating_mul(other)
    }

    fn as_term(self) -> i128 {
        self.clamp(-MAX_TERM, MAX_TERM)
    }

    #[expect(clippy::cast_sign_loss, reason = "only the number of a bucket is used as an index")]
    fn as_bin(self) -> usize {
        self as usize
    }
}

/// Every node's result for one chunk: a term has `values`, and a test has a mask.
#[derive(Default)]
pub(super) struct Columns<L> {
    values: Vec<Vec<L>>,
    masks: Vec<Mask>,
}

impl<L: Lane> Columns<L> {
    pub fn values(&self, term: Term) -> &[L] {
        &self.values[term.id()]
    }

    pub fn mask(&self, test: Test) -> Mask {
        self.masks[test.id()]
    }

    /// Visits each record that passes a tally, by its place in the chunk, with the tally's sum that it adds to and how much.
    #[inline]
    pub fn tally(&self, tally: Tally, weights: Option<&[u32]>, add: impl FnMut(usize, usize, i128)) {
        self.tally_among(Mask(u64::MAX), tally, weights, add);
    }

    /// The same for some of the chunk's records.
    #[inline]
    pub fn tally_among(
        &self,
        among: Mask,
        tally: Tally,
        weights: Option<&[u32]>,
        mut add: impl FnMut(usize, usize, i128),
    ) {
        match weights.filter(|_| !matches!(tally, Tally::Lines(..))) {
            None => self.tally_once(among, tally, add),
            Some(weights) => {
                self.tally_once(among, tally, |at, bin, term| add(at, bin, term * i128::from(weights[at])))
            }
        }
    }

    #[inline]
    fn tally_once(&self, among: Mask, tally: Tally, mut add: impl FnMut(usize, usize, i128)) {
        let passing = |test| Mask(self.mask(test).0 & among.0);
        match tally {
            Tally::Count(test) => passing(test).for_each_index(|at| add(at, 0, 1)),
            Tally::Total(test, term) | Tally::Lines(test, term) => {
                let values = self.values(term);
                passing(test).for_each_index(|at| add(at, 0, values[at].as_term()));
            }
            Tally::Histogram(test, term, bins) => {
                let values = self.values(term);
                passing(test).for_each_index(|at| add(at, values[at].as_bin().min(bins - 1), 1));
            }
        }
    }

    fn compute(&mut self, graph: &Graph, steps: &[NodeId], chunk: &Chunk) -> &Self {
        self.values.resize(graph.nodes.len(), Vec::new());
        self.masks.resize(graph.nodes.len(), Mask::default());
        for &id in steps {
            self.step(id, &graph.nodes[id], chunk);
        }
        self
    }

    fn step(&mut self, id: NodeId, node: &Node, chunk: &Chunk) {
        let records = chunk.records.len();
        let (values, rest) = self.values.split_at_mut(id);
        let (out, masks) = (&mut rest[0], &mut self.masks);
        out.clear();
        match *node {
            Node::Field(field) => {
                let present = |&value: &i64| L::from(if value == Batch::ABSENT { 0 } else { value });
                out.extend(chunk.column(field).iter().map(present));
            }
            Node::Constant(value) => out.resize(records, L::nearest(value)),
            Node::Arithmetic(operation, a, b) => arithmetic(operation, &values[a], &values[b], out),
            Node::Indicator(a) => out.extend((0..records).map(|at| L::from(masks[a].contains(at).into()))),
            Node::Bucket(a, ref bounds) => {
                let bounds: Vec<L> = bounds.iter().map(|&bound| L::nearest(bound)).collect();
                #[expect(clippy::cast_possible_wrap, reason = "an index fits 63 bits")]
                let bucket = |value| L::from(bounds.partition_point(|bound| bound < value) as i64);
                out.extend(values[a].iter().map(bucket));
            }
            Node::Always => masks[id] = Mask::all(records),
            Node::Present(field) => masks[id] = Mask::of(chunk.column(field), |value| value != Batch::ABSENT),
            Node::Within(a, low, high) => {
                let (low, high) = (L::nearest(low), L::nearest(high));
                masks[id] = Mask::of(&values[a], |value| (low <= value) & (value <= high));
            }
            Node::Matches(field, _) => {
                let passing = &chunk.passing_texts[&id];
                let passes =
                    |index| usize::try_from(index).is_ok_and(|index| passing.get(index) == Some(&true));
                masks[id] = Mask::of(chunk.column(field), passes);
            }
            Node::Not(a) => masks[id] = Mask(Mask::all(records).0 & !masks[a].0),
            Node::And(a, b) => masks[id] = Mask(masks[a].0 & masks[b].0),
            Node::Or(a, b) => masks[id] = Mask(masks[a].0 | masks[b].0),
        }
    }
}

/// One loop for each operation, so that the choice is made once a chunk.
fn arithmetic<L: Lane>(operation: Arithmetic, a: &[L], b: &[L], out: &mut Vec<L>) {
    let pairs = a.iter().zip(b);
    match operation {
        Arithmetic::Add => out.extend(pairs.map(|(&a, &b)| a.plus(b))),
        Arithmetic::Subtract => out.extend(pairs.map(|(&a, &b)| a.minus(b))),
        Arithmetic::Multiply => out.extend(pairs.map(|(&a, &b)| a.times(b))),
        Arithmetic::Min => out.extend(pairs.map(|(&a, &b)| a.min(b))),
        Arithmetic::Max => out.extend(pairs.map(|(&a, &b)| a.max(b))),
    }
}
