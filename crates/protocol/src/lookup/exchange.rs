//! Carries the rounds of queries to the sites, and holds their answers until the daemon takes them.

use std::collections::BTreeMap;

use crate::message::ToSite;
use crate::message::lookup::{Lookup, Opaque, Question};
use crate::outputs::outbox::Outbox;
use crate::{CoordinatorId, SiteId};

/// So many queries may be under way at once. Each has a lane, in which a round ends the one before.
pub const LANES: usize = 8;

/// The only lane in which sites read their logs.
pub const LOG_LANE: usize = 0;

/// The lane of the round with this id.
#[expect(clippy::cast_possible_truncation, reason = "it is less than the number of lanes")]
pub fn lane_of(id: u64) -> usize {
    (id % LANES as u64) as usize
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Exchange([Round; LANES]);

#[derive(Clone, Debug, Default)]
struct Round {
    id: u64,
    /// The longest answer of each site, as one that says only that the site is at work is no longer than any other.
    answers: BTreeMap<SiteId, Opaque>,
}

impl Exchange {
    /// Sends a site a question of the round `id`.
    pub fn ask(&mut self, id: u64, site: SiteId, route: Route, question: Opaque, outbox: &mut Outbox) {
        let round = &mut self.0[lane_of(id)];
        if std::mem::replace(&mut round.id, id) != id {
            round.answers.clear();
        }
        let message = ToSite::Lookup(Lookup { id, question: Question::Explain(question) });
        route.send(site, message, outbox);
    }

    /// Of two answers that are equally long, that which says "at work" has the lowest bytes.
    pub fn take(&mut self, site: SiteId, id: u64, answer: Opaque) {
        let round = &mut self.0[lane_of(id)];
        let is_more = |known: &Opaque| (known.0.len(), &known.0) < (answer.0.len(), &answer.0);
        if id == round.id && round.answers.get(&site).is_none_or(is_more) {
            round.answers.insert(site, answer);
        }
    }

    pub fn drain(&mut self, id: u64) -> BTreeMap<SiteId, Opaque> {
        std::mem::take(&mut self.0[lane_of(id)].answers)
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
