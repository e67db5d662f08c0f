//! For how long a monitor's statuses may be served: until the deadline of the first change that can have come due unseen.

use std::ops::RangeInclusive;

use serde::Serialize;

use super::prover::KeyedProver;
use super::watches::Mark;
use super::{Cover, Monitor, Prover, Validity};
use crate::monitor::scope::Scope;
use crate::{Now, SiteId, TICK_MS, Tick};

/// Judged ticks that a late leader has passed and that sites no longer have, with the first that they still do. A wait that
/// begins at the last of these may truly have begun at the first.
pub(super) type LostTicks = RangeInclusive<Tick>;

impl<P: Prover + ?Sized> Monitor<P> {
    pub(super) fn validity_under(&self, cover: &Cover) -> Validity {
        let is_whole = self.summary.as_ref().is_some_and(|summary| summary.is_whole);
        let of_keys =
            self.keys.all_right_through(is_whole).into_iter().chain(self.late_waits_right_through());
        let right_through = of_keys.fold(cover.tick + self.ticks_of_grace(), Tick::min);
        let until_unix_ms = right_through.end_ms() + self.subject.cadence.deadline_ms;
        Validity { until_unix_ms, checked_through: cover.tick }
    }

    /// For how long after a whole round of a slow keyed rule no key that has yet to begin a wait can end one. A round may
    /// close ahead of some replies, so a key may have crossed a round earlier.
    pub(super) fn ticks_of_grace(&self) -> u64 {
        let (rule, cadence) = (self.rule(), self.subject.cadence);
        let is_certain =
            self.summary.as_ref().is_some_and(|it| it.is_whole && it.reason.is_none() && !it.lacks_keys);
        let grace =
            |wait_ms: u64| (wait_ms / TICK_MS).min(cadence.backlog_ticks()).saturating_sub(cadence.interval);
        // The next round may be long in coming, but no key can recover at its tick if all are proved to be across there.
        let is_proved = self.still_across_at == Some(self.keys.round() + cadence.interval);
        let of_recovery = grace(rule.keep_firing_for_ms).max(if is_proved { cadence.interval } else { 0 });
        let ticks =
            grace(rule.for_ms).min(if self.keys.any(Mark::ShownAcross) { of_recovery } else { u64::MAX });
        if is_certain && self.past.cause().is_none() { ticks } else { 0 }
    }

    /// A round of all keys at `tick` follows one at `last`.
    pub(super) fn note_lost_ticks(&mut self, now: Now, last: Tick, tick: Tick) {
        let (rule, cadence) = (self.subject.names.rule(), self.subject.cadence);
        let longest_wait = rule.for_ms.max(rule.keep_firing_for_ms).div_ceil(TICK_MS);
        self.lost_ticks.retain(|lost| last < *lost.end() + longest_wait);
        let oldest_kept = (cadence.judged_at(now.tick() - 1) - cadence.past * cadence.interval).min(tick);
        if rule.is_keyed() && cadence.next(last) < oldest_kept {
            self.lost_ticks.push(cadence.next(last)..=oldest_kept);
        }
    }

    /// The last tick at which no wait that began late can have been due to end. Only waits that end soon can matter.
    pub(super) fn late_waits_right_through(&self) -> Option<Tick> {
        let length = |lost: &LostTicks| lost.end().since(*lost.start()) + self.subject.cadence.interval;
        let soon = self.keys.round() + self.ticks_of_grace() + self.lost_ticks.iter().map(length).max()?;
        let if_late = |(slot, end): (_, Tick)| {
            let wait_ms = if self.keys.must_recover(slot) {
                self.rule().keep_firing_for_ms
            } else {
                self.rule().for_ms
            };
            let since = end - wait_ms.div_ceil(TICK_MS);
            let lost = self.lost_ticks.get(self.lost_ticks.partition_point(|lost| *lost.end() < since))?;
            lost.contains(&since).then(|| end - length(&(*lost.start()..=since)))
        };
        self.keys.wait_ends(soon).filter_map(if_late).min()
    }
}

/// What a takeover needs. See [`Handover`](crate::Handover).
impl<P: Prover + ?Sized> Monitor<P> {
    /// Its validity, if no report that is on its way can shorten that. A round may close on the silence of sites, so it is
    /// final only if it is a cut, or the prover `has_read_all` that any site can have to say of its tick.
    pub(in crate::monitor) fn validity_if_final(
        &self,
        has_read_all: impl Fn(Tick) -> bool,
    ) -> Option<Validity> {
        let cover = self.cover.as_ref().filter(|cover| cover.first.is_none() && !self.is_interrupted())?;
        let is_final = || cover.cut.is_some() || (!self.holds_round() && has_read_all(cover.tick));
        self.validity.filter(|it| it.checked_through == cover.tick && is_final())
    }

    /// Whether every one of its sites counts, and nothing keeps a key from being SAFE.
    pub fn is_free_of_doubt(&self, now: Now, scope: &Scope) -> bool {
        self.doubts_in(now.tick() - 1, scope) == (None, None) && scope.excluded.is_empty()
    }

    /// Whether it could now say SAFE or FIRING of some key.
    pub fn may_be_certain(&self, now: Now, scope: &Scope) -> bool {
        self.has_begun() && self.doubts_in(now.tick() - 1, scope).0.is_none()
    }
}

impl<P: KeyedProver> Monitor<P> {
    /// Its validity, once each site has spoken of the round's tick, or has been `heard_through` it with nothing left unread.
    pub fn final_validity(&self, heard_through: impl Fn(SiteId) -> Option<Tick>) -> Option<Validity> {
        self.validity_if_final(|tick| self.prover.has_read_all(tick, &heard_through))
    }

    /// All that its statuses rest on, beside the sums and the sites' processes. There is none while it cannot tell which
    /// keys are watched, or what became of them.
    pub fn circumstances(&self, now: Now, scope: &Scope) -> Option<impl Serialize + use<P>> {
        let is_blind = self.crowded_site(scope).is_some() || self.may_have_unwatched_keys();
        let reasons = Vec::from_iter(scope.reasons(self.index(), self.rule()));
        (!is_blind && self.past.cause().is_none() && !scope.is_time_presumed)
            .then(|| (self.doubts_in(now.tick() - 1, scope), reasons, scope.excluded.clone()))
    }
}
