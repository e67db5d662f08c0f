//! Only one replica of a cluster notifies for a fleet at a time.
//!
//! A replica copies a group's alerts, waits 15 s for each earlier peer, and only then compares the copy with the group's last
//! notification. If the group has changed meanwhile, it notifies of what is no longer true, and with prompt routes it always
//! holds such a copy. So while an earlier peer is at work, a replica is sent an alert that inhibits the fleet's others there.
//! It still gets them all, and has them at hand when it takes over.

use std::collections::HashMap;
use std::sync::{Mutex, PoisonError};

use reqwest::header::HeaderMap;
use safezone_net::now;
use tokio::time::sleep;

use super::body::standby_body;
use super::status::{Status, undelivered_notifications};
use super::{Informer, TIMEOUT};
use crate::Source;

/// The default of Alertmanager's `--cluster.peer-timeout`.
const PEER_TIMEOUT_MS: u64 = 15_000;

/// A replica counts as at work for this long after it last took alerts. Its peers notice its death sooner, and the next of
/// them then notifies without waiting for it.
const AT_WORK_MS: u64 = 8000;

/// A new leader has heard from every replica that is at work within this long.
const ROLL_CALL_MS: u64 = 3000;

/// A replica that has left a notification undelivered for this long is not at work.
const STUCK_MS: u64 = 3000;

/// It stays so for this long. The example routes have it try again several times by then.
const RELIEVED_MS: u64 = 60_000;

/// Until when each replica counts as at work, by its name in its cluster.
#[derive(Default)]
pub(super) struct Roster(Mutex<HashMap<String, u64>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    Notifies,
    StandsBy,
    /// It is settling, or its earlier peers have yet to be heard from.
    Undecided,
}

/// Whether a replica delivers the notifications that it begins. A request that hangs counts as failed only much later.
#[derive(Default)]
pub(super) struct Deliveries {
    /// How many were undelivered when it last had none under way, and when that was.
    settled: Option<(f64, u64)>,
    relieved_until_ms: u64,
}

impl Deliveries {
    /// Gives the time up to which its notifications have been delivered, or been left to a peer.
    fn note(&mut self, now_ms: u64, undelivered: f64) -> u64 {
        let (count, since_ms) = self.settled.get_or_insert((undelivered, now_ms));
        let is_under_way = undelivered > *count;
        if is_under_way && now_ms >= *since_ms + STUCK_MS {
            self.relieved_until_ms = now_ms + RELIEVED_MS;
        }
        // The peer has as long again to take over.
        if !is_under_way || now_ms >= *since_ms + 2 * STUCK_MS {
            (*count, *since_ms) = (undelivered, now_ms);
        }
        *since_ms
    }
}

impl Roster {
    fn note(&self, name: &str, at_work_until_ms: u64) {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).insert(name.to_owned(), at_work_until_ms);
    }

    fn has_any_at_work(&self, now_ms: u64, names: &[String]) -> bool {
        let mut at_work = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        at_work.retain(|_, until_ms| now_ms < *until_ms);
        names.iter().any(|name| at_work.contains_key(name))
    }
}

impl<S: Source> Informer<'_, S> {
    /// Decides whether this replica is to notify, and tells it and the feed.
    pub(super) async fn take_role(&self, status: &Status, deliveries: &mut Deliveries) -> Role {
        let (now_ms, earlier, is_alone) =
            (self.now_ms(), &status.earlier_peers, self.session.args.alertmanager.len() == 1);
        let is_roll_call = !is_alone && !earlier.is_empty() && now_ms < ROLL_CALL_MS;
        let role = match self.roster.has_any_at_work(now_ms, earlier) {
            true => Role::StandsBy,
            false if status.is_settling || is_roll_call => Role::Undecided,
            false => Role::Notifies,
        };
        self.with_replica(|replica| {
            replica.duty.is_silent = role != Role::Notifies;
            if role == Role::Notifies {
                replica.duty.note_busy_until(now_ms + PEER_TIMEOUT_MS * earlier.len() as u64);
            }
        });
        let Some(name) = &status.name else { return role };
        if status.can_stand_by && role != Role::Undecided {
            let session = self.session;
            let body = standby_body(role == Role::StandsBy, &session.links(), &session.fleet, now().unix_ms);
            self.to
                .post(body, HeaderMap::new(), TIMEOUT, &session.fence, async { sleep(TIMEOUT).await })
                .await;
        } else if role == Role::StandsBy {
            self.lacks_inhibition.call_once(|| {
                tracing::warn!(
                    destination = self.to.name,
                    "this replica of Alertmanager will page again after each resolution; add the `inhibit_rules` and the route for SafezoneStandby from the example alertmanager.yml"
                );
            });
        }
        if !is_alone {
            self.note_work(name, deliveries).await;
        }
        role
    }

    /// A replica is at work only for as long as it shows that it is.
    async fn note_work(&self, name: &str, deliveries: &mut Deliveries) {
        let now_ms = self.now_ms();
        let proved_ms = undelivered_notifications(self.to).await.map(|count| deliveries.note(now_ms, count));
        self.with_replica(|replica| replica.duty.proved_through_ms = proved_ms);
        if now_ms < deliveries.relieved_until_ms {
            self.roster.note(name, now_ms);
            // A short incident must stay open until the peer has waited for this one.
            self.with_replica(|replica| replica.duty.note_busy_until(now_ms + PEER_TIMEOUT_MS));
        } else if proved_ms.is_some() && !self.with_replica(|replica| replica.duty.is_failing()) {
            self.roster.note(name, now_ms + AT_WORK_MS);
        }
    }
}
