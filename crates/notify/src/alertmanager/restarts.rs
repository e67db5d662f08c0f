//! When Alertmanager has restarted. It forgets its alerts then, but not what it has told on-call.
//!
//! A resolution that it had taken and not yet notified is lost, and would leave on-call with an open page.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use safezone_net::now;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::time::{Instant, sleep, timeout};

use super::{ASK_EVERY, Informer, RETRY, TIMEOUT};
use crate::Source;
use crate::destination::Destination;
use crate::notes::read;

/// Time for other fleets, which repeat their alerts every second, to tell a restarted Alertmanager what fires. A group that
/// got a resolution first would be notified as resolved, although another of its alerts goes on.
const HOLD: Duration = Duration::from_secs(3);

/// The note by which a leader tells the next that Alertmanager has taken the resolutions that a restart may have lost.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Repeated {
    started: SystemTime,
}

/// How far the leader has got in mending a restart, which may have lost the resolutions up to some Unix time.
#[derive(Clone, Copy)]
enum Mending {
    SendingWhatFires(u64),
    Holding(u64, Instant),
    SendingResolutions,
    Done,
}

impl<S: Source> Informer<'_, S> {
    pub(super) async fn keep_watching_for_restarts(&self) {
        let name = format!("repeated/{}", crate::fingerprint::fingerprint(&self.to.name));
        let note = timeout(RETRY, read::<Option<Repeated>>(&**self.session.source, &name)).await;
        let (note, mut known, mut mending) = (note.unwrap_or_default(), None, Mending::Done);
        loop {
            if let Some(started) = start_of(self.to).await {
                match known.replace(started) {
                    Some(known) if known != started => {
                        self.with_replica(|replica| replica.note_restart(self.now_ms()));
                        mending = Mending::SendingWhatFires(now().unix_ms);
                    }
                    None if note != Some(Repeated { started }) => {
                        mending = Mending::SendingWhatFires(unix_ms(started));
                    }
                    Some(_) | None => {}
                }
                mending = match mending {
                    Mending::SendingWhatFires(lost) if self.with_replica(|it| it.has_all_that_fires()) => {
                        Mending::Holding(lost, Instant::now())
                    }
                    Mending::Holding(lost, since) if since.elapsed() >= HOLD => {
                        let has_any = self.with_replica(|replica| replica.repeat_resolutions(lost));
                        if has_any { Mending::SendingResolutions } else { Mending::Done }
                    }
                    Mending::SendingResolutions if self.with_replica(|it| it.has_all_resolutions()) => {
                        self.session.save(&name, Repeated { started }).await;
                        Mending::Done
                    }
                    unchanged => unchanged,
                };
            }
            sleep(ASK_EVERY).await;
        }
    }
}

fn unix_ms(time: SystemTime) -> u64 {
    u64::try_from(time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis()).unwrap_or(u64::MAX)
}

/// When it last started. It keeps no alert through a restart.
async fn start_of(to: &Destination) -> Option<SystemTime> {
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
