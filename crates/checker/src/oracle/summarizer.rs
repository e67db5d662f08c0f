//! From records to sums.

use std::borrow::Cow;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use safezone_rules::sums::{Arithmetic, Node, Pattern, Tally};
use safezone_rules::{Batch, Decimal, FieldKind, GroupBy, Rule, RuleSet};

use super::{Key, distinct};

/// How many records are evaluated together. Their values then fit in the processor's cache.
const SLICE: usize = 128;

thread_local! {
    /// Room for the values of a slice. Most batches are so small that finding it anew would cost more than their sums.
    static COLUMNS: Cell<Vec<i128>> = const { Cell::new(Vec::new()) };
}

/// A batch, reduced to its sums.
///
/// Most edits of a configuration leave most of its sums as they were. What an earlier configuration has is not repeated.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Summary {
    /// Its pane under each configuration, end to end, then for each keyed rule the records that lack only a key, and then
    /// the sums of each distinct rule that has no keys.
    pub panes: Vec<i128>,
    /// For each keyed rule of each configuration, the sums of each key.
    pub groups: Vec<Vec<(Key, Vec<i128>)>>,
}

/// Turns a batch into the sums that a [`Ledger`](super::Ledger) keeps.
#[derive(Clone, Debug, Default)]
pub struct Summarizer {
    pub(super) configs: Vec<Arc<RuleSet>>,
    /// The configurations whose panes a summary has.
    panes: Vec<Arc<RuleSet>>,
    /// The keyed rules whose groups it has.
    keyed: Vec<KeyedRule>,
    /// The distinct rules that have no keys. Each is added up as if it had one.
    plain_distinct: Vec<KeyedRule>,
    /// For each rule of each configuration, what stands for it if it is a distinct one.
    twins: Vec<Vec<Option<Rule>>>,
}

impl Summarizer {
    /// For these configurations, which must all declare the same fields.
    pub fn new(sources: &[&str]) -> anyhow::Result<Self> {
        Self::with(sources, true)
    }

    pub(super) fn with(sources: &[&str], has_values: bool) -> anyhow::Result<Self> {
        let configs = sources.iter().map(|source| Ok(Arc::new(RuleSet::parse(source)?)));
        let configs: Vec<Arc<RuleSet>> = configs.collect::<anyhow::Result<_>>()?;
        anyhow::ensure!(
            configs.iter().all(|config| config.fields() == configs[0].fields()),
            "the oracle needs every configuration of a run to declare the same fields"
        );
        let (mut panes, mut keyed) = (Vec::<Arc<RuleSet>>::new(), Vec::<KeyedRule>::new());
        for config in &configs {
            if panes.iter().all(|earlier| earlier.definitions() != config.definitions()) {
                panes.push(config.clone());
            }
            let is_new = |rule: &Rule| rule.is_keyed() && !keyed.iter().any(|earlier| earlier.serves(rule));
            let new = config.rules().iter().enumerate().filter(|(_, rule)| is_new(rule));
            keyed.extend(new.map(|(index, _)| KeyedRule::new(config, index)).collect::<Vec<_>>());
        }
        let (mut plain_distinct, mut twins) = (Vec::<KeyedRule>::new(), Vec::new());
        for config in configs.iter().filter(|_| has_values) {
            twins.push(
                config
                    .rules()
                    .iter()
                    .map(|rule| distinct::twin_of(config, rule))
                    .collect::<Result<_, _>>()?,
            );
            for (index, rule) in
                config.rules().iter().enumerate().filter(|(_, it)| it.is_distinct() && !it.is_keyed())
            {
                if plain_distinct.iter().all(|earlier| !earlier.serves(rule)) {
                    plain_distinct.push(KeyedRule::new(config, index));
                }
            }
        }
        Ok(Self { configs, panes, keyed, plain_distinct, twins })
    }

    /// Adds a batch up.
    pub fn summarize(&self, batch: &Batch) -> Summary {
        let mut summary =
            Summary { panes: vec![0; self.keyless_index(self.keyed.len())], groups: Vec::new() };
        let mut start = 0;
        for config in &self.panes {
            add_to_pane(config, batch, &mut summary.panes[start..]);
            start += config.pane_keys().len();
        }
        for (rule, keyless) in self.keyed.iter().zip(&mut summary.panes[start..]) {
            summary.groups.push(rule.groups_of(batch, keyless));
        }
        for rule in &self.plain_distinct {
            let sums = rule.groups_of(batch, &mut 0).pop().map(|(_, sums)| sums);
            summary.panes.extend(sums.unwrap_or_else(|| vec![0; rule.dims()]));
        }
        summary
    }

    /// A rule of a configuration, with a window for each of the sums that it has here. `None` if it lacks those.
    pub(super) fn rule(&self, config: usize, index: usize) -> Option<&Rule> {
        let rule = &self.configs[config].rules()[index];
        if rule.is_distinct() { self.twins.get(config)?[index].as_ref() } else { Some(rule) }
    }

    /// Where the panes have the sums of a rule of a configuration, which is not keyed.
    pub(super) fn pane_indexes(&self, config: usize, rule: &Rule) -> Vec<usize> {
        let Some(nth) = self.plain_distinct.iter().position(|it| it.serves(rule)) else {
            return rule.pane_indexes.iter().map(|index| self.start_of(config) + index).collect();
        };
        let dims = self.plain_distinct[nth].dims();
        (self.keyless_index(self.keyed.len()) + nth * dims..).take(dims).collect()
    }

    /// Which of a summary's groups are those of a rule. `None` if it is not keyed.
    pub(super) fn series_of(&self, rule: &Rule) -> Option<usize> {
        let own = self.keyed.iter().position(|keyed| std::ptr::eq(keyed.rule(), rule));
        own.or_else(|| self.keyed.iter().position(|keyed| keyed.serves(rule)))
    }

    /// Where the panes count the records that lack a key for the keyed rule with this index.
    pub(super) fn keyless_index(&self, series: usize) -> usize {
        self.panes.iter().map(|config| config.pane_keys().len()).sum::<usize>() + series
    }

    /// Where a configuration's pane begins.
    fn start_of(&self, config: usize) -> usize {
        let before =
            self.panes.iter().take_while(|it| it.definitions() != self.configs[config].definitions());
        before.map(|config| config.pane_keys().len()).sum()
    }
}

/// A batch's pane, from the definitions of its sums, in plain 128-bit arithmetic.
pub fn pane_of(rules: &RuleSet, batch: &Batch) -> Vec<i128> {
    let mut pane = vec![0; rules.pane_keys().len()];
    add_to_pane(rules, batch, &mut pane);
    pane
}

/// A batch with each field's default written where the field is absent.
fn with_defaults<'a>(rules: &RuleSet, batch: &'a Batch) -> Cow<'a, Batch> {
    let mut batch = Cow::Borrowed(batch);
    for (index, field) in rules.fields().iter().enumerate() {
        let Some(default) = field.default() else { continue };
        let Batch { columns, dictionaries, .. } = batch.to_mut();
        dictionaries.resize(columns.len(), Default::default());
        let cell = default.cell.unwrap_or_else(|| dictionaries[index].push(&default.text));
        columns[index].iter_mut().filter(|it| **it == Batch::ABSENT).for_each(|it| *it = cell);
    }
    batch
}

fn add_to_pane(rules: &RuleSet, batch: &Batch, pane: &mut [i128]) {
    let (nodes, tallies) = rules.definitions();
    for_each_slice(nodes, &with_defaults(rules, batch), |_, values| {
        for (tally, start) in tallies {
            count(*tally, values, pane, (0..values.records).map(|place| (place, *start)));
        }
    });
}

/// A keyed rule, made ready to be added up.
#[derive(Clone, Debug)]
struct KeyedRule {
    config: Arc<RuleSet>,
    index: usize,
    /// The record fields in its `by`.
    fields: Vec<usize>,
    /// Its nodes, but that a record need not have those fields. So they also show which records lack only a key.
    nodes: Vec<Node>,
}

impl KeyedRule {
    fn new(config: &Arc<RuleSet>, index: usize) -> Self {
        let rule = &config.rules()[index];
        let fields: Vec<usize> = rule.by.iter().filter_map(GroupBy::field).collect();
        let waived = |node: &Node| match node {
            Node::Present(field) if fields.contains(field) => Node::Always,
            _ => node.clone(),
        };
        Self {
            config: config.clone(),
            index,
            nodes: rule.definition().0.iter().map(waived).collect(),
            fields,
        }
    }

    fn rule(&self) -> &Rule {
        &self.config.rules()[self.index]
    }

    /// Whether another rule has the same groups and sums.
    fn serves(&self, other: &Rule) -> bool {
        let counted = |rule: &Rule| rule.distinct().map(|it| it.field);
        self.rule().by == other.by
            && self.rule().definition() == other.definition()
            && counted(self.rule()) == counted(other)
    }

    fn dims(&self) -> usize {
        if self.rule().is_distinct() {
            distinct::FIRST_VALUE + distinct::VALUES
        } else {
            self.rule().windows.len()
        }
    }

    /// A batch's sums for each key. Adds to `keyless` the records that would count if they had a key.
    fn groups_of(&self, batch: &Batch, keyless: &mut i128) -> Vec<(Key, Vec<i128>)> {
        let batch = &*with_defaults(&self.config, batch);
        let ((_, tallies), dims) = (self.rule().definition(), self.dims());
        // Each key has a row of sums, and each record that counts is told where the row of its key begins.
        let (mut starts, mut sums, mut key) = (BTreeMap::<Vec<i64>, usize>::new(), Vec::new(), Vec::new());
        for_each_slice(&self.nodes, batch, |records, values| {
            let counts = |place: usize| tallies.iter().any(|tally| values.tests(*tally)[place] == 1);
            let mut rows = Vec::new();
            for (place, record) in records.clone().enumerate().filter(|(place, _)| counts(*place)) {
                key.clear();
                key.extend(self.fields.iter().map(|field| batch.columns[*field][record]));
                if key.contains(&Batch::ABSENT) {
                    *keyless += 1;
                    continue;
                }
                let next = starts.len() * dims;
                let start = starts.get(&key).copied();
                rows.push((place, start.unwrap_or_else(|| *starts.entry(key.clone()).or_insert(next))));
            }
            sums.resize(starts.len() * dims, 0);
            if let Some(counted) = self.rule().distinct() {
                let own = |(place, start): &(usize, usize)| {
                    (*place, start + distinct::place_of(batch.columns[counted.field][records.start + place]))
                };
                return count(
                    tallies[0],
                    values,
                    &mut sums,
                    rows.iter().copied().chain(rows.iter().map(own)),
                );
            }
            let mut first = 0;
            for tally in tallies {
                count(*tally, values, &mut sums, rows.iter().map(|(place, start)| (*place, start + first)));
                first += tally.sums();
            }
        });
        let text = |(&field, &value): (&usize, &i64)| match &self.config.fields()[field].kind {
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
        counted.map(|(key, sums)| (self.fields.iter().zip(&key).map(text).collect(), sums.to_vec())).collect()
    }
}

/// The values of some nodes for a slice of a batch's records: one column after another.
struct Values<'a> {
    records: usize,
    columns: &'a [i128],
    /// How many records each counts as; or none at all, if each counts as one.
    weights: &'a [u32],
}

impl Values<'_> {
    fn of(&self, node: usize) -> &[i128] {
        &self.columns[node * self.records..][..self.records]
    }

    /// 1 for each record that counts for a tally, and 0 for the others.
    fn tests(&self, tally: Tally) -> &[i128] {
        let (Tally::Count(test) | Tally::Total(test, _) | Tally::Histogram(test, ..) | Tally::Lines(test, _)) =
            tally;
        self.of(test.id())
    }
}

/// Evaluates every node for a few records at a time. A node at a time is several times faster than a record at a time.
fn for_each_slice(nodes: &[Node], batch: &Batch, mut visit: impl FnMut(Range<usize>, &Values)) {
    let mut columns = COLUMNS.take();
    columns.resize(columns.len().max(nodes.len() * SLICE), 0);
    for first in (0..batch.records).step_by(SLICE) {
        let slice = first..batch.records.min(first + SLICE);
        let (records, weights) = (slice.len(), batch.weights.get(slice.clone()).unwrap_or_default());
        for (index, node) in nodes.iter().enumerate() {
            let (before, rest) = columns.split_at_mut(index * records);
            evaluate(
                node,
                &Values { records, columns: before, weights },
                batch,
                slice.clone(),
                &mut rest[..records],
            );
        }
        visit(slice, &Values { records, columns: &columns, weights });
    }
    COLUMNS.set(columns);
}

/// Adds records to a tally. Each is given as its place in the slice, and where the tally's sums begin for it.
fn count(tally: Tally, values: &Values, sums: &mut [i128], records: impl Iterator<Item = (usize, usize)>) {
    let tests = values.tests(tally);
    let counted = records.filter(|(place, _)| tests[*place] == 1);
    let weight = |place: usize| values.weights.get(place).map_or(1, |weight| i128::from(*weight));
    match tally {
        Tally::Count(_) => counted.for_each(|(place, start)| sums[start] += weight(place)),
        Tally::Lines(_, term) => {
            counted.for_each(|(place, start)| sums[start] += values.of(term.id())[place])
        }
        Tally::Total(_, term) => {
            let terms = values.of(term.id());
            counted.for_each(|(place, start)| sums[start] += terms[place] * weight(place));
        }
        Tally::Histogram(_, term, _) => {
            let buckets = values.of(term.id());
            for (place, start) in counted {
                sums[start + usize::try_from(buckets[place]).expect("a bucket is an index")] += weight(place);
            }
        }
    }
}

/// One node's value for each of some records, given those of the nodes before it. A test is 1 or 0.
/// Arithmetic saturates only for a record that is too large to count.
fn evaluate(node: &Node, values: &Values, batch: &Batch, records: Range<usize>, out: &mut [i128]) {
    let field = |index: usize| batch.columns[index][records.clone()].iter().copied();
    let each = |node: usize| values.of(node).iter().copied();
    let pairs = |a: usize, b: usize| each(a).zip(each(b));
    match *node {
        Node::Field(index) => {
            write(out, field(index).map(|it| if it == Batch::ABSENT { 0 } else { i128::from(it) }))
        }
        Node::Constant(constant) => out.fill(constant),
        Node::Arithmetic(Arithmetic::Add, a, b) => write(out, pairs(a, b).map(|(a, b)| a.saturating_add(b))),
        Node::Arithmetic(Arithmetic::Subtract, a, b) => {
            write(out, pairs(a, b).map(|(a, b)| a.saturating_sub(b)))
        }
        Node::Arithmetic(Arithmetic::Multiply, a, b) => write(out, pairs(a, b).map(|(a, b)| product(a, b))),
        Node::Arithmetic(Arithmetic::Min, a, b) | Node::And(a, b) => {
            write(out, pairs(a, b).map(|(a, b)| a.min(b)))
        }
        Node::Arithmetic(Arithmetic::Max, a, b) | Node::Or(a, b) => {
            write(out, pairs(a, b).map(|(a, b)| a.max(b)))
        }
        Node::Indicator(test) => write(out, each(test)),
        Node::Bucket(term, ref bounds) => {
            write(out, each(term).map(|term| bounds.iter().filter(|bound| **bound < term).count() as i128));
        }
        Node::Always => out.fill(1),
        Node::Present(index) => write(out, field(index).map(|it| i128::from(it != Batch::ABSENT))),
        Node::Within(term, least, most) => {
            write(out, each(term).map(|it| i128::from((least..=most).contains(&it))))
        }
        Node::Matches(index, ref pattern) => {
            let matches =
                |value| batch.dictionary(index).get(value).is_some_and(|text| passes(pattern, text));
            write(out, field(index).map(|it| i128::from(matches(it))));
        }
        Node::Not(test) => write(out, each(test).map(|test| 1 - test)),
    }
}

fn write(out: &mut [i128], values: impl Iterator<Item = i128>) {
    out.iter_mut().zip(values).for_each(|(out, value)| *out = value);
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
