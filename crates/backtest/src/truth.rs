//! What was really so at each tick. It shares no code with the product: it subtracts running totals, and
//! asks the oracle.

use std::collections::BTreeMap;

use rayon::prelude::*;
use safezone_rules::Rule;

use super::fleet::SHARD_SITES;
use super::trace::Trace;
use safezone_checker::oracle;

/// For each tick, every sum of a pane from the first tick up to that one.
#[derive(Debug, Default)]
struct Running(Vec<Vec<i128>>);

impl Running {
    fn push(&mut self, pane: &[i128]) {
        let total = self.0.last().map_or_else(|| pane.to_vec(), |before| added(before.clone(), pane));
        self.0.push(total);
    }

    fn window(&self, rule: &Rule, tick: u64, index: usize) -> i128 {
        let before = tick.checked_sub(rule.window_ticks).map_or(0, |before| self.0[before as usize][index]);
        self.0[tick as usize][index] - before
    }
}

#[derive(Debug)]
pub(super) struct Truth {
    sites: usize,
    pane_len: usize,
    fleet: Running,
    /// Only a site that goes down may be left out of a cut, so only those need totals of their own.
    fallible: BTreeMap<u32, Running>,
    /// For each tick, the sites that were down.
    pub down: Vec<Vec<u32>>,
}

impl Truth {
    pub fn new(trace: &dyn Trace) -> Self {
        let down: Vec<_> = (0..trace.shape().ticks).map(|tick| trace.down(tick)).collect();
        let fallible = down.iter().flatten().map(|&site| (site, Running::default())).collect();
        Self {
            sites: trace.shape().sites,
            pane_len: trace.rules().pane_keys().len(),
            fleet: Running::default(),
            fallible,
            down,
        }
    }

    /// Takes the next ticks, as a [`Trace`] lays them out.
    pub fn push(&mut self, panes: &[i128]) {
        let site_len = panes.len() / self.sites;
        let zero = || vec![0; site_len];
        let shards = panes.par_chunks(site_len * SHARD_SITES);
        let totals = shards.map(|panes| panes.chunks(site_len).fold(zero(), added));
        let totals = totals.reduce(zero, |total, more| added(total, &more));
        totals.chunks(self.pane_len).for_each(|pane| self.fleet.push(pane));
        for (&site, running) in &mut self.fallible {
            panes[site as usize * site_len..][..site_len]
                .chunks(self.pane_len)
                .for_each(|pane| running.push(pane));
        }
    }

    pub fn is_fallible(&self, site: u32) -> bool {
        self.fallible.contains_key(&site)
    }

    /// A rule's value over all sites but some fallible ones.
    pub fn reading(&self, rule: &Rule, tick: u64, left_out: &[u32]) -> oracle::Truth {
        let sum = |&index: &usize| {
            let theirs: i128 =
                left_out.iter().map(|site| self.fallible[site].window(rule, tick, index)).sum();
            self.fleet.window(rule, tick, index) - theirs
        };
        oracle::Truth::at(&rule.condition, &rule.pane_indexes.iter().map(sum).collect::<Vec<_>>())
    }
}

fn added(mut total: Vec<i128>, more: &[i128]) -> Vec<i128> {
    total.iter_mut().zip(more).for_each(|(total, more)| *total += more);
    total
}
