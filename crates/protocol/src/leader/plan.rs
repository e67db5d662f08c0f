//! When to resync, when to pace, and when to take an extra cut.
//!
//! One thing here is a matter of correctness: every beat of every rule is either proved by floors or cut.
//! The rest is economy.

use safezone_zones::Finding;

use super::Leader;
use super::gathering::Gathering;
use super::proof::{Proof, share_out};
use super::purse::Expense;
use super::watch::{Method, Watch};
use crate::message::RuleIndex;
use crate::{Now, Reason, SiteId, Tick};

/// An order is sent this long before the end of its tick, so that sites have it when they seal.
const LEAD_TICKS: u64 = 2;

/// A resync costs as much as two beats of pacing. A rule is paced once it has had this many too many.
const MAX_STRAIN: f64 = 1.5;

/// A paced rule is released when floors are expected to last this many beats.
const RELEASE_BEATS: u64 = 4;

/// It also needs this many times the slack that it had when it was paced…
const BAR: f64 = 2.0;

/// …a demand that fades by this factor at each beat.
const FORGETTING: f64 = 0.9;

/// Allowances are widened once the slack is this many times what they were cut from…
const WIDEN_GROWTH: f64 = 3.0;

/// …and tight floors have cost each site this many messages, rather more than a resync would.
const WIDEN_WASTE: f64 = 3.0;

/// What a rule has cost lately.
#[derive(Debug, Default)]
pub(super) struct Habits {
    /// Resyncs, less one for every two beats.
    strain: f64,
    /// Messages for each site that broken and restated floors have cost under this reference.
    pub waste: f64,
    /// The slack that a release needs: more than there was when floors last failed.
    bar: f64,

    /// How fast each site's floor last moved.
    motion: Vec<f64>,
}

impl Watch {
    fn note_motion(&mut self) {
        if let Some(proof) = self.proof() {
            self.habits.motion = proof.motion();
        }
    }
}

impl Leader {
    /// Decides what to order now.
    pub(super) fn plan(&mut self, now: Now) {
        let horizon = now.tick() + LEAD_TICKS - 1;
        let beat = self.schedule.beat_at(horizon);
        let new_beat = std::mem::replace(&mut self.beat, beat) != beat;
        let idle = self.watches.iter_mut().filter(|watch| watch.gatherings.is_empty());
        idle.for_each(|watch| watch.refresh(&self.sites));
        if new_beat {
            // A release saves messages only if it leaves no rule paced. Otherwise it saves bytes, and can wait.
            let mut paced = self.watches.iter().filter(|watch| watch.is_paced());
            let all_released = paced.all(|watch| would_last(watch, beat, self.schedule.beat_ticks));
            let release = if all_released { Expense::Floors } else { Expense::Cut };
            (0..self.watches.len()).for_each(|index| self.open_beat(now, index, release));
        }
        for index in 0..self.watches.len() {
            if self.watches[index].gatherings.is_empty() {
                self.cover_beat(now, index);
            }
            if self.watches[index].gatherings.is_empty() {
                self.consider_extra_cut(now, index, horizon);
            }
        }
        self.stop_storm(now);
    }

    /// Starts a paced rule's cut, and takes any chance to make the rule cheaper.
    fn open_beat(&mut self, now: Now, index: RuleIndex, release: Expense) {
        let (beat, beat_ticks) = (self.beat, self.schedule.beat_ticks);

        let watch = &mut self.watches[index];
        watch.habits.strain = (watch.habits.strain - 0.5).max(0.0);
        watch.habits.bar *= FORGETTING;
        let (worthwhile, expense) = if watch.is_paced() {
            (would_last(watch, beat, beat_ticks), release)
        } else {
            (is_too_tight(watch, beat), Expense::Cut)
        };
        if worthwhile && watch.gatherings.is_empty() && self.affords(beat, expense) {
            self.resync(now, index);
        }
        if self.watches[index].is_paced() {
            self.gather(now, index, beat);
        }
    }

    /// Makes sure that the coming beat is proved or cut.
    fn cover_beat(&mut self, now: Now, index: RuleIndex) {
        let watch = &self.watches[index];
        if watch.last_cut >= self.beat || watch.is_proved_at(self.beat) {
            return;
        }
        let calm = watch.habits.strain < MAX_STRAIN;
        if calm && self.affords(self.beat, Expense::Cut) && self.resync(now, index) {
            return;
        }
        if self.affords(self.beat, Expense::Pacing) {
            self.pace(now, index);
        } else {
            self.pace_all(now);
        }
    }

    /// Cuts between beats where the value is forecast to have crossed, or where the status is waiting for a cut.
    fn consider_extra_cut(&mut self, now: Now, index: RuleIndex, horizon: Tick) {
        let watch = &self.watches[index];
        let Some(outcome) = &watch.outcome else { return };
        let crossed_at = |tick: Tick| {
            // One tick after the crossing, so that a forecast that is slightly early does not waste the cut.
            watch.slack_at(tick - 1, outcome.finding).is_some_and(|slack| slack < 0.0)
                && !watch.is_proved_at(tick)
        };
        let ended = now.tick() - 1;
        // A recovery can wait for the beat. So can a value that keeps crossing, whose forecasts are poor.
        let urgent = matches!(outcome.finding, Finding::Safe(_)) && !watch.hovers(ended);
        // While SAFE is held back, a site that returns costs no cut if the floors show that it brings no crossing.
        let is_held_back =
            watch.said.as_ref().is_some_and(|said| matches!(said.reason, Some(Reason::Flapping(_))));
        let is_needed =
            watch.wants_cut() || (is_held_back && !outcome.whole && !watch.is_proved_at(self.beat));
        let tick = if is_needed {
            ended
        } else if let Some(tick) = (ended.0..=horizon.0).map(Tick).find(|tick| urgent && crossed_at(*tick)) {
            tick
        } else {
            return;
        };
        // Only a fault makes a cut needed, and the wait for the next beat can be more than is left of the 3 s.
        if tick > watch.last_cut && (is_needed || self.affords(tick, Expense::Cut)) {
            self.ask(now, index, tick);
        }
    }

    /// Broken floors cost two messages each, and a paced fleet reports them for nothing.
    fn stop_storm(&mut self, now: Now) {
        if !self.purse.affords(0.0, Expense::Floors) && !self.watches.iter().any(Watch::is_paced) {
            let waste = |index: &RuleIndex| self.watches[*index].habits.waste;
            if let Some(index) = (0..self.watches.len()).max_by(|a, b| waste(a).total_cmp(&waste(b))) {
                self.pace(now, index);
            }
        }
    }

    /// Orders a cut at the beat, with a new reference. False if no zone can be proved.
    fn resync(&mut self, now: Now, index: RuleIndex) -> bool {
        let watch = &mut self.watches[index];
        watch.habits.strain += 1.0;
        let sums = watch.newest_sums(&self.sites);
        let slack = watch.slack_at(self.beat, watch.rule.condition.judge(&sums));
        watch.note_motion();
        let records: Vec<f64> = (0..self.sites.len()).map(|site| watch.records_of(SiteId(site))).collect();
        let shares = share_out(&records, &watch.habits.motion);
        let name = (self.orders.next_version(), self.beat);
        let Some(proof) = Proof::new(&watch.rule.condition, sums, shares, name, slack) else { return false };

        self.direct(now, index, Method::Zone(proof));
        true
    }

    fn pace(&mut self, now: Now, index: RuleIndex) {
        let watch = &mut self.watches[index];
        if !watch.is_paced() {
            let slack =
                watch.outcome.as_ref().and_then(|outcome| watch.slack_at(outcome.tick, outcome.finding));
            watch.habits.bar = BAR * slack.unwrap_or(0.0).abs();
            self.direct(now, index, Method::Paced);
        }
    }

    /// The last resort, after which nothing needs to be spent until the purse has refilled.
    fn pace_all(&mut self, now: Now) {
        (0..self.watches.len()).for_each(|index| self.pace(now, index));
    }

    fn direct(&mut self, now: Now, index: RuleIndex, method: Method) {
        let watch = &mut self.watches[index];
        watch.note_motion();
        (watch.method, watch.version) = (method, self.orders.next_version());
        (watch.total, watch.stale, watch.habits.waste) = (None, true, 0.0);
        self.ask(now, index, self.beat);
    }

    /// Orders a cut.
    pub(super) fn ask(&mut self, now: Now, index: RuleIndex, tick: Tick) {
        self.gather(now, index, tick);
        self.orders.ask(tick, index);
    }

    fn gather(&mut self, now: Now, index: RuleIndex, tick: Tick) {
        let watch = &mut self.watches[index];
        if watch.gatherings.iter().all(|gathering| gathering.tick != tick) {
            watch.gatherings.push(Gathering::new(now, tick, &self.sites));
            watch.last_cut = watch.last_cut.max(tick);
        }
    }

    /// Whether the purse can pay for an order that asks for `tick`, and for every answer that is still to come.
    pub(super) fn affords(&self, tick: Tick, expense: Expense) -> bool {
        let gatherings = self.watches.iter().flat_map(|watch| &watch.gatherings);
        let mut ticks: Vec<Tick> = gatherings.map(|gathering| gathering.tick).chain([tick]).collect();
        ticks.sort_unstable();
        ticks.dedup();
        self.purse.affords(1.0 + ticks.len() as f64, expense)
    }
}

/// Whether floors for a paced rule would last long enough to pay for the order.
fn would_last(watch: &Watch, beat: Tick, beat_ticks: u64) -> bool {
    let Some(outcome) = &watch.outcome else { return false };
    let ticks = RELEASE_BEATS * beat_ticks;
    let ends = [beat, beat + ticks].map(|tick| watch.slack_at(tick, outcome.finding));
    let roomy = match ends {
        [Some(first), Some(last)] => first.min(last) > watch.habits.bar,
        _ => true,
    };
    roomy && watch.habits.strain < MAX_STRAIN && !watch.hovers(beat)
}

/// Whether the slack has outgrown the allowances, and that has cost as much as new ones would.
fn is_too_tight(watch: &Watch, beat: Tick) -> bool {
    let (Some(proof), Some(total)) = (watch.proof(), watch.total) else { return false };
    watch.habits.waste > WIDEN_WASTE && total.at(beat) > WIDEN_GROWTH * proof.slack
}
