//! Judging and publishing a storm a slice at a time, so that leases, heartbeats and other rules go on in between.
//!
//! It is one long step that is interrupted: it goes by the sites as they were at its start, and takes no other round.
//! The summary and its validity stay as they were until the last key is done.

use std::sync::Arc;
use std::vec;

use safezone_rules::table::Limits;
use safezone_zones::Side;

use super::prover::{Finding, Round, Slot};
use super::publishing::Publishing;
use super::seeds::Seeds;
use super::watch::Basis;
use super::{Changes, KEY_COST, Keys, Monitor, Prover};
use crate::monitor::scope::Scope;
use crate::store::{Alerts, Inheritance};
use crate::{AlertId, Now};

/// However much other monitors have done in a step, each may do this part of a slice.
const LEAST_PART: usize = 64;

/// Looking for a key's sums at this many sites, which are away or hold its incident, takes as long as a look at the key.
const SITES_PER_LOOK: usize = 4;

/// To find a key's [range](crate::monitor::pages::Ranges) over this many last words does too.
const WORDS_PER_LOOK: usize = 64;

/// What a key's sums are likely to need of the sites that their round lacks. It decides nothing but what is worked out ahead.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Filling {
    /// It stays calm, or its page stays open.
    None,
    /// It has been across, and waits.
    Range,
    /// It has just crossed. The sites that have left since it was last settled may explain that.
    Explainers,
    /// It is back, and its alert has yet to end.
    EachSite,
}

impl Filling {
    pub fn of(keys: &Keys, slot: Slot, sums: &[i128]) -> Self {
        let is_across = |sums| keys.rules.of(slot).condition.judge(sums).side() == Some(Side::Across);
        match is_across(sums) {
            true if keys.may_fire_on_floors(slot) => Self::None,
            false if keys.is_calm(slot) => Self::None,
            true if keys.waits_seen(slot).next().is_some() => Self::Range,
            true if keys.is_calm(slot) => Self::Explainers,
            _ => Self::EachSite,
        }
    }
}

type Findings = vec::IntoIter<(Slot, Finding)>;

/// What is left of a step.
#[derive(Clone, Debug, Default)]
pub(super) struct StepWork {
    seeds: Option<(Alerts, Seeds)>,
    /// A round without its findings, and those of them that have yet to be judged.
    round: Option<(Round, Basis, Findings)>,
    /// Whether the keys are then published, and how far that has got.
    publishes: bool,
    publishing: Option<Publishing>,
}

/// A step that goes on in the next.
#[derive(Clone, Debug)]
pub(super) struct Interrupted {
    work: StepWork,
    scope: Scope,
    /// Whether the monitor is to restart afterward.
    pub must_restart: bool,
    /// The limits that it is to follow afterward.
    pub next_limits: Option<Limits>,
}

impl Interrupted {
    /// Whether a restart or other limits wait for its end.
    pub fn has_more_to_follow(&self) -> bool {
        self.must_restart || self.next_limits.is_some()
    }

    /// A round that lacks most sites takes far longer to judge than a whole one. So once it is overdue and they are all
    /// back, the rest of its keys are left open, for the next round.
    fn give_way_to_whole_round(&mut self, now: Now, scope: &Scope, deadline_ms: u64) {
        if let Some((round, _, findings)) = &mut self.work.round
            && (scope.missing.is_empty() && self.scope.missing.len() > self.scope.present.len())
            && now.unix_ms >= round.tick.end_ms() + deadline_ms
            && !matches!(findings.as_slice().last(), Some((_, Finding::Open)))
        {
            findings.as_mut_slice().iter_mut().for_each(|(_, finding)| *finding = Finding::Open);
        }
    }
}

impl StepWork {
    pub fn judging(mut round: Round, basis: Basis) -> Self {
        let findings = std::mem::take(&mut round.findings).into_iter();
        Self { round: Some((round, basis, findings)), ..Self::default() }
    }

    #[must_use]
    pub fn and_publishing(self, publishes: bool) -> Self {
        Self { publishes, ..self }
    }
}

impl<P: Prover + ?Sized> Monitor<P> {
    /// Takes over the first of its alerts, and asks the sites. A new leader starts all of its monitors in one step.
    pub(super) fn start(&mut self, now: Now, saved: &Alerts, scope: &Scope) {
        let next = AlertId::of_rule(&self.rule().name);
        let mut seeds = Seeds { next, ended: now.tick() - 1, are_waits_doubted: false, changes: None };
        let is_done = self.seed(saved, &mut seeds, &mut 0, self.least_room());
        self.restart(now, scope);
        if !is_done {
            self.interrupt(StepWork { seeds: Some((saved.clone(), seeds)), ..StepWork::default() }, scope);
        }
    }

    /// Goes through the stored alerts from the first again, now that their changes are known to be in force. Call it before
    /// the first step.
    pub fn inherit(&mut self, now: Now, saved: &Alerts, changes: Arc<dyn Inheritance>) {
        let next = AlertId::of_rule(&self.rule().name);
        if let Some((_, seeds)) = self.seeds_mut() {
            (seeds.next, seeds.changes) = (next, Some(changes));
        } else {
            // They are few, since the first slice had them all.
            let mut seeds =
                Seeds { next, ended: now.tick() - 1, are_waits_doubted: false, changes: Some(changes) };
            self.seed(saved, &mut seeds, &mut 0, usize::MAX);
        }
    }

    /// The alerts that it has yet to take over.
    pub(super) fn seeds_mut(&mut self) -> Option<&mut (Alerts, Seeds)> {
        self.interrupted.as_mut()?.work.seeds.as_mut()
    }

    /// Takes them all over at once.
    pub(super) fn finish_seeding(&mut self) {
        let rest = self.interrupted.take_if(|rest| rest.work.seeds.is_some());
        if let Some((saved, mut seeds)) = rest.and_then(|rest| rest.work.seeds) {
            self.seed(&saved, &mut seeds, &mut 0, usize::MAX);
        }
    }

    /// Whether some of its keys are further than others. Nothing may go by their states meanwhile.
    pub fn is_interrupted(&self) -> bool {
        self.interrupted.is_some()
    }

    /// Whether it or its prover could go on at once.
    pub fn has_work_left(&self) -> bool {
        self.is_interrupted() || self.prover.has_work_left() || self.has_hashes_left()
    }

    /// Does the rest of an interrupted step, however long that takes.
    pub fn finish_step(&mut self, now: Now, scope: &Scope, changes: &mut Changes) {
        while !self.resume(now, scope, changes) {
            changes.cost = 0;
        }
    }

    /// The prover's next round, unless many rules have a storm at once, and this one must wait its turn.
    pub(super) fn next_round(&mut self, now: Now, scope: &Scope, changes: &mut Changes) -> Option<Round> {
        let is_full = changes.cost >= self.room();
        if (is_full && changes.is_overdrawn) || (changes.is_edit_near && self.prover.may_exceed_slice()) {
            return None;
        }
        self.round_with_values(now, scope).inspect(|_| changes.is_overdrawn |= is_full)
    }

    /// Does as much as this step has room for. True if that is all.
    pub(super) fn work(
        &mut self,
        now: Now,
        mut work: StepWork,
        scope: &Scope,
        changes: &mut Changes,
    ) -> bool {
        let is_done = self.work_on(now, &mut work, scope, changes);
        if !is_done {
            self.interrupt(work, scope);
        }
        is_done
    }

    /// Goes on with an interrupted step. True if there is none any more.
    pub(super) fn resume(&mut self, now: Now, scope: &Scope, changes: &mut Changes) -> bool {
        let Some(mut rest) = self.interrupted.take() else { return true };
        rest.give_way_to_whole_round(now, scope, self.subject.cadence.deadline_ms);
        let is_done = self.work_on(now, &mut rest.work, &rest.scope, changes);
        // Its statuses should have changed by now, and cannot until the next step.
        if self.doubts_in(now.tick() - 1, scope) != (self.doubt.clone(), self.blindness.clone()) {
            self.validity = None;
        }
        if !is_done {
            self.interrupted = Some(rest);
            return false;
        }
        rest.next_limits.into_iter().for_each(|limits| self.follow_limits(now, limits, scope));
        if rest.must_restart {
            self.restart(now, scope);
        } else {
            self.needs = self.find_needs(scope);
        }
        true
    }

    fn interrupt(&mut self, work: StepWork, scope: &Scope) {
        // The lease of a site that has just been lost no longer bounds the read lease.
        if !scope.missing.is_empty() && self.summary.as_ref().is_some_and(|it| it.is_whole) {
            self.validity = None;
        }
        self.interrupted = Some(Box::new(Interrupted {
            work,
            scope: scope.clone(),
            must_restart: false,
            next_limits: None,
        }));
    }

    /// What all monitors together may cost in one step.
    fn room(&self) -> usize {
        self.prover.slice().saturating_mul(KEY_COST)
    }

    fn least_room(&self) -> usize {
        (self.room() / LEAST_PART).max(1)
    }

    /// See [`crate::Work::looks`].
    pub fn looks(&self) -> usize {
        self.looks
    }

    fn work_on(&mut self, now: Now, work: &mut StepWork, scope: &Scope, changes: &mut Changes) -> bool {
        let before = changes.cost;
        let is_done = self.do_slice(now, work, scope, changes);
        self.looks += changes.cost - before;
        is_done
    }

    /// In looks, while so many sites are `missing`, and so many have last `words`.
    fn cost_of(&self, slot: Slot, finding: &Finding, (missing, words): (usize, usize)) -> usize {
        let (Finding::Exact(sums, _) | Finding::Absent(sums) | Finding::SafeAgain(sums)) = finding else {
            return 1;
        };
        let holders = self.keys.holders(slot);
        let sites = missing.max(words) + holders;
        KEY_COST
            + match (sites >= SITES_PER_LOOK).then(|| Filling::of(&self.keys, slot, sums)) {
                None | Some(Filling::None) => 0,
                Some(Filling::Range) if holders == 0 => words / WORDS_PER_LOOK,
                Some(Filling::Explainers) if self.keys.met_by(slot) >= self.absences.serial => {
                    words / WORDS_PER_LOOK
                }
                Some(_) => sites / SITES_PER_LOOK,
            }
    }

    fn do_slice(&mut self, now: Now, work: &mut StepWork, scope: &Scope, changes: &mut Changes) -> bool {
        let end = self.room().max(changes.cost.saturating_add(self.least_room()));
        if let Some((saved, seeds)) = &mut work.seeds {
            return self.seed(saved, seeds, &mut changes.cost, end);
        }
        if let Some((round, basis, findings)) = &mut work.round {
            let absent = (self.absences.missing(), self.absences.words.iter().count());
            while changes.cost < end
                && let Some((slot, finding)) = findings.next()
            {
                changes.cost += self.cost_of(slot, &finding, absent);
                round.findings.push((slot, finding));
            }
            self.judge(round, basis, scope);
            if findings.len() > 0 {
                return false;
            }
            work.round = None;
        }
        !work.publishes || {
            let publishing = work.publishing.get_or_insert_with(|| self.begin_publishing(now, scope));
            self.publish(now, (publishing, end), scope, changes)
        }
    }
}
