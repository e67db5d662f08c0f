//! Telling the store and clients what has changed for single keys.

use super::watch::Watch;
use super::{Changes, KEY_COST, Monitor, Prover, Slot, Validity, lacks_sums};
use crate::monitor::scope::Scope;
use crate::status::Verdict;
use crate::store::{AlertState, OfGroup};
use crate::timing::{BEAT_TICKS, PATIENCE_MS};
use crate::{AlertId, Now, Reason, Status, TICK_MS};

/// The statuses wait no longer than this for a cut that is not void: the longest beat, and a query.
const MAX_HOLD_MS: u64 = BEAT_TICKS * TICK_MS + 2 * PATIENCE_MS;

/// A slice of so many keys has as many movers as one cut gets.
const EXPLAINED_KEYS: usize = 1_024;

/// More keys than this take several commits, and are published in the order of the store's tables. Each commit then changes
/// one narrow part of those. In any other order it would have every replica copy nearly all of them.
const SORTED_KEYS: usize = 1 << 15;

/// All that a key's status depends on besides its own watch. Only when this changes is every key looked at.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Setting {
    blindness: Option<Reason>,
    has_no_site: bool,
    lacks_sites: bool,
    is_time_presumed: bool,
}

impl Setting {
    fn of(blindness: Option<Reason>, scope: &Scope) -> Self {
        let (has_no_site, lacks_sites) = (scope.has_no_site(), !scope.missing.is_empty());
        Self { blindness, has_no_site, lacks_sites, is_time_presumed: scope.is_time_presumed }
    }
}

/// A publication that has begun.
#[derive(Clone, Debug)]
pub(super) struct Publishing {
    /// The keys that it has yet to look at.
    touched: std::vec::IntoIter<Slot>,
    can_wait: bool,
    /// Whether its first keys have got their movers. The others go without.
    has_explained: bool,
}

/// What some keys have to tell.
#[derive(Default)]
struct News {
    statuses: Vec<(AlertId, Verdict)>,
    /// The key of each of those.
    slots: Vec<Slot>,
    states: Vec<(AlertId, Option<AlertState>)>,
    /// Whether some state says more than that a wait goes on.
    has_change: bool,
}

impl<P: Prover + ?Sized> Monitor<P> {
    /// Whether the statuses can wait for the next cut, if the last lacked a site's sums although nothing is in doubt.
    ///
    /// A site that has just returned may have no sums for the last judged tick, and that is no reason to be UNCERTAIN.
    /// The old statuses stand meanwhile, for no longer than they would have.
    /// See `neither_an_edit_of_the_fleet_nor_a_takeover_is_uncertain_after_a_sites_return`.
    pub(super) fn can_wait(&self, now: Now) -> bool {
        let has_time = |validity: Validity| now.unix_ms + PATIENCE_MS < validity.until_unix_ms;
        self.doubt.is_none()
            && self.held_since_ms.is_none_or(|since_ms| now.steady_ms < since_ms + MAX_HOLD_MS)
            && self.summary.as_ref().is_none_or(|old| old.is_whole && self.validity.is_some_and(has_time))
    }

    /// Finds the keys that may have news.
    pub(super) fn begin_publishing(&mut self, now: Now, scope: &Scope) -> Publishing {
        self.review(scope);
        if self.doubt.is_some() && self.rule().is_keyed() {
            self.keys.limit_lingering();
        }
        let setting = Setting::of(self.blindness.clone(), scope);
        if std::mem::replace(&mut self.setting, setting.clone()) != setting {
            self.keys.change_all(|_, _| {});
        }
        self.keys.touch_lagging_waits();
        let mut touched = self.keys.watches_mut().take_touched();
        if touched.len() > SORTED_KEYS {
            let digest = |slot| Some(self.subject.names.id_of(self.prover.key(slot))?.group.digest());
            let with_digests =
                |some: Vec<Slot>| Vec::from_iter(some.into_iter().map(|it| (digest(it).unwrap_or(0), it)));
            let mut sorted = self.prover.workers().map_keys(touched, with_digests).concat();
            sorted.sort_unstable_by_key(|(digest, _)| *digest);
            touched = sorted.into_iter().map(|(_, slot)| slot).collect();
        }
        Publishing { touched: touched.into_iter(), can_wait: self.can_wait(now), has_explained: false }
    }

    /// Publishes the next of those, until the step's cost comes to `end`. True if they were the last.
    pub(super) fn publish(
        &mut self,
        now: Now,
        (progress, end): (&mut Publishing, usize),
        scope: &Scope,
        changes: &mut Changes,
    ) -> bool {
        let (can_wait, first, mut slots) = (progress.can_wait, changes.statuses.len(), Vec::new());
        while changes.cost < end && progress.touched.len() > 0 {
            let some = Vec::from_iter(
                progress.touched.by_ref().take(((end - changes.cost) / (1 + KEY_COST)).max(1)),
            );
            changes.cost += some.len();
            for mut news in self.news_of(some, can_wait, scope) {
                changes.cost += KEY_COST * news.slots.len();
                slots.append(&mut news.slots);
                changes.statuses.append(&mut news.statuses);
                changes.states.append(&mut news.states);
                if news.has_change {
                    let rounds = if self.rule().is_keyed() { 2 } else { 0 };
                    self.unsettled_through = self.keys.round() + rounds * self.subject.cadence.interval;
                    self.absences.words.has_news = true;
                }
            }
        }
        if !progress.has_explained {
            let has_explained = self.explain(&slots, &mut changes.statuses[first..], scope);
            progress.has_explained = has_explained && self.prover.slice() >= EXPLAINED_KEYS;
        }
        if progress.touched.len() > 0 {
            return false;
        }
        let is_held = can_wait && lacks_sums(&self.flaw());
        self.held_since_ms = self.held_since_ms.or(Some(now.steady_ms)).filter(|_| is_held);
        self.subject.waits_through =
            self.keys.waits_through().map(|it| it.max(self.subject.waits_through.unwrap_or_default()));
        self.absences.note_met(self.subject.names.rule(), self.keys.all_met());
        self.summarize(scope);
        true
    }

    /// Has workers find what some keys have to tell clients and the store.
    fn news_of(&mut self, slots: Vec<Slot>, can_wait: bool, scope: &Scope) -> Vec<News> {
        let Self { subject, keys, prover, doubt, blindness, .. } = self;
        let (rule, round, waits_through) = (subject.names.rule(), keys.round(), subject.waits_through);
        let with_tick = |slot| (slot, keys.kept_up_at(slot).max(waits_through.unwrap_or_default()));
        let slots = slots.into_iter().map(with_tick).collect();
        let tell = |news: &mut News, (slot, _): (Slot, &_), watch: &mut Watch, kept_up_at| {
            if can_wait && lacks_sums(&watch.flaw) && watch.last_cut().is_none() {
                return true;
            }
            let verdict = watch.publish(rule, blindness.as_ref(), scope);
            let is_certain =
                verdict.as_ref().is_some_and(|it| !matches!(it.status, Status::Uncertain { .. }));
            assert!(!is_certain || (doubt.is_none() && scope.missing.is_empty()), "a site is in doubt");
            let state = watch.take_state(rule, round, kept_up_at);
            let is_change =
                |it: &AlertState| it.waits_through().is_none() || it.pending_since() >= Some(round);
            news.has_change |= state.as_ref().is_some_and(|state| state.as_ref().is_none_or(is_change));
            if (verdict.is_some() || state.is_some())
                && let Some(id) = subject.names.id_of(prover.key(slot))
            {
                news.states.extend(state.map(|state| (id.clone(), state)));
                news.slots.extend(verdict.is_some().then_some(slot));
                news.statuses.extend(verdict.map(|verdict| (id, verdict)));
            }
            // The state of a key that was cut since the last round depends on when the next comes.
            watch.judged > round
        };
        keys.watch_each(prover.workers(), slots, |_| None, tell)
    }

    /// Adds to the statuses of these keys which sites moved their values. True if it has done so for any.
    fn explain(&mut self, slots: &[Slot], statuses: &mut [(AlertId, Verdict)], scope: &Scope) -> bool {
        let all = slots.iter().zip(&mut *statuses);
        let decisions = all.filter_map(|(slot, (_, it))| Some((*slot, it.status.decision_mut()?)));
        let has_explained = self.prover.explain(decisions.collect(), scope);
        for (slot, (_, verdict)) in slots.iter().zip(statuses) {
            if let Some(found) = verdict.status.decision().filter(|it| it.across && !it.movers.is_empty()) {
                self.keys
                    .watches_mut()
                    .publishing(*slot)
                    .iter_mut()
                    .for_each(|it| it.note_movers(&found.movers));
            }
        }
        has_explained
    }
}
