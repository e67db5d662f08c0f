//! The status of a grouped rule itself, which follows from those of its groups.

use std::sync::Arc;

use crate::monitor::alert::{Cause, Gist};
use crate::{Cut, Decision, Reason, SiteId, Status};

/// What the groups over one set of sites come to.
pub(super) struct Summary<'a> {
    /// Why their statuses are uncertain.
    pub reason: Option<&'a Reason>,
    pub missing: &'a [SiteId],
    /// Whether any of them fires, or has a partial finding that is across.
    pub firing: bool,
    /// Whether that has just changed.
    pub is_news: bool,
    /// The latest cut, if there is one to go by.
    pub cut: Option<Box<dyn Fn() -> Arc<Cut> + 'a>>,
}

/// It is UNCERTAIN while any of its groups is, and otherwise FIRING while any is.
#[derive(Clone, Debug, Default)]
pub(super) struct GroupedRule {
    shown: Option<Gist>,
}

impl GroupedRule {
    pub fn has_status(&self) -> bool {
        self.shown.is_some()
    }

    /// The rule's status, if it has changed. It names the cut of the groups that changed it, and has no value.
    pub fn publish(&mut self, summaries: &[Summary<'_>]) -> Option<Status> {
        let reason = summaries.iter().find_map(|summary| summary.reason);
        let across = summaries.iter().any(|summary| summary.firing);
        let decisive = summaries.iter().filter(|summary| summary.firing == across && summary.cut.is_some());
        let cut = decisive.max_by_key(|summary| summary.is_news).and_then(|summary| summary.cut.as_ref());
        let gist = match reason {
            // A cut is on its way, as after an edit. The last partial finding stands until then.
            Some(_) if cut.is_none() && matches!(self.shown, Some(Gist::Uncertain(..))) => return None,
            // After a change of rules or fleet, the partial finding stands until the cut that is on its way has come.
            Some(_) if cut.is_none() && matches!(self.shown, Some(Gist::Uncertain(..))) => return None,
            Some(reason) => Gist::Uncertain(Cause::of(reason), cut.map(|_| across)),
            None if cut.is_none() => return None,
            None if across => Gist::Firing,
            None => Gist::Safe,
        };
        if self.shown.replace(gist) == Some(gist) {
            return None;
        }
        let decision = cut.map(|cut| Decision { across, cut: cut(), ..Decision::default() });
        let mut missing: Vec<SiteId> =
            summaries.iter().flat_map(|summary| summary.missing).copied().collect();
        missing.sort_unstable();
        Some(match reason {
            Some(reason) => Status::Uncertain { reason: reason.clone(), missing, partial: decision },
            None if across => Status::Firing(decision?),
            None => Status::Safe(decision?),
        })
    }
}
