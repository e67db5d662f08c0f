//! Taking over the stored alerts. After a storm they are too many for one step.

use std::sync::Arc;

use safezone_rules::{GroupKey, Rule};

use super::{KEY_COST, Monitor, Prover, Slot};
use crate::store::{AlertState, Alerts, Inheritance, OfGroup, StateRow};
use crate::{AlertId, Tick};

/// The stored states that a monitor goes on from.
#[derive(Clone, Debug)]
pub(super) struct Seeds {
    /// The first that it has yet to look at.
    pub next: AlertId,
    /// The last tick that had ended when it started.
    pub ended: Tick,
    /// See [`Monitor::doubt_waits`].
    pub are_waits_doubted: bool,
    /// The keys' stored changes, if the store is known to have lost none.
    pub changes: Option<Arc<dyn Inheritance>>,
}

impl<P: Prover + ?Sized> Monitor<P> {
    /// Takes over alerts until `cost` comes to `end`. True if none is left.
    pub(super) fn seed(&mut self, saved: &Alerts, seeds: &mut Seeds, cost: &mut usize, end: usize) -> bool {
        let rule = self.rule().clone();
        if !rule.is_keyed() {
            // It always has its one alert.
            let state = self.subject.names.id_of(None).and_then(|id| saved.get(&id));
            self.take_over(None, state, seeds);
            return true;
        }
        for row in saved.from(seeds.next.clone()).take_while(|row| row.rule() == rule.name) {
            if *cost >= end {
                seeds.next = row.id();
                return false;
            }
            *cost += 1;
            if self.subject.names.include(row) {
                let slot = self.take_over(Some(key_of(&rule, row)), row.state(), seeds);
                seeds
                    .changes
                    .iter()
                    .for_each(|changes| self.take_evidence(slot, row, &**changes, seeds.ended));
                *cost += KEY_COST;
            }
        }
        true
    }

    fn take_over(&mut self, key: Option<GroupKey>, mut state: Option<AlertState>, seeds: &Seeds) -> Slot {
        state.iter_mut().zip(self.subject.waits_through).for_each(|(state, tick)| state.catch_up(tick));
        let slot = self.prover.slot_for(key.as_ref());
        let mut watch = self.keys.watch_key(slot, key.as_ref(), state);
        // See the plan `retired-site-ends-an-incident-in-the-past`.
        if key.is_some() {
            let edited = if watch.alert.has_new_limits() { seeds.ended } else { self.subject.watched_since };
            watch.end_nothing_before(edited);
        }
        watch.judged = watch.judged.min(seeds.ended);
        watch.alert.end_future_waits(seeds.ended);
        watch.alert.resume_at(seeds.ended, self.subject.cadence.is_slow);
        if seeds.are_waits_doubted {
            watch.alert.doubt_waits(self.subject.cadence.is_slow);
        }
        slot
    }

    /// Gives a key that fires the cut that it was stored with, so that floors can keep it firing. That cut must be over the
    /// rule's present sites, and from no later than the first round.
    fn take_evidence(&mut self, slot: Slot, row: &StateRow, changes: &dyn Inheritance, ended: Tick) {
        if row.incident().is_none() {
            return;
        }
        let (id, first_round) = (row.id(), self.subject.cadence.judged_at(ended));
        let fits = |cut: &Arc<crate::Cut>| (self.subject.watched_since..=first_round).contains(&cut.tick);
        if let Some((change, cut)) = changes.change_of(&id).zip(changes.cut_of(&id).filter(fits)) {
            let rule = self.keys.rules.of(slot).clone();
            self.keys.watch(slot, None).inherit(&rule, &change, cut, first_round);
        }
    }
}

fn key_of(rule: &Rule, row: &StateRow) -> GroupKey {
    GroupKey::new(
        rule.by.iter().zip(row.labels()).filter_map(|(entry, (_, value))| entry.field().map(|_| value)),
    )
}
