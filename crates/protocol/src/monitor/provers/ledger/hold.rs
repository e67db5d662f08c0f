//! Holding the sites at the round's tick while the leader is overloaded.
//!
//! A site that is ahead of the round sends updates that queue up, answers each directive for every tick between, and in the
//! end forgets the round's tick. So each second of delay would add to the work. A site that is held does none of that.
//! When the round is over, it is asked for one update with all that has changed meanwhile.

use std::iter::successors;
use std::ops::{Range, RangeInclusive};

use super::LedgerProver;
use super::feed::Feed;
use super::unsent::ModeWish;
use crate::message::ledger::{Direction, Mode, Reply, Request};
use crate::monitor::statuses::Keys;
use crate::timing::BEAT_TICKS;
use crate::{Bounds, Now, SiteId, TICK_MS, Tick};

/// Under a long `for`, sites are held this long before the next judged tick, since a busy leader's orders are slow.
const LEAD_MS: u64 = 1_000;

/// An overloaded slow round releases about this many pushes. That takes as long as to read them for three rounds, so a whole
/// storm at once would make the next round late.
const MOST_RELEASED: usize = 400_000;

/// With no pause, one round in so many takes a step for releases alone. If each did, there would never be a pause again.
const RUSHED_ROUNDS: u32 = 3;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Hold {
    /// See [`Request::Hold`].
    pub tick: Option<Tick>,
    /// When sites were last let go on, on the steady clock. They owed no update before.
    pub lifted_ms: u64,
    /// For how long work has waited for the leader, since the last round that closed was followed by another.
    load_ms: u64,
    /// When that was last looked at.
    noted_ms: Option<u64>,
    /// How many statements have been entered in that time, and how many pushes released.
    pub entered: usize,
    released: usize,
    /// How many rounds in a row have opened with no pause, and whether there has been one since.
    rushed: u32,
    has_paused: bool,
    /// The statements that all workers can deal with in one step.
    step_statements: usize,
}

impl Hold {
    pub fn new(bounds: Bounds) -> Self {
        Self { step_statements: bounds.changes_per_step.saturating_mul(bounds.lanes), ..Self::default() }
    }

    pub fn note_load(&mut self, now: Now, has_work_left: bool) {
        let since_ms = self.noted_ms.replace(now.steady_ms).filter(|_| has_work_left);
        self.load_ms += since_ms.map_or(0, |since_ms| now.steady_ms.saturating_sub(since_ms));
    }

    /// Call it for a stream that has just begun.
    pub fn apply_to(self, feed: &mut Feed) {
        if self.tick.is_some() {
            feed.write(&Request::Hold(self.tick));
        }
    }

    /// Whether the policy has gone for long without a pause in which to send releases.
    pub fn owes_releases(self) -> bool {
        self.rushed == RUSHED_ROUNDS
    }

    /// A round has closed, and the next opens.
    pub fn note_next_round(&mut self) {
        self.rushed = if std::mem::take(&mut self.has_paused) { 0 } else { self.rushed % RUSHED_ROUNDS + 1 };
        (self.load_ms, self.entered, self.released) = (0, 0, 0);
    }
}

impl LedgerProver {
    /// Whether sites wait to be asked for their next updates.
    pub fn holds_sites(&self) -> bool {
        self.hold.tick.is_some()
    }

    /// Whether the round has waited for the leader for a beat. One that has only waited for sites gains nothing by a hold.
    /// With the 3 s deadline, nor does one that has only waited for other rules: it has no time to ask for its updates.
    pub(super) fn is_overloaded(&self) -> bool {
        self.hold.load_ms >= self.cadence.interval.min(BEAT_TICKS) * TICK_MS
            && (self.cadence.is_slow || self.hold.entered > self.hold.step_statements)
    }

    /// Whether clients are waiting for an overloaded leader, or soon will be. Each step then takes a second or more.
    pub(super) fn is_pressed(&self) -> bool {
        self.is_overloaded() && (self.holds_sites() || self.rounds == 0)
    }

    /// Drops the releases that an overloaded round has no time for, which are all while the rule has yet to have a status.
    pub(super) fn ration_releases(&mut self, advised: &mut Vec<(Vec<SiteId>, ModeWish)>) {
        let most = match self.rounds {
            _ if !self.is_overloaded() => return,
            0 => 0,
            _ if self.cadence.is_slow => MOST_RELEASED,
            _ => return,
        };
        advised.retain(|(sites, wish)| {
            let (is_release, has_room) = (wish.mode != Mode::Push, self.hold.released < most);
            self.hold.released += usize::from(is_release) * sites.len() * wish.buckets.len();
            has_room || !is_release
        });
    }

    /// Holds the sites of a slow round that is about to be overtaken. With the 3 s deadline there is no telling that early.
    pub(super) fn hold_if_overtaken(&mut self, now: Now) {
        let [next_ms, after_ms] = [1, 2].map(|nth| (self.tick + nth * self.cadence.interval).end_ms());
        let is_overtaken = (next_ms.saturating_sub(LEAD_MS)..after_ms).contains(&now.unix_ms);
        if self.cadence.is_slow && is_overtaken && self.is_overloaded() && !self.holds_sites() {
            self.hold_sites(now);
        }
    }

    /// Whether it takes fewer statements to hear of each of some ticks than to skip them, and query the keys that wait.
    pub(super) fn is_worth_hearing(&self, ticks: &Range<Tick>, keys: &Keys) -> bool {
        let skipped =
            usize::try_from(ticks.end.since(ticks.start) / self.cadence.interval).unwrap_or(usize::MAX);
        let holders = |slot| self.book.holder_count(self.hashing.bucket(self.named.id(slot)));
        let queried =
            self.waiting_at(ticks.start, keys).map(|it| self.feeds.len() + (skipped + 1) * holders(it));
        let held = self.feeds.keys().map(|site| self.book.held_by(*site));
        skipped <= Reply::MAX_EARLIER && queried.sum::<usize>() > skipped * held.sum::<usize>()
    }

    /// Holds the sites at the tick of the next round that is to be settled.
    pub(super) fn hold_sites(&mut self, now: Now) {
        self.move_hold(now, self.bound_for()..=self.bound_for(), true);
    }

    pub(super) fn release_sites(&mut self, now: Now) {
        self.hold.has_paused = true;
        self.move_hold(now, self.tick..=self.tick, false);
    }

    /// Has the sites speak of some judged ticks, if they are held before those. It `holds` them at the last, or lets them go on.
    pub(super) fn move_hold(&mut self, now: Now, ticks: RangeInclusive<Tick>, holds: bool) {
        let before = std::mem::replace(&mut self.hold.tick, holds.then_some(*ticks.end()));
        if before == self.hold.tick {
            return;
        }
        self.hold.lifted_ms = if before.is_some() { now.steady_ms } else { self.hold.lifted_ms };
        // Left to itself, a site would go on to the latest tick that it has sealed, and no two need have the same.
        let all = successors(Some(*ticks.start()), |tick| Some(*tick + self.cadence.interval));
        let all = all.take_while(|tick| ticks.contains(tick));
        let unheard = Vec::from_iter(all.filter(|tick| before.is_some_and(|before| before < *tick)));
        for (site, feed) in self.feeds.iter_mut() {
            self.orders.post_upkeep(*site);
            for &tick in &unheard {
                if feed.is_present && feed.terms().from <= tick {
                    feed.direct(Direction { tick, ..Direction::default() }, None);
                    self.orders.post_request(*site, tick);
                }
            }
            feed.write(&Request::Hold(self.hold.tick));
        }
    }
}
