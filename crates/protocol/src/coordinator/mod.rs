//! The coordinator's side of the protocol: claiming a term, and leading it.

mod balance;
mod judge;
mod leader;
mod ledger;
mod roster;
mod round;

use std::collections::VecDeque;
use std::sync::Arc;

use safezone_rules::RuleSet;

use self::leader::Leader;
use self::roster::Roster;
use crate::message::{FromSite, PeerMessage, ToSite};
use crate::store::{self, Fleet, Stored};
use crate::{CoordinatorId, Epoch, Now, SiteId, SiteView, Term, View};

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

/// One coordinator. The classic protocol has no failover: the first coordinator leads, and others idle.
#[derive(Debug)]
pub struct Coordinator {
    id: CoordinatorId,
    /// Outlives terms, as links do.
    roster: Roster,
    leader: Option<Leader>,
    outputs: VecDeque<Output>,
}

impl Coordinator {
    /// Coordinator `id` of `coordinators`, with no links, that has read the store.
    pub fn new(now: Now, id: CoordinatorId, _coordinators: u8, stored: Stored) -> Self {
        let roster = Roster::new(&stored.fleet);
        let mut coordinator = Self { id, roster, leader: None, outputs: VecDeque::new() };
        if id == CoordinatorId(0) {
            coordinator.claim(now, &stored);
        }
        coordinator
    }

    /// The link to a site has come up, or gone down. A new link replaces the old one.
    pub fn handle_link(&mut self, _now: Now, site: SiteId, _up: bool) {
        if let Some(entry) = self.roster.get_mut(site) {
            entry.greeted_rules = None;
        }
    }

    /// A site's message has arrived.
    pub fn handle_message(&mut self, now: Now, from: SiteId, message: FromSite) {
        let Some(entry) = self.roster.get_mut(from) else { return };
        if let FromSite::Hello { rules, .. } = message {
            entry.greeted_rules = Some(rules);
        }
        if let Some(leader) = &mut self.leader {
            leader.handle_message(now, &mut self.roster, from, message);
        }
    }

    /// Another coordinator's message has arrived.
    pub fn handle_peer(&mut self, _now: Now, _from: CoordinatorId, _message: PeerMessage) {}

    /// The latest store request has its outcome.
    pub fn handle_reply(&mut self, now: Now, reply: store::Reply) {
        match reply {
            store::Reply::Claimed(stored) => self.leader = Some(Leader::new(now, &mut self.roster, stored)),
            store::Reply::Refused(stored) => self.claim(now, &stored),
            store::Reply::Committed => {
                if let Some(leader) = &mut self.leader {
                    leader.ledger.handle_committed();
                }
            }
        }
    }

    /// This replica's copy of the store has a new term, new rules, a new fleet or new marks.
    ///
    /// A lone coordinator wrote them itself.
    pub fn handle_stored(&mut self, _now: Now, _stored: Stored) {}

    /// Time has passed. Call it every [`STEP_MS`], after the messages that are waiting.
    pub fn handle_step(&mut self, now: Now) {
        if let Some(leader) = &mut self.leader {
            leader.step(now, &mut self.roster);
        }
    }

    /// Starts to make these the running rules. They are, once the store holds them at the returned version.
    pub fn apply_rules(&mut self, now: Now, rules: Arc<RuleSet>) -> Result<u64, NotLeader> {
        Ok(self.leader.as_mut().ok_or(NotLeader)?.apply_rules(now, &self.roster, rules))
    }

    /// Starts to make this the fleet. It is, once the store holds it. Its version must be the next one.
    pub fn apply_fleet(&mut self, now: Now, fleet: Arc<Fleet>) -> Result<(), NotLeader> {
        self.leader.as_mut().ok_or(NotLeader)?.apply_fleet(now, &mut self.roster, fleet);
        Ok(())
    }

    /// Asks for an exact value of a rule, which appears in the view. False if it cannot be afforded now.
    pub fn request_cut(&mut self, now: Now, _rule: &str) -> Result<bool, NotLeader> {
        Ok(self.leader.as_mut().ok_or(NotLeader)?.request_cut(now))
    }

    /// The next thing to do.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front().or_else(|| self.leader.as_mut()?.poll_output())
    }

    /// The leader, as far as this coordinator knows.
    pub fn leader(&self) -> Option<CoordinatorId> {
        self.leader.as_ref().map(|_| self.id)
    }

    /// The leader's latest word. Without one that still holds, this coordinator cannot vouch for a status.
    pub fn view(&self, now: Now) -> Option<Arc<View>> {
        self.leader.as_ref()?.view(now, self.id, &self.roster).map(Arc::new)
    }

    /// The fleet, site by site.
    pub fn sites(&self, now: Now) -> Result<Vec<SiteView>, NotLeader> {
        self.leader.as_ref().map(|_| self.roster.views(now)).ok_or(NotLeader)
    }

    /// The clock keeps epochs rising even if the store has gone backward.
    fn claim(&mut self, now: Now, stored: &Stored) {
        let used = stored.term.0.max(stored.epoch.0 / Epoch::PER_TERM);
        let term = Term((used + 1).max(now.unix_ms / 1_000));
        self.leader = None;
        self.outputs.push_back(Output::Store(store::Request::Claim { expected: stored.term, term }));
    }
}
