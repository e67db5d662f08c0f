//! What to do about an alert that Alertmanager lists as firing.
//!
//! One that the cells do not have may be of a store that was lost, may have come in a stale leader's last request, or may
//! be another fleet's. Its annotations say which, whatever its labels are.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use safezone_protocol::store::OfGroup;
use safezone_protocol::{AlertId, Epoch, Incident, Tick};

use super::PagingState;
use super::book::ALERTMANAGER;
use super::feed::BACKUP_SHOWS_MS;
use super::page::{Class, End, FIRST_TICKET, Id, Ids, Page};
use crate::alertmanager::Held;
use crate::labels::{self, FLEET, INCIDENT};
use crate::{Alert, Evidence, Kind, Labels};

/// One listing of one replica, as far as it has been compared.
#[derive(Default)]
pub(crate) struct Listing {
    replica: usize,
    /// By rule, as of when it was asked for: the pages that the replica held as firing, and those whose resolution it had taken.
    told: BTreeMap<String, [Ids; 2]>,
    /// The pages that are saved whole, by their labels in Alertmanager.
    written: HashMap<Labels, Id>,
}

impl PagingState {
    /// Begins on the listing that a replica is about to be asked for.
    pub(crate) fn begin_listing(&self, replica: usize) -> Listing {
        let written = self.book.shelves.values().flat_map(|shelf| {
            // A webhook's summary has the same labels as Alertmanager's own, which so comes last.
            let own = shelf.accounts.get(ALERTMANAGER).map(|it| &it.unsettled & &shelf.written);
            let ids = shelf.written.iter().chain(own.unwrap_or_default());
            ids.filter_map(|id| Some((shelf.get(id)?.as_written()?.labels_in_alertmanager(), id)))
        });
        Listing {
            replica,
            told: self.lead.iter().flat_map(|it| it.feed.told(replica)).collect(),
            written: written.collect(),
        }
    }

    /// How many open pages the replica had taken, and has not listed. That happens beyond its limit for one name.
    pub(crate) fn unlisted(&self, listing: &Listing) -> u64 {
        let told = listing
            .told
            .iter()
            .filter_map(|(rule, [fired, _])| Some(self.book.shelves.get(rule)?.open.intersection_len(fired)));
        told.sum()
    }

    /// Takes in a listed alert. True if it is ours and is over, and no page in the cells will resolve it.
    pub(crate) fn is_stray(&mut self, listing: &mut Listing, held: &Held, now_ms: u64) -> bool {
        let (rule, incident) = (held.labels.get("rule").unwrap_or_default(), held.incident());
        let shelf = self.book.shelves.get(rule);
        let is_it = |id: &Id| {
            shelf.and_then(|it| it.get(*id)).is_some_and(|page| page.is_listed_as(rule, *id, &held.labels))
        };
        let known =
            listing.written.get(&held.labels).copied().or_else(|| incident.map(|it| it.0).filter(is_it));
        let page = known.and_then(|id| Some((id, shelf?.get(id)?)));
        // A backup may have only an earlier ticket with these labels, whose end says nothing of this one.
        let is_earlier = |(id, page): &(Id, &Page)| {
            *id >= FIRST_TICKET && page.end.as_ref().is_some_and(|it| it.at_ms() < held.started_ms())
        };
        if let Some((id, page)) = page.filter(|it| !is_earlier(it)) {
            let [fired, closed] = listing.told.entry(rule.to_owned()).or_default();
            fired.remove(id);
            if closed.contains(id) {
                self.lead.iter_mut().for_each(|lead| lead.feed.repeat_resolution(listing.replica, rule, id));
            }
            let account = shelf.and_then(|it| it.accounts.get(ALERTMANAGER));
            return page.end.is_some()
                && !account.is_some_and(|it| it.unsettled.contains(id) || it.remembered.contains(id));
        }
        let Some(generation) = self.generation_of(held).filter(|it| *it <= self.book.generation()) else {
            return false;
        };
        match incident.zip(self.alert_of(held)) {
            None => self.tickets.rules_out(&held.labels),
            Some((id, alert)) if generation == self.book.generation() => self.has_ended(id, &alert, now_ms),
            Some((id, alert)) => self.end_older_page(held, id, alert, generation, now_ms),
        }
    }

    /// None unless the alert is this fleet's.
    fn generation_of(&self, held: &Held) -> Option<Epoch> {
        if let Some(id) = held.annotations.get(labels::FLEET_ID) {
            let generation = held.annotations.get(labels::GENERATION)?.parse().ok().map(Epoch);
            return generation.filter(|_| id == self.book.stored.generation().fleet.to_string());
        }
        // An earlier release sent no id, and two fleets can have one name. So only all the labels together show that it is ours.
        let AlertId { rule, group } = self.alert_of(held)?;
        let (rule, name) = (self.book.rule(&rule)?, held.labels.get(FLEET));
        let own = labels::of_rule(Kind::Crossing, rule, &group, &self.book.stored.tables);
        (name == self.book.fleet.as_deref() && own == held.labels.without(FLEET).without(INCIDENT))
            .then_some(Epoch(0))
    }

    fn alert_of(&self, held: &Held) -> Option<AlertId> {
        let name = held.labels.get("rule")?;
        let keyed = held.annotations.get(labels::KEY).and_then(|key| labels::group_in_key(key, name));
        let group = keyed.or_else(|| Some(labels::group_in(&held.labels, self.book.rule(name)?)));
        Some(AlertId { rule: name.to_owned(), group: group.unwrap_or_default() })
    }

    /// Whether Alertmanager has shown a page of this generation for an alert.
    fn has_shown(&self, alert: &AlertId) -> bool {
        let Some(shelf) = self.book.shelves.get(&alert.rule) else { return false };
        let is_heard = |id: &Id| shelf.accounts.get(ALERTMANAGER).is_some_and(|it| !it.unheard.contains(*id));
        shelf.of(alert.group.digest()).filter(|id| *id >= self.book.generation().0).any(|id| is_heard(&id))
    }

    /// Whether an incident of this generation is over, of which the cells have no page with the listed labels.
    fn has_ended(&self, id: Epoch, alert: &AlertId, now_ms: u64) -> bool {
        let Some(lead) = self.lead.as_ref().filter(|_| id <= self.book.epoch) else { return false };
        let state = self.book.stored.alerts.get(alert).filter(|it| !it.has_ended());
        if state.as_ref().is_some_and(|it| it.incident.is_some()) {
            return self.has_shown(alert);
        }
        // An incident from before this process began may be one that a backup lacks. The sites show that by the rule's first cut.
        let is_judged = match self.book.rule(&alert.rule) {
            Some(_) => {
                self.intake.judged.get(&alert.rule).is_some_and(|epoch| epoch.term() >= self.book.stored.term)
            }
            None => now_ms >= lead.took_over_ms + BACKUP_SHOWS_MS,
        };
        id.term() >= lead.first_term || (is_judged && state.is_none() && self.book.stored.is_confirmed())
    }

    /// Whether the page of an earlier generation is over. If the store has lost it, the webhooks hold it open too, and are told.
    fn end_older_page(
        &mut self,
        held: &Held,
        id: Epoch,
        alert: AlertId,
        generation: Epoch,
        now_ms: u64,
    ) -> bool {
        if !self.has_shown(&alert) && !self.book.stored.may_end_older_page(&alert) {
            return false;
        }
        let book = &mut self.book;
        if book.stored.generation().is_restore()
            && id < book.generation()
            && book.shelf(&alert.rule).get(id.0).is_none()
        {
            let started_at_unix_ms = held.started_ms();
            let lost = Alert {
                group: labels::values_of(&alert.group),
                fleet: held.labels.get(FLEET).map(str::to_owned),
                storm: held.labels.get(labels::STORM).map(str::to_owned),
                incident: Some(Incident { id, started_at_unix_ms, ..Incident::opening_at(Tick(0)) }),
                generation,
                ..Alert::new(
                    Kind::Crossing,
                    held.labels.without(FLEET).without(labels::STORM),
                    started_at_unix_ms,
                    Evidence::default(),
                )
            };
            let page = Page::written(Arc::new(lost), alert.group.clone(), alert.group.digest());
            book.shelf(&alert.rule).add(id.0, page);
            let words = format!("The store was restored, and this page of {alert} is from before that");
            book.end(&alert.rule, id.0, End::in_words(book.epoch, Class::Storm, now_ms, words));
            for receiver in book.present().iter().filter(|it| *it != ALERTMANAGER) {
                book.account(&alert.rule, receiver).unsettled.insert(id.0);
            }
        }
        true
    }
}
