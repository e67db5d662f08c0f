//! The convexity argument, as the leader applies it.
//!
//! Site i has a share `w_i` of the reference `E`, and promises `φ(w_i E + S_i(n) − base_i) ≥ floor_i(n)`. The leader
//! keeps the rest, `w_0 = 1 − Σ w_i`, and computes `z_0 = φ(w_0 E + Σ base_i − E)` itself. These points add up to
//! `Σ S_i(n)`, and φ is concave and homogeneous, so
//!
//! ```text
//! φ(Σ S_i(n)) ≥ z_0 + Σ floor_i(n)
//! ```
//!
//! and a positive sum proves the side. A site whose sums at n are known needs no floor and no share: its sums go
//! into `z_0`. This holds for any set of sites and any bases, so one site can be polled, leave or return alone.

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_rules::Rule;

use super::Part;
use crate::message::{Goal, Reference, Sample, Share};
use crate::monitor::provers::cut::PendingCut;
use crate::sums::{add_up, difference};
use crate::{SiteId, Tick};

/// Covers the rounding in a sum of floors, relative to their size.
const ROUNDING: f64 = 1e-10;

/// One reference, and the floors that sites have stated under it.
#[derive(Clone, Debug)]
pub(crate) struct Proof {
    reference: Arc<Reference>,
    shares: BTreeMap<SiteId, Share>,
    /// Each site's latest sample that came with floors.
    bases: BTreeMap<SiteId, Arc<Sample>>,
}

impl Proof {
    pub fn new(reference: Reference, shares: BTreeMap<SiteId, Share>) -> Self {
        Self { reference: Arc::new(reference), shares, bases: BTreeMap::new() }
    }

    pub fn reference(&self) -> &Arc<Reference> {
        &self.reference
    }

    pub fn share_of(&self, site: SiteId) -> Share {
        self.shares.get(&site).copied().unwrap_or_default()
    }

    pub fn base_of(&self, site: SiteId) -> Option<&Sample> {
        self.bases.get(&site).map(Arc::as_ref)
    }

    /// Takes a site's new floors. Those under another reference bound another function, and are of no use.
    pub(super) fn accept(&mut self, site: SiteId, sample: Arc<Sample>) {
        if sample.promise.as_ref().is_some_and(|promise| promise.reference == self.reference.version) {
            self.bases.insert(site, sample);
        }
    }

    pub(super) fn forget(&mut self, site: SiteId) {
        self.bases.remove(&site);
    }

    /// A lower bound on the margin of `sites` together at a judged tick. None if one has neither sums nor a floor.
    pub fn bound(
        &self,
        rule: &Rule,
        goal: Goal,
        tick: Tick,
        sites: &[SiteId],
        known: Option<&PendingCut<Part>>,
    ) -> Option<f64> {
        let zone = self.reference.zone_of(rule, goal)?;
        let (mut floors, mut shared, mut points) = (0.0, 0_u64, Vec::with_capacity(sites.len()));
        for site in sites {
            if let Some(part) = known.and_then(|cut| cut.part_of(*site)).filter(|part| part.has_sums()) {
                points.push(&part.sample.sums[..]);
                continue;
            }
            let base = self.base_of(*site).filter(|base| base.tick <= tick)?;
            floors += lowered(base.floor_at(goal, tick)?);
            shared += u64::from(self.share_of(*site).0);
            points.push(&base.sums);
        }
        let drift = difference(&add_up(rule.condition.dims(), points), &self.reference.sums);
        let own_share = 1.0 - shared as f64 / Share::WHOLE;
        (own_share > 0.0 && floors.is_finite()).then(|| floors + lowered(zone.margin(own_share, &drift)))
    }
}

fn lowered(term: f64) -> f64 {
    term - term.abs() * ROUNDING
}
