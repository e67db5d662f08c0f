//! The alerts, and the pages that their firing and resolving makes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use safezone_protocol::{Epoch, Incident};

use super::Bounds;
use super::absent::Absent;
use super::adoption::{Adoptions, Former};
use super::alerts::Alerts;
use super::feed::Feed;
use super::log::{Entry, Log};
use super::outbox::{Origin, Outbox, Page};
use super::resolved::Resolved;
use crate::labels::INCIDENT;
use crate::{Alert, Evidence};

#[derive(Clone, Debug, Default)]
pub(super) struct Book {
    /// The last change that has been taken in.
    pub epoch: Epoch,
    /// The name that new alerts are given.
    pub fleet: Option<String>,
    pub alerts: Alerts,
    pub resolved: Resolved,
    /// The last number that a page or an entry of the log was given.
    pub last_page: u64,
    /// By receiver.
    pub outboxes: BTreeMap<String, Outbox>,
    pub absent: Absent,
    pub feed: Feed,
    pub adoptions: Adoptions,
    /// For each id in Alertmanager that a page has adopted, the last incident to have done so.
    pub adopted: HashMap<Epoch, Epoch>,
    /// The incidents that have ended under an adopted id.
    pub ended_as_another: HashSet<Epoch>,
    /// See [`Self::resolutions_told_ms`].
    pub resolutions_told_ms: u64,
    pub log: Log,
    pub bounds: Bounds,
    /// Whether it is replaying changes whose pages the receivers may have had. None of those may be given up as unheard of.
    pub is_replaying: bool,
    /// How the change that is being taken in came about.
    pub origin: Origin,
}

impl Book {
    /// Takes in a checkpoint's alerts, and the finished incidents that Alertmanager was still to be shown as firing.
    pub fn load(&mut self, mut alerts: Vec<Arc<Alert>>, unshown: Vec<[Arc<Alert>; 2]>) {
        let ids = HashSet::<_>::from_iter(unshown.iter().filter_map(|[firing, _]| firing.incident_id()));
        alerts.retain(|alert| alert.incident_id().is_none_or(|id| !ids.contains(&id)));
        // A ticket that has resolved must not hide a later one with the same labels.
        alerts.sort_by_key(|alert| (alert.is_firing(), alert.ends_at_unix_ms));
        unshown.into_iter().flatten().chain(alerts).for_each(|alert| _ = self.record(&alert));
    }

    /// Takes in the book of the crowded rules, which was restored from the same notes.
    pub fn absorb(&mut self, other: Self) {
        self.alerts.absorb(other.alerts);
        self.absent.absorb(other.absent);
        self.feed.absorb(other.feed);
        self.adoptions.absorb(other.adoptions);
        self.adopted.extend(other.adopted);
        self.ended_as_another.extend(other.ended_as_another);
        self.resolved.absorb(other.resolved);
        self.last_page = self.last_page.max(other.last_page);
        for (receiver, outbox) in other.outboxes {
            self.outboxes.entry(receiver).or_default().absorb(outbox);
        }
        self.log.absorb(other.log);
    }

    pub fn advance_to(&mut self, epoch: Epoch) {
        if epoch.term() > self.epoch.term() {
            // On an old disk, pages still wait that were delivered long ago, and followed by later epochs.
            self.outboxes.values_mut().for_each(|outbox| outbox.raise_to(epoch));
        }
        self.epoch = epoch;
    }

    /// Records an alert, and makes no page of it.
    pub fn update(&mut self, alert: Arc<Alert>) {
        self.record(&alert);
        self.last_page += 1;
        self.log.push(self.last_page, Entry::Alert(alert), &self.bounds);
    }

    pub fn resolve(&mut self, alert: &Alert, now_ms: u64, evidence: Evidence) {
        self.announce(Arc::new(alert.resolved(now_ms, evidence)));
    }

    /// Resolves the page of an incident that the store has lost. But for its id, that was `like` this one.
    pub fn resolve_lost(&mut self, incident: Incident, mut like: Alert, now_ms: u64, words: &str) {
        like.labels = like.labels.with(INCIDENT, Some(&incident.id.to_string()));
        let page = Alert { incident: Some(incident), starts_at_unix_ms: incident.started_at_unix_ms, ..like };
        self.resolve(&page, now_ms, Evidence { epoch: self.epoch, ..Evidence::in_words(words.to_owned()) });
    }

    /// Records an alert, and makes a page of it for each receiver.
    pub fn announce(&mut self, alert: Arc<Alert>) {
        let page = Page { was_closed: !self.record(&alert), origin: self.origin, ..self.page(alert) };
        self.log.push(page.number, Entry::Page(page.clone()), &self.bounds);
        self.post(&page, !self.is_replaying);
    }

    /// Records the alert of a page that an earlier leader made, and puts the page in each outbox.
    pub fn file(&mut self, page: &Page) {
        self.post(page, false);
        self.record(&page.alert);
    }

    fn post(&mut self, page: &Page, may_shed: bool) {
        let bounds = may_shed.then_some(&self.bounds);
        for outbox in self.outboxes.values_mut() {
            let (rule, given_up) = (page.alert.rule(), outbox.push(page.clone(), bounds));
            if !given_up.is_empty() && self.log.hold(rule, page.number, given_up) {
                tracing::warn!(rule, "a webhook is far behind, so pages that are out of date were dropped");
            }
        }
    }

    /// True if the alert was firing before.
    pub fn record(&mut self, alert: &Arc<Alert>) -> bool {
        let was_firing = self.alerts.set(alert);
        if let Some((former, own)) = alert.former_incident.zip(alert.incident_id()) {
            self.adopted.entry(former).and_modify(|last| *last = own.max(*last)).or_insert(own);
            self.ended_as_another.extend((!alert.is_firing()).then_some(own));
        }
        self.feed.push(alert, was_firing, &self.bounds);
        let crowded_out = self.resolved.note(alert, was_firing, self.bounds.resolved);
        crowded_out.into_iter().for_each(|alert| self.feed.forget(&alert));
        was_firing
    }

    /// The next request to a replica of Alertmanager, if one is due. A page adopts an id before it is first taken.
    pub fn next_request(&mut self, replica: usize, now_ms: u64) -> Option<Vec<Arc<Alert>>> {
        let mut request = self.feed.next(replica, now_ms)?;
        for page in request.iter_mut().filter(|page| page.former_incident.is_none()) {
            let is_open =
                || self.alerts.open_for(page.rule(), &page.group).iter().any(|it| Arc::ptr_eq(it, page));
            let may_adopt = self.adoptions.are_possible() && self.feed.is_unheard(page) && is_open();
            let id = match may_adopt.then(|| self.adoptions.take_former(page)).flatten() {
                None => continue,
                Some(Former::Stored(id)) => id,
                Some(Former::Lost(incident)) => {
                    let words = "A new incident takes the place of this one";
                    self.resolve_lost(incident, Alert::clone(page), page.starts_at_unix_ms, words);
                    incident.id
                }
            };
            Arc::make_mut(page).former_incident = Some(id);
            self.update(page.clone());
        }
        // The resolution of a replaced page would close the one that has adopted its id.
        let is_needless = |it: &mut Arc<Alert>| {
            it.id_in_alertmanager().and_then(|id| self.adopted.get(&id).copied()) > it.incident_id()
                || (self.feed.is_unheard(it) && self.adoptions.was_shown_as_another(it))
        };
        Vec::from_iter(request.extract_if(.., is_needless))
            .iter()
            .for_each(|replaced| self.feed.pass_over(now_ms, replaced));
        Some(request)
    }

    pub fn forget_lapsed(&mut self, now_ms: u64) {
        self.absent.forget_old(now_ms);
        if self.feed.has_all_resolutions() {
            self.resolutions_told_ms = now_ms;
            self.resolved.take_lapsed(now_ms).iter().for_each(|alert| self.feed.forget(alert));
        }
    }

    /// When Alertmanager was last known to have every resolution.
    pub fn resolutions_told_ms(&self, now_ms: u64) -> u64 {
        if self.feed.has_all_resolutions() { now_ms } else { self.resolutions_told_ms }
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
    }

    /// Stops keeping pages for the receivers that are not `named`, and remembers what each may hold open.
    pub fn dismiss_receivers(&mut self, now_ms: u64, named: impl Fn(&str) -> bool) {
        for (receiver, outbox) in self.outboxes.extract_if(.., |receiver, _| !named(receiver)) {
            let waiting = outbox.pages();
            if !waiting.is_empty() {
                tracing::warn!(
                    pages = waiting.len(),
                    "pages were dropped that waited for a webhook which no --webhook names now"
                );
            }
            let ended = waiting.into_iter().map(|page| page.alert).filter(|alert| !alert.is_firing());
            self.absent.note(receiver, now_ms, ended.chain(self.alerts.all().cloned()));
        }
    }

    /// Gives a receiver that is back the end of each alert that it may hold open, and that no longer fires.
    pub fn welcome_back(&mut self, receiver: &str, now_ms: u64) {
        for alert in self.absent.take(receiver) {
            if self.alerts.fires(&alert) {
                continue;
            }
            let over = Evidence {
                epoch: self.epoch,
                ..Evidence::in_words(format!("This is over: {}", alert.evidence.summary))
            };
            let page =
                self.page(if alert.is_firing() { Arc::new(alert.resolved(now_ms, over)) } else { alert });
            self.outboxes.entry(receiver.to_owned()).or_default().push(page, None);
        }
    }

    /// Gives a receiver a page of each alert that fires, worst first, unless it has one waiting.
    pub fn repeat_firing(&mut self, receiver: &str) {
        let Some(mut outbox) = self.outboxes.remove(receiver) else { return };
        let waiting = outbox.pages();
        let last: HashMap<_, _> = waiting.iter().map(|it| (&it.alert.labels, it.alert.is_firing())).collect();
        let mut firing = Vec::from_iter(
            self.alerts
                .all()
                .filter(|it| !it.may_have_ended() && last.get(&it.labels) != Some(&true))
                .cloned(),
        );
        firing.sort_by_key(|alert| Reverse(alert.damage()));
        for alert in firing {
            let origin = Origin::among(self.alerts.open_count(alert.rule()), &self.bounds);
            outbox.push(Page { origin, ..self.page(alert) }, None);
        }
        self.outboxes.insert(receiver.to_owned(), outbox);
    }

    fn page(&mut self, alert: Arc<Alert>) -> Page {
        self.last_page += 1;
        Page { number: self.last_page, epoch: self.epoch, alert, was_closed: false, origin: Origin::Few }
    }
}
