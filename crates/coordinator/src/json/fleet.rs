//! The fleet, and changes to it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Edit, ReasonCode, RuleStatus};

/// The fleet, as the leader sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Sites {
    /// Rises with each change of membership, labels or maintenance.
    pub fleet_version: u64,
    /// The members.
    pub sites: Vec<Site>,
    /// The sites that have tried to connect in the last minute, and are not members.
    pub refused: Vec<RefusedSite>,
    /// The sites that have left the fleet, with what they would get back if they were added again.
    #[serde(default)]
    pub retired: Vec<SavedSite>,
}

/// A site that is running, and whose records do not count.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RefusedSite {
    /// The name that it gave.
    pub name: String,
    /// Whether it was once a member.
    pub retired: bool,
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
    /// Whether a second process with its name has been running lately, or waits for a frozen one to be stopped.
    #[serde(default)]
    pub duplicate: bool,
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
    /// The records in its window at its last known sums. With only keyed rules, it is right only to within a factor of five.
    pub records: u64,
    /// What rules select and group it by.
    pub labels: BTreeMap<String, String>,
    /// Its leave to be away. Null once that has expired.
    pub maintenance: Option<Maintenance>,
    /// The last tick of the lost input that an operator has given up, if any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub accepted_loss_through_tick: Option<u64>,
    /// Why its sums cannot be relied on although it answers, for people.
    pub fault: Option<String>,
    /// The same, for programs.
    pub fault_code: Option<ReasonCode>,
    /// How its input was faring at its last report, if this leader has had one.
    pub input: Option<Input>,
    /// Its two members, if it is a pair.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub members: Vec<PairMember>,
}

/// One of the two processes of a pair.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PairMember {
    /// `a` or `b`.
    pub member: String,
    /// Whether it is the one that stamps batches and reports.
    pub active: bool,
    /// Whether it holds every batch before that is acknowledged.
    pub in_sync: bool,
    /// Where its own API is, if it has told the leader.
    pub url: Option<String>,
}

/// A site's leave to be away.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Maintenance {
    /// When it expires.
    pub until_unix_ms: u64,
    /// Why the site may be away. It may be empty.
    pub reason: String,
}

/// How a site's input is faring. The counts start from zero when the site restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Input {
    /// Records that were turned away because they were malformed.
    pub rejected: u64,
    /// Records that were turned away because they were too old.
    pub late: u64,
    /// Fields of accepted records that could not be read, and were taken as absent.
    pub unreadable: u64,
    /// How long the site had gone without accepting a record.
    pub idle_ms: u64,
    /// What that comes to.
    #[serde(default)]
    pub state: InputState,
}

/// Whether a site's rules can see what is happening there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum InputState {
    /// It is accepting records.
    #[default]
    Flowing,
    /// It has accepted none for `--input-stopped-after`.
    Stopped,
    /// It has lately turned away more than one record in a hundred as too old.
    Late,
}

/// All that the coordinators know of one site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SiteDetail {
    /// The site, as in the list of sites.
    #[serde(flatten)]
    pub site: Site,
    /// The rules that its records count for.
    pub rules: Vec<String>,
    /// The latest changes of status that name it as a mover, as missing or as excluded, newest first.
    pub changes: Vec<RuleStatus>,
    /// The edits of the fleet that named it, newest first.
    pub edits: Vec<Edit>,
}

/// A change of the fleet. It is safe to repeat, though maintenance then counts from the repeat.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct FleetChange {
    /// The sites that join.
    pub add: Vec<String>,
    /// The sites that leave.
    pub retire: Vec<String>,
    /// For each site, its new name. It stays the same site, with its labels, its log and its part in any incident. The rest of the
    /// change goes by the new names.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub rename: BTreeMap<String, String>,
    /// For each site, the labels to set. Null removes a label.
    pub label: BTreeMap<String, BTreeMap<String, Option<String>>>,
    /// Confirms a change that leaves a rule with no site while it has open incidents. Those end.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub end_incidents: bool,
    /// For each site, the maintenance that begins now. Null ends it.
    #[schema(value_type = BTreeMap<String, Leave>)]
    pub maintenance: BTreeMap<String, Option<Leave>>,
    /// The sites whose lost input is given up, so that their rules can be SAFE without it.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub accept_loss: Vec<String>,
    /// Makes the fleet that of an earlier answer to `GET /v1/sites`, and retires any other site. It goes with nothing but `end_incidents`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub restore: Option<SavedFleet>,
}

/// What a restore takes from saved [`Sites`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SavedFleet {
    /// The members.
    pub sites: Vec<SavedSite>,
    /// The sites that had left.
    #[serde(default)]
    pub retired: Vec<SavedSite>,
}

/// What a restore takes from a saved [`Site`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SavedSite {
    /// Its name.
    pub name: String,
    /// All of its labels.
    pub labels: BTreeMap<String, String>,
    /// The last tick of the lost input that an operator has given up, if any.
    pub accepted_loss_through_tick: Option<u64>,
}

/// A request for maintenance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Leave {
    /// How long the site may be away, from now.
    pub for_ms: u64,
    /// Why.
    #[serde(default)]
    pub reason: String,
}

/// The outcome of a [`FleetChange`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FleetVersion {
    /// The version that is running now.
    pub fleet_version: u64,
    /// How many members it has.
    pub sites: usize,
}

/// What an auditor shows to one site in place of a token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuditPass {
    /// A bearer token for that site's `POST /v1/audit`, good for 30 s. Null if the fleet has no credentials.
    pub pass: Option<String>,
}
