//! Which keys a flood has left unwatched, so that a replica can still answer SAFE for the others.

use safezone_zones::Side;

use super::{KeyedMonitor, KeyedProver, Slot};
use crate::monitor::prover::{Finding, Prover};
use crate::monitor::{Keys, Scope};
use crate::{KeySet, SiteId};

impl KeyedProver {
    /// The site to name for the keys that a round does not watch, given one that says so itself.
    ///
    /// Only a whole round shows that the keys which the last left out have found room. A slow rule is cut whole long before
    /// that. See `a_key_that_had_no_room_is_not_safe_between_an_edit_and_the_next_heartbeat`.
    pub(super) fn name_unwatched(
        &mut self,
        crowded: Option<SiteId>,
        is_whole: bool,
        scope: &Scope,
    ) -> Option<SiteId> {
        let has_left_out = self.left_out.as_ref().is_some_and(|keys| *keys != KeySet::empty());
        let last = self.crowded_site.filter(|site| scope.members.contains(site));
        let kept = last.or(scope.members.first().copied()).filter(|_| has_left_out && !is_whole);
        self.crowded_site = crowded.or(kept);
        self.crowded_site
    }

    /// Takes in the keys that a round leaves out, and returns the calm ones among its findings that the last round did.
    /// Only those that may be across matter.
    pub(super) fn leave_out(
        &mut self,
        (left_out, is_whole): (KeySet, bool),
        findings: &[(Slot, Finding)],
        keys: &Keys,
    ) -> Vec<(Slot, SiteId)> {
        let before = self.left_out.take().unwrap_or_else(KeySet::empty);
        // A site that is missing says nothing of the keys that it had no room for.
        self.left_out =
            Some(if is_whole { left_out } else { self.and_unwatched(&[&before, &left_out], keys) });
        if before == KeySet::empty() {
            return Vec::new();
        }
        let may_be_across = |finding: &Finding| match finding {
            Finding::Exact(sums, _) => self.rule.condition.judge(sums).side() == Some(Side::Across),
            finding => matches!(finding, Finding::Open),
        };
        let has_returned = |(slot, finding): &&(Slot, Finding)| {
            before.contains(self.table.key(*slot).as_bytes())
                && !keys.has_alert(*slot)
                && may_be_across(finding)
        };
        // The store has a waiting key's alert, but not that it had been given up. After an edit or a takeover it still is.
        let is_first = self.judged.is_some_and(|judged| judged.count == 1);
        let was_given_up = |slot: &Slot| {
            is_first
                && keys.has_alert(*slot)
                && !keys.is_firing(*slot)
                && before.contains(self.table.key(*slot).as_bytes())
        };
        let returned = findings.iter().filter(has_returned).map(|(slot, _)| *slot);
        returned
            .chain(self.table.slots().filter(was_given_up))
            .map(|slot| (slot, self.origin(slot)))
            .collect()
    }

    /// The keys in these sets, together with those that the kernel does not watch.
    fn and_unwatched(&self, sets: &[&KeySet], keys: &Keys) -> KeySet {
        let own = KeySet::of(keys.unwatched().map(|(slot, _)| KeySet::hash(self.table.key(slot).as_bytes())));
        KeySet::union(sets.iter().copied().chain([&own]))
    }
}

impl KeyedMonitor {
    /// Goes on from the keys that were not watched before an edit or a takeover, if those are known.
    pub fn keep_unwatched_keys(&mut self, keys: Option<KeySet>, site: Option<SiteId>) {
        (self.prover.left_out, self.prover.crowded_site) = (keys, site.or(self.prover.crowded_site));
    }

    /// The keys that are not watched, if they are known, apart from those that are too long.
    pub fn unwatched_keys(&self) -> Option<KeySet> {
        Some(self.prover.and_unwatched(&[self.prover.left_out.as_ref()?], &self.keys))
    }

    /// Whether there may be any such key.
    pub fn may_have_unwatched_keys(&self) -> bool {
        self.prover.left_out != Some(KeySet::empty()) || self.keys.unwatched().next().is_some()
    }

    /// Whether all other keys are watched, and nothing else is in doubt. While the past is unknown, any key may have fired.
    /// See `the_view_vouches_for_no_key_while_the_past_of_a_rule_that_was_applied_again_is_unknown`.
    pub fn doubts_only_some_keys(&self) -> bool {
        let is_whole = self.summary.as_ref().is_some_and(|summary| summary.is_whole) && self.flaw().is_none();
        is_whole && self.blindness.is_none() && self.past.cause().is_none() && self.prover.left_out.is_some()
    }
}
