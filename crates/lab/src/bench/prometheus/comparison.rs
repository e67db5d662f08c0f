//! The product and Prometheus, measured in the same way against the same oracle.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display, Formatter};
use std::ops::{Range, RangeInclusive};

use anyhow::ensure;
use safezone_coordinator::json::State;
use safezone_protocol::{AlertId, Group, TICK_MS, Tick};
use serde::Serialize;

use super::Observed;
use super::pager::Told;
use crate::bench::Change;
use crate::bench::cost::{Costs, seconds};
use crate::bench::report::percentile;
use crate::oracle::{Oracle, Truth};
use crate::promises::{DEADLINE_MS, Record};

/// Prometheus adds up sites that were scraped at different ticks, so it cannot agree exactly.
const TOLERANCE: f64 = 0.001;

/// The outcome of running both.
#[derive(Debug, Serialize)]
pub struct Comparison {
    /// The product: all of its coordinators, and etcd.
    pub safezone: Side,
    /// Prometheus.
    pub prometheus: Side,
    /// How many times a rule or a group crossed its limit and stayed across until its deadline.
    pub crossings: usize,
    /// The part of its scrapes that Prometheus completed.
    pub scrapes_made: f64,
    /// The part of its evaluations that it completed.
    pub evaluations_made: f64,
    /// How far its values lay outside the oracle's of the 3 s before, relatively: the median, for the worst rule.
    pub value_error: f64,
    /// That rule.
    pub value_error_rule: String,
}

/// The figures for one of the two.
#[derive(Debug, Serialize)]
pub struct Side {
    /// To and from sites, by the kernel's count, plus 52 bytes a packet. Null without `ss`.
    pub wire_bytes_per_site_s: Option<f64>,
    /// The processor time of all but the sites.
    pub central_cores: f64,
    /// The sum of those processes' peak memory.
    pub central_rss_mib: f64,
    /// From the end of each crossing's first tick until the alert arrived, in order of time.
    pub alert_delays_ms: Vec<u64>,
    /// Their median.
    pub alert_delay_median_ms: Option<u64>,
    /// The worst of them.
    pub alert_delay_worst_ms: Option<u64>,
    /// How many of them are past the deadline.
    pub alerts_late: usize,
    /// The crossings with no alert before the rule's next one, or the run's end.
    pub alerts_missed: usize,
    /// The crossings that found the alert already firing. They have no delay.
    pub alerts_early: usize,
}

/// An alert's truth at each tick of the story.
struct Story {
    alert: AlertId,
    first: Tick,
    truths: Vec<Truth>,
    /// How stale a status may be, waits aside.
    grace_ticks: usize,
    /// How long a crossing may go without an alert.
    deadline_ticks: usize,
    interval_ms: u64,
}

/// From a crossing until the alert's next one.
struct Crossing<'a> {
    story: &'a Story,
    ms: Range<u64>,
}

impl Comparison {
    pub(in crate::bench) fn new(record: &Record, changes: &[Change], costs: &Costs, rival: Observed) -> Self {
        let ms = record.from_ms..record.until_ms;
        let ticks = Tick::at(ms.start)..=Tick::at(ms.end) - 1;
        let stories: Vec<_> = Oracle::of_config(&record.ledger, 0)
            .flat_map(|oracle| Story::all(&oracle, &ticks, &rival))
            .collect();
        let mut crossings: Vec<_> = stories.iter().flat_map(Story::crossings).collect();
        crossings.sort_by_key(|crossing| crossing.ms.start);

        let told = changes.iter().map(|change| Told {
            alert: AlertId {
                rule: change.rule.clone(),
                group: Group(change.group.clone().into_iter().collect()),
            },
            at_ms: change.at_unix_ms,
            is_firing: change.status == State::Firing,
        });
        // For each rule, its worst error and the best part of its evaluations. A group can lack a value for a time.
        let mut by_rule = BTreeMap::<String, (Option<f64>, f64)>::new();
        by_rule.extend(
            Oracle::of_config(&record.ledger, 0).map(|oracle| (oracle.rule.name.clone(), (None, 0.0))),
        );
        for (story, values) in
            stories.iter().filter_map(|story| Some((story, rival.values.get(&story.alert)?)))
        {
            let (error, made) = by_rule.entry(story.alert.rule.clone()).or_default();
            *error = error.iter().copied().chain(story.error_of(values)).reduce(f64::max);
            *made = made.max((values.len() as u64 * story.interval_ms) as f64 / 1000.0 / seconds(&ms));
        }
        let errors = by_rule.iter().map(|(rule, (error, _))| (error.unwrap_or(f64::INFINITY), rule.clone()));
        let (value_error, value_error_rule) = errors.max_by(|a, b| a.0.total_cmp(&b.0)).unwrap_or_default();
        Self {
            safezone: Side::new(costs, &ms, &told.collect::<Vec<_>>(), &crossings),
            prometheus: Side::new(&Costs::new(record.sites, rival.readings), &ms, &rival.told, &crossings),
            crossings: crossings.len(),
            scrapes_made: rival.scrapes / record.sites as f64,
            evaluations_made: by_rule.values().map(|(_, made)| made).sum::<f64>() / by_rule.len() as f64,
            value_error,
            value_error_rule,
        }
    }

    /// Fails if Prometheus did not compute the same values, as its costs would then be for another job.
    pub fn ensure_agreed(&self) -> anyhow::Result<()> {
        ensure!(
            self.value_error <= TOLERANCE,
            "Prometheus's values of {} are off by {:.1e}, so the comparison is void; see if it kept up",
            self.value_error_rule,
            self.value_error
        );
        Ok(())
    }
}

impl Story {
    /// The stories of a rule's alerts that are ever across, or whose values Prometheus was asked for.
    fn all(oracle: &Oracle, ticks: &RangeInclusive<Tick>, rival: &Observed) -> Vec<Self> {
        let (rule, mut wanted) = (oracle.rule, BTreeSet::new());
        let alert = |key: usize| {
            let labels: BTreeMap<_, _> =
                rule.by_names.iter().cloned().zip(oracle.keys()[key].clone()).collect();
            AlertId { rule: rule.name.clone(), group: Group(labels.into_iter().collect()) }
        };
        wanted.extend((0..oracle.keys().len()).filter(|key| rival.values.contains_key(&alert(*key))));
        oracle.sweep(ticks.clone(), &[], |_, table| {
            let is_across = |key: &&usize| Truth::at(&rule.condition, table.sums(**key)).across == Some(true);
            wanted.extend(table.changed().iter().filter(is_across));
        });
        let grace_ms = if rule.for_ms >= oracle.lease_ms { 2 * oracle.lease_ms } else { DEADLINE_MS };
        let story = |key: &usize| Self {
            alert: alert(*key),
            first: *ticks.start(),
            truths: Vec::new(),
            grace_ticks: (grace_ms / TICK_MS) as usize,
            deadline_ticks: ((rule.for_ms + grace_ms) / TICK_MS) as usize,
            interval_ms: super::promql::interval_ms(rule, oracle.lease_ms),
        };
        let mut stories: Vec<_> = wanted.iter().map(story).collect();
        oracle.sweep(ticks.clone(), &[], |_, table| {
            for (story, key) in stories.iter_mut().zip(&wanted) {
                story.truths.push(Truth::at(&rule.condition, table.sums(*key)));
            }
        });
        stories
    }

    fn crossings(&self) -> Vec<Crossing<'_>> {
        let all = |truths: &[Truth], across| truths.iter().all(|truth| truth.across == Some(across));
        let around = (0..).zip(self.truths.windows(1 + self.deadline_ticks));
        let lasting = around.filter(|(_, truths)| {
            let (before, after) = truths.split_at(1);
            all(before, false) && all(after, true)
        });
        let starts: Vec<_> = lasting.map(|(nth, _)| (self.first + nth + 1).end_ms()).collect();
        let ends = starts.iter().skip(1).chain([&u64::MAX]);
        starts.iter().zip(ends).map(|(&start, &end)| Crossing { story: self, ms: start..end }).collect()
    }

    /// `None` if there is nothing to compare.
    fn error_of(&self, values: &[(u64, f64)]) -> Option<f64> {
        let error = |&(at_ms, value): &(u64, f64)| {
            let end = Tick::at(at_ms).0.checked_sub(self.first.0)? as usize;
            let recent = self.truths.get(end.checked_sub(self.grace_ticks)?..end)?;
            let recent = recent.iter().filter_map(|truth| truth.value);
            let (low, high) = (recent.clone().reduce(f64::min)?, recent.reduce(f64::max)?);
            let nearest = value.clamp(low, high);
            Some(if nearest == value { 0.0 } else { ((value - nearest) / nearest).abs() })
        };
        let mut errors: Vec<_> = values.iter().filter_map(error).collect();
        errors.sort_by(f64::total_cmp);
        percentile(&errors, 50)
    }
}

impl Side {
    fn new(costs: &Costs, ms: &Range<u64>, told: &[Told], crossings: &[Crossing]) -> Self {
        let (mut delays_ms, mut early, mut late) = (Vec::new(), 0, 0);
        for Crossing { story, ms } in crossings {
            let mut told = told.iter().filter(|told| told.alert == story.alert && told.at_ms < ms.end);
            if told.clone().rfind(|told| told.at_ms < ms.start).is_some_and(|held| held.is_firing) {
                early += 1;
            } else if let Some(alert) = told.find(|told| told.is_firing && told.at_ms >= ms.start) {
                delays_ms.push(alert.at_ms - ms.start);
                late += usize::from(alert.at_ms - ms.start > story.deadline_ticks as u64 * TICK_MS);
            }
        }
        let (cost, mut sorted) = (costs.over(ms), delays_ms.clone());
        sorted.sort_unstable();
        Self {
            wire_bytes_per_site_s: cost.kernel_bytes_per_site_s,
            central_cores: cost.central_cores,
            central_rss_mib: costs.central_rss_mib(),
            alert_delay_median_ms: percentile(&sorted, 50),
            alert_delay_worst_ms: percentile(&sorted, 100),
            alerts_late: late,
            alerts_missed: crossings.len() - early - sorted.len(),
            alerts_early: early,
            alert_delays_ms: delays_ms,
        }
    }
}

type Row = (&'static str, usize, fn(&Side) -> Option<f64>);

const ROWS: [Row; 8] = [
    ("wire bytes/site/s", 1, |side| side.wire_bytes_per_site_s),
    ("central cores", 4, |side| Some(side.central_cores)),
    ("central memory, MiB", 0, |side| Some(side.central_rss_mib)),
    ("alert delay: median, ms", 0, |side| Some(side.alert_delay_median_ms? as f64)),
    ("             worst, ms", 0, |side| Some(side.alert_delay_worst_ms? as f64)),
    ("alerts: too late", 0, |side| Some(side.alerts_late as f64)),
    ("        never", 0, |side| Some(side.alerts_missed as f64)),
    ("        already firing", 0, |side| Some(side.alerts_early as f64)),
];

impl Display for Comparison {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let crossings = format!("{} crossings", self.crossings);
        writeln!(f, "{crossings:<26}{:>12}{:>12}{:>12}", "safezone", "Prometheus", "ratio")?;
        for (label, decimals, figure) in ROWS {
            let (ours, theirs) = (figure(&self.safezone), figure(&self.prometheus));
            let ratio =
                ours.zip(theirs).map(|(ours, theirs)| theirs / ours).filter(|ratio| ratio.is_normal());
            write!(f, "{label:<26}")?;
            for (figure, decimals) in [(ours, decimals), (theirs, decimals), (ratio, 1)] {
                write!(f, "{:>12}", figure.map_or("-".into(), |figure| format!("{figure:.decimals$}")))?;
            }
            writeln!(f)?;
        }
        write!(
            f,
            "Prometheus made {:.0}% of its scrapes and {:.0}% of its evaluations; its values are off by {:.1e}",
            100.0 * self.scrapes_made,
            100.0 * self.evaluations_made,
            self.value_error
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of a rule whose limit is 1.
    fn story(spells: &[(f64, usize)]) -> Story {
        let spell = |&(value, ticks): &(f64, usize)| {
            vec![Truth { value: Some(value), across: Some(value > 1.0) }; ticks]
        };
        Story {
            alert: AlertId::of_rule("r"),
            first: Tick(0),
            truths: spells.iter().flat_map(spell).collect(),
            grace_ticks: 30,
            deadline_ticks: 30,
            interval_ms: 1000,
        }
    }

    #[test]
    fn each_lasting_crossing_is_timed_or_early_or_missed() {
        let (safe, across) = ((0.5, 50), (2.0, 50));
        let story = story(&[safe, across, safe, across, safe, across, safe, (2.0, 29), safe]);
        let crossings = story.crossings();
        let told = [(8200, true), (11_000, false), (15_000, true), (21_000, false)];
        let told = told.map(|(at_ms, is_firing)| Told { alert: AlertId::of_rule("r"), at_ms, is_firing });
        let side = Side::new(&Costs::default(), &(0..1), &told, &crossings);
        assert_eq!(side.alert_delays_ms, [3100]);
        assert_eq!((side.alerts_late, side.alerts_early, side.alerts_missed), (1, 1, 1));
    }

    #[test]
    fn a_value_may_be_stale_but_not_wrong_or_absent() {
        let story = story(&[(2.0, 50), (4.0, 50)]);
        assert_eq!(story.error_of(&[(6000, 2.0)]), Some(0.0));
        assert_eq!(story.error_of(&[(9000, 2.0)]), Some(0.5));
        assert_eq!(story.error_of(&[]), None);
    }
}
