//! The leader, the configuration, and who changed what.

use safezone_rules::Difference;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The coordinator that leads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Leader {
    /// Its name.
    pub name: String,
    /// Its term.
    pub term: u64,
}

/// The answer to `GET /v1/config`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RunningConfig {
    /// Rises with each edit, and with each switch.
    pub version: u64,
    /// The text of the file that was last applied.
    pub source: String,
    /// Its rules that do not decide yet.
    pub switches: Vec<Switch>,
    /// Whether the store is known to lack an edit of the rules, the tables or the fleet that sites have followed.
    #[serde(default)]
    pub store_behind: bool,
}

/// A rule whose earlier version decides until the sites have gathered what the new one needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Switch {
    /// Its name.
    pub rule: String,
    /// When the new version takes over. If its keys change, a failover can put that off by the rule's `for` and a lease.
    pub at_unix_ms: u64,
}

/// The outcome of `PUT /v1/config`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Applied {
    /// The version that is running now.
    pub version: u64,
    /// Whether the file was already running, to the letter.
    pub already_running: bool,
    /// How the file's meaning differs from what ran before.
    #[schema(value_type = Vec<Object>)]
    pub differences: Vec<Difference>,
    /// The rules of the file that do not decide yet.
    #[serde(default)]
    pub switches: Vec<Switch>,
    /// For people, each label or selector in the file that matches no site, and each rule whose pending waits it restarts.
    #[serde(default)]
    pub warnings: Vec<String>,
}

/// The outcome of `POST /v1/store/confirm`: what every site is now to follow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Confirmed {
    /// The version of the configuration.
    pub rules_version: u64,
    /// How many rules it has.
    pub rules: usize,
    /// The version of the fleet.
    pub fleet_version: u64,
    /// How many members it has.
    pub sites: usize,
}
