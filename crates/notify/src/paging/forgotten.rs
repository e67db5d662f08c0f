//! What to do about an alert that Alertmanager holds open and the paging state does not have.
//!
//! It may be of a store that was lost, it may have come in a stale leader's last request, or it may be another fleet's.

use std::ops::Range;

use safezone_protocol::store::Stored;
use safezone_protocol::{AlertId, Epoch, Group, Incident, Tick};

use super::PagingState;
use super::incidents::has_incident;
use crate::labels::{self, FLEET, INCIDENT};
use crate::{Alert, Evidence, Kind, Labels};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    /// It is not known to be ours, and is left alone.
    Foreign,
    /// It is ours, and nothing calls for it.
    Over,
    /// Its incident may go on, so it must not lapse.
    MayGoOn,
    /// The same, and the store has an incident of its group. It is over when that one is.
    Superseded,
}

impl PagingState {
    /// A replica listed an alert as firing when it was asked at this time. False if the paging state does not have it.
    pub(crate) fn note_listed(
        &mut self,
        replica: usize,
        asked_ms: u64,
        listed: &Labels,
        started_unix_ms: u64,
    ) -> bool {
        let (id, mut labels) = (id_in(listed), listed.clone());
        // An unanswered request may have got through before the page adopted another id, under which it then resolved.
        if id.is_some_and(|id| self.book.ended_as_another.contains(&id)) {
            return false;
        }
        if let Some(own) = id.and_then(|id| self.book.adopted.get(&id)) {
            labels = labels.with(INCIDENT, Some(&own.to_string()));
        }
        let is_known = self.book.feed.replica(replica).note_listed(asked_ms, &labels, started_unix_ms);
        id.filter(|_| is_known).into_iter().for_each(|id| self.book.adoptions.note_listed(id));
        is_known
    }

    /// A listed alert names the incident that has adopted it.
    pub(crate) fn note_heir(&mut self, listed: &Labels, heir: Epoch) {
        id_in(listed).into_iter().for_each(|former| self.book.adoptions.note_adopted(heir, former));
    }

    /// Takes in the fate of an alert that it does not have, which has fired over these times. If the store has lost its incident, a page may
    /// adopt its id. Webhooks hold it open too, and are told when it is over.
    ///
    /// If it names the `heir` that has adopted it, it is that incident's page, and no other's unless that is lost too.
    pub(crate) fn note_forgotten(
        &mut self,
        listed: &Labels,
        heir: Option<Epoch>,
        unix_ms: Range<u64>,
        fate: Fate,
    ) {
        if heir.is_some_and(|heir| !self.blanks.contain(heir)) {
            return;
        }
        let is_lost = |id: &Epoch| self.blanks.contain(*id) && !self.book.adopted.contains_key(id);
        let Some(id) = id_in(listed).filter(is_lost) else { return };
        let incident = Incident { id, started_at_unix_ms: unix_ms.start, ..Incident::opening_at(Tick(0)) };
        let labels = listed.without(INCIDENT);
        self.book.adoptions.note_stray(
            incident,
            labels.clone(),
            matches!(fate, Fate::MayGoOn | Fate::Superseded),
        );
        if let Some(rule) = labels.get("rule").and_then(|name| self.rule(name)).filter(|_| fate == Fate::Over)
        {
            let (group, fleet) =
                (labels::values_of(&labels::group_in(&labels, rule)), labels.get(FLEET).map(str::to_owned));
            let labels = labels.without(FLEET);
            let like = Alert { group, fleet, ..Alert::new(Kind::Crossing, labels, 0, Evidence::default()) };
            self.book.resolve_lost(incident, like, unix_ms.end, "This incident is over");
        }
    }

    /// Whether an alert whose last change had this `epoch` looks like one of a store that was lost, with the fleet's name.
    pub(crate) fn may_have_lost(&self, listed: &Labels, epoch: Epoch, stored: &Stored) -> bool {
        let is_about_ours = listed.get("rule").is_some_and(|name| self.rule(name).is_some())
            || stored.fleet.sites.iter().any(|site| listed.get("site") == Some(&site.name));
        listed.get(FLEET).is_some() && is_about_ours && self.blanks.contain(epoch)
    }

    /// `listed` are its labels in Alertmanager. It `was_superseded` if an earlier call said so.
    pub(crate) fn fate_of(
        &self,
        listed: &Labels,
        heir: Option<Epoch>,
        was_superseded: bool,
        stored: &Stored,
    ) -> Fate {
        let (id, fleet, labels) = (id_in(listed), listed.get(FLEET), listed.without(FLEET).without(INCIDENT));
        let has_our_name = fleet.is_some() && fleet == self.book.fleet.as_deref();
        // Nothing is known until the store has the fleet's rules again, and the fleet's name may have gone with the store.
        if stored.lineage.lost.is_some() {
            return if has_our_name || fleet.and(id).is_some() { Fate::MayGoOn } else { Fate::Foreign };
        }
        let ticket =
            |is_ours| if is_ours && self.tickets.rules_out(&labels) { Fate::Over } else { Fate::Foreign };
        let Some(rule) = labels.get("rule").and_then(|name| self.rule(name)) else {
            let mut sites = stored.fleet.sites.iter().filter(|site| labels.get("site") == Some(&site.name));
            let is_its = |site| Kind::OF_SITES.iter().any(|&kind| labels == labels::of_site(kind, site));
            return ticket(has_our_name && (sites.any(is_its) || labels == labels::of_kind(Kind::Uncertain)));
        };
        // Two fleets can have one name by default, so only all the labels together show that an alert is ours.
        let may_have_our_name = has_our_name || fleet.is_none();
        if labels.get("alertname") != Some(&rule.name) {
            return ticket(
                may_have_our_name
                    && labels
                        == labels::of_rule(
                            Kind::Uncertain,
                            rule,
                            &Group::default(),
                            &Default::default(),
                            None,
                        ),
            );
        }
        let alert = AlertId { rule: rule.name.clone(), group: labels::group_in(&labels, rule) };
        let row = labels::row_of(&stored.tables, rule, &alert.group);
        let has_our_labels = labels == labels::of_rule(Kind::Crossing, rule, &alert.group, &row, None);
        if !has_our_name && !has_our_labels {
            return Fate::Foreign;
        }
        // An adopted page ends with its heir.
        let stored_id = stored.alerts.get(&alert).and_then(|state| Some(state.incident?.id));
        let id = heir.filter(|heir| Some(*heir) != stored_id).or(id);
        let opened_here =
            id.filter(|id| may_have_our_name && *id <= self.book.epoch && !self.blanks.contain(*id));
        let is_unrecorded = opened_here.is_some_and(|id| !self.book.feed.has_recorded(&rule.name, id));
        if is_unrecorded || self.incidents.intake.behind(&rule.name).is_some() {
            return Fate::MayGoOn;
        }
        // If this store opened the incident, it has also seen it end.
        let has_ended = opened_here.is_some();
        if !has_ended && has_incident(stored, &alert) {
            Fate::Superseded
        } else if !(has_ended || was_superseded || self.incidents.calm.is_safe(rule, &alert, stored)) {
            Fate::MayGoOn
        } else if may_have_our_name && has_our_labels {
            Fate::Over
        } else {
            Fate::Foreign
        }
    }
}

fn id_in(labels: &Labels) -> Option<Epoch> {
    labels.get(INCIDENT)?.parse().ok().map(Epoch)
}
