//! Sending the plan to sites: to all when it changes, and again to any that is late.

use std::sync::Arc;

use super::Leader;
use crate::message::{Order, RuleIndex, ToSite};
use crate::outbox::Outbox;
use crate::timing::PATIENCE_MS;
use crate::{Now, SiteId, Tick};

/// The version of the plan, and what its next order will ask for.
#[derive(Debug)]
pub(super) struct Orders {
    pub version: u64,
    /// The running rules' source, shared by every order that carries it.
    source: Arc<str>,
    /// Some while an order is being drawn up.
    asks: Option<Vec<(Tick, RuleIndex)>>,
}

impl Orders {
    /// A plan that starts from nothing after `version`, and is about to be sent.
    pub fn after(version: u64, source: &str) -> Self {
        Self { version, source: source.into(), asks: Some(Vec::new()) }
    }

    /// The version that the order being drawn up will have.
    pub fn next_version(&self) -> u64 {
        self.version + 1
    }

    pub fn ask(&mut self, tick: Tick, rule: RuleIndex) {
        self.asks.get_or_insert_default().push((tick, rule));
    }

    /// Sends an order even if it asks for nothing.
    pub fn announce(&mut self) {
        self.asks.get_or_insert_default();
    }
}

impl Leader {
    /// Sends the order that has been drawn up, if there is one.
    pub(super) fn broadcast(&mut self, now: Now, outbox: &mut Outbox) {
        let Some(asks) = self.orders.asks.take() else { return };
        self.orders.version += 1;
        self.purse.spend(1.0);
        // A site confirms the order when it answers, which may not be until the tick that is asked for ends.
        let wait_ms = asks.iter().map(|(tick, _)| tick.end_ms().saturating_sub(now.unix_ms)).min();
        let confirm_by_ms = now.steady_ms + wait_ms.unwrap_or(0) + PATIENCE_MS;
        for site in self.sites.members().collect::<Vec<_>>() {
            self.sites.require(site, self.orders.version, confirm_by_ms);
            if self.sites.is_attending(site) {
                let order = Order { probe: asks.is_empty(), ..self.order_for(site, asks.clone()) };
                outbox.send(site, self.sites.addressee(site).via, ToSite::Order(order));
            }
        }
    }

    /// Probes, on every route, the sites that owe a heartbeat, a confirmation or a part of a cut.
    pub(super) fn chase(&mut self, now: Now, outbox: &mut Outbox) {
        let gatherings = self.watches.iter().flat_map(|watch| &watch.gatherings);
        let late_cuts = gatherings.filter(|gathering| now.steady_ms >= gathering.late_ms);
        for site in self.sites.due_probes(now, late_cuts.flat_map(|gathering| gathering.awaited())) {
            outbox.send_everywhere(site, self.probe(now, site));
        }
    }

    /// An order that brings one site up to date, whatever it has missed, and has it say where it stands.
    pub(super) fn probe(&mut self, now: Now, site: SiteId) -> ToSite {
        self.sites.probe_sent(now, site);
        let owed = self.watches.iter().enumerate().flat_map(|(index, watch)| {
            let awaiting = watch.gatherings.iter().filter(move |gathering| gathering.awaits(site));
            awaiting.map(move |gathering| (gathering.tick, index))
        });
        ToSite::Order(Order { probe: true, ..self.order_for(site, owed.collect()) })
    }

    fn order_for(&self, site: SiteId, asks: Vec<(Tick, RuleIndex)>) -> Order {
        let addressee = self.sites.addressee(site);
        let rules_digest = self.rules.set.digest();
        let changed = self.watches.iter().enumerate().filter(|(_, watch)| watch.version > addressee.version);
        Order {
            leader: self.me,
            term: self.term,
            claimed: self.claimed,
            distance: self.schedule.distance,
            rules_digest,
            rules: (self.claimed && addressee.needs_rules).then(|| self.orders.source.clone()),
            version: self.orders.version,
            since: addressee.version,
            directives: changed
                .filter_map(|(index, watch)| Some((index, watch.directive_for(site)?)))
                .collect(),
            asks,
            probe: false,
            repair: addressee.repair,
        }
    }
}
