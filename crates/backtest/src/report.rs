//! What one protocol did in one replay.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use safezone_coordinator::json::ReasonCode;
pub use safezone_coordinator::json::State;
use serde::{Deserialize, Serialize};

use super::Protocol;
use super::rounds::Rounds;

/// One change of the status of a rule, or of one of its groups.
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
    /// The group, which is empty for the rule itself.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub group: BTreeMap<String, String>,
    /// The value at that cut.
    pub value: Option<f64>,
    /// Whether the alert fires over that cut.
    pub across: Option<bool>,
    /// The sites that the cut does not cover.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub left_out: Vec<u32>,
    /// Why it is UNCERTAIN, if the protocol says.
    #[serde(skip)]
    pub reason_code: Option<ReasonCode>,
}

/// The real time that the coordinators and their store took. Unlike all else, it differs from run to run.
#[derive(Clone, Copy, Debug, Default)]
pub struct Work {
    /// In all.
    pub total: Duration,
    /// For the longest step or message.
    pub longest: Duration,
    /// How many steps and messages took over [`Self::LONG`].
    pub long: u64,
}

impl Work {
    /// A step of the leader should take no longer.
    pub const LONG: Duration = Duration::from_millis(50);

    pub(crate) fn time<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = work();
        let took = start.elapsed();
        (self.total, self.longest) = (self.total + took, self.longest.max(took));
        self.long += u64::from(took > Self::LONG);
        result
    }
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
    /// Their size, with what packets add and what TCP sent again.
    pub wire_bytes: u64,
    /// For each crossing that made an alert fire, the time until it did. That includes the rule's `for`.
    pub alert_delays_ms: Vec<u64>,
    /// What the answers got wrong.
    pub broken_promises: Vec<String>,
    /// The deadlines that they missed, if packets were lost at random. No deadline is certain then.
    pub late_under_loss: Vec<String>,
    /// The status in force when counting starts, and every change after it.
    pub changes: Vec<Change>,
    /// The messages of each tick since counting started.
    #[serde(skip)]
    pub messages_per_tick: Vec<u64>,
    /// The same for packets with data, those that TCP sent again included.
    #[serde(skip)]
    pub packets_per_tick: Vec<u64>,
    /// The wire bytes by the end of each tick since the replay began, the last of which is its end.
    #[serde(skip)]
    pub wire_bytes_by_tick: Vec<u64>,
    /// How long the coordinators worked.
    #[serde(skip)]
    pub work: Work,
    /// The same in simulated time, if their work took any.
    #[serde(skip)]
    pub load: crate::Load,
    /// How the keyed rules' rounds went.
    #[serde(skip)]
    pub rounds: Rounds,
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

    /// The same over so many last ticks, which leaves out what a fleet sends once as it starts.
    pub fn last_byte_rate(&self, ticks: usize) -> Option<f64> {
        let bytes = self.wire_bytes - self.wire_bytes_by_tick.iter().rev().nth(ticks)?;
        Some(bytes as f64 / self.sites as f64 / (ticks as f64 * safezone_protocol::TICK_MS as f64 / 1e3))
    }
}

/// The least of the values that at least `percent` of them do not exceed.
pub fn percentile(values: &[u64], percent: usize) -> Option<u64> {
    let mut sorted = values.to_vec();
    sorted.sort_unstable();
    sorted.get((sorted.len() * percent).div_ceil(100).checked_sub(1)?).copied()
}
