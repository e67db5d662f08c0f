//! The leader as the controller of the sites that are [pairs](crate::pair).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::Leader;
use crate::pair::{Ask, Controller, Decision, Records, Wish};
use crate::timing::CUT_DEADLINE_MS;
use crate::{Epoch, Now, SiteId, SiteView};

#[derive(Clone, Debug, Default)]
pub(super) struct Pairs {
    controllers: BTreeMap<SiteId, Controller>,
    /// When a member that is not in sync last asked for the lead, on the steady clock.
    stranded_ms: BTreeMap<SiteId, u64>,
    calls: BTreeSet<SiteId>,
}

impl Leader {
    pub(crate) fn handle_ask(&mut self, now: Now, site: SiteId, ask: Ask) {
        let Some(member) = self.fleet.sites.get(site.index()).filter(|it| !it.retired) else { return };
        let (lineage, mark) = (self.publisher.lineage(), self.sites.mark(site).unwrap_or_default());
        let is_unheard_since = |tick: &_| mark.tick <= *tick && !self.sites.is_attending(site);
        let records = Records {
            set: lineage.pairs.get(&site).copied(),
            era: lineage.generation.began,
            unused_generation: Epoch(Epoch::start_of(self.term).0 + 1),
            position: mark.position,
            accepted_loss: member.accepted_loss(self.fleet.version).filter(is_unheard_since),
        };
        match self.pairs.controllers.entry(site).or_default().decide(ask, records) {
            Decision::Commit(set) => {
                self.pairs.stranded_ms.remove(&site);
                self.publisher
                    .edit_lineage(|lineage| _ = Arc::make_mut(&mut lineage.pairs).insert(site, set));
            }
            Decision::Stranded => _ = self.pairs.stranded_ms.insert(site, now.steady_ms),
            Decision::Nothing if ask.wish == Wish::Call => _ = self.pairs.calls.insert(site),
            Decision::Nothing => {}
        }
    }

    /// Has both members of a pair told that the leader is waiting for their site.
    pub(super) fn call_members(&mut self, site: SiteId) {
        let has_standby = self.publisher.lineage().pairs.get(&site).is_some_and(|set| set.standby.is_some());
        self.pairs.calls.extend(has_standby.then_some(site));
    }

    pub(crate) fn take_calls(&mut self) -> BTreeSet<SiteId> {
        std::mem::take(&mut self.pairs.calls)
    }

    /// A missing pair whose member waits for an operator may have lost any input up to now.
    pub(super) fn note_stranded(&self, now: Now, view: &mut SiteView) {
        let asked_ms = self.pairs.stranded_ms.get(&view.site);
        if !view.present && asked_ms.is_some_and(|ms| now.steady_ms < ms + CUT_DEADLINE_MS) {
            view.lost_through = view.lost_through.max(Some(now.tick() - 1));
        }
    }
}
