//! Only one replica of a cluster notifies for a fleet at a time.
//!
//! A replica copies a group's alerts, waits 15 s for each earlier peer, and only then compares the copy with the group's last
//! notification. If the group has changed meanwhile, it notifies of what is no longer true, and with prompt routes it always
//! holds such a copy. So while an earlier peer is at work, a replica is sent an alert that inhibits the fleet's others there.
//! It still gets them all, and has them at hand when it takes over. A copy from before that, or from the moment at which a
//! reload has emptied its inhibitions, cannot be taken back. So the resolutions of those pages wait until it has been compared.

use std::collections::{HashMap, VecDeque};
use std::sync::{Mutex, PoisonError};

use safezone_net::now;

use super::Informer;
use super::body::standby_body;
use super::proof::Proof;
use super::status::{Notifications, Status, notifications};
use crate::Source;

/// The default of Alertmanager's `--cluster.peer-timeout`.
pub(super) const PEER_TIMEOUT_MS: u64 = 15_000;

/// A replica takes over once it has answered so often, a second apart, with no sign of work from an earlier one. Answers are
/// counted and not time, since a leader that is paused or cut off learns nothing of any replica. Its peers notice a
/// replica's death sooner, and the next of them then notifies without waiting for it.
const PATIENCE: u64 = 8;

/// The same, if no earlier one has shown this leader any work yet.
const ROLL_CALL: u64 = 3;

/// A replica that has left a notification undelivered for this long is not at work.
const STUCK_MS: u64 = 3000;

/// It stays so for this long. The example routes have it try again several times by then.
const RELIEVED_MS: u64 = 60_000;

/// When each replica last showed that it is at work, by its name in its cluster. One that has been relieved has no time.
#[derive(Default)]
pub(super) struct Roster(Mutex<HashMap<String, Option<u64>>>);

/// One replica's wait for a sign of work from those before it.
#[derive(Default)]
pub(super) struct Vigil {
    last_sign_ms: Option<u64>,
    answers_since: u64,
    was_notifying: bool,
}

impl Vigil {
    pub fn note_answer(&mut self) {
        self.answers_since += 1;
    }

    fn role(&mut self, roster: &Roster, earlier: &[String]) -> Role {
        let roster = roster.0.lock().unwrap_or_else(PoisonError::into_inner);
        let sign_ms = earlier.iter().filter_map(|name| *roster.get(name)?).max();
        if sign_ms > self.last_sign_ms {
            (self.last_sign_ms, self.answers_since) = (sign_ms, 0);
        }
        if sign_ms.is_some() && self.answers_since < PATIENCE {
            Role::StandsBy
        } else if self.answers_since < ROLL_CALL && earlier.iter().any(|name| !roster.contains_key(name)) {
            Role::Undecided
        } else {
            Role::Notifies
        }
    }
}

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
    /// When it was first seen to be stuck since then.
    stuck_ms: Option<u64>,
    relieved_until_ms: u64,
    /// The last few times at which it was asked, each with how many it had delivered.
    counts: VecDeque<(u64, f64)>,
    /// When it had last loaded its configuration.
    loaded_at: Option<f64>,
    proof: Proof,
}

impl Deliveries {
    /// Gives a time after which it has delivered some, once its peers have had two turns to learn of that.
    fn note_delivered(&mut self, now_ms: u64, count: f64) -> Option<u64> {
        self.counts.push_back((now_ms, count));
        let is_old = self.counts.len() > 3;
        let (since_ms, earlier) = self.counts.pop_front_if(|_| is_old)?;
        (self.counts[0].1 > earlier).then_some(since_ms)
    }

    /// Gives the time up to which its notifications have been delivered, or been left to a peer.
    fn note(&mut self, now_ms: u64, undelivered: f64) -> u64 {
        let (count, since_ms) = self.settled.get_or_insert((undelivered, now_ms));
        let is_under_way = undelivered > *count;
        if is_under_way && now_ms >= *since_ms + STUCK_MS {
            self.relieved_until_ms = now_ms + RELIEVED_MS;
            self.stuck_ms.get_or_insert(now_ms);
        }
        // The peer has as long again to take over.
        if !is_under_way || self.stuck_ms.is_some_and(|stuck_ms| now_ms >= stuck_ms + STUCK_MS) {
            (*count, *since_ms, self.stuck_ms) = (undelivered, now_ms, None);
        }
        *since_ms
    }

    /// The same if it has not shown its counts this time. That proves nothing, until a peer has had time to take over.
    fn last_proved_ms(&self, now_ms: u64) -> Option<u64> {
        self.settled.map(|(_, since_ms)| since_ms).filter(|since_ms| now_ms < since_ms + PEER_TIMEOUT_MS)
    }
}

impl Status {
    /// How long it holds a copy of a group's alerts before it notifies of them.
    pub fn wait_ms(&self) -> u64 {
        PEER_TIMEOUT_MS * self.earlier_peers.len() as u64
    }
}

impl Roster {
    fn note(&self, name: &str, sign_ms: Option<u64>) {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).insert(name.to_owned(), sign_ms);
    }
}

impl<S: Source> Informer<'_, S> {
    /// Decides whether this replica is to notify, and tells it so.
    ///
    /// The feed learns at once that it is silent. That it is no longer must come in one step with
    /// its `note_restart`, or it would vouch for pages that it has never notified of.
    pub(super) async fn take_role(
        &self,
        status: &Status,
        vigil: &mut Vigil,
        deliveries: &mut Deliveries,
    ) -> Role {
        let (now_ms, earlier, is_alone) =
            (self.now_ms(), &status.earlier_peers, self.session.args.alertmanager.len() == 1);
        let role = match vigil.role(self.roster, if is_alone { &[] } else { earlier }) {
            Role::Notifies if status.is_settling => Role::Undecided,
            role => role,
        };
        self.with_replica(|replica| {
            replica.duty.is_silent |= role != Role::Notifies;
            if role == Role::Notifies {
                replica.duty.note_busy_until(now_ms + status.wait_ms());
            }
        });
        if status.name.is_some() {
            self.tell_role(status, role, vigil).await;
        }
        let (asked_ms, counts) = (self.now_ms(), notifications(self.to).await);
        let doubt = deliveries.proof.note(asked_ms, counts);
        let name = status.name.as_ref().filter(|_| !is_alone);
        let proved_ms =
            name.and_then(|name| self.note_work(name, status.wait_ms(), (asked_ms, counts), deliveries));
        self.with_replica(|replica| {
            (replica.duty.proved_through_ms, replica.duty.doubt) = (proved_ms, doubt)
        });
        role
    }

    async fn tell_role(&self, status: &Status, role: Role, vigil: &mut Vigil) {
        if status.can_stand_by && role != Role::Undecided {
            let (links, fleet) = (self.session.links(), &self.session.fleet);
            self.post(standby_body(role == Role::StandsBy, &links, fleet, now().unix_ms)).await;
            if std::mem::replace(&mut vigil.was_notifying, role == Role::Notifies) && role == Role::StandsBy {
                self.note_copy(status.wait_ms());
            }
        } else if role == Role::StandsBy {
            self.lacks_inhibition.call_once(|| {
                tracing::warn!(
                    destination = self.to.name,
                    "this replica of Alertmanager will page again after each resolution; add the `inhibit_rules` and the route for SafezoneStandby from the example alertmanager.yml"
                );
            });
        }
    }

    fn note_copy(&self, wait_ms: u64) {
        self.session.quietly(|paging| paging.feed().note_copy(self.nth, self.now_ms() + wait_ms + STUCK_MS));
    }

    /// A replica is at work only for as long as it shows that it is. Gives the time up to which its notifications have been
    /// delivered, or been left to a peer.
    fn note_work(
        &self,
        name: &str,
        wait_ms: u64,
        (now_ms, counts): (u64, Option<Notifications>),
        deliveries: &mut Deliveries,
    ) -> Option<u64> {
        let is_silent = self.with_replica(|replica| replica.duty.is_silent);
        let loaded_at = counts.and_then(|it| it.loaded_at);
        if loaded_at.is_some_and(|at| deliveries.loaded_at.replace(at).is_some_and(|last| last != at))
            && is_silent
        {
            self.note_copy(wait_ms);
        }
        // A resolution can have left before the copy was known of. It is inhibited here, so a peer sends it again.
        if let Some(since_ms) = counts.and_then(|it| deliveries.note_delivered(now_ms, it.delivered))
            && is_silent
        {
            let copied_ms = since_ms.saturating_sub(wait_ms + STUCK_MS);
            self.session.quietly(|paging| paging.feed().repeat_resolutions_since(copied_ms));
        }
        let proved_ms = counts.map(|it| deliveries.note(now_ms, it.undelivered));
        let proved_ms = proved_ms.or_else(|| deliveries.last_proved_ms(now_ms));
        if now_ms < deliveries.relieved_until_ms {
            self.roster.note(name, None);
            // A short incident must stay open until the peer has waited for this one.
            self.with_replica(|replica| replica.duty.note_busy_until(now_ms + PEER_TIMEOUT_MS));
        } else if counts.is_some() && !self.with_replica(|replica| replica.duty.is_failing()) {
            self.roster.note(name, Some(now_ms));
        }
        proved_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_has_its_time_to_take_over_however_late_a_replica_is_seen_to_be_stuck() {
        let mut deliveries = Deliveries::default();
        let counts = [(1000, 0.0), (9000, 1.0), (11_000, 1.0), (12_000, 1.0)];
        let proved_ms = counts.map(|(now_ms, undelivered)| deliveries.note(now_ms, undelivered));
        assert_eq!(proved_ms, [1000, 1000, 1000, 12_000]);
    }
}
