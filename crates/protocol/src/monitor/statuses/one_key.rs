//! For how long one key's status may be served, whatever becomes of the others.

use safezone_rules::GroupKey;

use super::Monitor;
use super::prover::KeyedProver;
use super::{Slot, Validity};
use crate::monitor::scope::Scope;
use crate::status::Gist;
use crate::{Now, Reason, Tick};

impl<P: KeyedProver> Monitor<P> {
    /// Whether a key is across, and for how long that holds, if it is settled and nothing but missing sites is in doubt.
    /// A site's silence counts only up to when the leader last `read` its messages.
    pub fn validity_of(
        &self,
        now: Now,
        read: Now,
        key: &GroupKey,
        scope: &Scope,
    ) -> Option<(bool, Validity)> {
        let cover = self.cover.as_ref().filter(|cover| cover.first.is_none() && cover.tick < now.tick())?;
        let doubt = (!scope.missing.is_empty()).then_some(Reason::MissingSites);
        let is_plain = self.circumstances(now, scope).is_some()
            && self.doubts_in(now.tick() - 1, scope) == (doubt.clone(), None)
            && !self.interrupted.as_ref().is_some_and(|rest| rest.has_more_to_follow());
        let slot = self.prover.slot_of_key(key).filter(|slot| self.keys.holds(*slot));
        if !is_plain || slot.is_some_and(|slot| self.keys.settled_through(slot) < self.keys.round()) {
            return None;
        }
        let watch = slot.and_then(|slot| self.keys.alert(slot));
        if watch.is_some_and(|watch| !watch.is_judged || watch.flaw != doubt) {
            return None;
        }
        let is_across = watch.and_then(|watch| watch.shown.gist).is_some_and(Gist::is_across);

        // The kernel has had the whole round…
        let is_published = !(self.is_interrupted() || self.owes_publishing || self.held_since_ms.is_some());
        let by_round = (is_published && (&self.doubt, self.flaw()) == (&doubt, doubt.clone()))
            .then(|| (self.right_through(slot, cover.tick), cover.tick));
        // …or the sites' statements about this key are enough by themselves.
        let by_proof = (watch.is_none_or(|watch| watch.is_steady())
            && self.prover.proves(read, key, is_across, scope))
        .then(|| self.prover.unchanged_through(read, key, scope))
        .map(|tick| (tick, tick));
        let (right_through, checked_through) = by_round.max(by_proof)?;
        let until_unix_ms = right_through.end_ms() + self.subject.cadence.deadline_ms;
        Some((is_across, Validity { until_unix_ms, checked_through }))
    }

    /// The last tick at which a key that is settled at the `round` cannot have been due to change its status.
    fn right_through(&self, slot: Option<Slot>, round: Tick) -> Tick {
        let wait_ends = slot.and_then(|slot| self.keys.alert(slot)?.wait_ends());
        let of_wait = wait_ends.into_iter().flat_map(|end| {
            [Some(end - self.subject.cadence.interval), self.late_waits_right_through()].into_iter().flatten()
        });
        of_wait.fold(round + self.ticks_of_grace(), Tick::min)
    }
}
