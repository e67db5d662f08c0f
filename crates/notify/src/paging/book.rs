//! The alerts, and the pages that their firing and resolving makes.

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_protocol::Epoch;

use super::outbox::{Outbox, Page};
use crate::labels::Labels;
use crate::{Alert, Evidence};

#[derive(Clone, Debug, Default)]
pub(super) struct Book {
    /// The last change that has been taken in.
    pub epoch: Epoch,
    /// The alerts that fire, and those that resolved lately.
    pub alerts: BTreeMap<Labels, Arc<Alert>>,
    pub last_page: u64,
    /// By receiver.
    pub outboxes: BTreeMap<String, Outbox>,
}

impl Book {
    pub fn firing(&self) -> impl Iterator<Item = &Arc<Alert>> {
        self.alerts.values().filter(|alert| alert.is_firing())
    }

    pub fn firing_with(&self, labels: &Labels) -> Option<Arc<Alert>> {
        self.alerts.get(labels).filter(|alert| alert.is_firing()).cloned()
    }

    pub fn advance_to(&mut self, epoch: Epoch) {
        if epoch.term() > self.epoch.term() {
            // On an old disk, pages still wait that were delivered long ago, and followed by later epochs.
            self.outboxes.values_mut().for_each(|outbox| outbox.raise_to(epoch));
        }
        self.epoch = epoch;
    }

    /// Fires an alert. One that fires already gets the new evidence, keeps its start, and makes no page.
    pub fn fire(&mut self, alert: Alert) {
        match self.firing_with(&alert.labels) {
            Some(known) => {
                let alert = Alert { starts_at_unix_ms: known.starts_at_unix_ms, ..alert };
                self.alerts.insert(alert.labels.clone(), Arc::new(alert));
            }
            None => self.announce(Arc::new(alert)),
        }
    }

    pub fn resolve(&mut self, alert: &Alert, now_ms: u64, evidence: Evidence) {
        self.announce(Arc::new(alert.resolved(now_ms, evidence)));
    }

    /// Resolves the alert of a trouble that was last seen long enough ago. True if the alert goes on firing.
    pub fn clear(&mut self, labels: &Labels, now_ms: u64, last_seen_ms: u64) -> bool {
        let Some(alert) = self.firing_with(labels) else { return false };
        if now_ms < last_seen_ms + alert.kind.clears_after_ms() {
            return true;
        }
        let summary = format!("This is over: {}", alert.evidence.summary);
        self.resolve(&alert, now_ms, Evidence { epoch: self.epoch, summary, ..Evidence::default() });
        false
    }

    /// Records an alert, and makes a page of it for each receiver.
    pub fn announce(&mut self, alert: Arc<Alert>) {
        let page = self.page(&alert);
        self.outboxes.values_mut().for_each(|outbox| outbox.push(page.clone()));
        self.alerts.insert(alert.labels.clone(), alert);
    }

    pub fn set_receivers<'a>(&mut self, receivers: impl IntoIterator<Item = &'a str>) {
        let mut known = std::mem::take(&mut self.outboxes);
        for receiver in receivers {
            let outbox = known.remove(receiver).unwrap_or_else(|| {
                let (mut outbox, firing) = (Outbox::default(), self.firing().cloned().collect::<Vec<_>>());
                firing.iter().for_each(|alert| outbox.push(self.page(alert)));
                outbox
            });
            self.outboxes.entry(receiver.to_owned()).or_insert(outbox);
        }
    }

    fn page(&mut self, alert: &Arc<Alert>) -> Page {
        self.last_page += 1;
        Page { number: self.last_page, epoch: self.epoch, alert: alert.clone() }
    }
}
