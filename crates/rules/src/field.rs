//! The declared fields, and records made of them.

/// A declared field of a record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Field {
    /// The name that rules use.
    pub name: String,
    /// Where a record holds it, with a dot between the keys of nested objects.
    pub path: String,
    /// What it holds.
    pub kind: FieldKind,
}

/// What a field holds.
#[derive(Clone, Debug, PartialEq, Eq)]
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
}

impl FieldKind {
    /// What rules call the category of every value that is not declared.
    pub(crate) const OTHER: &str = "other";
}

/// Records, column by column, in the order of [`RuleSet::fields`](crate::RuleSet::fields).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Batch {
    /// How many records there are: the length of every column.
    pub records: usize,
    /// One column for each field. A record that lacks the field has [`Batch::ABSENT`].
    pub columns: Vec<Vec<i64>>,
}

impl Batch {
    /// Stands for a missing, null or empty field.
    pub const ABSENT: i64 = i64::MIN;
}
