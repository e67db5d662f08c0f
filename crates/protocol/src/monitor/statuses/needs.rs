//! The cuts that the statuses are waiting for, and asking the prover for them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::prover::Need;
use super::watch::Watch;
use super::watches::Mark;
use super::{Cover, Monitor, Prover};
use crate::monitor::scope::Scope;
use crate::timing::PATIENCE_MS;
use crate::timing::cadence::Cadence;
use crate::{Cut, Now, Tick};

impl<P: Prover + ?Sized> Monitor<P> {
    pub(super) fn find_needs(&self, scope: &Scope) -> Vec<Need> {
        let Some(cover) = &self.cover else { return vec![Need::Whole(Tick(0))] };
        let scope = &*scope.without(self.prover.latecomers());
        if self.subject.limits.lacks_table() {
            return Vec::from_iter(self.keys.is_any_due_at(cover.tick).then_some(Need::Open(cover.tick)));
        }
        let late = self.prover.late_wait_end().filter(|end| self.keys.wait_ends(*end).next().is_some());
        let wait_ends = self.keys.first_wait_end().into_iter().chain(late).min();
        // A cut of no site is a finding only while sites are missing and none is present. A total that fires `below` is across
        // on it, so the floors of those that return would prove that side for ever.
        let is_empty =
            |cut: &Arc<Cut>| cut.inputs.is_empty() && (scope.missing.is_empty() || !scope.present.is_empty());
        // A site that an incident may be waiting for is looked at as it returns.
        let lacks_holder =
            |cut: &Arc<Cut>| !scope.present.iter().all(|site| cut.covers(*site)) && self.keys.any(Mark::Held);
        let lacks_cut = self
            .latest
            .as_ref()
            .and_then(|latest| latest.cut.as_ref())
            .is_none_or(|cut| is_empty(cut) || lacks_holder(cut))
            || self.keys.any(Mark::Unjudged)
            // An older cut that was judged again may have left the one key with none.
            || (!self.rule().is_keyed() && self.keys.alerts().any(|(_, watch)| watch.last_cut().is_none()));
        let is_outdated = (self.flaw().is_some() && self.doubt.is_none())
            || (lacks_cut && !scope.is_filling(self.subject.index) && !scope.has_no_site());
        let whole = is_outdated.then(|| self.next_whole_cut(cover, scope)).flatten().map(Need::Whole);
        let lacks_round = self.inconclusive_cut().is_some_and(|tick| tick < cover.tick);
        let open = (lacks_round || self.keys.is_any_due_at(cover.tick)).then_some(Need::Open(cover.tick));
        [wait_ends.map(Need::WaitEnds), whole, open].into_iter().flatten().collect()
    }

    /// The first tick at which a cut of all alerts would do, unless the open keys must be cut first.
    fn next_whole_cut(&self, cover: &Cover, scope: &Scope) -> Option<Tick> {
        let judged =
            self.keys.alerts().map(|(_, watch)| watch.judged).chain(self.latest.iter().map(|it| it.tick));
        // A cut that was only put off can be had again at once.
        let was_put_off = !scope.missing.is_empty() && self.latest.as_ref().is_some_and(|it| it.is_put_off);
        let from = judged.fold(cover.tick + u64::from(cover.flaw.is_some() && !was_put_off), Tick::max);
        // A cut of a later tick would leave the open keys' earlier ticks unjudged, and a wait may have begun at one.
        let skips_ticks = from > cover.tick
            && self.rule().is_keyed()
            && self.keys.open().any(|slot| self.keys.has_alert(slot) && self.keys.must_wait(slot));
        (!skips_ticks).then_some(from)
    }

    /// True if it has asked for a cut.
    pub(super) fn ask_for_needs(&mut self, now: Now, scope: &Scope) -> bool {
        if self.holds_round() {
            return false;
        }
        let (covered, came_ms) =
            self.cover.as_ref().map(|cover| (cover.tick, cover.came_ms)).unwrap_or_default();
        // The policy has a moment to settle a plain rule more cheaply. Of a keyed one, it has had its turn within the round.
        let is_due = |need: &&Need| match need {
            Need::Open(_) => self.rule().is_keyed() || now.steady_ms > came_ms + PATIENCE_MS,
            Need::WaitEnds(tick) => *tick <= Cadence::horizon(now),
            Need::Whole(_) => true,
        };
        let next = |need: &Need| Some((*need, self.prover.tick_for(now, *need, scope)?));
        let Some((need, tick)) = self.needs.iter().filter(is_due).find_map(next) else { return false };
        let wanted = match need {
            Need::WaitEnds(_) => {
                let due = BTreeSet::from_iter(self.keys.wait_ends(tick).map(|(slot, _)| (slot, tick)));
                due.into_iter().collect()
            }
            Need::Open(_) => self.keys.wanted(),
            Need::Whole(_) => {
                // Those that are whole already are left out, or else a storm would never get past its first query.
                // None can be whole during a doubt, so until each has had a turn, those with any cut are left out.
                let takes_turns = self.doubt.is_some() && self.keys.any(Mark::Unjudged);
                let lacks_cut = |watch: &Watch| {
                    let can_wait = takes_turns
                        || (!scope.missing.is_empty()
                            && watch.may_fire_on_floors()
                            && self.rule().is_keyed());
                    ((watch.flaw.is_some() && !can_wait) || watch.last_cut().is_none())
                        && watch.crowded_site().is_none()
                };
                let alerts = self
                    .keys
                    .alerts()
                    .filter(|(_, watch)| watch.judged <= tick && lacks_cut(watch))
                    .map(|(slot, _)| (slot, tick));
                let open = self.keys.wanted().into_iter().filter(|_| tick == covered);
                BTreeMap::from_iter(alerts.chain(open)).into_iter().collect()
            }
        };
        self.prover.ask(now, tick, wanted, scope);
        true
    }
}
