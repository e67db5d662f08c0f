//! The shared reference, and each site's part in it.

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_protocol::SiteId;
use safezone_rules::{Rule, RuleSet};
use safezone_zones::Zone;

/// Shares are whole numbers that add up to this, so that as fractions they add up to exactly 1.
pub(super) const WHOLE_SHARE: u64 = 1 << 28;

/// Every rule's zone around one reference.
#[derive(Debug)]
pub(crate) struct Zones {
    pub rules: Arc<RuleSet>,
    zones: Vec<Zone>,
}

impl Zones {
    /// `None` unless every rule has a zone there.
    pub fn around(rules: &Arc<RuleSet>, sums: &[i128]) -> Option<Self> {
        let zones = rules.rules().iter().map(|rule| rule.condition.zone(&sums[rule.range.clone()]));
        Some(Self { rules: rules.clone(), zones: zones.collect::<Option<_>>()? })
    }

    /// Each rule's margin.
    pub fn margins(&self, shares: &[u64], drift: &[i128]) -> Vec<f64> {
        let margin = |((rule, zone), &share): ((&Rule, &Zone), &u64)| {
            zone.margin(share as f64 / WHOLE_SHARE as f64, &drift[rule.range.clone()])
        };
        self.rules.rules().iter().zip(&self.zones).zip(shares).map(margin).collect()
    }

    /// Each rule's margin at the reference itself: what all sites' margins add up to at first.
    pub fn slack(&self) -> Vec<f64> {
        let dims = self.rules.rules().last().map_or(0, |rule| rule.range.end);
        self.margins(&vec![WHOLE_SHARE; self.zones.len()], &vec![0; dims])
    }
}

/// One site's part.
#[derive(Debug)]
pub(crate) struct Part {
    /// For each rule.
    pub shares: Vec<u64>,
    /// The sums at which its drift is zero. Over all sites they always add up to the reference.
    pub base: Vec<i128>,
}

impl Part {
    pub fn drift(&self, sums: &[i128]) -> Vec<i128> {
        sums.iter().zip(&self.base).map(|(sum, base)| sum - base).collect()
    }

    /// Moves the base so that `sums` have this drift.
    pub fn rebase(&mut self, sums: &[i128], drift: &[i128]) {
        self.base = sums.iter().zip(drift).map(|(sum, drift)| sum - drift).collect();
    }
}

/// What a site knows of a reference.
#[derive(Debug)]
pub(crate) struct Holding {
    pub zones: Zones,
    pub part: Part,
    pub sites: usize,
}

impl Holding {
    pub fn margins(&self, sums: &[i128]) -> Vec<f64> {
        self.zones.margins(&self.part.shares, &self.part.drift(sums))
    }
}

/// What the coordinator knows of a reference. It covers the sites that were in its cut.
#[derive(Debug)]
pub(crate) struct Reference {
    pub zones: Zones,
    pub parts: BTreeMap<SiteId, Part>,
}

impl Reference {
    pub fn new(zones: Zones, cut: BTreeMap<SiteId, Vec<i128>>) -> Self {
        let shares: Vec<_> = zones.rules.rules().iter().map(|rule| shares(rule, &cut)).collect();
        let part = |(index, (site, base))| {
            (site, Part { shares: shares.iter().map(|of_rule: &Vec<u64>| of_rule[index]).collect(), base })
        };
        Self { parts: cut.into_iter().enumerate().map(part).collect(), zones }
    }
}

/// Nine tenths go by the sites' records and one tenth evenly, so that an empty site has room too.
fn shares(rule: &Rule, cut: &BTreeMap<SiteId, Vec<i128>>) -> Vec<u64> {
    let counts: Vec<_> = cut.values().map(|sums| rule.condition.count(&sums[rule.range.clone()])).collect();
    let (sites, records) = (counts.len() as i128, counts.iter().sum::<i128>());
    let weights: Vec<_> = counts.iter().map(|count| 9 * count * sites + records + 1).collect();
    split(WHOLE_SHARE.into(), &weights)
        .into_iter()
        .map(|share| u64::try_from(share).expect("a share is part of the whole"))
        .collect()
}

/// Splits an amount by positive weights, losing nothing to rounding.
pub(super) fn split(mut amount: i128, weights: &[i128]) -> Vec<i128> {
    let mut weight_left: i128 = weights.iter().sum();
    let portion = |weight: &i128| {
        let portion = amount / weight_left * weight + amount % weight_left * weight / weight_left;
        (amount, weight_left) = (amount - portion, weight_left - weight);
        portion
    };
    weights.iter().map(portion).collect()
}
