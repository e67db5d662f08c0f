//! Stepping the monitors. Keyed rules are dealt into lanes, which run side by side.
//!
//! A step does only a slice of each rule's work, so the election and the other rules wait no longer than that. The slices
//! are cut into jobs by site or by shard, which any worker may take, so one busy rule has all of them.

use std::collections::BTreeMap;

use itertools::{Itertools, MinMaxResult};

use super::Leader;
use super::budget::{Budget, LEAST_PART};
use super::rules::{Keyed, Monitored, RunningRule};
use crate::monitor::ledger::share_sums;
use crate::monitor::{Changes, Scope};
use crate::outputs::outbox::Outbox;
use crate::status::Verdict;
use crate::workers::Crew;
use crate::{AlertId, Event, Now, SiteId, Workers};

/// While a rule with the 3 s deadline has a backlog, those with a long `for` do only what is little, for up to this long.
/// Then they share one step with it.
const YIELD_MS: u64 = 200;

/// None yields while one of their rounds has been open for this long, since a round that is late only grows.
const PATIENCE_MS: u64 = 2_000;

/// On a leader that keeps up, their rounds and the queries that follow have no backlog this long after the tick.
const OVERDUE_MS: u64 = 6_000;

/// What the rules of one lane have come to in a step.
#[derive(Clone, Debug, Default)]
pub(super) struct Outcome {
    published: Changes,
    /// Those of the incoming versions of rules.
    unseen: Changes,
    events: Vec<Event>,
    has_new_stand_ins: bool,
}

impl Leader {
    /// Whether a rule with a long `for` has a backlog, and has no status or is about to lose it.
    pub(super) fn is_behind(&self, now: Now) -> bool {
        let monitors = self.monitored().filter_map(Monitored::keyed).map(|it| &it.monitor);
        let mut busy = monitors.filter(|it| it.cadence().is_slow && it.has_backlog(LEAST_PART));
        busy.any(|it| it.is_urgent() || it.prover().is_aged(now, OVERDUE_MS))
    }

    pub(super) fn has_backlog(&self) -> bool {
        self.monitored().filter_map(Monitored::keyed).any(|it| it.monitor.has_backlog(LEAST_PART))
    }

    pub(super) fn next_budget(&mut self, each: usize, slow_yield: bool) -> Budget {
        self.turn = self.turn.wrapping_add(1);
        Budget { workers: self.workers, lanes: self.bounds.lanes.max(1), each, slow_yield, turn: self.turn }
    }

    /// Shares this step's time among the keyed rules that have no errands, and has each read some of the reports that have come.
    pub(super) fn read_streams(&mut self, now: Now) {
        self.stride.note_step(now, !self.running.iter().any(|it| it.is_apart) && self.is_behind(now));
        let monitors = || self.monitored_in_step().filter_map(Monitored::keyed).map(|it| &it.monitor);
        let is_pressed = monitors().any(|it| !it.cadence().is_slow && it.has_backlog(LEAST_PART))
            && !monitors().any(|it| it.cadence().is_slow && it.prover().is_open_after(now, PATIENCE_MS));
        let since_ms = self.yielding_since_ms.unwrap_or(now.steady_ms);
        let slow_yield = is_pressed && now.steady_ms < since_ms + YIELD_MS;
        self.yielding_since_ms = slow_yield.then_some(since_ms);
        let budget = self.next_budget(self.stride.part_of(self.bounds.changes_per_step), slow_yield);
        let decoded = read_streams(now, self.running.iter_mut().filter(|it| !it.is_apart), budget);
        self.note_decoded(now, decoded);
    }

    /// Steps the monitors that have no errands, and queues what has changed for the store.
    pub(super) fn judge(&mut self, now: Now, outbox: &mut Outbox) {
        self.scopes.iter_mut().for_each(|scope| scope.is_time_presumed = self.is_time_presumed);
        let judging = Judging {
            now,
            scopes: &self.scopes,
            workers: self.workers,
            lanes: self.bounds.lanes.max(1),
            is_edit_near: self.edits.is_near(),
            follows_policy: self.adviser.is_none(),
        };
        let mut outcomes = judging.judge(self.running.iter_mut().filter(|it| !it.is_apart).collect());
        outcomes.iter_mut().flat_map(|it| it.events.drain(..)).for_each(|event| outbox.event(event));
        self.take_outcomes(now, outcomes);
    }

    pub(super) fn take_outcomes(&mut self, now: Now, outcomes: Vec<Outcome>) {
        for Outcome { published, unseen, has_new_stand_ins, .. } in outcomes {
            self.has_news_of_sums |= has_new_stand_ins;
            let waits = self.overlaps.note(unseen);
            self.queue(now, waits);
            self.queue(now, published);
        }
    }
}

/// Has these rules read some of their reports. Gives how many statements each site's have had.
pub(super) fn read_streams<'a>(
    now: Now,
    rules: impl Iterator<Item = &'a mut RunningRule>,
    budget: Budget,
) -> BTreeMap<SiteId, usize> {
    let monitored = rules.flat_map(|running| &mut running.monitored);
    let mut monitors = Vec::from_iter(monitored.filter_map(Monitored::keyed_mut).map(|it| &mut it.monitor));
    let crews = budget.crews(&monitors);
    monitors.iter_mut().zip(&crews).for_each(|(it, crew)| it.equip(*crew));
    let read = budget.read(&mut monitors);
    let mut decoded = BTreeMap::new();
    for ((monitor, crew), read) in monitors.into_iter().zip(crews).zip(read) {
        // The book keeps up with the reading.
        monitor.equip(Crew { statements: crew.statements.max(read.min(budget.all())), ..crew });
        monitor.excuse_unread(now);
        for (site, statements) in monitor.take_decoded() {
            *decoded.entry(site).or_default() += statements;
        }
    }
    decoded
}

/// What rules are judged with.
pub(super) struct Judging<'a> {
    pub now: Now,
    pub scopes: &'a [Scope],
    pub workers: Workers,
    pub lanes: usize,
    pub is_edit_near: bool,
    /// False if an adviser stands in for the policy.
    pub follows_policy: bool,
}

impl Judging<'_> {
    /// Steps these rules' monitors. Keyed rules also follow the policy here.
    pub fn judge(&self, mut rules: Vec<&mut RunningRule>) -> Vec<Outcome> {
        share_storms(self.now, &mut rules);
        let outcomes = self.step_in_lanes(rules.iter_mut().map(|it| &mut **it).collect());
        share_storms(self.now, &mut rules);
        outcomes
    }

    fn step_in_lanes(&self, rules: Vec<&mut RunningRule>) -> Vec<Outcome> {
        let now = self.now;
        let provers =
            rules.iter().flat_map(|it| &it.monitored).filter_map(|it| Some(it.keyed()?.monitor.prover()));
        let workers = self.workers.for_statements(provers.clone().map(|it| it.book().size()).sum());
        let stages = provers.filter_map(|it| it.stage());
        let hindmost = if let MinMaxResult::MinMax(stage, _) = stages.minmax() { Some(stage) } else { None };
        // If only a few lanes had two rules, the other workers would wait for those.
        let keyed = rules.iter().filter(|it| it.rule.is_keyed()).count();
        let count = if keyed < 2 * self.lanes { keyed } else { self.lanes };
        let (mut lanes, mut dealt) = (vec![Vec::new()], 0);
        for running in rules {
            let lane = if running.rule.is_keyed() { dealt % count } else { 0 };
            dealt += usize::from(running.rule.is_keyed());
            lanes.resize_with(lanes.len().max(lane + 1), Vec::new);
            lanes[lane].push(running);
        }
        workers.map(lanes, |lane| {
            let changes = Changes { is_edit_near: self.is_edit_near, ..Changes::default() };
            let mut outcome = Outcome { published: changes.clone(), unseen: changes, ..Outcome::default() };
            for running in lane {
                running.fixed_view = None;
                outcome.step(now, running, self.scopes);
                let keyed = running.monitored.iter_mut().filter_map(Monitored::keyed_mut);
                for Keyed { monitor, policy } in
                    keyed.filter(|it| self.follows_policy && !it.monitor.is_interrupted())
                {
                    while hindmost.is_none_or(|stage| !monitor.prover().waits_for(now, stage)) {
                        monitor.follow(now, policy.advise(monitor));
                        if monitor.prover().turn().is_none() {
                            break;
                        }
                    }
                    monitor.send_some(now);
                }
            }
            outcome
        })
    }
}

/// Lets the rules of each family have the sums that they all need from one sheet.
fn share_storms(now: Now, running: &mut [&mut RunningRule]) {
    let monitored = running.iter_mut().flat_map(|running| &mut running.monitored);
    share_sums(now, monitored.filter_map(|it| Some((it.scope, &mut it.keyed_mut()?.monitor))));
}

impl Outcome {
    fn step(&mut self, now: Now, running: &mut RunningRule, scopes: &[Scope]) {
        let changes = if running.rule.is_incoming { &mut self.unseen } else { &mut self.published };
        let (first, mut has_judged) = (changes.statuses.len(), false);
        for monitored in &mut running.monitored {
            let (scope, known) = (&scopes[monitored.scope], changes.statuses.len());
            monitored.keyed_mut().into_iter().for_each(|it| it.monitor.follow_past(now));
            has_judged |= monitored.monitor_mut().step(now, scope, changes);
            self.has_new_stand_ins |= monitored.monitor_mut().take_news_of_sums();
            let Some((plain, _)) = monitored.plain_mut() else { continue };
            for (id, Verdict { status, .. }) in &changes.statuses[known..] {
                let times =
                    status.decision().and_then(|decision| plain.stopwatch.stop(now, decision.cut.tick));
                self.events.extend(times.map(|times| Event::Decided(id.clone(), times)));
            }
        }
        let own = running.own_change(scopes, &changes.statuses[first..], has_judged);
        changes.statuses.extend(own.map(|verdict| (AlertId::of_rule(&running.rule.name), verdict)));
    }
}
