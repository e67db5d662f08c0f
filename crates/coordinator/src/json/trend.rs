//! Rules at a glance, their values over time, and what watching them costs.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::tables::RuleTable;
use super::{GroupCounts, RuleStatus};

/// The running rules.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Rules {
    /// The configuration's version.
    pub version: u64,
    /// How long a site may be silent.
    pub lease_ms: u64,
    /// A warning, if the coordinators are further apart than `coordinators_apart` allows for.
    #[serde(default)]
    pub too_far_apart: Option<String>,
    /// This replica's clock, to measure the age of the evidence against.
    pub now_unix_ms: u64,
    /// The last 100 times in which no coordinator could vouch for a status for over 3 s, oldest first.
    #[serde(default)]
    pub outages: Vec<Outage>,
    /// The rules, in the file's order.
    pub rules: Vec<Rule>,
}

/// A time of which nothing is known, whatever the statuses were before and after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Outage {
    /// The last moment at which a coordinator is known to have served.
    pub from_unix_ms: u64,
    /// When one did again.
    pub to_unix_ms: u64,
}

/// One rule's definition, and how it stands.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Rule {
    /// Its name.
    pub name: String,
    /// The namespace that has it.
    #[serde(default)]
    pub namespace: String,
    /// Its `value`, as written.
    pub expression: String,
    /// Its `where`, as written.
    #[serde(rename = "where")]
    pub filter: Option<String>,
    /// Its `by`, as written.
    pub by: Vec<String>,
    /// Its `sites`, as written.
    pub sites: Option<String>,
    /// How many sites count for it: those that `sites` selects, and that have the labels in `by`.
    pub site_count: usize,
    /// It fires above this value, if set.
    pub above: Option<f64>,
    /// It fires below this value, if set.
    pub below: Option<f64>,
    /// Once it fires, it stays firing while the value is beyond this.
    pub recover_at: Option<f64>,
    /// The table that has a row for its keys. The three numbers above are then those of a key with no row.
    #[serde(default)]
    pub table: Option<RuleTable>,
    /// How long the value must be across before it fires.
    pub for_ms: u64,
    /// How long the value must be back before it recovers.
    pub keep_firing_for_ms: u64,
    /// Whether it is a shadow rule, which sends no page and no ticket.
    #[serde(default)]
    pub shadow: bool,
    /// With fewer records than this in its window, a rule or group has no value, and cannot fire.
    #[serde(default)]
    pub min_records: u64,
    /// It changes with anything that its statuses depend on, and with no other edit.
    #[serde(default)]
    pub fingerprint: String,
    /// The length of its window.
    pub window_ms: u64,
    /// Passed on to pages.
    pub labels: BTreeMap<String, String>,
    /// Passed on to pages.
    pub annotations: BTreeMap<String, String>,
    /// Its status. Null for a new rule until its first cut, and while the leader cannot vouch for one, as after a takeover.
    pub current: Option<RuleStatus>,
    /// While that is null, its last change, if it has had one. That says nothing of the present.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_change: Option<RuleStatus>,
    /// How it is being watched.
    pub mode: Option<Mode>,
    /// The value at the latest cut, which may leave missing sites out.
    pub exact: Option<Point>,
    /// The value over each site's newest known sums, which may be a lease old.
    pub estimate: Option<f64>,
    /// How its groups stand, if it has a `by`.
    pub groups: Option<GroupCounts>,
}

/// How a rule is being watched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    /// Sites check a safe zone, and are silent.
    Zone,
    /// Sites send their sums unasked.
    Pushing,
}

/// A value at a tick.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Point {
    /// `floor(unix ms / 100)`.
    pub tick: u64,
    /// The value.
    pub value: f64,
}

/// A rule's value over the time that this replica has seen, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Series {
    /// The values at cuts.
    pub exact: Vec<Point>,
    /// The leader's guesses between them.
    pub estimates: Vec<Point>,
    /// The ticks of the points in `exact` that are only over the data at hand.
    #[serde(default)]
    pub partial_ticks: Vec<u64>,
}

/// A few of a rule's recent values, exact or not.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Sparkline {
    /// The rule's name.
    pub rule: String,
    /// Oldest first.
    pub points: Vec<Point>,
}

/// The outcome of asking for the exact value now.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Exact {
    /// The value at the latest cut.
    pub exact: Option<Point>,
    /// Whether that cut is at most 2 s old. If not, the budget did not allow for another yet.
    pub fresh: bool,
    /// Whether the value is only over the data at hand.
    #[serde(default)]
    pub partial: bool,
}

/// The traffic between the sites and all coordinators, both ways, over a recent stretch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Traffic {
    /// How many sites there are.
    pub sites: usize,
    /// The length of the stretch.
    pub seconds: f64,
    /// How many coordinators did not say what crossed their links.
    #[serde(default)]
    pub coordinators_left_out: usize,
    /// Messages spent.
    pub messages_per_site_s: f64,
    /// Their bytes as framed, without TLS and TCP/IP.
    pub bytes_per_site_s: f64,
    /// The messages that pushing every site's sums would take.
    pub push_messages_per_site_s: f64,
    /// The messages that shipping every record would take: the records in the window, over its length.
    pub raw_messages_per_site_s: f64,
}

/// The traffic on one coordinator's links to sites, both ways, over a recent stretch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LinkTraffic {
    /// The length of the stretch.
    pub ms: u64,
    /// The messages.
    pub messages: u64,
    /// Their bytes as framed, without TLS and TCP/IP.
    pub bytes: u64,
}

impl From<safezone_protocol::Point> for Point {
    fn from(point: safezone_protocol::Point) -> Self {
        Self { tick: point.tick.0, value: point.value }
    }
}
