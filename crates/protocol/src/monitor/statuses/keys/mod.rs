//! What the kernel holds about single keys. A key that is in none of these lists is calm, and is proved at every round.

mod findings;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use fixedbitset::FixedBitSet;
use safezone_rules::Rule;
use safezone_rules::table::Limits;

use super::key_rules::KeyRules;
use super::prover::{Round, Slot, Wanted};
use super::watch::{Basis, Watch};
use super::watches::{Mark, WatchMut, Watches};
use crate::store::AlertState;
use crate::timing::ABSENCE_TICKS;
use crate::timing::cadence::Cadence;
use crate::{SiteId, TICK_MS, Tick, Workers};

/// A key that has been neither proved nor cut at some judged tick.
#[derive(Clone, Copy, Debug)]
struct Open {
    /// The last tick at which it was.
    settled: Tick,
    /// A site that had no room to state it. It is then not watched until it is proved or cut.
    given_up: Option<SiteId>,
    /// See [`Keys::met`].
    met: u64,
}

/// The keys of one monitor.
#[derive(Clone, Debug)]
pub(crate) struct Keys {
    rule: Arc<Rule>,
    pub(super) rules: KeyRules,
    lease_ms: u64,
    cadence: Cadence,
    watches: Watches,
    open: BTreeMap<Slot, Open>,
    /// The tick of the last round of all keys.
    tick: Tick,
    /// The last tick before that one at which they are known to have been settled, unless they are open.
    settled: Tick,
    /// The ticks before the first round at which a wait may have begun that an earlier leader had no time to store.
    unseen: Range<Tick>,
    /// The [serial](crate::monitor::pages::Absences::serial) of the last absence that the round before the last had met, and the same
    /// for the last. A key that was settled there has been judged without those sites.
    met: (u64, u64),
}

/// What a prover and the policy may look at.
impl Keys {
    /// Whether a key fires, waits, or owes clients a status. Floors alone cannot settle such a key of a keyed rule.
    pub fn has_alert(&self, slot: Slot) -> bool {
        self.watches.has_alert(slot)
    }

    /// Whether anything here refers to a slot, which then cannot be given to another key.
    pub fn holds(&self, slot: Slot) -> bool {
        self.watches.get(slot).is_some() || self.open.contains_key(&slot)
    }

    /// Whether a key fires, or its partial finding does while its last cut is not whole.
    pub fn is_firing(&self, slot: Slot) -> bool {
        self.watches.get(slot).is_some_and(Watch::is_firing)
    }

    /// Whether a key has an incident or may have one, so that the limit in force is `recover_at`.
    pub fn must_recover(&self, slot: Slot) -> bool {
        self.watches.get(slot).is_some_and(|watch| watch.alert.must_recover())
    }

    /// Whether a key has no incident, and waits for none.
    pub fn is_calm(&self, slot: Slot) -> bool {
        self.watches.get(slot).is_none_or(|watch| watch.alert.is_calm())
    }

    /// Whether a key's last cut is whole, with nothing in doubt since.
    pub fn is_whole(&self, slot: Slot) -> bool {
        self.watches.get(slot).is_some_and(|watch| watch.flaw.is_none() && watch.last_cut().is_some())
    }

    /// The keys that a round may give as [still across](Round::still_across). Those with a partial finding need their sums,
    /// unless the round `lacks_sites` too.
    pub fn steady(&self, lacks_sites: bool) -> FixedBitSet {
        let mut steady = self.watches.steady().clone();
        let flawed = self.marked(Mark::Flawed).take_while(|_| !lacks_sites).map(|(slot, _)| slot);
        steady.difference_with(&flawed.chain(self.open()).collect());
        steady
    }

    /// Whether these include every key that clients hold to be across.
    pub fn all_across_are_among(&self, slots: &FixedBitSet) -> bool {
        self.watches.slots(Mark::ShownAcross).is_subset(slots)
    }

    /// Whether a key's incident waits for a cut to be restated on.
    pub fn is_to_be_restated(&self, slot: Slot) -> bool {
        self.watches.get(slot).is_some_and(Watch::is_to_be_restated)
    }

    /// Whether a key fires, and a proof that it is across would do in place of a cut.
    pub fn may_fire_on_floors(&self, slot: Slot) -> bool {
        self.watches.get(slot).is_some_and(Watch::may_fire_on_floors)
    }

    /// Whether a calm key lacks only a whole cut to be SAFE, and is settled at the judged tick `due`.
    pub fn may_rest_on_floors(&self, slot: Slot, due: Tick) -> bool {
        let lacks_cut = |watch: &Watch| watch.flaw.is_some() && watch.alert.is_calm();
        self.watches.get(slot).is_some_and(lacks_cut) && self.settled_through(slot) >= due
    }

    /// Whether a key's next change takes a wait, so that it matters on which side it was at earlier ticks.
    pub fn must_wait(&self, slot: Slot) -> bool {
        let watch = self.watches.get(slot);
        watch.map_or(self.rule.for_ms > 0, |watch| watch.alert.must_wait())
    }

    /// The last ticks that kept a key's waits going.
    pub fn waits_seen(&self, slot: Slot) -> impl Iterator<Item = Tick> {
        self.watches.get(slot).into_iter().flat_map(|watch| watch.alert.waits_seen())
    }

    pub fn open(&self) -> impl ExactSizeIterator<Item = Slot> {
        self.open.keys().copied()
    }

    /// The open keys for which some site had no room, with the site that is named for each.
    pub fn given_up(&self) -> impl Iterator<Item = (Slot, SiteId)> {
        self.open.iter().filter_map(|(slot, open)| Some((*slot, open.given_up?)))
    }

    /// Whether a key is one of those.
    pub fn is_given_up(&self, slot: Slot) -> bool {
        self.open.get(&slot).is_some_and(|open| open.given_up.is_some())
    }

    /// The last tick at which a key was proved or cut.
    pub fn settled_through(&self, slot: Slot) -> Tick {
        self.open.get(&slot).map_or(self.tick, |open| open.settled)
    }

    /// Whether some open key must be cut once the round at `tick` has closed.
    pub fn is_any_due_at(&self, tick: Tick) -> bool {
        self.due_at(tick).next().is_some()
    }

    /// Not even a calm key of a slow rule may wait, though it cannot fire yet. Its wait must start at the tick at which it
    /// crossed, and the sums of that tick are lost once any one site restarts or goes missing.
    /// See `a_long_for_over_many_keys_ends_on_time_although_another_site_restarts`.
    fn due_at(&self, tick: Tick) -> impl Iterator<Item = &Open> {
        let is_due =
            move |slot: Slot, open: &Open| tick >= self.cadence.next(open.settled) || self.has_alert(slot);
        self.open.iter().filter(move |(slot, open)| is_due(**slot, open)).map(|(_, open)| open)
    }
}

/// What the kernel does with them.
impl Keys {
    pub(super) fn new(limits: Limits, lease_ms: u64, cadence: Cadence) -> Self {
        let (watches, open, tick, settled, unseen) = Default::default();
        Self {
            rule: limits.rule().clone(),
            rules: KeyRules::new(limits),
            lease_ms,
            cadence,
            watches,
            open,
            met: (0, 0),
            tick,
            settled,
            unseen,
        }
    }

    /// Starts to watch a key, from the state that the store holds for it if it is not being watched yet.
    pub(super) fn watch(&mut self, slot: Slot, saved: Option<AlertState>) -> WatchMut<'_> {
        self.watches.get_or_insert(slot, || {
            Watch::new(self.rules.of(slot), self.lease_ms, self.cadence.interval, saved)
        })
    }

    /// Has workers change the watches of many keys, as [`Watches::change_each`] does. A key that is not being watched yet
    /// starts from the state that is `saved` for it.
    pub(super) fn watch_each<T: Send, Found: Default + Send>(
        &mut self,
        workers: Workers,
        items: Vec<(Slot, T)>,
        saved: impl Fn(&mut T) -> Option<AlertState> + Sync,
        change: impl Fn(&mut Found, (Slot, &Rule), &mut Watch, T) -> bool + Sync,
    ) -> Vec<Found> {
        let Self { watches, rules, lease_ms, cadence, .. } = self;
        watches.change_each(
            workers,
            items,
            |slot, item| Watch::new(rules.of(slot), *lease_ms, cadence.interval, saved(item)),
            |found, slot, watch, item| change(found, (slot, rules.of(slot)), watch, item),
        )
    }

    /// The tick of the last round of all keys.
    pub(in crate::monitor) fn round(&self) -> Tick {
        self.tick
    }

    /// How many sites a key's incident waits for.
    pub(super) fn holders(&self, slot: Slot) -> usize {
        self.watches.get(slot).map_or(0, |watch| watch.alert.awaited().len())
    }

    /// A key's watch, if it has an alert.
    pub(super) fn alert(&self, slot: Slot) -> Option<&Watch> {
        self.watches.get(slot).filter(|_| self.has_alert(slot))
    }

    /// The keys that have an alert.
    pub(super) fn alerts(&self) -> impl Iterator<Item = (Slot, &Watch)> {
        self.alerts_from(0)
    }

    /// Those, and the keys that have only just lost theirs.
    pub(super) fn watches(&self) -> impl Iterator<Item = (Slot, &Watch)> {
        self.watches.from(0)
    }

    /// The keys from `first` on that have an alert.
    pub(super) fn alerts_from(&self, first: Slot) -> impl Iterator<Item = (Slot, &Watch)> {
        self.watches.alerts_from(first).filter_map(|slot| Some((slot, self.watches.get(slot)?)))
    }

    /// The keys from `first` on whose incidents are going on.
    pub(super) fn open_incidents_from(&self, first: Slot) -> impl Iterator<Item = Slot> {
        self.watches.from(first).filter(|(_, watch)| watch.alert.is_open()).map(|(slot, _)| slot)
    }

    pub(super) fn any(&self, mark: Mark) -> bool {
        self.watches.any(mark)
    }

    pub(super) fn marked(&self, mark: Mark) -> impl Iterator<Item = (Slot, &Watch)> {
        self.watches.marked(mark)
    }

    pub(super) fn change_all(&mut self, change: impl FnMut(Slot, &mut Watch)) {
        self.watches.change_all(change);
    }

    pub(super) fn watches_mut(&mut self) -> &mut Watches {
        &mut self.watches
    }

    /// Moves on to a round of all keys at `tick`. The one before it was at `settled`.
    pub(super) fn advance(&mut self, settled: Tick, tick: Tick) {
        (self.settled, self.tick) = (settled, tick);
        // An idle key is kept until now, so that no older finding can follow the cut that made it so. And its state must
        // have left the store.
        self.watches.drop_idle(|watch| watch.judged < tick && !watch.alert.is_saved());
        self.rules.forget_before(settled - self.cadence.past * self.cadence.interval);
        self.rules.keep(|slot| self.watches.get(slot).is_some());
    }

    /// Lets go of the keys that have lingered for longer than a restart takes, or beyond as many as a site may watch. Some
    /// site may always be missing. Such a key then has its rule's status, like any calm one.
    pub(super) fn limit_lingering(&mut self) {
        let is_over = |(nth, (_, watch)): &(usize, (Slot, &Watch))| {
            *nth >= self.rule.key_limits.max_groups
                || watch.lingers_since().is_some_and(|it| self.tick >= it + ABSENCE_TICKS)
        };
        for slot in Vec::from_iter(
            self.marked(Mark::Lingering).enumerate().filter(is_over).map(|(_, (slot, _))| slot),
        ) {
            self.watch(slot, None).owes_status = false;
        }
    }

    /// A key's waits keep up with the others' if they have gone on through this tick. An open key has until the next round.
    pub(super) fn kept_up_at(&self, slot: Slot) -> Tick {
        self.tick - if self.open.contains_key(&slot) { self.cadence.interval } else { 0 }
    }

    /// Has the waits stored again that no longer do.
    pub(super) fn touch_lagging_waits(&mut self) {
        for &slot in self.open.keys() {
            let through = self.watches.get(slot).and_then(|watch| watch.alert.kept_up_through());
            if through.is_some_and(|tick| tick < self.kept_up_at(slot)) {
                self.watches.get_mut(slot);
            }
        }
    }

    /// The last round through which all of those that keep up have gone on, if there are any.
    pub(super) fn waits_through(&self) -> Option<Tick> {
        (self.rule.for_ms > 0 || self.rule.keep_firing_for_ms > 0).then_some(())?;
        Some(self.watches().filter_map(|(_, watch)| watch.alert.kept_up_through()).min()?.min(self.tick))
    }

    /// The first round is at the end of these ticks. A key that then begins a wait is asked for at all of them.
    pub(super) fn look_back(&mut self, unseen: Range<Tick>) {
        self.unseen = unseen;
    }

    /// Takes in what a round says of the keys that it does not list, and of those that have returned.
    pub(super) fn begin(&mut self, round: &mut Round, basis: &Basis, met: Option<u64>) {
        if round.is_of_all_keys {
            self.met = (self.met.1, met.unwrap_or(self.met.1));
            assert!(round.findings.is_sorted_by(|a, b| a.0 < b.0), "a round lists each key once, in order");
            round.still_across.intersect_with(self.watches.steady());
            let is_listed = |slot: &Slot| {
                round.still_across.contains(*slot)
                    || round.findings.binary_search_by_key(slot, |(slot, _)| *slot).is_ok()
            };
            // The rest are proved not to be across. That settles a calm key, and keeps a wait to recover going unless that
            // goes by another limit or the key may have been left out. Any other alert needs a cut.
            let is_sound =
                !self.rule.may_recover_elsewhere() && basis.flaw.is_none() && round.unwatched.is_none();
            let mut alerts: Vec<Slot> = self.watches.alerts_from(0).filter(|slot| !is_listed(slot)).collect();
            alerts.retain(|&slot| {
                let is_waiting = self.watches.get(slot).and_then(Watch::wait_ends) > Some(round.tick);
                let may_go_on = is_sound
                    && self.is_whole(slot)
                    && self.is_firing(slot)
                    && is_waiting
                    && !self.is_to_be_restated(slot);
                !(may_go_on
                    && !self.lacks_past(slot, round.tick, false)
                    && self.watch(slot, None).take_proof(basis, false))
            });
            self.open.retain(|slot, _| is_listed(slot) || alerts.binary_search(slot).is_ok());
            alerts.into_iter().for_each(|slot| self.leave_open(slot, round.has_other_sites));
        }
        self.take_returned(round);
    }

    pub(super) fn take_returned(&mut self, round: &mut Round) {
        for (slot, site) in round.returned.drain(..) {
            let open = Open { settled: self.settled, given_up: None, met: self.met.0 };
            self.open.entry(slot).or_insert(open).given_up = Some(site);
            self.watches
                .get_mut(slot)
                .filter(|watch| !watch.is_judged)
                .into_iter()
                .for_each(|mut it| it.give_up(site));
        }
    }

    /// Whether a key went unsettled at some judged tick before this one, and a wait may hang on that.
    fn lacks_past(&self, slot: Slot, tick: Tick, across: bool) -> bool {
        self.first_wanted(slot) < tick && (across || self.waits_seen(slot).next().is_some())
    }

    /// The first judged tick at which a key's sums are needed.
    fn first_wanted(&self, slot: Slot) -> Tick {
        let watch = self.watches.get(slot);
        let settled = self.open.get(&slot).map_or(self.settled, |open| open.settled);
        let settled = if settled < self.unseen.end { settled.min(self.unseen.start - 1) } else { settled };
        let settled = match watch {
            // A wait that has been handed over needs every tick since its last, even those at which no new one could start.
            Some(watch) if !watch.is_judged && watch.alert.waits_seen().next().is_some() => watch.judged,
            _ => settled.max(watch.map_or(Tick(0), |watch| watch.judged)),
        };
        if self.must_wait(slot) { self.cadence.next(settled).min(self.tick) } else { self.tick }
    }

    /// Notes that a key is not settled at the latest round, unless it has been cut at that tick or since.
    fn leave_open(&mut self, slot: Slot, has_other_sites: bool) {
        let judged = self.watches.get(slot).filter(|watch| watch.is_judged).map(|watch| watch.judged);
        if judged < Some(self.tick) || (judged == Some(self.tick) && has_other_sites) {
            // A cut may come after the next round has left its key open, and still settles it through its own tick.
            let open = self.open.entry(slot).or_insert(Open {
                settled: self.settled,
                given_up: None,
                met: self.met.0,
            });
            open.settled = open.settled.max(judged.filter(|judged| *judged < self.tick).unwrap_or_default());
        }
    }

    /// Every open key.
    pub(super) fn wanted(&self) -> Vec<Wanted> {
        self.open().map(|slot| (slot, self.first_wanted(slot))).collect()
    }

    /// The keys that are not open and are waiting to start or stop firing, with the first tick at which
    /// they can, if that is no later than `through`.
    ///
    /// A wait that has ended since the latest round, under another leader or other rules, is among them. The sites still
    /// have that tick. See `a_new_leader_does_not_go_back_to_the_beat_before_a_key_fired`.
    pub(in crate::monitor) fn wait_ends(&self, through: Tick) -> impl Iterator<Item = (Slot, Tick)> {
        let waiting = self.watches.next_cuts().take_while(move |(_, end)| *end <= through);
        let ended = self.marked(Mark::Unjudged).map(|(slot, watch)| (slot, watch.judged));
        (waiting.filter(|(slot, _)| !self.open.contains_key(slot)))
            .chain(ended.filter(move |(_, end)| self.tick < *end && *end <= through))
    }

    /// The first tick at which to cut one of those. A key that has found room is UNCERTAIN until its wait ends, so that cut
    /// is not left to the next heartbeat.
    pub(super) fn first_wait_end(&self) -> Option<Tick> {
        let can_end = |slot: &Slot| !self.open.contains_key(slot);
        let waiting = self.watches.next_cuts().find(|(slot, _)| can_end(slot));
        let ended = self.marked(Mark::Unjudged).map(|(slot, watch)| (slot, watch.judged));
        let unwatched =
            self.marked(Mark::Unwatched).filter(|(slot, it)| can_end(slot) && it.last_cut().is_some());
        let ends = (waiting.into_iter().chain(ended.filter(|(_, end)| self.tick < *end)))
            .chain(unwatched.filter_map(|(slot, watch)| Some((slot, watch.wait_ends()?))));
        ends.map(|(slot, end)| if self.has_found_room(slot) { end } else { self.cadence.cut_for(end) }).min()
    }

    /// The keys that are not SAFE for lack of room, now or when their waits began, with the site that is named for each.
    pub(super) fn unwatched(&self) -> impl Iterator<Item = (Slot, SiteId)> {
        self.given_up()
            .chain(self.marked(Mark::Unwatched).filter_map(|(slot, watch)| Some((slot, watch.unwatched()?))))
    }

    /// Whether a key is watched now, and is not SAFE only because it was not when its wait began.
    fn has_found_room(&self, slot: Slot) -> bool {
        self.watches.get(slot).is_some_and(|watch| watch.flaw.is_none() && watch.unwatched().is_some())
    }

    /// The last tick at which every key that is watched was proved or cut.
    pub(super) fn all_settled_through(&self) -> Option<Tick> {
        self.open.values().filter(|open| open.given_up.is_none()).map(|open| open.settled).min()
    }

    /// The last absence that every key which is watched has been judged without. See [`Self::met`].
    pub(super) fn all_met(&self) -> u64 {
        self.open
            .values()
            .filter(|open| open.given_up.is_none())
            .map(|open| open.met)
            .fold(self.met.1, u64::min)
    }

    /// Whether every key has been proved or cut at `tick` or since, unless it is given up.
    pub(super) fn are_settled_at(&self, tick: Tick) -> bool {
        self.due_at(self.tick).all(|open| open.given_up.is_some() || open.settled >= tick)
            && !self.any(Mark::Unjudged)
    }

    /// The last tick at which no key can have been due to change its status. A key that is served as UNCERTAIN claims
    /// nothing, and does not count. `are_certain` says how keys that have no status of their own are served.
    pub(super) fn all_right_through(&self, are_certain: bool) -> Option<Tick> {
        let is_certain = |slot: &Slot| {
            let shown =
                self.watches.get(*slot).filter(|watch| watch.owes_status).and_then(|watch| watch.shown.gist);
            shown.map_or(are_certain, |shown| !shown.is_uncertain())
        };
        let watched = self.open.iter().filter(|(slot, open)| open.given_up.is_none() && is_certain(slot));
        // A wait starts at a judged tick, and the value may have crossed just after the one before.
        let waits = self.watches.wait_ends().find(|(slot, _)| is_certain(slot));
        let waits = waits.map(|(_, end)| end - self.cadence.interval).into_iter();
        watched.map(|(slot, open)| self.right_through(*slot, open)).chain(waits).min()
    }

    /// The last tick at which an open key cannot have been due to change its status.
    fn right_through(&self, slot: Slot, open: &Open) -> Tick {
        let wait = (self.rule.for_ms / TICK_MS).min(self.cadence.backlog_ticks());
        open.settled + if self.has_alert(slot) { 0 } else { wait }
    }
}
