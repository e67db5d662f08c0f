//! What to ask of the sites of a keyed rule. It is only advice: it can waste bytes or time, and cannot change a status.

use std::collections::BTreeMap;

use safezone_zones::KeyZones;

use crate::SiteId;
use crate::advice::LedgerAdvice;
use crate::message::ledger::{Bucket, Mode, Statement, floor_under};
use crate::monitor::ledger::{LedgerMonitor, LedgerProver};

/// Open keys are first put to one site in this many, the largest. Most are then proved, and the others never hear of them.
const LARGE_ONE_IN: usize = 16;

/// With the 3 s deadline, a fleet of fewer sites is spared that step's round trip.
const FEW_SITES: usize = 32;

/// An order and its reply are worth sending only to release this many keys, or any key after this many rounds.
const RELEASES_FOR_AN_ORDER: usize = 16;
const RELEASE_ROUNDS: u64 = 20;

#[derive(Clone, Debug, Default)]
pub(crate) struct LedgerPolicy {
    /// The last round that it has seen closed.
    seen: u64,
    /// What was open in the latest round that had anything open, in order, and that round.
    opened: (Vec<Bucket>, u64),
    /// The buckets that each site could lend for, in place of pushing them, and has yet to be told so.
    releases: BTreeMap<SiteId, Vec<Bucket>>,
}

impl LedgerPolicy {
    pub fn advise(&mut self, monitor: &LedgerMonitor) -> Vec<LedgerAdvice> {
        let prover = monitor.prover();
        if let Some((open, steps)) = prover.turn() {
            return self.settle(monitor, open, steps);
        }
        let Some(round) = prover.idle_after().filter(|round| *round > self.seen) else { return Vec::new() };
        let had_orders = self.opened.1 == self.seen + 1;
        self.seen = round;
        self.releases = self.find_releases(monitor, had_orders);
        let is_due = |buckets: &Vec<Bucket>| {
            !had_orders && (buckets.len() >= RELEASES_FOR_AN_ORDER || round.is_multiple_of(RELEASE_ROUNDS))
        };
        self.releases.extract_if(.., |_, buckets| is_due(buckets)).map(release).collect()
    }

    /// The sites that get an order for the open buckets are sent their releases with it.
    fn settle(&mut self, monitor: &LedgerMonitor, open: &[Bucket], steps: u32) -> Vec<LedgerAdvice> {
        let prover = monitor.prover();
        if open.is_empty() {
            return Vec::new();
        }
        if steps == 0 {
            self.opened = (open.to_vec(), self.seen + 1);
        }
        let mut sites = prover.panel().sites().to_vec();
        let mut advice = Vec::new();
        if steps == 0 && (monitor.cadence().is_slow || sites.len() >= FEW_SITES) {
            sites.sort_by_key(|site| std::cmp::Reverse(prover.feed(*site).map(|feed| feed.size())));
            sites.truncate(sites.len().div_ceil(LARGE_ONE_IN));
            sites.sort_unstable();
            advice.push(LedgerAdvice::Direct {
                sites: sites.clone(),
                buckets: open.to_vec(),
                mode: Mode::Push,
            });
        }
        for (site, mut buckets) in self.releases.extract_if(.., |site, _| sites.binary_search(site).is_ok()) {
            buckets.retain(|bucket| self.opened.0.binary_search(bucket).is_err());
            advice.push(release((site, buckets)));
        }
        advice
    }

    /// A key that was open in this round is left alone for another, since it may be on its way across.
    fn find_releases(&self, monitor: &LedgerMonitor, had_orders: bool) -> BTreeMap<SiteId, Vec<Bucket>> {
        let (prover, mut releases) = (monitor.prover(), BTreeMap::<SiteId, Vec<Bucket>>::new());
        let Some(zones) = prover.zones() else { return releases };
        let is_settled = |bucket: &&Bucket| !had_orders || self.opened.0.binary_search(bucket).is_err();
        for &bucket in prover.pushed().iter().filter(is_settled) {
            for site in lenders(monitor, zones, bucket).unwrap_or_default() {
                releases.entry(site).or_default().push(bucket);
            }
        }
        releases
    }
}

fn release((site, buckets): (SiteId, Vec<Bucket>)) -> LedgerAdvice {
    LedgerAdvice::Direct { sites: vec![site], buckets, mode: Mode::Lend }
}

/// The sites that push a bucket's one key, if their floors would prove it with room for its usual noise.
fn lenders(monitor: &LedgerMonitor, zones: &KeyZones, bucket: Bucket) -> Option<Vec<SiteId>> {
    let prover: &LedgerProver = monitor.prover();
    let (tally, dims) = (prover.tally(bucket), monitor.rule().condition.dims());
    let [key] = &tally.keys[..] else { return None };
    if prover.slot_of(key.id).is_some_and(|slot| monitor.keys().has_alert(slot)) {
        return None;
    }
    let (mut sites, mut cover, mut share) =
        (Vec::new(), (key.floors + tally.unnamed_debt) as f64, tally.share());
    for (site, statement) in prover.book().get(bucket)?.cells() {
        let (Statement::Pushes(rows), true) = (statement, prover.panel().is_selective(*site)) else {
            continue;
        };
        let own = prover.panel().share_of(*site)?.fraction();
        cover += floor_under(zones.calm(own, rows.get(key.id, dims)?))? as f64;
        share -= own;
        sites.push(*site);
    }
    cover += zones.calm(share, &vec![0; dims]);
    // A margin moves by about the root of the bad records in it, and near the limit those are what the good ones allow.
    let allowed = (zones.calm(0.0, &key.sums) - zones.tilted(0.0, &key.sums)) / 0.4;
    let bad = (allowed - zones.calm(0.0, &key.sums)).max(0.0);
    (cover >= (bad + 1.0).sqrt()).then_some(sites)
}
