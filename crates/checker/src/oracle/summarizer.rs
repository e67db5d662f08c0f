//! From records to sums.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use safezone_rules::sums::{Arithmetic, Node, Pattern, Tally};
use safezone_rules::{Batch, Decimal, FieldKind, GroupBy, Rule, RuleSet};

use super::Key;

/// How many records are evaluated together. Their values then fit in the processor's cache.
const SLICE: usize = 128;

/// A batch, reduced to its sums.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Summary {
    /// Its pane under each configuration, end to end, and then for each keyed rule the records that lack only a key.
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
        // Most edits of a configuration leave most of its sums as they were, and those are added up once.
        let panes = once_each(
            &self.configs,
            |a, b| a.definitions() == b.definitions(),
            |config| pane_of(config, batch),
        );
        let groups = once_each(
            &self.keyed_rules().collect::<Vec<_>>(),
            |(_, a), (_, b)| a.by == b.by && a.definition() == b.definition(),
            |(config, rule)| groups_of(config, rule, batch),
        );
        let keyless = self.keyed_rules().map(|(_, rule)| count_keyless(rule, batch));
        Summary { panes: panes.into_iter().flatten().chain(keyless).collect(), groups }
    }

    /// The keyed rules of all configurations, in order.
    pub(super) fn keyed_rules(&self) -> impl Iterator<Item = (&RuleSet, &Rule)> {
        let rules =
            self.configs.iter().flat_map(|config| config.rules().iter().map(move |rule| (&**config, rule)));
        rules.filter(|(_, rule)| rule.is_keyed())
    }

    /// Where the panes count the records that lack a key for the keyed rule with this index.
    pub(super) fn keyless_index(&self, series: usize) -> usize {
        self.start_of(self.configs.len()) + series
    }

    /// Where a configuration's pane begins.
    pub(super) fn start_of(&self, config: usize) -> usize {
        self.configs[..config].iter().map(|config| config.pane_keys().len()).sum()
    }
}

/// A result for each item, which is copied from an earlier item that is the same.
fn once_each<T, R: Clone>(items: &[T], is_same: impl Fn(&T, &T) -> bool, work: impl Fn(&T) -> R) -> Vec<R> {
    let mut results = Vec::<R>::with_capacity(items.len());
    for item in items {
        let earlier = items.iter().zip(&results).find(|(earlier, _)| is_same(earlier, item));
        results.push(earlier.map_or_else(|| work(item), |(_, result)| result.clone()));
    }
    results
}

/// A batch's pane, from the definitions of its sums, in plain 128-bit arithmetic.
pub fn pane_of(rules: &RuleSet, batch: &Batch) -> Vec<i128> {
    let (nodes, tallies) = rules.definitions();
    let mut pane = vec![0; rules.pane_keys().len()];
    for_each_slice(nodes, batch, |_, values| {
        tallies.iter().for_each(|(tally, start)| count(*tally, values, &mut pane, |_| *start));
    });
    pane
}

/// A batch's sums for each key of a keyed rule.
fn groups_of(rules: &RuleSet, rule: &Rule, batch: &Batch) -> Vec<(Key, Vec<i128>)> {
    let ((nodes, tallies), dims) = (rule.definition(), rule.windows.len());
    let fields: Vec<usize> = rule.by.iter().filter_map(GroupBy::field).collect();
    // Each key has a row of sums, and each record is told where the row of its key begins.
    let (mut starts, mut sums, mut key) = (BTreeMap::<Vec<i64>, usize>::new(), Vec::new(), Vec::new());
    for_each_slice(nodes, batch, |records, values| {
        let row_of = |record: usize| {
            key.clear();
            key.extend(fields.iter().map(|field| batch.columns[*field][record]));
            starts.get(&key).copied().unwrap_or_else(|| {
                let start = starts.len() * dims;
                starts.insert(key.clone(), start);
                start
            })
        };
        let (rows, mut first): (Vec<usize>, _) = (records.map(row_of).collect(), 0);
        sums.resize(starts.len() * dims, 0);
        for tally in tallies {
            count(*tally, values, &mut sums, |record| rows[record] + first);
            first += tally.sums();
        }
    });
    let text = |(&field, &value): (&usize, &i64)| match &rules.fields()[field].kind {
        FieldKind::String => batch.dictionary(field).get(value).unwrap_or_default().to_owned(),
        FieldKind::Category { values } => usize::try_from(value)
            .ok()
            .and_then(|index| values.get(index))
            .map_or("other", String::as_str)
            .to_owned(),
        FieldKind::Number { decimals } => Decimal { units: value, decimals: *decimals }.to_string(),
    };
    let groups = starts.into_iter().map(|(key, start)| (key, &sums[start..][..dims]));
    let counted = groups.filter(|(_, sums)| sums.iter().any(|sum| *sum != 0));
    counted.map(|(key, sums)| (fields.iter().zip(&key).map(text).collect(), sums.to_vec())).collect()
}

/// How many of a batch's records would count for a keyed rule, if they had the fields in its `by`.
fn count_keyless(rule: &Rule, batch: &Batch) -> i128 {
    let (nodes, tallies) = rule.definition();
    let fields: Vec<usize> = rule.by.iter().filter_map(GroupBy::field).collect();
    if !fields.iter().any(|field| batch.columns[*field].contains(&Batch::ABSENT)) {
        return 0;
    }
    let waived = |node: &Node| match node {
        Node::Present(field) if fields.contains(field) => Node::Always,
        _ => node.clone(),
    };
    let mut count = 0;
    for_each_slice(&nodes.iter().map(waived).collect::<Vec<_>>(), batch, |records, values| {
        for (place, record) in records.enumerate() {
            let passes =
                |(Tally::Count(test) | Tally::Total(test, _) | Tally::Histogram(test, ..)): &Tally| {
                    values.of(test.id())[place] == 1
                };
            let lacks_key = fields.iter().any(|field| batch.columns[*field][record] == Batch::ABSENT);
            count += i128::from(lacks_key && tallies.iter().any(passes));
        }
    });
    count
}

/// The values of some nodes for a slice of a batch's records: one column after another.
struct Values {
    records: usize,
    columns: Vec<i128>,
}

impl Values {
    fn of(&self, node: usize) -> &[i128] {
        &self.columns[node * self.records..][..self.records]
    }
}

/// Evaluates every node for a few records at a time. A node at a time is several times faster than a record at a time.
fn for_each_slice(nodes: &[Node], batch: &Batch, mut visit: impl FnMut(Range<usize>, &Values)) {
    let mut values =
        Values { records: 0, columns: Vec::with_capacity(nodes.len() * SLICE.min(batch.records)) };
    let mut column = Vec::with_capacity(SLICE.min(batch.records));
    for first in (0..batch.records).step_by(SLICE) {
        let records = first..batch.records.min(first + SLICE);
        values.records = records.len();
        values.columns.clear();
        for node in nodes {
            evaluate(node, &values, batch, records.clone(), &mut column);
            values.columns.append(&mut column);
        }
        visit(records, &values);
    }
}

/// Adds records to a tally. `start_of` says where, for each record, the tally's sums begin.
fn count(tally: Tally, values: &Values, sums: &mut [i128], start_of: impl Fn(usize) -> usize) {
    let (Tally::Count(test) | Tally::Total(test, _) | Tally::Histogram(test, ..)) = tally;
    let tests = values.of(test.id()).iter().enumerate();
    match tally {
        Tally::Count(_) => tests.for_each(|(record, test)| sums[start_of(record)] += test),
        Tally::Total(_, term) => {
            let counted = tests.zip(values.of(term.id())).filter(|((_, test), _)| **test == 1);
            counted.for_each(|((record, _), term)| sums[start_of(record)] += term);
        }
        Tally::Histogram(_, term, _) => {
            for ((record, test), bucket) in tests.zip(values.of(term.id())) {
                sums[start_of(record) + usize::try_from(*bucket).expect("a bucket is an index")] += test;
            }
        }
    }
}

/// One node's value for each of some records, given those of the nodes before it. A test is 1 or 0.
/// Arithmetic saturates only for a record that is too large to count.
fn evaluate(node: &Node, values: &Values, batch: &Batch, records: Range<usize>, out: &mut Vec<i128>) {
    let field = |index: usize| batch.columns[index][records.clone()].iter().copied();
    let each = |node: usize| values.of(node).iter().copied();
    let pairs = |a: usize, b: usize| each(a).zip(each(b));
    match *node {
        Node::Field(index) => {
            out.extend(field(index).map(|it| if it == Batch::ABSENT { 0 } else { i128::from(it) }))
        }
        Node::Constant(constant) => out.resize(records.len(), constant),
        Node::Arithmetic(Arithmetic::Add, a, b) => out.extend(pairs(a, b).map(|(a, b)| a.saturating_add(b))),
        Node::Arithmetic(Arithmetic::Subtract, a, b) => {
            out.extend(pairs(a, b).map(|(a, b)| a.saturating_sub(b)))
        }
        Node::Arithmetic(Arithmetic::Multiply, a, b) => out.extend(pairs(a, b).map(|(a, b)| product(a, b))),
        Node::Arithmetic(Arithmetic::Min, a, b) | Node::And(a, b) => {
            out.extend(pairs(a, b).map(|(a, b)| a.min(b)))
        }
        Node::Arithmetic(Arithmetic::Max, a, b) | Node::Or(a, b) => {
            out.extend(pairs(a, b).map(|(a, b)| a.max(b)))
        }
        Node::Indicator(test) => out.extend(each(test)),
        Node::Bucket(term, ref bounds) => {
            out.extend(each(term).map(|term| bounds.iter().filter(|bound| **bound < term).count() as i128));
        }
        Node::Always => out.resize(records.len(), 1),
        Node::Present(index) => out.extend(field(index).map(|it| i128::from(it != Batch::ABSENT))),
        Node::Within(term, least, most) => {
            out.extend(each(term).map(|it| i128::from((least..=most).contains(&it))))
        }
        Node::Matches(index, ref pattern) => {
            let matches =
                |value| batch.dictionary(index).get(value).is_some_and(|text| passes(pattern, text));
            out.extend(field(index).map(|it| i128::from(matches(it))));
        }
        Node::Not(test) => out.extend(each(test).map(|test| 1 - test)),
    }
}

/// Looking for an overflow is slow, and the product of two 64-bit numbers has none.
fn product(a: i128, b: i128) -> i128 {
    match (i64::try_from(a), i64::try_from(b)) {
        (Ok(a), Ok(b)) => i128::from(a) * i128::from(b),
        _ => a.saturating_mul(b),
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
