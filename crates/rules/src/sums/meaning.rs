//! Which of the sums that a site kept before an edit make up those of the edited rule.
//!
//! A sum's key covers a category's whole list of values, because that list gives a column's integers their meaning, and
//! keys are stored, so they cannot change. Its **meaning** covers only what it says about the records: `origin == 'east'`
//! means the same whichever other values are listed.

use std::collections::BTreeSet;

use super::graph::{Arithmetic, key_of, name_key, text_key};
use super::{Graph, Node, NodeId, Tally, Test};
use crate::pattern::Pattern;
use crate::{Field, FieldKind, GroupKey};

/// What one rule's sums say about the records.
#[derive(Debug)]
pub(crate) struct Meanings {
    /// Stands for which records count.
    pub counted: u64,
    tallies: Vec<TallyMeaning>,
    by: Vec<Field>,
    /// The names of the strings that it reads, and of the categories that list a number. Such a category takes `504, 502`
    /// and `502.0` for `502`, and a string does not.
    strings: BTreeSet<String>,
    categories_of_numbers: BTreeSet<String>,
}

#[derive(Debug)]
struct TallyMeaning {
    hash: u64,
    /// The place of its first sum among the rule's, and how many it has.
    first: usize,
    sums: usize,
    /// If it has a sum for each value of a category and one for "other": the field's name, and the values.
    category: Option<(String, Vec<String>)>,
}

/// How to get a rule's sums from older ones.
#[derive(Clone, Debug, Default)]
pub struct Derivation {
    /// Each pair is one of the rule's sums, and an older sum that is part of it.
    pub parts: Vec<(usize, usize)>,
    /// An older count of "other" whose records may have a newly listed value, and the name of that field. The rule's
    /// sums are whole only while this count is zero.
    pub unsure: Option<(usize, String)>,
}

/// How to get a rule's keys from those of an older rule that is grouped by the same fields.
#[derive(Clone, Debug)]
pub struct KeyTranslation<'a> {
    old: &'a [Field],
    new: &'a [Field],
}

impl Meanings {
    pub fn new(graph: &Graph, fields: &[Field], counted: Test, tallies: &[Tally], by: Vec<Field>) -> Self {
        let nodes = node_meanings(graph, fields);
        let mut next = 0;
        let of_tally = |&tally: &Tally| {
            let category = match tally {
                Tally::Histogram(_, term, _) => category_at(graph, fields, term.id()),
                _ => None,
            };
            let first = next;
            next += tally.sums();
            TallyMeaning {
                hash: key_of(tally.kind(), tally.inputs().map(|id| nodes[id].into())),
                first,
                sums: tally.sums(),
                category: category.map(|(name, values)| (name.into(), values.into())),
            }
        };
        let read = graph.nodes.iter().filter_map(|node| match node {
            Node::Field(index) | Node::Matches(index, _) => Some(&fields[*index]),
            _ => None,
        });
        let names = |is_wanted: fn(&FieldKind) -> bool| {
            read.clone()
                .chain(&by)
                .filter(|field| is_wanted(&field.kind))
                .map(|field| field.name.clone())
                .collect()
        };
        let (strings, categories_of_numbers) =
            (names(|kind| *kind == FieldKind::String), names(lists_a_number));
        Self {
            counted: nodes[counted.id()],
            tallies: tallies.iter().map(of_tally).collect(),
            by,
            strings,
            categories_of_numbers,
        }
    }

    /// Its last sum is the count of a field's values, which are hashed with this secret.
    pub fn count_distinct(&mut self, field: &Field, secret: i128) {
        let values = if let FieldKind::Category { values } = &field.kind { &values[..] } else { &[] };
        let values: BTreeSet<i128> = values.iter().map(|value| text_key(value)).collect();
        if let Some(last) = self.tallies.last_mut() {
            let parts = [last.hash.into(), field_meaning(field).into(), secret];
            last.hash = key_of("distinct", parts.into_iter().chain(values));
        }
    }

    /// Whether each text stands for the same records in both.
    fn reads_texts_like(&self, other: &Self) -> bool {
        self.strings.is_disjoint(&other.categories_of_numbers)
            && other.strings.is_disjoint(&self.categories_of_numbers)
    }

    /// Stands for what all the sums say, in their order, and for the fields that they are kept by.
    pub fn digest(&self) -> u64 {
        let of_tally = |tally: &TallyMeaning| {
            let values = tally.category.iter().flat_map(|(_, values)| values);
            let values: BTreeSet<i128> = values.map(|value| text_key(value)).collect();
            key_of("tally", values.into_iter().chain([tally.hash.into()]))
        };
        key_of(
            "sums",
            self.tallies.iter().map(of_tally).chain(self.by.iter().map(field_meaning)).map(i128::from),
        )
    }

    /// `None` unless the `older` rules have all these sums between them. Each comes with the places of its own sums.
    pub fn derive<'a, Place: Fn(usize) -> usize>(
        &self,
        older: impl Iterator<Item = (&'a Self, Place)> + Clone,
    ) -> Option<Derivation> {
        let mut derivation = Derivation::default();
        let older = older.filter(|(older, _)| self.reads_texts_like(older));
        for new in &self.tallies {
            let (old, place) = older.clone().find_map(|(older, place)| {
                Some((older.tallies.iter().find(|old| old.hash == new.hash)?, place))
            })?;
            for bin in 0..old.sums {
                let source = place(old.first + bin);
                match (&old.category, &new.category) {
                    (Some((name, old_values)), Some((_, values))) => {
                        if bin == old_values.len() && !is_subset(values, old_values) {
                            derivation.unsure = Some((source, name.clone()));
                        } else {
                            let listed = values.iter().position(|value| Some(value) == old_values.get(bin));
                            derivation.parts.push((new.first + listed.unwrap_or(values.len()), source));
                        }
                    }
                    _ => derivation.parts.push((new.first + bin, source)),
                }
            }
        }
        Some(derivation)
    }

    /// `None` unless both rules are grouped by the same fields, with values that can be compared.
    pub fn translate_keys<'a>(&'a self, older: &'a Self) -> Option<KeyTranslation<'a>> {
        let meanings = |by: &'a [Field]| by.iter().map(field_meaning);
        meanings(&self.by).eq(meanings(&older.by)).then_some(KeyTranslation { old: &older.by, new: &self.by })
    }
}

impl Derivation {
    /// Whether each of the rule's sums is just the older one at the same place.
    pub fn changes_nothing(&self) -> bool {
        self.unsure.is_none() && self.parts.iter().all(|(new, old)| new == old)
    }
}

impl<'a> KeyTranslation<'a> {
    /// Whether two older keys can become one, because a value is no longer listed.
    pub fn can_merge(&self) -> bool {
        lists_less(self.new, self.old)
    }

    /// Whether an older key can become several, because a value that was "other" is now told apart.
    pub fn can_split(&self) -> bool {
        lists_less(self.old, self.new)
    }

    /// The key that the records of an older key have now. If they were "other" and may now have a value of their own,
    /// the error is the name of that field.
    pub fn apply(&self, key: &GroupKey) -> Result<GroupKey, &'a str> {
        if self.old == self.new {
            return Ok(key.clone());
        }
        let fields = self.old.iter().zip(self.new);
        let values = fields.zip(key.values()).map(|((old, new), value)| match (&old.kind, &new.kind) {
            (FieldKind::Category { values: old_values }, kind) if value == FieldKind::OTHER => match kind {
                FieldKind::Category { values } if is_subset(values, old_values) => Ok(value),
                _ => Err(new.name.as_str()),
            },
            (_, FieldKind::Category { values }) if !values.iter().any(|listed| listed == value) => {
                Ok(FieldKind::OTHER)
            }
            _ => Ok(value),
        });
        values.collect::<Result<Vec<_>, _>>().map(GroupKey::new)
    }
}

/// Whether one of `fields` takes for "other" a value that its counterpart among `others` tells apart.
fn lists_less(fields: &[Field], others: &[Field]) -> bool {
    fields.iter().zip(others).any(|(field, other)| match (&field.kind, &other.kind) {
        (FieldKind::Category { values }, FieldKind::Category { values: others }) => {
            !is_subset(others, values)
        }
        (kind, _) => matches!(kind, FieldKind::Category { .. }),
    })
}

fn lists_a_number(kind: &FieldKind) -> bool {
    matches!(kind, FieldKind::Category { values } if values.iter().any(|it| it.parse().is_ok_and(f64::is_finite)))
}

fn is_subset(values: &[String], of: &[String]) -> bool {
    values.iter().all(|value| of.contains(value))
}

/// A category and a string of the same name hold the same texts, but see [`Meanings::reads_texts_like`].
fn field_meaning(field: &Field) -> u64 {
    let name = name_key(field);
    match field.kind {
        FieldKind::Number { decimals } => key_of("number", [name, decimals.into()].into_iter()),
        FieldKind::Category { .. } | FieldKind::String => key_of("text", [name].into_iter()),
    }
}

/// The name and the values of the category field that a node reads, if it reads one.
fn category_at<'a>(graph: &Graph, fields: &'a [Field], id: NodeId) -> Option<(&'a str, &'a [String])> {
    let Node::Field(index) = graph.nodes[id] else { return None };
    let Field { name, kind: FieldKind::Category { values }, .. } = &fields[index] else { return None };
    Some((name, values))
}

/// A test that passes the records whose field, by name, is one of some texts.
type OneOf<'a> = (&'a str, BTreeSet<&'a str>);

fn node_meanings(graph: &Graph, fields: &[Field]) -> Vec<u64> {
    let (mut meanings, mut choices) = (Vec::<u64>::new(), Vec::<Option<OneOf>>::new());
    for (id, node) in graph.nodes.iter().enumerate() {
        let choice = as_one_of(graph, fields, node, &choices);
        let mut inputs: Vec<i128> = node.inputs().map(|input| meanings[input].into()).collect();
        if !matches!(node, Node::Arithmetic(Arithmetic::Subtract, ..)) {
            inputs.sort_unstable();
        }
        let hash = |kind, details: &[i128]| key_of(kind, inputs.iter().chain(details).copied());
        meanings.push(match (node, &choice) {
            (_, Some((name, texts))) => {
                key_of("one of", [name].into_iter().chain(texts).map(|it| text_key(it)))
            }
            (Node::Field(index), _) => field_meaning(&fields[*index]),
            (Node::Present(index), _) => hash("present", &[field_meaning(&fields[*index]).into()]),
            (Node::Constant(_) | Node::Always | Node::Matches(..), _) => graph.key(id),
            (Node::Within(term, low, high), _) => match category_at(graph, fields, *term) {
                // It tests for "other", which depends on all the values but not on their order.
                Some((_, values)) => {
                    let texts: BTreeSet<i128> = values.iter().map(|value| text_key(value)).collect();
                    hash("other", &Vec::from_iter(texts))
                }
                None => hash("within", &[*low, *high]),
            },
            (Node::Arithmetic(operation, ..), _) => hash(operation.name(), &[]),
            (Node::Bucket(_, bounds), _) => hash("bucket", bounds),
            (Node::Indicator(_), _) => hash("indicator", &[]),
            (Node::Not(_), _) => hash("not", &[]),
            (Node::And(..), _) => hash("and", &[]),
            (Node::Or(..), _) => hash("or", &[]),
        });
        choices.push(choice);
    }
    meanings
}

/// `earlier` has the answer for each of the node's inputs.
fn as_one_of<'a>(
    graph: &Graph,
    fields: &'a [Field],
    node: &'a Node,
    earlier: &[Option<OneOf<'a>>],
) -> Option<OneOf<'a>> {
    match node {
        // A category can only be compared for equality, so both ends are the index of one value.
        Node::Within(term, index, _) => {
            let (name, values) = category_at(graph, fields, *term)?;
            Some((name, [values.get(usize::try_from(*index).ok()?)?.as_str()].into()))
        }
        Node::Matches(index, Pattern::OneOf(texts)) => {
            Some((&fields[*index].name, texts.iter().map(String::as_str).collect()))
        }
        Node::Or(a, b) => {
            let ((name, a), (other_name, b)) = (earlier[*a].as_ref()?, earlier[*b].as_ref()?);
            (name == other_name).then(|| (*name, a | b))
        }
        _ => None,
    }
}
