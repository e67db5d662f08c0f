//! Which labels tell the series of a PromQL vector apart.

use std::collections::BTreeSet;

use promql_parser::parser::LabelModifier;

use crate::fields::NAME;

/// It never has `le` or the metric's name, which no rule is grouped by.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Grouping {
    By(BTreeSet<String>),
    /// All the labels that the exporter gives but these.
    Without(BTreeSet<String>),
}

impl Grouping {
    pub const NONE: Self = Self::By(BTreeSet::new());
    pub const ALL: Self = Self::Without(BTreeSet::new());

    /// What `by` or `on` keeps, or `without` or `ignoring` does.
    pub fn kept_by(modifier: &LabelModifier) -> Self {
        match modifier {
            LabelModifier::Include(it) => Self::By(it.labels.iter().cloned().collect()),
            LabelModifier::Exclude(it) => Self::Without(it.labels.iter().cloned().collect()),
        }
    }

    pub fn has(&self, label: &str) -> bool {
        match self {
            Self::By(labels) => labels.contains(label),
            Self::Without(labels) => !labels.contains(label),
        }
    }

    /// The labels that are in both.
    #[must_use]
    pub fn and(&self, other: &Self) -> Self {
        let mut both = match (self, other) {
            (Self::By(a), Self::By(b)) => Self::By(a & b),
            (Self::By(a), Self::Without(b)) | (Self::Without(b), Self::By(a)) => Self::By(a - b),
            (Self::Without(a), Self::Without(b)) => Self::Without(a | b),
        };
        let (Self::By(labels) | Self::Without(labels)) = &mut both;
        labels.retain(|label| label != "le" && label != NAME);
        both
    }

    /// The labels that a narrower grouping lacks, unless they cannot be listed.
    pub fn dropped_by(&self, narrower: &Self) -> Option<BTreeSet<String>> {
        match (self, narrower) {
            (Self::By(a), Self::By(b)) | (Self::Without(b), Self::Without(a)) => Some(a - b),
            _ => None,
        }
    }
}
