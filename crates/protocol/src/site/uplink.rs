//! Getting a site's reports to the leader, whichever links work.

use std::collections::BTreeSet;

use crate::route::Route;
use crate::timing::PATIENCE_MS;
use crate::{CoordinatorId, Now};

/// Retries slow down to this. A leader that appears later speaks first.
const MAX_WAIT_MS: u64 = 16 * PATIENCE_MS;

#[derive(Debug, Default)]
pub(super) struct Uplink {
    links: BTreeSet<CoordinatorId>,
    pub leader: Option<CoordinatorId>,
    route: Route,
    unacked: Option<Unacked>,
}

#[derive(Clone, Copy, Debug)]
struct Unacked {
    number: u64,
    retry_ms: u64,
    wait_ms: u64,
}

impl Uplink {
    pub fn set_link(&mut self, now: Now, coordinator: CoordinatorId, up: bool) {
        if !up {
            self.links.remove(&coordinator);
            return;
        }
        self.links.insert(coordinator);
        if self.leader == Some(coordinator) {
            self.route.heard(now, None);
        }
    }

    /// The leader's message has come on this link.
    pub fn heard(&mut self, now: Now, link: CoordinatorId) {
        self.route.heard(now, (self.leader != Some(link)).then_some(link));
    }

    /// The link that is known to reach the leader, or else all of them.
    ///
    /// A direct link that seems to be up is used beside a relay, until it either works again or shows that it is dead.
    pub fn usual_links(&self) -> Vec<CoordinatorId> {
        match self.route.via.or(self.leader).filter(|link| self.links.contains(link)) {
            Some(way) => {
                self.links.iter().copied().filter(|link| *link == way || Some(*link) == self.leader).collect()
            }
            None => self.all_links(),
        }
    }

    pub fn all_links(&self) -> Vec<CoordinatorId> {
        self.links.iter().copied().collect()
    }

    /// A report that the leader is not expecting has been sent.
    pub fn await_ack(&mut self, now: Now, number: u64) {
        self.unacked = Some(Unacked { number, retry_ms: now.steady_ms + PATIENCE_MS, wait_ms: PATIENCE_MS });
    }

    /// Whether a report awaits its acknowledgement, and has not had to be repeated yet.
    pub fn has_just_reported(&self) -> bool {
        self.unacked.is_some_and(|unacked| unacked.wait_ms == PATIENCE_MS)
    }

    pub fn acked(&mut self, number: u64) {
        self.unacked.take_if(|unacked| unacked.number <= number);
    }

    pub fn retry_ms(&self) -> Option<u64> {
        self.unacked.map(|unacked| unacked.retry_ms)
    }

    /// Whether it is time to say everything again, on every link.
    pub fn take_retry(&mut self, now: Now) -> bool {
        let Some(unacked) = self.unacked.as_mut().filter(|unacked| unacked.retry_ms <= now.steady_ms) else {
            return false;
        };
        unacked.wait_ms = (2 * unacked.wait_ms).min(MAX_WAIT_MS);
        unacked.retry_ms = now.steady_ms + unacked.wait_ms;
        true
    }
}
