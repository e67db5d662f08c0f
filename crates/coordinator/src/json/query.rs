//! Queries and previews.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A question about the records. Its settings are those of a rule.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct QueryRequest {
    /// A statistic or a formula, such as `mean(status >= 500)`.
    pub value: String,
    /// Which records count.
    pub r#where: Option<String>,
    /// Which sites count.
    pub sites: Option<String>,
    /// The declared fields and site labels that have a row for each combination of their values.
    #[serde(default)]
    pub by: Vec<String>,
    /// Such as `5m`. By default, that of the rule file.
    pub window: Option<String>,
    /// A row with fewer records is left out.
    pub min_records: Option<u64>,
    /// How many rows to give: 10 by default, and 1,000 at most.
    pub top: Option<usize>,
    /// Which values come first.
    #[serde(default)]
    pub order: Order,
}

/// Which values come first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Order {
    /// The highest.
    #[default]
    Highest,
    /// The lowest.
    Lowest,
}

/// The top rows of a window.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct QueryAnswer {
    /// What they cover.
    #[serde(flatten)]
    pub covers: Covers,
    /// What the window is split by.
    pub by: Vec<String>,
    /// Whether no row that is left out comes before the last.
    pub proved: bool,
    /// How many of the first rows no row that is left out comes before.
    pub proved_rows: usize,
    /// In the order of their values. Each is exact over the sites that answered. With no `by` there is one.
    pub rows: Vec<QueryRow>,
}

/// The records that have one combination of values.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct QueryRow {
    /// One for each name in `by`.
    pub values: BTreeMap<String, String>,
    /// How many they are.
    pub records: u64,
    /// The value over them. Only the one row of a query with no `by` can lack it.
    pub value: Option<f64>,
}

/// The ticks and the sites that an answer is over.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Covers {
    /// The last tick of the window.
    pub tick: u64,
    /// If the window reaches back further than the sites can read their logs, the first tick that counts.
    pub cut_short_at_tick: Option<u64>,
    /// How many sites answered.
    pub sites: usize,
    /// How many of those read their logs. The others had the sums for a running rule.
    #[serde(default)]
    pub logs_read: usize,
    /// The sites that did not answer, whose records are left out.
    pub missing_sites: Vec<String>,
    /// The same for those that are away for maintenance.
    pub excluded_sites: Vec<String>,
    /// Why a site gave no rows although it was reached, or what the rows of one that answered lack.
    pub problems: Vec<SiteProblem>,
}

/// What is wrong at one site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SiteProblem {
    /// Its name.
    pub site: String,
    /// What it is.
    pub detail: String,
}

/// Rules to try: those of a `file`, or else a `query` with a `limit`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PreviewRequest {
    /// The text of a rule file.
    pub file: Option<String>,
    /// The namespace whose rules that would replace.
    pub namespace: Option<String>,
    /// How many of its first rules to leave out.
    #[serde(default)]
    pub skip: usize,
    /// The settings of one rule. Its `order` says whether it fires above the limit or below.
    pub query: Option<QueryRequest>,
    /// That rule's limit.
    pub limit: Option<f64>,
}

/// What some rules would find now.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Preview {
    /// In the file's order.
    pub rules: Vec<PreviewedRule>,
    /// What `rules apply` would warn of.
    pub warnings: Vec<String>,
    /// If there was no time for all rules, the `skip` with which to ask for the others.
    pub next: Option<usize>,
}

/// What one rule would find now.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PreviewedRule {
    /// Its name.
    pub rule: String,
    /// Its `by`.
    pub by: Vec<String>,
    /// How many of its groups are across their limits. With no `by` it is 0 or 1. Its `for` is not waited for.
    pub across: usize,
    /// Whether no other group is. If not, `across` is the least that it can be.
    pub proved: bool,
    /// The ten of those whose values are furthest out.
    pub worst: Vec<WorstRow>,
    /// The records of all its groups together.
    pub records: u64,
    /// Its value over those.
    pub value: Option<f64>,
    /// What it would cost.
    pub cost: Cost,
    /// Why it may find something else once it runs.
    pub warnings: Vec<String>,
    /// What this covers.
    #[serde(flatten)]
    pub covers: Covers,
}

/// A group that is across its limit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WorstRow {
    /// The group.
    #[serde(flatten)]
    pub row: QueryRow,
    /// Its limit, which may be from a table.
    pub limit: f64,
}

/// What a rule would cost the busiest site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Cost {
    /// How many sums it keeps, for each key if it has keys.
    pub sums: usize,
    /// How many keys the site has in the window.
    pub keys: u64,
    /// How many records the site takes.
    pub records_per_s: f64,
    /// A running rule that has these sums already, so that sites add up nothing more.
    pub shares_sums_with: Option<String>,
}
