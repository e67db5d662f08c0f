//! What to ask of the sites of a keyed rule. It is only advice: it can waste bytes or time, and cannot change a status.

mod ahead;
mod release;
mod unrest;
mod waning;

use std::cmp::Reverse;

use itertools::Itertools;

use self::release::Releases;
use self::unrest::Unrest;
use self::waning::Waning;
use crate::SiteId;
use crate::Tick;
use crate::advice::LedgerAdvice;
use crate::message::ledger::{Bucket, Mode};
use crate::monitor::KeyedProver;
use crate::monitor::ledger::LedgerMonitor;

/// Open keys are put to the largest sites first. Most are then proved, and the others never hear of them. Each step
/// takes in this many times as many sites as the last…
const GROWTH: usize = 3;

/// …or this many with the 3 s deadline, which has time for only one before the last.
const URGENT_GROWTH: usize = 16;

/// With the 3 s deadline, a fleet of fewer sites is spared that step's round trip.
const FEW_SITES: usize = 32;

#[derive(Clone, Debug, Default)]
pub(crate) struct LedgerPolicy {
    /// The last round that it has seen closed.
    seen: u64,
    /// The latest round that had a bucket open.
    opened: Option<u64>,
    /// The sites of its last step, in order.
    asked: Vec<SiteId>,
    /// The tick of the last round that it has seen, and whether it has seen that closed.
    last: (Tick, bool),
    /// Whether that round began with no pause after the one before.
    is_rushed: bool,
    releases: Releases,
    unrest: Unrest,
    waning: Waning,
}

impl LedgerPolicy {
    pub fn advise(&mut self, monitor: &LedgerMonitor) -> Vec<LedgerAdvice> {
        let prover = monitor.prover();
        let has_closed = prover.idle_after().is_some() || prover.is_revising();
        let (tick, was_idle) = std::mem::replace(&mut self.last, (prover.tick(), has_closed));
        // A leader that is behind has no pause for a review, and needs the releases most.
        if tick != prover.tick() {
            self.is_rushed = !was_idle;
            if self.is_rushed {
                self.releases.begin_review(monitor);
            }
        }
        if let Some((open, steps)) = prover.turn() {
            return self.settle(monitor, open, steps);
        }
        let Some(round) = prover.idle_after() else {
            if self.is_rushed {
                self.releases.review(monitor);
            }
            return Vec::new();
        };
        let had_orders = self.opened == Some(round);
        if std::mem::replace(&mut self.seen, round) < round {
            self.releases.begin_review(monitor);
            if let Some(pushes_all) = self.unrest.note_round(monitor, had_orders) {
                return vec![LedgerAdvice::PushAll(pushes_all)];
            }
        }
        match (self.releases.review(monitor), had_orders) {
            (false, _) => Vec::new(),
            (true, false) => self.releases.worth_an_order(monitor, round, self.opened),
            (true, true) => self.releases.piled_up(&self.asked),
        }
    }

    /// The sites that get an order for the open buckets are sent their releases with it.
    fn settle(&mut self, monitor: &LedgerMonitor, open: &[Bucket], steps: u32) -> Vec<LedgerAdvice> {
        let prover = monitor.prover();
        if !open.is_empty() {
            self.opened = Some(self.seen + 1);
            self.releases.withdraw(monitor, open, steps == 0);
        }
        if steps == 0 {
            self.waning.look(monitor);
            self.releases.withdraw(monitor, &self.waning.buckets, false);
        }
        let mut sites =
            if open.is_empty() && !self.is_rushed { Vec::new() } else { prover.panel().sites().to_vec() };
        let (is_slow, left) = (monitor.cadence().is_slow, prover.cheap_steps().saturating_sub(steps));
        let largest_first = |site: &SiteId| Reverse(prover.feed(*site).map(|feed| feed.size()));
        if left == 0 {
            let mut advice = self.direct(sites.clone(), &[]);
            if !open.is_empty() {
                sites.sort_by_cached_key(largest_first);
                advice.extend(ahead::advice(prover, &sites, sites.len()));
            }
            return advice;
        }
        if !is_slow && sites.len() < FEW_SITES {
            return self.direct(sites, &[]);
        }
        // Under a limit on a total a large site has no more to lend than any other, so only a step for many is of use.
        let is_total = !monitor.rule().condition.statistic.is_per_record();
        if left > 1 && is_total && prover.zones().is_some_and(|zones| !zones.needs_witness()) {
            return vec![LedgerAdvice::Pass];
        }
        if prover.gains_little_by_cheap_steps() {
            return vec![LedgerAdvice::Pass];
        }
        let growth = if is_slow { GROWTH } else { URGENT_GROWTH };
        let [before, reached] = [left + 1, left].map(|left| sites.len().div_ceil(growth.pow(left)));
        sites.sort_by_cached_key(largest_first);
        let can_help = |site: &SiteId| {
            prover.panel().is_selective(*site)
                && !open.iter().all(|bucket| prover.book().pushers(*bucket)(*site))
        };
        if !sites[if steps == 0 { 0 } else { before }..reached].iter().any(can_help) {
            return vec![LedgerAdvice::Pass];
        }
        let ahead = ahead::advice(prover, &sites, reached);
        sites.truncate(reached);
        sites.sort_unstable();
        self.direct(sites, open).into_iter().chain(ahead).collect()
    }

    /// Has some sites, which are in order, push these buckets and the waning ones.
    fn direct(&mut self, sites: Vec<SiteId>, buckets: &[Bucket]) -> Vec<LedgerAdvice> {
        let mut advice = self.releases.of_sites(&sites);
        if !sites.is_empty() {
            self.asked.clone_from(&sites);
        }
        let buckets = Vec::from_iter(buckets.iter().merge(&self.waning.buckets).dedup().copied());
        advice.extend((!buckets.is_empty()).then_some(LedgerAdvice::Direct {
            sites,
            buckets,
            mode: Mode::Push,
        }));
        advice
    }
}
