//! Carries one round of an explanation to the sites, and holds their answers until the daemon takes them.

use std::collections::BTreeMap;

use crate::message::ToSite;
use crate::message::lookup::{Lookup, Opaque, Question};
use crate::outbox::Outbox;
use crate::{CoordinatorId, SiteId};

#[derive(Clone, Debug, Default)]
pub(crate) struct Exchange {
    id: u64,
    /// The longest answer of each site, as one that says only that the site is at work is shorter than any other.
    answers: BTreeMap<SiteId, Opaque>,
}

impl Exchange {
    /// Sends a site a question of the round `id`, which ends any other round. A repeat takes every route.
    pub fn ask(&mut self, id: u64, site: SiteId, route: Route, question: Opaque, outbox: &mut Outbox) {
        if std::mem::replace(&mut self.id, id) != id {
            self.answers.clear();
        }
        let message = ToSite::Lookup(Lookup { id, question: Question::Explain(question) });
        route.send(site, message, outbox);
    }

    pub fn take(&mut self, site: SiteId, id: u64, answer: Opaque) {
        if id == self.id && self.answers.get(&site).is_none_or(|known| known.0.len() < answer.0.len()) {
            self.answers.insert(site, answer);
        }
    }

    pub fn drain(&mut self) -> BTreeMap<SiteId, Opaque> {
        std::mem::take(&mut self.answers)
    }
}

/// How a question reaches a site.
#[derive(Clone, Copy, Debug)]
pub enum Route {
    /// Through this standby, or else directly.
    Via(Option<CoordinatorId>),
    /// Directly and through every standby.
    Every,
}

impl Route {
    pub(crate) fn send(self, site: SiteId, message: ToSite, outbox: &mut Outbox) {
        match self {
            Self::Via(via) => outbox.send(site, via, message),
            Self::Every => outbox.send_everywhere(site, message),
        }
    }
}
