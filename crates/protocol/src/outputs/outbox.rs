//! A coordinator's outputs, and the choice of link for each.

use std::collections::{BTreeMap, VecDeque};

use crate::message::{PeerMessage, ToSite};
use crate::{CoordinatorId, Event, SiteId, store};

/// What the caller must do.
#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "an output is taken as soon as it is queued")]
pub enum Output {
    /// Send this on every link to a site. It is dropped if there is none.
    Site(SiteId, ToSite),
    /// Send this to another coordinator. It is dropped if the link is down.
    Peer(CoordinatorId, PeerMessage),
    /// Carry this out in place of any earlier request. Clients may see a change only once it is stored.
    Store(store::Request),
    /// Log this. It explains a decision, and nothing depends on it.
    Event(Event),
}

#[derive(Clone, Debug)]
pub(crate) struct Outbox {
    pub me: CoordinatorId,
    pub coordinators: u8,
    /// The sites that have a link to this coordinator, and the incarnation that each link greeted with.
    pub links: BTreeMap<SiteId, Vec<Option<u64>>>,
    pub outputs: VecDeque<Output>,
}

impl Outbox {
    /// Sends through a standby, or else directly. With no link to the site, tries every standby.
    pub fn send(&mut self, site: SiteId, via: Option<CoordinatorId>, message: ToSite) {
        match via {
            Some(standby) => self.outputs.push_back(Output::Peer(standby, PeerMessage::Down(site, message))),
            None if self.links.contains_key(&site) => self.outputs.push_back(Output::Site(site, message)),
            None => self.tell_peers(&PeerMessage::Down(site, message)),
        }
    }

    /// Sends on the direct link and through every standby.
    pub fn send_everywhere(&mut self, site: SiteId, message: ToSite) {
        if self.links.contains_key(&site) {
            self.outputs.push_back(Output::Site(site, message.clone()));
        }
        self.tell_peers(&PeerMessage::Down(site, message));
    }

    /// Sends on each route that [`Self::send`] does not take.
    pub fn send_on_other_routes(&mut self, site: SiteId, via: Option<CoordinatorId>, message: ToSite) {
        let has_link = self.links.contains_key(&site);
        let others = self.peers().filter(|peer| via.map_or(has_link, |via| via != *peer));
        self.outputs.extend(others.map(|peer| Output::Peer(peer, PeerMessage::Down(site, message.clone()))));
        if via.is_some() && has_link {
            self.outputs.push_back(Output::Site(site, message));
        }
    }

    pub fn tell_peers(&mut self, message: &PeerMessage) {
        self.outputs.extend(self.peers().map(|peer| Output::Peer(peer, message.clone())));
    }

    pub fn peers(&self) -> impl Iterator<Item = CoordinatorId> + use<> {
        let me = self.me;
        (0..self.coordinators).map(CoordinatorId).filter(move |peer| *peer != me)
    }

    pub fn event(&mut self, event: Event) {
        self.outputs.push_back(Output::Event(event));
    }

    pub fn store(&mut self, request: store::Request) {
        self.outputs.push_back(Output::Store(request));
    }
}
