//! The site's side of the protocol.

mod watch;

use std::collections::VecDeque;
use std::sync::Arc;

use safezone_rules::RuleSet;

use self::watch::Watch;
use crate::message::{Answer, FromSite, Stamp, ToSite};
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

/// How many past ticks a site can answer for: well over a cut's deadline.
const HISTORY_TICKS: usize = 40;
/// A heartbeat leaves this long before the lease would end.
const HEARTBEAT_LEAD_MS: u64 = 1_000;
/// The classic protocol has one leader, the first coordinator.
const LEADER: CoordinatorId = CoordinatorId(0);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Link {
    Down,
    /// Up, and the greeting waits for the first sealed tick.
    Up,
    Greeted,
}

/// One site. It keeps a link to every coordinator.
#[derive(Debug)]
pub struct Site {
    term: Term,
    rules: Arc<RuleSet>,
    link: Link,
    history: VecDeque<SealedTick>,
    /// A tick that was asked for before it was sealed.
    owed: Option<Tick>,
    watch: Option<Watch>,
    last_sent_ms: u64,
    outputs: VecDeque<Output>,
}

impl Site {
    /// A site with no links and no sealed ticks.
    pub fn new(boot: Boot) -> Self {
        Self {
            term: boot.term,
            rules: boot.rules,
            link: Link::Down,
            history: VecDeque::with_capacity(HISTORY_TICKS),
            owed: None,
            watch: None,
            last_sent_ms: 0,
            outputs: VecDeque::new(),
        }
    }

    /// A tick has been sealed. Ticks come in order; some may be skipped after a long pause.
    pub fn handle_sealed(&mut self, now: Now, sealed: SealedTick) {
        if self.history.len() == HISTORY_TICKS {
            self.history.pop_front();
        }
        self.history.push_back(sealed);
        self.greet(now);
        self.answer(now);
        self.check(now);
    }

    /// The link to a coordinator has come up, or gone down.
    pub fn handle_link(&mut self, now: Now, coordinator: CoordinatorId, up: bool) {
        if coordinator != LEADER {
            return;
        }
        // A reset link may have lost a reference or a rebalance, so no zone outlives its link.
        self.watch = None;
        self.owed = None;
        self.link = if up { Link::Up } else { Link::Down };
        self.greet(now);
    }

    /// A message has arrived.
    pub fn handle_message(&mut self, now: Now, _from: CoordinatorId, message: ToSite) {
        match message {
            ToSite::Rules(source) => self.install(&source),
            ToSite::Collect(tick) => {
                self.owed = Some(tick);
                self.answer(now);
            }
            ToSite::Reference { stamp, tick, sums, shares } => {
                let watch = self.sealed(tick).and_then(|at| Watch::new(stamp, at, &sums, &shares));
                self.start(now, stamp, tick, watch);
            }
            ToSite::Rebalance { stamp, tick, drift } => {
                let watch = self.watch.take().zip(self.sealed(tick));
                let watch = watch.and_then(|(watch, at)| watch.rebalanced(stamp, at, &drift));
                self.start(now, stamp, tick, watch);
            }
        }
    }

    /// The instant from [`Self::poll_timeout`] has come. An early call is harmless.
    pub fn handle_timeout(&mut self, _now: Now) {}

    /// When to call [`Self::handle_timeout`], on the steady clock.
    ///
    /// Never: heartbeats follow sealed ticks, so that a stalled disk ends the lease.
    pub fn poll_timeout(&self) -> Option<u64> {
        None
    }

    /// The next thing to do.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    fn sealed(&self, tick: Tick) -> Option<&SealedTick> {
        self.history.iter().rev().find(|sealed| sealed.tick == tick)
    }

    fn send(&mut self, now: Now, message: FromSite) {
        self.last_sent_ms = now.steady_ms;
        self.outputs.push_back(Output::Send(LEADER, message));
    }

    fn greet(&mut self, now: Now) {
        if let (Link::Up, Some(latest)) = (self.link, self.history.back()) {
            self.link = Link::Greeted;
            self.send(now, FromSite::Hello { tick: latest.tick, rules: self.rules.digest() });
        }
    }

    /// Rules that do not compile here are left alone: the leader sees the old digest, and is uncertain.
    fn install(&mut self, source: &str) {
        if let Ok(rules) = RuleSet::parse(source) {
            self.rules = Arc::new(rules);
            self.outputs.push_back(Output::Install(self.rules.clone()));
        }
    }

    fn answer(&mut self, now: Now) {
        let Some(sealed) = self.owed.and_then(|tick| self.sealed(tick)) else { return };
        let answer = Answer {
            tick: sealed.tick,
            rules: sealed.rules.digest(),
            log: sealed.log,
            position: sealed.position,
            sums: sealed.sums.clone(),
            spans: sealed.spans.clone(),
            caveats: sealed.caveats.clone(),
        };
        self.owed = None;
        self.send(now, FromSite::Sums(answer));
    }

    /// Silence is a promise, so a site that cannot build its zone reports a failed check.
    fn start(&mut self, now: Now, stamp: Stamp, tick: Tick, watch: Option<Watch>) {
        if stamp.term > self.term {
            self.term = stamp.term;
            self.outputs.push_back(Output::SaveTerm(stamp.term));
        }
        self.watch = watch;
        if self.watch.is_none() {
            self.send(now, FromSite::Violation(stamp, tick));
        }
        self.check(now);
    }

    /// Checks every tick that has not been checked against the current stamp.
    fn check(&mut self, now: Now) {
        let Some(watch) = self.watch.as_mut().filter(|watch| !watch.violated) else { return };
        let unchecked = self.history.partition_point(|sealed| sealed.tick <= watch.checked_through);
        let passed = self.history.range(unchecked..).all(|sealed| watch.check(sealed));
        let (stamp, tick) = (watch.stamp, watch.checked_through);
        let lease_ms = self.rules.lease_ms();
        let heartbeat_ms = lease_ms - HEARTBEAT_LEAD_MS.min(lease_ms / 2);
        if !passed {
            self.send(now, FromSite::Violation(stamp, tick));
        } else if now.steady_ms >= self.last_sent_ms + heartbeat_ms {
            self.send(now, FromSite::Heartbeat(stamp, tick));
        }
    }
}
