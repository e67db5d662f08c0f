//! An alert as Alertmanager lists it.

use safezone_protocol::Epoch;
use serde::Deserialize;

use super::status::{parse_time, unix_ms};
use crate::Labels;
use crate::labels::{FLEET, INCIDENT};

/// How far Alertmanager's clock may be behind ours, for an alert that the store has forgotten to resolve there.
const CLOCK_BEHIND_MS: u64 = 1000;

/// The name of the alert by which the example routes inhibit a fleet's others.
pub(super) const STANDBY: &str = "SafezoneStandby";

/// An alert that Alertmanager lists as firing.
#[derive(Deserialize)]
pub(crate) struct Held {
    pub labels: Labels,
    #[serde(rename = "startsAt")]
    pub starts_at: String,
    #[serde(default)]
    pub annotations: Labels,
    #[serde(default, rename = "generatorURL")]
    pub generator_url: String,
}

impl Held {
    pub fn incident(&self) -> Option<Epoch> {
        self.labels.get(INCIDENT)?.parse().ok().map(Epoch)
    }

    /// Rounded up, and 0 if it cannot be read.
    pub fn started_ms(&self) -> u64 {
        parse_time(&self.starts_at).map_or(0, unix_ms)
    }

    /// The end that it is resolved with. Alertmanager ignores an earlier end that its own clock has yet to reach, and refuses
    /// one from before the start.
    pub fn end_ms(&self, now_ms: u64) -> u64 {
        now_ms.saturating_sub(CLOCK_BEHIND_MS).max(self.started_ms().min(now_ms))
    }
}

pub(super) fn watchdog_labels(fleet: &str) -> Labels {
    [("alertname".into(), "SafezoneWatchdog".into()), (FLEET.into(), fleet.into())].into()
}
