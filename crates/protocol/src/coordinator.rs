//! A coordinator's roles: watching the leader, relaying for it, taking over, and leading.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use safezone_rules::RuleSet;

use crate::election::{PeerLiveness, Standby};
use crate::leader::Leader;
use crate::link_probes::LinkProbes;
use crate::message::{FromSite, PeerMessage};
use crate::outbox::Outbox;
pub use crate::outbox::Output;
use crate::sites::Screen;
use crate::store::{self, Fleet, Reply, Request, Stored};
use crate::timing::LEADER_HEARTBEAT_MS;
use crate::{CoordinatorId, Event, Now, SiteId, SiteView, Term, View};

/// How often to call [`Coordinator::handle_step`].
pub const STEP_MS: u64 = 10;

/// Why a request that only a leader can serve was not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this coordinator is not the leader")]
pub struct NotLeader;

/// One coordinator: a standby, a candidate or the leader.
#[derive(Debug)]
pub struct Coordinator {
    outbox: Outbox,
    stored: Stored,
    /// The highest term seen anywhere. Epochs rest on this and the clock when the store has gone backward.
    highest_term: Term,
    standby: Standby,
    /// Present from the start of a candidacy, so that the first cut is collected while the store elects.
    leader: Option<Box<Leader>>,
    /// The term that a candidate is to end, until it has heard enough to send its claim.
    unsent_claim: Option<Term>,
    peers: PeerLiveness,
    link_probes: LinkProbes,
    screen: Screen,
    last_step_ms: u64,
}

impl Coordinator {
    /// Coordinator `id` of `coordinators`, with no links, that has read the store.
    pub fn new(now: Now, id: CoordinatorId, coordinators: u8, stored: Stored) -> Self {
        let mut coordinator = Self {
            outbox: Outbox { me: id, coordinators, links: BTreeSet::new(), outputs: VecDeque::new() },
            highest_term: stored.term,
            stored,
            standby: Standby::new(),
            leader: None,
            unsent_claim: None,
            peers: PeerLiveness::new(now),
            link_probes: LinkProbes::new(now),
            screen: Screen::default(),
            last_step_ms: now.steady_ms,
        };
        coordinator.follow_store(now);
        if coordinator.stored.leader.is_some() {
            // The store may have forgotten a term of this very second. In one more, the clock and the sites tell.
            coordinator.standby.wait_for_stranger(now);
        }
        coordinator
    }

    /// The link to a site has come up, or gone down. A new link replaces the old one.
    pub fn handle_link(&mut self, now: Now, site: SiteId, up: bool) {
        self.screen.handle_link(site, up);
        if up {
            self.outbox.links.insert(site);
        } else {
            self.outbox.links.remove(&site);
            self.link_probes.hasten(now);
        }
        if let Some(leader) = self.leader.as_mut().filter(|_| up) {
            leader.handle_link_up(now, site);
        }
    }

    /// A site's message has arrived.
    pub fn handle_message(&mut self, now: Now, from: SiteId, message: FromSite) {
        if !Screen::is_well_formed(now, &message) {
            return;
        }
        let relay_to =
            self.standby.leader.filter(|leader| *leader != self.outbox.me && self.leading().is_none());
        if let Some(leader) = relay_to {
            self.outbox.outputs.push_back(Output::Peer(leader, PeerMessage::Up(from, message.clone())));
        }
        self.handle_report(now, from, None, message);
    }

    /// Another coordinator's message has arrived.
    pub fn handle_peer(&mut self, now: Now, from: CoordinatorId, message: PeerMessage) {
        if self.peers.heard_peer(now, from) {
            self.link_probes.hasten(now);
        }
        match message {
            PeerMessage::Up(site, report) => self.handle_report(now, site, Some(from), report),
            PeerMessage::Down(site, message) if self.outbox.links.contains(&site) => {
                self.outbox.send(site, None, message);
            }
            PeerMessage::Here { hears } if hears >= Some(self.standby.term) && self.leading().is_none() => {
                self.step_down();
                self.standby.hearsay(now);
            }
            PeerMessage::Here { hears: Some(term) } => {
                if let Some(leader) = self.leader.as_mut().filter(|leader| leader.term() == term) {
                    leader.witness(term);
                    // It may be the only way to some sites, and it relays now that it knows whom to.
                    if self.peers.heard_follower(now, from) {
                        leader.probe_absent();
                    }
                }
            }
            PeerMessage::Down(..) | PeerMessage::Here { .. } => {}
            PeerMessage::LeaderHeartbeat { term, .. } if term < self.standby.term => {}
            PeerMessage::LeaderHeartbeat { term, sent_unix_ms, view } => {
                self.step_down();
                self.highest_term = self.highest_term.max(term);
                self.standby.pulse(now, term, from, self.rank_after(Some(from)));
                if let Some(view) = view {
                    self.standby.keep_word(now, sent_unix_ms, view);
                }
            }
        }
    }

    /// The latest store request has its outcome.
    pub fn handle_reply(&mut self, now: Now, reply: store::Reply) {
        let Some(leader) = &mut self.leader else { return };
        match reply {
            Reply::Committed => leader.handle_committed(now, &mut self.outbox),
            Reply::Claimed(stored) => {
                leader.handle_claimed(now, &stored, self.standby.last_view(now));
                leader.step(now, &mut self.outbox);
                self.outbox.event(Event::Leading { term: stored.term });
                self.standby.lead(stored.term, self.outbox.me);
                self.stored = stored;
            }
            Reply::Refused(stored) => {
                self.leader = None;
                self.stored = stored;
                self.peers.sign_of_life(now);
                self.follow_store(now);
            }
        }
    }

    /// This replica's copy of the store has a new record.
    pub fn handle_stored(&mut self, now: Now, stored: Stored) {
        // A candidate learns of its own claim from the reply.
        let own_term = self.leader.as_ref().map(|leader| leader.term());
        let own_claim = own_term == Some(stored.term) && stored.leader == Some(self.outbox.me);
        let new_leader = stored.term > self.standby.term && !own_claim;
        self.stored = stored;
        self.peers.sign_of_life(now);
        if new_leader {
            self.step_down();
            self.follow_store(now);
        }
    }

    /// Time has passed. Call it every [`STEP_MS`], after the messages that are waiting.
    pub fn handle_step(&mut self, now: Now) {
        let gap_ms = now.steady_ms.saturating_sub(std::mem::replace(&mut self.last_step_ms, now.steady_ms));
        if gap_ms > 2 * LEADER_HEARTBEAT_MS {
            self.standby.excuse(now, gap_ms);
            self.peers.sign_of_life(now);
        }
        if self.leader.as_ref().is_some_and(|leader| leader.is_out_of_epochs()) {
            self.step_down();
            self.standby.take_over_now();
        }
        // One that was deposed by a leader that lives would only start a duel, in which nobody finishes a cut.
        let would_duel = self.standby.led_last && !self.is_in_touch(now) && !self.peers.is_store_idle(now);
        if self.leader.is_none() && self.standby.is_due(now) {
            if would_duel {
                self.link_probes.hand_over(self.standby.term, &mut self.outbox);
            } else {
                self.stand_for_leader(now);
            }
        }
        self.campaign(now);
        if self.peers.is_newly_alone(now)
            && let Ok(leader) = self.leading_mut()
        {
            leader.seek_witness();
        }
        if let Some(leader) = &mut self.leader {
            leader.sites_mut().note_contests(now, &self.screen);
            if self.peers.followers(now) + 1 < self.outbox.coordinators.into() {
                leader.show_life(now);
            }
            leader.step(now, &mut self.outbox);
        }
        if self.leading().is_none() {
            self.peers.greet(now, self.standby.hears(now), &mut self.outbox);
        }
        self.link_probes.step(now, &self.stored.fleet, &mut self.outbox);
    }

    /// Starts to make these the running rules. They are, once the store holds them at the returned version.
    pub fn apply_rules(&mut self, _now: Now, rules: Arc<RuleSet>) -> Result<u64, NotLeader> {
        Ok(self.leading_mut()?.apply_rules(rules))
    }

    /// Starts to make this the fleet. It is, once the store holds it. Its version must be the next one.
    pub fn apply_fleet(&mut self, _now: Now, fleet: Arc<Fleet>) -> Result<(), NotLeader> {
        self.leading_mut().map(|leader| leader.apply_fleet(fleet))
    }

    /// Asks for an exact value of a rule, which appears in the view. False if it cannot be afforded now.
    pub fn request_cut(&mut self, now: Now, rule: &str) -> Result<bool, NotLeader> {
        Ok(self.leading_mut()?.request_cut(now, rule))
    }

    /// The next thing to do.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outbox.outputs.pop_front()
    }

    /// The leader, as far as this coordinator knows.
    pub fn leader(&self) -> Option<CoordinatorId> {
        self.standby.leader.filter(|leader| *leader != self.outbox.me || self.leading().is_some())
    }

    /// The leader's latest word. Without one that still holds, this coordinator cannot vouch for a status.
    pub fn view(&self, now: Now) -> Option<Arc<View>> {
        self.leading().map_or_else(|| self.standby.view(now), |leader| leader.view(now))
    }

    /// The fleet, site by site.
    pub fn sites(&self, now: Now) -> Result<Vec<SiteView>, NotLeader> {
        Ok(self.leading().ok_or(NotLeader)?.sites(now))
    }

    fn leading(&self) -> Option<&Leader> {
        self.leader.as_deref().filter(|leader| leader.is_claimed())
    }

    fn leading_mut(&mut self) -> Result<&mut Leader, NotLeader> {
        self.leader.as_deref_mut().filter(|leader| leader.is_claimed()).ok_or(NotLeader)
    }

    fn handle_report(&mut self, now: Now, site: SiteId, via: Option<CoordinatorId>, report: FromSite) {
        if self.leader.as_mut().is_some_and(|leader| !leader.sites_mut().is_attending(site)) {
            self.screen.handle_missing(site);
        }
        if !self.screen.admit(now, site, via.is_none(), &report, &self.stored) {
            return;
        }
        let own = self.leader.as_ref().map(|leader| leader.term());
        let is_believed = self.screen.believes_term(now, site, report.term, own, &self.stored);
        let term = if is_believed { report.term } else { Term(0) };
        self.highest_term = self.highest_term.max(term);
        match &mut self.leader {
            // Either there is a newer leader or the store has forgotten one. A claim finds out which.
            Some(leader) if term > leader.term() => {
                self.step_down();
                self.standby.take_over_now();
            }
            Some(leader) => leader.handle_report(now, site, via, report, &mut self.outbox),
            None => {}
        }
    }

    fn stand_for_leader(&mut self, now: Now) {
        let term = Term((self.highest_term.max(self.stored.term).0 + 1).max(now.unix_ms / 1_000));
        self.highest_term = term;
        self.unsent_claim = Some(self.stored.term);
        let last_view = self.standby.last_view(now);
        self.leader = Some(Box::new(Leader::new(
            now,
            self.outbox.me,
            term,
            crate::timing::Distance::Local,
            &self.stored,
            last_view,
        )));
    }

    /// Sends a candidate's claim once it is known not to be cut off, and withdraws one that is getting nowhere.
    fn campaign(&mut self, now: Now) {
        let Some(candidate) = self.leader.as_ref().filter(|leader| !leader.is_claimed()) else { return };
        // A leader that was heard a moment ago and writes nothing is gone, and some sites may have gone with it.
        let is_gone = self.standby.last_view(now).is_some() && self.peers.is_store_idle(now);
        let (heard, asked) = candidate.sites_heard();
        let enough = if is_gone { asked / 2 + 1 } else { asked.max(1) };
        let (is_in_touch, is_abandoned) = (self.is_in_touch(now), self.peers.is_store_abandoned(now));
        let is_heard = is_in_touch || heard >= enough;
        if !is_in_touch && !is_abandoned && candidate.has_stood_too_long(now) {
            self.step_down();
            self.standby.try_again(now);
        } else if let Some(expected) = self.unsent_claim.take_if(|_| is_heard || is_abandoned) {
            // The store also looks abandoned to one that is cut off from it.
            self.outbox.store(Request::Claim { expected, term: candidate.term(), only_if_idle: !is_heard });
        }
    }

    /// Whether a claim would depose no leader that the others can still hear.
    fn is_in_touch(&self, now: Now) -> bool {
        self.outbox.coordinators == 1
            || self.stored.leader.is_none_or(|leader| leader == self.outbox.me)
            || self.peers.hears_peer(now)
    }

    fn step_down(&mut self) {
        if self.leader.take().is_some() {
            self.outbox.store(Request::Abandon);
        }
    }

    /// Waits for the leader that the store names, unless there can be none or it has already been waited for.
    fn follow_store(&mut self, now: Now) {
        let Stored { term, leader, .. } = self.stored;
        let waited_for = term <= self.standby.term && self.standby.leader.is_some();
        if !waited_for {
            self.standby.expect(now, term, leader, self.rank_after(leader));
        }
        // An empty store names nobody to wait for, and meanwhile every site would repeat itself on every link.
        let is_next = leader.unwrap_or(CoordinatorId(0)) == self.outbox.me;
        if waited_for || is_next || self.outbox.coordinators == 1 {
            self.standby.take_over_now();
        }
    }

    /// This coordinator's place in the line to follow `leader`, from 0.
    fn rank_after(&self, leader: Option<CoordinatorId>) -> u64 {
        let count = u64::from(self.outbox.coordinators.max(1));
        let first = leader.map_or(0, |leader| u64::from(leader.0) + 1) % count;
        (u64::from(self.outbox.me.0) + count - first) % count
    }
}
