//! What the simulated network asks of a protocol. Only encoded bytes cross it, so no protocol can cheat.

use safezone_protocol::{CoordinatorId, Now, Progress, SealedTick, SiteId};

use super::options::{Failover, Stop};
use super::processor::Load;
use super::report::{Change, Work};

/// One site's state machine, with its end of every link.
pub(crate) trait Edge: Send {
    fn handle_sealed(&mut self, now: Now, sealed: &SealedTick);
    fn handle_link(&mut self, now: Now, coordinator: CoordinatorId, up: bool);
    fn handle_bytes(&mut self, now: Now, from: CoordinatorId, bytes: &[u8]);
    fn poll_send(&mut self) -> Option<(CoordinatorId, Vec<u8>)>;
    fn handle_timeout(&mut self, _now: Now) {}
    fn poll_timeout(&self) -> Option<u64> {
        None
    }
}

/// All the coordinators, and their store.
pub(crate) trait Hub: Send {
    fn coordinators(&self) -> u8;
    fn handle_link(&mut self, now: Now, coordinator: CoordinatorId, site: SiteId, up: bool);
    fn handle_bytes(&mut self, now: Now, to: CoordinatorId, from: SiteId, bytes: &[u8]);
    /// Called every millisecond, after that millisecond's messages.
    fn advance(&mut self, now: Now);
    /// Takes another step at the same instant, if the last has left work. True if it does.
    fn go_on(&mut self, _now: Now) -> bool {
        false
    }
    fn poll_output(&mut self) -> Option<HubOutput>;
    fn load(&self) -> Load {
        Load::default()
    }

    /// Its coordinators as separate processes. A rival has only one, which never fails.
    fn replicas(&mut self) -> Option<&mut dyn Replicas> {
        None
    }
}

/// Coordinators that talk to each other, and can be stopped.
pub(crate) trait Replicas {
    /// There is a new link on which one sends to another.
    fn handle_peer_link(&mut self, from: CoordinatorId, to: CoordinatorId);
    fn handle_peer_bytes(&mut self, now: Now, to: CoordinatorId, from: CoordinatorId, bytes: &[u8]);
    /// Stops the leader, and says which that is.
    fn stop_leader(&mut self, now: Now, failover: &Failover) -> CoordinatorId;
    /// Lets it go on, or starts it afresh if it was killed.
    fn start(&mut self, now: Now, id: CoordinatorId, stop: Stop);
}

pub(crate) enum HubOutput {
    Send(CoordinatorId, SiteId, Vec<u8>),
    /// From, to and what.
    SendToPeer(CoordinatorId, CoordinatorId, Vec<u8>),
    /// A change is in the store, where clients can see it.
    Publish(Change),
    /// How far each keyed rule has come at the end of a tick.
    Progress(Vec<Progress>),
}

/// How long a write to the store takes in one building.
pub(crate) const COMMIT_MS: u64 = 5;

/// In simulated time every clock is right, and starts at 0.
pub(crate) fn at(ms: u64) -> Now {
    Now { unix_ms: ms, steady_ms: ms }
}

/// A coordinator that has work left takes up to this many steps at one instant.
const STEPS_AT_ONCE: usize = 10;

/// Ends a millisecond. The daemon goes on at once with what a step has left, and here computing takes no time.
pub(crate) fn advance(hub: &mut dyn Hub, now: Now, work: &mut Work) {
    work.time(|| hub.advance(now));
    _ = (1..STEPS_AT_ONCE).all(|_| work.time(|| hub.go_on(now)));
}
