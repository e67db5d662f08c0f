//! The classic protocol (Sharfman, Schuster and Keren 2006): each site keeps its own margin positive.
//!
//! A site that cannot sends its sums. The coordinator pools them with a growing set of helpers until the
//! pool's margin is positive, and shares the pool's drift out again. If half the fleet is not enough, it resyncs.

use std::collections::{BTreeMap, BTreeSet};

use safezone_protocol::{Now, SiteId, Tick};

use super::reference::split;
use super::{Check, Down, Holding, Method, Next, Reference, Up};

/// Each round trip makes the pool this many times larger. Doubling would take too many of them.
const GROWTH: usize = 4;
/// During a crossing some check is always failing, so pools follow each other within this…
const SPELL_GAP_MS: u64 = 400;
/// …and a spell of them that lasts this long ends in a resync. Rebalancing thus cannot hide a crossing.
const LONGEST_SPELL_MS: u64 = 2_000;

#[derive(Debug, Default)]
pub(crate) struct Classic {
    /// The sums of sites that wait for a rebalance. Their ticks may differ: the bases add up all the same.
    pool: BTreeMap<SiteId, (Tick, Vec<i128>)>,
    awaited: BTreeSet<SiteId>,
    /// Helpers take turns, starting from here.
    next_helper: SiteId,
    /// When the current spell began, and when a pool was last open.
    spell_ms: Option<(u64, u64)>,
}

impl Classic {
    /// Spreads the pool's drift over its sites by share, if that puts them all inside their zones.
    fn rebalance(&mut self, reference: &mut Reference, orders: &mut Vec<(SiteId, Tick, Down)>) -> bool {
        let rules = reference.zones.rules.rules();
        let parts: Vec<_> = self.pool.keys().map(|site| &reference.parts[site]).collect();
        let mut drifts: Vec<_> =
            parts.iter().zip(self.pool.values()).map(|(part, (_, sums))| part.drift(sums)).collect();
        let total: Vec<i128> =
            (0..drifts[0].len()).map(|sum| drifts.iter().map(|drift| drift[sum]).sum()).collect();
        let shares: Vec<u64> =
            (0..rules.len()).map(|rule| parts.iter().map(|part| part.shares[rule]).sum()).collect();
        if !all_positive(&reference.zones.margins(&shares, &total)) {
            return false;
        }
        for (index, rule) in rules.iter().enumerate() {
            let weights: Vec<_> = parts.iter().map(|part| i128::from(part.shares[index])).collect();
            for sum in rule.range.clone() {
                drifts
                    .iter_mut()
                    .zip(split(total[sum], &weights))
                    .for_each(|(drift, portion)| drift[sum] = portion);
            }
        }
        for ((site, (tick, sums)), drift) in std::mem::take(&mut self.pool).into_iter().zip(drifts) {
            reference.parts.entry(site).and_modify(|part| part.rebase(&sums, &drift));
            orders.push((site, tick, Down::Rebalance(drift)));
        }
        true
    }

    fn ask_helpers(&mut self, now: Now, reference: &Reference, orders: &mut Vec<(SiteId, Tick, Down)>) {
        let turns =
            reference.parts.range(self.next_helper..).chain(reference.parts.range(..self.next_helper));
        let idle = turns.map(|(&site, _)| site).filter(|site| !self.pool.contains_key(site));
        for site in idle.take(self.pool.len() * (GROWTH - 1)) {
            self.awaited.insert(site);
            self.next_helper = SiteId(site.0 + 1);
            orders.push((site, now.tick() - 1, Down::Help));
        }
    }
}

impl Method for Classic {
    type Check = Inside;

    fn handle(&mut self, site: SiteId, tick: Tick, report: Up) {
        if let Up::Pool(sums) = report {
            self.awaited.remove(&site);
            self.pool.insert(site, (tick, sums));
        }
    }

    fn step(&mut self, now: Now, reference: &mut Reference, orders: &mut Vec<(SiteId, Tick, Down)>) -> Next {
        if self.pool.is_empty() {
            return Next::KeepReference;
        }
        let spell_ms = self.spell_ms.filter(|(_, last_ms)| now.steady_ms < last_ms + SPELL_GAP_MS);
        let began_ms = spell_ms.map_or(now.steady_ms, |(began_ms, _)| began_ms);
        self.spell_ms = Some((began_ms, now.steady_ms));
        if now.steady_ms >= began_ms + LONGEST_SPELL_MS {
            return Next::Resync;
        }
        if self.awaited.is_empty() && !self.rebalance(reference, orders) {
            if self.pool.len() * GROWTH > reference.parts.len() / 2 {
                return Next::Resync;
            }
            self.ask_helpers(now, reference, orders);
        }
        Next::KeepReference
    }
}

/// A site checks until it joins a pool, and again once that is shared out.
#[derive(Debug)]
pub(crate) struct Inside {
    pooled: bool,
}

impl Inside {
    fn join_pool(&mut self, sums: &[i128]) -> Up {
        self.pooled = true;
        Up::Pool(sums.to_vec())
    }
}

impl Check for Inside {
    fn begin(_: &Holding) -> Self {
        Self { pooled: false }
    }

    fn check(&mut self, holding: &Holding, sums: &[i128]) -> Option<Up> {
        (!self.pooled && !all_positive(&holding.margins(sums))).then(|| self.join_pool(sums))
    }

    fn obey(&mut self, holding: &mut Holding, order: Down, sums: &[i128]) -> Option<Up> {
        let Down::Rebalance(drift) = order else { return Some(self.join_pool(sums)) };
        holding.part.rebase(sums, &drift);
        self.pooled = false;
        None
    }
}

fn all_positive(margins: &[f64]) -> bool {
    margins.iter().all(|&margin| margin > 0.0)
}
