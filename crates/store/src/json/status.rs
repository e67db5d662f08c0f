//! Statuses, and the cuts behind them.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Incident;

/// What is known of a rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "UPPERCASE")]
pub enum State {
    /// The whole fleet's value is not across the limit.
    Safe,
    /// The whole fleet's value is across the limit.
    Firing,
    /// Neither can be said.
    Uncertain,
}

impl fmt::Display for State {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Safe => "SAFE",
            Self::Firing => "FIRING",
            Self::Uncertain => "UNCERTAIN",
        })
    }
}

/// Why a status is UNCERTAIN, in a word that does not change between releases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReasonCode {
    /// Sites are past their lease, or missed a cut's deadline.
    MissingSites,
    /// Two processes claim one site's name.
    DuplicateSite,
    /// The rule is new, and a site is still filling its window.
    Filling,
    /// The rule reads a field that the older part of a site's log lacks.
    LacksField,
    /// The rule's window, or its memory of silent keys, reaches back further than a site's log.
    ShortLog,
    /// A site lost input that it had acknowledged.
    LostInput,
    /// A site has been unable to take records for a lease.
    InputBlocked,
    /// An exporter that a site scrapes is down, or its scraper is.
    SourceDown,
    /// Some groups are not watched, as their keys are too many or too long.
    TooManyGroups,
    /// The window holds too few records.
    TooFewRecords,
    /// A field that must vary is constant.
    NoVariance,
    /// A denominator is zero, or a root or logarithm is outside its domain.
    OutOfDomain,
    /// The rule or group has no site.
    NoSites,
    /// All of its sites are away for maintenance.
    Maintenance,
    /// A site has turned away most of its records in the last 10 s as late.
    LateRecords,
    /// Records pass the rule's `where`, and none has the fields in its `by`; or a field that it reads has gone from the records.
    NoKeys,
    /// The group's key is longer than the rule's `max_key_bytes`.
    KeyTooLong,
    /// Sites run rules, or belong to a fleet, that the store has lost.
    StoreBehind,
    /// A value was across when the coordinators came back, and the store cannot say for how long it had been.
    UnknownPast,
    /// The table that the rule takes its limits from does not exist, and the rule has no default.
    NoTable,
    /// The rule has been removed. Only the event that ends one of its incidents has this.
    RuleRemoved,
    /// A reason that a newer release has added.
    #[serde(other)]
    Unrecognized,
}

/// One cause that keeps a rule from being SAFE.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Doubt {
    /// For people.
    pub reason: String,
    /// For programs.
    pub reason_code: ReasonCode,
}

/// The status of a rule or of a group: the answer to `GET /v1/rules/NAME`, and each event of `GET /v1/events`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RuleStatus {
    /// The rule's name.
    pub rule: String,
    /// The group, by the names in the rule's `by`. It is left out for the rule itself.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub group: BTreeMap<String, String>,
    /// Its status.
    pub status: State,
    /// The epoch of its last change.
    pub epoch: u64,
    /// The value at that change's cut. Null while UNCERTAIN, and for a grouped rule itself.
    pub value: Option<f64>,
    /// The age of the evidence: every site that is present has been checked through this tick.
    pub checked_through_tick: u64,
    /// Why it is UNCERTAIN, for people.
    pub reason: Option<String>,
    /// Why it is UNCERTAIN, for programs.
    pub reason_code: Option<ReasonCode>,
    /// Every cause that keeps a rule from being SAFE now. It is left out if there is none, in events, and for a group.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub reasons: Vec<Doubt>,
    /// The sites that are missing.
    pub missing_sites: Vec<String>,
    /// The sites that it leaves out because they are away for maintenance.
    #[serde(default)]
    pub excluded_sites: Vec<String>,
    /// Since when the value has been seen across the limit, while it waits out `for`. For a grouped rule, it is the
    /// earliest among its groups. A wait is not a change, so this is null in events.
    pub pending_since_tick: Option<u64>,
    /// Whether its page is still open, although it is UNCERTAIN and the data at hand are not across. It is left out if
    /// false, in events, and for a grouped rule itself.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unresolved: bool,
    /// Its incident, from the change that opens it to the one that ends it. A grouped rule itself has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub incident: Option<Incident>,
    /// In an event, the incident that has ended because this one takes its place.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaced_incident: Option<Incident>,
    /// Since when the value has been back, while it waits out `keep_firing_for`. It is left out otherwise, and in events.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovering_since_tick: Option<u64>,
    /// While UNCERTAIN, the finding over the data at hand.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub partial: Option<Partial>,
    /// The tick of the change's cut, if it has one.
    pub cut_tick: Option<u64>,
    /// The version of the configuration that defines the rule.
    pub rules_version: u64,
    /// When the leader decided the change.
    pub changed_at_unix_ms: u64,
}

/// Some of a rule's groups.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Groups {
    /// Their statuses, in the order of their values.
    pub groups: Vec<RuleStatus>,
    /// How many there would be with no `limit`.
    pub total: usize,
}

/// How many of a rule's groups need attention.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GroupCounts {
    /// Those that are FIRING.
    pub firing: usize,
    /// Those that are UNCERTAIN, with a partial finding that is across.
    pub partial: usize,
    /// Those that are waiting out `for`.
    pub pending: usize,
    /// Those that are not across on the data at hand, and whose page is still open.
    #[serde(default)]
    pub unresolved: usize,
    /// Those that are UNCERTAIN because they are out of their formula's domain, as with errors and no successes.
    #[serde(default)]
    pub out_of_domain: usize,
}

/// A finding that leaves some input out.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Partial {
    /// Whether the value is across the limit.
    pub across: bool,
    /// The value over the data at hand. A grouped rule has none of its own.
    pub value: Option<f64>,
    /// Since when that value has been seen across the limit, while it waits out `for`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pending_since_tick: Option<u64>,
}

/// The inputs that a change, or its partial finding, was computed from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Cut {
    /// The rule's name.
    pub rule: String,
    /// The group, by the names in the rule's `by`. It is left out for the rule itself.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub group: BTreeMap<String, String>,
    /// The change's epoch.
    pub epoch: u64,
    /// The last tick of the window.
    pub tick: u64,
    /// The exact value over these inputs. A grouped rule has none of its own.
    pub value: Option<f64>,
    /// Whether that is across the limit. It is null for a keyed rule's own cut if some keys were not watched, and no other is across.
    pub across: Option<bool>,
    /// The limit that it was judged by, which may be from its key's row. Null for a key that has none.
    #[serde(default)]
    pub limit: Option<f64>,
    /// The same for `recover_at`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recover_at: Option<f64>,
    /// Whether this is the partial finding of an UNCERTAIN status.
    pub partial: bool,
    /// The version of the configuration that defines the rule.
    pub rules_version: u64,
    /// The version of the fleet that was asked.
    pub fleet_version: u64,
    /// Each covered site's inputs.
    pub sites: Vec<CutSite>,
    /// The sites that it leaves out because they are away for maintenance.
    #[serde(default)]
    pub excluded_sites: Vec<String>,
    /// The gaps in its inputs that an operator has accepted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub accepted_losses: Vec<AcceptedLoss>,
    /// The sites that moved the value most, the strongest first.
    pub movers: Vec<Mover>,
    /// How many other sites moved it the same way, but less.
    #[serde(default)]
    pub other_movers: u32,
    /// How many of those are across by themselves.
    #[serde(default)]
    pub other_movers_across: u32,
    /// Where the value is across, in the words of its page: `everywhere`, `at oslo, lima` or `in region eu`. Null if the sites were not compared.
    #[serde(default)]
    pub blame: Option<String>,
    /// The same for regions: the values of the sites' `region` label.
    #[serde(default)]
    pub regions: Vec<Region>,
    /// For a statistic over categories, those whose shares moved most.
    #[serde(default)]
    pub categories: Vec<Category>,
    /// The earlier cut that movers are measured from. If null, a site is compared with its absence.
    pub moved_since_tick: Option<u64>,
}

/// Input that a site has lost, and that a cut goes without.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AcceptedLoss {
    /// The site's name.
    pub site: String,
    /// Any batch that it acknowledged up to this tick may be lacking.
    pub through_tick: u64,
}

/// One site's inputs at a cut: its batches `first` to `last`, inclusive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CutSite {
    /// The site's name.
    pub site: String,
    /// Its log, in hex.
    pub log: String,
    /// The oldest batch. Null for an empty window.
    pub first: Option<u64>,
    /// The newest batch. Null for an empty window.
    pub last: Option<u64>,
    /// The last tick of this site's window, if it is not the cut's. A grouped rule's own change names a cut of each region.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tick: Option<u64>,
}

/// How far one site moved a value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Mover {
    /// The site's name.
    pub site: String,
    /// The value, less what it would be had this site's sums stayed as they were.
    pub moved_by: f64,
    /// The value over this site's records alone.
    pub own_value: Option<f64>,
}

/// How far one region moved a value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Region {
    /// Its name.
    pub region: String,
    /// The value, less what it would be had this region's sums stayed as they were.
    pub moved_by: f64,
    /// The value over this region's records alone.
    pub own_value: Option<f64>,
}

/// One category's share of the records.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Category {
    /// Its name.
    pub name: String,
    /// Its share at the cut, from 0 to 1.
    pub share: f64,
    /// Its share at `moved_since_tick`.
    pub earlier_share: Option<f64>,
}
