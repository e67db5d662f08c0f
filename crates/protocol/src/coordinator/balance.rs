//! The shared reference, the sites' shares of it, and the pooling of drifts in a rebalance.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use safezone_rules::{Rule, RuleSet};
use safezone_zones::Zone;

use super::round::Round;
use crate::SiteId;
use crate::message::{WHOLE_SHARE, fraction};

/// A rebalance asks this many helpers for each site whose check failed…
const HELPERS_PER_VIOLATOR: usize = 8;
/// …unless that is over this part of the fleet, when a resync buys more for about the same.
const LARGEST_POOL_DIVISOR: usize = 3;

/// What one site was told.
#[derive(Debug)]
pub(super) struct Holding {
    /// Its share, for each rule.
    pub shares: Vec<u64>,
    /// The sums at which its drift is zero. Over all sites they always add up to the reference.
    base: Vec<i128>,
}

#[derive(Debug)]
pub(super) struct Reference {
    pub sums: Arc<[i128]>,
    pub holdings: BTreeMap<SiteId, Holding>,
    /// The sites that have stopped checking, and wait for a rebalance.
    pub violators: BTreeSet<SiteId>,
    zones: Vec<Zone>,
    /// Helpers take turns, starting from here.
    next_helper: SiteId,
}

impl Reference {
    /// `None` unless every rule has a zone at this cut.
    pub fn new(rules: &RuleSet, cut: Round, sums: Vec<i128>) -> Option<Self> {
        let zones = rules.rules().iter().map(|rule| rule.condition.zone(&sums[rule.range.clone()]));
        let zones = zones.collect::<Option<_>>()?;
        let shares: Vec<_> = rules.rules().iter().map(|rule| shares(rule, &cut)).collect();
        let holdings = cut.answers.into_iter().enumerate().map(|(index, (site, answer))| {
            (site, Holding { shares: shares.iter().map(|shares| shares[index]).collect(), base: answer.sums })
        });
        let holdings = holdings.collect();
        Some(Self { sums: sums.into(), holdings, violators: BTreeSet::new(), zones, next_helper: SiteId(0) })
    }

    /// The violators and their helpers, or `None` if they would be too many.
    pub fn choose_pool(&mut self) -> Option<BTreeSet<SiteId>> {
        let helpers = self.violators.len() * HELPERS_PER_VIOLATOR;
        if self.violators.len() + helpers > self.holdings.len() / LARGEST_POOL_DIVISOR {
            return None;
        }
        let mut pool = self.violators.clone();
        let turns = self.holdings.range(self.next_helper..).chain(self.holdings.range(..self.next_helper));
        for (&site, _) in turns.take(helpers) {
            pool.insert(site);
            self.next_helper = SiteId(site.0 + 1);
        }
        Some(pool)
    }

    /// Spreads the pool's drift over its sites by share, if that puts them all inside their zones.
    /// The total is kept exactly, so the drifts still add up to the fleet's.
    pub fn rebalance(&mut self, rules: &RuleSet, pool: &Round) -> Option<Vec<(SiteId, Vec<i128>)>> {
        let mut left = pool.total(rules);
        let mut shares_left = vec![0; self.zones.len()];
        for holding in pool.answers.keys().map(|site| &self.holdings[site]) {
            left.iter_mut().zip(&holding.base).for_each(|(left, base)| *left -= base);
            shares_left.iter_mut().zip(&holding.shares).for_each(|(left, share)| *left += share);
        }
        let mut zones = rules.rules().iter().zip(&self.zones).zip(&shares_left);
        if !zones.all(|((rule, zone), &share)| zone.margin(fraction(share), &left[rule.range.clone()]) > 0.0)
        {
            return None;
        }
        let mut drifts = Vec::new();
        for (&site, answer) in &pool.answers {
            let holding = self.holdings.get_mut(&site).expect("a pool is chosen among the holders");
            let mut drift = vec![0; left.len()];
            for ((rule, &share), shares_left) in
                rules.rules().iter().zip(&holding.shares).zip(&mut shares_left)
            {
                for index in rule.range.clone() {
                    drift[index] = portion(left[index], share, *shares_left);
                    left[index] -= drift[index];
                    holding.base[index] = answer.sums[index] - drift[index];
                }
                *shares_left -= share;
            }
            self.violators.remove(&site);
            drifts.push((site, drift));
        }
        Some(drifts)
    }
}

/// `amount × part / whole` without overflow; all of it when `part == whole`.
fn portion(amount: i128, part: u64, whole: u64) -> i128 {
    let (part, whole) = (i128::from(part), i128::from(whole));
    amount / whole * part + amount % whole * part / whole
}

/// Shares follow the sites' records, plus a tenth of the mean, so that an empty site has room too.
fn shares(rule: &Rule, cut: &Round) -> Vec<u64> {
    let count = |sums: &[i128]| rule.condition.count(&sums[rule.range.clone()]).max(0);
    let counts: Vec<_> = cut.answers.values().map(|answer| count(&answer.sums)).collect();
    let sites = counts.len() as i128;
    let records: i128 = counts.iter().sum();
    let bonus = records / (10 * sites.max(1)) + 1;
    let mut weight_left = records + bonus * sites;
    let mut share_left = i128::from(WHOLE_SHARE) - sites;
    let deal = |count: &i128| {
        let share = share_left * (count + bonus) / weight_left;
        share_left -= share;
        weight_left -= count + bonus;
        share as u64 + 1
    };
    counts.iter().map(deal).collect()
}
