//! What a grouped rule's own change says of each set of its sites.

use serde::{Deserialize, Serialize};

use crate::{Group, Reason, SiteId, Status};

/// The status of one scope: the sites of a rule that agree on the labels in its `by`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScopeStatus {
    /// Those labels.
    pub labels: Group,
    /// Under a keyed rule, the status of every key that has no change of its own in force. It has no value, since the
    /// sites never had to speak of such a key. Under any other rule, the finding that the rule's own rests on.
    pub status: Status,
    /// Set while some keys are not watched, and so do not have that status.
    pub crowding: Option<Crowding>,
}

/// The keys of a scope that are UNCERTAIN with no finding, since they are not watched.
///
/// There may be a megabyte of them, so the read lease lists them. The scope is restated whenever that list changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Crowding {
    /// The reason that they are given.
    pub reason: Reason,
    /// The site by which the read lease names the list. See [`crate::RuleView::unwatched_in`].
    pub list: SiteId,
}
