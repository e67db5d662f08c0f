//! Which sites state positive floors for all their keys.
//!
//! Most exceptions are one bad record at a small site. The margins of a few large sites cover those for nearly
//! every key, with no directive about any of them.

use std::collections::BTreeMap;

use crate::message::keyed::Stance;
use crate::monitor::keyed::KeyedMonitor;
use crate::{SiteId, Tick};

/// The part of the fleet's records that the lenders should hold, once any key needs cover.
const USUAL_PART: f64 = 0.5;

/// That part doubles, up to this, while many keys need more.
const LARGEST_PART: f64 = 0.85;

/// Many keys are at least this number, and one in this many.
const MANY_KEYS: usize = 32;

/// A lender costs the same whatever its size. So lenders are at most this part of the sites for each part of the records.
const SITES_FOR_RECORDS: f64 = 0.6;

/// An order and an answer cost a site about as much as lending this many keys does.
const SURPRISE_KEYS: f64 = 100.0;

/// A new leader must take in all the lenders' floors before it can prove anything. This bounds them.
const MAX_FLOORS: usize = 2_000_000;

/// Lenders beyond the usual ones are let go, one in each round, once no more have been needed for this long.
const SETTLING_TICKS: u64 = 6_000;

#[derive(Clone, Debug, Default)]
pub(super) struct Lenders {
    stances: BTreeMap<SiteId, Stance>,
    recruits: Vec<SiteId>,
    /// The last round in which many keys needed cover.
    last_demand: Option<Tick>,
    /// How many more lenders would have cost as much as the surprises that they could have prevented.
    earned: f64,
}

impl Lenders {
    pub fn stance_for(&self, site: SiteId) -> Option<Stance> {
        self.stances.get(&site).copied()
    }

    pub fn set_stance(&mut self, site: SiteId, stance: Stance) {
        self.stances.insert(site, stance);
    }

    /// Whether some of the latest recruits have yet to state their floors.
    pub fn are_awaited(&self, monitor: &KeyedMonitor) -> bool {
        let stance = |site: &SiteId| Some(monitor.prover().streams().get(*site)?.last()?.stance);
        self.recruits.iter().any(|site| stance(site) == Some(Stance::Exceptions))
    }

    /// Returns the sites that are to start lending, given how many keys are not proved, or soon will not be.
    pub fn review(&mut self, in_need: usize, monitor: &KeyedMonitor, present: &[SiteId]) -> Vec<SiteId> {
        let tick = monitor.prover().tick();
        let describe = |site: &SiteId| {
            let update = monitor
                .prover()
                .streams()
                .get(*site)?
                .last()
                .filter(|update| update.stance != Stance::Push)?;
            let lends = self.stance_for(*site).unwrap_or(update.stance) == Stance::Lend;
            Some((libm::exp2(f64::from(update.size) / 4.0), *site, lends))
        };
        let mut sites: Vec<_> = present.iter().filter_map(describe).collect();
        sites.sort_by(|a, b| b.0.total_cmp(&a.0));
        let total: f64 = sites.iter().map(|site| site.0).sum();
        let lenders = || sites.iter().filter(|site| site.2);
        // How far the lenders go: by their records, or by their number if that is the tighter limit.
        let reach = |records: f64, count: usize| {
            (records / total).max(count as f64 / (SITES_FOR_RECORDS * sites.len() as f64))
        };
        let (mut records, mut count) = (lenders().map(|site| site.0).sum::<f64>(), lenders().count());

        let is_in_demand = in_need >= MANY_KEYS.max(monitor.prover().table().len() / MANY_KEYS);
        let last_demand = if is_in_demand || monitor.has_due_keys() {
            self.last_demand.insert(tick)
        } else {
            self.last_demand.get_or_insert(tick)
        };
        if tick.since(*last_demand) > SETTLING_TICKS
            && let Some(&(smallest, site, _)) = lenders().next_back()
            && reach(records - smallest, count - 1) > USUAL_PART
        {
            self.stances.insert(site, Stance::Exceptions); // It hears of that with its next order.
        }
        let wanted = match in_need {
            0 => 0.0,
            _ if is_in_demand => (2.0 * reach(records, count)).clamp(USUAL_PART, LARGEST_PART),
            _ => USUAL_PART,
        };
        // A key that no lender has is found open at its first exception. Such surprises pay for more lenders.
        if monitor.has_due_keys()
            && monitor.keys().open().any(|slot| monitor.prover().table().totals(slot).credit() == 0.0)
        {
            self.earned += SURPRISE_KEYS * sites.len() as f64 / monitor.prover().table().len() as f64;
        }
        self.recruits.clear();
        for &(size, site, _) in sites.iter().filter(|site| !site.2) {
            let has_earned = self.earned >= 1.0 && reach(records, count) < LARGEST_PART;
            if (reach(records, count) >= wanted && !has_earned)
                || count * monitor.prover().table().len() > MAX_FLOORS
            {
                break;
            }
            self.earned = (self.earned - 1.0).max(0.0);
            (records, count) = (records + size, count + 1);
            self.stances.insert(site, Stance::Lend);
            self.recruits.push(site);
        }
        self.recruits.clone()
    }
}
