//! The resolutions that were waiting in a store which may have come back old.
//!
//! After a cold start, nobody knows whether the store is a backup. If it is, those pages have long been delivered, and
//! the receiver may by now hold a later incident of the same alert open. A repeat would resolve that. So they wait for
//! their rule's first finding, and those of the alerts that fire then are dropped.

use std::collections::BTreeSet;

use super::{Page, PagingState};

/// They wait no longer than this for a rule that has no finding. Sites report within a cut's deadline of a start.
const WAIT_MS: u64 = 5000;

#[derive(Clone, Debug, Default)]
pub(super) struct Inherited {
    /// The rules whose pages wait.
    pub rules: BTreeSet<String>,
    /// The number of the last page that was in the store.
    last_page: u64,
    since_ms: Option<u64>,
}

impl PagingState {
    fn is_doubted_resolution(&self, Page { alert, .. }: &Page) -> bool {
        alert.kind.is_finding() && !alert.is_firing() && alert.evidence.epoch < self.findings.doubted_before
    }

    /// Holds the pages of the rules that have such resolutions, among those up to `last_page`.
    pub(super) fn hold_inherited(&mut self, last_page: u64) {
        let pages = self.book.outboxes.values().flat_map(|outbox| outbox.waiting());
        let doubted = pages.filter(|page| self.is_doubted_resolution(page));
        let rules = doubted.map(|page| page.alert.rule().to_owned()).collect();
        self.inherited = Inherited { rules, last_page, since_ms: None };
    }

    /// Lets go of those that have waited long enough. True if any page was dropped.
    pub(super) fn release_inherited(&mut self, now_ms: u64) -> bool {
        let is_over = now_ms.abs_diff(*self.inherited.since_ms.get_or_insert(now_ms)) >= WAIT_MS;
        let mut has_dropped = false;
        for rule in self.inherited.rules.clone() {
            let has_finding = self.findings.has_undoubted_finding(&rule)
                || self.book.outboxes.values().any(|outbox| {
                    outbox.last_of(&rule).is_some_and(|page| {
                        page.number > self.inherited.last_page
                            && page.alert.evidence.epoch >= self.findings.doubted_before
                    })
                });
            if self.findings.intake.behind(&rule).is_some() || !(has_finding || is_over) {
                continue;
            }
            self.inherited.rules.remove(&rule);
            let mut outboxes = std::mem::take(&mut self.book.outboxes);
            for outbox in outboxes.values_mut() {
                let undoes = |page: &Page| {
                    self.is_doubted_resolution(page) && self.book.firing_with(&page.alert.labels).is_some()
                };
                if outbox.give_up(&rule, undoes) {
                    has_dropped = true;
                    self.book.last_page += 1;
                    self.book.log.hold(&rule, self.book.last_page);
                }
            }
            self.book.outboxes = outboxes;
        }
        has_dropped
    }
}
