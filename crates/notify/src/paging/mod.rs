//! Everything that one leader must hand to the next: the alerts, and the pages not yet delivered.
//!
//! It has no clock and does no I/O. A new leader loads the last one saved, and feeds it the changes after its epoch.

mod book;
mod findings;
mod outbox;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use safezone_protocol::store::Stored;
use safezone_protocol::{Epoch, Group, Reason, SiteId, Tick};
use safezone_rules::Rule;
use serde::{Deserialize, Serialize};

use self::book::Book;
use self::findings::{Findings, Partial};
use self::outbox::Outbox;
pub use self::outbox::Page;
pub(crate) use self::outbox::UNRECORDED_MAX;
use crate::alert::Subject;
use crate::labels::{self, Labels};
use crate::storm::Storms;
use crate::troubles::Trouble;
use crate::{Alert, Counts, Evidence, Kind, News};

/// How long Alertmanager is told to believe in a firing alert, and so how long a resolved one is worth remembering.
pub(crate) const ALERT_LIFETIME_MS: u64 = 15 * 60 * 1000;

/// A resolved alert is saved for this long. A new leader finds older ones by asking Alertmanager what it holds.
const SAVE_RESOLVED_MS: u64 = 60_000;

/// The alerts as of an epoch.
#[derive(Clone, Debug, Default)]
pub struct PagingState {
    book: Book,
    findings: Findings,
    /// The troubles that are there now, or whose alerts still fire. `None` until this leader has looked.
    troubles: Option<BTreeMap<Labels, Sightings>>,
    /// When the last leader first saw the troubles that it was waiting on.
    inherited_waits: BTreeMap<Labels, u64>,
}

#[derive(Clone, Copy, Debug)]
struct Sightings {
    first_ms: u64,
    last_ms: u64,
}

/// A paging state as it is stored. A field that a later release adds is skipped, and one that is absent is empty.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Saved {
    epoch: Epoch,
    alerts: Vec<Arc<Alert>>,
    /// The number of the last page in any of the outboxes.
    pub last_page: u64,
    outboxes: BTreeMap<String, Outbox>,
    waits: Vec<(Labels, u64)>,
    partials: Vec<(Subject, Partial)>,
}

impl PagingState {
    pub(crate) fn restore(saved: Saved) -> Self {
        let Saved { epoch, alerts, last_page, outboxes, waits, partials } = saved;
        let book = Book::new(epoch, alerts, last_page, outboxes);
        let mut paging = Self { book, inherited_waits: waits.into_iter().collect(), ..Self::default() };
        paging.findings.partials = partials.into_iter().collect();
        paging
    }

    pub(crate) fn save(&self, now_ms: u64) -> Saved {
        let is_recent =
            |alert: &&Arc<Alert>| alert.ends_at_unix_ms.is_none_or(|ms| now_ms < ms + SAVE_RESOLVED_MS);
        let waits = self.troubles.iter().flatten().map(|(labels, seen)| (labels.clone(), seen.first_ms));
        Saved {
            epoch: self.book.epoch,
            alerts: self.alerts().filter(is_recent).cloned().collect(),
            last_page: self.book.last_page,
            outboxes: self.book.outboxes.clone(),
            waits: waits.chain(self.inherited_waits.clone()).collect(),
            partials: self.findings.partials.clone().into_iter().collect(),
        }
    }

    /// The last change that it has taken.
    pub fn epoch(&self) -> Epoch {
        self.book.epoch
    }

    /// The alerts that fire, and those that resolved lately.
    pub fn alerts(&self) -> impl Iterator<Item = &Arc<Alert>> {
        self.book.alerts.values()
    }

    /// `latest` gives a group's newest counts, and their tick.
    pub(crate) fn storms(&self, latest: impl Fn(&Rule, &Group) -> Option<(Tick, Counts)>) -> Storms {
        Storms::among(self.alerts(), |alert| {
            let rule = self.findings.rule(alert.rule())?;
            let (tick, counts) = latest(rule, &findings::group_of(rule, &alert.group)?)?;
            (Some(tick) > alert.evidence.cut_tick).then_some(counts)
        })
    }

    pub(crate) fn alert(&self, labels: &Labels) -> Option<&Arc<Alert>> {
        self.book.alerts.get(labels)
    }

    /// Whether these would be the labels of one of our alerts, and nothing calls for that alert now.
    pub(crate) fn is_at_rest(&self, labels: &Labels, stored: &Stored) -> bool {
        let is_untroubled = self.troubles.as_ref().is_some_and(|troubles| !troubles.contains_key(labels));
        if let Some(rule) = labels.get("rule").and_then(|name| self.findings.rule(name)) {
            let is_uncertain = *labels == labels::of_rule(Kind::Uncertain, rule, &Group::default());
            return if is_uncertain { is_untroubled } else { self.findings.is_at_rest(rule, labels, stored) };
        }
        let mut sites = stored.fleet.sites.iter().filter(|site| Some(&site.name) == labels.get("site"));
        is_untroubled
            && sites.any(|site| Kind::OF_SITES.iter().any(|&kind| *labels == labels::of_site(kind, site)))
    }

    /// Takes in the running rules and the changes after [`Self::epoch`]. True if it has changed.
    pub fn catch_up(
        &mut self,
        now_ms: u64,
        news: &News,
        explain: impl Fn(&Reason, &[SiteId]) -> String,
    ) -> bool {
        self.findings.catch_up(&mut self.book, now_ms, news, explain)
    }

    /// Takes in all the troubles that there are now. True if there is something new to send or to save.
    pub(crate) fn see_troubles(&mut self, now_ms: u64, found: BTreeMap<Labels, Trouble>) -> bool {
        let (book, inherited) = (&mut self.book, std::mem::take(&mut self.inherited_waits));
        let troubles = self.troubles.get_or_insert_with(|| {
            let firing = book.firing().filter(|alert| !alert.kind.is_finding());
            let seen = |alert: &Alert| Sightings { first_ms: alert.starts_at_unix_ms, last_ms: now_ms };
            firing.map(|alert| (alert.labels.clone(), seen(alert))).collect()
        });
        let mut changed = false;
        troubles.retain(|labels, seen| {
            let stays = found.contains_key(labels) || book.clear(labels, now_ms, seen.last_ms);
            changed |= !stays;
            stays
        });
        for (labels, Trouble { alert, delay_ms }) in found {
            changed |= !troubles.contains_key(&labels);
            let first_ms = inherited.get(&labels).copied().unwrap_or(now_ms);
            let seen = troubles.entry(labels).or_insert(Sightings { first_ms, last_ms: now_ms });
            seen.last_ms = now_ms;
            let shown = book.firing_with(&alert.labels);
            let is_news = shown.map_or(now_ms >= seen.first_ms.saturating_add(delay_ms), |shown| {
                (&shown.evidence.summary, &shown.annotations) != (&alert.evidence.summary, &alert.annotations)
            });
            if is_news {
                book.fire(Alert { evidence: Evidence { epoch: book.epoch, ..alert.evidence }, ..alert });
                changed = true;
            }
        }
        book.alerts.retain(|_, alert| alert.ends_at_unix_ms.is_none_or(|ms| now_ms < ms + ALERT_LIFETIME_MS));
        changed
    }

    /// Makes these the receivers that pages are kept for. A new one is first told what fires now.
    pub fn set_receivers<'a>(&mut self, receivers: impl IntoIterator<Item = &'a str>) {
        self.book.set_receivers(receivers);
    }

    /// The store may have come back from an old disk, which has forgotten that an alert was resolved. So each alert
    /// that fires is paged again, at the first change from `epoch` on that calls for it.
    pub fn doubt_before(&mut self, epoch: Epoch) {
        self.findings.doubted_before = epoch;
    }

    /// The last leader may have delivered the first pages without recording that. None may take the epoch back.
    pub(crate) fn expect_repeats(&mut self) {
        self.book.outboxes.values_mut().for_each(Outbox::expect_repeats);
    }

    /// The pages that a receiver has yet to get, in order.
    pub fn undelivered(&self, receiver: &str) -> Option<&VecDeque<Page>> {
        self.book.outboxes.get(receiver).map(Outbox::pages)
    }

    /// A receiver has taken every page up to the one with this number.
    pub fn delivered(&mut self, receiver: &str, number: u64) {
        // The saved paging state can be older than the saved deliveries, and a new page must not pass for delivered.
        self.book.last_page = self.book.last_page.max(number);
        if let Some(outbox) = self.book.outboxes.get_mut(receiver) {
            outbox.remove_through(number);
        }
    }
}
