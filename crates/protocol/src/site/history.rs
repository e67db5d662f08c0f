//! The sealed ticks that a site keeps at hand: the latest to answer cuts, and older beats to forecast from.
//!
//! Each keeps the rules that it was sealed with, so it goes on answering for a rule that is edited, as long as the edit
//! leaves the rule's sums alone.

use std::collections::VecDeque;
use std::sync::Arc;

use safezone_rules::{KeyLimits, Rule, RuleSet};

use crate::message::ledger::Window;
use crate::message::{Ask, RuleIndex, Sample};
use crate::timing::Schedule;
use crate::timing::cadence::{Cadence, MISSED_TICKS};
use crate::{Caveat, Gaps, GroupSums, SealedTick, Tick, Uncounted};

/// Covers a cut that is asked for a beat late and then waits out its deadline.
const RECENT_TICKS: usize = 32;

/// How many older beats are kept.
const OLDER_BEATS: usize = 24;

/// Tables of groups are large, so a beat that is older than this keeps its sums but not its tables.
const RECENT_GROUPS_TICKS: u64 = 45;

/// A keyed rule's part of a sealed tick.
#[derive(Clone, Debug)]
pub(super) struct SealedTable {
    pub window: Window,
    pub table: Arc<GroupSums>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct History {
    recent: VecDeque<SealedTick>,
    older: VecDeque<SealedTick>,
    /// Still older ticks at which slow rules were judged. Under a long lease even the last of those may be here.
    heartbeats: VecDeque<SealedTick>,
}

impl History {
    pub fn push(&mut self, sealed: SealedTick, schedule: Schedule) {
        if schedule.beat_at(sealed.tick) == sealed.tick {
            self.drop_tables(&sealed, schedule);
        }
        self.recent.push_back(sealed);
        if self.recent.len() > RECENT_TICKS {
            let oldest = self.recent.pop_front().filter(|old| schedule.beat_at(old.tick) == old.tick);
            self.older.extend(oldest);
        }
        if self.older.len() > OLDER_BEATS {
            let oldest = self.older.pop_front();
            self.heartbeats.extend(oldest.filter(|old| old.tick.0.is_multiple_of(schedule.heartbeat_ticks)));
        }
        while self.heartbeats.len() as u64 > MISSED_TICKS && self.heartbeats[0].groups.is_empty() {
            self.heartbeats.pop_front();
        }
    }

    /// Drops the tables of groups that no leader can ask for any more.
    fn drop_tables(&mut self, latest: &SealedTick, schedule: Schedule) {
        let can_be_asked = |rule: &Rule, tick: Tick| {
            let cadence = Cadence::of(rule, latest.rules.lease_ms(), schedule);
            let oldest = cadence.judged_at(latest.tick) - cadence.backlog_ticks() - cadence.interval;
            latest.tick.since(tick) <= RECENT_GROUPS_TICKS
                || (tick >= oldest && cadence.judged_at(tick) == tick)
        };
        let all = self.heartbeats.iter_mut().chain(&mut self.older).chain(&mut self.recent);
        for SealedTick { tick, rules, groups, .. } in all {
            groups.retain(|&(index, _)| {
                let now =
                    latest.rules.rules().iter().find(|rule| rule.can_use_sums_of(&rules.rules()[index]));
                now.is_some_and(|rule| can_be_asked(rule, *tick))
            });
        }
    }

    pub fn latest(&self) -> Option<&SealedTick> {
        self.recent.back()
    }

    pub fn at(&self, tick: Tick) -> Option<&SealedTick> {
        [&self.recent, &self.older, &self.heartbeats].into_iter().find_map(|ticks| {
            ticks.binary_search_by_key(&tick, |sealed| sealed.tick).ok().map(|index| &ticks[index])
        })
    }

    /// The first tick at hand that is not before `tick`.
    pub fn first_from(&self, tick: Tick) -> Option<&SealedTick> {
        [&self.heartbeats, &self.older, &self.recent]
            .into_iter()
            .find_map(|ticks| ticks.get(ticks.partition_point(|sealed| sealed.tick < tick)))
    }

    /// What the latest tick does not count, with the indexes of `rules`. It may have been sealed under others.
    pub fn uncounted(&self, rules: &RuleSet) -> Uncounted {
        let Some(latest) = self.latest() else { return Uncounted::default() };
        let no_keys = rules.rules().iter().enumerate().filter_map(|(index, rule)| {
            Some((index, latest.uncounted.without_keys(find(latest, index, rule)?)?))
        });
        Uncounted { no_keys: no_keys.collect() }
    }

    /// The sums that were asked for. For a tick that is not at hand it gives zeros, and says that they are no use.
    pub fn answer(&self, ask: Ask, rules: &RuleSet) -> Sample {
        let Ask { tick, rule: index, .. } = ask;
        let rule = &rules.rules()[index];
        self.at(tick).map_or_else(|| unknown(tick, index, rule), |sealed| sample(sealed, index, rule))
    }

    /// A keyed rule's groups at a tick. If they are not at hand it gives none, and says that they are no use.
    pub fn groups_at(&self, tick: Tick, index: RuleIndex, rule: &Rule) -> SealedTable {
        self.at(tick).and_then(|sealed| groups(sealed, index, rule)).unwrap_or_else(|| SealedTable {
            window: Window { gaps: Gaps::up_to(Caveat::Filling, tick), ..Window::default() },
            table: Arc::default(),
        })
    }

    /// The newest of a keyed rule's groups that are at hand.
    pub fn latest_groups(&self, index: RuleIndex, rule: &Rule) -> Option<SealedTable> {
        let all = self.heartbeats.iter().chain(&self.older).chain(&self.recent);
        all.rev().find_map(|sealed| groups(sealed, index, rule))
    }
}

/// A keyed rule's part of a sealed tick, unless the tick has no table for it or the table was still being filled.
pub(super) fn groups(sealed: &SealedTick, index: RuleIndex, rule: &Rule) -> Option<SealedTable> {
    let found = find(sealed, index, rule)?;
    let (_, table) = sealed.groups.iter().find(|(index, _)| *index == found)?;
    // A table does not say for how long a key has been silent, so under a shorter `forget_after` any such key may be forgotten.
    // See `a_table_with_a_silent_key_is_no_use_once_forget_after_is_shorter`.
    if rule.key_limits.forget_after_ticks < sealed.rules.rules()[found].key_limits.forget_after_ticks
        && table.rows().any(|(_, sums)| sums.iter().all(|sum| *sum == 0))
    {
        return None;
    }
    let KeyLimits { max_groups, max_key_bytes, .. } = rule.key_limits;
    let fits =
        || table.len() <= max_groups && table.iter().all(|(_, key, _)| key.as_bytes().len() <= max_key_bytes);
    if !rule.key_limits.are_as_wide_as(sealed.rules.rules()[found].key_limits) && !fits() {
        return None;
    }
    let gaps = Gaps::of_rule(&sealed.gaps, found);
    let mut window = Window { span: sealed.spans[found], gaps: gaps.of_every_key(), ..Window::default() };
    if gaps.has(&Caveat::TooManyGroups) {
        // A table that overflowed narrower bounds lacks keys that the rule now watches, and does not list the long ones.
        let bounds = |rule: &Rule| (rule.key_limits.max_groups, rule.key_limits.max_key_bytes);
        if bounds(&sealed.rules.rules()[found]) != bounds(rule) {
            return None;
        }
        window.leave_unwatched(table.turned_away());
    }
    let is_filled = !gaps.has(&Caveat::Filling);
    is_filled.then(|| SealedTable { window, table: Arc::clone(table) })
}

/// One rule's part of a sealed tick. Ticks sealed before the rule came have zeros, and say so.
pub(super) fn sample(sealed: &SealedTick, index: RuleIndex, rule: &Rule) -> Sample {
    let Some(found) = find(sealed, index, rule) else { return unknown(sealed.tick, index, rule) };
    let (span, sums) = (sealed.spans[found], sealed.sums[sealed.rules.rules()[found].range.clone()].to_vec());
    Sample { rule: index, tick: sealed.tick, span, sums, gaps: gaps(sealed, index, rule), promise: None }
}

fn unknown(tick: Tick, index: RuleIndex, rule: &Rule) -> Sample {
    let sums = vec![0; rule.range.len()];
    Sample { rule: index, tick, span: None, sums, gaps: Gaps::up_to(Caveat::Filling, tick), promise: None }
}

/// What a rule's sums at a sealed tick do not cover.
pub(super) fn gaps(sealed: &SealedTick, index: RuleIndex, rule: &Rule) -> Gaps {
    match find(sealed, index, rule) {
        Some(found) => Gaps::of_rule(&sealed.gaps, found).clone(),
        None => Gaps::up_to(Caveat::Filling, sealed.tick),
    }
}

/// The rule's index in the set that the tick was sealed with: nearly always the same set.
pub(super) fn find(sealed: &SealedTick, index: RuleIndex, rule: &Rule) -> Option<RuleIndex> {
    let rules = sealed.rules.rules();
    let same = |other: &Rule| rule.can_use_sums_of(other);
    if rules.get(index).is_some_and(same) { Some(index) } else { rules.iter().position(same) }
}
