//! A window, split by fields and site labels.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Covers;

/// What to explain.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ExplainRequest {
    /// A value for each name in the rule's `by`. Without it, all groups are taken together.
    pub group: Option<BTreeMap<String, String>>,
    /// The declared fields and site labels to split by, such as `origin` and `site.region`. By default, the rule's `explain_by`.
    #[serde(default)]
    pub by: Vec<String>,
    /// How many rows to give: 10 by default, and 1,000 at most.
    pub top: Option<usize>,
}

/// What a rule's window can be split by.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ExplainChoices {
    /// The declared fields, and then the labels that sites have.
    pub names: Vec<String>,
    /// The rule's `explain_by`.
    pub explain_by: Vec<String>,
}

/// The rows that do most to take a value across its limit.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    /// The rule's name.
    pub rule: String,
    /// The group, which is empty for all of the rule.
    pub group: BTreeMap<String, String>,
    /// What the window is split by.
    pub by: Vec<String>,
    /// The records of all rows, also of those that are left out.
    pub records: u64,
    /// The rule's value over them.
    pub value: Option<f64>,
    /// The rows, those that do most first. Each is exact over the sites that answered.
    pub rows: Vec<ExplainedRow>,
    /// Whether these are proved to be the top rows. If not, a row that is left out may do more than some of them.
    pub proved: bool,
    /// How many of the first rows no row that is left out can beat.
    pub proved_rows: usize,
    /// What they cover.
    #[serde(flatten)]
    pub covers: Covers,
}

/// The records that have one combination of values.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ExplainedRow {
    /// One for each name in `by`. It is null for records that lack the field, or sites that lack the label.
    pub values: BTreeMap<String, Option<String>>,
    /// How many they are.
    pub records: u64,
    /// The rule's value, had only these counted.
    pub value: Option<f64>,
    /// The rule's value, had all but these counted.
    pub value_without: Option<f64>,
    /// Whether they push the value across its limit, rather than hold it back.
    pub pushes_across: bool,
}
