//! What is judged at one time: a rule over some of its sites, and the alerts that it has there.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use safezone_coordinator::json::{Phase, ReasonCode, RuleStatus, State};
use safezone_protocol::timing::{BEAT_TICKS, Distance, Schedule};
use safezone_protocol::{Epoch, TICK_MS, Tick};

use super::definition::{self, Definition};
use super::faults::{self, Health};
use super::leases::site_numbers;
use super::ranges::{self, Ranges};
use super::scope::Scope;
use super::{DEADLINE_MS, DEADLINE_TICKS, Excuse, FaultKind, FaultSpan, Record, Sighting, Verdict, fires};
use crate::oracle::Oracle;

/// One definition of a rule, over one scope.
pub struct Case<'a> {
    pub record: &'a Record,
    pub definition: &'a Definition<'a>,
    pub oracle: &'a Oracle<'a>,
    pub scope: Scope,
    /// The faults that concern the scope, with what follows from them, in the order in which they began.
    pub faults: Vec<FaultSpan>,
    /// From long enough before it is judged to see where its first waits began.
    pub health: Vec<(Range<u64>, Health)>,
    /// Of the rule's own status, under any version of the rule, in order of time.
    pub sightings: &'a [&'a Sighting],
}

/// A rule, or one of its groups.
#[derive(Default)]
pub struct Alert<'a> {
    pub name: String,
    /// Its group, in the order of the rule's `by`.
    pub group: Vec<(String, String)>,
    /// The oracle's number for its key.
    pub key: usize,
    /// Whether it is a group of a keyed rule.
    pub is_key: bool,
    /// The ticks at which the rule's bounds on keys may have left it unwatched.
    pub unwatched: Ranges,
    /// Under any version of the rule, in order of time.
    pub sightings: Vec<&'a Sighting>,
}

impl<'a> Alert<'a> {
    /// Says what is wrong with one of its statuses.
    pub fn describe(&self, seen: &Sighting, why: &str) -> String {
        format!("{} {}, epoch {}: {why}", self.name, seen.status.status, seen.status.epoch)
    }

    /// The first sighting of each of its changes, in the order of their epochs.
    pub fn changes(&self) -> Vec<&'a Sighting> {
        let mut first = BTreeMap::new();
        for run in self.sightings.chunk_by(|a, b| a.status.epoch == b.status.epoch) {
            first.entry(run[0].status.epoch).or_insert(run[0]);
        }
        first.into_values().collect()
    }

    /// The ticks from each time that it was seen to fire until it was next seen to be SAFE.
    pub fn incident_ticks(&self) -> Ranges {
        let changes = self.changes();
        let spells =
            changes.iter().enumerate().filter(|(_, seen)| fires(&seen.status)).map(|(index, seen)| {
                let safe = changes[index..].iter().find(|it| it.status.status == State::Safe);
                Tick::at(seen.at_ms).0..safe.map_or(u64::MAX, |it| Tick::at(it.at_ms).0)
            });
        ranges::merged(spells)
    }

    /// From when a change was seen until a later one was, or the record ends.
    pub fn held_ms(&self, seen: &Sighting, record: &Record) -> Range<u64> {
        let next = self.sightings.iter().find(|next| next.status.epoch > seen.status.epoch);
        seen.at_ms..next.map_or(record.until_ms, |next| next.at_ms)
    }
}

impl<'a> Case<'a> {
    pub fn new(
        definition: &'a Definition<'a>,
        faults: &[FaultSpan],
        scope: Scope,
        sightings: &'a [&'a Sighting],
    ) -> Self {
        let (record, oracle) = (definition.record, &definition.oracle);
        let mut faults = scope.faults(faults, &record.maintenance, definition.longest_lease_ms());
        faults.retain(|fault| !matches!(fault.kind, FaultKind::Filling(_)) || definition.is_filled_by(fault));
        for fault in &mut faults {
            // Lost input is missed for as long as this rule would count it, and then for as long as it would remember its keys.
            if let FaultKind::InputLost { ticks, .. } = &fault.kind {
                fault.until_ms = fault.until_ms.max((*ticks.end() + oracle.rule.span_ticks()).end_ms());
            }
            if matches!(fault.kind, FaultKind::InputLost { .. } | FaultKind::NewLog(_)) {
                let memory_ms = oracle.rule.key_limits.forget_after_ticks * TICK_MS;
                fault.until_ms = fault.until_ms.saturating_add(memory_ms);
            }
        }
        faults.sort_by_key(|fault| fault.from_ms);
        let (wait_ms, judged) = (definition.wait_ms(), definition.judged_ticks());
        let lead_ticks = if wait_ms == 0 { 0 } else { (wait_ms + 4 * oracle.lease_ms) / TICK_MS };
        let ticks = (judged.start + DEADLINE_TICKS).saturating_sub(lead_ticks)..judged.end;
        let excuses = |fault: &&FaultSpan| wait_ms > 0 || !faults::is_like_a_failover(fault, &faults);
        let excusing: Vec<FaultSpan> = faults.iter().filter(excuses).cloned().collect();
        let health = Health::over(&excusing, |fault| definition.lease_ms_since(fault.from_ms), ticks);
        Self { record, definition, oracle, scope, faults, health, sightings }
    }

    /// The ticks in which this definition was known to be running, and the clients were watching.
    pub fn judged_ticks(&self) -> Range<u64> {
        self.definition.judged_ticks()
    }

    /// Whether its `for` is a lease or more, so that it is judged only at heartbeats.
    pub fn is_slow(&self) -> bool {
        self.oracle.rule.for_ms >= self.oracle.lease_ms
    }

    /// The longest time from one tick at which it is judged to the next.
    pub fn longest_look_ticks(&self) -> u64 {
        if self.is_slow() { self.oracle.lease_ms / TICK_MS } else { BEAT_TICKS }
    }

    /// Whether there may have been no leader to judge a tick, up to `later_ms` after it.
    pub fn may_lack_leader(&self, tick: u64, later_ms: u64) -> bool {
        let at_ms = Tick(tick).end_ms();
        self.has_fault(at_ms - DEADLINE_MS, at_ms + later_ms, |kind| *kind == FaultKind::TooFewCoordinators)
    }

    /// Whether a leader must have judged a tick, whatever its beat.
    pub fn had_to_be_judged(&self, tick: u64) -> bool {
        let end_ms = Tick(tick).end_ms();
        // `coordinators_apart` shortens the beat. A test of real processes that places them apart sets it outside the record.
        let set_ms = self.record.ledger.configs().iter().map(|rules| rules.coordinators_apart_ms());
        let (farthest, nearest_ms) = match () {
            () if self.record.hearing.is_some() => {
                (Distance::of(set_ms.clone().max().unwrap_or(0)), set_ms.min().unwrap_or(0))
            }
            () if self.record.coordinators == 1 => (Distance::of(set_ms.max().unwrap_or(0)), 0),
            () => (Distance::Global, 0),
        };
        let is_due = |round_trip_ms| {
            let schedule = Schedule::new(self.oracle.lease_ms, Distance::of(round_trip_ms));
            tick.is_multiple_of(if self.is_slow() { schedule.heartbeat_ticks } else { schedule.beat_ticks })
        };
        let is_in_failover = |from_ms: u64| from_ms.abs_diff(end_ms) <= DEADLINE_MS;
        let mut losses =
            self.faults.iter().filter(|fault| matches!(fault.kind, FaultKind::CoordinatorLost(_)));
        (nearest_ms..=farthest.round_trip_ms()).step_by(10).chain([nearest_ms]).all(is_due)
            && tick >= self.judged_ticks().start + DEADLINE_MS / TICK_MS
            && !self.may_lack_leader(tick, self.grace_ticks() * TICK_MS)
            && !losses.any(|fault| is_in_failover(fault.from_ms) || is_in_failover(fault.until_ms))
    }

    /// Whether it must also have come to a finding there, over the sites at hand.
    pub fn had_to_be_found(&self, tick: u64) -> bool {
        self.had_to_be_found_without(tick, |_| false)
    }

    /// The same, if it has already missed some sites. It does not wait for those, whatever is left of their leases.
    pub fn had_to_be_found_without(&self, tick: u64, is_missed: impl Fn(usize) -> bool) -> bool {
        let due = tick + DEADLINE_TICKS;
        let is_awaited = |kind: &FaultKind| matches!(kind, FaultKind::Unreachable(it) | FaultKind::Impaired(it) if !is_missed(*it));
        let may_wait = || self.has_fault(Tick(tick).end_ms() - DEADLINE_MS, Tick(due).end_ms(), is_awaited);
        let mut near = self.health.iter().filter(|(ticks, _)| ranges::overlap(ticks, &(tick..due + 1)));
        self.had_to_be_judged(tick)
            && due < self.judged_ticks().end
            && near
                .all(|(_, it)| !(it.has_silent_site && may_wait()) && it.excuse.is_none() && it.delay_ms == 0)
    }

    /// How long after its wait a change may take.
    pub fn grace_ticks(&self) -> u64 {
        definition::grace_ticks(self.oracle.rule, self.oracle.lease_ms)
    }

    /// How long a site's news may take if it waits for a heartbeat.
    pub fn news_ticks(&self) -> u64 {
        self.definition.longest_lease_ms() / TICK_MS + DEADLINE_TICKS
    }

    /// Whether some fault that passes a test was in force at some instant of a span.
    pub fn has_fault(&self, from_ms: u64, until_ms: u64, test: impl Fn(&FaultKind) -> bool) -> bool {
        self.faults.iter().any(|fault| test(&fault.kind) && fault.touches(from_ms, until_ms))
    }

    /// Whether the store went backward in a span, or so shortly before that clients may not have seen it yet.
    pub fn has_rollback(&self, from_ms: u64, until_ms: u64) -> bool {
        self.has_fault(from_ms.saturating_sub(DEADLINE_MS), until_ms, |kind| {
            *kind == FaultKind::StoreRolledBack
        })
    }

    /// When the store went backward, and when a new generation began for that, which may be much later.
    pub fn restores_ms(&self) -> impl Iterator<Item = Range<u64>> {
        let rollbacks = self.faults.iter().filter(|it| it.kind == FaultKind::StoreRolledBack);
        let generations = self.record.hearing.iter().flat_map(|it| &it.generations);
        rollbacks.map(|it| it.from_ms..it.until_ms).chain(generations.map(|(ms, _)| ms - DEADLINE_MS..*ms))
    }

    /// Whether either did in a span, or so shortly before that clients may not have seen it yet.
    pub fn has_restore(&self, from_ms: u64, until_ms: u64) -> bool {
        self.restores_ms().any(|ms| {
            ranges::overlap(&ms, &(from_ms.saturating_sub(DEADLINE_MS)..until_ms.saturating_add(1)))
        })
    }

    /// The spans in which a duplicate ran while the site itself could not be heard.
    pub fn replacements(&self, site: usize) -> Vec<Range<u64>> {
        let is_duplicate =
            |it: &&FaultSpan| matches!(it.kind, FaultKind::Duplicate { site: it, .. } if it == site);
        let silences = || self.faults.iter().filter(|it| it.kind == FaultKind::Impaired(site));
        let overlaps = self.faults.iter().filter(is_duplicate).flat_map(|it| {
            silences().map(|silence| it.from_ms.max(silence.from_ms)..it.until_ms.min(silence.until_ms))
        });
        overlaps.filter(|ms| !ms.is_empty()).collect()
    }

    /// Whether all coordinators were lost together at some instant of a span.
    pub fn loses_every_coordinator(&self, from_ms: u64, until_ms: u64) -> bool {
        let is_lost = |ms, index| self.has_fault(ms, ms, |kind| *kind == FaultKind::CoordinatorLost(index));
        let onsets_ms = self.faults.iter().map(|fault| fault.from_ms.max(from_ms));
        onsets_ms
            .filter(|ms| *ms <= until_ms)
            .any(|ms| (0..self.record.coordinators).all(|it| is_lost(ms, it)))
    }

    /// The keys that may have had their last records at a site which had yet to learn of the rule, each with the ticks at
    /// which it would then have fallen silent. A site that is away at an edit counts from the window in which it returns.
    pub fn unseen_silences(&self) -> HashMap<usize, Ranges> {
        let (mut unseen, span_ticks) = (HashMap::<usize, Ranges>::new(), self.oracle.rule.span_ticks());
        let rule = self.oracle.rule;
        // Until a site learns of a longer window, it forgets keys as the earlier rule did.
        let lengthened =
            self.definition.earlier_rules().filter(|(_, it)| it.reach_ticks() < rule.reach_ticks());
        let first_ms = self.definition.counts_since_ms();
        let edits = lengthened.map(|(ms, it)| (ms, Some(it))).chain([(first_ms, None)]);
        for (edited_ms, earlier) in edits.filter(|(ms, _)| *ms > 0 && rule.key_limits.forget_after_ticks > 0)
        {
            for site in (0..self.record.sites).filter(|site| !self.scope.others.contains(site)) {
                // One that is retired is told of no rule either, nor is any while there is no leader.
                let is_untold = |kind: &FaultKind| kind.is_silence() || *kind == FaultKind::NotInFleet(site);
                let silences = self.faults.iter().filter(|it| {
                    is_untold(&it.kind) && it.kind.site() == Some(site) || it.kind.is_outside_model()
                });
                let told_ms = silences.fold(edited_ms, |told_ms, fault| {
                    let is_away = fault.touches(edited_ms.saturating_sub(DEADLINE_MS), told_ms);
                    if is_away { told_ms.max(fault.until_ms.saturating_add(DEADLINE_MS)) } else { told_ms }
                });
                if told_ms == edited_ms {
                    continue;
                }
                self.oracle.arrivals(Some(site), |tick, key| {
                    let saw_it = earlier.filter(|it| Tick::at(first_ms).0 < tick + it.span_ticks());
                    let reach_ticks = saw_it.map_or(0, |it| it.reach_ticks());
                    if tick + span_ticks.max(reach_ticks) <= Tick::at(told_ms).0 {
                        unseen.entry(key).or_default().push(tick..tick + span_ticks + 1);
                    }
                });
            }
        }
        unseen
    }

    /// Each set of sites that clients were told a status lacked, during some ticks or while findings of those were due.
    pub fn lacked_sites(&self, ticks: &Range<u64>) -> impl Iterator<Item = BTreeSet<usize>> {
        let by = |tick: u64| self.sightings.partition_point(|seen| Tick::at(seen.at_ms).0 < tick);
        let near = &self.sightings
            [by(ticks.start).saturating_sub(1)..by(ticks.end.max(ticks.start) + self.grace_ticks())];
        let lists = |seen: &'a Sighting| [&seen.status.missing_sites, &seen.status.excluded_sites];
        let spells = near.chunk_by(move |a, b| lists(a) == lists(b));
        spells.map(move |spell| lists(spell[0]).into_iter().flat_map(|names| site_numbers(names)).collect())
    }

    /// Whether none of its sites is in the fleet.
    pub fn has_no_site(&self, health: &Health) -> bool {
        let is_away = |site| health.outsiders.contains(&site) || self.scope.others.contains(&site);
        (0..self.record.sites).all(is_away)
    }

    /// Whether its last site may have left.
    pub fn may_be_deserted(&self, health: &Health) -> bool {
        let lists = [&health.outsiders, &health.movers, &self.scope.others];
        (0..self.record.sites).all(|site| lists.iter().any(|list| list.contains(&site)))
    }

    /// Whether a change ends its incident because the rule's last site has been retired. A wrong label ends none.
    pub fn has_retired_its_sites(&self, status: &RuleStatus) -> bool {
        let is_retired = |fault: &FaultSpan| {
            matches!(fault.kind, FaultKind::NotInFleet(site) | FaultKind::Moving(site) if !self.scope.others.contains(&site))
                && fault.touches(
                    status.changed_at_unix_ms.saturating_sub(DEADLINE_MS),
                    status.changed_at_unix_ms + DEADLINE_MS,
                )
        };
        status.reason_code == Some(ReasonCode::NoSites)
            && status.incident.as_ref().is_some_and(|it| it.phase == Phase::Ended)
            && self.record.faults.iter().any(is_retired)
    }

    /// The ticks at which it had had no site for 3 s.
    pub fn ticks_without_sites(&self) -> Ranges {
        let spells = self.health.iter().filter(|(_, health)| self.has_no_site(health));
        ranges::merged(spells.map(|(ticks, _)| ticks.clone()))
    }

    /// Whether every one of its sites may be left out, so that there may be nothing to find.
    pub fn may_have_no_site(&self, health: &Health) -> bool {
        let may_be_away = |site| {
            health.outsiders.contains(&site)
                || self.scope.others.contains(&site)
                || health.may_leave_out(site)
        };
        (0..self.record.sites).all(may_be_away)
    }

    /// Counts the ticks at which all sites were reachable, and those of them at which a status could be late.
    pub fn count_excuses(&self, verdict: &mut Verdict) {
        let (counts, judged) = (&mut verdict.counts, self.judged_ticks());
        let first = judged.start + DEADLINE_TICKS;
        let changing = self.definition.asked_tick().map_or(0..0, |asked| asked..first.min(judged.end));
        let before = Health::over(&self.faults, |_| self.oracle.lease_ms, changing);
        let changing = before.iter().map(|(ticks, health)| (ticks.clone(), health, Some(Excuse::NewRule)));
        let settled = self.health.iter().map(|(ticks, health)| {
            (
                ticks.start.max(first)..ticks.end,
                health,
                health.excuse.or(self.may_have_no_site(health).then_some(Excuse::OnlySites)),
            )
        });
        for (ticks, _, excuse) in changing
            .chain(settled)
            .filter(|(_, health, _)| health.is_reachable() && !self.has_no_site(health))
        {
            let ticks = ticks.end.saturating_sub(ticks.start);
            counts.reachable_ticks += ticks;
            if let Some(excuse) = excuse.filter(|_| ticks > 0) {
                *counts.excused_ticks.entry(excuse).or_default() += ticks;
            }
        }
    }

    /// From when a key's status no longer stands, although nothing has replaced it. An edit may end it, and a store that
    /// went backward may have forgotten that the group ever fired. Clients see both in the rule's own status.
    pub fn lapses_at_ms(&self, status: &RuleStatus) -> Option<u64> {
        let ends_it = |own: &&&Sighting| {
            let is_new_term = Epoch(own.status.epoch).term() != Epoch(status.epoch).term();
            own.status.epoch > status.epoch
                && (self.definition.is_redefined_between(status.rules_version, own.status.rules_version)
                    || is_new_term && self.has_restore(status.changed_at_unix_ms, own.at_ms))
        };
        self.sightings.iter().find(ends_it).map(|own| own.at_ms)
    }

    /// The first sighting of each term but the first.
    pub fn takeovers(&self) -> impl Iterator<Item = &'a Sighting> {
        let mut term = self.sightings.first().map(|seen| Epoch(seen.status.epoch).term());
        self.sightings.iter().copied().filter(move |seen| {
            let next = Some(Epoch(seen.status.epoch).term());
            let is_new = term < next;
            term = term.max(next);
            is_new
        })
    }

    /// The spans from the loss of a coordinator until clients first heard from a new leader that followed it.
    pub fn failovers_ms(&self) -> Ranges {
        let failover = |seen: &Sighting| {
            let mut losses =
                self.faults.iter().filter(|fault| matches!(fault.kind, FaultKind::CoordinatorLost(_)));
            let loss = losses.rfind(|loss| loss.from_ms <= seen.at_ms)?;
            (seen.at_ms < loss.from_ms + 2 * DEADLINE_MS).then_some(loss.from_ms..seen.at_ms)
        };
        self.takeovers().filter_map(failover).collect()
    }
}

/// The last tick that had ended before an instant.
pub fn tick_before(ms: u64) -> u64 {
    Tick::at(ms.saturating_sub(1)).0.saturating_sub(1)
}
