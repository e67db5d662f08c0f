//! The ticks at which a rule is judged, and how long a judgement lasts.

use safezone_rules::{Rule, RuleSet};

use crate::timing::{BEAT_STEP_TICKS, CUT_DEADLINE_MS, PATIENCE_MS, PROMISE_MS, Schedule};
use crate::{Now, TICK_MS, Tick};

/// An order is sent this many ticks before the end of the tick that it asks for, so that sites have it when they seal.
const LEAD_TICKS: u64 = 2;

/// The furthest ahead that sums may be asked for.
const MAX_AHEAD_TICKS: u64 = 50;

/// A new leader asks for at most this many judged ticks that a wait has missed. Sites keep no more.
pub(crate) const MISSED_TICKS: u64 = 3;

/// Bounds the tables of groups that a site keeps. A `for` of a minute takes this many heartbeats of a 10 s lease.
const PAST_HEARTBEATS: u64 = 7;

/// The same in ticks, for a rule that is judged at beats. Its keys are open, or their waits not yet stored, for no longer
/// than its statuses are served.
const PAST_TICKS: u64 = PROMISE_MS / TICK_MS;

/// When one rule is judged. Sites and the leader derive the same one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Cadence {
    /// The rule is judged at every multiple of this: at each beat, or at each heartbeat if it is slow.
    pub interval: u64,
    /// Whether its `for` is a lease or more. It then needs no message beyond the heartbeats.
    pub is_slow: bool,
    /// How long after the end of the last judged tick a status may be served.
    pub deadline_ms: u64,
    /// For how many judged ticks before the latest a keyed rule's groups can be asked for. It is 0 for any other rule.
    pub past: u64,
}

impl Cadence {
    pub fn of(rule: &Rule, lease_ms: u64, schedule: Schedule) -> Self {
        let is_slow = rule.for_ms >= lease_ms;
        let (interval, deadline_ms, past) = if is_slow {
            let past = rule.for_ms.div_ceil(schedule.heartbeat_ticks * TICK_MS).min(PAST_HEARTBEATS);
            (schedule.heartbeat_ticks, PROMISE_MS.max(2 * lease_ms), past)
        } else {
            (schedule.beat_ticks, PROMISE_MS, (PAST_TICKS / schedule.beat_ticks).clamp(2, PAST_HEARTBEATS))
        };
        Self { interval, is_slow, deadline_ms, past: if rule.is_keyed() { past } else { 0 } }
    }

    /// For how long a calm key that finds no room in a query may go unproved. It cannot fire in that time, as its `for`
    /// is longer. It is 0 unless the rule is keyed and slow.
    pub fn backlog_ticks(self) -> u64 {
        if self.is_slow { self.past * self.interval } else { 0 }
    }

    /// For how long a new rule's open keys may wait for the large sites, whose sums may prove most of them. Those may have to
    /// come in turns, and only a slow keyed rule has the time for that. See `calm_keys_are_not_asked_for_while_lenders_are_slow`.
    pub fn first_patience_ms(self) -> u64 {
        let spare_ms = self.backlog_ticks().min(self.interval) * TICK_MS / 3;
        spare_ms.clamp(PATIENCE_MS, 2 * CUT_DEADLINE_MS)
    }

    /// The first judged tick after `tick`.
    pub fn next(self, tick: Tick) -> Tick {
        self.judged_at(tick) + self.interval
    }

    /// The beat of the next heartbeat, for a site that reports now. With a slow rule, all sites' heartbeats fall
    /// on the ticks at which it is judged. Otherwise each report puts the next heartbeat off.
    pub fn next_heartbeat(rules: &RuleSet, schedule: Schedule, through: Tick) -> Tick {
        let slow =
            rules.rules().iter().map(|rule| Self::of(rule, rules.lease_ms(), schedule)).find(|it| it.is_slow);
        slow.map_or(schedule.beat_at(through), |slow| slow.judged_at(through)) + schedule.heartbeat_ticks
    }

    /// The latest judged tick that is not after `tick`.
    pub fn judged_at(self, tick: Tick) -> Tick {
        tick - tick.0 % self.interval
    }

    /// The last tick that it is time to send an order for.
    pub fn horizon(now: Now) -> Tick {
        now.tick() + (LEAD_TICKS - 1)
    }

    /// The judged tick that is being dealt with: the coming one, until just before the next.
    pub fn coming(self, now: Now) -> Tick {
        self.judged_at(Self::horizon(now))
    }

    /// Whether every site can be counted on to answer for a tick: it still has it, or soon will.
    pub fn can_ask_for(self, now: Now, tick: Tick) -> bool {
        (self.judged_at(now.tick() - 1)..=now.tick() + MAX_AHEAD_TICKS).contains(&tick)
    }

    /// The tick of the cut that ends a wait which is over at `tick`. A slow rule waits for its heartbeat.
    pub fn cut_for(self, tick: Tick) -> Tick {
        if self.is_slow { self.judged_at(tick + (self.interval - 1)) } else { tick }
    }

    /// The last few judged ticks from `seen` on that lie before `ended`.
    ///
    /// `seen` is among them because it may only have been proved, with the report that says otherwise still on its way.
    /// See `a_dip_that_the_last_leader_had_no_time_to_cut_ends_the_wait`.
    pub fn missed(self, seen: Tick, ended: Tick) -> impl Iterator<Item = Tick> {
        let ticks = (0..MISSED_TICKS).rev().map(move |back| self.judged_at(ended) - back * self.interval);
        ticks.filter(move |tick| seen <= *tick && *tick < ended)
    }
}

impl Schedule {
    /// Whether a site's sealed tick holds a keyed rule's groups: at beats, and where a wait that began at one ends.
    pub fn seals_groups_at(self, rule: &Rule, tick: Tick) -> bool {
        // A schedule does not hold the lease, which is less than this.
        if rule.for_ms >= (self.heartbeat_ticks + self.beat_ticks + 10) * TICK_MS {
            return tick.0.is_multiple_of(self.heartbeat_ticks);
        }
        let ends_wait = |ms: u64| {
            self.pane_from(Tick(ms.div_ceil(TICK_MS))).0 % self.beat_ticks == tick.0 % self.beat_ticks
        };
        [0, rule.for_ms, rule.keep_firing_for_ms].into_iter().any(ends_wait)
    }

    /// The first tick from `from` on that holds them. A wait that began under another beat may end at any tick.
    pub(crate) fn next_groups_at(self, rule: &Rule, from: Tick) -> Tick {
        (from.0..)
            .map(Tick)
            .find(|tick| self.seals_groups_at(rule, *tick))
            .expect("every heartbeat holds them")
    }

    /// The first tick from `from` on at which a site can seal its groups.
    pub(crate) fn pane_from(self, from: Tick) -> Tick {
        let step =
            if self.beat_ticks.is_multiple_of(BEAT_STEP_TICKS) { BEAT_STEP_TICKS } else { self.beat_ticks };
        Tick(from.0.next_multiple_of(step))
    }
}
