//! Which keys a flood has left unwatched, so that a replica can still answer SAFE for the others.

use std::collections::BTreeSet;

use super::Monitor;
use super::prover::KeyedProver;
use super::watches::Mark;
use super::{Keys, Prover};
use crate::{KeySet, SiteId};

impl Keys {
    /// The keys in these sets, together with those that the kernel does not watch.
    pub(in crate::monitor) fn and_unwatched(
        &self,
        sets: &[&KeySet],
        prover: &(impl Prover + ?Sized),
    ) -> KeySet {
        let names = self.unwatched().filter_map(|(slot, _)| prover.key(slot));
        let own = KeySet::of(names.map(|key| KeySet::hash(key.as_bytes())));
        KeySet::union(sets.iter().copied().chain([&own]))
    }
}

impl<P: KeyedProver> Monitor<P> {
    /// Goes on from the keys that were not watched before an edit or a takeover, if those are known.
    pub fn keep_unwatched_keys(&mut self, keys: Option<KeySet>, site: Option<SiteId>) {
        let left_out = self.prover.left_out_mut();
        (left_out.keys, left_out.site) = (keys, site.or(left_out.site));
    }

    /// These sites had no room for those.
    pub fn keep_crowded_sites(&mut self, sites: impl IntoIterator<Item = SiteId>) {
        self.prover.left_out_mut().crowded.extend(sites);
    }

    /// The sites that must all be in one round before its keys are taken to have room, if those are known.
    pub fn crowded_sites(&self) -> &BTreeSet<SiteId> {
        &self.prover.left_out().crowded
    }

    /// The keys that are not watched, if they are known, apart from those that are too long.
    pub fn unwatched_keys(&self) -> Option<KeySet> {
        Some(self.keys.and_unwatched(&[self.prover.left_out().keys.as_ref()?], &self.prover))
    }

    /// Whether there may be any such key whose stored state does not say so.
    pub fn may_have_unwatched_keys(&self) -> bool {
        self.prover.left_out().keys != Some(KeySet::empty())
            || self.keys.given_up().next().is_some()
            || self.keys.marked(Mark::Unwatched).any(|(_, it)| it.crowded_site().is_some())
    }

    /// Whether all other keys are watched, and nothing else is in doubt. While the past is unknown, any key may have fired.
    /// See `the_view_vouches_for_no_key_while_the_past_of_a_rule_that_was_applied_again_is_unknown`.
    pub fn doubts_only_some_keys(&self) -> bool {
        let is_whole = self.summary.as_ref().is_some_and(|summary| summary.is_whole) && self.flaw().is_none();
        is_whole
            && self.blindness.is_none()
            && self.past.cause().is_none()
            && self.prover.left_out().keys.is_some()
    }
}
