//! Incidents. One incident is one page.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Whether an incident's page is open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum IncidentState {
    /// It has not resolved.
    Open,
    /// It has resolved, another has replaced it, or its rule has been removed.
    Ended,
}

/// How an incident stands, in more detail than its state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// It is going on.
    #[serde(alias = "unknown")]
    Open,
    /// The data at hand are back, and it stays open for the sites in `waiting_for`.
    Held,
    /// It is over.
    Ended,
}

/// One spell in which a rule or a group fires, whichever sites come and go meanwhile.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Incident {
    /// The epoch of the change that opened it, and its page's label `incident`.
    pub id: u64,
    /// Whether its page is open.
    pub state: IncidentState,
    /// How it stands.
    pub phase: Phase,
    /// The value with which it opened, over the data that were at hand.
    pub value: Option<f64>,
    /// The end of the tick at whose cut it opened.
    pub started_at_unix_ms: u64,
    /// When it ended. It is null while it is open.
    pub ended_at_unix_ms: Option<u64>,
    /// The sites at fault whose data are incomplete. A held incident ends once they are back and well.
    pub waiting_for: Vec<String>,
    /// Whether it has no page, since its rule has been a shadow rule ever since it opened. It is left out otherwise.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub shadow: bool,
}

/// An incident, with what it is of.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ListedIncident {
    /// The rule's name.
    pub rule: String,
    /// The group, by the names in the rule's `by`. It is empty for a rule that has no groups.
    pub group: BTreeMap<String, String>,
    /// The limit that it crossed, if its rule takes limits from a table and its first change is still retained.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub limit: Option<f64>,
    /// The incident.
    #[serde(flatten)]
    pub incident: Incident,
}

/// One page of the answer to `GET /v1/incidents`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Incidents {
    /// Newest first.
    pub incidents: Vec<ListedIncident>,
    /// The `cursor` of the next page. It is null on the last.
    pub next: Option<u64>,
    /// How many there are on all pages.
    pub total: usize,
}
