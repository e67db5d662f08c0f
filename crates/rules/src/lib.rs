//! Configuration and expressions: from records to sums. No I/O, clock or randomness.

use std::collections::BTreeMap;
use std::ops::Range;

use safezone_zones::Condition;

/// A configuration file, checked and compiled.
#[derive(Debug)]
pub struct RuleSet {}

/// A mistake in a configuration, with its place in the file.
#[derive(Debug, thiserror::Error)]
#[error("bad configuration")]
pub struct ConfigError {}

/// A declared field of a record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Field {
    /// The name that rules use.
    pub name: String,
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

/// Records, column by column, in the order of [`RuleSet::fields`].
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

/// One compiled rule.
#[derive(Clone, Debug)]
pub struct Rule {
    /// Unique within its set.
    pub name: String,
    /// The `value`, as written.
    pub value: String,
    /// The statistic and its limit.
    pub condition: Condition,
    /// The length of its window.
    pub window_ticks: u64,
    /// Equal for two rules exactly when their names, sums, windows and conditions are.
    pub fingerprint: u64,
    /// For each of the condition's sums, its index in a pane.
    pub pane_indexes: Vec<usize>,
    /// Where its sums lie when all rules' sums are laid end to end.
    pub range: Range<usize>,
    /// The indexes of the fields that it reads.
    pub fields: Vec<usize>,
    /// Passed on to pages.
    pub labels: BTreeMap<String, String>,
    /// Passed on to pages.
    pub annotations: BTreeMap<String, String>,
    /// `for`: how long it must fire before it pages.
    pub for_ms: u64,
    /// `keep_firing_for`: how long it must be safe before its page resolves.
    pub keep_firing_for_ms: u64,
    /// `uncertain_for`: how long it must be uncertain before that pages.
    pub uncertain_for_ms: u64,
}

impl RuleSet {
    /// Checks and compiles a configuration file's text.
    pub fn parse(_source: &str) -> Result<Self, ConfigError> {
        todo!()
    }

    /// The text that it was compiled from.
    pub fn source(&self) -> &str {
        todo!()
    }

    /// A hash of the source, the same on every machine.
    pub fn digest(&self) -> u64 {
        todo!()
    }

    /// How long a site may be silent.
    pub fn lease_ms(&self) -> u64 {
        todo!()
    }

    /// The declared fields, by name.
    pub fn fields(&self) -> &[Field] {
        todo!()
    }

    /// The rules, in the file's order.
    pub fn rules(&self) -> &[Rule] {
        todo!()
    }

    /// One key for each sum of a pane, which holds every distinct sum over one tick.
    /// A sum has the same key in every rule set that needs it.
    pub fn pane_keys(&self) -> &[u64] {
        todo!()
    }

    /// Adds a batch's records to a pane.
    pub fn accumulate(&self, _batch: &Batch, _pane: &mut [i128]) {
        todo!()
    }
}
