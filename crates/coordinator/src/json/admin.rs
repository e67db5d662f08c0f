//! The leader, the configuration and the fleet.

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

/// One version of the configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Config {
    /// Rises with each change.
    pub version: u64,
    /// The file's text.
    pub source: String,
}

/// The outcome of `PUT /v1/config`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Applied {
    /// The version that is running now.
    pub version: u64,
    /// Whether the file was already running, to the letter.
    pub already_running: bool,
    /// How the file's meaning differs from what ran before.
    #[schema(value_type = Vec<Object>)]
    pub differences: Vec<Difference>,
}

/// The fleet, as the leader sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Sites {
    /// Rises with each change of membership.
    pub fleet_version: u64,
    /// The members.
    pub sites: Vec<Site>,
}

/// One member of the fleet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Site {
    /// Its name.
    pub name: String,
    /// Where its own API is, if it has told the leader.
    pub url: Option<String>,
    /// Whether cuts and proofs cover it.
    pub present: bool,
    /// The time since its last valid message, if this leader has had one.
    pub silent_ms: Option<u64>,
    /// How far its last message's tick was behind the leader's clock; negative if ahead.
    pub lag_ms: Option<i64>,
    /// The standby that relays for it, if the leader cannot reach it.
    pub via: Option<String>,
    /// Its log, in hex.
    pub log: Option<String>,
    /// Its last known position in that log.
    pub position: u64,
    /// The records in its window at its last known sums.
    pub records: u64,
}

/// A change of membership. Making it twice is the same as making it once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct FleetChange {
    /// The sites that join.
    pub add: Vec<String>,
    /// The sites that leave.
    pub retire: Vec<String>,
}

/// The outcome of a [`FleetChange`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FleetVersion {
    /// The version that is running now.
    pub fleet_version: u64,
    /// How many members it has.
    pub sites: usize,
}
