//! Which tick the next round is of, when the leader is behind.
//!
//! To pass a tick must cost less than to settle it. The sites' updates have to be entered in any case, and they have the
//! sums of the keys that are waiting to fire. So those waits are carried through each tick that is passed, with no query.

use std::ops::Range;

use super::feed::Feed;
use super::proof::KeyTally;
use super::steps::Obstacles;
use super::{Attempt, LedgerProver, NEWS_MS, Phase};
use crate::monitor::scope::Scope;
use crate::monitor::statuses::Keys;
use crate::monitor::statuses::prover::{Round, Source};
use crate::timing::{BEAT_TICKS, PROMISE_MS};
use crate::{Now, SiteId, TICK_MS, Tick};

/// A leader that has fallen further behind than this goes on from the latest judged tick.
const MAX_ROUNDS_BEHIND: u64 = 2;

/// No more rounds than this in a row are given up while they could still be closed.
const MAX_PASSED: u32 = 2;

impl LedgerProver {
    /// Opens the round after one that has closed. `latest` is the last judged tick that has ended.
    ///
    /// A leader that took each round in turn after a slow one would have no time left for a failover. So it goes on from
    /// the latest that it need not wait for, within one usual beat.
    pub(super) fn open_next_round(&mut self, now: Now, latest: Tick, keys: &Keys) {
        let next = self.tick + self.cadence.interval;
        let tick = if self.holds_sites() || latest.since(next) > MAX_ROUNDS_BEHIND * self.cadence.interval {
            latest
        } else {
            self.tick_to_skip_to(now, latest.min(self.tick + BEAT_TICKS)).unwrap_or(next)
        };
        self.head_for(now, next..tick, 0, keys);
        self.hold.note_next_round();
    }

    /// The last later tick up to `latest` that every site has spoken of, unless the rule's state can hang on those between.
    fn tick_to_skip_to(&self, now: Now, latest: Tick) -> Option<Tick> {
        let (rule, interval) = (&self.rule, self.cadence.interval);
        let may_skip = rule.for_ms == 0 && rule.keep_firing_for_ms == 0 && !rule.may_recover_elsewhere();
        let mut later = (1..=latest.since(self.tick) / interval).map(|nth| self.tick + nth * interval);
        later.rfind(|tick| may_skip && now.unix_ms >= tick.end_ms() + NEWS_MS && self.has_updates_of(*tick))
    }

    pub(super) fn has_updates_of(&self, tick: Tick) -> bool {
        !self.feeds.restless(tick).any(|(_, feed)| feed.is_present && feed.owes_update(tick))
    }

    /// A site that was out of window may have skipped the round's tick. The round then moves on to one that it has spoken
    /// of, and does not go without it. True if it does.
    pub(super) fn pass_skipped_tick(&mut self, now: Now, attempt: Attempt, keys: &Keys) -> bool {
        let Attempt { is_fresh: true, is_judged: false, passed, bound_for, .. } = attempt else {
            return false;
        };
        let has_skipped = |feed: &&Feed| feed.is_present && feed.stated_at(self.tick).is_none();
        let feeds = self.feeds.restless(self.tick).map(|(_, feed)| feed);
        let later = feeds.filter(has_skipped).filter_map(|feed| feed.next_step(now.tick() - 1));
        // It takes no time to go on to a tick that every site has spoken of.
        let may_pass = |tick: &Tick| {
            *tick > self.tick.max(bound_for) && (passed < MAX_PASSED || self.has_updates_of(*tick))
        };
        let tick = later.map(|step| step.tick).max().filter(may_pass);
        tick.map(|tick| self.pass_on_to(now, tick, passed, keys)).is_some()
    }

    /// Gives up a round that is about to direct sites, if a later one would give a status sooner. True if it does.
    ///
    /// A site that is ahead of the round answers each directive for every tick between, so a late round costs more than
    /// the next would.
    pub(super) fn pass_late_round(
        &mut self,
        now: Now,
        attempt: Attempt,
        lacks: &Obstacles,
        keys: &Keys,
    ) -> bool {
        let lacks_nothing =
            lacks.open.is_empty() && lacks.names.is_empty() && self.silent_sites().next().is_none();
        if self.holds_sites() || lacks_nothing {
            return false;
        }
        let latest = self.cadence.judged_at(now.tick() - 1);
        let (behind, overdue) = (latest.since(self.tick), PROMISE_MS / TICK_MS);
        // To give it up would take a query of the same keys for the same two ticks, on top of their directives.
        if self.cadence.is_slow && lacks.is_large() && behind == self.cadence.interval {
            self.hold_sites(now);
            return false;
        }
        let is_forgotten = self.is_forgotten(now);
        let may_pass = attempt.is_fresh && attempt.passed < MAX_PASSED && behind > 0;
        let has_lapsed = !attempt.is_judged && self.has_lapsed(now);
        let tick = if is_forgotten || (may_pass && (has_lapsed || (lacks.is_large() && behind >= overdue))) {
            Some(latest)
        } else {
            self.tick_to_skip_to(now, latest).filter(|_| may_pass && !attempt.is_judged)
        };
        tick.map(|tick| self.pass_on_to(now, tick, attempt.passed, keys)).is_some()
    }

    /// A step has taken the leader more than one of its own. If the round has lapsed meanwhile, it is given up, and the
    /// other sites are asked only for the latest tick.
    pub(super) fn tick_for_rest_of_step(&mut self, now: Now) -> Tick {
        let gives_up = !self.cadence.is_slow && self.has_lapsed(now) && !self.holds_sites();
        if let (true, Phase::Gathering(attempt)) = (gives_up, &mut self.phase) {
            (attempt.passed, self.counts.passed) = (attempt.passed + 1, self.counts.passed + 1);
            attempt.bound_for = self.cadence.judged_at(now.tick() - 1);
            self.hold_sites(now);
        }
        self.bound_for()
    }

    /// The tick of the next round that is to be settled.
    pub(super) fn bound_for(&self) -> Tick {
        if let Phase::Gathering(attempt) = self.phase { self.tick.max(attempt.bound_for) } else { self.tick }
    }

    /// Gives up a round for which a site was asked too late. To go on without that site would open all that it lent for, and
    /// decide nothing. True if it does.
    pub(super) fn pass_forgotten_tick(&mut self, now: Now, attempt: Attempt, keys: &Keys) -> bool {
        let has_forgotten = |site: &SiteId| {
            self.feeds
                .get(site)
                .and_then(|feed| feed.stated_at(self.tick))
                .is_some_and(|it| it.window.is_blank())
        };
        let passes =
            attempt.is_judged && self.is_forgotten(now) && self.panel.sites().iter().any(has_forgotten);
        if passes {
            self.pass_on_to(now, self.cadence.judged_at(now.tick() - 1), attempt.passed, keys);
        }
        passes
    }

    /// Whether sites may no longer have the round's tick by the time that they are asked for it.
    fn is_forgotten(&self, now: Now) -> bool {
        let kept = self.cadence.backlog_ticks().max(PROMISE_MS / TICK_MS + self.cadence.interval);
        self.cadence.judged_at(now.tick() - 1).since(self.tick) >= kept
    }

    /// Whether the next judged tick has ended, or is about to.
    pub fn holds_up_next_round(&self, now: Now) -> bool {
        self.cadence.coming(now) > self.tick
    }

    /// Whether the round is so late that the one before can no longer be served.
    pub(super) fn has_lapsed(&self, now: Now) -> bool {
        let spare_ms = self.cadence.deadline_ms.saturating_sub(self.cadence.interval * TICK_MS);
        now.unix_ms >= self.tick.end_ms() + spare_ms.max(PROMISE_MS)
    }

    /// Gives up a round for that of a later tick, after so many others.
    fn pass_on_to(&mut self, now: Now, tick: Tick, passed: u32, keys: &Keys) {
        self.counts.passed += 1;
        self.head_for(now, self.tick..tick, passed + 1, keys);
    }

    /// Opens the round at the end of some ticks, or at their start if waits are to be carried through them.
    fn head_for(&mut self, now: Now, ticks: Range<Tick>, passed: u32, keys: &Keys) {
        let is_late = self.has_lapsed(now);
        let holds =
            (is_late && passed >= MAX_PASSED) || (self.is_overloaded() && (is_late || self.holds_sites()));
        // Sites that have skipped an earlier tick may no longer have it.
        let latest = self.cadence.judged_at(now.tick() - 1);
        let ticks = if holds || self.holds_sites() { ticks.start..latest } else { ticks };
        let first =
            if self.holds_sites() && self.is_worth_hearing(&ticks, keys) { ticks.start } else { ticks.end };
        self.move_hold(now, first..=ticks.end, holds);
        let has_waits = !ticks.is_empty() && self.waiting_at(ticks.start, keys).next().is_some();
        self.open_on_the_way(now, if has_waits { ticks } else { ticks.end..ticks.end }, passed);
    }

    /// Opens the round at the start of some ticks. It is settled only if that is their end too.
    fn open_on_the_way(&mut self, now: Now, ticks: Range<Tick>, passed: u32) {
        self.open_round(now, ticks.start);
        if let Phase::Gathering(attempt) = &mut self.phase {
            (attempt.passed, attempt.bound_for) = (passed, ticks.end);
        }
    }

    /// Gives what the book has of the waiting keys that are still across at a tick which is being passed, and goes on.
    /// The kernel asks for that tick only if a wait hangs on some other key.
    pub(super) fn pass_through(
        &mut self,
        now: Now,
        attempt: Attempt,
        scope: &Scope,
        keys: &Keys,
    ) -> Option<Round> {
        if self.query.is_some() || self.unsent.holds_up_round() || self.owing().next().is_some() {
            return None;
        }
        let returning = scope.returning(self.tick);
        // A site that was still missing then has yet to push those keys, and would have had no part in that round.
        for (late, _) in
            returning.iter().filter(|(site, tick)| *tick > self.tick && !self.veterans.contains_key(site))
        {
            self.feeds.entry(*late).and_modify(|feed| feed.skipped = Some(self.tick));
        }
        let has_spoken_or_was_away = |(site, feed): (&SiteId, &Feed)| match feed.stated_at(self.tick) {
            Some(stated) => !stated.window.is_blank(),
            None => !feed.is_present || returning.iter().any(|(it, _)| it == site),
        };
        if !self.feeds.iter().all(has_spoken_or_was_away) || self.waiting_at(self.tick, keys).next().is_none()
        {
            self.open_on_the_way(now, attempt.bound_for..attempt.bound_for, attempt.passed);
            return None;
        }
        if !self.count_over_panel() {
            return None;
        }
        let is_across = |key: Option<&KeyTally>| key.is_some_and(|key| self.is_across(key));
        let round = Round {
            source: Source::Past,
            ..self.round_of_waits(self.waiting_at(self.tick, keys), is_across, scope, keys)
        };
        self.open_on_the_way(now, self.tick + self.cadence.interval..attempt.bound_for, attempt.passed);
        Some(round).filter(|round| !round.findings.is_empty())
    }
}
