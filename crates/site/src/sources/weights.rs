//! How much of each rule's input a source brings.

use std::collections::{BTreeMap, BTreeSet};

use safezone_rules::{Rule, RuleSet};
use serde::{Deserialize, Serialize};

use super::tally::Tally;

/// All of a source's records are counted over this long, for a rule that has none of its own to go by.
const ALL_RECORDS_TICKS: u64 = 6_000;

/// What a source has brought lately is counted over one or two spans of this length, or over its last batch if that is longer.
const RECENT_TICKS: u64 = 50;

/// What a batch held. Each record counts by its weight.
#[derive(Clone, Debug, Default)]
pub struct Lines {
    /// The records that were taken.
    pub accepted: u64,
    /// Those that were malformed.
    pub rejected: u64,
    /// Those that were too old.
    pub late: u64,
    /// For each rule: the fingerprint of its sums, its longest window, and the records that count for it.
    by_rule: Vec<(u64, u64, u64)>,
}

impl Lines {
    /// `counted` has the records that count for each of the rules.
    pub fn new(rules: &RuleSet, accepted: u64, counted: impl IntoIterator<Item = u64>) -> Self {
        let longest = |rule: &Rule| rule.windows.iter().map(|it| it.ticks).max().unwrap_or(0);
        let by_rule =
            rules.rules().iter().zip(counted).map(|(rule, it)| (rule.sums_fingerprint, longest(rule), it));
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

    /// The same, with so many more that were turned away.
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
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Count {
    #[serde(flatten)]
    window: Tally,
    /// In the last two spans.
    #[serde(default)]
    recent: [u64; 2],
}

/// Some records in the window, and in each tick lately.
type Measure = [f64; 2];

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
        Self { covered_ticks: 0, recent_ticks: [0; 2], all, by_rule: BTreeMap::new() }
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
    }

    pub fn keep_only(&mut self, rules: &BTreeSet<u64>) {
        self.by_rule.retain(|rule, _| rules.contains(rule));
    }

    pub fn has_records(&self) -> bool {
        self.all.window.at(self.covered_ticks) > 0.0
    }

    pub fn records_per_tick(&self) -> f64 {
        self.all.window.rate_at(self.covered_ticks)
    }

    /// Its records for the rule if it has sent a batch under that, all of its records, and itself as one source.
    fn measures(&self, rule: &Rule) -> [Option<Measure>; 3] {
        let sum = |spans: [u64; 2]| spans[0] as f64 + spans[1] as f64;
        let ticks = sum(self.recent_ticks).max(RECENT_TICKS as f64);
        let measure = |it: &Count| [it.window.at(self.covered_ticks), sum(it.recent) / ticks];
        [self.by_rule.get(&rule.sums_fingerprint).map(measure), Some(measure(&self.all)), Some([1.0; 2])]
    }
}

/// A source's share of each rule's records, by the fingerprint of its sums. Each is worked out once, as the source falls
/// behind, so it does not grow when the others' traffic falls.
pub(super) type Shares = BTreeMap<u64, f64>;

/// A source's weights, and the metrics that it reads.
pub(super) type Feeder<'a> = (&'a Weights, &'a [String]);

/// The totals that one rule's shares are of.
///
/// A rule such as `errors_total / requests_total` needs each of its metrics, however few records one has. So the sources that
/// read a metric are also weighed among themselves, and a source has the greatest of its shares.
pub(super) struct Scale<'a> {
    rule: &'a Rule,
    of_all: [Measure; 3],
    /// For each metric that the rule names. `None` stands for the sources that read none, if the rule names their records.
    by_metric: BTreeMap<Option<&'a str>, [Measure; 3]>,
}

fn metrics_of(metrics: &[String]) -> impl Iterator<Item = Option<&str>> {
    metrics.iter().map(|it| Some(it.as_str())).chain(metrics.is_empty().then_some(None))
}

impl<'a> Scale<'a> {
    pub fn new(rules: &RuleSet, rule: &'a Rule, feeders: impl Iterator<Item = Feeder<'a>>) -> Self {
        let (mut of_all, mut by_metric) = ([[0.0; 2]; 3], BTreeMap::new());
        for (weights, metrics) in feeders {
            let measures = weights.measures(rule);
            let add = |totals: &mut [Measure; 3]| {
                let more = measures.into_iter().flat_map(Option::unwrap_or_default);
                totals.as_flattened_mut().iter_mut().zip(more).for_each(|(total, more)| *total += more);
            };
            add(&mut of_all);
            metrics_of(metrics).for_each(|metric| add(by_metric.entry(metric).or_default()));
        }
        by_metric.retain(|metric, _| rules.names_metric(rule, *metric));
        Self { rule, of_all, by_metric }
    }

    /// By the rule's own records; or if there are none, by all records; or else in equal parts. It is the greater of its
    /// shares of the window and of the last seconds, since a server that has just got its traffic has little of the window.
    pub fn share(&self, (weights, metrics): Feeder<'_>) -> f64 {
        let measures = weights.measures(self.rule);
        let among = |totals: &[Measure; 3]| {
            let mut shares = measures.iter().zip(totals).filter(|(_, total)| total[0] > 0.0);
            // With no recent records the second is NaN, which `max` passes over.
            let greater = |own: Measure, total: &Measure| (own[0] / total[0]).max(own[1] / total[1]);
            shares.find_map(|(own, total)| Some(greater((*own)?, total))).unwrap_or(1.0)
        };
        let has_own = measures[0].is_some() && self.of_all[0][0] > 0.0;
        let overall = (has_own || self.by_metric.is_empty()).then(|| among(&self.of_all));
        let own_metrics = metrics_of(metrics).filter_map(|metric| self.by_metric.get(&metric));
        own_metrics.map(among).chain(overall).fold(0.0, f64::max)
    }
}
