//! How many records a source brings, for each rule and in all.

use std::collections::{BTreeMap, BTreeSet};

use safezone_rules::{Rule, RuleSet};
use serde::{Deserialize, Serialize};

use super::customers::KeyCounts;
use super::tally::Tally;

/// What a source usually brings is counted over this long.
pub(super) const ALL_RECORDS_TICKS: u64 = 6_000;

/// What a source has brought lately is counted over one or two spans of this length, or over its last batch if that is longer.
const RECENT_TICKS: u64 = 50;

fn longest_window(rule: &Rule) -> u64 {
    rule.windows.iter().map(|it| it.ticks).max().unwrap_or(0)
}

/// What a batch held. Each record counts by its weight.
#[derive(Clone, Debug, Default)]
pub struct Lines {
    /// The records that were taken.
    pub accepted: u64,
    /// Those that were malformed.
    pub rejected: u64,
    /// Those that were too old.
    pub late: u64,
    /// Whether the malformed ones only stand for a body that was refused whole.
    pub is_refused: bool,
    /// For each rule: the fingerprint of its sums, its longest window, and the records that count for it.
    by_rule: Vec<(u64, u64, u64)>,
    /// Whose records they are, if a named source has brought them.
    pub keys: Vec<KeyCounts>,
}

impl Lines {
    /// `counted` has the records that count for each of the rules.
    pub fn new(rules: &RuleSet, accepted: u64, counted: impl IntoIterator<Item = u64>) -> Self {
        let by_rule = rules.rules().iter().zip(counted);
        let by_rule = by_rule.map(|(rule, it)| (rule.sums_fingerprint, longest_window(rule), it));
        // Rules that differ only in their limits have one count.
        let mut by_rule = Vec::from_iter(by_rule);
        by_rule.sort_unstable();
        by_rule.dedup_by_key(|it| it.0);
        Self { accepted, by_rule, ..Self::default() }
    }

    /// So many records, of which it is not known which rules count them.
    pub fn uncounted(accepted: u64) -> Self {
        Self { accepted, ..Self::default() }
    }

    /// A body that was refused whole, and stands for so many records.
    pub fn refused(rejected: u64) -> Self {
        Self { rejected, is_refused: true, ..Self::default() }
    }

    /// These, with so many more that were turned away.
    #[must_use]
    pub fn with_flaws(self, rejected: u64, late: u64) -> Self {
        Self { rejected, late, ..self }
    }
}

/// A source's records in the last window that it has covered, and lately. Holes take no part of either.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Weights {
    covered_ticks: u64,
    /// The lengths of the last two spans.
    #[serde(default)]
    recent_ticks: [u64; 2],
    all: Count,
    by_rule: BTreeMap<u64, Count>,
    /// All of its records, by the length of a rule's longest window.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    by_window: BTreeMap<u64, Tally>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Count {
    #[serde(flatten)]
    window: Tally,
    /// In the last two spans.
    #[serde(default)]
    recent: [u64; 2],
}

/// The records in a tick that one source brings, or several together.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Rates {
    /// Those that count for a rule: over its window, and lately.
    pub of_rule: [f64; 2],
    /// All of them, over the same two spans.
    pub all: [f64; 2],
    /// All of them, over [`ALL_RECORDS_TICKS`].
    pub usual: f64,
    /// How many sources that is.
    pub sources: f64,
}

impl std::ops::Add for Rates {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let both = |a: [f64; 2], b: [f64; 2]| [a[0] + b[0], a[1] + b[1]];
        Self {
            of_rule: both(self.of_rule, other.of_rule),
            all: both(self.all, other.all),
            usual: self.usual + other.usual,
            sources: self.sources + other.sources,
        }
    }
}

impl Count {
    fn new(window_ticks: u64) -> Self {
        Self { window: Tally::new(window_ticks), recent: [0; 2] }
    }

    fn add(&mut self, place: u64, count: u64) {
        self.window.add(place, count);
        self.recent[1] = self.recent[1].saturating_add(count);
    }
}

impl Default for Weights {
    fn default() -> Self {
        let all = Count::new(ALL_RECORDS_TICKS);
        Self {
            covered_ticks: 0,
            recent_ticks: [0; 2],
            all,
            by_rule: BTreeMap::new(),
            by_window: BTreeMap::new(),
        }
    }
}

impl Weights {
    /// A request stands for so many ticks, of which `new_ticks` had not been covered.
    pub fn cover(&mut self, ticks: u64, new_ticks: u64) {
        if ticks > 0 && self.recent_ticks[1] >= RECENT_TICKS {
            let counts = self.by_rule.values_mut().chain([&mut self.all]).map(|it| &mut it.recent);
            counts.chain([&mut self.recent_ticks]).for_each(|spans| *spans = [spans[1], 0]);
        }
        self.recent_ticks[1] = self.recent_ticks[1].saturating_add(ticks);
        self.covered_ticks = self.covered_ticks.saturating_add(new_ticks);
    }

    pub fn add(&mut self, lines: &Lines) {
        self.all.add(self.covered_ticks, lines.accepted);
        for &(rule, window, count) in &lines.by_rule {
            self.by_rule.entry(rule).or_insert_with(|| Count::new(window)).add(self.covered_ticks, count);
        }
        for window in BTreeSet::from_iter(lines.by_rule.iter().map(|(_, window, _)| *window)) {
            let tally = self.by_window.entry(window).or_insert_with(|| Tally::new(window));
            tally.add(self.covered_ticks, lines.accepted);
        }
    }

    pub fn keep_only(&mut self, rules: &RuleSet) {
        let sums = BTreeSet::from_iter(rules.rules().iter().map(|rule| rule.sums_fingerprint));
        let windows = BTreeSet::from_iter(rules.rules().iter().map(longest_window));
        self.by_rule.retain(|rule, _| sums.contains(rule));
        self.by_window.retain(|window, _| windows.contains(window));
    }

    /// Whether it has ever had a record, or covered any time.
    pub fn has_begun(&self) -> bool {
        self.covered_ticks > 0 || self.has_records()
    }

    pub fn records(&self) -> f64 {
        self.all.window.at(self.covered_ticks)
    }

    pub fn has_recent_records(&self) -> bool {
        self.all.recent.iter().any(|it| *it > 0)
    }

    pub fn has_records(&self) -> bool {
        self.records() > 0.0
    }

    pub fn records_per_tick(&self) -> f64 {
        self.all.window.rate_at(self.covered_ticks, 1)
    }

    pub fn recent_per_tick(&self) -> f64 {
        self.lately(&self.all)
    }

    fn lately(&self, count: &Count) -> f64 {
        let sum = |spans: [u64; 2]| spans[0] as f64 + spans[1] as f64;
        sum(count.recent) / sum(self.recent_ticks).max(RECENT_TICKS as f64)
    }

    /// They are rates and not counts, so a server that has only just begun weighs as much as an old one with the same traffic.
    pub fn rates(&self, rule: &Rule) -> Rates {
        let rate = |it: &Tally| it.rate_at(self.covered_ticks, RECENT_TICKS);
        let (own, usual) = (self.by_rule.get(&rule.sums_fingerprint), rate(&self.all.window));
        Rates {
            of_rule: own.map_or([0.0; 2], |it| [rate(&it.window), self.lately(it)]),
            all: [self.by_window.get(&longest_window(rule)).map_or(usual, rate), self.recent_per_tick()],
            usual,
            sources: 1.0,
        }
    }
}
