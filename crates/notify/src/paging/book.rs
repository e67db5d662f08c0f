//! The alerts, and the pages that their firing and resolving makes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use safezone_protocol::Epoch;

use super::Bounds;
use super::alerts::Alerts;
use super::log::{Entry, Log};
use super::outbox::{Outbox, Page};
use super::resolved::Resolved;
use crate::alert::Subject;
use crate::labels::Labels;
use crate::{Alert, Evidence, Kind};

#[derive(Clone, Debug, Default)]
pub(super) struct Book {
    /// The last change that has been taken in.
    pub epoch: Epoch,
    /// The alerts that fire, and those that resolved lately.
    pub alerts: Alerts,
    /// The labels of the findings that fire.
    findings: HashMap<Subject, BTreeMap<Kind, Labels>>,
    resolved: Resolved,
    /// The last number that a page or an entry of the log was given.
    pub last_page: u64,
    /// By receiver.
    pub outboxes: BTreeMap<String, Outbox>,
    pub log: Log,
    pub bounds: Bounds,
    /// Whether it is replaying changes whose pages the receivers may have had. None of those may be given up as unheard of.
    pub is_replaying: bool,
}

impl Book {
    pub fn new(epoch: Epoch, alerts: Vec<Arc<Alert>>, last_page: u64, bounds: Bounds) -> Self {
        let mut book = Self { epoch, last_page, bounds, ..Self::default() };
        // An alert that has resolved must not hide a later one of the same subject, which has other labels.
        let (firing, mut resolved): (Vec<_>, Vec<_>) =
            alerts.into_iter().partition(|alert| alert.is_firing());
        resolved.sort_by_key(|alert| alert.ends_at_unix_ms);
        resolved.into_iter().chain(firing).for_each(|alert| book.record(alert));
        book
    }

    /// Takes in the book of other rules, which was restored from the same notes.
    pub fn absorb(&mut self, mut other: Self) {
        self.alerts.absorb(other.alerts);
        // The other is the larger.
        other.findings.extend(self.findings.drain());
        self.findings = other.findings;
        self.resolved.absorb(other.resolved);
        self.last_page = self.last_page.max(other.last_page);
        for (receiver, outbox) in other.outboxes {
            self.outboxes.entry(receiver).or_default().absorb(outbox);
        }
        self.log.absorb(other.log);
    }

    /// A subject's own alert and its partial finding, each if it fires.
    pub fn open(&self, subject: &Subject) -> [Option<Arc<Alert>>; 2] {
        Kind::FINDINGS.map(|kind| self.firing_with(self.findings.get(subject)?.get(&kind)?))
    }

    pub fn firing(&self) -> impl Iterator<Item = &Arc<Alert>> {
        self.alerts.of(|_| true).filter(|alert| alert.is_firing())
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
        match self.alerts.get_mut(&alert.labels).filter(|known| known.is_firing()) {
            Some(known) => {
                let is_indexed =
                    (known.kind, &known.group) == (alert.kind, &alert.group) && alert.is_firing();
                let alert = Arc::new(known.continued_as(alert));
                if is_indexed {
                    *known = alert.clone()
                } else {
                    self.record(alert.clone())
                }
                self.note(alert.rule(), Entry::Alert(alert.clone()));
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
        let page = Page { was_closed: self.firing_with(&alert.labels).is_none(), ..self.page(&alert) };
        self.log.push(alert.rule(), page.number, Entry::Page(page.clone()));
        self.file(page, !self.is_replaying);
    }

    /// Resolves an alert that only a webhook may hold open. Alertmanager is corrected by what it lists.
    pub fn resolve_at_webhooks(&mut self, alert: &Alert, now_ms: u64, evidence: Evidence) {
        let page = self.page(&Arc::new(alert.resolved(now_ms, evidence)));
        self.log.push(alert.rule(), page.number, Entry::Page(page.clone()));
        self.post(&page, !self.is_replaying);
    }

    /// Records a page's alert, and puts the page in each outbox.
    pub fn file(&mut self, page: Page, may_shed: bool) {
        self.post(&page, may_shed);
        self.record(page.alert);
    }

    fn post(&mut self, page: &Page, may_shed: bool) {
        let bounds = may_shed.then_some(&self.bounds);
        for outbox in self.outboxes.values_mut() {
            if outbox.push(page.clone(), bounds) {
                let rule = page.alert.rule();
                if self.log.hold(rule, page.number) {
                    tracing::warn!(
                        rule,
                        "a webhook is far behind, so pages that are out of date were dropped"
                    );
                }
            }
        }
    }

    /// Adds to the log a change that makes no page.
    pub fn note(&mut self, rule: &str, entry: Entry) {
        self.last_page += 1;
        self.log.push(rule, self.last_page, entry);
    }

    pub fn record(&mut self, alert: Arc<Alert>) {
        if let Some(subject) = alert.subject() {
            if alert.is_firing() {
                self.findings.entry(subject).or_default().insert(alert.kind, alert.labels.clone());
            } else if let Some(open) = self.findings.get_mut(&subject) {
                open.remove(&alert.kind);
                if open.is_empty() {
                    self.findings.remove(&subject);
                }
            }
        }
        let was_firing = self.alerts.insert(alert.clone()).is_some_and(|it| it.is_firing());
        let crowded_out = self.resolved.note(&alert, was_firing, self.bounds.resolved);
        self.forget(crowded_out);
    }

    pub fn forget_lapsed(&mut self, now_ms: u64) {
        let lapsed = self.resolved.take_lapsed(now_ms);
        self.forget(lapsed);
    }

    /// Forgets resolved alerts, but for those that have fired again since.
    fn forget(&mut self, resolved: impl IntoIterator<Item = Arc<Alert>>) {
        for alert in resolved {
            if self.alerts.get(&alert.labels).is_some_and(|known| Arc::ptr_eq(known, &alert)) {
                self.alerts.remove(&alert.labels);
            }
        }
    }

    pub fn set_receivers<'a>(&mut self, receivers: impl IntoIterator<Item = &'a str>) {
        let mut known = std::mem::take(&mut self.outboxes);
        for receiver in receivers {
            if let Some(outbox) = known.remove(receiver) {
                self.outboxes.insert(receiver.to_owned(), outbox);
            } else if !self.outboxes.contains_key(receiver) {
                self.outboxes.insert(receiver.to_owned(), Outbox::default());
                self.repeat_firing(receiver);
            }
        }
        for pages in known.values().map(|outbox| outbox.counts().0).filter(|pages| *pages > 0) {
            tracing::warn!(
                pages,
                "pages were dropped that waited for a webhook which no --webhook names now"
            );
        }
    }

    /// Gives a receiver a page of each alert that fires, worst first, unless it has one waiting.
    pub fn repeat_firing(&mut self, receiver: &str) {
        let Some(mut outbox) = self.outboxes.remove(receiver) else { return };
        let waiting = outbox.pages();
        let last: HashMap<_, _> = waiting.iter().map(|it| (&it.alert.labels, it.alert.is_firing())).collect();
        let mut firing =
            Vec::from_iter(self.firing().filter(|it| last.get(&it.labels) != Some(&true)).cloned());
        firing.sort_by_key(|alert| Reverse(alert.damage()));
        firing.iter().for_each(|alert| _ = outbox.push(self.page(alert), None));
        self.outboxes.insert(receiver.to_owned(), outbox);
    }

    fn page(&mut self, alert: &Arc<Alert>) -> Page {
        self.last_page += 1;
        let mut alert = alert.clone();
        if alert.may_have_ended {
            Arc::make_mut(&mut alert).may_have_ended = false;
        }
        Page { number: self.last_page, epoch: self.epoch, alert, was_closed: false }
    }
}
