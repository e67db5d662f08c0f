//! When Alertmanager has restarted. It forgets its alerts then, but not what it has told on-call.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use safezone_net::now;
use serde_json::Value;

use super::{Held, TIMEOUT, WATCHDOG};
use crate::destination::Destination;
use crate::labels::FLEET;

#[derive(Default)]
pub(super) struct Restarts {
    /// When it last said that it had started, and the start of the watchdog in the listing before that.
    known: Option<(SystemTime, Option<String>)>,
}

impl Restarts {
    /// If it has restarted, the time before which resolutions may be lost. It is asked only when the watchdog has a new
    /// start in its `listing`, since it keeps the first for as long as it holds that alert.
    pub async fn notice(&mut self, to: &Destination, listing: &[Held], fleet: &str) -> Option<SystemTime> {
        let has = |held: &Held, name: &str, value: &str| held.labels.get(name).is_some_and(|it| it == value);
        let watchdog =
            listing.iter().find(|held| has(held, "alertname", WATCHDOG) && has(held, FLEET, fleet));
        let watchdog = watchdog.map(|held| held.starts_at.clone());
        if self.known.as_ref().is_some_and(|(_, known)| *known == watchdog) {
            return None;
        }
        let started = start_of(to).await?;
        match self.known.replace((started, watchdog)) {
            Some((known, _)) => (known != started).then(|| UNIX_EPOCH + Duration::from_millis(now().unix_ms)),
            None => Some(started),
        }
    }
}

/// When it last started. It keeps no alert through a restart.
pub(super) async fn start_of(to: &Destination) -> Option<SystemTime> {
    let status: Value = serde_json::from_slice(&to.get_beside("status", TIMEOUT).await?).ok()?;
    parse_time(status["uptime"].as_str()?)
}

/// Alertmanager gives this time in its host's zone, as in `2027-01-06T06:44:50.095+01:00`.
fn parse_time(text: &str) -> Option<SystemTime> {
    if text.ends_with('Z') {
        return humantime::parse_rfc3339(text).ok();
    }
    let (local, zone) = text.split_at_checked(text.len().checked_sub("+01:00".len())?)?;
    let local = humantime::parse_rfc3339(&format!("{local}Z")).ok()?;
    let (hours, minutes) = zone.strip_prefix(['+', '-'])?.split_once(':')?;
    let offset = Duration::from_secs(3600 * hours.parse::<u64>().ok()? + 60 * minutes.parse::<u64>().ok()?);
    if zone.starts_with('+') { local.checked_sub(offset) } else { local.checked_add(offset) }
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
