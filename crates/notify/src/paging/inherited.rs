//! The resolutions that were waiting in a store which may be a backup.
//!
//! After a cold start, only the sites' bookmarks can show whether it is one. If it is, those pages have long been delivered, and the receiver
//! may by now hold a later incident of the same alert open. A repeat would resolve that. So they are **withheld** until
//! their alert is SAFE, and dropped if it fires first. Other alerts' pages go on.

use safezone_protocol::message::Bookmark;
use safezone_protocol::store::Stored;
use safezone_protocol::{Bookmarks, Epoch};

use super::findings::group_of;
use super::{Page, PagingState};
use crate::Alert;

/// If the sites cannot tell, a store that says that a page was still waiting this recently is taken for no backup: the
/// coordinators have only restarted. See `a_restart_loses_no_resolution_that_was_waiting`.
const RESTART_MS: u64 = 10_000;

/// An alert can become SAFE with no change of status, when a wait for its `for` ends. So it is looked at this often.
const LOOK_EVERY_MS: u64 = 1000;

#[derive(Clone, Debug, Default)]
pub(super) struct Inherited {
    /// Only a status from this epoch on says how things are now.
    since: Epoch,
    looked_ms: u64,
}

impl Inherited {
    pub fn since(since: Epoch) -> Self {
        Self { since, looked_ms: 0 }
    }
}

/// Whether a store whose latest bookmark is `stored` is a backup, if the sites can tell.
pub(super) fn is_backup(stored: Bookmark, sites: Bookmarks) -> Option<bool> {
    if sites.seconded > Some(stored) {
        return Some(true);
    }
    (sites.latest? <= stored && sites.are_enough).then_some(false)
}

/// Whether this is a resolution that the receiver may have had long ago. It was last known to wait at `waited_ms`.
pub(super) fn may_be_outdated(page: &Page, is_backup: Option<bool>, waited_ms: u64, now_ms: u64) -> bool {
    let is_old = |ended_ms: u64| is_backup.unwrap_or(now_ms.abs_diff(ended_ms.max(waited_ms)) > RESTART_MS);
    page.alert.kind.is_finding() && page.alert.ends_at_unix_ms.is_some_and(is_old)
}

impl PagingState {
    /// Lets go of the withheld pages whose alerts have been judged. True if there were any.
    pub(super) fn release_inherited(&mut self, now_ms: u64, stored: &Stored, has_news: bool) -> bool {
        if !has_news && now_ms.abs_diff(self.inherited.looked_ms) < LOOK_EVERY_MS {
            return false;
        }
        self.inherited.looked_ms = now_ms;
        self.release_withheld(|paging, alert| paging.is_judged(alert, stored))
    }

    /// The same, for the alerts of which this is true and those that have a later page.
    pub(super) fn release_withheld(&mut self, is_judged: impl Fn(&Self, &Alert) -> bool) -> bool {
        let mut outboxes = std::mem::take(&mut self.book.outboxes);
        let (is_judged, fires) = (|alert: &Alert| is_judged(self, alert), |alert: &Alert| self.fires(alert));
        let released: Vec<_> = outboxes.values_mut().flat_map(|it| it.release(is_judged, fires)).collect();
        self.book.outboxes = outboxes;
        // A new leader would withhold them again, or send those that were dropped.
        for rule in &released {
            self.book.last_page += 1;
            self.book.log.hold(rule, self.book.last_page);
        }
        !released.is_empty()
    }

    fn fires(&self, alert: &Alert) -> bool {
        self.book.firing_with(&alert.labels).is_some()
    }

    /// Whether this leader has found that the alert is SAFE or is gone with its rule, or that it still fires.
    fn is_judged(&self, alert: &Alert, stored: &Stored) -> bool {
        let (findings, since) = (&self.findings, self.inherited.since);
        let rule = findings.rule(alert.rule());
        match rule.and_then(|rule| Some((rule, group_of(rule, &alert.group)?))) {
            None => stored.lineage.lost.is_none(),
            Some((rule, _)) if self.fires(alert) => findings.has_status_since(&rule.name, since),
            Some((rule, group)) => {
                findings.found_safe_by(rule, group, stored).is_some_and(|it| it.epoch >= since)
            }
        }
    }
}
