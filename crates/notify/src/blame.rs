//! Whether the sites that moved a value most are any different from the rest.
//!
//! Some site always moves a value most, if only because it is the busiest. Naming it for a failure that is the same
//! everywhere sends on-call to the wrong place. journal/one-incident-one-page.md has the measurements.

use safezone_protocol::Decision;
use safezone_rules::Rule;
use safezone_zones::{Condition, Limit, Statistic};

use crate::Counts;
use crate::counts::passes_are_failures;

/// Two values are alike if they differ by no more than this part of the larger.
const ALIKE: f64 = 0.25;

/// The chance that a failure rate which is the same everywhere gets some site blamed is at most about one in this many.
const ODDS: f64 = 100.0;

/// For any other statistic, a site with fewer records than this is blamed only if the rest are not across without it.
const RECORDS_MIN: u64 = 30;

/// Two values that differ by no more than this part of their range are the same.
const ROUNDING: f64 = 1e-6;

/// One site or region, beside all the others.
#[derive(Clone, Copy)]
pub(crate) struct Suspect {
    pub moved_by: f64,
    pub own_value: Option<f64>,
    pub rest_value: Option<f64>,
    pub records: u64,
}

/// What a suspect's value is compared by.
enum Measure {
    /// Its share of failures.
    Failures { failures: f64, records: f64 },
    /// The value itself, which does not grow with the site. All sites together have this many records.
    Value(u64),
    /// A total is larger at a larger site, so what counts is how it has changed from this earlier total.
    Growth(f64),
    /// With no earlier total to compare with, whether it has all of this one.
    All,
}

pub(crate) struct Blame<'a> {
    rule: &'a Rule,
    value: f64,
    sites: usize,
    measure: Measure,
}

impl<'a> Blame<'a> {
    /// None if the decision gives no way to compare its `sites` sites.
    pub fn new(rule: &'a Rule, decision: &Decision, counts: &Counts, sites: usize) -> Option<Self> {
        let value = decision.value.filter(|_| decision.across && decision.compares_sites && sites > 1)?;
        let is_total =
            matches!(&rule.condition.statistic, Statistic::Totals { divisors, .. } if divisors.is_empty());
        let is_above = matches!(rule.condition.limit, Limit::Above(_));
        let measure = match counts.failures {
            Some(failures) if is_above || !is_total => {
                Measure::Failures { failures: failures as f64, records: counts.records as f64 }
            }
            _ if is_total => {
                let earlier = decision.earlier_sums.as_ref().filter(|sums| sums.len() == decision.sums.len());
                match earlier.and_then(|earlier| rule.condition.estimate(earlier)) {
                    Some(before) if before != 0.0 => Measure::Growth(before),
                    _ if is_above && decision.movers.iter().any(|it| it.own_value == Some(value)) => {
                        Measure::All
                    }
                    _ => return None,
                }
            }
            _ => Measure::Value(counts.records),
        };
        Some(Self { rule, value, sites, measure })
    }

    /// Whether it is clearly worse than the rest.
    pub fn falls_on(&self, suspect: Suspect) -> bool {
        let Some(own) = suspect.own_value else { return false };
        let rest = suspect.rest_value.unwrap_or(self.value - suspect.moved_by);
        let is_above = matches!(self.rule.condition.limit, Limit::Above(_));
        let is_worse = |own, rest| if is_above { exceeds(own, rest) } else { exceeds(rest, own) };
        let is_value_worse = |records| {
            let is_telling = suspect.records >= RECORDS_MIN || !self.rule.condition.limit.is_across(rest);
            (suspect.records as f64) < records && is_telling && is_worse(own, rest)
        };
        match self.measure {
            Measure::Failures { failures, records } => {
                let own_records = suspect.records as f64;
                let own_failures = match range(self.rule, suspect.records) {
                    Some((best, worst)) => Some((own - best) / (worst - best) * own_records),
                    None => search_failures(self.rule, own, suspect.records),
                };
                let Some(own_failures) = own_failures else { return is_value_worse(records) };
                let samples = [(own_failures, own_records), (failures - own_failures, records - own_records)];
                let [own, rest] = samples.map(|(failures, records)| failures / records);
                let surprise: f64 = samples.into_iter().map(|it| surprise(it, failures / records)).sum();
                exceeds(own, rest) && surprise > (ODDS * self.sites as f64).ln()
            }
            Measure::Value(records) => is_value_worse(records as f64),
            Measure::All => own == self.value,
            Measure::Growth(before) => {
                let own_before = own - suspect.moved_by;
                is_worse(own * (before - own_before), rest * own_before)
            }
        }
    }
}

/// Of a rule that counts a test: its value if none of these `records` fails, and if all do. None unless each failure moves
/// it equally far, so that a value tells how many there are.
fn range(rule: &Rule, records: u64) -> Option<(f64, f64)> {
    let (condition, records) = (at_any_size(rule), i128::from(records).max(1));
    let (none, all) = if matches!(condition.statistic, Statistic::Mean { .. }) {
        (0.0, 1.0)
    } else {
        let value = |passes| condition.estimate(&[records, passes]);
        let (none, some, all) = (value(0)?, value(records / 3)?, value(records)?);
        let share = (records / 3) as f64 / records as f64;
        (((some - none) / (all - none) - share).abs() <= ROUNDING).then_some((none, all))?
    };
    Some(if passes_are_failures(rule, records)? { (none, all) } else { (all, none) })
}

/// Of a rule whose value moves one way with its failures: how many of these `records` must fail to give this `value`.
/// None if the formula is flat there, so that more would give it too.
fn search_failures(rule: &Rule, value: f64, records: u64) -> Option<f64> {
    let (condition, records) = (at_any_size(rule), i128::from(records));
    let are_passes = passes_are_failures(rule, records)?;
    let sign = if matches!(condition.limit, Limit::Above(_)) { 1.0 } else { -1.0 };
    let value_at =
        |failures| condition.estimate(&[records, if are_passes { failures } else { records - failures }]);
    let (mut least, mut most) = (0, records);
    while least < most {
        let failures = least.midpoint(most);
        if value_at(failures).is_some_and(|found| sign * (found - value) >= -ROUNDING * value.abs()) {
            most = failures;
        } else {
            least = failures + 1;
        }
    }
    (least == records || value_at(least + 1) != value_at(least)).then_some(least as f64)
}

/// `min_records` is for all sites together. One site has a value of its own with fewer.
fn at_any_size(rule: &Rule) -> Condition {
    Condition { min_records: 0, ..rule.condition.clone() }
}

fn exceeds(one: f64, other: f64) -> bool {
    one - other > ALIKE * one.abs().max(other.abs())
}

/// The log of how much likelier a sample is at its own failure rate than at `rate`, as in the G-test.
fn surprise((failures, records): (f64, f64), rate: f64) -> f64 {
    let term = |seen: f64, expected: f64| if seen > 0.5 { seen * (seen / expected).ln() } else { 0.0 };
    term(failures, records * rate) + term(records - failures, records * (1.0 - rate))
}
