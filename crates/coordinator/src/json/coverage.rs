//! What the rules are watching, and the value of any one group.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Point, RuleStatus};

/// What each rule watches, and which sites are running without giving their rules anything to see.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Coverage {
    /// The rules, in the file's order.
    pub rules: Vec<RuleCoverage>,
    /// The sites that no records are reaching, but for those in maintenance.
    pub stopped_sites: Vec<String>,
    /// The sites that are turning records away as too old, but for those in maintenance.
    pub late_sites: Vec<String>,
}

/// What one rule watches.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RuleCoverage {
    /// Its name.
    pub rule: String,
    /// How many sites count for it.
    pub sites: usize,
    /// How many of those are present, and are taking records in time.
    pub sites_with_input: usize,
    /// How many of them are among `stopped_sites` or `late_sites`.
    pub sites_without_input: usize,
    /// How many keys its sites had when they were last counted. Null if it has no keys, or they have not been counted.
    pub keys: Option<Keys>,
}

/// A count of distinct keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Keys {
    /// How many there are.
    pub count: u64,
    /// If false, the count is an estimate from a sample, with a standard error of up to 6%.
    pub exact: bool,
}

/// One group's latest value, and its chart.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GroupValue {
    /// The latest that is known. Null if no site answered.
    pub latest: Option<GroupReading>,
    /// Whether that is as recent as it can be had. If not, the budget is spent or the sites do not answer.
    pub fresh: bool,
    /// Its values over the last hour, at the times when it fired, was pending or was looked at.
    pub series: GroupSeries,
    /// Its limit now, which may be from its row. Null if it has none.
    #[serde(default)]
    pub limit: Option<f64>,
    /// The same for `recover_at`.
    #[serde(default)]
    pub recover_at: Option<f64>,
    /// Its row in the rule's table.
    #[serde(default)]
    pub row: std::collections::BTreeMap<String, String>,
}

/// One group at one tick.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GroupReading {
    /// The last tick of the window.
    pub tick: u64,
    /// The exact value over the records that it covers.
    pub value: Option<f64>,
    /// Why there is no value, for people.
    pub reason: Option<String>,
    /// How many records are in the window.
    pub records: u64,
    /// If the value counts a test, how many of them take it toward the limit.
    #[serde(default)]
    pub failures: Option<u64>,
    /// Whether any site that answered knows the key. Sites forget a key once it has no records in the window.
    pub seen: bool,
    /// Whether it leaves some input out.
    pub partial: bool,
    /// The sites whose input it is known to leave out, in whole or in part.
    pub lacking_sites: Vec<String>,
}

/// A group's values, each kind oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GroupSeries {
    /// Those over all of its sites.
    pub exact: Vec<Point>,
    /// Those that leave some input out.
    pub partial: Vec<Point>,
}

/// Some of a rule's groups, with their present values.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WorstGroups {
    /// The worst first.
    pub groups: Vec<WorstGroup>,
    /// How many there are, whatever the `limit`.
    pub total: usize,
}

/// A group's status, and its present value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WorstGroup {
    /// Its status.
    #[serde(flatten)]
    pub status: RuleStatus,
    /// The newest value that the leader has, over the data at hand. It can be a minute old.
    pub latest: Option<Point>,
    /// Its limit now, which may be from its row.
    #[serde(default)]
    pub limit: Option<f64>,
}
