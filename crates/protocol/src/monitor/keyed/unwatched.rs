//! Which keys a flood has left unwatched, so that a replica can still answer SAFE for the others.

use safezone_zones::Side;

use super::{KeyedProver, Slot};
use crate::monitor::Keys;
use crate::monitor::prover::{Finding, Prover};
use crate::monitor::unwatched::{KeyProver, LeftOut};
use crate::{KeySet, SiteId};

impl KeyedProver {
    /// Takes in the keys that a round leaves out, and returns the calm ones among its findings that the last round did.
    /// Only those that may be across matter.
    pub(super) fn leave_out(
        &mut self,
        (left_out, is_whole): (KeySet, bool),
        findings: &[(Slot, Finding)],
        keys: &Keys,
    ) -> Vec<(Slot, SiteId)> {
        let before = self.left_out.keys.take().unwrap_or_else(KeySet::empty);
        // A site that is missing says nothing of the keys that it had no room for.
        self.left_out.keys =
            Some(if is_whole { left_out } else { keys.and_unwatched(&[&before, &left_out], self) });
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
}

impl KeyProver for KeyedProver {
    fn left_out(&self) -> &LeftOut {
        &self.left_out
    }

    fn left_out_mut(&mut self) -> &mut LeftOut {
        &mut self.left_out
    }
}
