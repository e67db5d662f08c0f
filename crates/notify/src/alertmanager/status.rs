//! What a replica of Alertmanager says of itself.

use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::Value;

use super::TIMEOUT;
use super::listing::STANDBY;
use crate::destination::Destination;

pub(super) struct Status {
    /// When it last started. It keeps no alert through a restart.
    pub started: SystemTime,
    /// Its name in its cluster, unless clustering is off.
    pub name: Option<String>,
    /// The peers that notify before it does, which are those whose names sort before its own.
    pub earlier_peers: Vec<String>,
    /// Whether it is still looking for peers, and notifies nobody meanwhile. Even a lone one does so by default.
    pub is_settling: bool,
    /// Whether its configuration knows the alert that makes it stand by.
    pub can_stand_by: bool,
}

impl Status {
    pub async fn of(to: &Destination) -> Option<Self> {
        let status: Value = serde_json::from_slice(&to.get_beside("status", TIMEOUT).await?).ok()?;
        let (cluster, name) = (&status["cluster"], status["cluster"]["name"].as_str());
        let peers =
            cluster["peers"].as_array().into_iter().flatten().filter_map(|peer| peer["name"].as_str());
        Some(Self {
            started: parse_time(status["uptime"].as_str()?)?,
            name: name.map(str::to_owned),
            earlier_peers: peers.filter(|peer| Some(*peer) < name).map(str::to_owned).collect(),
            is_settling: cluster["status"] == "settling",
            can_stand_by: status["config"]["original"].as_str().is_some_and(|text| text.contains(STANDBY)),
        })
    }
}

/// The notifications that it has begun since it started.
#[derive(Clone, Copy)]
pub(super) struct Notifications {
    pub delivered: f64,
    pub undelivered: f64,
    /// It makes several requests for a notification before it gives up.
    pub failed_requests: f64,
    /// When it last loaded its configuration, in Unix seconds.
    pub loaded_at: Option<f64>,
}

pub(super) async fn notifications(to: &Destination) -> Option<Notifications> {
    let metrics = String::from_utf8(to.get_beside("../../metrics", TIMEOUT).await?).ok()?;
    let total = |name: &str| {
        let series = metrics.lines().filter(|line| line.starts_with(name));
        series.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok()).reduce(|sum, it| sum + it)
    };
    let requests = total("alertmanager_notification_requests_total")?;
    let failed_requests = total("alertmanager_notification_requests_failed_total")?;
    let delivered = requests - failed_requests;
    let undelivered = total("alertmanager_notifications_total")? - delivered;
    let loaded_at = total("alertmanager_config_last_reload_success_timestamp_seconds");
    Some(Notifications { delivered, undelivered, failed_requests, loaded_at })
}

/// Alertmanager may give a time in its host's zone, as in `2027-01-06T06:44:50.095+01:00`.
pub(super) fn parse_time(text: &str) -> Option<SystemTime> {
    Some(UNIX_EPOCH + text.parse::<jiff::Timestamp>().ok()?.as_duration().unsigned_abs())
}

/// Rounded up.
pub(super) fn unix_ms(time: SystemTime) -> u64 {
    u64::try_from(time.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos().div_ceil(1_000_000))
        .unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn alertmanagers_start_is_read_in_any_time_zone() {
        let utc = parse_time("2027-01-06T05:44:50.095Z").unwrap();
        let others = ["2027-01-06T11:14:50.095+05:30", "2027-01-05T21:44:50.095-08:00"];
        assert_eq!(others.map(parse_time), [Some(utc); 2]);
    }
}
