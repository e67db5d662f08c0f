//! Which records of a batch lack a field that they are declared to have.

use std::ops::Range;

use super::columns::{Columns, Lane, Sink};
use super::{Graph, NodeId, Test};
use crate::{Batch, Field, Rule, RuleSet};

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
    /// The required fields that its test reads.
    tested: Vec<usize>,
}

impl Requirement {
    /// The records that pass `applies` must have the field at `index`.
    pub fn new(mut graph: Graph, applies: Test, index: usize, field: &Field, tested: Vec<usize>) -> Self {
        let present = graph.present(index, field);
        let steps = graph.needed_by([applies.id(), present.id()].into_iter());
        Self { field: index, graph, steps, applies, present, tested }
    }

    /// How its field fares for the rules that take any number, and then under each of its [bounds](RuleSet::bounds).
    pub fn check(&self, batch: &Batch, rules: &RuleSet) -> impl Iterator<Item = Lacking> {
        let unbounded = Counter::new(self.applies, Some(self.present), (self.field, i64::MAX), batch);
        let unbounded = unbounded.over(&self.graph, &self.steps, batch);
        let within = move |&(field, max): &(usize, i64)| {
            if !batch.columns[field].iter().any(|cell| exceeds(*cell, max)) {
                return Lacking { max, ..unbounded };
            }
            let bounded =
                rules.rules().iter().filter(|rule| rule.required_within().any(|it| it == (field, max)));
            let found = bounded.map(|Rule { recipe, .. }| {
                let steps = recipe.graph.needed_by([recipe.wanted.id()].into_iter());
                Counter::new(recipe.wanted, None, (field, max), batch).over(&recipe.graph, &steps, batch)
            });
            let worst = found.chain([unbounded]).max_by_key(|it| (it.trailing, it.lacking));
            Lacking { max, ..worst.unwrap_or(unbounded) }
        };
        let is_of_a_log = batch.is_beside_a_log && !self.is_for_series(batch, rules);
        [unbounded]
            .into_iter()
            .chain(rules.bounds().iter().filter(|(field, _)| *field == self.field).map(within))
            .map(move |it| {
                if is_of_a_log { Lacking { field: it.field, max: it.max, ..Lacking::default() } } else { it }
            })
    }

    /// Whether some rule reads its field of the series in a batch that [is beside a log](Batch::is_beside_a_log).
    fn is_for_series(&self, batch: &Batch, rules: &RuleSet) -> bool {
        let tells = |&field: &usize| rules.fields()[field].can_tell_a_series() && batch.has(field);
        rules.rules().iter().any(|rule| rule.fields.contains(&self.field) && rule.fields.iter().any(tells))
    }
}

fn exceeds(cell: i64, max: i64) -> bool {
    cell != Batch::ABSENT && cell.abs() > max
}

impl RuleSet {
    /// The other required fields that decide whether a record must have one of the rule's. If they vanish, so may that.
    pub fn deciding_fields(&self, rule: &Rule) -> Vec<usize> {
        let mut found = Vec::new();
        loop {
            let is_known = |field: &usize| rule.required_fields.contains(field) || found.contains(field);
            let tests = self.requirements.iter().filter(|it| !it.tested.is_empty() && is_known(&it.field));
            let Some(&next) = tests.flat_map(|it| &it.tested).find(|it| !is_known(it)) else { return found };
            found.push(next);
        }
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
    applies: Test,
    /// With none, a record has the field unless its cell is too large.
    present: Option<Test>,
    cells: &'a [i64],
    found: Lacking,
}

impl<'a> Counter<'a> {
    fn new(applies: Test, present: Option<Test>, (field, max): (usize, i64), batch: &'a Batch) -> Self {
        Self {
            applies,
            present,
            cells: &batch.columns[field],
            found: Lacking { field, max, ..Lacking::default() },
        }
    }

    fn over(mut self, graph: &Graph, steps: &[NodeId], batch: &Batch) -> Lacking {
        graph.evaluate(steps, &graph.fill(batch), &mut self);
        self.found
    }
}

impl Sink for Counter<'_> {
    fn take<L: Lane>(&mut self, columns: &Columns<L>, records: Range<usize>) {
        let fits = || {
            self.cells[records]
                .iter()
                .rfold(0, |bits, cell| bits << 1 | u64::from(!exceeds(*cell, self.found.max)))
        };
        let (applies, present) =
            (columns.mask(self.applies).0, self.present.map_or_else(fits, |it| columns.mask(it).0));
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
