//! Whether the sites that moved a value most are any different from the rest.
//!
//! Some site always moves a value most, if only because it is the busiest. Naming it for a failure that is the same
//! everywhere sends on-call to the wrong place. journal/on-call.md has the measurements.

use safezone_rules::Rule;
use safezone_zones::{Condition, Limit, Statistic};

use crate::{Decision, Mover};

/// Two values are alike if they differ by no more than this part of the larger.
const ALIKE: f64 = 0.25;

/// The chance that a failure which is the same everywhere gets some site blamed is at most about one in this many.
const ODDS: f64 = 100.0;

/// Sums do not always tell what chance explains, so a site with fewer records than this is blamed for its value only if the rest are not across.
const RECORDS_MIN: i128 = 30;

/// Two values that differ by no more than this part of their range are the same.
const ROUNDING: f64 = 1e-6;

/// What a site or region is compared by.
#[derive(Clone, Copy)]
enum Measure {
    /// Its share of failures.
    Failures,
    /// The value that the fleet would have if all of it were alike.
    Value,
    /// A total is larger at a larger site, so what counts is how it has changed from this earlier total.
    Growth(f64),
    /// With no earlier total to compare with, whether it has all of this one.
    All,
}

/// What the sites of one decision are held against.
pub struct Blame<'a> {
    rule: &'a Rule,
    value: f64,
    sums: &'a [i128],
    /// A difference that is less surprising than this may be chance.
    surprise: f64,
    measure: Measure,
    /// The value at the cut from which the sites' moves are measured.
    earlier_value: Option<f64>,
}

impl<'a> Blame<'a> {
    /// None if the decision gives no way to compare its `sites` sites.
    pub fn new(rule: &'a Rule, decision: &'a Decision, sites: usize) -> Option<Self> {
        let sums = &decision.sums[..];
        let has_sums = sums.len() == rule.condition.dims()
            && decision.compares_sites
            && decision.movers.iter().all(|it| it.sums.len() == sums.len());
        let value = decision.value.filter(|_| decision.across && has_sums && sites > 1)?;
        let is_total = rule.windows.iter().all(|window| *window == rule.windows[0])
            && matches!(&rule.condition.statistic, Statistic::Totals { divisors, .. } if divisors.is_empty());
        let is_above = matches!(rule.condition.limit, Limit::Above(_));
        let earlier = decision.earlier_sums.as_ref().filter(|earlier| earlier.len() == sums.len());
        let earlier_value = earlier.and_then(|earlier| rule.condition.estimate(earlier));
        let measure = match earlier_value {
            _ if rule.failures_in(sums).is_some() && (is_above || !is_total) => Measure::Failures,
            _ if !is_total => Measure::Value,
            Some(before) if before != 0.0 => Measure::Growth(before),
            _ if is_above && decision.movers.iter().any(|it| it.own_value == Some(value)) => Measure::All,
            _ => return None,
        };
        Some(Self { rule, value, sums, surprise: (ODDS * sites as f64).ln(), measure, earlier_value })
    }

    /// The leader names the sites that moved the value the way that it went. Unless that was further across the limit,
    /// the site that fails need not be among them, and a page must not conclude that it fails everywhere.
    pub fn has_every_suspect(&self) -> bool {
        let is_above = matches!(self.rule.condition.limit, Limit::Above(_));
        let rounding = ROUNDING * self.value.abs();
        self.earlier_value
            .is_none_or(|it| if is_above { self.value - it } else { it - self.value } > rounding)
    }

    /// Whether a site is the only one that has records, or is clearly worse than the rest.
    pub fn falls_on_site(&self, site: &Mover) -> bool {
        (site.sums == self.sums && !matches!(self.measure, Measure::Growth(_)))
            || self.falls_on(&site.sums, site.moved_by) == Some(true)
    }

    /// Whether the site or region with these sums, which moved the value so far, is clearly worse than the rest. None if it has no value.
    pub fn falls_on(&self, own: &[i128], moved_by: f64) -> Option<bool> {
        let (rule, condition) = (self.rule, &self.rule.condition);
        let rest = Vec::from_iter(self.sums.iter().zip(own).map(|(all, own)| all - own));
        let is_above = matches!(condition.limit, Limit::Above(_));
        let is_worse = |(own, rest)| if is_above { exceeds(own, rest) } else { exceeds(rest, own) };
        let value = |sums| Condition { min_records: 0, ..condition.clone() }.estimate(sums);
        Some(match self.measure {
            _ if own.len() != self.sums.len() => false,
            Measure::Failures => {
                let (own, rest) = (rule.failures_in(own)?, rule.failures_in(&rest)?);
                exceeds(own.share(), rest.share()) && own.surprise_beside(rest) > self.surprise
            }
            Measure::Value => {
                let as_found = rule.values_if_alike(own, self.sums, 0.0)?;
                (condition.count(own) >= RECORDS_MIN || !condition.limit.is_across(as_found.1))
                    && is_worse(as_found)
                    && is_worse(rule.values_if_alike(own, self.sums, self.surprise)?)
            }
            Measure::All => value(own)? == self.value,
            Measure::Growth(before) => {
                let own_before = value(own)? - moved_by;
                is_worse((value(own)? * (before - own_before), value(&rest)? * own_before))
            }
        })
    }
}

fn exceeds(one: f64, other: f64) -> bool {
    one - other > ALIKE * one.abs().max(other.abs())
}
