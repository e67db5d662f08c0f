//! Which coordinator leads. Nothing here knows a rule.
//!
//! The store decides: a term begins with a compare-and-swap, and only its leader can commit. So this module only
//! chooses when to claim. It must do so soon after a leader is lost, and must not let a coordinator that is itself
//! cut off depose a healthy leader. It is Raft's pre-vote and check-quorum (Ongaro's thesis, sections 9.6 and 6.2),
//! with the store as a second path for the leader's heartbeat, so that the last coordinator alive can still lead.
//!
//! [`Election::transition`] is the table of transitions, [`Election::cause`] says when a standby may claim, and
//! [`Timer::duration_ms`] is the table of timers. docs/internals/protocol.md explains them under "Failover".

mod peers;
mod timers;

use std::collections::VecDeque;

use self::peers::Peers;
pub(crate) use self::timers::Reach;
use self::timers::{Timer, Timers};
use crate::event::{Cause, Departure};
use crate::message::Ping;
use crate::timing::{Distance, LEADER_HEARTBEAT_MS};
use crate::{CoordinatorId, Event, Now, Term};

/// After this long without a sign of the leader, any standby may have taken over.
const ABANDONED: Timer = Timer::StoreIdle(Reach::Few);

/// A term, and the coordinator that claimed it. An empty store has none.
pub(crate) type Leadership = (Term, Option<CoordinatorId>);

#[derive(Clone, Copy, Debug)]
enum Role {
    Follower,
    /// Asks the sites for a first cut, so that it is ready when the store answers.
    Candidate {
        term: Term,
        has_claimed: bool,
    },
    /// `confirmed_ms` is the last instant at which a standby, or the store, was seen to know no later term.
    Leader {
        peer_confirmed_ms: Option<u64>,
        confirmed_ms: u64,
    },
}

/// What the election is told.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Input {
    /// Time has passed. A standby has asked no site, and so reaches none.
    Step(Reach),
    /// The leader's heartbeat has come.
    Heartbeat(Term, CoordinatorId),
    Ping(CoordinatorId, Ping),
    /// This coordinator's copy of the store has a new record.
    Stored(Leadership),
    /// The store's reply to this coordinator's request.
    Claimed,
    Committed,
    Refused(Leadership),
    /// A site follows this term. It is retrying if it wants an acknowledgement, which only the leader can give.
    Report {
        term: Term,
        is_retry: bool,
    },
    /// The term is close to its last epoch.
    OutOfEpochs,
}

/// What the election asks for.
#[derive(Clone, Debug)]
pub(crate) enum Action {
    /// Start to collect the first cut of a term, in place of any other term.
    Stand(Term),
    Claim {
        expected: Term,
        term: Term,
        only_if_idle: bool,
    },
    /// Drop the candidacy or the term, and any request to the store.
    StepDown,
    Ping(CoordinatorId, Ping),
    /// Write to the store, even if there is nothing to write.
    ShowLife,
    /// Withhold the read lease until a site or a standby says that it follows this term.
    SeekWitness,
    /// A standby has begun to hear this leader, and so to relay for it.
    FollowerJoined,
    /// A coordinator is heard for the first time, or again.
    PeerFound,
    /// A coordinator has been silent for so long that its links may be dead.
    PeerLost(CoordinatorId),
    Log(Event),
}

/// One coordinator's part in the election.
#[derive(Clone, Debug)]
pub(crate) struct Election {
    me: CoordinatorId,
    coordinators: u8,
    role: Role,
    /// The latest term that is known to have been claimed, and its leader. Never falls.
    term: Term,
    leader: Option<CoordinatorId>,
    /// When that leader's last heartbeat came here.
    leader_heard_ms: Option<u64>,
    /// The highest term seen anywhere. Epochs rest on this and on the clock when the store has gone backward.
    highest_term: Term,
    peers: Peers,
    timers: Timers,
    actions: VecDeque<Action>,
}

impl Election {
    /// Coordinator `me` of `coordinators`, which has read the store.
    pub fn new(
        now: Now,
        me: CoordinatorId,
        coordinators: u8,
        (term, leader): Leadership,
        distance: Distance,
    ) -> Self {
        let mut election = Self {
            me,
            coordinators,
            role: Role::Follower,
            term,
            leader,
            leader_heard_ms: None,
            highest_term: term,
            peers: Peers::new(distance),
            timers: Timers::new(now),
            actions: VecDeque::new(),
        };
        election.store_was_active(0);
        // The first coordinator of a new cluster has nobody to wait for.
        if leader.is_some() || me != CoordinatorId(0) {
            election.timers.start(Timer::Startup, election.duration_ms(Timer::Startup) + election.rank_ms());
        }
        election
    }

    /// Keeps this coordinator from standing at the next step, as it does not know the time yet.
    pub fn postpone(&mut self, now: Now) {
        self.timers.advance(now);
        self.timers.start(Timer::Startup, 1);
    }

    pub fn handle(&mut self, now: Now, input: Input) {
        self.timers.advance(now);
        let claim = match input {
            Input::Heartbeat(term, leader) => (term, Some(leader)),
            Input::Ping(_, ping) => (ping.term, ping.leader),
            Input::Stored(claim) | Input::Refused(claim) => claim,
            _ => (self.term, self.leader),
        };
        let is_news = self.learn(now, claim);
        match input {
            Input::Step(_) => self.ping(now),
            Input::Ping(from, ping) => self.note_ping(now, from, ping),
            Input::Report { term, .. } => self.highest_term = self.highest_term.max(term),
            Input::Stored(_) | Input::Refused(_) => self.store_was_active(0),
            Input::Claimed | Input::Committed => {
                Reach::EVERY.into_iter().for_each(|reach| self.start(Timer::SignOfLife(reach)));
            }
            Input::Heartbeat(..) | Input::OutOfEpochs => {}
        }
        // A refusal that brought news of a term was the answer to a request that has now been replaced.
        if !(is_news && matches!(input, Input::Refused(_))) {
            self.transition(now, input);
        }
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// The latest term that is known to have been claimed.
    pub fn term(&self) -> Term {
        self.term
    }

    /// The leader, as far as this coordinator knows.
    pub fn leader(&self) -> Option<CoordinatorId> {
        self.leader.filter(|leader| *leader != self.me || matches!(self.role, Role::Leader { .. }))
    }

    /// Follows the setting in the stored rules. Timers that are running keep their deadlines.
    pub fn set_distance(&mut self, distance: Distance) {
        self.peers.distance = distance;
    }

    /// The longest round trip that has been measured between two coordinators.
    pub fn round_trip_ms(&self) -> u64 {
        self.peers.longest_round_trip_ms()
    }

    /// The table of transitions. Before it, [`Self::learn`] has made a follower of anyone who met a later term.
    fn transition(&mut self, now: Now, input: Input) {
        use Role::{Candidate, Follower, Leader};
        match (self.role, input) {
            (_, Input::Heartbeat(term, leader)) if term == self.term => {
                self.become_follower(Departure::LeaderHeard(leader));
                (self.leader, self.leader_heard_ms) = (Some(leader), Some(now.steady_ms));
                self.leader_is_alive(0);
            }
            (Follower | Candidate { has_claimed: false, .. }, Input::Ping(_, ping))
                if ping.term == self.term =>
            {
                // The echo bounds how long this ping was on its way, which is long if a packet was lost.
                let silent_ms =
                    ping.leader_silent_ms.map(|ms| ms.saturating_add(ping.delay_ms(now).unwrap_or(0)));
                silent_ms.into_iter().for_each(|silent_ms| self.leader_is_alive(silent_ms));
            }

            // A leader that reaches only the store takes the sites' silence for calm. Only a site can show that it is not.
            // See `the_last_standby_takes_over_from_a_leader_that_reaches_only_the_store`.
            (Follower | Candidate { has_claimed: false, .. }, Input::Report { is_retry: true, .. }) => {
                self.start(Timer::SiteRetry);
            }
            // It would have cause if the sites answered, so it asks them.
            (Follower, Input::Step(_)) if self.cause(now, Reach::All).is_some() => {
                self.become_candidate(now, self.cause(now, Reach::None));
            }

            (Candidate { has_claimed: false, .. }, Input::Step(_))
                if !self.timers.is_running(Timer::Candidacy) =>
            {
                self.become_follower(Departure::CutOff);
            }
            (Candidate { has_claimed: false, .. }, Input::Step(reach)) => self.claim(self.cause(now, reach)),
            (Candidate { term, .. }, Input::Claimed) => self.become_leader(now, term),
            // The write that came first may have been the last of a leader that has died. So the candidate asks the sites
            // again while it waits for the store to fall idle once more, and does not lose a round trip afterward.
            (Candidate { .. }, Input::Refused(_)) => {
                self.actions.push_back(Action::Log(Event::SteppedDown(Departure::ClaimRefused)));
                self.become_candidate(now, None);
            }
            (Candidate { term, .. }, Input::Report { term: seen, .. }) if seen > term => {
                self.become_follower(Departure::LaterTerm(seen));
            }

            (Leader { .. }, Input::Refused(_)) => self.become_candidate(now, Some(Cause::CommitRefused)),
            (Leader { .. }, Input::OutOfEpochs) => self.become_candidate(now, Some(Cause::OutOfEpochs)),
            (Leader { .. }, Input::Report { term, .. }) if term > self.term => {
                self.become_candidate(now, Some(Cause::SiteKnowsLaterTerm));
            }
            (Leader { confirmed_ms, .. }, _) if self.has_lapsed(now, confirmed_ms, ABANDONED) => {
                self.become_follower(Departure::Unconfirmed);
                self.leader_is_alive(0);
            }
            (Leader { .. }, Input::Step(reach)) => self.lead(now, reach),
            (Leader { .. }, Input::Committed) => self.confirm(now.steady_ms, false),
            (Leader { .. }, Input::Ping(_, Ping { term, echo: Some(echo), .. })) if term == self.term => {
                self.confirm(echo.sent_ms.min(now.steady_ms), true);
            }
            _ => {}
        }
    }

    /// Why a standby with this reach may claim now, if it may. Unless a majority agrees that the leader is gone, it
    /// may be the standby that is cut off. It then waits for the store to fall idle: the longer, the worse its reach.
    fn cause(&self, now: Now, reach: Reach) -> Option<Cause> {
        let is_running = |timer| self.timers.is_running(timer);
        if is_running(Timer::Startup) || is_running(Timer::Takeover) {
            None
        } else if self.coordinators == 1 || self.leader.is_none() {
            Some(Cause::Vacant)
        } else if self.is_majority(self.count_peers(now, false)) {
            Some(Cause::MajorityAgrees)
        } else if reach == Reach::None && !self.peers.hears_any(now) {
            // It could only call every site missing, perhaps in place of a leader that hears them all.
            // See `a_standby_that_hears_nobody_leaves_an_idle_store_alone`.
            None
        } else if !is_running(Timer::StoreIdle(reach)) {
            Some(Cause::StoreIdle)
        } else {
            (is_running(Timer::SiteRetry) && reach >= Reach::Most).then_some(Cause::SiteUnanswered)
        }
    }

    fn claim(&mut self, cause: Option<Cause>) {
        if let (Role::Candidate { term, has_claimed, .. }, Some(cause)) = (&mut self.role, cause) {
            *has_claimed = true;
            // The store also looks idle to a coordinator that is cut off from it.
            let only_if_idle = cause == Cause::StoreIdle;
            self.actions.push_back(Action::Log(Event::Claiming { term: *term, cause }));
            self.actions.push_back(Action::Claim { expected: self.term, term: *term, only_if_idle });
        }
    }

    /// Keeps standbys that miss the heartbeat from taking over, for as long as this leader is the better one.
    fn lead(&mut self, now: Now, reach: Reach) {
        let followers = self.count_peers(now, true);
        let timer = Timer::SignOfLife(if self.is_majority(followers) { Reach::All } else { reach });
        if followers + 1 < self.coordinators.into() && !self.timers.is_running(timer) {
            self.actions.push_back(Action::ShowLife);
        }
        // The standbys may have taken over by now. The store would say so, unless it has gone backward since.
        if let Role::Leader { peer_confirmed_ms: Some(ms), confirmed_ms } = self.role
            && self.has_lapsed(now, ms, Timer::Takeover)
        {
            self.role = Role::Leader { peer_confirmed_ms: None, confirmed_ms };
            self.actions.push_back(Action::SeekWitness);
        }
    }

    fn become_follower(&mut self, why: Departure) {
        if !matches!(std::mem::replace(&mut self.role, Role::Follower), Role::Follower) {
            self.actions.extend([Action::StepDown, Action::Log(Event::SteppedDown(why))]);
        }
    }

    fn become_candidate(&mut self, now: Now, cause: Option<Cause>) {
        // No two coordinators stand for the same term. A store that went backward between their claims would grant both.
        let (least, count) =
            ((self.highest_term.0 + 1).max(now.unix_ms / 1_000), u64::from(self.coordinators));
        let term = Term(least + (u64::from(self.me.0) + count - least % count) % count);
        (self.highest_term, self.role) = (term, Role::Candidate { term, has_claimed: false });
        self.start(Timer::Candidacy);
        self.actions.push_back(Action::Stand(term));
        self.claim(cause);
    }

    fn become_leader(&mut self, now: Now, term: Term) {
        assert!(term > self.term, "a candidate that learns of its own term or a later one steps down");
        let confirmed_ms = now.steady_ms;
        let peer_confirmed_ms = (self.count_peers(now, false) > 0).then_some(confirmed_ms);
        (self.term, self.leader, self.leader_heard_ms) = (term, Some(self.me), None);
        self.role = Role::Leader { peer_confirmed_ms, confirmed_ms };
        self.actions.push_back(Action::Log(Event::Leading { term }));
    }

    /// Someone knows of a claim. True if it is news, in which case its leader is given time to be heard.
    fn learn(&mut self, now: Now, (term, leader): Leadership) -> bool {
        let is_mine = leader == Some(self.me);
        // A candidate learns of its own claim from the store's reply.
        let is_awaited = is_mine && matches!(self.role, Role::Candidate { term: own, .. } if own == term);
        if term <= self.term || is_awaited {
            return false;
        }
        (self.term, self.leader, self.leader_heard_ms) = (term, leader, None);
        self.highest_term = self.highest_term.max(term);
        if is_mine {
            self.become_candidate(now, Some(Cause::WithdrawnClaimLanded));
        } else {
            self.become_follower(Departure::LaterTerm(term));
            self.leader_is_alive(0);
        }
        true
    }

    /// The leader was alive `silent_ms` ago.
    fn leader_is_alive(&mut self, silent_ms: u64) {
        let takeover_ms = self.duration_ms(Timer::Takeover) + self.rank_ms();
        self.timers.start(Timer::Takeover, takeover_ms.saturating_sub(silent_ms));
        self.store_was_active(silent_ms);
    }

    fn store_was_active(&mut self, silent_ms: u64) {
        for timer in Reach::EVERY.map(Timer::StoreIdle) {
            self.timers.start(timer, self.duration_ms(timer).saturating_sub(silent_ms));
        }
    }

    fn confirm(&mut self, at_ms: u64, by_peer: bool) {
        if let Role::Leader { peer_confirmed_ms, confirmed_ms, .. } = &mut self.role {
            *confirmed_ms = at_ms.max(*confirmed_ms);
            *peer_confirmed_ms = by_peer.then_some(at_ms).max(*peer_confirmed_ms);
        }
    }

    /// Whether a standby's `timer` may have expired since `since_ms`. Pauses count here, as the standbys ran on.
    fn has_lapsed(&self, now: Now, since_ms: u64, timer: Timer) -> bool {
        self.coordinators > 1 && now.steady_ms >= since_ms + self.duration_ms(timer)
    }

    fn ping(&mut self, now: Now) {
        if self.timers.is_running(Timer::Ping) {
            return;
        }
        self.start(Timer::Ping);
        let leader_silent_ms = self.leader_heard_ms.map(|ms| now.steady_ms - ms);
        let ping = Ping { term: self.term, leader: self.leader, leader_silent_ms, ..Ping::default() };
        for peer in self.others() {
            self.actions.push_back(Action::Ping(peer, self.peers.ping_for(now, peer, ping)));
        }
        let lost = self.peers.take_lost(now, self.duration_ms(ABANDONED));
        self.actions.extend(lost.map(Action::PeerLost));
    }

    fn note_ping(&mut self, now: Now, from: CoordinatorId, ping: Ping) {
        let followers = self.count_peers(now, true);
        if self.peers.handle_ping(now, from, ping) {
            self.actions.push_back(Action::PeerFound);
        }
        if self.count_peers(now, true) > followers {
            self.actions.push_back(Action::FollowerJoined);
        }
    }

    /// How many other standbys have just said that they hear the leader, or that they do not.
    fn count_peers(&self, now: Now, hear_leader: bool) -> usize {
        self.others()
            .filter(|peer| Some(*peer) != self.leader)
            .filter(|peer| self.peers.hears_leader(now, *peer, self.term) == Some(hear_leader))
            .count()
    }

    /// Whether this coordinator and so many peers are more than half of all.
    fn is_majority(&self, peers: usize) -> bool {
        2 * (peers + 1) > self.coordinators.into()
    }

    fn others(&self) -> impl Iterator<Item = CoordinatorId> + use<> {
        let me = self.me;
        (0..self.coordinators).map(CoordinatorId).filter(move |peer| *peer != me)
    }

    /// How much longer this coordinator waits than the leader's successor in the list, so that claims seldom meet.
    fn rank_ms(&self) -> u64 {
        let count = u64::from(self.coordinators.max(1));
        let first = self.leader.map_or(0, |leader| u64::from(leader.0) + 1) % count;
        (u64::from(self.me.0) + count - first) % count * LEADER_HEARTBEAT_MS
    }

    fn duration_ms(&self, timer: Timer) -> u64 {
        timer.duration_ms(self.peers.distance)
    }

    fn start(&mut self, timer: Timer) {
        self.timers.start(timer, self.duration_ms(timer));
    }
}
