//! Asking sites to test links that may be half open.
//!
//! After a coordinator has lost power, or given up on a link, the site takes that link for up until it next uses it.
//! The coordinator therefore asks the site, through the others, to send something. That fails, and the site dials
//! again. This mends links within seconds; where nobody can reach the site to ask, its own heartbeats do
//! (see `site/links.rs`). The lanes that relay between coordinators are tested too, since they are mostly idle.

use crate::message::{Lane, PeerMessage, ToSite};
use crate::outputs::outbox::Outbox;
use crate::store::Fleet;
use crate::{CoordinatorId, Now};

/// A site that knows that its link is down has dialed again by then.
const FIRST_WAIT_MS: u64 = 1_500;

/// The wait doubles up to this, so that a lasting partition costs next to nothing.
const MAX_WAIT_MS: u64 = 24_000;

/// The first message on a dead lane shows that it is, and the next has it dialed.
const LANES_MS: u64 = 250;

#[derive(Clone, Debug)]
pub(crate) struct LinkProbes {
    due_ms: u64,
    wait_ms: u64,
    lanes_due_ms: u64,
}

impl LinkProbes {
    pub fn new(now: Now) -> Self {
        Self { due_ms: now.steady_ms + FIRST_WAIT_MS, wait_ms: FIRST_WAIT_MS, lanes_due_ms: 0 }
    }

    /// A link has gone down, or another coordinator can be reached again.
    pub fn hasten(&mut self, now: Now) {
        (self.due_ms, self.wait_ms) = (self.due_ms.min(now.steady_ms + FIRST_WAIT_MS), FIRST_WAIT_MS);
    }

    /// The leader has lost a standby, perhaps to a power loss that no site saw. Sites that learn of it now are
    /// already dialing when it returns, even if the leader is gone by then.
    pub fn probe_peer(peer: CoordinatorId, outbox: &mut Outbox) {
        for site in outbox.links.clone().into_keys() {
            outbox.send(site, None, ToSite::ProbeLink(peer));
        }
    }

    pub fn step(&mut self, now: Now, fleet: &Fleet, outbox: &mut Outbox) {
        if now.steady_ms >= self.lanes_due_ms {
            self.lanes_due_ms = now.steady_ms + LANES_MS;
            Lane::relaying_for(fleet.sites.len())
                .for_each(|lane| outbox.tell_peers(&PeerMessage::KeepOpen(lane)));
        }
        if now.steady_ms < self.due_ms {
            return;
        }
        self.wait_ms = (2 * self.wait_ms).min(MAX_WAIT_MS);
        self.due_ms = now.steady_ms + self.wait_ms;
        for (site, _) in fleet.members() {
            if !outbox.links.contains_key(&site) {
                outbox.tell_peers(&PeerMessage::Down(site, ToSite::ProbeLink(outbox.me)));
            }
        }
    }
}
