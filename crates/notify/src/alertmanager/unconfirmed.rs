//! Whether Alertmanager should have the alerts that fired in a store which may be a backup.
//!
//! One that it lists must not lapse. One that it lacks, although it has run since before that alert began, has been
//! resolved there, and only a finding may raise it again. Whenever Alertmanager cannot tell, the alert is sent.

use std::collections::HashSet;
use std::time::{Duration, UNIX_EPOCH};

use super::restarts::start_of;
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
