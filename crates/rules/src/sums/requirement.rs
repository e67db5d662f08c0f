//! Which records of a batch lack a field that they are declared to have.

use std::ops::Range;

use super::columns::{Columns, Lane, Sink};
use super::{Graph, NodeId, Test};
use crate::{Batch, Field, Rule};

/// How one field fares among the records of a batch that require it. A field that cannot be read is lacking too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lacking {
    /// The field's index.
    pub field: usize,
    /// A number of a larger magnitude is lacking too, since some rule cannot add it up.
    pub max: i64,
    /// How many records require it.
    pub required: u64,
    /// How many of those lack it.
    pub lacking: u64,
    /// How many lack it before the first that has it.
    pub leading: u64,
    /// How many lack it after the last that has it.
    pub trailing: u64,
}

/// One field's `required`, compiled.
#[derive(Debug)]
pub(crate) struct Requirement {
    field: usize,
    graph: Graph,
    steps: Vec<NodeId>,
    applies: Test,
    present: Test,
}

impl Requirement {
    /// The records that pass `applies` must have the field at `index`.
    pub fn new(mut graph: Graph, applies: Test, index: usize, field: &Field) -> Self {
        let present = graph.present(index, field);
        let steps = graph.needed_by([applies.id(), present.id()].into_iter());
        Self { field: index, graph, steps, applies, present }
    }

    /// How its field fares for the rules that take any number, and then under each of its `bounds`.
    pub fn check(&self, batch: &Batch, bounds: &[(usize, i64)]) -> impl Iterator<Item = Lacking> {
        let unbounded = self.count(batch);
        let within = move |&(field, max): &(usize, i64)| {
            let is_too_large = |cell: &i64| *cell != Batch::ABSENT && cell.abs() > max;
            if !batch.columns[field].iter().any(is_too_large) {
                return Lacking { max, ..unbounded };
            }
            let mut readable = batch.clone();
            readable.columns[field]
                .iter_mut()
                .filter(|it| is_too_large(it))
                .for_each(|it| *it = Batch::ABSENT);
            Lacking { max, ..self.count(&readable) }
        };
        [unbounded].into_iter().chain(bounds.iter().filter(|(field, _)| *field == self.field).map(within))
    }

    fn count(&self, batch: &Batch) -> Lacking {
        let mut counter =
            Counter { of: self, found: Lacking { field: self.field, max: i64::MAX, ..Lacking::default() } };
        self.graph.evaluate(&self.steps, &self.graph.fill(batch), &mut counter);
        counter.found
    }
}

impl Rule {
    /// Its required fields, each with the largest magnitude that it can read there.
    pub fn required_within(&self) -> impl Iterator<Item = (usize, i64)> {
        let all = self.fields.iter().copied().zip(self.max_magnitudes.iter().copied());
        all.filter(|(field, _)| self.required_fields.contains(field))
    }
}

struct Counter<'a> {
    of: &'a Requirement,
    found: Lacking,
}

impl Sink for Counter<'_> {
    fn take<L: Lane>(&mut self, columns: &Columns<L>, _: Range<usize>) {
        let (applies, present) = (columns.mask(self.of.applies).0, columns.mask(self.of.present).0);
        let (having, lacking) = (applies & present, applies & !present);
        let (count, found) = (|bits: u64| u64::from(bits.count_ones()), &mut self.found);
        if found.lacking == found.required {
            found.leading += count(lacking & !u64::MAX.unbounded_shl(having.trailing_zeros()));
        }
        let after_last = count(lacking.unbounded_shr(u64::BITS - having.leading_zeros()));
        found.trailing = after_last + if having == 0 { found.trailing } else { 0 };
        found.required += count(applies);
        found.lacking += count(lacking);
    }
}
