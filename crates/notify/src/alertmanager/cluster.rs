//! Only one replica of a cluster notifies for a fleet at a time.
//!
//! A replica copies a group's alerts, waits 15 s for each earlier peer, and only then compares the copy with the group's last
//! notification. If the group has changed meanwhile, it notifies of what is no longer true, and with prompt routes it always
//! holds such a copy. So while an earlier peer is at work, a replica is sent an alert that inhibits the fleet's others there.
//! It still gets them all, and has them at hand when it takes over.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::{Mutex, PoisonError};

use reqwest::header::HeaderMap;
use safezone_net::now;
use tokio::time::sleep;

use super::body::standby_body;
use super::status::{Status, failed_notifications};
use super::{Informer, TIMEOUT};
use crate::Source;

/// The default of Alertmanager's `--cluster.peer-timeout`.
const PEER_TIMEOUT_MS: u64 = 15_000;

/// A replica counts as at work for this long after it last took alerts. Its peers notice its death sooner, and the next of
/// them then notifies without waiting for it.
const AT_WORK_MS: u64 = 8000;

/// A new leader has heard from every replica that is at work within this long.
const ROLL_CALL_MS: u64 = 3000;

/// A replica whose own notifications have kept failing for this long is not at work.
const FAILING_MS: u64 = 3000;

/// If they do keep failing, a peer has taken over by this long after the first, however Alertmanager spaces its tries.
const RELIEVED_WITHIN_MS: u64 = 12_000;

/// Alertmanager gives a notification 10 s, so failures that go on are never further apart than this.
const FAILURES_APART_MS: u64 = 12_000;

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

/// A replica's failed notifications.
#[derive(Default)]
pub(super) struct Failures {
    count: Option<f64>,
    /// The first and the last time that the count rose, while it keeps doing so.
    spell_ms: Option<RangeInclusive<u64>>,
}

impl Failures {
    fn note(&mut self, now_ms: u64, count: Option<f64>) -> Option<RangeInclusive<u64>> {
        self.spell_ms.take_if(|spell| now_ms > spell.end() + FAILURES_APART_MS);
        if self.count.is_some() && count > self.count {
            self.spell_ms = Some(self.spell_ms.as_ref().map_or(now_ms, |spell| *spell.start())..=now_ms);
        }
        self.count = count.or(self.count);
        self.spell_ms.clone()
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
    pub(super) async fn take_role(&self, status: &Status, failures: &mut Failures) -> Role {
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
            self.note_work(name, failures).await;
        }
        role
    }

    async fn note_work(&self, name: &str, failures: &mut Failures) {
        let (count, now_ms) = (failed_notifications(self.to).await, self.now_ms());
        let spell = failures.note(now_ms, count);
        if let Some(spell) = &spell {
            // A short incident must still be open when a peer takes over.
            self.with_replica(|replica| replica.duty.doubt_until(spell.start() + RELIEVED_WITHIN_MS));
        }
        if spell.is_some_and(|spell| spell.end() - spell.start() >= FAILING_MS) {
            self.roster.note(name, now_ms);
        } else if !self.with_replica(|replica| replica.duty.is_failing()) {
            self.roster.note(name, now_ms + AT_WORK_MS);
        }
    }
}
