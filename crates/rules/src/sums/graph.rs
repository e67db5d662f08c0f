//! What is computed for each record: integer terms and true-or-false tests, each distinct one held once.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use xxhash_rust::xxh3::xxh3_64;

use super::filled::{Defaults, Filled};
use crate::pattern::Pattern;
use crate::{Batch, Field, FieldKind};

/// A node's place in its graph. It is above the places of the node's inputs.
pub type NodeId = usize;

/// A node that gives each record an integer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Term(pub(super) NodeId);

/// A node that each record passes or fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Test(pub(super) NodeId);

impl Term {
    /// Its place in the graph.
    pub fn id(self) -> NodeId {
        self.0
    }
}

impl Test {
    /// Its place in the graph.
    pub fn id(self) -> NodeId {
        self.0
    }
}

/// An operation on two integers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "the names say it all")]
pub enum Arithmetic {
    Add,
    Subtract,
    Multiply,
    Min,
    Max,
}

impl Arithmetic {
    pub(super) fn name(self) -> &'static str {
        match self {
            Self::Add => "add",
            Self::Subtract => "subtract",
            Self::Multiply => "multiply",
            Self::Min => "min",
            Self::Max => "max",
        }
    }

    fn fold(self, a: i128, b: i128) -> Option<i128> {
        match self {
            Self::Add => a.checked_add(b),
            Self::Subtract => a.checked_sub(b),
            Self::Multiply => a.checked_mul(b),
            Self::Min => Some(a.min(b)),
            Self::Max => Some(a.max(b)),
        }
    }
}

/// One thing that is computed for each record. The first five are terms, and the rest are tests.
///
/// A record that lacks a field with a default has that default.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Node {
    /// A field's value, or 0 where it is absent.
    Field(usize),
    /// The same for every record.
    Constant(i128),
    /// An operation on two terms.
    Arithmetic(Arithmetic, NodeId, NodeId),
    /// 1 where the test passes, and 0 elsewhere.
    Indicator(NodeId),
    /// How many of the rising bounds are below the term.
    Bucket(NodeId, Vec<i128>),
    /// Every record passes.
    Always,
    /// Whether the record has this field.
    Present(usize),
    /// Whether the term lies between the two ends, inclusive.
    Within(NodeId, i128, i128),
    /// Whether the record has this string field, with a text that passes.
    Matches(usize, Pattern),
    /// Whether the test fails.
    Not(NodeId),
    /// Whether both tests pass.
    And(NodeId, NodeId),
    /// Whether either test passes.
    Or(NodeId, NodeId),
}

impl Node {
    pub(super) fn inputs(&self) -> impl Iterator<Item = NodeId> {
        let inputs = match *self {
            Self::Field(_) | Self::Constant(_) | Self::Always | Self::Present(_) | Self::Matches(..) => {
                [None, None]
            }
            Self::Indicator(a) | Self::Bucket(a, _) | Self::Within(a, ..) | Self::Not(a) => [Some(a), None],
            Self::Arithmetic(_, a, b) | Self::And(a, b) | Self::Or(a, b) => [Some(a), Some(b)],
        };
        inputs.into_iter().flatten()
    }

    /// The same node in another graph, given the place there of each of its inputs.
    fn moved(&self, places: &[NodeId]) -> Self {
        let mut node = self.clone();
        match &mut node {
            Self::Field(_) | Self::Constant(_) | Self::Always | Self::Present(_) | Self::Matches(..) => {}
            Self::Indicator(a) | Self::Bucket(a, _) | Self::Within(a, ..) | Self::Not(a) => *a = places[*a],
            Self::Arithmetic(_, a, b) | Self::And(a, b) | Self::Or(a, b) => {
                (*a, *b) = (places[*a], places[*b])
            }
        }
        node
    }
}

#[derive(Debug, Default)]
pub(crate) struct Graph {
    pub nodes: Vec<Node>,
    /// For each node, a hash of what it computes. Unlike its place, it does not depend on the other rules.
    keys: Vec<u64>,
    places: BTreeMap<Node, NodeId>,
    defaults: Defaults,
    /// The fields that it reads and that a series need not have, so that no batch of series is passed over for lack of one.
    loose_fields: BTreeSet<usize>,
    /// Pairs of a rule's test of which records count, and a node of one of its sums. What is meant for one sum counts for all.
    pub(super) partners: BTreeSet<(NodeId, NodeId)>,
}

impl Graph {
    /// A batch as this graph's nodes read it.
    pub(super) fn fill<'a>(&'a self, batch: &'a Batch) -> Filled<'a> {
        Filled::new(batch, &self.defaults, batch.is_beside_a_log.then(|| self.meant_for(batch)))
    }

    /// For each node, whether it reads a field that the series of a batch have, or belongs to a rule that does.
    fn meant_for(&self, batch: &Batch) -> Vec<bool> {
        let mut is_meant = Vec::<bool>::with_capacity(self.nodes.len());
        for node in &self.nodes {
            is_meant.push(match node {
                Node::Field(field) | Node::Present(field) | Node::Matches(field, _) => {
                    self.loose_fields.contains(field) || batch.has(*field)
                }
                _ => node.inputs().any(|input| is_meant[input]),
            });
        }
        for &(counted, node) in &self.partners {
            is_meant[counted] |= is_meant[node];
        }
        is_meant
    }

    /// Notes that a node reads this field, and gives the field's key.
    fn read(&mut self, index: usize, field: &Field) -> i128 {
        self.defaults.extend(field.default().map(|default| (index, default.clone())));
        self.loose_fields.extend(field.can_tell_a_series().then_some(index));
        field_key(field)
    }

    pub fn field(&mut self, index: usize, field: &Field) -> Term {
        let key = self.read(index, field);
        Term(self.intern(Node::Field(index), "field", [key]))
    }

    pub fn constant(&mut self, value: i128) -> Term {
        Term(self.intern(Node::Constant(value), "constant", [value]))
    }

    pub fn arithmetic(&mut self, operation: Arithmetic, a: Term, b: Term) -> Term {
        let constants = (self.as_constant(a), self.as_constant(b));
        if let Some(value) = constants.0.zip(constants.1).and_then(|(a, b)| operation.fold(a, b)) {
            return self.constant(value);
        }
        let (a, b) = match (operation, constants) {
            (Arithmetic::Multiply, (Some(1), _)) => return b,
            (Arithmetic::Multiply, (_, Some(1))) => return a,
            (Arithmetic::Subtract, _) => (a.0, b.0),
            _ => self.in_order(a.0, b.0),
        };
        Term(self.intern(Node::Arithmetic(operation, a, b), operation.name(), []))
    }

    pub fn indicator(&mut self, test: Test) -> Term {
        Term(self.intern(Node::Indicator(test.0), "indicator", []))
    }

    pub fn bucket(&mut self, term: Term, bounds: Vec<i128>) -> Term {
        Term(self.intern(Node::Bucket(term.0, bounds.clone()), "bucket", bounds))
    }

    pub fn always(&mut self) -> Test {
        Test(self.intern(Node::Always, "always", []))
    }

    pub fn present(&mut self, index: usize, field: &Field) -> Test {
        let key = self.read(index, field);
        Test(self.intern(Node::Present(index), "present", [key]))
    }

    pub fn within(&mut self, term: Term, range: RangeInclusive<i128>) -> Test {
        let (low, high) = range.into_inner();
        Test(self.intern(Node::Within(term.0, low, high), "within", [low, high]))
    }

    pub fn matches(&mut self, index: usize, field: &Field, pattern: Pattern) -> Test {
        let (kind, texts) = pattern.parts();
        let details: Vec<i128> = texts.into_iter().map(text_key).chain([self.read(index, field)]).collect();
        Test(self.intern(Node::Matches(index, pattern), kind, details))
    }

    pub fn not(&mut self, test: Test) -> Test {
        Test(self.intern(Node::Not(test.0), "not", []))
    }

    pub fn and(&mut self, a: Test, b: Test) -> Test {
        match (&self.nodes[a.0], &self.nodes[b.0]) {
            (Node::Always, _) => b,
            (_, Node::Always) => a,
            _ => {
                let (a, b) = self.in_order(a.0, b.0);
                Test(self.intern(Node::And(a, b), "and", []))
            }
        }
    }

    pub fn or(&mut self, a: Test, b: Test) -> Test {
        let (a, b) = self.in_order(a.0, b.0);
        Test(self.intern(Node::Or(a, b), "or", []))
    }

    pub fn as_constant(&self, term: Term) -> Option<i128> {
        if let Node::Constant(value) = self.nodes[term.0] { Some(value) } else { None }
    }

    pub(super) fn as_indicator(&self, term: Term) -> Option<Test> {
        if let Node::Indicator(test) = self.nodes[term.0] { Some(Test(test)) } else { None }
    }

    pub(super) fn key(&self, id: NodeId) -> u64 {
        self.keys[id]
    }

    /// The `roots` and everything that they are computed from, each after its inputs.
    pub(crate) fn needed_by(&self, roots: impl Iterator<Item = NodeId>) -> Vec<NodeId> {
        let mut needed = vec![false; self.nodes.len()];
        roots.for_each(|root| needed[root] = true);
        for (id, node) in self.nodes.iter().enumerate().rev() {
            if needed[id] {
                node.inputs().for_each(|input| needed[input] = true);
            }
        }
        (0..self.nodes.len()).filter(|&id| needed[id]).collect()
    }

    /// Adds the nodes `steps` of another graph, and returns the place here of each, by its place there.
    pub(super) fn import(&mut self, other: &Self, steps: &[NodeId]) -> Vec<NodeId> {
        self.defaults.extend(other.defaults.clone());
        self.loose_fields.extend(&other.loose_fields);
        let mut places = vec![0; other.nodes.len()];
        for &id in steps {
            places[id] = self.insert(other.nodes[id].moved(&places), other.keys[id]);
        }
        self.partners.extend(other.partners.iter().map(|&(counted, node)| (places[counted], places[node])));
        places
    }

    /// Orders the operands of an operation that commutes, so that `x * y` and `y * x` are one node.
    fn in_order(&self, a: NodeId, b: NodeId) -> (NodeId, NodeId) {
        if self.keys[a] <= self.keys[b] { (a, b) } else { (b, a) }
    }

    fn intern(&mut self, node: Node, kind: &str, details: impl IntoIterator<Item = i128>) -> NodeId {
        let key = key_of(kind, node.inputs().map(|input| i128::from(self.keys[input])).chain(details));
        self.insert(node, key)
    }

    fn insert(&mut self, node: Node, key: u64) -> NodeId {
        *self.places.entry(node).or_insert_with_key(|node| {
            self.keys.push(key);
            self.nodes.push(node.clone());
            self.nodes.len() - 1
        })
    }
}

/// Keys outlive a process, so they are hashes of bytes that are spelled out here.
pub(super) fn key_of(kind: &str, parts: impl Iterator<Item = i128>) -> u64 {
    let bytes: Vec<u8> = kind.bytes().chain([0]).chain(parts.flat_map(i128::to_le_bytes)).collect();
    xxh3_64(&bytes)
}

pub(super) fn text_key(text: &str) -> i128 {
    xxh3_64(text.as_bytes()).into()
}

/// Stands for a field's name and its default.
pub(super) fn name_key(field: &Field) -> i128 {
    let name = text_key(&field.name);
    field
        .default()
        .map_or(name, |default| key_of("default", [name, text_key(&default.text)].into_iter()).into())
}

/// Covers all that gives a column's integers their meaning.
pub(super) fn field_key(field: &Field) -> i128 {
    let hash = |text: &String| text_key(text);
    let name = std::iter::once(name_key(field));
    i128::from(match &field.kind {
        FieldKind::Number { decimals } => key_of("number", name.chain([i128::from(*decimals)])),
        FieldKind::Category { values } => key_of("category", name.chain(values.iter().map(hash))),
        FieldKind::String => key_of("string", name),
    })
}
