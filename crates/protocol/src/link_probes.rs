//! Mending links that died in silence.
//!
//! Links have no keep-alives, and a site speaks only to the leader. So after a standby has lost power, or given up
//! on a link, the site would take that link for up until the day when it is needed. The standby therefore asks
//! it, through the others, to send something. That fails, and the site dials again.

use crate::message::{PeerMessage, ToSite};
use crate::outbox::Outbox;
use crate::store::Fleet;
use crate::{Now, Term};

/// A site that knows that its link is down has dialed again by then.
const FIRST_WAIT_MS: u64 = 1_500;

/// The wait doubles up to this, so that a lasting partition costs next to nothing.
const MAX_WAIT_MS: u64 = 24_000;

#[derive(Debug)]
pub(crate) struct LinkProbes {
    due_ms: u64,
    wait_ms: u64,
    handed_over_to: Term,
}

impl LinkProbes {
    pub fn new(now: Now) -> Self {
        Self { due_ms: now.steady_ms + FIRST_WAIT_MS, wait_ms: FIRST_WAIT_MS, handed_over_to: Term(0) }
    }

    /// A link has gone down, or another coordinator can be reached again.
    pub fn hasten(&mut self, now: Now) {
        (self.due_ms, self.wait_ms) = (self.due_ms.min(now.steady_ms + FIRST_WAIT_MS), FIRST_WAIT_MS);
    }

    /// This coordinator was deposed by one that it cannot hear, and so cannot be asked to knock. It knocks unasked,
    /// or its sites might go on sending their heartbeats here.
    pub fn hand_over(&mut self, term: Term, outbox: &mut Outbox) {
        if std::mem::replace(&mut self.handed_over_to, term) != term {
            for site in outbox.links.clone() {
                outbox.peers().for_each(|peer| outbox.send(site, None, ToSite::ProbeLink(peer)));
            }
        }
    }

    pub fn step(&mut self, now: Now, fleet: &Fleet, outbox: &mut Outbox) {
        if now.steady_ms < self.due_ms {
            return;
        }
        self.wait_ms = (2 * self.wait_ms).min(MAX_WAIT_MS);
        self.due_ms = now.steady_ms + self.wait_ms;
        for (site, _) in fleet.members() {
            if !outbox.links.contains(&site) {
                outbox.tell_peers(&PeerMessage::Down(site, ToSite::ProbeLink(outbox.me)));
            }
        }
    }
}
