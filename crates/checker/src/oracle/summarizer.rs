//! From records to sums.

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_rules::sums::{Arithmetic, Node, Pattern, Tally};
use safezone_rules::{Batch, Decimal, FieldKind, GroupBy, Rule, RuleSet};

use super::Key;

/// A batch, reduced to its sums.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Summary {
    /// Its pane under each configuration, end to end.
    pub panes: Vec<i128>,
    /// For each keyed rule of each configuration, the sums of each key.
    pub groups: Vec<Vec<(Key, Vec<i128>)>>,
}

/// Turns a batch into the sums that a [`Ledger`](super::Ledger) keeps.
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

    /// Adds a batch up.
    pub fn summarize(&self, batch: &Batch) -> Summary {
        Summary {
            panes: self.configs.iter().flat_map(|config| pane_of(config, batch)).collect(),
            groups: self.keyed_rules().map(|(config, rule)| groups_of(config, rule, batch)).collect(),
        }
    }

    /// The keyed rules of all configurations, in order.
    pub(super) fn keyed_rules(&self) -> impl Iterator<Item = (&RuleSet, &Rule)> {
        let rules =
            self.configs.iter().flat_map(|config| config.rules().iter().map(move |rule| (&**config, rule)));
        rules.filter(|(_, rule)| rule.is_keyed())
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
        evaluate_all(nodes, &mut values, batch, record);
        tallies.iter().for_each(|(tally, start)| count(*tally, &values, &mut pane[*start..]));
    }
    pane
}

/// A batch's sums for each key of a keyed rule.
fn groups_of(rules: &RuleSet, rule: &Rule, batch: &Batch) -> Vec<(Key, Vec<i128>)> {
    let (nodes, tallies) = rule.definition();
    let fields: Vec<usize> = rule.by.iter().filter_map(GroupBy::field).collect();
    let (mut values, mut groups) = (vec![0; nodes.len()], BTreeMap::<Vec<i64>, Vec<i128>>::new());
    for record in 0..batch.records {
        evaluate_all(nodes, &mut values, batch, record);
        let key = fields.iter().map(|field| batch.columns[*field][record]).collect();
        let mut sums = &mut groups.entry(key).or_insert_with(|| vec![0; rule.windows.len()])[..];
        for tally in tallies {
            count(*tally, &values, sums);
            sums = &mut sums[tally.sums()..];
        }
    }
    let text = |(&field, &value): (&usize, &i64)| match &rules.fields()[field].kind {
        FieldKind::String => batch.dictionary(field).get(value).unwrap_or_default().to_owned(),
        FieldKind::Category { values } => usize::try_from(value)
            .ok()
            .and_then(|index| values.get(index))
            .map_or("other", String::as_str)
            .to_owned(),
        FieldKind::Number { decimals } => Decimal { units: value, decimals: *decimals }.to_string(),
    };
    let counted = groups.into_iter().filter(|(_, sums)| sums.iter().any(|sum| *sum != 0));
    counted.map(|(key, sums)| (fields.iter().zip(&key).map(text).collect(), sums)).collect()
}

/// Adds one record, given its nodes' values, to the sums that begin with a tally's own.
fn count(tally: Tally, values: &[i128], sums: &mut [i128]) {
    match tally {
        Tally::Count(test) => sums[0] += values[test.id()],
        Tally::Total(test, term) => sums[0] += values[test.id()] * values[term.id()],
        Tally::Histogram(test, term, _) => {
            sums[usize::try_from(values[term.id()]).expect("a bucket is an index")] += values[test.id()]
        }
    }
}

fn evaluate_all(nodes: &[Node], values: &mut [i128], batch: &Batch, record: usize) {
    for (id, node) in nodes.iter().enumerate() {
        values[id] = evaluate(node, values, batch, record);
    }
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
