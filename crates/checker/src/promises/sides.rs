//! On which side of its limits each alert of a scope was, at each tick.

use std::collections::HashMap;
use std::ops::Range;
use std::rc::Rc;

use safezone_protocol::Tick;
use safezone_rules::Rule;
use safezone_zones::Limit;

use super::ranges::{self, Ranges};
use crate::oracle::{Gap, Oracle, Truth, is_beyond};

/// Where a value lies. A side is unknown within rounding of its limit, or where the input that counts is in doubt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Side {
    /// Whether the alert can be SAFE or FIRING. A group always can: with no value, it is not across.
    pub has_status: Option<bool>,
    /// Whether it is beyond the limit.
    pub across: Option<bool>,
    /// Whether it is beyond `recover_at`, or else the limit.
    pub keeps_firing: Option<bool>,
    /// Whether it is a group that has its records and no value, and so is not SAFE.
    pub is_out_of_domain: Option<bool>,
}

impl Side {
    /// A tick about which nothing can be said.
    pub const UNKNOWN: Self =
        Self { has_status: None, across: None, keeps_firing: None, is_out_of_domain: None };
    /// A group that has had no records.
    const UNSEEN: Self = Self {
        has_status: Some(true),
        across: Some(false),
        keeps_firing: Some(false),
        is_out_of_domain: Some(false),
    };
    /// A silent key that may or may not be remembered.
    pub const FADED: Self = Self { across: None, keeps_firing: None, ..Self::UNSEEN };

    /// Whether a group has no records, and is across for that very reason. Such a key is remembered only for a
    /// time, and only if a site has seen it.
    pub fn rests_on_memory(rule: &Rule, sums: &[i128]) -> bool {
        rule.is_keyed() && rule.key_limits.forget_after_ticks > 0 && sums.iter().all(|sum| *sum == 0)
    }

    pub fn of(rule: &Rule, sums: &[i128]) -> Self {
        let Truth { value: Some(value), across } = Truth::at(&rule.condition, sums) else {
            // To have no value is not to be back, unless a group has too few records.
            let is_back = rule.is_grouped() && Truth::has_too_few_records(&rule.condition, sums);
            return Self {
                has_status: Some(rule.is_grouped()),
                across: Some(false),
                keeps_firing: Some(!is_back),
                is_out_of_domain: if rule.is_grouped() {
                    Truth::is_out_of_domain(&rule.condition, sums)
                } else {
                    Some(false)
                },
            };
        };
        let keeps_firing = match (rule.recover_at, rule.condition.limit) {
            (None, _) => across,
            (Some(threshold), Limit::Above(_)) => is_beyond(value, Limit::Above(threshold)),
            (Some(threshold), Limit::Below(_)) => is_beyond(value, Limit::Below(threshold)),
        };
        Self { across, keeps_firing, ..Self::UNSEEN }
    }

    /// That of one key at one tick, under whichever limit it may have had.
    pub fn of_key(oracle: &Oracle, key: usize, tick: u64, sums: &[i128]) -> Self {
        if let Some(rule) = oracle.rule_at(key, tick) {
            return Self::of(rule, sums);
        }
        let sides = oracle.rules_at(key, tick).map(|rule| Self::of(rule, sums));
        let side = sides.reduce(Self::common).unwrap_or(Self::UNKNOWN);
        // An edit of a limit starts a wait again, as if the value had been on the other side for a moment.
        Self {
            across: side.across.filter(|across| !across || oracle.rule.for_ms == 0),
            keeps_firing: side.keeps_firing.filter(|keeps| *keeps || oracle.rule.keep_firing_for_ms == 0),
            ..side
        }
    }

    /// What two sides agree on.
    fn common(self, other: Self) -> Self {
        let common = |a: Option<bool>, b| a.filter(|_| a == b);
        Self {
            has_status: common(self.has_status, other.has_status),
            across: common(self.across, other.across),
            keeps_firing: common(self.keeps_firing, other.keeps_firing),
            is_out_of_domain: common(self.is_out_of_domain, other.is_out_of_domain),
        }
    }
}

/// Every key's side over some ticks.
pub struct Sides {
    pub ticks: Range<u64>,
    /// For each key, the ticks at which its side changed. The first is not after the first of `ticks`.
    turns: Vec<Vec<(u64, Side)>>,
}

/// Some ticks, and each set of sides that they may have had. With none, nothing is known of them.
pub type Part = (Range<u64>, Vec<Rc<Sides>>);

impl Sides {
    /// The sides without some input. `None` if the ledger has not kept the sums that are to be left out.
    ///
    /// A key that falls silent after the tick `remembered` stays known for the rule's `forget_after`, less `grace_ticks`,
    /// unless it does so at one of its `unseen` ticks.
    pub fn sweep(
        oracle: &Oracle,
        gaps: &[Gap],
        ticks: Range<u64>,
        (remembered, unseen): (u64, &HashMap<usize, Ranges>),
        grace_ticks: u64,
    ) -> Option<Self> {
        let (rule, keys) = (oracle.rule, oracle.keys().len());
        let (first, start) = match Side::rests_on_memory(rule, &[]) {
            true => (Side::FADED, ticks.start.min(remembered)),
            false => (Side::UNSEEN, ticks.start),
        };
        let mut sides = Self { ticks: start..ticks.end, turns: vec![vec![(start, first)]; keys] };
        let (mut had_records, row_turns) = (vec![false; keys], oracle.row_turns());
        let mut fades = vec![0; keys];
        oracle.sweep(Tick(start)..=Tick(ticks.end - 1), gaps, |Tick(tick), table| {
            for &(_, key) in row_turns.range((tick, 0)..(tick + 1, 0)) {
                let sums = table.sums(key);
                if !Side::rests_on_memory(rule, sums) || tick < fades[key] {
                    sides.turn(key, tick, Side::of_key(oracle, key, tick, sums));
                }
                if tick < fades[key] && Side::rests_on_memory(rule, sums) {
                    sides.turn(key, fades[key], Side::FADED);
                }
            }
            for &key in table.changed() {
                let (sums, had_records) = (table.sums(key), &mut had_records[key]);
                let is_silent = Side::rests_on_memory(rule, sums);
                if std::mem::replace(had_records, !is_silent) || !is_silent {
                    sides.turn(key, tick, Side::of_key(oracle, key, tick, sums));
                    let is_unseen = is_silent && unseen.get(&key).is_some_and(|it| ranges::holds(it, tick));
                    let memory_ticks =
                        if tick > remembered && !is_unseen { rule.key_limits.forget_after_ticks } else { 0 };
                    if is_silent {
                        fades[key] = tick + memory_ticks.saturating_sub(grace_ticks);
                        sides.turn(key, fades[key], Side::FADED);
                    }
                }
            }
        })?;
        Some(sides)
    }

    /// With no site, nothing is across, although a count of nothing is 0.
    pub fn of_no_site(keys: usize, ticks: Range<u64>) -> Self {
        Self { turns: vec![vec![(ticks.start, Side::UNSEEN)]; keys], ticks }
    }

    /// What is certain over parts that follow each other.
    pub fn join(keys: usize, parts: &[Part]) -> Self {
        let ticks = parts.first().zip(parts.last()).map_or(0..0, |(first, last)| first.0.start..last.0.end);
        let mut joined = Self { ticks, turns: vec![Vec::new(); keys] };
        let mut edges = Vec::new();
        for (key, (ticks, all)) in (0..keys).flat_map(|key| parts.iter().map(move |part| (key, part))) {
            let turns = all.iter().flat_map(|sides| &sides.turns[key]).map(|turn| turn.0);
            edges.extend(turns.filter(|tick| ticks.contains(tick)).chain([ticks.start]));
            edges.sort_unstable();
            for tick in edges.drain(..) {
                let side = all.iter().map(|sides| sides.at(key, tick)).reduce(Side::common);
                joined.turn(key, tick, side.unwrap_or(Side::UNKNOWN));
            }
        }
        joined
    }

    /// Sets a key's side from a tick on.
    fn turn(&mut self, key: usize, tick: u64, side: Side) {
        let turns = &mut self.turns[key];
        while turns.pop_if(|last| last.0 >= tick).is_some() {}
        turns.extend(turns.last().is_none_or(|last| last.1 != side).then_some((tick, side)));
    }

    /// A key's side at any tick.
    pub fn at(&self, key: usize, tick: u64) -> Side {
        if !self.ticks.contains(&tick) {
            return Side::UNKNOWN;
        }
        let turns = &self.turns[key];
        turns[turns.partition_point(|turn| turn.0 <= tick) - 1].1
    }

    /// The longest runs of ticks in which a key's side passes a test.
    pub fn runs(&self, key: usize, test: impl Fn(Side) -> bool) -> Ranges {
        let (turns, mut runs) = (&self.turns[key], Ranges::new());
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

#[cfg(test)]
mod tests {
    use safezone_rules::RuleSet;

    use super::*;

    #[test]
    fn only_a_group_with_errors_and_no_successes_is_out_of_domain() {
        let rules = RuleSet::parse(
            "fields = { customer = { type = 'string' }, status = { type = 'number' } }
             rule = [{ name = 'r', value = 'ratio(status >= 500, status < 300)', by = ['customer'], above = 1, min_records = 5 }]",
        )
        .unwrap();
        let is_out = |sums: [i128; 3]| Side::of(&rules.rules()[0], &sums).is_out_of_domain == Some(true);
        assert_eq!([[5, 5, 0], [4, 4, 0], [5, 4, 1], [5, 0, 0]].map(is_out), [true, false, false, false]);
    }

    #[test]
    fn a_formula_with_no_value_excuses_a_doubt_only_if_it_tends_beyond_the_limit() {
        let rules = RuleSet::parse(
            "fields = { customer = { type = 'string' }, status = { type = 'number' } }
             rule = [{ name = 'r', value = 'log(mean(status >= 500)) - log(mean(status < 300))', by = ['customer'], above = 1 }]",
        )
        .unwrap();
        let is_out = |sums: [i128; 3]| Side::of(&rules.rules()[0], &sums).is_out_of_domain;
        assert_eq!([[5, 5, 0], [5, 0, 5], [5, 0, 0]].map(is_out), [None, Some(false), Some(false)]);
    }

    #[test]
    fn a_group_is_back_once_it_has_no_records_and_not_while_its_value_is_infinite() {
        let keeps_firing = |value: &str, sums: &[i128]| {
            let fields = "fields = { customer = { type = 'string' }, x = { type = 'number' } }";
            let rule =
                format!("{fields}\n[[rule]]\nname = 'r'\nvalue = '{value}'\nby = ['customer']\nabove = 1");
            Side::of(&RuleSet::parse(&rule).unwrap().rules()[0], sums).keeps_firing.unwrap()
        };
        assert_eq!(
            [[5, 0], [0, 0]].map(|sums| keeps_firing("count()[9s] / count()[1s]", &sums)),
            [true, false]
        );
        assert_eq!([[5, 0], [0, 0]].map(|sums| keeps_firing("1 / sum(x)", &sums)), [true, false]);
    }

    #[test]
    fn a_group_with_no_value_is_back_only_if_it_has_too_few_records() {
        let rules = RuleSet::parse(
            "window = '10s'
             fields = { customer = { type = 'string' }, status = { type = 'number' } }
             [[rule]]
             name = 'errors'
             value = 'mean(status >= 500) / mean(status < 500)'
             by = ['customer']
             above = 1
             min_records = 5",
        )
        .unwrap();
        let keeps_firing = |errors| Side::of(&rules.rules()[0], &[errors, errors, 0]).keeps_firing;
        assert_eq!([0, 4, 5].map(keeps_firing), [Some(false), Some(false), Some(true)]);
    }
}
