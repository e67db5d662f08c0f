//! Taking over the stored alerts. After a storm they are too many for one step.

use std::sync::Arc;

use fixedbitset::FixedBitSet;
use safezone_rules::{GroupKey, Rule};

use super::watch::Watch;
use super::{KEY_COST, Monitor, Prover, Slot, Subject};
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

/// An alert's state, and its row if it is of a key.
type Seed<'a> = (Option<AlertState>, Option<&'a StateRow>);

impl<P: Prover + ?Sized> Monitor<P> {
    /// Takes over alerts until `cost` comes to `end`. True if none is left.
    pub(super) fn seed(&mut self, saved: &Alerts, seeds: &mut Seeds, cost: &mut usize, end: usize) -> bool {
        let rule = self.rule().clone();
        if !rule.is_keyed() {
            // It always has its one alert.
            let state = self.subject.names.id_of(None).and_then(|id| saved.get(&id));
            let slot = self.slot_for(None);
            self.take_over(vec![(slot, (state, None))], seeds);
            return true;
        }
        let (mut alerts, mut slots, mut next) = (Vec::new(), FixedBitSet::new(), None);
        for row in saved.from(seeds.next.clone()).take_while(|row| row.rule() == rule.name) {
            if *cost >= end {
                next = Some(row.id());
                break;
            }
            *cost += 1;
            if self.subject.names.include(row) {
                let slot = self.slot_for(Some(&key_of(&rule, row)));
                // Two keys with the same id count as one.
                alerts.extend((!slots.contains(slot)).then(|| (slot, (row.state(), Some(row)))));
                slots.grow_and_insert(slot);
                *cost += KEY_COST;
            }
        }
        self.take_over(alerts, seeds);
        next.map(|next| seeds.next = next).is_none()
    }

    fn slot_for(&mut self, key: Option<&GroupKey>) -> Slot {
        let slot = self.prover.slot_for(key);
        self.keys.rules.note(slot, key);
        slot
    }

    fn take_over(&mut self, alerts: Vec<(Slot, Seed<'_>)>, seeds: &Seeds) {
        let subject = &self.subject;
        let saved = |(state, _): &mut Seed<'_>| {
            state.iter_mut().zip(subject.waits_through).for_each(|(state, tick)| state.catch_up(tick));
            state.take()
        };
        self.keys.watch_each(self.prover.workers(), alerts, saved, |(), (_, rule), watch, (_, row)| {
            // An incident does not end at a tick before the edit that changed its sites or its limits.
            if row.is_some() {
                let edited = if watch.alert.has_new_limits() { seeds.ended } else { subject.watched_since };
                watch.end_nothing_before(edited);
            }
            watch.judged = watch.judged.min(seeds.ended);
            watch.alert.end_future_waits(seeds.ended);
            watch.alert.resume_at(seeds.ended, subject.cadence.is_slow);
            if seeds.are_waits_doubted {
                watch.alert.doubt_waits(subject.cadence.is_slow);
            }
            row.into_iter().for_each(|row| take_evidence(watch, (subject, rule), row, seeds));
            true
        });
    }
}

/// Gives a key that fires the cut that it was stored with, so that floors can keep it firing. That cut must be over the
/// rule's present sites, and from no later than the first round.
fn take_evidence(watch: &mut Watch, (subject, rule): (&Subject, &Rule), row: &StateRow, seeds: &Seeds) {
    let Some(changes) = &seeds.changes else { return };
    if row.incident().is_none() {
        return;
    }
    let (id, first_round) = (row.id(), subject.cadence.judged_at(seeds.ended));
    let fits = |cut: &Arc<crate::Cut>| (subject.watched_since..=first_round).contains(&cut.tick);
    if let Some((change, cut)) = changes.change_of(&id).zip(changes.cut_of(&id).filter(fits)) {
        watch.inherit(rule, &change, cut, first_round);
    }
}

fn key_of(rule: &Rule, row: &StateRow) -> GroupKey {
    GroupKey::new(
        rule.by.iter().zip(row.labels()).filter_map(|(entry, (_, value))| entry.field().map(|_| value)),
    )
}
