//! Telling the store and clients what has changed for single keys.

use std::cell::LazyCell;

use super::KEY_COST;
use super::Validity;
use super::watch::Watch;
use super::{Changes, Monitor, Prover, Scope, Slot, lacks_sums};
use crate::timing::{BEAT_TICKS, PATIENCE_MS};
use crate::{Now, Reason, Status, TICK_MS};

/// The statuses wait no longer than this for a cut that is not void: the longest beat, and a query.
const MAX_HOLD_MS: u64 = BEAT_TICKS * TICK_MS + 2 * PATIENCE_MS;

/// A slice of so many keys has as many movers as one cut gets.
const EXPLAINED_KEYS: usize = 1_024;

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
        let touched = self.keys.watches_mut().take_touched().into_iter();
        Publishing { touched, can_wait: self.can_wait(now), has_explained: false }
    }

    /// Publishes the next of those, until the step's cost comes to `end`. True if they were the last.
    pub(super) fn publish(
        &mut self,
        now: Now,
        (progress, end): (&mut Publishing, usize),
        scope: &Scope,
        changes: &mut Changes,
    ) -> bool {
        let can_wait = progress.can_wait;
        let is_held = |watch: &Watch| can_wait && lacks_sums(&watch.flaw) && watch.last_cut().is_none();
        let (names, round, watches) = (&self.subject.names, self.keys.round(), self.keys.watches_mut());
        let (mut touched, mut statuses) = (Vec::new(), Vec::new());
        while changes.cost < end
            && let Some(slot) = progress.touched.next()
        {
            touched.push(slot);
            changes.cost += 1;
            let Some(mut watch) = watches.publishing(slot).filter(|watch| !is_held(watch)) else { continue };
            if let Some(verdict) = watch.publish(names.rule(), self.blindness.as_ref(), scope) {
                let is_certain = !matches!(verdict.status, Status::Uncertain { .. });
                assert!(
                    !is_certain || (self.doubt.is_none() && scope.missing.is_empty()),
                    "a site is in doubt"
                );
                statuses.push((slot, verdict));
                changes.cost += KEY_COST;
            }
        }
        let decisions = statuses.iter_mut().filter_map(|(slot, it)| Some((*slot, it.status.decision_mut()?)));
        let has_explained =
            self.prover.explain(decisions.filter(|_| !progress.has_explained).collect(), scope);
        progress.has_explained |= has_explained && self.prover.slice() >= EXPLAINED_KEYS;
        for (slot, decision) in statuses
            .iter()
            .filter_map(|(slot, it)| Some((*slot, it.status.decision().filter(|it| it.across)?)))
        {
            watches.publishing(slot).into_iter().for_each(|mut watch| watch.note_movers(&decision.movers));
        }
        let mut statuses = statuses.into_iter().peekable();
        changes.statuses.reserve(statuses.len());
        for slot in touched {
            let id = LazyCell::new(|| names.id_of(self.prover.key(slot)));
            if let Some((_, verdict)) = statuses.next_if(|(of, _)| *of == slot) {
                changes.statuses.extend(Option::clone(&id).map(|id| (id, verdict)));
            }
            let kept_up_at = self.keys.kept_up_at(slot).max(self.subject.waits_through.unwrap_or_default());
            let Some(mut watch) = self.keys.watches_mut().publishing(slot) else { continue };
            // The state of a key that was cut since the last round depends on when the next comes.
            if is_held(&watch) || watch.judged > round {
                watch.keep_touched();
            }
            if !is_held(&watch)
                && let Some(state) = watch.take_state(names.rule(), round, kept_up_at)
            {
                // A wait that only goes on is no news.
                if state
                    .as_ref()
                    .is_none_or(|it| it.waits_through().is_none() || it.pending_since() >= Some(round))
                {
                    let rounds = if names.rule().is_keyed() { 2 } else { 0 };
                    self.absences.words.note_change(round + rounds * self.subject.cadence.interval);
                }
                changes.states.extend(Option::clone(&id).map(|id| (id, state)));
            }
        }
        if progress.touched.len() > 0 {
            return false;
        }
        let is_held = can_wait && lacks_sums(&self.flaw());
        self.held_since_ms = self.held_since_ms.or(Some(now.steady_ms)).filter(|_| is_held);
        self.subject.waits_through =
            self.keys.waits_through().map(|it| it.max(self.subject.waits_through.unwrap_or_default()));
        self.summarize(scope);
        true
    }
}
