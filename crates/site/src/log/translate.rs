//! What records that were logged under old fields can say about new ones.
//!
//! A value is carried over only if taking the original record again would give exactly that value.

use safezone_ingest::{Kept, Retyping};
use safezone_rules::{Batch, Dictionary, Field, FieldKind, RuleSet};

/// Turns batches with the columns of one list of fields into batches with those of another.
#[derive(Debug)]
pub struct Translation {
    /// For each new field, the old column that it comes from.
    columns: Vec<Option<(usize, Conversion)>>,
}

#[derive(Debug)]
enum Conversion {
    Same,
    /// The new field keeps fewer decimals.
    Round {
        divisor: i64,
    },
    /// The new field keeps more decimals than were logged.
    TooCoarse,
    /// The new index for each old one. "Other" has none once the list has gained a value.
    Reindex(Vec<Option<i64>>),
    /// A category with these values has become a string. An index stays if its value stood for just one text.
    ToString(Dictionary, Vec<Option<i64>>),
    /// A string has become a category.
    ToCategory(Box<Retyping>),
}

impl Translation {
    /// From the fields of `old` to those of `new`.
    pub fn new(old: &RuleSet, new: &RuleSet) -> Self {
        let source = |field: &Field| {
            let named = old.fields().iter().enumerate().filter(|(_, old)| old.name == field.name);
            let able = named.filter_map(|(column, old)| Some((column, Conversion::between(old, field)?)));
            able.min_by_key(|(_, conversion)| !conversion.is_always_exact())
        };
        Self { columns: new.fields().iter().map(source).collect() }
    }

    /// The same, for batches that only the rules of `new` will read. An old "other" may be any value that its category has
    /// gained since, and stays "other" if none of them tells those apart.
    #[must_use]
    pub fn for_sums_of(mut self, old: &RuleSet, new: &RuleSet) -> Self {
        for (field, source) in self.columns.iter_mut().enumerate() {
            if let Some((column, Conversion::Reindex(indexes))) = source
                && let [FieldKind::Category { values: listed }, FieldKind::Category { values }] =
                    [&old.fields()[*column].kind, &new.fields()[field].kind]
            {
                let unlisted =
                    (0..=values.len()).filter(|it| values.get(*it).is_none_or(|it| !listed.contains(it)));
                let unlisted = Vec::from_iter(unlisted);
                if !new.rules().iter().any(|rule| rule.tells_apart(field, &unlisted)) {
                    indexes[listed.len()] = i64::try_from(values.len()).ok();
                }
            }
        }
        self
    }

    /// The new fields that come from an old one.
    pub fn made_of(&self, old: usize) -> impl Iterator<Item = usize> {
        let is_from =
            move |source: &Option<(usize, _)>| source.as_ref().is_some_and(|(column, _)| *column == old);
        self.columns.iter().enumerate().filter(move |(_, source)| is_from(source)).map(|(field, _)| field)
    }

    /// Fills `new`. A value that cannot be known is absent, and `lacks` is called with its field's index.
    pub fn apply(&self, old: &Batch, new: &mut Batch, mut lacks: impl FnMut(usize)) {
        (new.records, new.is_beside_a_log) = (old.records, old.is_beside_a_log);
        new.weights.clone_from(&old.weights);
        new.columns.resize_with(self.columns.len(), Vec::new);
        new.dictionaries.resize_with(self.columns.len(), Dictionary::default);
        for (field, source) in self.columns.iter().enumerate() {
            let (column, texts) = (&mut new.columns[field], &mut new.dictionaries[field]);
            column.clear();
            texts.clear();
            let is_known = match source {
                Some((index, conversion)) => {
                    column.extend_from_slice(&old.columns[*index]);
                    conversion.apply(column, old.dictionary(*index), texts)
                }
                None => old.records == 0,
            };
            if !is_known {
                lacks(field);
            }
        }
    }
}

impl Conversion {
    fn between(old: &Field, new: &Field) -> Option<Self> {
        let retyping = || Retyping::new(old, new);
        match (&old.kind, &new.kind) {
            _ if old.kind == new.kind => Some(Self::Same),
            (FieldKind::Number { decimals: old }, FieldKind::Number { decimals: new }) => {
                Some(match 10i64.checked_pow(old.abs_diff(*new).into()) {
                    Some(divisor) if old > new => Self::Round { divisor },
                    _ => Self::TooCoarse,
                })
            }
            (FieldKind::Category { values: old }, FieldKind::Category { values: new }) => {
                let other = new
                    .iter()
                    .all(|value| old.contains(value))
                    .then_some(i64::try_from(new.len()).expect("a length fits 63 bits"));
                let retyping = retyping();
                Some(Self::Reindex(
                    old.iter().map(|value| index_of(value, &retyping)).chain([other]).collect(),
                ))
            }
            (FieldKind::Category { values }, FieldKind::String) => {
                let retyping = retyping();
                let known = values.iter().zip(0..).map(|(value, index)| retyping.of(value).map(|_| index));
                Some(Self::ToString(values.iter().collect(), known.collect()))
            }
            (FieldKind::String, FieldKind::Category { .. }) => Some(Self::ToCategory(retyping().into())),
            _ => None,
        }
    }

    fn is_always_exact(&self) -> bool {
        match self {
            Self::Same => true,
            Self::Reindex(indexes) => indexes.iter().all(Option::is_some),
            Self::Round { .. } | Self::TooCoarse | Self::ToString(..) | Self::ToCategory(_) => false,
        }
    }

    /// Converts a column in place, and says whether every value could be.
    fn apply(&self, column: &mut [i64], old_texts: &Dictionary, texts: &mut Dictionary) -> bool {
        match self {
            Self::Same => {
                texts.clone_from(old_texts);
                true
            }
            Self::TooCoarse => convert(column, |_| None),
            // A logged 2.5 may have been 2.46 or 2.54, which round differently. Any other digit settles it.
            Self::Round { divisor } => convert(column, |value| {
                let (quotient, remainder) = (value.div_euclid(*divisor), value.rem_euclid(*divisor));
                (2 * remainder != *divisor).then_some(quotient + i64::from(2 * remainder > *divisor))
            }),
            Self::Reindex(indexes) => look_up(column, indexes),
            Self::ToString(values, indexes) => {
                texts.clone_from(values);
                look_up(column, indexes)
            }
            Self::ToCategory(retyping) => {
                look_up(column, &Vec::from_iter(old_texts.iter().map(|text| index_of(text, retyping))))
            }
        }
    }
}

fn look_up(column: &mut [i64], indexes: &[Option<i64>]) -> bool {
    convert(column, |value| *indexes.get(usize::try_from(value).ok()?)?)
}

/// Replaces each value that is present. Says whether all had a replacement; the others become absent.
fn convert(column: &mut [i64], replacement: impl Fn(i64) -> Option<i64>) -> bool {
    let mut is_known = true;
    for value in column.iter_mut().filter(|value| **value != Batch::ABSENT) {
        let replaced = replacement(*value);
        is_known &= replaced.is_some();
        *value = replaced.unwrap_or(Batch::ABSENT);
    }
    is_known
}

/// What the new category's column holds for a text of the old field, if that is known.
fn index_of(text: &str, retyping: &Retyping) -> Option<i64> {
    match retyping.of(text)? {
        Kept::Index(index) => Some(index),
        Kept::Text(_) => None,
    }
}
