//! When Alertmanager has restarted. It forgets its alerts then, but not what it has told on-call.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use safezone_net::now;
use safezone_protocol::Epoch;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::time::Instant;

use super::{Held, TIMEOUT, WATCHDOG};
use crate::destination::Destination;
use crate::labels::FLEET;

/// Time for other fleets, which repeat their alerts every second, to tell a restarted Alertmanager what fires.
const HOLD: Duration = Duration::from_secs(3);

/// A start of Alertmanager that is news to this leader.
#[derive(Clone, Copy)]
pub(super) struct Restart {
    pub started: SystemTime,
    /// The time before which resolutions may be lost.
    pub lost_before: SystemTime,
}

/// The note by which a leader tells the next that Alertmanager has taken the resolutions that a restart may have lost.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Repeated {
    pub started: SystemTime,
    /// It left out the resolutions from before this.
    pub trusted_from: Epoch,
}

impl Repeated {
    pub fn note_name(to: &Destination) -> String {
        format!("repeated/{}", crate::webhook::fingerprint(&to.name))
    }

    /// Whether a leader that trusts the resolutions from this epoch on has none to add.
    pub fn covers(self, restart: Restart, trusted_from: Epoch) -> bool {
        self.started == restart.started && self.trusted_from <= trusted_from
    }
}

/// Keeps the resolutions that a restart may have lost until Alertmanager knows again what fires. A group that got a
/// resolution first would be notified as resolved, although another of its alerts goes on.
#[derive(Default)]
pub(super) struct Hold {
    restart: Option<Restart>,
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

    /// Takes what [`Restarts::notice`] said of a listing. Gives that restart as the hold begins, with false, and as it ends,
    /// with true.
    pub fn step(&mut self, restart: Option<Restart>) -> Option<(Restart, bool)> {
        if let Some(new) = restart {
            *self = Self { restart, all_sent: None };
            return Some((new, false));
        }
        let is_over = self.all_sent.is_some_and(|at| at.elapsed() >= HOLD);
        self.restart.take_if(|_| is_over).map(|restart| (restart, true))
    }
}

#[derive(Default)]
pub(super) struct Restarts {
    /// When it last said that it had started, and the start of the watchdog in the listing before that.
    known: Option<(SystemTime, Option<String>)>,
}

impl Restarts {
    /// Its start, if it has restarted or this is the first listing. It is asked only when the watchdog has a new
    /// start in its `listing`, since it keeps the first for as long as it holds that alert.
    pub async fn notice(&mut self, to: &Destination, listing: &[Held], fleet: &str) -> Option<Restart> {
        let has = |held: &Held, name: &str, value: &str| held.labels.get(name).is_some_and(|it| it == value);
        let watchdog =
            listing.iter().find(|held| has(held, "alertname", WATCHDOG) && has(held, FLEET, fleet));
        let watchdog = watchdog.map(|held| held.starts_at.clone());
        if self.known.as_ref().is_some_and(|(_, known)| *known == watchdog) {
            return None;
        }
        let started = start_of(to).await?;
        let lost_before = match self.known.replace((started, watchdog)) {
            Some((known, _)) => (known != started).then(|| UNIX_EPOCH + Duration::from_millis(now().unix_ms)),
            None => Some(started),
        };
        Some(Restart { started, lost_before: lost_before? })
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
