//! The leader as the controller of the sites that are [pairs](crate::pair).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::Leader;
use crate::pair::{Ask, Controller, Decision, Records, Role, Wish};
use crate::timing::{CUT_DEADLINE_MS, MAX_ROUND_TRIP_MS, PATIENCE_MS};
use crate::{Epoch, Now, SiteId, SiteView};

#[derive(Clone, Debug, Default)]
pub(super) struct Pairs {
    controllers: BTreeMap<SiteId, Controller>,
    /// When a member that is not in sync last asked for the lead, on the steady clock.
    stranded_ms: BTreeMap<SiteId, u64>,
    /// When each was last given another active member, on the steady clock.
    succeeded_ms: BTreeMap<SiteId, u64>,
    calls: BTreeSet<SiteId>,
    unanswered: BTreeMap<SiteId, Unanswered>,
}

/// A call that the active member has not answered.
#[derive(Clone, Copy, Debug)]
struct Unanswered {
    called_ms: u64,
    /// The standby's answer, and when it is to be given the lead.
    answer: Option<(u64, Ask)>,
}

/// How long after the standby's answer the active member's is overdue. One lost packet must not cost it the lead, and TCP
/// waits up to three round trips to send that again on a connection that has been idle.
fn patience_ms(round_trip_ms: u64) -> u64 {
    PATIENCE_MS.max(3 * round_trip_ms.min(MAX_ROUND_TRIP_MS) + 50)
}

impl Pairs {
    /// A member owes nothing from before it was made active. It has as long as any site to answer, and must dial first.
    pub fn owed_since_ms(&self, site: SiteId, since_ms: u64) -> u64 {
        self.succeeded_ms.get(&site).map_or(since_ms, |ms| since_ms.max(*ms))
    }
}

impl Leader {
    pub(crate) fn handle_ask(&mut self, now: Now, site: SiteId, ask: Ask) {
        match (self.decide(now, site, ask), ask.wish) {
            (Decision::Stranded, _) => _ = self.pairs.stranded_ms.insert(site, now.steady_ms),
            (Decision::Nothing, Wish::Call) => _ = self.pairs.calls.insert(site),
            (Decision::Nothing, Wish::Answer) => self.note_answer(now, site, ask),
            _ => {}
        }
    }

    fn decide(&mut self, now: Now, site: SiteId, ask: Ask) -> Decision {
        let Some(member) = self.fleet.sites.get(site.index()).filter(|it| !it.retired) else {
            return Decision::Nothing;
        };
        let (lineage, mark) = (self.publisher.lineage(), self.sites.mark(site).unwrap_or_default());
        let is_unheard_since = |tick: &_| mark.tick <= *tick && !self.sites.is_attending(site);
        let records = Records {
            set: lineage.pairs.get(&site).copied(),
            era: lineage.generation.began,
            unused_generation: Epoch(Epoch::start_of(self.term).0 + 1),
            // One that follows has compared its log with the one that the mark is of, and the mark may be newer than its ask.
            position: if ask.word.role == Role::Following { 0 } else { mark.position },
            tick: now.tick(),
            accepted_loss: member.accepted_loss(self.fleet.version).filter(is_unheard_since),
        };
        let decision = self.pairs.controllers.entry(site).or_default().decide(ask, records);
        if let Decision::Commit(set) = decision {
            if records.set.is_some_and(|last| last.active.member != set.active.member) {
                self.pairs.succeeded_ms.insert(site, now.steady_ms);
            }
            self.pairs.stranded_ms.remove(&site);
            self.pairs.unanswered.remove(&site);
            self.publisher.edit_lineage(|lineage| _ = Arc::make_mut(&mut lineage.pairs).insert(site, set));
        }
        decision
    }

    fn note_answer(&mut self, now: Now, site: SiteId, ask: Ask) {
        let (word, set) = (ask.word, self.publisher.lineage().pairs.get(&site));
        if set.is_some_and(|set| set.active.member == word.saved.disk.member) {
            self.pairs.unanswered.remove(&site);
        } else if let Some(Unanswered { called_ms, answer: answer @ None }) =
            self.pairs.unanswered.get_mut(&site)
        {
            let can_lead = word.role == Role::Following && word.saved.is_in_sync() && !word.is_leaving;
            let due_ms = now.steady_ms + patience_ms(now.steady_ms.saturating_sub(*called_ms));
            *answer = can_lead.then_some((due_ms, ask));
        }
    }

    /// Has both members of a pair told that the leader is waiting for their site.
    pub(super) fn call_members(&mut self, site: SiteId) {
        let has_standby = self.publisher.lineage().pairs.get(&site).is_some_and(|set| set.standby.is_some());
        self.pairs.calls.extend(has_standby.then_some(site));
    }

    /// Call it after each step. It first gives the lead to each standby whose partner's answer is overdue. Both answers wait
    /// in the same queues, so a leader that is slow replaces nobody.
    pub(crate) fn take_calls(&mut self, now: Now) -> BTreeSet<SiteId> {
        let heard_ms = self.heard_through(now).steady_ms;
        let is_overdue = |_: &_, call: &mut Unanswered| call.answer.is_some_and(|(ms, _)| ms <= heard_ms);
        for (site, Unanswered { answer, .. }) in
            Vec::from_iter(self.pairs.unanswered.extract_if(.., is_overdue))
        {
            answer
                .into_iter()
                .for_each(|(_, ask)| _ = self.decide(now, site, Ask { wish: Wish::Lead, ..ask }));
        }
        let call = Unanswered { called_ms: now.steady_ms, answer: None };
        self.pairs.calls.iter().for_each(|site| _ = self.pairs.unanswered.entry(*site).or_insert(call));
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
