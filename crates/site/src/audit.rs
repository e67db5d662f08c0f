//! Audits: an alert's value, worked out again from the records in the sites' logs.

use safezone_protocol::Caveat;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The body of `POST /v1/audit`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Question {
    /// The text of the configuration that defined the rule at the time.
    pub config: String,
    /// The rule's name.
    pub rule: String,
    /// The last tick of the window.
    pub tick: u64,
}

/// What one site's log holds for that window.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Testimony {
    /// The log, in hex.
    pub log: String,
    /// The oldest batch in the window. Null if it is empty.
    pub first: Option<u64>,
    /// The newest.
    pub last: Option<u64>,
    /// The rule's sums over those batches, as decimal strings, since they outgrow JSON's numbers.
    pub sums: Vec<String>,
    /// Why the log cannot speak for the whole window, if it cannot.
    #[schema(value_type = Option<Value>)]
    pub caveat: Option<Caveat>,
}
