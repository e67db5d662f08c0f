//! When Alertmanager has restarted. It forgets its alerts then, but not what it has told on-call.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use safezone_net::now;
use serde_json::Value;
use tokio::time::Instant;

use super::{Held, TIMEOUT, WATCHDOG};
use crate::destination::Destination;
use crate::labels::FLEET;

/// Time for other fleets, which repeat their alerts every second, to tell a restarted Alertmanager what fires.
const HOLD: Duration = Duration::from_secs(3);

/// Keeps the resolutions that a restart may have lost until Alertmanager knows again what fires. A group that got a
/// resolution first would be notified as resolved, although another of its alerts goes on.
#[derive(Default)]
pub(super) struct Hold {
    lost_before: Option<SystemTime>,
    /// When Alertmanager had first been sent all the news, since it last restarted or failed to take a request.
    all_sent: Option<Instant>,
}

impl Hold {
    pub fn note_all_sent(&mut self) {
        self.all_sent.get_or_insert_with(Instant::now);
    }

    pub fn note_failure(&mut self) {
        self.all_sent = None;
    }

    /// Takes what [`Restarts::notice`] said of a listing. Gives that time as the hold begins, with false, and as it ends,
    /// with true.
    pub fn step(&mut self, lost_before: Option<SystemTime>) -> Option<(SystemTime, bool)> {
        if let Some(time) = lost_before {
            *self = Self { lost_before, all_sent: None };
            return Some((time, false));
        }
        let is_over = self.all_sent.is_some_and(|at| at.elapsed() >= HOLD);
        self.lost_before.take_if(|_| is_over).map(|time| (time, true))
    }
}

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
