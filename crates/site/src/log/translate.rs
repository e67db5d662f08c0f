//! What records that were logged under old fields can say about new ones.
//!
//! A value is carried over only if taking the original record again would give exactly that value. The one exception is a
//! number whose `decimals` alone were edited: see [`keeps_rough_numbers`].

use safezone_rules::{Batch, Dictionary, Field, FieldKind, GroupBy, Rule, RuleSet};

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
        keeps_rough: bool,
    },
    /// The new field keeps more decimals than were logged. With no factor, the logged numbers are left out.
    TooCoarse {
        factor: Option<i64>,
    },
    /// The new index for each old one. "Other" has none once the list has gained a value.
    Reindex(Vec<Option<i64>>),
    /// A category with these values has become a string. What "other" stood for is not known.
    ToString(Dictionary),
    /// A string has become a category with these values.
    ToCategory(Vec<String>),
}

impl Translation {
    pub fn new(old: &RuleSet, new: &RuleSet) -> Self {
        let source = |(index, field): (usize, &Field)| {
            let column = old.fields().iter().position(|old| old.name == field.name)?;
            let keeps_rough = || keeps_rough_numbers(old, new, index);
            Some((column, Conversion::between(&old.fields()[column].kind, &field.kind, keeps_rough)?))
        };
        Self { columns: new.fields().iter().enumerate().map(source).collect() }
    }

    /// Fills `new`. A value that cannot be known is absent or rough, and `lacks` is called with its field's index.
    pub fn apply(&self, old: &Batch, new: &mut Batch, mut lacks: impl FnMut(usize)) {
        new.records = old.records;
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
                None => {
                    column.resize(old.records, Batch::ABSENT);
                    old.records == 0
                }
            };
            if !is_known {
                lacks(field);
            }
        }
    }
}

/// Whether the logged numbers of a new field count as they are, although they may be off in their last place.
///
/// To leave them out would shrink a window to the seconds since the edit, and any burst would page. They count if every rule
/// that reads the field ran on them before, since then they give the value that it had. A new limit or test might lie
/// within their error, and a key must be exact. See `an_edit_of_decimals_does_not_shrink_the_window_to_a_burst`.
fn keeps_rough_numbers(old: &RuleSet, new: &RuleSet, field: usize) -> bool {
    let ran_before = |rule: &Rule| {
        old.rules().iter().any(|old| {
            (&old.value, &old.filter, &old.by_names) == (&rule.value, &rule.filter, &rule.by_names)
                && old.condition.limit == rule.condition.limit
        })
    };
    let mut readers = new.rules().iter().filter(|rule| rule.fields.contains(&field));
    readers.all(|rule| ran_before(rule) && !rule.by.contains(&GroupBy::Field(field)))
}

impl Conversion {
    fn between(old: &FieldKind, new: &FieldKind, keeps_rough: impl Fn() -> bool) -> Option<Self> {
        match (old, new) {
            _ if old == new => Some(Self::Same),
            (FieldKind::Number { decimals: old }, FieldKind::Number { decimals: new }) => {
                Some(match 10i64.checked_pow(old.abs_diff(*new).into()) {
                    Some(divisor) if old > new => Self::Round { divisor, keeps_rough: keeps_rough() },
                    factor => Self::TooCoarse { factor: factor.filter(|_| keeps_rough()) },
                })
            }
            (FieldKind::Category { values: old }, FieldKind::Category { values: new }) => {
                let other = new
                    .iter()
                    .all(|value| old.contains(value))
                    .then_some(i64::try_from(new.len()).expect("a length fits 63 bits"));
                Some(Self::Reindex(
                    old.iter().map(|value| Some(index_of(value, new))).chain([other]).collect(),
                ))
            }
            (FieldKind::Category { values }, FieldKind::String) => {
                Some(Self::ToString(values.iter().collect()))
            }
            (FieldKind::String, FieldKind::Category { values }) => Some(Self::ToCategory(values.clone())),
            _ => None,
        }
    }

    /// Converts a column in place, and says whether every value could be.
    fn apply(&self, column: &mut [i64], old_texts: &Dictionary, texts: &mut Dictionary) -> bool {
        match self {
            Self::Same => {
                texts.clone_from(old_texts);
                true
            }
            Self::TooCoarse { factor } => {
                let is_known = column.iter().all(|value| *value == Batch::ABSENT);
                convert(column, |value| value.checked_mul((*factor)?));
                is_known
            }
            // A logged 2.5 may have been 2.46 or 2.54, which round differently. Any other digit settles it.
            Self::Round { divisor, keeps_rough } => {
                let is_tie = |value: i64| 2 * value.rem_euclid(*divisor) == *divisor;
                let is_known = column.iter().all(|value| *value == Batch::ABSENT || !is_tie(*value));
                convert(column, |value| {
                    let (quotient, remainder) = (value.div_euclid(*divisor), value.rem_euclid(*divisor));
                    let is_up = if is_tie(value) { quotient % 2 != 0 } else { 2 * remainder > *divisor };
                    (*keeps_rough || !is_tie(value)).then_some(quotient + i64::from(is_up))
                });
                is_known
            }
            Self::Reindex(indexes) => convert(column, |value| *indexes.get(usize::try_from(value).ok()?)?),
            Self::ToString(values) => {
                texts.clone_from(values);
                convert(column, |value| values.get(value).map(|_| value))
            }
            Self::ToCategory(values) => {
                let indexes: Vec<i64> = old_texts.iter().map(|text| index_of(text, values)).collect();
                convert(column, |value| indexes.get(usize::try_from(value).ok()?).copied())
            }
        }
    }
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

/// What a category's column holds for a text.
fn index_of(text: &str, values: &[String]) -> i64 {
    let index = values.iter().position(|known| known == text).unwrap_or(values.len());
    i64::try_from(index).expect("an index fits 63 bits")
}
