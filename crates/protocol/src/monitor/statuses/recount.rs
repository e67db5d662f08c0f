//! Rounds whose totals are not yet values. The sites' counts of distinct values add up to more than the fleet's.

use std::any::Any;
use std::collections::BTreeMap;
use std::fmt::Debug;

use safezone_rules::GroupKey;

use super::prover::Round;
use super::{Monitor, Prover, Slot};
use crate::monitor::parts::rows::KeyId;
use crate::monitor::scope::Scope;
use crate::{Now, SiteId, Tick};

/// Stands between a prover and the kernel. It holds one round at a time, until it has the value for each of its totals.
pub(crate) trait Recounter: Any + Debug + Send + Sync {
    /// Holds a round.
    fn begin<'a>(
        &mut self,
        now: Now,
        round: Round,
        scope: &Scope,
        key: &dyn Fn(Slot) -> Option<&'a GroupKey>,
    );

    /// That round, once it has every value.
    fn finish(&mut self, now: Now, scope: &Scope) -> Option<Round>;

    fn holds_round(&self) -> bool;

    /// Whether that round waits only for the leader.
    fn has_work_left(&self) -> bool;

    /// Gives that round up.
    fn take_round(&mut self) -> Option<Round>;

    /// The sites that owe an answer, and since when on the steady clock.
    fn awaited(&self) -> Box<dyn Iterator<Item = (SiteId, u64)> + '_>;

    /// For the keys in these slots, the part of each missing site's count that adds to the others', where that is known.
    fn parts_alone<'a>(
        &self,
        slots: &[Slot],
        name: &dyn Fn(Slot) -> (Option<&'a GroupKey>, KeyId),
    ) -> BTreeMap<(SiteId, KeyId), f64>;

    /// A key's value over some of the sites of the round at `tick`, which it has just finished. `None` if that needed no recount.
    fn value_over(&self, tick: Tick, key: (Slot, Option<&GroupKey>), sites: &[SiteId]) -> Option<u64>;

    fn boxed_clone(&self) -> Box<dyn Recounter>;
}

impl Clone for Box<dyn Recounter> {
    fn clone(&self) -> Self {
        self.boxed_clone()
    }
}

impl<P: Prover + ?Sized> Monitor<P> {
    /// The prover's next round, with the fleet's counts in the place of totals if the rule is a distinct one.
    pub(super) fn round_with_values(&mut self, now: Now, scope: &Scope) -> Option<Round> {
        let Some(recounter) = &mut self.recounter else { return self.prover.round(now, scope, &self.keys) };
        if !recounter.holds_round() {
            let round = self.prover.round(now, scope, &self.keys)?;
            recounter.begin(now, round, scope, &|slot| self.prover.key(slot));
        }
        recounter.finish(now, scope)
    }

    /// See [`Recounter::parts_alone`].
    pub(super) fn parts_alone(&self, slots: &[Slot]) -> BTreeMap<(SiteId, KeyId), f64> {
        let name = |slot| (self.prover.key(slot), self.prover.id_of(slot));
        self.recounter.as_ref().map(|it| it.parts_alone(slots, &name)).unwrap_or_default()
    }

    /// Whether the prover has given a round that the kernel has yet to get.
    pub(super) fn holds_round(&self) -> bool {
        self.recounter.as_ref().is_some_and(|it| it.holds_round())
    }

    /// Whether that round waits only for the leader.
    pub(super) fn has_hashes_left(&self) -> bool {
        self.recounter.as_ref().is_some_and(|it| it.has_work_left())
    }

    /// Drops that round. No later one says which keys it found to have returned.
    pub(super) fn drop_held_round(&mut self) {
        if let Some(mut round) = self.recounter.as_mut().and_then(|it| it.take_round()) {
            self.keys.take_returned(&mut round);
        }
    }

    /// The sites that owe sums or hashes, and since when on the steady clock.
    pub fn awaited(&self) -> impl Iterator<Item = (SiteId, u64)> {
        self.prover.awaited().chain(self.recounter.iter().flat_map(|it| it.awaited()))
    }

    pub(in crate::monitor) fn recounter_mut(&mut self) -> Option<&mut dyn Recounter> {
        self.recounter.as_deref_mut()
    }
}
