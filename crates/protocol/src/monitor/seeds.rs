//! Taking over the stored alerts. After a storm they are too many for one step.

use safezone_rules::{GroupKey, Rule};

use super::KEY_COST;
use super::{Monitor, Prover};
use crate::store::{AlertState, Alerts, OfGroup, StateRow};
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
                self.take_over(Some(key_of(&rule, row)), row.state(), seeds);
                *cost += KEY_COST;
            }
        }
        true
    }

    fn take_over(&mut self, key: Option<GroupKey>, mut state: Option<AlertState>, seeds: &Seeds) {
        state.iter_mut().zip(self.subject.waits_through).for_each(|(state, tick)| state.catch_up(tick));
        let mut watch = self.keys.watch_key(self.prover.slot_for(key.as_ref()), key.as_ref(), state);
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
    }
}

fn key_of(rule: &Rule, row: &StateRow) -> GroupKey {
    GroupKey::new(
        rule.by.iter().zip(row.labels()).filter_map(|(entry, (_, value))| entry.field().map(|_| value)),
    )
}
