//! Runs a plan over a batch, a chunk at a time and column by column.

use std::ops::Range;

use super::graph::{Arithmetic, Node, NodeId};
use super::headroom::MAX_TERM;
use super::mask::{CHUNK_RECORDS, Mask};
use super::{Plan, Tally};
use crate::Batch;

impl Plan {
    pub fn accumulate(&self, batch: &Batch, pane: &mut [i128]) {
        assert_eq!(pane.len(), self.keys.len(), "the pane belongs to another rule set");
        let (mut narrow, mut wide) = (Columns::<i64>::default(), Columns::<i128>::default());
        let mut bins = vec![0; pane.len()];
        for start in (0..batch.records).step_by(CHUNK_RECORDS) {
            let chunk = Chunk { batch, records: start..batch.records.min(start + CHUNK_RECORDS) };
            let magnitudes = self.graph.magnitudes(&self.steps, |field| chunk.magnitude(field));
            if magnitudes.iter().all(|&magnitude| magnitude < i64::MAX as u128) {
                narrow.compute(self, &chunk).tally(self, pane, &mut bins);
            } else {
                wide.compute(self, &chunk).tally(self, pane, &mut bins);
            }
        }
        pane.iter_mut().zip(bins).for_each(|(sum, count)| *sum += i128::from(count));
    }
}

struct Chunk<'a> {
    batch: &'a Batch,
    records: Range<usize>,
}

impl Chunk<'_> {
    fn column(&self, field: usize) -> &[i64] {
        &self.batch.columns[field][self.records.clone()]
    }

    /// At most twice a field's largest magnitude. OR is cheaper than a maximum, and ABSENT is the top bit alone.
    fn magnitude(&self, field: usize) -> u64 {
        self.column(field).iter().fold(0, |bits, value| bits | value.unsigned_abs()) & (u64::MAX >> 1)
    }
}

/// The integers that a chunk is computed in: `i64` where it provably suffices, which is nearly always.
trait Lane: Copy + Default + Ord + From<i64> {
    fn nearest(value: i128) -> Self;
    fn plus(self, other: Self) -> Self;
    fn minus(self, other: Self) -> Self;
    fn times(self, other: Self) -> Self;
    fn as_term(self) -> i128;
    fn as_bin(self) -> usize;
}

impl Lane for i64 {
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

    fn as_bin(self) -> usize {
        self as usize
    }
}

/// It saturates only for a record beyond the rule set's limits, which must not bring a site down.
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

    fn as_bin(self) -> usize {
        self as usize
    }
}

/// Every node's result for one chunk: a term has `values`, and a test has a mask.
#[derive(Default)]
struct Columns<L> {
    values: Vec<Vec<L>>,
    masks: Vec<Mask>,
}

impl<L: Lane> Columns<L> {
    fn compute(&mut self, plan: &Plan, chunk: &Chunk) -> &Self {
        self.values.resize(plan.graph.nodes.len(), Vec::new());
        self.masks.resize(plan.graph.nodes.len(), Mask::default());
        for &id in &plan.steps {
            self.step(id, &plan.graph.nodes[id], chunk);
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
                let bucket = |value| L::from(bounds.partition_point(|bound| bound < value) as i64);
                out.extend(values[a].iter().map(bucket));
            }
            Node::Always => masks[id] = Mask::all(records),
            Node::Present(field) => masks[id] = Mask::of(chunk.column(field), |value| value != Batch::ABSENT),
            Node::Within(a, low, high) => {
                let (low, high) = (L::nearest(low), L::nearest(high));
                masks[id] = Mask::of(&values[a], |value| (low <= value) & (value <= high));
            }
            Node::Not(a) => masks[id] = Mask(Mask::all(records).0 & !masks[a].0),
            Node::And(a, b) => masks[id] = Mask(masks[a].0 & masks[b].0),
            Node::Or(a, b) => masks[id] = Mask(masks[a].0 | masks[b].0),
        }
    }

    /// Histograms count into `bins`, which is laid out like the pane but cheaper to increment.
    fn tally(&self, plan: &Plan, pane: &mut [i128], bins: &mut [u64]) {
        for (&tally, &start) in &plan.tallies {
            match tally {
                Tally::Count(test) => pane[start] += i128::from(self.masks[test.id()].0.count_ones()),
                Tally::Total(test, term) => {
                    let mut total = 0;
                    self.masks[test.id()].for_each(&self.values[term.id()], |value| total += value.as_term());
                    pane[start] += total;
                }
                Tally::Histogram(test, term, count) => {
                    let bins = &mut bins[start..start + count];
                    let add = |value: L| bins[value.as_bin().min(count - 1)] += 1;
                    self.masks[test.id()].for_each(&self.values[term.id()], add);
                }
            }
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
