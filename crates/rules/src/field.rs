//! The declared fields, and records made of them.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Decimal;

/// A declared field of a record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Field {
    /// The name that rules use.
    pub name: String,
    /// Where a record holds it, with a dot between the keys of nested objects.
    pub path: String,
    /// What it holds.
    pub kind: FieldKind,
    /// Which records have it.
    pub presence: Presence,
}

/// Which records have a field.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Presence {
    /// All of them.
    #[default]
    Required,
    /// Those that pass this test, as it was written.
    When(String),
    /// Any record may lack it.
    Optional,
    /// This stands for it in a record that lacks it.
    Default(DefaultValue),
}

/// A field's `default`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DefaultValue {
    /// As a group's label would spell it.
    pub text: String,
    /// What a column holds for it. A string has none, since each batch numbers its texts anew.
    pub cell: Option<i64>,
}

impl Field {
    /// A `sum` or `rate` that reads the field of this name ignores the records' weights.
    pub const LINE: &str = "__line__";

    /// What stands for it in a record that lacks it, if anything.
    pub fn default(&self) -> Option<&DefaultValue> {
        if let Presence::Default(default) = &self.presence { Some(default) } else { None }
    }

    /// Whether rules read the same from it as from another. Where a record holds it makes no difference to them.
    pub(crate) fn reads_like(&self, other: &Self) -> bool {
        (&self.name, &self.kind, self.default()) == (&other.name, &other.kind, other.default())
    }

    /// Whether a series that has it is told from a log's line by that. A field that every record must have is the log's.
    pub(crate) fn can_tell_a_series(&self) -> bool {
        self.path == "__name__" || self.presence != Presence::Required
    }

    /// Whether some records must have it.
    pub fn is_required(&self) -> bool {
        matches!(self.presence, Presence::Required | Presence::When(_))
    }
}

/// What a field holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FieldKind {
    /// A number, kept as an integer count of `10^-decimals`.
    Number {
        /// How many decimal places are kept.
        decimals: u8,
    },
    /// One of `values`, kept as its index. Anything else is "other", with index `values.len()`.
    Category {
        /// The declared values.
        values: Vec<String>,
    },
    /// A text whose values are not declared, kept as its index in the batch's [`Dictionary`].
    String,
}

impl FieldKind {
    /// What rules call the category of every value that is not declared.
    pub(crate) const OTHER: &str = "other";

    /// Whether what a field of the `older` kind has kept always says exactly what one of this kind would have.
    pub fn follows_from(&self, older: &Self) -> bool {
        match (self, older) {
            (Self::Category { values }, Self::Category { values: older }) => {
                values.iter().all(|value| older.contains(value))
            }
            (Self::Category { .. }, Self::String) => true,
            _ => self == older,
        }
    }

    /// The value that a record with this text in such a field is grouped under. `None` if the field is then absent.
    pub(crate) fn key_value(&self, text: &str) -> Option<String> {
        match self {
            _ if text.is_empty() => None,
            Self::Number { decimals } => Some(Decimal::round(text.as_bytes(), *decimals).ok()?.to_string()),
            Self::Category { values } if !values.iter().any(|value| value == text) => {
                Some(Self::OTHER.into())
            }
            Self::Category { .. } | Self::String => Some(text.into()),
        }
    }
}

/// Records, column by column, in the order of [`RuleSet::fields`](crate::RuleSet::fields).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Batch {
    /// How many records there are: the length of every column that is not empty.
    pub records: usize,
    /// One column for each field. A record that lacks the field has [`Batch::ABSENT`]. The column may be empty if all do.
    pub columns: Vec<Vec<i64>>,
    /// For each field, the texts that its column holds indexes of. Only a string field has any, and the list
    /// may end after the last such field. Every index in a column must be in its dictionary.
    pub dictionaries: Vec<Dictionary>,
    /// How many records each one counts as. It is empty if each counts as one.
    pub weights: Vec<u32>,
    /// Whether its records are scraped series, at a site that has a log too. Both may tell of the same requests, so these count
    /// only for the rules that read one of their fields.
    pub is_beside_a_log: bool,
}

impl Batch {
    /// How many of its records stand for anything. One of the weight 0 only names a series.
    pub fn input(&self) -> usize {
        self.records - self.weights.iter().filter(|&&weight| weight == 0).count()
    }

    /// Stands for a missing, null or empty field.
    pub const ABSENT: i64 = i64::MIN;

    /// Whether any of its records has a field.
    pub(crate) fn has(&self, field: usize) -> bool {
        self.columns[field].iter().any(|&cell| cell != Self::ABSENT)
    }

    /// Gives a column that is empty a cell for each record.
    pub fn spell_out(&mut self, field: usize) {
        self.columns[field].resize(self.records, Self::ABSENT);
    }

    /// Keeps only the records for which `is_kept`.
    pub fn retain(&mut self, is_kept: &[bool]) {
        self.columns.iter_mut().for_each(|column| Self::retain_in(column, is_kept));
        Self::retain_in(&mut self.weights, is_kept);
        self.records = is_kept.iter().filter(|&&is_kept| is_kept).count();
    }

    /// The same for a list that has an item for each record, or none at all.
    pub fn retain_in<T>(items: &mut Vec<T>, is_kept: &[bool]) {
        let mut is_kept = is_kept.iter();
        items.retain(|_| is_kept.next() == Some(&true));
    }

    /// The texts of a field in this batch.
    pub fn dictionary(&self, field: usize) -> &Dictionary {
        static EMPTY: Dictionary = Dictionary { text: String::new(), ends: Vec::new() };
        self.dictionaries.get(field).unwrap_or(&EMPTY)
    }
}

/// The texts of one string field in one batch. A text may be listed twice, which only costs time.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Dictionary {
    /// All of them, end to end.
    text: String,
    ends: Vec<usize>,
}

impl Dictionary {
    /// Adds a text, and returns what a column holds for it.
    #[inline]
    pub fn push(&mut self, text: &str) -> i64 {
        self.text.push_str(text);
        self.ends.push(self.text.len());
        i64::try_from(self.ends.len() - 1).expect("a length fits 63 bits")
    }

    /// The text that a column's value stands for. [`Batch::ABSENT`] has none.
    #[inline]
    pub fn get(&self, index: i64) -> Option<&str> {
        Some(&self.text[self.span(index)?])
    }

    /// The same as bytes, which is faster.
    #[inline]
    pub fn bytes(&self, index: i64) -> Option<&[u8]> {
        Some(&self.text.as_bytes()[self.span(index)?])
    }

    #[inline]
    fn span(&self, index: i64) -> Option<Range<usize>> {
        let index = usize::try_from(index).ok()?;
        let end = *self.ends.get(index)?;
        Some(index.checked_sub(1).map_or(0, |before| self.ends[before])..end)
    }

    /// The texts, by index.
    pub fn iter(&self) -> impl Iterator<Item = &str> {
        let starts = std::iter::once(&0).chain(&self.ends);
        starts.zip(&self.ends).map(|(&start, &end)| &self.text[start..end])
    }

    /// How many texts it has.
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    /// Removes every text, and keeps the memory.
    pub fn clear(&mut self) {
        self.text.clear();
        self.ends.clear();
    }
}

impl<T: AsRef<str>> FromIterator<T> for Dictionary {
    fn from_iter<I: IntoIterator<Item = T>>(texts: I) -> Self {
        let mut dictionary = Self::default();
        texts.into_iter().for_each(|text| _ = dictionary.push(text.as_ref()));
        dictionary
    }
}
