//! From records to sums.

use std::sync::Arc;

use safezone_rules::sums::{Arithmetic, Node, Pattern, Tally};
use safezone_rules::{Batch, RuleSet};

/// Turns a batch into the sums that a [`Ledger`](super::Ledger) keeps: a pane for each configuration.
#[derive(Clone, Debug, Default)]
pub struct Summarizer {
    pub(super) configs: Vec<Arc<RuleSet>>,
}

impl Summarizer {
    /// For these configurations, which must all declare the same fields.
    pub fn new(sources: &[&str]) -> anyhow::Result<Self> {
        let configs = sources.iter().map(|source| Ok(Arc::new(RuleSet::parse(source)?)));
        let configs: Vec<Arc<RuleSet>> = configs.collect::<anyhow::Result<_>>()?;
        anyhow::ensure!(
            configs.iter().all(|config| config.fields() == configs[0].fields()),
            "the oracle needs every configuration of a run to declare the same fields"
        );
        Ok(Self { configs })
    }

    /// A batch's sums: its pane under each configuration, end to end.
    pub fn sums(&self, batch: &Batch) -> Vec<i128> {
        self.configs.iter().flat_map(|config| pane_of(config, batch)).collect()
    }

    /// Where a configuration's pane begins.
    pub(super) fn start_of(&self, config: usize) -> usize {
        self.configs[..config].iter().map(|config| config.pane_keys().len()).sum()
    }
}

/// A batch's pane, from the definitions of its sums, in plain 128-bit arithmetic.
pub fn pane_of(rules: &RuleSet, batch: &Batch) -> Vec<i128> {
    let (nodes, tallies) = rules.definitions();
    let mut pane = vec![0; rules.pane_keys().len()];
    let mut values = vec![0; nodes.len()];
    for record in 0..batch.records {
        for (id, node) in nodes.iter().enumerate() {
            values[id] = evaluate(node, &values, batch, record);
        }
        for (tally, start) in tallies {
            match *tally {
                Tally::Count(test) => pane[*start] += values[test.id()],
                Tally::Total(test, term) => pane[*start] += values[test.id()] * values[term.id()],
                Tally::Histogram(test, term, _) => {
                    pane[start + values[term.id()] as usize] += values[test.id()]
                }
            }
        }
    }
    pane
}

/// One node's value for one record, given those of the nodes before it. A test is 1 or 0.
/// Arithmetic saturates only for a record that is too large to count.
fn evaluate(node: &Node, values: &[i128], batch: &Batch, record: usize) -> i128 {
    let field = |index: usize| batch.columns[index][record];
    match *node {
        Node::Field(index) if field(index) == Batch::ABSENT => 0,
        Node::Field(index) => field(index).into(),
        Node::Constant(constant) => constant,
        Node::Arithmetic(Arithmetic::Add, a, b) => values[a].saturating_add(values[b]),
        Node::Arithmetic(Arithmetic::Subtract, a, b) => values[a].saturating_sub(values[b]),
        Node::Arithmetic(Arithmetic::Multiply, a, b) => values[a].saturating_mul(values[b]),
        Node::Arithmetic(Arithmetic::Min, a, b) | Node::And(a, b) => values[a].min(values[b]),
        Node::Arithmetic(Arithmetic::Max, a, b) | Node::Or(a, b) => values[a].max(values[b]),
        Node::Indicator(test) => values[test],
        Node::Bucket(term, ref bounds) => {
            bounds.iter().filter(|bound| **bound < values[term]).count() as i128
        }
        Node::Always => 1,
        Node::Present(index) => (field(index) != Batch::ABSENT).into(),
        Node::Within(term, least, most) => (least..=most).contains(&values[term]).into(),
        Node::Matches(index, ref pattern) => {
            batch.dictionary(index).get(field(index)).is_some_and(|text| passes(pattern, text)).into()
        }
        Node::Not(test) => 1 - values[test],
    }
}

/// Regular expressions are left to the `regex` crate, as they are in the product.
fn passes(pattern: &Pattern, text: &str) -> bool {
    match pattern {
        Pattern::OneOf(values) => values.iter().any(|value| value == text),
        Pattern::Prefix(prefix) => text.get(..prefix.len()) == Some(prefix),
        Pattern::Regex(_) => pattern.matches(text),
    }
}
