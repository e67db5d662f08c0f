//! Whether the sites that moved a value most are any different from the rest.
//!
//! Some site always moves a value most, if only because it is the busiest. Naming it for a failure that is the same
//! everywhere sends on-call to the wrong place. journal/one-incident-one-page.md has the measurements.

use std::cmp::Ordering;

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
    /// The same, of a formula that rises and falls as more records pass its test. This many do.
    Passes { passes: f64, records: f64 },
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
    /// The value at the cut from which the sites' moves are measured.
    earlier_value: Option<f64>,
}

impl<'a> Blame<'a> {
    /// None if the decision gives no way to compare its `sites` sites.
    pub fn new(rule: &'a Rule, decision: &Decision, counts: &Counts, sites: usize) -> Option<Self> {
        let value = decision.value.filter(|_| decision.across && decision.compares_sites && sites > 1)?;
        let is_total =
            matches!(&rule.condition.statistic, Statistic::Totals { divisors, .. } if divisors.is_empty());
        let is_above = matches!(rule.condition.limit, Limit::Above(_));
        let earlier = decision.earlier_sums.as_ref().filter(|sums| sums.len() == decision.sums.len());
        let earlier_value = earlier.and_then(|earlier| rule.condition.estimate(earlier));
        let measure = match counts.failures {
            Some(failures) if is_above || !is_total => {
                Measure::Failures { failures: failures as f64, records: counts.records as f64 }
            }
            _ if is_total => match earlier_value {
                Some(before) if before != 0.0 => Measure::Growth(before),
                _ if is_above && decision.movers.iter().any(|it| it.own_value == Some(value)) => Measure::All,
                _ => return None,
            },
            _ if rule.counted_test().is_some() => {
                Measure::Passes { passes: decision.sums[1] as f64, records: counts.records as f64 }
            }
            _ => Measure::Value(counts.records),
        };
        Some(Self { rule, value, sites, measure, earlier_value })
    }

    /// The leader names the sites that moved the value the way that it went. Unless that was further across the limit,
    /// the site that fails need not be among them, and a page must not conclude that it fails everywhere.
    pub fn has_every_suspect(&self) -> bool {
        let is_above = matches!(self.rule.condition.limit, Limit::Above(_));
        let rounding = ROUNDING * self.value.abs();
        self.earlier_value
            .is_none_or(|it| if is_above { self.value - it } else { it - self.value } > rounding)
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
                exceeds(own_failures / own_records, (failures - own_failures) / (records - own_records))
                    && self.is_beyond_chance((own_failures, own_records), (failures, records))
            }
            Measure::Passes { passes, records } => {
                let is_as_bad = |value: f64| {
                    let excess = if is_above { value - own } else { own - value };
                    excess >= -ROUNDING * own.abs()
                };
                is_value_worse(records)
                    && !self.values_by_chance(suspect.records, (passes, records)).any(is_as_bad)
            }
            Measure::Value(records) => is_value_worse(records as f64),
            Measure::All => own == self.value,
            Measure::Growth(before) => {
                let own_before = own - suspect.moved_by;
                is_worse(own * (before - own_before), rest * own_before)
            }
        }
    }

    /// Whether a sample's share of failures differs from that of the rest of `all` by more than chance would explain.
    fn is_beyond_chance(&self, own: (f64, f64), all: (f64, f64)) -> bool {
        let samples = [own, (all.0 - own.0, all.1 - own.1)];
        let surprise: f64 = samples.into_iter().map(|it| surprise(it, all.0 / all.1)).sum();
        surprise > (ODDS * self.sites as f64).ln()
    }

    /// Values that chance could give a site with these `records`, from the fewest passes that it explains to the most.
    fn values_by_chance(&self, records: u64, all: (f64, f64)) -> impl Iterator<Item = f64> {
        const STEPS: i128 = 8;
        let (condition, records) = (at_any_size(self.rule), i128::from(records));
        let side = |passes: i128| {
            let own = (passes as f64, records as f64);
            if self.is_beyond_chance(own, all) {
                (own.0 / own.1).total_cmp(&(all.0 / all.1))
            } else {
                Ordering::Equal
            }
        };
        let least = first_of(records + 1, |passes| side(passes).is_ge());
        let most = first_of(records + 1, |passes| side(passes).is_gt()) - 1;
        (0..=STEPS)
            .filter_map(move |step| condition.estimate(&[records, least + (most - least) * step / STEPS]))
    }
}

/// The first number from 0 on that `is_reached`, as all later ones are, or else `end`.
fn first_of(end: i128, is_reached: impl Fn(i128) -> bool) -> i128 {
    let (mut least, mut most) = (0, end);
    while least < most {
        let middle = least.midpoint(most);
        if is_reached(middle) {
            most = middle;
        } else {
            least = middle + 1;
        }
    }
    least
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
    let least = first_of(records, |failures| {
        value_at(failures).is_some_and(|found| sign * (found - value) >= -ROUNDING * value.abs())
    });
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
