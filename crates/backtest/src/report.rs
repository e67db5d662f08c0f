//! What one protocol did in one replay.

use serde::{Deserialize, Serialize};

use super::Protocol;

/// A rule's status, without its evidence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
pub enum State {
    /// The value is not across the limit.
    Safe,
    /// The value is across the limit.
    Firing,
    /// Neither can be said.
    Uncertain,
}

/// One change of one rule's status.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    /// Its place among all changes.
    pub epoch: u64,
    /// The new status.
    pub status: State,
    /// When clients could first see it.
    pub at_ms: u64,
    /// The tick of the cut behind it, or behind its partial finding.
    pub cut_tick: Option<u64>,
    /// The rule's name.
    pub rule: String,
    /// The value at that cut.
    pub value: Option<f64>,
    /// Whether that value is across the limit.
    pub across: Option<bool>,
    /// The sites that the cut does not cover.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub left_out: Vec<u32>,
}

/// The cost and the answers of one protocol.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// The protocol.
    pub protocol: Protocol,
    /// How many sites there were.
    pub sites: usize,
    /// How long traffic was counted.
    pub seconds: f64,
    /// Sends between a site and any coordinator, in either direction.
    pub messages: u64,
    /// The most in any 10 s.
    pub worst_10s_messages: u64,
    /// Their size, with what packets add.
    pub wire_bytes: u64,
    /// For each crossing that lasted 3 s and found the rule not yet firing, the time until it did.
    pub alert_delays_ms: Vec<u64>,
    /// What the answers got wrong.
    pub broken_promises: Vec<String>,
    /// The status in force when counting starts, and every change after it.
    pub changes: Vec<Change>,
    /// The messages of each tick since counting started.
    #[serde(skip)]
    pub messages_per_tick: Vec<u64>,
}

impl Report {
    /// Messages per site per second.
    pub fn message_rate(&self) -> f64 {
        self.messages as f64 / self.sites as f64 / self.seconds
    }

    /// Messages per site per second, in the worst 10 s.
    pub fn worst_10s_rate(&self) -> f64 {
        self.worst_10s_messages as f64 / self.sites as f64 / self.seconds.min(10.0)
    }

    /// Wire bytes per site per second.
    pub fn byte_rate(&self) -> f64 {
        self.wire_bytes as f64 / self.sites as f64 / self.seconds
    }
}

/// The least of the values that at least `percent` of them do not exceed.
pub fn percentile(values: &[u64], percent: usize) -> Option<u64> {
    let mut sorted = values.to_vec();
    sorted.sort_unstable();
    sorted.get((sorted.len() * percent).div_ceil(100).checked_sub(1)?).copied()
}
