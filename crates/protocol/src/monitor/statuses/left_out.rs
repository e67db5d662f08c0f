//! The keys that nobody watches, from one round to the next.

use std::collections::BTreeSet;

use crate::monitor::scope::Scope;
use crate::{KeySet, SiteId};

/// The keys that the sites left out at the last round, or that were not watched before an edit.
#[derive(Clone, Debug, Default)]
pub(crate) struct LeftOut {
    /// `None` until that is known.
    pub keys: Option<KeySet>,
    /// The site that is named for them.
    pub site: Option<SiteId>,
    /// The sites that had no room for them.
    pub crowded: BTreeSet<SiteId>,
}

impl LeftOut {
    /// Takes in the sites that are `crowded` in a round. True if that shows which of the earlier keys have found room: it
    /// `has_all_at_hand`, and every record of the sites that were crowded. Some other site may always be missing.
    pub fn settle(
        &mut self,
        crowded: impl Iterator<Item = SiteId>,
        has_all_at_hand: bool,
        is_whole: impl Fn(SiteId) -> bool,
    ) -> bool {
        let is_settled = has_all_at_hand && self.crowded.iter().all(|site| is_whole(*site));
        self.crowded.retain(|_| !is_settled);
        self.crowded.extend(crowded);
        is_settled
    }

    /// The site to name for the keys that a round does not watch, given one that says so itself.
    ///
    /// Only such a round shows that the keys which the last left out have found room. A slow rule is cut whole long before
    /// that. See `a_key_that_had_no_room_is_not_safe_between_an_edit_and_the_next_heartbeat`.
    pub fn name_site(&mut self, crowded: Option<SiteId>, is_settled: bool, scope: &Scope) -> Option<SiteId> {
        let has_left_out = self.keys.as_ref().is_some_and(|keys| *keys != KeySet::empty());
        let last = self.site.filter(|site| scope.members.contains(site));
        let kept = last.or(scope.members.first().copied()).filter(|_| has_left_out && !is_settled);
        self.site = crowded.or(kept);
        self.site
    }
}
