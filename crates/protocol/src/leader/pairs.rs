//! The leader as the controller of the sites that are [pairs](crate::pair).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::Leader;
use crate::pair::{Ask, Controller, Decision, InSyncSet, MemberId, Records, Role, Saved, Wish};
use crate::store::Fleet;
use crate::timing::{CUT_DEADLINE_MS, MAX_ROUND_TRIP_MS, PATIENCE_MS};
use crate::{Epoch, Now, SiteId, SiteView, Tick};

#[derive(Clone, Debug, Default)]
pub(super) struct Pairs {
    controllers: BTreeMap<SiteId, Controller>,
    stranded: BTreeMap<(SiteId, MemberId), Stranded>,
    /// When each was last given another active member, on the steady clock.
    succeeded_ms: BTreeMap<SiteId, u64>,
    calls: BTreeSet<SiteId>,
    unanswered: BTreeMap<SiteId, Unanswered>,
}

/// A member that asks for the lead, and may lack acknowledged batches.
#[derive(Clone, Copy, Debug)]
struct Stranded {
    /// Its disk, and where that log ends.
    log: (Saved, u64),
    /// The first tick through which it was shown to have lost input. An operator who gave up less meant another loss.
    since: Tick,
    /// When it last asked, on the steady clock.
    asked_ms: u64,
}

impl Stranded {
    fn is_waiting(&self, now: Now) -> bool {
        now.steady_ms < self.asked_ms + CUT_DEADLINE_MS
    }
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

    /// Since when this very log has been waiting for an operator.
    fn stranded_since(&self, site: SiteId, Ask { word, .. }: Ask) -> Option<Tick> {
        let stranded = self.stranded.get(&(site, word.saved.disk.member))?;
        (stranded.log == (word.saved, word.position)).then_some(stranded.since)
    }
}

impl Leader {
    pub(crate) fn handle_ask(&mut self, now: Now, site: SiteId, ask: Ask) {
        match (self.decide(now, site, ask), ask.wish) {
            (Decision::Stranded, _) => {
                let since = self.pairs.stranded_since(site, ask).unwrap_or(now.tick() - 1);
                let stranded =
                    Stranded { log: (ask.word.saved, ask.word.position), since, asked_ms: now.steady_ms };
                self.pairs.stranded.insert((site, ask.word.saved.disk.member), stranded);
            }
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
        // An operator gives up what the site is shown to lack at that moment. So it is this log's loss only if the log was waiting
        // by then, and no other has been heard since.
        let is_its_loss = |tick: &Tick| {
            self.pairs.stranded_since(site, ask).is_some_and(|since| since <= *tick)
                && mark.tick <= *tick
                && !self.sites.is_attending(site)
        };
        let records = Records {
            set: lineage.pairs.get(&site).copied(),
            era: lineage.generation.began,
            unused_generation: Epoch(Epoch::start_of(self.term).0 + 1),
            // One that follows has compared its log with the one that the mark is of, and the mark may be newer than its ask.
            position: if ask.word.role == Role::Following { 0 } else { mark.position },
            has_first_speaker: self.sites.sole_tenure(now, site).is_some_and(|it| it <= InSyncSet::FIRST),
            tick: now.tick(),
            accepted_loss: member.accepted_loss(self.fleet.version).filter(is_its_loss),
        };
        let decision = self.pairs.controllers.entry(site).or_default().decide(ask, records);
        if let Decision::Commit(set) = decision {
            if records.set.is_some_and(|last| last.active.member != set.active.member) {
                self.pairs.succeeded_ms.insert(site, now.steady_ms);
            }
            self.pairs.stranded.retain(|(other, _), _| *other != site);
            self.pairs.unanswered.remove(&site);
            self.publisher.edit_lineage(|lineage| _ = Arc::make_mut(&mut lineage.pairs).insert(site, set));
        }
        decision
    }

    /// A site that is added again has its set under its new id. Call it with each fleet that goes to the store.
    pub(super) fn carry_sets_over(&mut self, fleet: &Fleet) {
        let ids: BTreeMap<_, _> = fleet.members().map(|(site, name)| (name, site)).collect();
        let id_now = |site: SiteId| fleet.sites.get(site.index()).and_then(|it| ids.get(it.name.as_str()));
        self.publisher.edit_lineage(|lineage| {
            // Of a name's ids, the latest comes last.
            let sets = lineage.pairs.iter().map(|(site, set)| (*id_now(*site).unwrap_or(site), *set));
            lineage.pairs = Arc::new(sets.collect());
        });
    }

    /// A lone site speaks for this site, so its set is void. Should it be made a pair again, that begins with the lone site's log.
    pub(super) fn forget_set_of_lone_site(&mut self, now: Now, site: SiteId) {
        if self.publisher.lineage().pairs.contains_key(&site)
            && self.sites.sole_tenure(now, site) == Some(Epoch(0))
        {
            self.publisher.edit_lineage(|lineage| _ = Arc::make_mut(&mut lineage.pairs).remove(&site));
        }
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
        let mut members = self.pairs.stranded.range((view.site, MemberId::A)..=(view.site, MemberId::B));
        if !view.present && members.any(|(_, stranded)| stranded.is_waiting(now)) {
            view.lost_through = view.lost_through.max(Some(now.tick() - 1));
        }
    }
}
