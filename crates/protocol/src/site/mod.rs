//! The site's side of the protocol.

use std::sync::Arc;

use safezone_rules::RuleSet;

use crate::message::{FromSite, ToSite};
use crate::{CoordinatorId, LogId, Now, SealedTick, Term, Tick};

/// What a site knows when its process starts.
#[derive(Clone, Debug)]
pub struct Boot {
    /// Random, and new with each start.
    pub incarnation: u64,
    /// The first tick that this process can stamp a batch with.
    pub tick: Tick,
    /// The last position that it recovered from its log; 0 if none.
    pub position: u64,
    /// The last term that it saved.
    pub term: Term,
    /// The last rules that it saved, or else its configuration file's.
    pub rules: Arc<RuleSet>,
}

/// What the caller must do.
#[derive(Clone, Debug)]
pub enum Output {
    /// Send this on the link to a coordinator. It is dropped if the link is down.
    Send(CoordinatorId, FromSite),
    /// Save this term for the next [`Boot`]. Nothing waits for it.
    SaveTerm(Term),
    /// Save these rules, and seal ticks with them as soon as can be. Sealing must not pause meanwhile.
    Install(Arc<RuleSet>),
    /// This log was rolled back. If it is still the current one, give it a new id.
    RenewLog(LogId),
}

/// One site. It keeps a link to every coordinator.
#[derive(Debug)]
pub struct Site {}

impl Site {
    /// A site with no links and no sealed ticks.
    pub fn new(_boot: Boot) -> Self {
        todo!()
    }

    /// A tick has been sealed. Ticks come in order; some may be skipped after a long pause.
    pub fn handle_sealed(&mut self, _now: Now, _sealed: SealedTick) {
        todo!()
    }

    /// The link to a coordinator has come up, or gone down.
    pub fn handle_link(&mut self, _now: Now, _coordinator: CoordinatorId, _up: bool) {
        todo!()
    }

    /// A message has arrived.
    pub fn handle_message(&mut self, _now: Now, _from: CoordinatorId, _message: ToSite) {
        todo!()
    }

    /// The instant from [`Self::poll_timeout`] has come. An early call is harmless.
    pub fn handle_timeout(&mut self, _now: Now) {
        todo!()
    }

    /// When to call [`Self::handle_timeout`], on the steady clock.
    pub fn poll_timeout(&self) -> Option<u64> {
        todo!()
    }

    /// The next thing to do.
    pub fn poll_output(&mut self) -> Option<Output> {
        todo!()
    }
}
