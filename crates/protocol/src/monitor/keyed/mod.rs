//! The kernel of a keyed rule, which alone decides its groups' statuses. docs/groups.md gives the argument.
//!
//! It goes in **rounds**, one for each judged tick. A round closes when every site's statements at that tick are
//! known. Each key is then **cut** if all sites state its sums, **proved** if it is calm and its floors add up to 0 or
//! more, and otherwise **open**. A key that nobody has mentioned is proved by the default floor. Invariants:
//!
//! 1. The table's totals are those of the members' statements at the round's tick, and at no later one.
//! 2. A group's status changes only on a cut, or to UNCERTAIN.
//! 3. `covered_through` moves to a round only when no open key could have changed its status by then.
//!
//! The methods that take advice can waste bytes or time, but cannot cause a wrong status.

mod advice;
mod alerts;
mod cut;
mod directory;
mod judge;
mod statements;
mod streams;
mod table;
mod view;

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_rules::{GroupKey, Rule};
use safezone_zones::DefaultZone;

use self::alerts::Alerts;
pub(crate) use self::alerts::Changes;
use self::cut::PendingQuery;
use self::directory::Directory;
use self::statements::Statements;
use self::streams::Streams;
pub(crate) use self::table::{Slot, Totals};
use self::table::{Table, WHOLE_SHARE};
use crate::message::RuleIndex;
use crate::message::keyed::KeyedReport;
use crate::monitor::Scope;
use crate::rounds::Rounds;
use crate::store::AlertState;
use crate::timing::{MAX_ROUND_TRIP_MS, MAX_SKEW_MS, PROMISE_MS, Schedule};
use crate::{Bounds, Caveat, Cut, LogId, Now, Reason, SiteId, TICK_MS, Tick};

/// A site's stream has up to twice `max_groups` keys of its own, and as many again that this leader and the last have
/// named. No update speaks of this many times that.
const MAX_NAMED: usize = 8;

/// By this long after a tick's end, a site that had news has been heard.
const NEWS_MS: u64 = MAX_SKEW_MS + MAX_ROUND_TRIP_MS / 2;

/// A leader that has fallen further behind than this goes on from the latest judged tick.
const MAX_ROUNDS_BEHIND: u64 = 2;

/// What the groups of one monitor come to.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Summary {
    /// Why they are uncertain.
    pub reason: Option<Reason>,
    /// Whether a group fires, or its partial finding does.
    pub firing: bool,
    /// The latest cut. There is always one when there is no reason, and it is whole.
    pub cut: Option<Arc<Cut>>,
}

/// One keyed rule over one set of sites.
#[derive(Clone, Debug)]
pub(crate) struct KeyedMonitor {
    index: RuleIndex,
    session: u64,
    zone: Option<DefaultZone>,
    schedule: Schedule,
    rounds: Rounds,
    /// Each site's share. Half of the whole stays with the leader, where it covers the sites that exceed theirs.
    share: u32,
    /// The most keys whose sums one site may state.
    room: usize,
    table: Table,
    directory: Directory,
    streams: Streams,
    alerts: Alerts,
    /// The tick of the round.
    tick: Tick,
    /// While the round waits for updates: since when, on the steady clock.
    waiting_since_ms: Option<u64>,
    /// The tick of the last round that did not follow another. Keys may have been unproved before it.
    first: Tick,
    /// Such keys are asked for at earlier ticks, but at none before this. The monitor's sites were others then.
    earliest: Tick,
    /// How many rounds were skipped before any was judged.
    skipped: u64,
    /// Whether the leader has slept since the last query.
    has_slept: bool,
    /// What the round was last judged with.
    round: Option<judge::Round>,
    /// The open keys, each with the first tick at which it was not proved.
    open: BTreeMap<Slot, Tick>,
    /// Whether some open keys were given up in this round, for lack of room.
    gave_up: bool,
    query: Option<PendingQuery>,
    queries: u64,
    /// The tick of the last query that was answered, and its keys in order. Late news of those adds nothing.
    answered: (Tick, Vec<Slot>),
    /// The latest cut, and why it is not whole or has been in doubt since.
    cut: Option<(Arc<Cut>, Option<Reason>)>,
    summary: Option<Summary>,
    covered_through: Option<Tick>,
    /// The keys that have been judged since the policy last looked.
    judged: Vec<Slot>,
}

impl KeyedMonitor {
    /// A monitor of `sites` sites that goes on from the alerts that the store holds.
    pub fn new(
        (rule, index, lease_ms): (Arc<Rule>, RuleIndex, u64),
        (schedule, bounds): (Schedule, Bounds),
        (session, sites): (u64, usize),
        saved: Vec<(GroupKey, AlertState)>,
    ) -> Self {
        let (rounds, dims, sites) =
            (Rounds::of(&rule, lease_ms, schedule), rule.condition.dims(), sites.max(1));
        let room = (bounds.sums / (sites * (dims + 1))).min(2 * rule.key_limits.max_groups);
        let mut table = Table::new(dims, rule.key_limits.max_groups.max(saved.len()));
        let mut alerts = Alerts::new(rule.clone(), lease_ms);
        for (key, state) in saved {
            table.admit(&key).into_iter().for_each(|slot| alerts.restore(slot, state));
        }
        Self {
            index,
            session,
            zone: rule.condition.default_zone(),
            schedule,
            rounds,
            share: u32::try_from(WHOLE_SHARE / 2 / sites as u64).expect("half of the whole fits 32 bits"),
            room,
            table,
            directory: Directory::default(),
            // Sites may still push the keys of the last leader's directives.
            streams: Streams::new(2 * room, bounds.key_numbers),
            alerts,
            tick: Tick(0),
            waiting_since_ms: None,
            first: Tick(0),
            earliest: Tick(0),
            skipped: 0,
            has_slept: false,
            round: None,
            open: BTreeMap::new(),
            gave_up: false,
            query: None,
            queries: 0,
            answered: Default::default(),
            cut: None,
            summary: None,
            covered_through: None,
            judged: Vec::new(),
        }
    }

    /// Opens the first round.
    pub fn begin(&mut self, now: Now, scope: &Scope) {
        self.first = self.rounds.at(now.tick() - 1);
        self.streams.keep_only(&scope.present, &mut self.table);
        self.streams.admit(&scope.present);
        self.open_round(now, self.first);
    }

    /// Starts no wait before `tick`, because nobody was watching these sites then.
    pub fn ignore_before(&mut self, tick: Tick) {
        self.earliest = tick;
    }

    /// Goes on with the summary of the same groups' monitor from before a change of rules or fleet.
    pub fn succeed(&mut self, old: Self, has_same_sites: bool) {
        if has_same_sites {
            self.earliest = old.earliest;
        }
        (self.summary, self.covered_through) = (old.summary, old.covered_through);
    }

    /// The first summary of a rule that has just been applied. It claims nothing, so it needs no cover.
    pub fn introduce(&mut self, now: Now, reason: Reason) {
        self.covered_through = Some(now.tick() - 1);
        self.summary = Some(Summary { reason: Some(reason), firing: false, cut: None });
    }

    /// Drops all cover until every site has answered a query. The leader has slept while reports piled up unread.
    pub fn distrust(&mut self, now: Now, scope: &Scope) {
        (self.covered_through, self.query, self.has_slept) = (None, None, true);
        self.begin(now, scope);
    }

    /// Takes in any report of a site's, with its section if it has one. That may be a repeat, or follow a gap.
    pub fn take(&mut self, site: SiteId, (incarnation, log): (u64, LogId), section: Option<KeyedReport>) {
        self.streams.follow_process(site, incarnation);
        let Some(section) = section.filter(|section| section.session == self.session) else { return };
        // Updates wait in a queue, so one that no correct site could send is dropped here. That leaves a gap.
        let (keys, dims) = (MAX_NAMED * self.alerts.rule().key_limits.max_groups, self.table.dims());
        let updates = section.updates.into_iter().filter(|update| update.fits(keys, dims));
        updates.for_each(|update| self.streams.take(site, log, update));
        self.streams.apply(site, self.tick, &mut self.table, &self.directory);
        if let (Some(query), Some(answer)) = (&mut self.query, section.answer) {
            query.take(site, log, answer);
        }
    }

    /// Why no group's finding at `tick` can be whole. Keys that some site does not watch leave the others whole.
    fn doubt_at(&self, tick: Tick, scope: &Scope) -> Option<Reason> {
        let doubt = scope.doubt(self.index, self.alerts.rule(), tick);
        doubt.filter(|doubt| !matches!(doubt, Reason::Incomplete(_, Caveat::TooManyGroups)))
    }

    /// Judges every round and query that is complete.
    pub fn step(&mut self, now: Now, scope: &Scope) -> Changes {
        self.streams.keep_only(&scope.present, &mut self.table);
        if self.streams.admit(&scope.present) {
            // A site that returns is asked for the round's tick, so that the statuses need not wait for the next.
            self.waiting_since_ms = self.waiting_since_ms.max(Some(now.steady_ms));
        }
        if let Some(query) = &mut self.query {
            query.awaited.retain(|site| scope.present.binary_search(site).is_ok());
        }
        while self.finish_round(now, scope) {
            let (next, latest) = (self.tick + self.rounds.interval, self.rounds.at(now.tick() - 1));
            if next > latest {
                break;
            }
            if latest.since(next) > MAX_ROUNDS_BEHIND * self.rounds.interval {
                self.begin(now, scope);
            } else {
                self.open_round(now, next);
            }
        }
        assert!(self.covered_through < Some(now.tick()), "a tick that has not ended is covered");
        self.summarize(now, scope);
        self.alerts.take_changes()
    }

    fn open_round(&mut self, now: Now, tick: Tick) {
        (self.tick, self.waiting_since_ms) =
            (tick, Some(now.steady_ms + tick.end_ms().saturating_sub(now.unix_ms)));
        for slot in self.directory.expire(tick) {
            self.table.change(slot);
        }
    }

    /// Takes the round as far as it can go. True if it is covered.
    fn finish_round(&mut self, now: Now, scope: &Scope) -> bool {
        if let Some(query) = self.query.take_if(|it| it.awaited.is_empty() && it.query.tick < now.tick()) {
            self.judge_query(&query, scope);
            self.has_slept = false;
        }
        self.streams.apply_all(self.tick, &mut self.table, &self.directory);
        let closes = self.waiting_since_ms.is_some();
        if closes {
            let is_early =
                now.unix_ms < self.tick.end_ms() + if self.all_have_spoken() { 0 } else { NEWS_MS };
            if is_early || self.query.is_some() || self.streams.awaited(self.tick).next().is_some() {
                return false;
            }
            if self.should_skip_first_round(scope) {
                (self.first, self.skipped) = (self.tick + self.rounds.interval, self.skipped + 1);
                self.open_round(now, self.first);
                return false;
            }
            (self.waiting_since_ms, self.gave_up) = (None, false);
            self.streams.close(self.tick, &mut self.table);
            self.streams.retry_overflowed(self.tick);
        }
        self.judge_round(closes, scope);
        let is_covered = !self.is_blocked();
        if is_covered {
            self.covered_through = Some(self.tick);
        }
        is_covered
    }

    /// When a new term changes the beat, sites have no groups for the last tick that would have been a beat. That is no
    /// reason to be uncertain, and the next beat comes in time.
    fn should_skip_first_round(&self, scope: &Scope) -> bool {
        let is_blank = |(_, statements): (_, &Statements)| statements.window.caveat == Some(Caveat::Filling);
        self.round.is_none()
            && self.skipped < MAX_ROUNDS_BEHIND
            && self.rounds.interval * TICK_MS <= PROMISE_MS
            && self.doubt_at(self.tick, scope).is_none()
            && self.streams.statements().any(is_blank)
    }

    fn all_have_spoken(&self) -> bool {
        self.streams.statements().all(|(_, statements)| statements.tick == self.tick)
    }

    /// Whether the status of some open key may have changed by the round's tick.
    pub fn is_blocked(&self) -> bool {
        self.has_slept || self.is_blocked_at(self.tick)
    }

    /// Whether that would be so at `tick`, if the open keys stayed open.
    pub fn is_blocked_at(&self, tick: Tick) -> bool {
        let longest = self.rounds.backlog * self.rounds.interval;
        let is_due =
            |slot: Slot, since: Tick| tick >= since + longest || (tick >= since && self.has_alert(slot));
        self.open.iter().any(|(slot, since)| is_due(*slot, *since))
    }

    fn summarize(&mut self, now: Now, scope: &Scope) {
        let doubt = self.doubt_at(now.tick() - 1, scope);
        if let Some(doubt) = &doubt {
            self.alerts.doubt(doubt, &self.table, scope);
            self.cut.iter_mut().for_each(|(_, flaw)| *flaw = Some(doubt.clone()));
        }
        if let Some(summary) = self.summary.as_mut().filter(|summary| summary.reason.is_none()) {
            summary.reason.clone_from(&doubt);
        }
        let Some(round) = &self.round else { return };
        let (fires, firing) = self.alerts.firing();
        let crowded = round.coverage.crowded.first().or(scope.present.first().filter(|_| self.gave_up));
        let unwatched = crowded.map(|site| Reason::Incomplete(*site, Caveat::TooManyGroups)).or(scope.doubt(
            self.index,
            self.alerts.rule(),
            now.tick() - 1,
        ));
        let cut_flaw = self.cut.as_ref().map_or(Some(Reason::MissingSites), |(_, flaw)| flaw.clone());
        let reason =
            doubt.clone().or(round.coverage.flaw.clone()).or(cut_flaw).or(unwatched.filter(|_| !fires));
        // While keys are open, the news that is certain goes out at once, and the rest waits for them.
        let was_certain = self.summary.as_ref().is_some_and(|summary| summary.reason.is_none());
        // When a missing site returns, a group keeps its partial finding until its key is cut. That is no ground for
        // FIRING. See `a_keyed_rule_survives_any_two_faults`.
        let is_firing_news = if reason.is_some() { firing } else { fires };
        let has_evidence = self.cut.is_some() || reason == round.coverage.flaw;
        if (self.covered_through == Some(self.tick) && has_evidence && !self.is_blocked())
            || (reason.is_some() && was_certain)
            || (is_firing_news && self.summary.is_some())
        {
            self.summary =
                Some(Summary { reason, firing, cut: self.cut.as_ref().map(|(cut, _)| cut.clone()) });
        }
    }
}
