//! The convexity argument, as the leader applies it.
//!
//! Site i promises `φ(w_i E + S_i(n) − base_i) ≥ floor_i(n)`. The leader keeps the rest of the reference,
//! `w_0 = 1 − Σ w_i`, and computes `z_0 = φ(w_0 E + Σ base_i − E)` itself. These points add up to `Σ S_i(n)`, so
//!
//! ```text
//! φ(Σ S_i(n)) ≥ z_0 + Σ floor_i(n)
//! ```
//!
//! and a positive sum proves the side. It holds for any set of sites and any bases, so one site can leave,
//! return or take a new base without the others hearing of it.

use std::sync::{Arc, OnceLock};

use safezone_zones::{Condition, Finding};

use super::gathering::{add_up, subtract};
use crate::message::{Floor, Reference, Share};
use crate::sites::SiteTracker;
use crate::{SiteId, Tick};

/// The part of a reference that is shared out among the sites. The leader needs the rest to hold their bases.
const SITES_PART: f64 = 0.5;

/// Of that, the part that is shared equally, so that an empty site has room too.
const EQUAL_PART: f64 = 0.1;

/// And the part that goes by how fast each site's floor last moved. A zone bends, which costs a site about
/// `drift² / share`, so a site that surges needs a share far beyond its count of records.
const MOTION_PART: f64 = 0.4;

/// Covers the rounding in a sum of floors, relative to their size.
const ROUNDING: f64 = 1e-10;

/// One reference, and the floors that sites have stated under it.
#[derive(Debug)]
pub(super) struct Proof {
    pub reference: Arc<Reference>,
    /// The finding at the reference, whose side the zone keeps.
    pub finding: Finding,
    /// The slack that the allowances were cut from.
    pub slack: f64,
    shares: Vec<Share>,
    floors: Vec<Option<Floor>>,
}

/// The fleet's floors, added up.
#[derive(Clone, Copy, Debug)]
pub(super) struct Total {
    from: Tick,
    level: f64,
    slope: f64,
}

impl Total {
    /// A lower bound on the fleet's margin at a beat that is no older than any floor.
    pub fn at(&self, tick: Tick) -> f64 {
        self.level + self.slope * (tick.0 as f64 - self.from.0 as f64)
    }
}

impl Proof {
    /// A zone around `sums`, with `shares` by site id. None if no zone can be proved there.
    pub fn new(
        condition: &Condition,
        sums: Vec<i128>,
        shares: Vec<Share>,
        (version, anchor): (u64, Tick),
        expected_slack: Option<f64>,
    ) -> Option<Self> {
        let zone = condition.zone(&sums)?;
        let at_reference = zone.margin(1.0, &vec![0; sums.len()]);
        let slack = expected_slack.map_or(at_reference, |slack| slack.min(at_reference)).max(0.0);
        let per_share = (slack / SITES_PART) as f32;
        let finding = condition.judge(&sums);
        let reference =
            Arc::new(Reference { version, anchor, sums, slack: per_share, zone: OnceLock::from(Some(zone)) });
        Some(Self { reference, finding, slack, floors: vec![None; shares.len()], shares })
    }

    pub fn share_of(&self, site: SiteId) -> Share {
        self.shares[site.index()]
    }

    pub fn floor_of(&self, site: SiteId) -> Option<&Floor> {
        self.floors[site.index()].as_ref()
    }

    /// For each site id, how fast its floor moves.
    pub fn motion(&self) -> Vec<f64> {
        let course =
            |floor: &Option<Floor>| floor.as_ref().and_then(|floor| floor.course).unwrap_or_default();
        self.floors
            .iter()
            .map(course)
            .map(|course| f64::from(course.slope.abs().max(course.trend.abs())))
            .collect()
    }

    pub fn forget(&mut self, site: SiteId) {
        self.floors[site.index()] = None;
    }

    /// Takes a site's new floor. One under another reference bounds another function, and is of no use.
    pub fn accept(&mut self, site: SiteId, floor: Floor) {
        let current = floor.reference == self.reference.version;
        if current && floor.base.len() == self.reference.sums.len() {
            self.floors[site.index()] = Some(floor);
        }
    }

    /// The sum over the sites that are present. None if one of them has no floor.
    pub fn total(&self, condition: &Condition, sites: &SiteTracker) -> Option<Total> {
        let floors: Vec<&Floor> = sites.present().map(|site| self.floor_of(site)).collect::<Option<_>>()?;
        let shared: u64 = sites.present().map(|site| u64::from(self.share_of(site).0)).sum();
        let mut drift = add_up(condition.dims(), floors.iter().map(|floor| &floor.base[..]));
        subtract(&mut drift, &self.reference.sums);
        let own_margin = self.reference.zone(condition)?.margin(1.0 - shared as f64 / Share::WHOLE, &drift);

        let from = floors.iter().map(|floor| floor.from).max().unwrap_or(self.reference.anchor);
        let mut total = Total { from, level: lowered(own_margin), slope: 0.0 };
        for floor in floors {
            let course = floor.course.unwrap_or_default();
            total.level += lowered(floor.at(from));
            total.slope += lowered(f64::from(course.slope));
        }
        Some(total)
    }
}

fn lowered(term: f64) -> f64 {
    term - term.abs() * ROUNDING
}

/// Shares by site id, from each site's count of records and, where known, its motion.
pub(super) fn share_out(records: &[f64], motion: &[f64]) -> Vec<Share> {
    let equal = vec![1.0 / records.len() as f64; records.len()];
    let by_records = normalised(records).unwrap_or_else(|| equal.clone());
    let by_motion = normalised(motion).unwrap_or_else(|| by_records.clone());
    let share = |site: usize| {
        let weight = EQUAL_PART * equal[site]
            + MOTION_PART * by_motion[site]
            + (1.0 - EQUAL_PART - MOTION_PART) * by_records[site];
        Share((SITES_PART * weight * Share::WHOLE) as u32)
    };
    (0..records.len()).map(share).collect()
}

fn normalised(weights: &[f64]) -> Option<Vec<f64>> {
    let total: f64 = weights.iter().sum();
    (total > 0.0 && total.is_finite()).then(|| weights.iter().map(|weight| weight / total).collect())
}
