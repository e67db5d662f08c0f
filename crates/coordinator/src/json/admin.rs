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
