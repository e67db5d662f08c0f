//! What one rule adds up, apart from every other rule.

use super::graph::{field_key, key_of};
use super::meaning::Meanings;
use super::{Graph, NodeId, Tally, Test};
use crate::distinct::{COUNT_SUM, Counted};
use crate::{Field, FieldKind};

/// A rule's tallies, over a graph of its own. Nothing about it depends on the other rules in the file.
#[derive(Debug)]
pub(crate) struct Recipe {
    pub graph: Graph,
    /// Their sums, end to end, are the rule's.
    pub tallies: Vec<Tally>,
    /// Passes the records that count for the rule.
    pub(super) counted: Test,
    /// Passes those too that lack only a field of the key.
    pub(super) counted_if_keyed: Test,
    /// Passes those too whose only flaw is a number that is too large.
    pub(super) wanted: Test,
    /// The nodes that are needed, each after its inputs.
    pub(super) steps: Vec<NodeId>,
    /// The record fields of a key, by index. It is empty unless the rule is keyed.
    pub(super) by: Vec<(usize, FieldKind)>,
    /// The fields that hold a metric's name.
    pub(super) name_fields: Vec<usize>,
    /// For each sum, a hash of what it adds up and of the fields that it is kept by.
    pub keys: Vec<u64>,
    pub meanings: Meanings,
    pub distinct: Option<Counted>,
}

impl Recipe {
    /// What one of the fields of the key holds.
    pub fn kind_in_key(&self, field: usize) -> Option<&FieldKind> {
        self.by.iter().find_map(|(index, kind)| (*index == field).then_some(kind))
    }

    pub fn new(
        mut graph: Graph,
        [counted, counted_if_keyed, wanted]: [Test; 3],
        tallies: Vec<Tally>,
        fields: &[Field],
        by: &[usize],
    ) -> Self {
        graph.partners.extend(tallies.iter().flat_map(|tally| tally.inputs()).map(|it| (counted.id(), it)));
        let tests = [counted.id(), counted_if_keyed.id()];
        let steps = graph.needed_by(tallies.iter().flat_map(|tally| tally.inputs()).chain(tests));
        let by_keys: Vec<i128> = by.iter().map(|&index| field_key(&fields[index])).collect();
        let keyed = |key: u64| match by {
            [] => key,
            _ => key_of("by", by_keys.iter().copied().chain([key.into()])),
        };
        let keys = tallies.iter().flat_map(|tally| tally.keys(&graph)).map(keyed).collect();
        let by_fields = by.iter().map(|&index| fields[index].clone()).collect();
        let meanings = Meanings::new(&graph, fields, counted, &tallies, by_fields);
        let by = by.iter().map(|&index| (index, fields[index].kind.clone())).collect();
        let name_fields = (0..fields.len()).filter(|&index| fields[index].path == "__name__").collect();
        Self {
            graph,
            tallies,
            counted,
            counted_if_keyed,
            wanted,
            steps,
            by,
            name_fields,
            keys,
            meanings,
            distinct: None,
        }
    }

    /// Has its second sum stand for a distinct count, so that no other sum passes for that.
    pub fn count_distinct(&mut self, counted: Counted, field: &Field) {
        let secret = i128::from_le_bytes(counted.secret.0);
        let parts = [self.keys[COUNT_SUM].into(), field_key(field), secret];
        self.keys[COUNT_SUM] = key_of("distinct", parts.into_iter());
        self.meanings.count_distinct(field, secret);
        self.distinct = Some(counted);
    }

    /// How many passes over a batch's columns it takes.
    pub fn passes(&self) -> usize {
        self.tallies.len() + self.steps.len()
    }
}
