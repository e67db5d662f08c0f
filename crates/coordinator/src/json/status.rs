//! Statuses, and the cuts behind them.

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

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
    /// The rule's window reaches back further than a site's log.
    ShortLog,
    /// A site lost input that it had acknowledged.
    LostInput,
    /// A site has been unable to take records for a lease.
    InputBlocked,
    /// Some groups are not watched, as their keys are too many or too long.
    TooManyGroups,
    /// A site keeps dropping out, so SAFE is held back.
    Flapping,
    /// The window holds too few records.
    TooFewRecords,
    /// A field that must vary is constant.
    NoVariance,
    /// A denominator is zero, or a root or logarithm is outside its domain.
    OutOfDomain,
    /// A reason that a newer release has added.
    #[serde(other)]
    Unrecognized,
}

/// A rule's status: the answer to `GET /v1/rules/NAME`, and each event of `GET /v1/events`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RuleStatus {
    /// The rule's name.
    pub rule: String,
    /// Its status.
    pub status: State,
    /// The epoch of its last change.
    pub epoch: u64,
    /// The value at that change's cut. Null while UNCERTAIN.
    pub value: Option<f64>,
    /// The age of the evidence: every site that is present has been checked through this tick.
    pub checked_through_tick: u64,
    /// Why it is UNCERTAIN, for people.
    pub reason: Option<String>,
    /// Why it is UNCERTAIN, for programs.
    pub reason_code: Option<ReasonCode>,
    /// The sites that are missing.
    pub missing_sites: Vec<String>,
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

/// A finding that leaves some input out.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Partial {
    /// Whether the value is across the limit.
    pub across: bool,
    /// The value over the data at hand. A grouped rule has none of its own.
    pub value: Option<f64>,
}

/// The inputs that a change, or its partial finding, was computed from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Cut {
    /// The rule's name.
    pub rule: String,
    /// The change's epoch.
    pub epoch: u64,
    /// The last tick of the window.
    pub tick: u64,
    /// The exact value over these inputs. A grouped rule has none of its own.
    pub value: Option<f64>,
    /// Whether that is across the limit.
    pub across: bool,
    /// Whether this is the partial finding of an UNCERTAIN status.
    pub partial: bool,
    /// The version of the configuration that defines the rule.
    pub rules_version: u64,
    /// The version of the fleet that was asked.
    pub fleet_version: u64,
    /// Each covered site's inputs.
    pub sites: Vec<CutSite>,
    /// The sites that moved the value most, the strongest first.
    pub movers: Vec<Mover>,
    /// The earlier cut that movers are measured from. If null, a site is compared with its absence.
    pub moved_since_tick: Option<u64>,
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
}

/// How far one site moved a value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Mover {
    /// The site's name.
    pub site: String,
    /// The value, less what it would be had this site's sums stayed as they were.
    pub moved_by: f64,
}
