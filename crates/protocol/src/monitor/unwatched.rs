//! Which keys a flood has left unwatched, so that a replica can still answer SAFE for the others.

use super::ledger::LedgerMonitor;
use super::left_out::LeftOut;
use super::{Keys, Prover};
use crate::{KeySet, SiteId};

impl Keys {
    /// The keys in these sets, together with those that the kernel does not watch.
    pub(super) fn and_unwatched(&self, sets: &[&KeySet], prover: &(impl Prover + ?Sized)) -> KeySet {
        let names = self.unwatched().filter_map(|(slot, _)| prover.key(slot));
        let own = KeySet::of(names.map(|key| KeySet::hash(key.as_bytes())));
        KeySet::union(sets.iter().copied().chain([&own]))
    }
}

impl LedgerMonitor {
    /// Goes on from the keys that were not watched before an edit or a takeover, if those are known.
    pub fn keep_unwatched_keys(&mut self, keys: Option<KeySet>, site: Option<SiteId>) {
        let left_out = &mut self.prover.left_out;
        *left_out = LeftOut { keys, site: site.or(left_out.site) };
    }

    /// The keys that are not watched, if they are known, apart from those that are too long.
    pub fn unwatched_keys(&self) -> Option<KeySet> {
        Some(self.keys.and_unwatched(&[self.prover.left_out.keys.as_ref()?], &self.prover))
    }

    /// Whether there may be any such key.
    pub fn may_have_unwatched_keys(&self) -> bool {
        self.prover.left_out.keys != Some(KeySet::empty()) || self.keys.unwatched().next().is_some()
    }

    /// Whether all other keys are watched, and nothing else is in doubt. While the past is unknown, any key may have fired.
    /// See `the_view_vouches_for_no_key_while_the_past_of_a_rule_that_was_applied_again_is_unknown`.
    pub fn doubts_only_some_keys(&self) -> bool {
        let is_whole = self.summary.as_ref().is_some_and(|summary| summary.is_whole) && self.flaw().is_none();
        is_whole
            && self.blindness.is_none()
            && self.past.cause().is_none()
            && self.prover.left_out.keys.is_some()
    }
}
