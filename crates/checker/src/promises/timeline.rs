//! On which side of its limits each alert of a scope was, at each tick.

use std::collections::BTreeSet;
use std::ops::Range;

use safezone_protocol::{TICK_MS, Tick};
use safezone_rules::Rule;
use safezone_zones::Limit;

use super::faults::Health;
use super::{Case, DEADLINE_TICKS};
use crate::oracle::{Gap, Truth, is_beyond};

/// Where a value lies. A side is unknown within rounding of its limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Side {
    /// Whether the alert can be SAFE or FIRING. A group always can: with no value, it is not across.
    pub has_status: bool,
    /// Whether it is beyond the limit.
    pub across: Option<bool>,
    /// Whether it is beyond `recover_at`, or else the limit.
    pub keeps_firing: Option<bool>,
}

impl Side {
    /// A tick about which nothing can be said.
    pub const UNKNOWN: Self = Self { has_status: true, across: None, keeps_firing: None };
    /// A group that has had no records.
    const UNSEEN: Self = Self { has_status: true, across: Some(false), keeps_firing: Some(false) };

    /// Whether a group has no records, and is across for that very reason. Such a key is remembered only for a
    /// time, and only if a site has seen it.
    pub fn rests_on_memory(rule: &Rule, sums: &[i128]) -> bool {
        rule.is_keyed() && rule.key_limits.forget_after_ticks > 0 && sums.iter().all(|sum| *sum == 0)
    }

    pub fn of(rule: &Rule, sums: &[i128]) -> Self {
        let Truth { value: Some(value), across } = Truth::at(&rule.condition, sums) else {
            return Self { has_status: rule.is_grouped(), ..Self::UNSEEN };
        };
        let keeps_firing = match (rule.recover_at, rule.condition.limit) {
            (None, _) => across,
            (Some(threshold), Limit::Above(_)) => is_beyond(value, Limit::Above(threshold)),
            (Some(threshold), Limit::Below(_)) => is_beyond(value, Limit::Below(threshold)),
        };
        Self { has_status: true, across, keeps_firing }
    }
}

/// Ticks over which the same sites are missing and nothing else is wrong, with the 3 s before them.
pub struct Stretch {
    pub ticks: Range<u64>,
    /// Whether no site is missing.
    pub is_whole: bool,
    /// The input of the sites that are missing or do not count, in order.
    pub gaps: Vec<Gap>,
    /// For each key, the ticks at which its side changed. The first is the stretch's own.
    turns: Vec<Vec<(u64, Side)>>,
}

impl Stretch {
    /// The stretches of some ticks, without the sides of any key.
    pub fn outlines(case: &Case, ticks: Range<u64>) -> Vec<Self> {
        let health = |tick| (tick, Health::at(&case.faults, case.oracle.lease_ms, Tick(tick).end_ms()));
        let ticks: Vec<(u64, Health)> = ticks.map(health).collect();
        let outline = |run: &[(u64, Health)]| {
            let Health { outsiders, missing, .. } = &run[0].1;
            let away: BTreeSet<usize> =
                outsiders.iter().chain(missing).chain(&case.scope.others).copied().collect();
            let ticks = run[0].0.saturating_sub(DEADLINE_TICKS)..run[run.len() - 1].0 + 1;
            // With all of its sites away, an alert has no fleet to be judged over.
            let is_manned = away.len() < case.record.sites || !missing.is_empty();
            let gaps = away.into_iter().map(Gap::whole).collect();
            is_manned.then(|| Self { ticks, is_whole: missing.is_empty(), gaps, turns: Vec::new() })
        };
        ticks.chunk_by(|a, b| a.1 == b.1).filter(|run| !run[0].1.is_disturbed).filter_map(outline).collect()
    }

    /// The stretches from long enough before the case is judged to see where its first waits began.
    /// One whose missing sites' sums were not kept is left out.
    pub fn all(case: &Case) -> Vec<Self> {
        let (rule, judged) = (case.oracle.rule, case.judged_ticks());
        let wait_ms = rule.for_ms.max(rule.keep_firing_for_ms);
        let lead_ticks = if wait_ms == 0 { 0 } else { (wait_ms + 4 * case.oracle.lease_ms) / TICK_MS };
        let fill = |mut stretch: Self| {
            let first = if Side::rests_on_memory(rule, &[]) { Side::UNKNOWN } else { Side::UNSEEN };
            stretch.turns = vec![vec![(stretch.ticks.start, first)]; case.oracle.keys().len()];
            let mut had_records = vec![false; stretch.turns.len()];
            let ticks = Tick(stretch.ticks.start)..=Tick(stretch.ticks.end - 1);
            case.oracle.sweep(ticks, &stretch.gaps.clone(), |Tick(tick), table| {
                for &key in table.changed() {
                    let (sums, had_records) = (table.sums(key), &mut had_records[key]);
                    let is_silent = Side::rests_on_memory(rule, sums);
                    if std::mem::replace(had_records, !is_silent) || !is_silent {
                        stretch.turn(key, tick, Side::of(rule, sums));
                        let forgotten =
                            tick + rule.key_limits.forget_after_ticks.saturating_sub(case.grace_ticks());
                        if is_silent && forgotten < stretch.ticks.end {
                            stretch.turn(key, forgotten, Side::UNKNOWN);
                        }
                    }
                }
            })?;
            Some(stretch)
        };
        let ticks = (judged.start + DEADLINE_TICKS).saturating_sub(lead_ticks)..judged.end;
        Self::outlines(case, ticks).into_iter().filter_map(fill).collect()
    }

    /// Sets a key's side from a tick on.
    fn turn(&mut self, key: usize, tick: u64, side: Side) {
        let turns = &mut self.turns[key];
        while turns.pop_if(|last| last.0 >= tick).is_some() {}
        turns.extend(turns.last().is_none_or(|last| last.1 != side).then_some((tick, side)));
    }

    /// A key's side at one of the stretch's ticks.
    pub fn side(&self, key: usize, tick: u64) -> Side {
        let turns = &self.turns[key];
        turns[turns.partition_point(|turn| turn.0 <= tick) - 1].1
    }

    /// The longest runs of ticks in which a key's side passes a test.
    pub fn runs(&self, key: usize, test: impl Fn(Side) -> bool) -> Vec<Range<u64>> {
        let (turns, mut runs) = (&self.turns[key], Vec::<Range<u64>>::new());
        let ends = turns.iter().skip(1).map(|turn| turn.0).chain([self.ticks.end]);
        for (&(start, _), end) in turns.iter().zip(ends).filter(|(turn, _)| test(turn.1)) {
            match runs.last_mut() {
                Some(last) if last.end == start => last.end = end,
                _ => runs.push(start..end),
            }
        }
        runs
    }
}
