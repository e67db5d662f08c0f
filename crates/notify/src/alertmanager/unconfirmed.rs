//! Whether Alertmanager should have the alerts that fired in a store which may be a backup.
//!
//! One that it lists must not lapse. One that it lacks, although it has run since before that alert began, has been
//! resolved there, and only a finding may raise it again. Whenever Alertmanager cannot tell, the alert is sent.

use std::collections::HashSet;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde_json::Value;

use super::{COMPARED_AT_ONCE, Held, TIMEOUT, labels_of};
use crate::Source;
use crate::destination::{Access, Destination};
use crate::saving::off_the_runtime;
use crate::session::Session;

/// Confirms the alerts that a `listing`, or the lack of one, does not show to be over. Gives the listing back.
pub(super) async fn confirm(
    to: &Destination,
    session: &Session<'_, impl Source>,
    listing: Option<Vec<Held>>,
) -> Option<Vec<Held>> {
    let mut alerts = session.paging.borrow().unconfirmed();
    // One that is down needs no alerts yet, and may be able to tell when it is back.
    if alerts.is_empty() || listing.is_none() && to.probe_alertmanager(TIMEOUT).await != Access::Open {
        return listing;
    }
    let started = if listing.is_some() { start_of(to).await } else { None };
    let (alerts, listing) = off_the_runtime(move || {
        let held: HashSet<_> = listing.iter().flatten().map(|held| &held.labels).collect();
        alerts.retain(|alert| {
            let began = UNIX_EPOCH + Duration::from_millis(alert.starts_at_unix_ms);
            started.is_none_or(|started| started > began) || held.contains(&labels_of(alert))
        });
        (alerts, listing)
    })
    .await;
    for some in alerts.chunks(COMPARED_AT_ONCE) {
        session.paging.send_modify(|paging| paging.confirm(some));
        tokio::task::yield_now().await;
    }
    listing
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
