//! The inputs behind a site's statements.

use safezone_rules::{GroupKey, KeyLimits};

use crate::{Gaps, KeySet, Span};

/// What a site's sums at one tick are made of.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Window {
    /// The batches.
    pub span: Option<Span>,
    /// The ticks that the sums of no key cover. A site that is still filling has no sums, and says nothing of any key.
    pub gaps: Gaps,
    /// Whether it leaves some keys unwatched. If it gives the sums of one of those as zeros, they are unknown.
    pub crowded: bool,
    /// If it is crowded, those keys, apart from any that are too long.
    pub unwatched: KeySet,
}

impl Window {
    /// Whether the site has no sums for the tick, so that it says nothing of any key.
    pub(crate) fn is_blank(&self) -> bool {
        self.gaps.has(&crate::Caveat::Filling)
    }

    /// Whether it may lack records of a key, although it has no gap.
    pub(crate) fn may_lack(&self, key: &GroupKey, limits: KeyLimits) -> bool {
        self.crowded
            && (key.as_bytes().len() > limits.max_key_bytes || self.unwatched.contains(key.as_bytes()))
    }

    /// Whether it differs from another in no more than how far both have slid.
    pub(crate) fn is_like(&self, other: &Self) -> bool {
        self.gaps.is_like(&other.gaps) && (self.crowded, &self.unwatched) == (other.crowded, &other.unwatched)
    }

    /// Adds to the keys that it leaves unwatched.
    pub(crate) fn leave_unwatched(&mut self, keys: &KeySet) {
        let was_crowded = std::mem::replace(&mut self.crowded, true);
        self.unwatched =
            if was_crowded { KeySet::union([&self.unwatched, keys]).as_list() } else { keys.clone() };
    }
}
