//! The keys that nobody watches, from one round to the next.

use super::Scope;
use crate::{KeySet, SiteId};

/// The keys that the sites left out at the last round, or that were not watched before an edit.
#[derive(Clone, Debug, Default)]
pub(crate) struct LeftOut {
    /// `None` until that is known.
    pub keys: Option<KeySet>,
    /// The site that is named for them.
    pub site: Option<SiteId>,
}

impl LeftOut {
    /// The site to name for the keys that a round does not watch, given one that says so itself.
    ///
    /// Only a whole round shows that the keys which the last left out have found room. A slow rule is cut whole long before
    /// that. See `a_key_that_had_no_room_is_not_safe_between_an_edit_and_the_next_heartbeat`.
    pub fn name_site(&mut self, crowded: Option<SiteId>, is_whole: bool, scope: &Scope) -> Option<SiteId> {
        let has_left_out = self.keys.as_ref().is_some_and(|keys| *keys != KeySet::empty());
        let last = self.site.filter(|site| scope.members.contains(site));
        let kept = last.or(scope.members.first().copied()).filter(|_| has_left_out && !is_whole);
        self.site = crowded.or(kept);
        self.site
    }
}
