//! What records that were logged under old fields can say about new ones.
//!
//! A value is carried over only if taking the original record again would give exactly that value.

use safezone_rules::{Batch, Field, FieldKind, RuleSet};

/// Turns batches with the columns of one list of fields into batches with those of another.
#[derive(Debug)]
pub struct Translation {
    /// For each new field, the old column that it comes from.
    columns: Vec<Option<(usize, Conversion)>>,
}

#[derive(Debug)]
enum Conversion {
    Same,
    /// The new field keeps fewer decimals, or the new rules cannot sum such large values exactly.
    Narrow {
        divisor: i64,
        limit: i64,
    },
    /// The new field keeps more decimals than were logged.
    TooCoarse,
    /// The new index for each old one. "Other" has none once the list has gained a value.
    Reindex(Vec<Option<i64>>),
}

impl Translation {
    pub fn new(old: &RuleSet, new: &RuleSet) -> Self {
        let source = |(field, &limit): (&Field, &i64)| {
            let column = old.fields().iter().position(|old| old.name == field.name)?;
            let kind = &old.fields()[column].kind;
            let unchanged = *kind == field.kind && limit >= old.max_magnitudes()[column];
            Some((
                column,
                if unchanged { Conversion::Same } else { Conversion::between(kind, &field.kind, limit)? },
            ))
        };
        Self { columns: new.fields().iter().zip(new.max_magnitudes()).map(source).collect() }
    }

    /// Fills `new`. A value that cannot be known is absent, and `lacks` is called with its field's index.
    pub fn apply(&self, old: &Batch, new: &mut Batch, mut lacks: impl FnMut(usize)) {
        new.records = old.records;
        new.columns.resize_with(self.columns.len(), Vec::new);
        for (field, (source, column)) in self.columns.iter().zip(&mut new.columns).enumerate() {
            column.clear();
            let mut unknown = false;
            match source {
                Some((index, Conversion::Same)) => column.extend_from_slice(&old.columns[*index]),
                Some((index, conversion)) => column.extend(old.columns[*index].iter().map(|&value| {
                    let converted = conversion.apply(value);
                    unknown |= converted.is_none();
                    converted.unwrap_or(Batch::ABSENT)
                })),
                None => {
                    column.resize(old.records, Batch::ABSENT);
                    unknown = old.records > 0;
                }
            }
            if unknown {
                lacks(field);
            }
        }
    }
}

impl Conversion {
    fn between(old: &FieldKind, new: &FieldKind, limit: i64) -> Option<Self> {
        match (old, new) {
            (FieldKind::Number { decimals: old }, FieldKind::Number { decimals: new }) => {
                let divisor = old.checked_sub(*new).and_then(|fewer| 10i64.checked_pow(fewer.into()));
                Some(divisor.map_or(Self::TooCoarse, |divisor| Self::Narrow { divisor, limit }))
            }
            (FieldKind::Category { values: old }, FieldKind::Category { values: new }) => {
                let index_of =
                    |value| new.iter().position(|known| known == value).unwrap_or(new.len()) as i64;
                let other = new.iter().all(|value| old.contains(value)).then_some(new.len() as i64);
                Some(Self::Reindex(old.iter().map(|value| Some(index_of(value))).chain([other]).collect()))
            }
            _ => None,
        }
    }

    fn apply(&self, value: i64) -> Option<i64> {
        match self {
            _ if value == Batch::ABSENT => Some(value),
            Self::Same => Some(value),
            Self::TooCoarse => None,
            // A logged 2.5 may have been 2.46 or 2.54, which round differently. Any other digit settles it.
            Self::Narrow { divisor, limit } => {
                let (quotient, remainder) = (value.div_euclid(*divisor), value.rem_euclid(*divisor));
                let rounded = quotient + i64::from(2 * remainder > *divisor);
                (2 * remainder != *divisor && rounded.abs() <= *limit).then_some(rounded)
            }
            Self::Reindex(indexes) => *indexes.get(usize::try_from(value).ok()?)?,
        }
    }
}
