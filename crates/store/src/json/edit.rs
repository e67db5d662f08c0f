//! The configuration, and who changed what.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// One version of the configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Config {
    /// Rises with each change.
    pub version: u64,
    /// The file's text.
    pub source: String,
}

/// One change of the rules, the fleet or the tables.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Edit {
    /// Which of them.
    pub subject: Subject,
    /// The version that it made. Retiring sources and confirming the store make none, and have the one in force.
    pub version: u64,
    /// When the leader took it.
    pub at_unix_ms: u64,
    /// Who made it.
    pub author: Author,
    /// What it did, for people.
    pub summary: String,
    /// The sites that it named.
    pub sites: Vec<String>,
    /// A digest of the call that made it, if that had an `Idempotency-Key`. Clients are not shown it.
    #[serde(skip)]
    pub call: Option<u64>,
    /// Whether that call asked for what was so already. It then made no version, and is kept only to know its repeat.
    #[serde(skip)]
    pub changed_nothing: bool,
    /// Whether it makes no version, so that the next record of any kind carries it. Only its writer knows this.
    #[serde(skip)]
    pub keeps_version: bool,
    /// What that call was answered, in JSON, for its repeats. It is empty if that was not kept.
    #[serde(skip)]
    pub answer: String,
}

/// What an [`Edit`] changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    /// The configuration.
    Rules,
    /// The members, their labels, their maintenance or their sources.
    Fleet,
    /// A table, or one of its rows.
    Tables,
}

/// Who made a change, as far as the coordinator can tell.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Author {
    /// The name of the token that was shown. Null if the coordinator asks for none.
    pub token: Option<String>,
    /// The user that the holder of that token named in the `--user-header`.
    pub user: Option<String>,
}
