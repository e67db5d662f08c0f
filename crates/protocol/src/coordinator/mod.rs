//! The coordinator's side of the protocol: watching the leader, taking over, relaying, and leading.

use std::sync::Arc;

use safezone_rules::RuleSet;

use crate::message::{FromSite, PeerMessage, ToSite};
use crate::store::{self, Fleet, Stored};
use crate::{CoordinatorId, Now, SiteId, SiteView, View};

/// How often to call [`Coordinator::handle_step`].
pub const STEP_MS: u64 = 10;

/// What the caller must do.
#[derive(Clone, Debug)]
pub enum Output {
    /// Send this on the link to a site. It is dropped if the link is down.
    Site(SiteId, ToSite),
    /// Send this to another coordinator. It is dropped if the link is down.
    Peer(CoordinatorId, PeerMessage),
    /// Carry this out in place of any earlier request. Clients may see a change only once it is stored.
    Store(store::Request),
}

/// Why a request that only a leader can serve was not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this coordinator is not the leader")]
pub struct NotLeader;

/// One coordinator: a standby, a candidate or the leader.
#[derive(Debug)]
pub struct Coordinator {}

impl Coordinator {
    /// Coordinator `id` of `coordinators`, with no links, that has read the store.
    pub fn new(_now: Now, _id: CoordinatorId, _coordinators: u8, _stored: Stored) -> Self {
        todo!()
    }

    /// The link to a site has come up, or gone down. A new link replaces the old one.
    pub fn handle_link(&mut self, _now: Now, _site: SiteId, _up: bool) {
        todo!()
    }

    /// A site's message has arrived.
    pub fn handle_message(&mut self, _now: Now, _from: SiteId, _message: FromSite) {
        todo!()
    }

    /// Another coordinator's message has arrived.
    pub fn handle_peer(&mut self, _now: Now, _from: CoordinatorId, _message: PeerMessage) {
        todo!()
    }

    /// The latest store request has its outcome.
    pub fn handle_reply(&mut self, _now: Now, _reply: store::Reply) {
        todo!()
    }

    /// This replica's copy of the store has a new term, new rules, a new fleet or new marks.
    pub fn handle_stored(&mut self, _now: Now, _stored: Stored) {
        todo!()
    }

    /// Time has passed. Call it every [`STEP_MS`], after the messages that are waiting.
    pub fn handle_step(&mut self, _now: Now) {
        todo!()
    }

    /// Starts to make these the running rules. They are, once the store holds them at the returned version.
    pub fn apply_rules(&mut self, _now: Now, _rules: Arc<RuleSet>) -> Result<u64, NotLeader> {
        todo!()
    }

    /// Starts to make this the fleet. It is, once the store holds it. Its version must be the next one.
    pub fn apply_fleet(&mut self, _now: Now, _fleet: Arc<Fleet>) -> Result<(), NotLeader> {
        todo!()
    }

    /// Asks for an exact value of a rule, which appears in the view. False if it cannot be afforded now.
    pub fn request_cut(&mut self, _now: Now, _rule: &str) -> Result<bool, NotLeader> {
        todo!()
    }

    /// The next thing to do.
    pub fn poll_output(&mut self) -> Option<Output> {
        todo!()
    }

    /// The leader, as far as this coordinator knows.
    pub fn leader(&self) -> Option<CoordinatorId> {
        todo!()
    }

    /// The leader's latest word. Without one that still holds, this coordinator cannot vouch for a status.
    pub fn view(&self, _now: Now) -> Option<Arc<View>> {
        todo!()
    }

    /// The fleet, site by site.
    pub fn sites(&self, _now: Now) -> Result<Vec<SiteView>, NotLeader> {
        todo!()
    }
}
